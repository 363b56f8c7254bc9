package launch

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/health"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/runtime/transport"
)

// servingQueryTimeout bounds the time for which a blocked event loop delays the answer to a peer.
const servingQueryTimeout = 2 * time.Second

// newOutageMonitor returns a monitor that may run once queries has a running node.
func newOutageMonitor(role peer.Role, committee *protocol.Committee, queries *queryService, logger *slog.Logger) *outage.Monitor {
	return outage.NewMonitor(outage.Config{
		Role: role, NodeKey: eddsa.PublicKey(queries.key.Public().(ed25519.PublicKey)), Logger: logger,
		GetCommittee: queries.committee.Load,
		Query:        queries.makeQueryFunc(membership.Request{Stalls: true}),
		QueryServing: queries.makeQueryFunc(membership.Request{Serving: true}),
		GetProgress: func(ctx context.Context) *outage.Progress {
			n := queries.running.Load()
			progress, _ := callOnLoop(ctx, n.env, n.role.GetProgress)
			return progress
		},
	}, committee)
}

func (q *queryService) makeQueryFunc(request membership.Request) outage.QueryFunc {
	return func(ctx context.Context, member *protocol.Member) ([]byte, error) {
		if bytes.Equal(member.NodeKey[:], q.key.Public().(ed25519.PublicKey)) {
			// A node behind NAT may be unable to reach its own address.
			data, err := json.Marshal(request)
			return q.answerQuery(peer.ID{Role: peer.Consensus}, data), err
		}
		return request.Send(ctx, q.key, q.committee.Load().GenesisHash, transport.Peer{Address: member.Address, Key: member.NodeKey})
	}
}

// encodeStallReport returns nil while the node is hung, so that a stall names it, and while the report could deny a stored vote.
func (n *runningNode) encodeStallReport() []byte {
	if n.agent != nil && !n.agent.HasPublished() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), servingQueryTimeout)
	defer cancel()
	if n.checkOnLoop(ctx, func() error { return nil }) != nil {
		return nil
	}
	return n.outages.GetEncodedReport()
}

// encodeServingStatus returns the JSON form of the running node's outage.ServingStatus, or nil while it is hung.
func (q *queryService) encodeServingStatus() []byte {
	ctx, cancel := context.WithTimeout(context.Background(), servingQueryTimeout)
	defer cancel()
	epoch := q.committee.Load().Epoch
	reason := q.running.Load().checkHealth(ctx)
	level := health.GetLevel(reason)
	if level == health.Hung {
		return nil
	}
	status := outage.ServingStatus{Epoch: epoch, IsServing: level >= health.Serving, IsAbstaining: level == health.Abstaining}
	if backfill, isBackfilling := errors.AsType[*replica.BackfillError](reason); isBackfilling && !status.IsServing {
		for _, id := range slices.Concat(backfill.Claiming, backfill.Silent) {
			status.HistorySources = append(status.HistorySources, id.Index)
		}
	}
	data, _ := json.Marshal(status) // No field can fail.
	return data
}
