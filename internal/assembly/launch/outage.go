package launch

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/runtime/transport"
)

// newOutageMonitor returns a monitor that may run once queries has a running node.
func newOutageMonitor(role peer.Role, committee *protocol.Committee, queries *queryService, logger *slog.Logger) *outage.Monitor {
	return outage.NewMonitor(outage.Config{
		Role: role, NodeKey: eddsa.PublicKey(queries.key.Public().(ed25519.PublicKey)), Logger: logger,
		GetCommittee: queries.committee.Load,
		Query: func(ctx context.Context, member *protocol.Member) ([]byte, error) {
			if bytes.Equal(member.NodeKey[:], queries.key.Public().(ed25519.PublicKey)) {
				// A node behind NAT may be unable to reach its own address.
				return queries.running.Load().outages.GetEncodedReport(), nil
			}
			return membership.Request{Stalls: true}.Send(ctx, queries.key, committee.GenesisHash, transport.Peer{Address: member.Address, Key: member.NodeKey})
		},
		GetProgress: func(ctx context.Context) *outage.Progress {
			n := queries.running.Load()
			progress, _ := callOnLoop(ctx, n.env, n.role.GetProgress)
			return progress
		},
	}, committee)
}
