//go:build byzantine

package executor

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Behaviors lists the arguments of StartByzantine. The wrong results are deterministic, so all
// executors with one behaviour collude, and they build on them until another result is sealed.
//
//	wrong-result    credits forged funds, with consistent writes, roots and chunk data
//	serve-bribed    does the same, and gives chunks only to the f verifiers with the lowest indexes
//	wrong-root      does so in the state and the end root only
//	wrong-writes    does so in the write set only
//	wrong-outcomes  changes the outcome of a transaction
//	wrong-coverage  omits a batch that is not voided
//	withhold        signs batches and results, but serves no batch, chunk or block
//	slow            executes at most at a quarter of the speed of the chain
var Behaviors = []string{
	"wrong-result", "serve-bribed", "wrong-root", "wrong-writes", "wrong-outcomes", "wrong-coverage",
	"withhold", "slow",
}

const (
	forgedAmount = 1_000_000
	slowFactor   = 4
)

// StartByzantine starts an executor with one of Behaviors.
func StartByzantine(env node.Env, config Config, behavior string) error {
	if !slices.Contains(Behaviors, behavior) {
		return fmt.Errorf("unknown executor behavior %q: expected one of %v", behavior, Behaviors)
	}
	reportFault := node.NewFaultReporter(env, behavior)
	// Chunks that workers forward would bypass the filters on Send.
	config.WorkerKeys = nil
	if behavior == "withhold" {
		_, err := Start(withholdingEnv{env, reportFault}, config)
		return err
	}
	if behavior == "serve-bribed" {
		env = selectiveEnv{env, config.Committee.GetFaultBound(peer.Verifier)}
	}
	e, err := Start(env, config)
	if err != nil {
		return err
	}
	if behavior == "slow" {
		e.engine = slowEngine{e.engine, env, time.Duration(config.Committee.Parameters.BlockIntervalMs) * time.Millisecond, reportFault}
		return nil
	}
	e.engine = forgingEngine{e.engine, env, e.primary.State(), behavior, reportFault}
	e.reportConflict = func(error) {}
	return nil
}

// withholdingEnv drops every message that carries data.
type withholdingEnv struct {
	node.Env
	reportFault func()
}

func (w withholdingEnv) Send(message node.Message, recipients ...peer.ID) {
	switch message.(type) {
	case *protocol.BatchReply, *protocol.ChunkPush, *protocol.RelayRequest, *protocol.ChunkReply, *replica.BlockPart, *fetch.Fragment:
		w.reportFault()
	default:
		w.Env.Send(message, recipients...)
	}
}

// selectiveEnv sends chunks only to the verifiers with an index below bribedCount, so that no honest
// one can challenge them.
type selectiveEnv struct {
	node.Env
	bribedCount int
}

func (s selectiveEnv) Send(message node.Message, recipients ...peer.ID) {
	switch message.(type) {
	case *protocol.ChunkPush, *protocol.ChunkReply:
		recipients = slices.DeleteFunc(slices.Clone(recipients), func(id peer.ID) bool {
			return id.Role != peer.Verifier || id.Index >= s.bribedCount
		})
	}
	s.Env.Send(message, recipients...)
}

// slowEngine takes slowFactor times as long as the execution or the block interval, whichever is
// longer.
type slowEngine struct {
	engine
	env           node.Env
	blockInterval time.Duration
	reportFault   func()
}

func (s slowEngine) Execute(parent protocol.ResultHeader, block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch,
	done func(*execution.Output),
) {
	startedAt := s.env.Now()
	s.engine.Execute(parent, block, voided, batches, func(output *execution.Output) {
		s.reportFault()
		elapsed := s.env.Now().Sub(startedAt)
		s.env.After(slowFactor*max(elapsed, s.blockInterval)-elapsed, func() { done(output) })
	})
}

// forgingEngine executes each block correctly and then alters its last chunk, or omits a batch.
type forgingEngine struct {
	engine
	env         node.Env
	state       *replica.State
	behavior    string
	reportFault func()
}

func (f forgingEngine) Execute(parent protocol.ResultHeader, block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch,
	done func(*execution.Output),
) {
	if len(batches) == 0 {
		f.engine.Execute(parent, block, voided, batches, done)
		return
	}
	omitted := voided
	if f.behavior == "wrong-coverage" {
		omitted = voided.Clone()
		omitted.Set(slices.Index(block.Payload.Batches, batches[0].Header))
		batches = batches[1:]
	}
	f.engine.Execute(parent, block, omitted, batches, func(output *execution.Output) {
		if output == nil {
			done(nil)
			return
		}
		f.env.Go(func() {
			executed := &output.Executed
			executed.EncodedEffects = nil
			if f.behavior == "wrong-coverage" {
				f.reportFault()
			} else if f.forgeLastChunk(executed) {
				f.reportFault()
				// A verifier that approves a wrong chunk derives its tag from the zero digest.
				output.WorkDigests[len(output.WorkDigests)-1] = protocol.Hash{}
			}
			executed.Result = protocol.NewResult(&parent, &block.Header, voided, executed.Result.Chunks)
		}, func() { done(output) })
	})
}

// forgeLastChunk returns false if the chunk has nothing to forge.
func (f forgingEngine) forgeLastChunk(executed *protocol.ExecutedBlock) bool {
	last := len(executed.Effects) - 1
	chunk, effects := &executed.Result.Chunks[last], &executed.Effects[last]
	if f.behavior == "wrong-outcomes" {
		forgeOutcome(chunk, effects)
		return true
	}
	index := slices.IndexFunc(effects.Writes, func(write protocol.Write) bool {
		return write.Key == contract.MakeAccountKey(binary.BigEndian.Uint64(write.Key[1:]))
	})
	if index < 0 {
		return false
	}
	key, value := effects.Writes[index].Key, slices.Clone(effects.Writes[index].Value)
	binary.BigEndian.PutUint64(value, contract.GetCounter(value)+forgedAmount)
	// The write lock also guards effects, which the undo log shares. The key is among its writes, so a
	// rollback reverses the forgery too.
	f.state.Advance(func(trie *state.Trie) *protocol.ExecutedBlock {
		if f.behavior != "wrong-writes" {
			trie.Update([]state.Entry{{Key: key, Leaf: state.Leaf{Value: value, Height: executed.Block.Header.Height}}})
			chunk.EndRoot = trie.Root()
		}
		if f.behavior != "wrong-root" {
			effects.Writes[index].Value = value
			chunk.WritesRoot = merkle.ComputeRoot(protocol.HashWrites(effects.Writes))
		}
		return nil
	})
	return true
}

func forgeOutcome(chunk *protocol.Chunk, effects *protocol.ChunkEffects) {
	forged := protocol.Outcome{Reason: protocol.FirstFailureCode}
	if effects.Outcomes[0].Reason != protocol.CodeNone {
		forged.Reason = protocol.CodeNone
	}
	effects.Outcomes[0] = forged
	var leaves []protocol.Hash
	for index, transaction := range protocol.ListTransactions(effects.Batches) {
		leaves = append(leaves, protocol.HashOutcome(transaction.ComputeID(), effects.Outcomes[index]))
	}
	chunk.OutcomesRoot = merkle.ComputeRoot(leaves)
}
