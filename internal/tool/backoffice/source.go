package backoffice

import (
	"context"
	"errors"
	"fmt"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// source reads verified blocks and state from the gateways.
type source struct {
	ledger *client.Client
	// committee is nil until the first block. unknownRules is set if this binary lacks the rules of the next epoch.
	committee    *protocol.Committee
	unknownRules *protocol.UnsupportedEpochError
	// epochEndHeight is the highest height that is known to end an epoch.
	epochEndHeight uint64
}

// findFee returns the fee of block, or an error unless this binary has the rules of its epoch.
func (s *source) findFee(ctx context.Context, block *protocol.SealedBlock) (fee uint64, err error) {
	header := &block.Block.Header
	isCommitteeOutdated := func() bool { return header.Height > s.epochEndHeight && s.committee.GetBaseHeight() < s.epochEndHeight }
	if s.committee == nil || isCommitteeOutdated() {
		s.committee, err = s.ledger.GetCommittee(ctx)
		if s.unknownRules, _ = errors.AsType[*protocol.UnsupportedEpochError](err); s.unknownRules != nil {
			s.committee = s.unknownRules.Previous
		} else if err != nil {
			return 0, err
		}
	}
	switch {
	case s.unknownRules != nil && header.Height > s.unknownRules.BaseHeight:
		return 0, newPermanentError("height %d needs a later release: %w", header.Height, s.unknownRules)
	case s.unknownRules == nil && isCommitteeOutdated():
		return 0, fmt.Errorf("epoch %d ends by height %d, but no gateway serves the next", s.committee.Epoch, s.epochEndHeight)
	}
	s.epochEndHeight = max(s.epochEndHeight, header.ChainState.EndHeight)
	return s.committee.FindByHeight(header.Height).Parameters.Fee, nil
}

// streamBlocks passes the heights from fromHeight to toHeight to visit, in order.
func (s *source) streamBlocks(ctx context.Context, fromHeight, toHeight uint64, visit func(*decodedBlock) error) error {
	receive := func(ctx context.Context, emit func(*decodedBlock) bool) error {
		return s.ledger.StreamBlocks(ctx, client.BlockRange{FromHeight: fromHeight, ToHeight: toHeight}, func(block *client.SealedBlock) error {
			fee, err := s.findFee(ctx, block)
			if err == nil && !emit(&decodedBlock{SealedBlock: block, fee: fee}) {
				return ctx.Err()
			}
			return err
		})
	}
	return parallel.MapOrdered(ctx, receive, func(block *decodedBlock) (*decodedBlock, error) {
		block.decodeEvents()
		return block, nil
	}, visit)
}

// findServedHeight returns a height from missingHeight+1 to limit whose predecessor the gateways lack. They serve it,
// unless it is limit.
func (s *source) findServedHeight(ctx context.Context, missingHeight, limit uint64) (uint64, error) {
	for limit-missingHeight > 1 {
		middle := missingHeight + (limit-missingHeight)/2
		err := s.ledger.StreamBlocks(ctx, client.BlockRange{FromHeight: middle, ToHeight: middle}, func(*client.SealedBlock) error { return nil })
		switch {
		case err == nil:
			limit = middle
		case errors.Is(err, client.ErrMissingHistory):
			missingHeight = middle
		default:
			return 0, err
		}
	}
	return limit, nil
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
