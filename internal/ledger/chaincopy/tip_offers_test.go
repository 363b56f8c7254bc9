package chaincopy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestTipGoesToHalfOfTheVerifiersWhileEnoughOfThemAnswer(t *testing.T) {
	const verifierCount = 96
	world, committee := simulation.NewWorld(1, simulation.Options{}), &protocol.Committee{}
	committee.Verifiers = make([]protocol.Member, verifierCount)
	offerCount, silentCount := 0, verifierCount/4
	for _, id := range committee.ListIDs(peer.Verifier) {
		env := world.AddNode(id, nil).Env()
		node.Handle(env, func(sender peer.ID, offer *tipOffer) {
			if offerCount++; id.Index >= silentCount {
				env.Send(&tipAck{Height: offer.Tip.GetHeight()}, sender)
			}
		}, peer.Executor)
	}
	sender := startTipSender(world.AddNode(peer.ID{Role: peer.Executor}, nil).Env(), committee, func() {})
	requireOffer := func(height uint64, expectedCount int, expectedHeight uint64) {
		offerCount = 0
		sender.offerTip(&Tip{Header: protocol.BlockHeader{Height: height}})
		world.RunFor(100 * time.Millisecond)
		require.Equal(t, expectedCount, offerCount, "height=%d", height)
		require.Equal(t, expectedHeight, sender.syncedHeight)
	}
	requireOffer(1, verifierCount/2, 1)
	requireOffer(2, verifierCount/2, 2)
	silentCount = verifierCount / 2
	requireOffer(3, verifierCount/2, 2)
	for height := uint64(3); height < 3+fullOfferCount; height++ {
		requireOffer(height, verifierCount, height)
	}
	silentCount = 0
	requireOffer(100, verifierCount/2, 100)
}
