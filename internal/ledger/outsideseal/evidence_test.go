package outsideseal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Voids need not be decided in order of height, so the chain may lack any one within VoidWindow of the highest.
func TestEvidenceRevealsEachVoidThatTheChainMayLack(t *testing.T) {
	const highestVoid, tipHeight = 300, 600
	f := newArchiveFixture(t)
	voidedHeights := []uint64{highestVoid - VoidWindow + 1, 200, highestVoid}
	ledger := f.extendLedger(nil, tipHeight-1, 100, append(voidedHeights, highestVoid-VoidWindow)...)
	require.NoError(t, f.newKeeper().raiseHead(ledger))
	seals, err := f.newKeeper().readSeals()
	require.NoError(t, err)
	require.Len(t, seals[0].Ancestors, VoidWindow-1)

	env := simulation.NewWorld(1, simulation.Options{}).AddNode(peer.ID{Role: peer.Consensus}, nil).Env()
	review := NewReview(env, f.chain.Committee, StartInbox(env, InboxConfig{Committee: f.chain.Committee}))
	// Another witness's bare copy of the seal must hide nothing.
	review.archives[0].seals, review.archives[1].seals = evidenceList{{Seal: seals[0].Seal}}, seals
	for _, missingHeight := range append(voidedHeights, 0) {
		tip := &protocol.BlockHeader{Height: tipHeight, TimeMs: 100 * tipHeight}
		for _, height := range voidedHeights {
			if height != missingHeight {
				tip.ChainState.Voids = append(tip.ChainState.Voids, protocol.Void{Height: height})
			}
		}
		conflicts, _ := review.CompareSeals(&Chain{
			Tip: tip, LowestHeight: tipHeight, GetHeader: func(uint64) *protocol.BlockHeader { return tip },
			FindResultID: func(uint64) (protocol.Hash, bool) { return protocol.Hash{}, false },
		})
		require.Len(t, conflicts, int(min(missingHeight, 1)), "missingHeight=%d", missingHeight)
	}
}

func TestEvidenceOmitsTheVoidsThatItsBlockHasSealed(t *testing.T) {
	ledger := newArchiveFixture(t).extendLedger(nil, 9, 100, 4, 5)
	ledger[8].Block.Header.ChainState.SealedHeight = 4
	e := readEvidence(ledger, ledger.GetSeal())
	require.EqualValues(t, 5, e.VoidSeal.Header.Height)
	require.Empty(t, e.Ancestors)
}

func TestAlteredVoidFailsVerification(t *testing.T) {
	f := newArchiveFixture(t)
	ledger := f.extendLedger(nil, 9, 100, 3, 6)
	for name, alter := range map[string]func(*evidence){
		"seal":     func(e *evidence) { e.VoidSeal.Header.Voided = bitmap.New(1) },
		"ancestor": func(e *evidence) { e.Ancestors[2].Voided = bitmap.New(1) },
	} {
		e := readEvidence(ledger, ledger.GetSeal())
		require.NoError(t, e.verifySeals(f.chain.Committee))
		alter(&e)
		require.Error(t, e.verifySeals(f.chain.Committee), name)
	}
}

func TestLargestEvidenceFitsAGatewayReport(t *testing.T) {
	const large = 1 << 63
	seal := protocol.Seal{Header: protocol.ResultHeader{
		Height: large, TimeMs: large, Voided: bitmap.New(protocol.MaxBlockBatches - 1), Demoted: bitmap.New(protocol.MaxRoleSize - 1),
	}}
	e := evidence{Seal: seal, VoidSeal: &seal}
	for range VoidWindow - 1 {
		e.Ancestors = append(e.Ancestors, seal.Header)
	}
	require.LessOrEqual(t, len(wire.Encode(&gatewayReport{State: &e})), min(maxEvidenceBytes, maxGatewayReportBytes))
}
