// Package outage finds the stage of the pipeline that is stalled, the nodes for which it waits, and the absent nodes.
//
// A consensus node watches its own chain, and probes all members of a role only when that stops. It also tracks the
// absent members, so that they are named, and readiness fails, before a stall. Every other node polls the consensus
// nodes. No result affects the protocol. See journal/outage-diagnosis.md.
package outage

import (
	"context"
	"encoding/json"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	queryTimeout         = 3 * time.Second
	maxConcurrentQueries = 64
	// maxReportBytes admits every cause with protocol.MaxRoleSize missing nodes.
	maxReportBytes = 128 << 10
)

// stallCause is a stage and the role for which it waits.
type stallCause struct {
	Stage string    `json:"stage"`
	Role  peer.Role `json:"role"`
}

var (
	causeCollectors   = stallCause{"collection", peer.Collector}
	causeHolders      = stallCause{"collection", peer.Executor}
	causeOrdering     = stallCause{"ordering", peer.Consensus}
	causeExecution    = stallCause{"execution", peer.Executor}
	causeVerification = stallCause{"verification", peer.Verifier}
	causeSealing      = stallCause{"sealing", peer.Consensus}

	allCauses = []stallCause{causeOrdering, causeExecution, causeVerification, causeSealing, causeCollectors, causeHolders}
)

type finding struct {
	stallCause
	// Missing holds indexes of Role, in ascending order.
	Missing []int `json:"missing"`
}

// report is the answer of any member to a query. It has no text, so a peer cannot choose what others display.
type report struct {
	Epoch    uint64    `json:"epoch"`
	Findings []finding `json:"findings,omitempty"`
	// Absent is nil unless the member knows them.
	Absent *Absences `json:"absent,omitempty"`
}

// QueryFunc returns the result of Monitor.GetEncodedReport on member. It must be safe for concurrent use.
type QueryFunc func(ctx context.Context, member *protocol.Member) ([]byte, error)

// prober queries the members of one epoch.
type prober struct {
	committee *protocol.Committee
	query     QueryFunc
}

// fetchReport returns nil if the member with id is unreachable or in an earlier epoch.
func (p prober) fetchReport(ctx context.Context, id peer.ID) *report {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var answer report
	data, err := p.query(ctx, &p.committee.GetMembers(id.Role)[id.Index])
	if err != nil || len(data) > maxReportBytes || json.Unmarshal(data, &answer) != nil || answer.Epoch < p.committee.Epoch {
		return nil
	}
	if answer.Epoch > p.committee.Epoch {
		answer.Findings, answer.Absent = nil, nil // Their indexes mean other nodes.
	}
	return &answer
}

// fetchAnswers returns the result of fetchReport for each of ids.
func (p prober) fetchAnswers(ctx context.Context, ids []peer.ID) []*report {
	answers := make([]*report, len(ids))
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for offset, id := range ids {
		group.Go(func() error {
			answers[offset] = p.fetchReport(ctx, id)
			return nil
		})
	}
	_ = group.Wait()
	return answers
}

// fetchReports returns the reports of ids, and the indexes of those that have none.
func (p prober) fetchReports(ctx context.Context, ids []peer.ID) (reports []*report, missing []int) {
	for offset, answer := range p.fetchAnswers(ctx, ids) {
		if answer == nil {
			missing = append(missing, ids[offset].Index)
		} else {
			reports = append(reports, answer)
		}
	}
	return reports, missing
}
