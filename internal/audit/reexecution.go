package audit

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/state"
)

// The chunks in progress and their rate stay below the limits of one gateway.
const (
	maxChunkFetches       = 16
	chunkFetchesPerSecond = 40
)

// stateChecker holds the full state.
type stateChecker struct {
	committee *protocol.Committee
	trie      *state.Trie
}

// checkHeight advances the state by execution if height is sampled, and otherwise by its writes.
func (s *stateChecker) checkHeight(height linkedHeight) error {
	if height.isSampled {
		return s.executeBlock(&height.parent, height.block)
	}
	return replica.ApplyWrites(s.trie, height.block)
}

func (s *stateChecker) executeBlock(parent *protocol.ResultHeader, block *client.SealedBlock) error {
	var batches []protocol.Batch
	for index := range block.Effects {
		batches = append(batches, block.Effects[index].Batches...)
	}
	sealed := &block.Record.Approved.Result
	output := execution.ExecuteBlock(s.committee, s.trie, parent, &block.Block, sealed.Header.Voided, batches)
	for index, expected := range output.Executed.Result.Chunks {
		claimed := sealed.Chunks[index]
		if err := execution.CompareChunks(&claimed, &expected); err != nil {
			return fmt.Errorf("chunk %d: %w", index, err)
		}
		if claimed.DataHash != expected.DataHash {
			return fmt.Errorf("chunk %d: DataHash=%s, expected %s", index, claimed.DataHash, expected.DataHash)
		}
	}
	return nil
}

// proofChecker executes chunks from their state proofs, as a verifier does. It is safe for
// concurrent use.
type proofChecker struct {
	client     *client.Client
	fetchSlots *semaphore.Weighted
	fetchRate  *rate.Limiter
}

func newProofChecker(ledger *client.Client) *proofChecker {
	return &proofChecker{ledger, semaphore.NewWeighted(maxChunkFetches), rate.NewLimiter(chunkFetchesPerSecond, maxChunkFetches)}
}

// checkBlock returns client.ErrNotFound if no gateway serves one of the chunks.
func (p *proofChecker) checkBlock(ctx context.Context, block *client.SealedBlock) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range block.Effects {
		group.Go(func() error { return p.checkChunk(ctx, block, index) })
	}
	return group.Wait()
}

func (p *proofChecker) checkChunk(ctx context.Context, block *client.SealedBlock, index int) error {
	if err := p.fetchSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.fetchSlots.Release(1)
	if err := p.fetchRate.Wait(ctx); err != nil {
		return err
	}
	data, err := p.client.GetChunkData(ctx, block, index)
	if err != nil {
		return err
	}
	result := &block.Record.Approved.Result
	if _, err := execution.VerifyChunk(p.client.Genesis(), &result.Header, &result.Chunks[index], data); err != nil {
		return newMismatchError(block, fmt.Errorf("chunk %d: %w", index, err))
	}
	return nil
}
