package execution

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const (
	// shortHorizon is the lookahead of most passes. A pass looks through the whole block only when
	// earlier passes and results have earned the budget, so that a dependency chain of n steps does
	// not cost n passes over the block.
	shortHorizon                   = 256
	budgetPerPass, budgetPerResult = 128, 16
	// minCriticalBlockedCount is the number of waiting transactions that makes a run critical.
	minCriticalBlockedCount = 2
)

// eagerStrategy resolves n failing writers of one key in log4(n) passes.
var eagerStrategy = strategy{
	getWriterLimit: func(unchangedCount int) int { return 1 + 3*unchangedCount },
	allowsHedging:  true,
}

type delivery struct {
	transaction *transactionState
	result      taskResult
}

// blockExecution drives the transition of one Engine.Execute call. Passes run off the loop, one at a
// time, and have no barrier between them: any result starts the next one.
type blockExecution struct {
	blockInput
	engine    *Engine
	done      func(*Output)
	startTime time.Time
	// getChunks is set from Engine.PrepareBlock until loadBlock. It parses the block, or waits for that. The transition has no
	// source, and is nil if a speculation was unfinished.
	getChunks func() ([]*chunkExecution, *transition)
	// child is the block of Engine.PrepareBlock, until loadChild takes it.
	child atomic.Pointer[blockExecution]
	// base is the execution whose loadChild has loaded this block, until the first pass. hasWrongLeaf is set if the state
	// left both roots of base during the early commit.
	base         *blockExecution
	hasWrongLeaf bool
	// endRoot is nil until the block is applied. The lock of the state guards it.
	endRoot *protocol.Hash
	// transition is nil until loadBlock. While isPassRunning, it belongs to the pass, except for its immutable
	// transactions map, and for its slots once all is committed. isAttached is set by the first pass.
	transition                *transition
	isPassRunning, isAttached bool
	inbox                     []delivery
	// horizonBudget and summaries, which is indexed by chunk, belong to the pass.
	horizonBudget int
	summaries     []chunkSummary
	// hasMisprediction, which belongs to the pass, is set once the commit has stopped at a transaction whose results
	// had all arrived. expectsValidRuns is set if the previous block had no misprediction.
	hasMisprediction, expectsValidRuns bool
	// retainsRuns is true between Engine.RetainRuns and its release. isApplied is true once done has
	// returned from a successful execution.
	retainsRuns, isApplied bool
	// isAborted ends the execution after the running pass, with an output only if that had begun to apply the block.
	isAborted atomic.Bool
}

// passResult is the tasks that a pass requests, the result of loadChild or, if isFinished, the argument of done.
type passResult struct {
	critical, tasks []task
	child           *blockExecution
	isFinished      bool
	output          *Output
}

// readParentState calls read with the state and returns true, unless the state is not the parent's.
func (b *blockExecution) readParentState(read func(*state.Trie)) (isParent bool) {
	b.engine.config.State.Read(func(trie *state.Trie) {
		if isParent = trie.Root() == b.parent.StateRoot; isParent {
			read(trie)
		}
	})
	return isParent
}

func (b *blockExecution) startPass() {
	deliveries := b.inbox
	b.inbox, b.isPassRunning = nil, true
	var result passResult
	b.engine.env.Go(func() { result = b.runPass(deliveries) }, func() {
		b.isPassRunning = false
		if result.isFinished || b.isAborted.Load() {
			b.finish(result.output)
			return
		}
		if result.child != nil {
			b.startPass()
			result.child.startEarlyCommit()
			return
		}
		if len(result.critical)+len(result.tasks) > 0 {
			b.engine.metrics.rounds.Inc()
			b.engine.pool.submitRound(result.critical, result.tasks, b.block.Header.TimeMs)
		}
		b.engine.pool.dispatchJobs() // A canceled speculation may have released its waiters.
		if len(b.inbox) > 0 {
			b.startPass()
		}
	})
}

// runPass commits as far as the results allow, then plans more tasks or applies the block.
func (b *blockExecution) runPass(deliveries []delivery) passResult {
	if !b.isAttached {
		if b.detachBase(); b.transition == nil {
			b.loadBlock()
		}
		if b.transition == nil {
			return passResult{isFinished: true}
		}
		b.isAttached = true
		b.engine.speculator.attachBlock(b.transition)
	}
	t := b.transition
	for _, next := range deliveries {
		next.transaction.acceptResult(next.result)
	}
	// The write lock would exclude the load of a child, which gains more than the overlap within one block.
	if b.expectsValidRuns && !b.hasMisprediction && b.child.Load() == nil && len(t.chunks) > 1 && t.hasAllResults() {
		if output := b.commitAndApply(); output != nil {
			return passResult{isFinished: true, output: output}
		}
	}
	var requests []request
	isCommitted := t.committedCount == len(t.positions)
	if !isCommitted && !b.readParentState(func(trie *state.Trie) {
		t.source, t.seek = trie.GetMany, trie.Seek
		if isCommitted = b.commitAndSummarize(); !isCommitted {
			requests = t.planRequests(b.chooseHorizon(len(deliveries)), eagerStrategy)
			b.engine.metrics.planSteps.Add(float64(t.lookahead.stepCount))
			t.lookahead.stepCount = 0
		}
	}) {
		return passResult{isFinished: true}
	}
	if !isCommitted {
		return b.makeTasks(requests)
	}
	if child := b.loadChild(); child != nil {
		return passResult{child: child}
	}
	return passResult{isFinished: true, output: b.commitAndApply()}
}

