package sealing

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Colluding executors withhold the batches of height 1 and all chunk data, and sign a wrong result at every
// unsealed height after each void. The honest executors sign each input too, and their results must seal.
func TestVoidsRenewAttemptsOnlyAtTheLowestHeight(t *testing.T) {
	t.Parallel()
	requirePipelinedDraws(t, protocol.Rules5, safety.MaxPipelinedAttempts)
	// The second draws wait for the pending voids.
	requirePipelinedDraws(t, protocol.Rules6, 1)
}

// requirePipelinedDraws expects pipelinedCount draws of wrong results at each height but the lowest.
func requirePipelinedDraws(t *testing.T, rules protocol.RulesVersion, pipelinedCount int) {
	const voidCount, heightCount, stepDuration = 8, 10, 300 * time.Millisecond
	n := newTestNetwork(t, networkOptions{executorCount: 10})
	n.committee.Parameters.RulesVersion = rules
	n.executors.honest = []int{6, 7, 8, 9}
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		return !isType[*protocol.ChunkPush](message) && !isType[*protocol.VerifyRequest](message)
	})
	n.runBlocks(1, voidCount+1)
	n.runBlocks(heightCount-1, 1)
	for index := range voidCount {
		n.world.After(time.Duration(index)*stepDuration, func() { n.reportMissing(1, index+1, 0, 1, 2, 3) })
	}
	wrongResults := map[*scriptedResult]bool{}
	for len(n.getTip().ChainState.Voids) < voidCount {
		for height := range uint64(heightCount) {
			if wrong := n.executors.makeResult(height+1, 1); !wrongResults[wrong] {
				wrongResults[wrong] = true
				n.executors.signResult(wrong, 0, 1, 2, 3)
			}
		}
		n.world.RunFor(stepDuration)
		n.finalizeBlock(0)
	}
	drawCount := 0
	for wrong := range wrongResults {
		if wrong.draw != nil {
			drawCount++
		}
	}
	if expected := pipelinedCount*(heightCount-1) + voidCount; drawCount != expected {
		t.Errorf("%d of %d wrong results were drawn, expected %d", drawCount, len(wrongResults), expected)
	}
	n.world.SetFilter(nil)
	startedAt := n.world.Now()
	n.waitUntilSealed()
	t.Logf("drawCount=%d, and the backlog was sealed in %s", drawCount, n.world.Now().Sub(startedAt))
	count := n.sealers[0].table.commitments.CountUnsealedAttempts
	if count(0) != drawCount || count(9) != drawCount {
		t.Errorf("%d and %d unsealed attempts, expected %d for each signer", count(0), count(9), drawCount)
	}
}

func TestExhaustedAttemptsWaitForTheRefundBeforeRules6(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 1})
	n.committee.Parameters.RulesVersion = protocol.Rules5
	for offset := range uint64(safety.MaxUnsealedAttempts) {
		header := protocol.ResultHeader{Height: 1<<20 + offset}
		n.sealers[0].table.commitments.RestoreAttempts(&safety.AttemptRecord{
			Header: header, Executors: bitmap.New(0, 1, 2, 3),
		})
	}
	shares := recordMessages[*protocol.DrawShare](n)
	n.runBlocks(3, 1)
	for n.getTip().Height < safety.AttemptRefundInterval-1 {
		n.finalizeBlock(0)
	}
	if n.world.RunFor(time.Second); len(*shares) > 0 {
		t.Fatalf("%d draw shares were sent before the refund, expected 0", len(*shares))
	}
	// Each seal refunds the one attempt again.
	n.finalizeBlock(0)
	n.waitUntilSealed()
}
