package execution

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// State is the executor's latest state. An Engine calls its methods off the event loop.
type State interface {
	// Prefetch loads keys from the disk, without a lock. It is unnecessary while IsResident.
	Prefetch(keys []state.Key)
	IsResident() bool
	// Read calls read under a shared lock.
	Read(read func(*state.Trie))
	// Advance calls apply under the exclusive lock and records the block that it returns. apply
	// returns nil, and leaves the trie unchanged, if the trie is not the state of the block's parent.
	Advance(apply func(*state.Trie) *protocol.ExecutedBlock)
}

// Config configures an Engine.
type Config struct {
	Application Application
	Committee   *protocol.Committee
	State       State
	Workers     []peer.ID
	// CoreCount is the number of local cores for runs. 0 selects all, less 3 while one of Workers answers.
	CoreCount int
}

// Engine executes blocks for an executor. Its methods must be called on the event loop.
type Engine struct {
	env        node.Env
	config     Config
	metrics    *metrics
	pool       *pool
	speculator *speculator
	// current is nil between Execute calls.
	current *blockExecution
	// prepared is nil unless PrepareBlock was called since the last Execute.
	prepared *blockExecution
	// isFinishing is set during the done of Execute. An Execute within it starts afterwards, so that it sees a following PrepareBlock.
	isFinishing bool
	// hadMisprediction is blockExecution.hasMisprediction of the latest finished block.
	hadMisprediction bool
	// skipsMigrationPrefetch is set while prefetchMigration loads pages, and after the migration.
	skipsMigrationPrefetch bool
}

// NewEngine returns an idle engine and connects to its workers.
func NewEngine(env node.Env, config Config) *Engine {
	e := &Engine{env: env, config: config, metrics: newMetrics(env)}
	e.speculator = newSpeculator(env, config.Committee, e.metrics)
	e.pool = newPool(env, config, e.metrics)
	e.pool.takeSpeculativeTasks, e.pool.deliverResults = e.speculator.takeTasks, e.deliverResults
	return e
}

// Speculate checks and runs the transactions of batch against the latest state, with the capacity
// that Execute leaves, so that Execute has only to validate them. It may ignore batch, and never
// affects a result. batch must have passed BatchRules.CheckHeader and CheckContent, and must not change.
func (e *Engine) Speculate(batch *protocol.Batch) {
	e.speculateWithinShare(&e.speculator.authors[batch.Header.Author], batch)
}

// SpeculateUnattributed is Speculate for a batch whose author may be forged. All such batches have one share.
func (e *Engine) SpeculateUnattributed(batch *protocol.Batch) {
	e.speculateWithinShare(&e.speculator.unattributed, batch)
}

func (e *Engine) speculateWithinShare(author *authorQueue, batch *protocol.Batch) {
	if e.speculator.hasCapacity(author) {
		e.startSpeculation(author, batch)
	} else {
		e.metrics.shedTransactions.Add(float64(len(batch.Transactions)))
	}
}

// SpeculateNext is Speculate for a batch of one of the few blocks after the one being executed, and never ignores
// it. The runs of an executor with a backlog thus still overlap its commits. A repeated batch has no effect.
func (e *Engine) SpeculateNext(batch *protocol.Batch) {
	e.startSpeculation(&e.speculator.authors[batch.Header.Author], batch)
}

func (e *Engine) startSpeculation(author *authorQueue, batch *protocol.Batch) {
	fingerprint := batch.Header.ComputeFingerprint()
	if e.speculator.recentBatches.Get(fingerprint) {
		return
	}
	e.speculator.recentBatches.Add(fingerprint, true, 1)
	e.speculator.addBacklog(author, countBatchBacklog(batch))
	e.env.Go(func() { e.speculator.speculateBatch(&e.config, author, batch, getTimeMs(e.env)) }, func() {
		e.speculator.scheduleSweep()
		e.pool.dispatchJobs()
	})
}