// commitAndSummarize is commitPrefix, during which other cores summarize the chunks that it has finished.
func (b *blockExecution) commitAndSummarize() (isCommitted bool) {
	t := b.transition
	var summarizing sync.WaitGroup
	defer summarizing.Wait()
	t.onChunkCommitted = func(index int) { summarizing.Go(func() { b.summarizeChunk(index) }) }
	if isCommitted = t.commitPrefix(); !isCommitted {
		next := t.positions[t.committedCount].transaction
		b.hasMisprediction = b.hasMisprediction || next.isChecked && !next.isInFlight
	}
	return isCommitted
}

// summarizeChunk also encodes the effects for the archive and the gateways, while they are in the cache.
func (b *blockExecution) summarizeChunk(index int) {
	summary := &b.summaries[index]
	*summary = b.transition.chunks[index].summarize(b.transition.height)
	summary.encodedEffects = blockstore.EncodeEffects(&summary.effects)
}

func (b *blockExecution) chooseHorizon(resultCount int) int {
	b.horizonBudget += budgetPerPass + budgetPerResult*resultCount
	remainingCount := len(b.transition.positions) - b.transition.committedCount
	if b.horizonBudget < remainingCount {
		return shortHorizon
	}
	b.horizonBudget = 0
	return remainingCount
}

// makeTasks marks as critical the runs that block the most transactions, as many as the local cores
// finish within a round trip to a worker.
func (b *blockExecution) makeTasks(requests []request) (result passResult) {
	var blocking []*request
	result.tasks = make([]task, 0, len(requests))
	for index := range requests {
		if next := &requests[index]; next.countBlocked() >= minCriticalBlockedCount {
			blocking = append(blocking, next)
		} else {
			result.tasks = append(result.tasks, next.makeTask())
		}
	}
	slices.SortStableFunc(blocking, func(a, b *request) int { return cmp.Compare(b.countBlocked(), a.countBlocked()) })
	var overflow []task
	budget := b.engine.pool.getLocalWindow()
	for _, next := range blocking {
		if made := next.makeTask(); budget > 0 {
			result.critical, budget = append(result.critical, made), budget-made.estimateCost(b.committee.Parameters.Work)
		} else {
			overflow = append(overflow, made)
		}
	}
	result.tasks = slices.Insert(result.tasks, 0, overflow...)
	return result
}

func (r *request) makeTask() task {
	tx := r.transaction
	return task{id: tx.getTaskID(), raw: tx.raw, needsCheck: !tx.isChecked, needsRun: r.needsRun, inputs: r.inputs}
}

// advanceParentState returns the result of apply, or nil after an abort or if the state is not the parent's. apply must leave the trie
// unchanged if it returns nil.
func (b *blockExecution) advanceParentState(apply func(*outputBuilder) *Output) (output *Output) {
	b.engine.config.State.Advance(func(trie *state.Trie) *protocol.ExecutedBlock {
		if trie.Root() == b.parent.StateRoot && !b.isAborted.Load() {
			output = apply(b.newOutputBuilder(trie, b.summaries))
		}
		if output == nil {
			return nil
		}
		b.endRoot = new(trie.Root())
		return &output.Executed
	})
	return output
}

func (b *blockExecution) finish(output *Output) {
	e := b.engine
	e.current, e.hadMisprediction = nil, b.hasMisprediction
	e.speculator.block.Store(nil)
	e.pool.dropBlockJobs()
	e.isFinishing = true
	b.done(output)
	if e.isFinishing = false; e.current != nil && !e.current.isPassRunning {
		e.current.startPass()
	}
	if b.isApplied = output != nil; b.isApplied && !b.retainsRuns {
		e.retireTransactions(b.transition)
	}
	e.pool.dispatchJobs()
}

func (t *transition) countReruns() (count int) {
	for _, chunk := range t.chunks {
		for index := range chunk.transactions {
			for operation := range chunk.transactions[index].visitOperations {
				count += max(len(operation.runs)-1, 0)
			}
		}
	}
	return count
}
