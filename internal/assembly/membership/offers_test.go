//go:build !fakecrypto

package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestProcessWithoutAStagedBinaryRetractsTheEarlierOffer(t *testing.T) {
	f := newFixture(t, 1)
	staged := protocol.Versions{PeerProtocol: protocol.Implemented.PeerProtocol + 1, Rules: protocol.LatestRules}
	verifier := f.AddNode(peer.ID{Role: peer.Verifier}, func(env node.Env) error {
		announcer := NewAnnouncer(env)
		announcer.EnterEpoch(f.committee, f.processIDs)
		node.Repeat(env, time.Second, func() { announcer.Announce(staged) })
		return nil
	})
	f.RunFor(offerLifetime)
	require.NotEmpty(t, f.getReport(0).Offers[peer.Verifier][0])

	staged = protocol.Versions{}
	verifier.Restart()
	f.RunFor(offerLifetime / 2) // The earlier offer has not expired by then.
	require.Empty(t, f.getReport(0).Offers[peer.Verifier][0])
}
