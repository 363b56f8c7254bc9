//go:build byzantine

package executor

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/forwarding"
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
//	omit-pushes     omits the pushes of every omissionPeriod-th height, and serves no pull
//	late-pushes     sends each push after pushDelay
//	omit-reports    forwards no report of a verifier, and sends no sums and no weights
var Behaviors = []string{
	"wrong-result", "serve-bribed", "wrong-root", "wrong-writes", "wrong-outcomes", "wrong-coverage",
	"withhold", "slow", "omit-pushes", "late-pushes", "omit-reports",
}

const (
	forgedAmount   = 1_000_000
	slowFactor     = 4
	omissionPeriod = 10
	pushDelay      = 120 * time.Millisecond
)

// StartByzantine starts an executor with one of Behaviors, in the form of node.ParseBehavior.
func StartByzantine(env node.Env, config Config, behavior string) error {
	name, hasBegun, err := node.ParseBehavior(env, behavior)
	if err != nil {
		return err
	}
	if !slices.Contains(Behaviors, name) {
		return fmt.Errorf("unknown executor behavior %q: expected one of %v", name, Behaviors)
	}
	reportFault := node.NewFaultReporter(env, name)
	// Chunks that workers forward would bypass the filters on Send.
	config.WorkerKeys = nil
	faulty := makeFaultyEnv(env, config.Committee, name, reportFault)
	e, err := Start(node.FilterMessages(env, func(message node.Message, recipients []peer.ID) node.Message {
		if !hasBegun() {
			return message
		}
		faulty.Send(message, recipients...)
		return nil
	}), config)
	switch {
	case err != nil:
		return err
	case name == "slow":
		blockInterval := time.Duration(config.Committee.Parameters.BlockIntervalMs) * time.Millisecond
		e.engine = switchedEngine{e.engine, slowEngine{e.engine, env, blockInterval, reportFault}, hasBegun}
	case name == "serve-bribed" || strings.HasPrefix(name, "wrong-"):
		e.engine = switchedEngine{e.engine, forgingEngine{e.engine, env, e.primary.State(), name, reportFault}, hasBegun}
		e.reportConflict = func(error) {}
	}
	return nil
}

// makeFaultyEnv returns the Env whose Send has the faults of the behaviour with name.
func makeFaultyEnv(env node.Env, committee *protocol.Committee, name string, reportFault func()) node.Env {
	filter := func(replace func(node.Message) node.Message) node.Env {
		return node.FilterMessages(env, func(message node.Message, _ []peer.ID) node.Message {
			replaced := replace(message)
			if replaced != message {
				reportFault()
			}
			return replaced
		})
	}
	switch name {
	case "withhold":
		return filter(omitData)
	case "omit-pushes":
		return filter(omitPushes)
	case "omit-reports":
		return filter(omitReports)
	case "late-pushes":
		return node.DelayMessages[*protocol.ChunkPush](env, func() time.Duration { return pushDelay }, reportFault)
	case "serve-bribed":
		return selectiveEnv{env, committee.GetFaultBound(peer.Verifier)}
	}
	return env
}

func omitData(message node.Message) node.Message {
	switch message.(type) {
	case *protocol.BatchReply, *protocol.ChunkPush, *protocol.ChunkReply, *replica.BlockPart, *fetch.Fragment:
		return nil
	}
	return message
}

func omitPushes(message node.Message) node.Message {
	switch message := message.(type) {
	case *protocol.ChunkReply:
		return nil
	case *protocol.ChunkPush:
		if message.Ticket.Header.Height%omissionPeriod == 0 {
			return nil
		}
	}
	return message
}

func omitReports(message node.Message) node.Message {
	switch message.(type) {
	case *protocol.ApprovalSums, *protocol.DemotionReport:
		return nil
	}
	return forwarding.EmptyBundle(message)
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

// switchedEngine executes with faulty once the behaviour has begun.
type switchedEngine struct {
	engine
	faulty   engine
	hasBegun func() bool
}

func (s switchedEngine) Execute(parent protocol.ResultHeader, block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch,
	done func(*execution.Output),
) {
	chosen := s.engine
	if s.hasBegun() {
		chosen = s.faulty
	}
	chosen.Execute(parent, block, voided, batches, done)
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
