package audit

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// accumulatorChecker compares the ResultPeaks of each block with the results of the audited heights (I21). In an audit
// of recent heights, that begins once the chain's SealedHeight has reached them.
type accumulatorChecker struct {
	// chainState is that of the latest block, and pending holds the audited results above its SealedHeight.
	chainState protocol.ChainState
	pending    []protocol.ResultHeader
}

// addHeight takes the next block, which belongs to the epoch of committee.
func (a *accumulatorChecker) addHeight(committee *protocol.Committee, block *protocol.SealedBlock) error {
	header := &block.Block.Header
	sealedCount := 0
	for sealedCount < len(a.pending) && a.pending[sealedCount].Height <= header.ChainState.SealedHeight {
		sealedCount++
	}
	expected := header.ChainState.ResultPeaks
	var err error
	switch isParentKnown := len(a.pending) > 0 && a.pending[0].Height == a.chainState.SealedHeight+1; {
	case committee.Epoch > 0 && header.Height == committee.GetBaseHeight()+1:
		expected = committee.MakeFirstBlock().Header.ChainState.ResultPeaks
	case !committee.Accumulator().IsEnabled() || header.Height == 1:
		expected = nil
	case isParentKnown && sealedCount == 0:
		expected = a.chainState.ResultPeaks
	case isParentKnown:
		seal := &protocol.Seal{Header: a.pending[sealedCount-1]}
		expected, err = committee.Accumulator().ComputeResultPeaks(&a.chainState, seal, a.pending[:sealedCount-1])
	}
	if err == nil && !slices.Equal(header.ChainState.ResultPeaks, expected) {
		err = fmt.Errorf("the block's accumulator has the peaks %v, expected %v", header.ChainState.ResultPeaks, expected)
	}
	a.chainState, a.pending = header.ChainState, append(a.pending[sealedCount:], block.Record.Approved.Result.Header)
	return err
}
