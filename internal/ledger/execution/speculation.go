package execution

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxSpeculationBytes bounds the memory of the speculations, except those of the next blocks.
	maxSpeculationBytes = 256 << 20
	// speculationOverheadBytes covers a speculation, its map entry, its predictions and its run.
	speculationOverheadBytes = 1536
	// maxBacklog bounds the transactions that await a speculative job. A batch that is being read
	// counts as at least minBatchBacklog, which bounds the number of concurrent reads.
	maxBacklog, minBatchBacklog = 32768, 64
	// maxSpeculationAge is how long a transaction that is not ordered is remembered.
	maxSpeculationAge = 15 * time.Second
	sweepInterval     = time.Second
	// maxRecentBatches covers maxSpeculationAge at 1,000 batches per second.
	maxRecentBatches = 16384
)

// The stages of a speculation.
const (
	// stageWaiting lasts until the runs that may change the inputs have finished.
	stageWaiting uint32 = iota
	stageQueued
	stageInFlight
	stageFinished
	stageRemoved
)

// speculation is the task and result of a transaction that is expected in a block.
type speculation struct {
	task   task
	result taskResult
	// stage changes under the mutex, except from stageQueued to stageInFlight.
	stage  atomic.Uint32
	author *authorQueue
	// copyCount counts the copies that arrived and were not yet executed.
	copyCount  int
	byteCount  int
	deadlineMs uint64
	// earlier and later are the neighbours in speculator.arrivals.
	earlier, later *speculation
	// dependencies is indexed like task.inputs.
	dependencies []dependency
	// isCounted is set while the predictions assume that the run succeeds.
	isCounted bool
	// isAwaited is set if a block found the speculation in flight.
	isAwaited bool
}

// speculator remembers speculative work by transaction ID. The goroutine that has a transaction in its cache does the
// bookkeeping, because the event loop could not do it for 100,000 transactions a second.
type speculator struct {
	speculationQueue
	env     node.Env
	metrics *metrics
	// recentBatches holds the fingerprints of the batches that were speculated on. It and isSweepScheduled belong to the loop.
	recentBatches    *cache.FIFO[protocol.Hash, bool]
	isSweepScheduled bool

	// block is the transition of the current block, or nil before attachBlock. Only its transactions map may be used.
	block atomic.Pointer[transition]

	// mutex guards the remaining fields, and all speculations and predictions. It is taken after the lock of the State, and
	// never on the loop, because it is held for a quarter of the time at 75,000 tx/s. A method takes it only if its comment says so.
	mutex        sync.RWMutex
	speculations map[protocol.Hash]*speculation
	// arrivals heads the circular list of speculations in the order of their arrival, so that a sweep visits only old ones.
	arrivals    speculation
	predictions map[state.Key]*prediction
}

func newSpeculator(env node.Env, committee *protocol.Committee, metrics *metrics) *speculator {
	s := &speculator{
		speculationQueue: speculationQueue{work: committee.Parameters.Work, authors: make([]authorQueue, len(committee.Collectors))},
		env:              env, metrics: metrics,
		speculations: map[protocol.Hash]*speculation{}, predictions: map[state.Key]*prediction{},
		recentBatches: cache.NewFIFO[protocol.Hash, bool](maxRecentBatches),
	}
	s.arrivals.earlier, s.arrivals.later = &s.arrivals, &s.arrivals
	return s
}

// reusableTransitions holds transitions of one chunk, whose memory is still in the cache when
// the next batch arrives.
var reusableTransitions = sync.Pool{New: func() any { return &transition{chunks: []*chunkExecution{{}}} }}

