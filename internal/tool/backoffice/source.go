package backoffice

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
)

// maxCachedDrops bounds each generation of source.drops, and maxDropRequests the concurrent requests that fill it.
const maxCachedDrops, maxDropRequests = 1 << 14, 8

// source reads verified blocks and state from the gateways.
type source struct {
	ledger *client.Client
	// committee is nil until the first block. unknownRules is set if this binary lacks the rules of the next epoch.
	committee    *protocol.Committee
	unknownRules *protocol.UnsupportedEpochError
	// epochEndHeight is the highest height that is known to end an epoch.
	epochEndHeight uint64
	// lastHeight is that of the last block for which findFee has succeeded.
	lastHeight uint64
	// confirmationTimeout is 0 for a caller that asks again later. skipped holds the heights that findServedHeight last passed over.
	confirmationTimeout time.Duration
	skipped             heights.Range
	// ignoresOutages is set by a caller that gives no height up. A block then counts as missing if one gateway has given it up
	// and the others have failed.
	ignoresOutages bool
	// requiresAmounts makes streamBlocks fail at a block whose amounts the gateways can no longer prove.
	requiresAmounts bool
	// drops is nil until completeDrops needs it.
	drops *cache.Generational[state.Key, func() ([]byte, error)]
}

func (s *source) loadCommittee(ctx context.Context) error {
	committee, err := s.ledger.GetCommittee(ctx)
	if s.unknownRules, _ = errors.AsType[*protocol.UnsupportedEpochError](err); s.unknownRules != nil {
		committee, err = s.unknownRules.Previous, nil
	}
	s.committee = committee
	return err
}

// findFee returns the fee of block, or an error unless this binary has the rules of its epoch.
func (s *source) findFee(ctx context.Context, block *protocol.SealedBlock) (uint64, error) {
	header := &block.Block.Header
	isCommitteeOutdated := func() bool { return header.Height > s.epochEndHeight && s.committee.GetBaseHeight() < s.epochEndHeight }
	// Any block that this source has not seen may have ended an epoch.
	if s.committee == nil || header.Height != s.lastHeight+1 || isCommitteeOutdated() {
		if err := s.loadCommittee(ctx); err != nil {
			return 0, err
		}
	}
	switch {
	case s.unknownRules != nil && header.Height > s.unknownRules.BaseHeight:
		return 0, newPermanentError("height %d needs a later release: %w", header.Height, s.unknownRules)
	case s.unknownRules == nil && isCommitteeOutdated():
		return 0, fmt.Errorf("epoch %d ends by height %d, but no gateway serves the next", s.committee.Epoch, s.epochEndHeight)
	}
	s.epochEndHeight, s.lastHeight = max(s.epochEndHeight, header.ChainState.EndHeight), header.Height
	return s.committee.FindByHeight(header.Height).Parameters.Fee, nil
}

// epochFee is the fee at the heights of an epoch.
type epochFee struct {
	heights.Range
	fee uint64
}

// listEpochFees returns the fees of the heights up to lastHeight, the latest first.
func (s *source) listEpochFees(ctx context.Context, lastHeight uint64) (epochs []epochFee, _ error) {
	// GetCommittee then accepts no gateway that lacks an epoch of those heights.
	status, err := s.ledger.GetStatus(ctx)
	if err != nil {
		return nil, err
	} else if status.SealedHeight < lastHeight {
		return nil, fmt.Errorf("the gateways have sealed_height=%d, expected at least %d", status.SealedHeight, lastHeight)
	}
	if err := s.loadCommittee(ctx); err != nil {
		return nil, err
	}
	for lastHeight > 0 {
		committee := s.committee.FindByHeight(lastHeight)
		epochs = append(epochs, epochFee{heights.Range{First: committee.GetBaseHeight() + 1, Last: lastHeight}, committee.Parameters.Fee})
		lastHeight = committee.GetBaseHeight()
	}
	return epochs, nil
}

// errMissingBlock is ErrMissingHistory for a block, and not for anything else that a height needs.
var errMissingBlock = errors.New("the gateways have given up a block")

// isMissingHistory reports whether err, a failure of the client, shows that the gateways have given up a height.
func (s *source) isMissingHistory(err error) bool {
	return errors.Is(err, client.ErrMissingHistory) || s.ignoresOutages && errors.Is(err, client.ErrUnavailable) && findNextHeight(err) < math.MaxUint64
}

// receiveBlocks is StreamBlocks, but marks the absence of a block with errMissingBlock.
func (s *source) receiveBlocks(ctx context.Context, fromHeight, toHeight uint64, visit func(*client.SealedBlock) error) error {
	var visitErr error
	err := s.ledger.StreamBlocks(ctx, client.BlockRange{FromHeight: fromHeight, ToHeight: toHeight}, func(block *client.SealedBlock) error {
		visitErr = visit(block)
		return visitErr
	})
	if visitErr == nil && s.isMissingHistory(err) {
		return fmt.Errorf("%w: %w", errMissingBlock, err)
	}
	return err
}

