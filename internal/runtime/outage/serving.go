package outage

import (
	"context"
	"encoding/json"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// ServingStatus is a member's claim about its health.Level. A faulty member can thus hide only its own absence.
type ServingStatus struct {
	Epoch uint64 `json:"epoch"`
	// IsServing is true if the member does its work and holds everything that it is relied on to hold.
	IsServing bool `json:"serving"`
	// IsAbstaining is true if a consensus node casts no votes, because of an empty or old disk or a slow clock.
	IsAbstaining bool `json:"abstaining,omitempty"`
	// HistorySources is empty unless an executor lacks only old blocks. It holds the executors that may have them.
	HistorySources []int `json:"history_sources,omitempty"`
}

// fetchServingStatus returns nil if the member with id is unreachable or in another epoch.
func (p prober) fetchServingStatus(ctx context.Context, id peer.ID) *ServingStatus {
	return p.fetchMemberStatus(ctx, p.committee.GetMembers(id.Role)[id.Index])
}

func (p prober) fetchMemberStatus(ctx context.Context, member protocol.Member) *ServingStatus {
	var status ServingStatus
	if !sendQuery(ctx, p.queryServing, &member, &status) || status.Epoch != p.committee.Epoch {
		return nil
	}
	return &status
}

// isServing is false for a nil s.
func (s *ServingStatus) isServing() bool { return s != nil && s.IsServing }

// sendQuery reports whether member has answered query within queryTimeout, with the JSON form of answer.
func sendQuery(ctx context.Context, query QueryFunc, member *protocol.Member, answer any) bool {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	data, err := query(ctx, member)
	return err == nil && len(data) <= maxReportBytes && json.Unmarshal(data, answer) == nil
}
