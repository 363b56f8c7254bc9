// Package outage finds the stage of the pipeline that is stalled, the nodes for which it waits, and the absent nodes.
//
// A consensus node watches its own chain, and probes all members of a role only when that stops. It also tracks the
// absent members, so that they are named before a stall. Every other node polls the consensus nodes. No diagnosis
// affects the protocol. See journal/outage-diagnosis.md.
//
// Whether a node may be stopped, or a change of members may proceed, does not rest on that diagnosis. The nodes that
// would remain are asked directly, on connections that their node keys authenticate.
package outage

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	queryTimeout         = 3 * time.Second
	maxConcurrentQueries = 256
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
	// Convicted is nil except in the report of a consensus node.
	Convicted *Absences `json:"convicted,omitempty"`
	// IsEnding is true if a consensus node has voted to end the epoch, or knows that decision.
	IsEnding bool `json:"ending,omitempty"`
	// OutsideSeals holds the seals for which consensus nodes wait.
	OutsideSeals []protocol.OutsideSeal `json:"outside_seals,omitempty"`
}

// QueryFunc returns the answer of member. It must be safe for concurrent use.
type QueryFunc func(ctx context.Context, member *protocol.Member) ([]byte, error)

// prober queries the members of one epoch.
type prober struct {
	committee           *protocol.Committee
	query, queryServing QueryFunc
}

// fetchReport returns nil if the member with id is unreachable or in an earlier epoch.
func (p prober) fetchReport(ctx context.Context, id peer.ID) *report {
	return p.adaptReport(p.queryReport(ctx, id))
}

// queryReport returns the report of any epoch, or nil.
func (p prober) queryReport(ctx context.Context, id peer.ID) *report {
	var answer report
	if !sendQuery(ctx, p.query, &p.committee.GetMembers(id.Role)[id.Index], &answer) {
		return nil
	}
	return &answer
}

// adaptReport returns what answer, which may be nil, says in the epoch of p.
func (p prober) adaptReport(answer *report) *report {
	if answer == nil || answer.Epoch < p.committee.Epoch {
		return nil
	}
	if answer.Epoch > p.committee.Epoch {
		return &report{Epoch: answer.Epoch} // Their indexes mean other nodes.
	}
	return answer
}

// fetchAll returns the result of fetch for each of targets.
func fetchAll[Target, Answer any](ctx context.Context, targets []Target, fetch func(context.Context, Target) *Answer) []*Answer {
	answers := make([]*Answer, len(targets))
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for offset, target := range targets {
		group.Go(func() error {
			if ctx.Err() == nil {
				answers[offset] = fetch(ctx, target)
			}
			return nil
		})
	}
	_ = group.Wait()
	return answers
}

// fetchUntil is fetchAll, but cancels the other queries once requiredCount answers satisfy isCounted.
func fetchUntil[Answer any](
	ctx context.Context, ids []peer.ID, fetch func(context.Context, peer.ID) *Answer, isCounted func(*Answer) bool, requiredCount int,
) []*Answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var count atomic.Int64
	return fetchAll(ctx, ids, func(ctx context.Context, id peer.ID) *Answer {
		answer := fetch(ctx, id)
		if isCounted(answer) && count.Add(1) >= int64(requiredCount) {
			cancel()
		}
		return answer
	})
}

// fetchReports returns the reports of ids, and the indexes of those that have none.
func (p prober) fetchReports(ctx context.Context, ids []peer.ID) (reports []*report, missing []int) {
	return p.splitReports(ids, fetchAll(ctx, ids, p.queryReport))
}

// splitReports is fetchReports for the results of queryReport.
func (p prober) splitReports(ids []peer.ID, answers []*report) (reports []*report, missing []int) {
	for offset, answer := range answers {
		if answer = p.adaptReport(answer); answer == nil {
			missing = append(missing, ids[offset].Index)
		} else {
			reports = append(reports, answer)
		}
	}
	return reports, missing
}