// streamBlocks passes the heights from fromHeight to toHeight to visit, in order.
func (s *source) streamBlocks(ctx context.Context, fromHeight, toHeight uint64, visit func(*decodedBlock) error) error {
	receive := func(ctx context.Context, emit func(*decodedBlock) bool) error {
		return s.receiveBlocks(ctx, fromHeight, toHeight, func(block *client.SealedBlock) error {
			fee, err := s.findFee(ctx, block)
			if err == nil && !emit(&decodedBlock{SealedBlock: block, fee: fee}) {
				return ctx.Err()
			}
			return err
		})
	}
	decode := func(block *decodedBlock) (*decodedBlock, error) {
		err := block.decodeEvents(ctx, s.ledger)
		if !s.isMissingHistory(err) {
			return block, err
		} else if s.requiresAmounts {
			return nil, fmt.Errorf("add a gateway that has the later heights, or accept a gap in the history with --skip-pruned: %w", err)
		}
		return &decodedBlock{SealedBlock: block.SealedBlock, isUnproven: true}, nil
	}
	return parallel.MapOrdered(ctx, receive, decode, visit)
}

// readResult returns the ID of the result at height.
func (s *source) readResult(ctx context.Context, height uint64) (resultID client.Hash, err error) {
	err = s.receiveBlocks(ctx, height, height, func(block *client.SealedBlock) error {
		resultID = block.Record.Approved.Result.Header.ComputeID()
		return nil
	})
	return resultID, err
}

// completeDrops reads the values that drops lacks from the latest state.
func (s *source) completeDrops(ctx context.Context, drops dropValues) error {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(drops)), func(key state.Key) bool { return len(drops[key]) > 0 })
	if len(keys) > 0 && s.drops == nil {
		s.drops = cache.NewGenerational[state.Key, func() ([]byte, error)](maxCachedDrops)
	}
	values, minHeight := make([][]byte, len(keys)), s.ledger.SealedHeight()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxDropRequests)
	for index, key := range keys {
		group.Go(func() (err error) {
			values[index], err = cache.LoadValue(s.drops, key, func() ([]byte, error) { return s.readValue(ctx, key, minHeight) })
			return err
		})
	}
	err := group.Wait()
	for index, key := range keys {
		drops[key] = values[index]
	}
	return err
}

// readValue returns the value at a height from minHeight on of key, which must exist and must not end with the byte 255.
func (s *source) readValue(ctx context.Context, key state.Key, minHeight uint64) ([]byte, error) {
	keys := state.KeyRange{Start: key, End: key}
	keys.End[state.KeySize-1]++
	page, err := s.ledger.ReadStateRange(ctx, keys, minHeight)
	if err != nil {
		return nil, fmt.Errorf("read the record with key %x: %w", key, err)
	} else if len(page.Entries) == 0 {
		return nil, fmt.Errorf("height %d lacks the record with key %x", page.Header.Height, key)
	}
	return page.Entries[0].Leaf.Value, nil
}

// snapshotPage is a part of the state at the height of header. nextKey is nil after the last part.
type snapshotPage struct {
	update  *stateUpdate
	header  protocol.ResultHeader
	nextKey []byte
}

// streamState passes the state from startKey on to visit, in order. Each page has a height from minHeight on.
func (s *source) streamState(ctx context.Context, startKey state.Key, minHeight uint64, visit func(*snapshotPage) error) error {
	receive := func(ctx context.Context, emit func(*snapshotPage) bool) error {
		for rangeIndex, keys := range market.RecordRanges {
			if state.CompareKeys(keys.Start, startKey) < 0 {
				keys.Start = startKey
			}
			for state.CompareKeys(keys.Start, keys.End) < 0 {
				proven, err := s.ledger.ReadStateRange(ctx, keys, minHeight)
				if err != nil {
					return fmt.Errorf("read the state from key %x: %w", keys.Start, err)
				}
				page := &snapshotPage{update: &stateUpdate{changes: changeSet{}}, header: proven.Header}
				for _, entry := range proven.Entries {
					page.update.changes.setLeaf(entry.Key, nil, entry.Leaf, true)
				}
				if keys.Start = proven.Keys.End; keys.Start != keys.End || rangeIndex+1 < len(market.RecordRanges) {
					page.nextKey = proven.Keys.End[:]
				}
				if !emit(page) {
					return ctx.Err()
				}
			}
		}
		return nil
	}
	return parallel.MapOrdered(ctx, receive, func(page *snapshotPage) (*snapshotPage, error) { return page, page.update.prepareRows() }, visit)
}