// Execute executes block as ExecuteBlock does, applies it with State.Advance and calls done on the
// loop. It must not be called again before done. If the state is not that of parent at any point
// of the execution, the engine changes nothing and passes nil to done.
func (e *Engine) Execute(parent protocol.ResultHeader, block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch, done func(*Output)) {
	if e.current != nil {
		panic(fmt.Sprintf("execute block %d: block %d is still executing", block.Header.Height, e.current.block.Header.Height))
	}
	b := e.prepared
	if b == nil || b.block.Header.ComputeID() != block.Header.ComputeID() || !b.voided.Equal(voided) {
		b = e.newBlockExecution(block, voided, batches)
	}
	b.parent, b.done, b.startTime, b.expectsValidRuns = parent, done, e.env.Now(), !e.hadMisprediction
	if e.current, e.prepared = b, nil; !b.isPassRunning && !e.isFinishing {
		b.startPass()
	}
	e.prefetchMigration()
}

func (e *Engine) newBlockExecution(block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch) *blockExecution {
	input := blockInput{application: e.config.Application, committee: e.config.Committee, block: block, voided: voided, batches: batches}
	return &blockExecution{blockInput: input, engine: e}
}

// AbortExecution ends the current Execute call, if any, without waiting for a run. Its done is called
// in a later event, with nil unless the block was applied meanwhile.
func (e *Engine) AbortExecution() {
	if e.current == nil {
		return
	}
	if e.current.isAborted.Store(true); !e.current.isPassRunning {
		e.current.startPass()
	}
}

// RetainRuns keeps the speculative runs of the block that is being executed until release is called,
// so that another block can use them if this one is rolled back. Without a call of release, they
// last until that block or until they expire. release may be called at most once.
func (e *Engine) RetainRuns() (release func()) {
	b := e.current
	b.retainsRuns = true
	return func() {
		if b.retainsRuns = false; b.isApplied {
			e.retireTransactions(b.transition)
		}
	}
}

// retireTransactions drops the speculations of the executed t that have no further copy.
func (e *Engine) retireTransactions(t *transition) {
	if len(t.positions) > 0 {
		e.env.Go(func() { e.speculator.visitSpeculations(t, e.speculator.removeCopy) }, e.pool.dispatchJobs)
	}
}

// deliverResults passes each result to the speculator and to the current block, by transaction ID.
func (e *Engine) deliverResults(job *Job, results []taskResult) {
	if job.onVerified != nil {
		job.onVerified(results[0].code == protocol.CodeNone)
		return
	}
	runCount := 0
	for _, result := range results {
		if result.run != nil {
			runCount++
		}
	}
	e.metrics.runs.Add(float64(runCount))
	if job.tasks[0].speculation == nil {
		for index, result := range results {
			e.queueDelivery(job.tasks[index].id, result)
		}
		e.resumeBlock()
		return
	}
	e.metrics.speculativeRuns.Add(float64(runCount))
	var awaited []int
	e.env.Go(func() { awaited = e.speculator.acceptResults(job.tasks, results) }, func() {
		for _, index := range awaited {
			e.queueDelivery(job.tasks[index].id, results[index])
		}
		e.resumeBlock()
		e.pool.dispatchJobs() // A result may have released waiters.
	})
}

// queueDelivery keeps result for the next pass, if the current block has the task with id.
func (e *Engine) queueDelivery(id protocol.Hash, result taskResult) {
	if tx := e.speculator.findBlockTransaction(id); tx != nil {
		e.current.inbox = append(e.current.inbox, delivery{tx, result})
	}
}

// resumeBlock starts a pass if the current block has new results.
func (e *Engine) resumeBlock() {
	if e.current != nil && len(e.current.inbox) > 0 && !e.current.isPassRunning {
		e.current.startPass()
	}
}

func (e *Engine) observeSince(timer node.StageTimer, start time.Time) {
	timer.Observe(e.env.Now().Sub(start))
}