// speculateBatch adds a speculation for each well-formed transaction of batch that is not in the current block. Only those
// that are admissible in the latest state get a run. It takes the mutex, and does not use the event loop.
func (s *speculator) speculateBatch(config *Config, author *authorQueue, batch *protocol.Batch, timeMs uint64) {
	t := reusableTransitions.Get().(*transition)
	defer reusableTransitions.Put(t)
	t.chunks[0].parseTransactions(config.Application, config.Committee.ChainID, batch.Transactions)
	prefetchChunks(config, t.chunks)
	config.State.Read(func(trie *state.Trie) {
		t.reset(config.Application, config.Committee, 0, timeMs, t.chunks, trie.GetMany)
		speculations := t.makeSpeculations()
		// A block leaves the predictions under the write lock, so either they or trie have its effects, but not both.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.addBacklog(author, -countBatchBacklog(batch))
		for _, next := range speculations {
			if s.findBlockTransaction(next.task.id) == nil {
				s.add(author, next)
			}
		}
	})
}

// countBatchBacklog returns the backlog of batch until speculateBatch has read it.
func countBatchBacklog(batch *protocol.Batch) int {
	return max(len(batch.Transactions), minBatchBacklog)
}

// makeSpeculations reads the state, because an admission may need nonce buckets that were not declared.
func (t *transition) makeSpeculations() []*speculation {
	speculations := make([]*speculation, 0, len(t.positions))
	for _, at := range t.positions {
		tx := at.transaction
		if tx.isChecked {
			continue
		}
		next := &speculation{
			task: task{id: tx.ID, raw: tx.raw, needsCheck: true}, copyCount: 1, byteCount: speculationOverheadBytes + len(tx.raw),
			deadlineMs: t.timeMs + uint64(maxSpeculationAge.Milliseconds()),
		}
		// Only the chunk of a costly or an atomic transaction decides whether its run is needed.
		if !tx.IsCostly && tx.steps == nil && t.admitTransaction(at) == protocol.CodeNone {
			next.task.needsRun, next.task.inputs = true, t.getInputs(tx)
			next.dependencies = make([]dependency, len(tx.GetInputs()))
			for index, input := range tx.GetInputs() {
				next.dependencies[index].Input = input
			}
		}
		t.commitJournal()
		for _, value := range next.task.inputs {
			next.byteCount += len(value)
		}
		speculations = append(speculations, next)
	}
	return speculations
}

// add queues next, or counts it as a copy.
func (s *speculator) add(author *authorQueue, next *speculation) {
	if first := s.speculations[next.task.id]; first != nil {
		first.copyCount++
		return
	}
	next.author, next.task.speculation, s.speculations[next.task.id] = author, next, next
	next.earlier, next.later = s.arrivals.earlier, &s.arrivals
	next.earlier.later, next.later.earlier = next, next
	s.addBytes(author, next.byteCount)
	s.attachPredictions(next)
	s.queueOrWait(next)
}

// acceptResults records the results of the speculative tasks, and returns the indexes of those that a block awaits.
// It takes the mutex.
func (s *speculator) acceptResults(tasks []task, results []taskResult) (awaited []int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, result := range results {
		current := tasks[index].speculation
		if current.stage.CompareAndSwap(stageInFlight, stageFinished) {
			current.result = result
			s.updatePredictions(current)
		}
		if current.isAwaited {
			awaited = append(awaited, index)
		}
	}
	return awaited
}

func (s *speculator) remove(current *speculation) {
	s.detachPredictions(current)
	s.addBytes(current.author, -current.byteCount)
	delete(s.speculations, current.task.id)
	current.earlier.later, current.later.earlier = current.later, current.earlier
	current.earlier, current.later = nil, nil
	current.stage.Store(stageRemoved)
}

// scheduleSweep removes old speculations periodically, while there are any. It runs on the loop.
func (s *speculator) scheduleSweep() {
	if s.isSweepScheduled {
		return
	}
	s.isSweepScheduled = true
	s.env.After(sweepInterval, func() {
		nowMs := getTimeMs(s.env)
		s.env.Go(func() { s.removeExpired(nowMs) }, func() {
			s.isSweepScheduled = false
			byteCount := s.total.byteCount.Load()
			if s.metrics.speculationBytes.Set(float64(byteCount)); byteCount > 0 {
				s.scheduleSweep()
			}
		})
	})
}

// removeExpired takes the mutex.
func (s *speculator) removeExpired(nowMs uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.arrivals.later != &s.arrivals && s.arrivals.later.deadlineMs < nowMs {
		s.remove(s.arrivals.later)
	}
}
