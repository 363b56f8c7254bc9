//go:build fakecrypto

package system

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
)

// collusion makes all executors sign every input, serve no chunk or batch, and report batches missing. Its results are
// correct, so that the network can continue afterwards, but consensus nodes cannot tell them from wrong ones.
type collusion struct {
	diskScenario
	releaseChunks, releaseBatches func()
	// tip is the latest block that any node has reported final, which may be beyond the end of its epoch.
	tip *protocol.BlockHeader
}

func startWithholding(s diskScenario) *collusion {
	c := &collusion{diskScenario: s, tip: &protocol.BlockHeader{}}
	c.releaseChunks = s.addFilter(func(_ peer.ID, message node.Message) bool {
		switch message.(type) {
		case *protocol.ChunkPush, *protocol.ChunkReply, *protocol.VerifyRequest:
			return true
		}
		return false
	})
	c.releaseBatches = s.addFilter(func(to peer.ID, message node.Message) bool {
		if status, isStatus := message.(*protocol.ChainStatus); isStatus && status.Tip.Height > c.tip.Height {
			c.tip = new(status.Tip)
		}
		_, isReply := message.(*protocol.BatchReply)
		return isReply && to.Role == peer.Consensus
	})
	return c
}

func (c *collusion) release() {
	c.releaseChunks()
	c.releaseBatches()
}

// orderBatches submits a transaction for each of blockCount blocks.
func (c *collusion) orderBatches(blockCount int) {
	for range blockCount {
		c.client.submitNew()
		c.runFor(150 * time.Millisecond)
	}
	c.runFor(time.Second)
}

// reportLowestBatch reports the lowest unsealed batch missing for up to 10 s, and returns whether that voided it.
func (c *collusion) reportLowestBatch() (isVoided bool) {
	void := protocol.Void{Height: c.checker.getSealedHeight() + 1}
	for {
		void.BatchIndex = c.checker.voided[void.Height].Count()
		if void.BatchIndex < len(c.checker.blocks[c.checker.chain[void.Height]].Payload.Batches) {
			break
		}
		void.Height++
	}
	for attempt := 0; attempt < 10 && !isVoided; attempt++ {
		envelope := &epoch.Envelope{Message: &protocol.MissingBatch{Batch: void}, Epoch: c.checker.committee.Epoch}
		c.listMembers(peer.Executor)[0].Env().Send(envelope, c.committee.ListIDs(peer.Consensus)...)
		c.runFor(time.Second)
		isVoided = c.checker.voided[void.Height].Has(void.BatchIndex)
	}
	c.runFor(2 * time.Second)
	return isVoided
}

// exhaustBudget voids batches until the chain refuses one, and calls disturb after each.
func (c *collusion) exhaustBudget(disturb func()) {
	for spentCount := 0; c.reportLowestBatch(); disturb() {
		require.GreaterOrEqual(c.t, c.tip.ChainState.Draws.SpentCount, spentCount)
		spentCount = c.tip.ChainState.Draws.SpentCount
	}
	require.Less(c.t, c.tip.ChainState.Draws.CountRemaining(), protocol.MaxDrawnHeights*c.committee.Chain().CountDrawsPerInput())
}

// approveChange approves a change that keeps all members.
func (s diskScenario) approveChange(drawBudget int) {
	current := s.checker.committee
	change := protocol.Change{Version: protocol.Version, GenesisHash: current.GenesisHash, Epoch: current.Epoch + 1, ClusterSize: 3, DrawBudget: drawBudget}
	data, err := json.Marshal(change)
	require.NoError(s.t, err)
	s.changes = append(s.changes, approvedChange{change.Epoch, data})
}

func (s diskScenario) waitForEpoch(number uint64) {
	s.waitUntil("the epoch has begun", func() bool { return s.checker.committee.Epoch == number })
	s.runFor(2 * time.Second)
}

func TestDrawBudgetOutlastsRestartsDisksAndEpochs(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(warmUpDuration)
		voters := s.shuffleMembers(peer.Consensus)
		backup := voters[0].SaveDisk()
		c := startWithholding(s)
		c.orderBatches(80)
		voidCount := 0
		c.exhaustBudget(func() {
			switch voidCount++; voidCount {
			case 1:
				crashMembers(voters)()
			case 2:
				voters[0].hadOldDisk = true
				voters[0].RestoreDisk(backup)
				voters[0].restartIfStopped()
			}
			s.runFor(3 * time.Second)
		})
		exhausted := s.checker.getChainState().Draws

		// The refused void stops nothing.
		c.release()
		height := uint64(len(s.checker.chain))
		s.waitUntil("the backlog is sealed", func() bool { return s.checker.getSealedHeight() >= height })
		s.approveChange(0)
		s.waitForEpoch(1)
		require.Equal(s.t, protocol.DrawBudget{SpentCount: exhausted.SpentCount}, s.checker.getChainState().Draws)
		c = startWithholding(s)
		c.orderBatches(80)
		require.False(s.t, c.reportLowestBatch(), "a void in the next epoch")
		s.checker.checkDrawBudget()
		require.Positive(s.t, s.report.Counts["failed draw"])
		s.t.Logf("%d voids superseded %d draws, and spent %d", voidCount, s.report.Counts["failed draw"], exhausted.SpentCount)

		// A renewal needs no seal.
		s.approveChange(1)
		s.waitUntil("the waiting void is decided", func() bool { return s.report.Counts["void_batch"] > voidCount })
		c.release()
		s.waitForEpoch(2)
		require.Equal(s.t, 1, s.checker.getChainState().Draws.Number)
	})
}

func TestVoidsAfterTheLastBlockAreChargedToTheNextEpoch(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(warmUpDuration)
		c := startWithholding(s)
		c.orderBatches(80)
		s.approveChange(0)
		s.waitUntil("the end is decided", func() bool { return s.checker.getChainState().EndHeight > 0 })
		c.exhaustBudget(func() {})
		spentCount, voidCount := c.tip.ChainState.Draws.SpentCount, s.report.Counts["void_batch"]

		s.approveChange(1)
		s.waitUntil("the waiting void is decided", func() bool { return s.report.Counts["void_batch"] > voidCount })
		c.release()
		s.waitForEpoch(1)
		budget := s.checker.getChainState().Draws
		require.Zero(s.t, budget.Number)
		require.Greater(s.t, budget.SpentCount, spentCount)
		s.t.Logf("%d voids after the end spent %d, and the next epoch begins with %d spent", voidCount, spentCount, budget.SpentCount)
	})
}

func TestLostBatchCostsNoDraws(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		height, deliverReports := s.orderLostBatch()
		deliverReports()
		s.waitUntil("the height is sealed", func() bool { return s.checker.getSealedHeight() >= height })
		s.waitUntil("the void is settled", func() bool { return s.checker.getChainState().Draws.SpentCount == 0 })
		require.Positive(s.t, s.report.Counts["settle_draws"])
		s.filters = nil
	})
}
