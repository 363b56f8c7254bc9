package executor

import (
	"testing"
)

func TestVotedBlockWithExcessDemotedBitsIsIgnored(t *testing.T) {
	n := newNetwork(t)
	block := n.chain.MakeBlock(&n.chain.GetTip().Header, nil)
	for index := range len(n.committee.Verifiers) + 1 {
		block.Header.ChainState.Demoted.Set(index)
	}
	n.voteForBlock(0, block)
	n.expectCounter("remint_executor_early_blocks_total", 0)

	n.appendBlock(n.makeChild(n.chain.GetTip()))
	n.sealAndCheck(nil)
}
