package audit

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/state"
)

// maxChunkFetches bounds the chunks in progress, below the limit of a gateway.
const maxChunkFetches = 16

// executionChecker receives each block in order, after checkLinks, and executes the sampled ones.
type executionChecker interface {
	checkBlock(ctx context.Context, parent *protocol.ResultHeader, block *client.SealedBlock, isSampled bool) error
}

// stateChecker holds the full state.
type stateChecker struct {
	committee *protocol.Committee
	trie      *state.Trie
}

func (s stateChecker) checkBlock(_ context.Context, parent *protocol.ResultHeader, block *client.SealedBlock, isSampled bool) (err error) {
	if isSampled {
		err = s.executeBlock(parent, block)
	} else {
		err = replica.ApplyWrites(s.trie, block)
	}
	if err != nil {
		return newMismatchError(block, err)
	}
	return nil
}

func (s stateChecker) executeBlock(parent *protocol.ResultHeader, block *client.SealedBlock) error {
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

// proofChecker executes each chunk from its state proof, as a verifier does. It returns
// client.ErrNotFound if no gateway serves a chunk.
type proofChecker struct{ client *client.Client }

func (p proofChecker) checkBlock(ctx context.Context, _ *protocol.ResultHeader, block *client.SealedBlock, isSampled bool) error {
	if !isSampled {
		return nil
	}
	result := &block.Record.Approved.Result
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxChunkFetches))
	for index := range result.Chunks {
		group.Go(func() error {
			data, err := p.client.GetChunkData(ctx, block, index)
			if err != nil {
				return err
			}
			if _, err := execution.VerifyChunk(p.client.Genesis(), &result.Header, &result.Chunks[index], data); err != nil {
				return newMismatchError(block, fmt.Errorf("chunk %d: %w", index, err))
			}
			return nil
		})
	}
	return group.Wait()
}
