package replica

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/heights"
)

// endEpoch seals a last block, and makes the nodes that start later use an epoch with the same members.
func (n *network) endEpoch() {
	last, changeData := n.chain.MakeLastBlock(nil)
	n.blocks[last.Header.Height] = last
	n.chain.AppendBlock(last)
	for n.getSealedHeight() < last.Header.Height {
		n.sealNext(nil)
	}
	n.world.RunFor(time.Second)
	next, err := n.chain.MakeNextCommittee(last, changeData)
	if err != nil {
		n.Fatal(err)
	}
	n.template.Committee, n.blocks[last.Header.Height+1] = next, next.MakeFirstBlock()
}

func TestOneExecutorWithoutOldHeightsSufficesAfterAnEpoch(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, Config{})
	current, silent, lagging := n.executors[0], n.executors[1], n.executors[2:]
	for _, e := range lagging {
		e.Crash()
	}
	n.runBlocks(10)
	n.endEpoch()
	for _, consensusNode := range n.chain.Nodes {
		consensusNode.Crash()
	}
	silent.Crash()
	current.Restart()
	// The only honest signer of the last result has pruned or skipped the first heights.
	const firstHeight = 5
	n.dropHistory(current, heights.Range{First: 1, Last: firstHeight - 1})
	for _, e := range lagging {
		e.Restart()
	}
	n.world.RunFor(time.Minute)
	for _, e := range lagging {
		if height := e.primary.GetSealedHeight(); n.world.Err() != nil || height != n.getSealedHeight() || !e.primary.ledger.state.isComplete() {
			t.Errorf("%s has sealed height %d and error=%v, expected a complete state at %d", e.ID(), height, n.world.Err(), n.getSealedHeight())
		}
	}
}
