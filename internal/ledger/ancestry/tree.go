package ancestry

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// minStoredLevel is the lowest level of a stored subtree. A smaller one is computed from its headers.
const minStoredLevel = 3

// epoch holds what the latest committee says about the accumulator.
type epoch struct {
	number uint64
	// omitted holds the heights whose leaves are zero.
	omitted heights.Set
	// firstHeight is the lowest height that a proof covers.
	firstHeight uint64
	treeRepair
}

func newEpoch(committee *protocol.Committee) *epoch {
	e := &epoch{number: committee.Epoch, firstHeight: committee.Accumulator().GetFirstHeight()}
	for first, last := range committee.Accumulator().ListOmittedHeights {
		e.omitted = e.omitted.AddRange(heights.Range{First: first, Last: last})
	}
	return e
}

func (e *epoch) isOmitted(subtree merkle.Subtree) bool {
	return e.omitted.ContainsRange(heights.Range{First: subtree.GetFirstLeaf() + 1, Last: subtree.GetLastLeaf() + 1})
}

func makeSubtreeKey(subtree merkle.Subtree) []byte {
	return storage.MakeKey(subtreeTable, uint64(subtree.Level), subtree.Index)
}

// addPeaks stores the peaks of accumulator, so that the proofs of later heights need none of its headers.
func addPeaks(batch *storage.Batch, accumulator merkle.Accumulator) {
	for index, peak := range merkle.ListPeaks(accumulator.LeafCount) {
		if peak.Level >= minStoredLevel {
			batch.Set(makeSubtreeKey(peak), accumulator.Peaks[index][:])
		}
	}
}

// getSubtree returns the hash of subtree, or ErrUnproven.
func (s *Store) getSubtree(subtree merkle.Subtree) (hash protocol.Hash, err error) {
	switch {
	case s.epoch.Load().isOmitted(subtree):
		return protocol.Hash{}, nil
	case subtree.Level == 0:
		return s.GetResultID(subtree.Index + 1)
	case subtree.Level < minStoredLevel:
		return s.hashChildren(subtree)
	}
	data, found, err := s.records.Get(makeSubtreeKey(subtree))
	if err == nil && !found {
		return hash, fmt.Errorf("heights %d to %d: %w", subtree.GetFirstLeaf()+1, subtree.GetLastLeaf()+1, ErrUnproven)
	} else if err == nil {
		err = wire.Decode(data, &hash)
	}
	return hash, s.reportFailure(err)
}

func (s *Store) hashChildren(subtree merkle.Subtree) (protocol.Hash, error) {
	left, right := subtree.GetChildren()
	leftHash, err := s.getSubtree(left)
	if err != nil {
		return protocol.Hash{}, err
	}
	rightHash, err := s.getSubtree(right)
	return merkle.HashChildren(leftHash, rightHash), err
}

// storeSubtrees stores each subtree of the first leafCount leaves that the heights of span have completed.
func (s *Store) storeSubtrees(span heights.Range, leafCount uint64) error {
	span.First = max(span.First, s.epoch.Load().firstHeight)
	for level := minStoredLevel; level < bits.Len64(leafCount) && !span.IsEmpty(); level++ {
		var batch storage.Batch
		for index := (span.First - 1) >> level; index <= (span.Last-1)>>level && index < leafCount>>level; index++ {
			subtree := merkle.Subtree{Level: level, Index: index}
			if hash, err := s.hashChildren(subtree); err == nil {
				batch.Set(makeSubtreeKey(subtree), hash[:])
			} else if !errors.Is(err, ErrUnproven) {
				return err
			}
		}
		if len(batch.Operations) == 0 {
			break
		}
		if err := s.records.Apply(&batch); err != nil {
			return err
		}
	}
	return nil
}

// ProveAncestors returns the proof that the results of ancestorHeights are ancestors of sealed, which is the committed result
// of block. It leaves out the heights that no accumulator covers, and those from sealed on.
func (s *Store) ProveAncestors(sealed *protocol.ResultHeader, block *protocol.BlockHeader, ancestorHeights []uint64) (*protocol.AncestryProof, error) {
	e := s.epoch.Load()
	var results []protocol.ResultHeader
	// nextHeight is the lowest height that may still be added.
	nextHeight := e.firstHeight
	for _, height := range slices.Sorted(slices.Values(ancestorHeights)) {
		// A result that is no leaf needs its child.
		for isLeaf := height < nextHeight; !isLeaf && height < sealed.Height; height++ {
			header, err := s.GetHeader(height)
			if err != nil {
				return nil, err
			}
			if results = append(results, *header); len(results) > protocol.MaxAncestryResults {
				return nil, fmt.Errorf("the proof of %d heights needs more than %d results", len(ancestorHeights), protocol.MaxAncestryResults)
			}
			isLeaf, nextHeight = height <= block.ChainState.SealedHeight && !e.isOmitted(merkle.Subtree{Index: height - 1}), height+1
		}
	}
	slices.Reverse(results)
	proof, err := protocol.NewAncestryProof(sealed, block, results, s.getCheckedSubtree)
	if err != nil && !errors.Is(err, ErrUnproven) {
		e.isDamaged.Store(true)
		return nil, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	return proof, err
}
