package execution

import (
	"sync"
	"time"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxSpeculationBytes bounds the memory of the speculations, except those of the next block.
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

type speculationStage uint8

const (
	// stageWaiting lasts until the runs that may change the inputs have finished.
	stageWaiting speculationStage = iota
	stageQueued
	stageInFlight
	stageFinished
	stageRemoved
)

// speculation is the task and result of a transaction that is expected in a block.
type speculation struct {
	task   task
	result taskResult
	stage  speculationStage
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

// authorQueue holds the queued speculations of one collector, and its share of the limits.
type authorQueue struct {
	queued             []*speculation
	backlog, byteCount int
}

// speculator remembers speculative work by transaction ID. The goroutine that has a transaction in its cache does the
// bookkeeping, because the event loop could not do it for 100,000 transactions a second.
type speculator struct {
	env     node.Env
	work    uint64
	metrics *metrics
	// recentBatches holds the fingerprints of the batches that were speculated on. It and isSweepScheduled belong to the loop.
	recentBatches    *cache.FIFO[protocol.Hash, bool]
	isSweepScheduled bool

	// mutex guards the remaining fields, and all speculations and predictions. It is taken after the lock of the State.
	// A method takes it only if its comment says so.
	mutex        sync.RWMutex
	speculations map[protocol.Hash]*speculation
	// arrivals heads the circular list of speculations in the order of their arrival, so that a sweep visits only old ones.
	arrivals     speculation
	predictions  map[state.Key]*prediction
	authors      []authorQueue
	unattributed authorQueue
	// rotation holds the authors with queued speculations, in round-robin order.
	rotation           []*authorQueue
	backlog, byteCount int
	// blockTransactions is the immutable transition.transactions of the current block, or nil before attachBlock.
	blockTransactions map[protocol.Hash]*transactionState
}

func newSpeculator(env node.Env, committee *protocol.Committee, metrics *metrics) *speculator {
	s := &speculator{
		env: env, work: committee.Parameters.Work, metrics: metrics, authors: make([]authorQueue, len(committee.Collectors)),
		speculations: map[protocol.Hash]*speculation{}, predictions: map[state.Key]*prediction{},
		recentBatches: cache.NewFIFO[protocol.Hash, bool](maxRecentBatches),
	}
	s.arrivals.earlier, s.arrivals.later = &s.arrivals, &s.arrivals
	return s
}

// hasCapacity reports whether author may add a batch. Half of each limit is common, and the other half is
// reserved in equal shares, which no other authors can take (I14). It takes the mutex.
func (s *speculator) hasCapacity(author *authorQueue) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isWithinLimit := func(own, total, limit int) bool { return total < limit/2 || own <= limit/2/len(s.authors) }
	return isWithinLimit(author.backlog, s.backlog, maxBacklog) && isWithinLimit(author.byteCount, s.byteCount, maxSpeculationBytes)
}

func (s *speculator) addBacklog(author *authorQueue, count int) {
	author.backlog += count
	s.backlog += count
}

func (s *speculator) estimateTaskCost() time.Duration {
	return (&task{needsCheck: true, needsRun: true}).estimateCost(s.work)
}

// reusableTransitions holds transitions of one chunk, whose memory is still in the cache when
// the next batch or chunk arrives.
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
			if s.blockTransactions[next.task.id] == nil {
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

func (s *speculator) queueSpeculation(next *speculation) {
	author := next.author
	if len(author.queued) == 0 {
		s.rotation = append(s.rotation, author)
	}
	next.stage, author.queued = stageQueued, append(author.queued, next)
	s.addBacklog(author, 1)
}

func (s *speculator) addBytes(author *authorQueue, count int) {
	author.byteCount += count
	s.byteCount += count
}

// takeTasks returns the tasks of one job, until they reach maxCost, and marks them in flight. Authors take turns.
// It takes the mutex.
func (s *speculator) takeTasks(maxCost time.Duration) []task {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var tasks []task
	if len(s.rotation) > 0 {
		tasks = make([]task, 0, min(s.backlog, maxJobTasks, 1+int(maxCost/s.estimateTaskCost())))
	}
	var cost time.Duration
	hasSpace := func() bool { return cost < maxCost && len(tasks) < maxJobTasks }
	for len(s.rotation) > 0 && hasSpace() {
		author := s.rotation[0]
		for len(author.queued) > 0 && hasSpace() {
			next := author.queued[0]
			author.queued[0], author.queued = nil, author.queued[1:]
			s.addBacklog(author, -1)
			if next.stage == stageQueued {
				next.stage, tasks = stageInFlight, append(tasks, next.task)
				cost += next.task.estimateCost(s.work)
			}
		}
		if s.rotation = s.rotation[1:]; len(author.queued) > 0 {
			s.rotation = append(s.rotation, author)
		}
	}
	return tasks
}

// acceptResult records the result of a speculative task.
func (s *speculator) acceptResult(current *speculation, result taskResult) {
	if current.stage == stageInFlight {
		current.stage, current.result = stageFinished, result
		s.updatePredictions(current)
	}
}

func (s *speculator) remove(current *speculation) {
	s.detachPredictions(current)
	s.addBytes(current.author, -current.byteCount)
	delete(s.speculations, current.task.id)
	current.earlier.later, current.later.earlier = current.later, current.earlier
	current.stage, current.earlier, current.later = stageRemoved, nil, nil
}

// scheduleSweep removes old speculations periodically, while there are any. It runs on the loop.
func (s *speculator) scheduleSweep() {
	if s.isSweepScheduled {
		return
	}
	s.isSweepScheduled = true
	s.env.After(sweepInterval, func() {
		s.isSweepScheduled = false
		if remainingCount := s.removeExpired(getTimeMs(s.env)); remainingCount > 0 {
			s.scheduleSweep()
		}
	})
}

// removeExpired takes the mutex.
func (s *speculator) removeExpired(nowMs uint64) (remainingCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.arrivals.later != &s.arrivals && s.arrivals.later.deadlineMs < nowMs {
		s.remove(s.arrivals.later)
	}
	s.metrics.speculationBytes.Set(float64(s.byteCount))
	return len(s.speculations)
}
