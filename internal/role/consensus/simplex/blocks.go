package simplex

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/consensus/chain"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/trace"
)

const (
	// maxPendingBlocks bounds the blocks of closed views that wait for their ancestors in a catch-up.
	maxPendingBlocks = 1024
	// usualClockError bounds the difference between two synchronized clocks.
	usualClockError = 40 * time.Millisecond
)

// pendingBlock is a block that is not in the finalized chain, and whose payload matches its header.
type pendingBlock struct {
	*protocol.Block
	id        protocol.Hash
	arrivedAt time.Time
	stored    bool
	// isWellFormed is true once this node found the block and its ancestors valid, apart from batch
	// certificates that may still arrive.
	isWellFormed bool
}

func (b *pendingBlock) makeKey() []byte {
	return append(storage.MakeKey(blockTable, uint64(b.Header.View)), b.id[:]...)
}

// blockStore holds the blocks above the tip of Chain, and appends the finalized ones to it.
type blockStore struct {
	*localNode
	views *viewTable

	pending      map[protocol.Hash]*pendingBlock
	tipArrivedAt time.Time
	// lastBusyID is the ID of the latest tip that had batches.
	lastBusyID protocol.Hash

	heightGauge       prometheus.Gauge
	finalizationTimer node.StageTimer
}

func newBlockStore(local *localNode, views *viewTable) *blockStore {
	return &blockStore{
		localNode: local, views: views, pending: map[protocol.Hash]*pendingBlock{},
		heightGauge:       node.NewGauge(local.env, "remint_consensus_finalized_height", "Height of the latest finalized block."),
		finalizationTimer: node.NewStageTimer(local.env, "proposal_to_finalization"),
	}
}

// hasBatches reports whether the block with id, which is the tip or pending, has batches.
func (s *blockStore) hasBatches(id protocol.Hash) bool {
	return s.lastBusyID == id || s.pending[id] != nil && len(s.pending[id].Payload.Batches) > 0
}

func (s *blockStore) addBlock(id protocol.Hash, block *protocol.Block) *pendingBlock {
	if s.pending[id] == nil {
		s.pending[id] = &pendingBlock{Block: block, id: id, arrivedAt: s.env.Now()}
	}
	return s.pending[id]
}

// traceBlock records an event of the block with id, if that is pending.
func (s *blockStore) traceBlock(kind trace.Kind, id protocol.Hash) {
	if pending := s.pending[id]; pending != nil {
		trace.Record(s.env, kind, pending.Header.Height)
	}
}

// listBranch returns the blocks from the child of the tip to the block with id. If the branch is
// not complete, missing is the highest unknown block, or zero if the branch conflicts with the tip.
func (s *blockStore) listBranch(id protocol.Hash) (branch []*protocol.Block, missing protocol.Hash, complete bool) {
	for id != s.Chain.GetTipID() {
		if len(branch) > 0 && branch[len(branch)-1].Header.Height <= s.Chain.GetTip().Height+1 {
			return nil, protocol.Hash{}, false
		}
		pending := s.pending[id]
		if pending == nil {
			return nil, id, false
		}
		branch, id = append(branch, pending.Block), pending.Header.Parent
	}
	slices.Reverse(branch)
	return branch, protocol.Hash{}, true
}

// getHead returns the header of the last block of a complete branch.
func (s *blockStore) getHead(branch []*protocol.Block) *protocol.BlockHeader {
	if len(branch) == 0 {
		return s.Chain.GetTip()
	}
	return &branch[len(branch)-1].Header
}

// storeBranch writes the block with id and its pending ancestors, so that every voter can serve
// them after all nodes lose power. The sync of the vote makes them durable.
func (s *blockStore) storeBranch(id protocol.Hash) {
	var batch storage.Batch
	for pending := s.pending[id]; pending != nil && !pending.stored; pending = s.pending[pending.Header.Parent] {
		pending.stored = true
		batch.Set(pending.makeKey(), chain.EncodeRecord(pending.Block))
	}
	s.applyBatch(&batch)
}

// commitBlocks appends the finalized branch to the chain once all its blocks are known.
func (s *blockStore) commitBlocks() {
	if s.views.finalized.View <= s.Chain.GetTip().View {
		return
	}
	branch, _, complete := s.listBranch(s.views.finalized.BlockID)
	if !complete {
		s.pruneBlocks()
		return
	}
	for pending := s.pending[s.views.finalized.BlockID]; pending != nil; pending = s.pending[pending.Header.Parent] {
		s.finalizationTimer.Observe(s.env.Now().Sub(pending.arrivedAt))
		trace.Record(s.env, trace.Finalized, pending.Header.Height)
	}
	s.appendBlocks(branch, s.views.finalized.Quorum)
}

func (s *blockStore) appendBlocks(blocks []*protocol.Block, finalization protocol.QuorumSignature) {
	if err := s.Chain.Append(blocks, finalization); err != nil {
		s.env.Fail(err)
		return
	}
	if pending := s.pending[s.Chain.GetTipID()]; pending != nil {
		s.tipArrivedAt = pending.arrivedAt
	}
	if len(blocks[len(blocks)-1].Payload.Batches) > 0 {
		s.lastBusyID = s.Chain.GetTipID()
	}
	s.OnFinalized(blocks)
	s.heightGauge.Set(float64(s.Chain.GetTip().Height))
	s.pruneBlocks()
}

// pruneBlocks drops the blocks that the tip supersedes and, beyond maxPendingBlocks, the oldest
// blocks of closed views.
func (s *blockStore) pruneBlocks() {
	sorted := slices.SortedFunc(maps.Values(s.pending), func(a, b *pendingBlock) int {
		return cmp.Or(cmp.Compare(a.Header.View, b.Header.View), bytes.Compare(a.id[:], b.id[:]))
	})
	var batch storage.Batch
	for _, pending := range sorted {
		isExcess := len(s.pending) > maxPendingBlocks && pending.Header.View < s.views.finalized.View
		if pending.Header.View > s.Chain.GetTip().View && !isExcess {
			break
		}
		delete(s.pending, pending.id)
		if pending.stored {
			batch.Delete(pending.makeKey())
		}
	}
	s.applyBatch(&batch)
}

// getAge returns a lower bound on the time since parent was proposed, which took transitTime to arrive. The
// block time counts only for a parent that arrived late, because clock errors would make the intervals uneven.
func (s *blockStore) getAge(parent *protocol.BlockHeader, transitTime time.Duration, now time.Time) time.Duration {
	arrivedAt := s.tipArrivedAt
	if pending := s.pending[parent.ComputeID()]; pending != nil {
		arrivedAt = pending.arrivedAt
	}
	return max(now.Sub(arrivedAt.Add(-transitTime)), now.Sub(time.UnixMilli(int64(parent.TimeMs)).Add(usualClockError)), 0)
}
