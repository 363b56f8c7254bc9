package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// The chunks in progress and their rate stay below the limits of one gateway.
const (
	maxChunkFetches       = 16
	chunkFetchesPerSecond = 40
)

// accountsPerChunkFetch genesis accounts load in about the time of one fetch. See journal/audit.md.
const accountsPerChunkFetch = 10_000

// advanceState applies height to database. For a sampled height it also builds the state proofs, so that
// signatures and contract work, which are most of the cost, need not wait for earlier heights.
func advanceState(committee *protocol.Committee, database *state.Database, height *linkedHeight) (err error) {
	database.Prefetch(statesync.ListWrittenKeys(height.block.Effects))
	database.Write(func(trie *state.Trie) {
		if height.isSampled {
			height.chunkData = execution.BuildChunkData(market.Application{}, committee, trie, &height.parent, height.block)
		} else {
			err = statesync.ApplyWrites(trie, height.block)
		}
	})
	return err
}

// checkChunkData executes the chunks of block from the data that advanceState built.
func checkChunkData(committee *protocol.Committee, block *client.SealedBlock, chunkData [][]byte) error {
	result, errs := &block.Record.Approved.Result, make([]error, len(chunkData))
	parallel.ForEach(len(chunkData), func(index int) {
		// DataHash is compared last, because any other wrong field says more about the cause.
		chunk, claimedHash := result.Chunks[index], result.Chunks[index].DataHash
		chunk.DataHash = protocol.HashChunkData(chunkData[index])
		_, err := execution.VerifyChunk(market.Application{}, committee, &result.Header, &chunk, chunkData[index])
		if err == nil && claimedHash != chunk.DataHash {
			err = fmt.Errorf("DataHash=%s, expected %s", claimedHash, chunk.DataHash)
		}
		if err != nil {
			errs[index] = newMismatchError(block, fmt.Errorf("chunk %d: %w", index, err))
		}
	})
	return cmp.Or(errs...)
}

// proofChecker executes chunks from their state proofs, as a verifier does. It is safe for
// concurrent use.
type proofChecker struct {
	client     *client.Client
	fetchSlots *semaphore.Weighted
	fetchRate  *rate.Limiter
	// Parallel fetches share linkMutex. Once isSerial, each holds it exclusively.
	linkMutex sync.RWMutex
	isSerial  atomic.Bool
}

func newProofChecker(ledger *client.Client) *proofChecker {
	return &proofChecker{
		client: ledger, fetchSlots: semaphore.NewWeighted(maxChunkFetches), fetchRate: rate.NewLimiter(chunkFetchesPerSecond, maxChunkFetches),
	}
}

// checkBlock returns client.ErrNotFound if no gateway serves one of the chunks.
func (p *proofChecker) checkBlock(ctx context.Context, committee *protocol.Committee, block *client.SealedBlock) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range block.Effects {
		group.Go(func() error { return p.checkChunk(ctx, committee, block, index) })
	}
	return group.Wait()
}

func (p *proofChecker) checkChunk(ctx context.Context, committee *protocol.Committee, block *client.SealedBlock, index int) error {
	if err := p.fetchSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.fetchSlots.Release(1)
	if err := p.fetchRate.Wait(ctx); err != nil {
		return err
	}
	data, err := p.fetchChunk(ctx, block, index)
	if err != nil {
		return err
	}
	result := &block.Record.Approved.Result
	if _, err := execution.VerifyChunk(market.Application{}, committee, &result.Header, &result.Chunks[index], data); err != nil {
		return newMismatchError(block, fmt.Errorf("chunk %d: %w", index, err))
	}
	return nil
}

// fetchChunk fetches one chunk at a time after the first failure, because parallel fetches time out on a slow link.
func (p *proofChecker) fetchChunk(ctx context.Context, block *client.SealedBlock, index int) ([]byte, error) {
	if !p.isSerial.Load() {
		p.linkMutex.RLock()
		data, err := p.client.GetChunkData(ctx, block, index)
		p.linkMutex.RUnlock()
		if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrStale) {
			return data, err
		}
		p.isSerial.Store(true)
	}
	p.linkMutex.Lock()
	defer p.linkMutex.Unlock()
	return p.client.GetChunkData(ctx, block, index)
}
