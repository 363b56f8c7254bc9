package execution

import (
	"sync"
	"sync/atomic"
	"time"
)

// usage is what speculations take of maxBacklog and maxSpeculationBytes.
type usage struct{ backlog, byteCount atomic.Int64 }

// authorQueue holds the queued speculations of one collector, and its share of the limits.
type authorQueue struct {
	usage
	queued []*speculation
}

// speculationQueue holds the speculations that await a job. It is the only part of a speculator that the event loop uses for
// each batch and job, so it has its own lock, which is held only briefly. It is safe for concurrent use.
type speculationQueue struct {
	work         uint64
	total        usage
	authors      []authorQueue
	unattributed authorQueue

	// queueMutex guards rotation and authorQueue.queued. No other lock is taken under it.
	queueMutex sync.Mutex
	// rotation holds the authors with queued speculations, in round-robin order.
	rotation []*authorQueue
}

// hasCapacity reports whether author may add a batch. Half of each limit is common, and the other half is
// reserved in equal shares, which no other authors can take (I14).
func (q *speculationQueue) hasCapacity(author *authorQueue) bool {
	isWithinLimit := func(own, total *atomic.Int64, limit int64) bool {
		return total.Load() < limit/2 || own.Load() <= limit/2/int64(len(q.authors))
	}
	return isWithinLimit(&author.backlog, &q.total.backlog, maxBacklog) && isWithinLimit(&author.byteCount, &q.total.byteCount, maxSpeculationBytes)
}

func (q *speculationQueue) addBacklog(author *authorQueue, count int) {
	author.backlog.Add(int64(count))
	q.total.backlog.Add(int64(count))
}

func (q *speculationQueue) addBytes(author *authorQueue, count int) {
	author.byteCount.Add(int64(count))
	q.total.byteCount.Add(int64(count))
}

// queueSpeculation makes the task of next, which must not change afterwards, available to takeTasks.
func (q *speculationQueue) queueSpeculation(next *speculation) {
	next.stage.Store(stageQueued)
	q.addBacklog(next.author, 1)
	q.queueMutex.Lock()
	defer q.queueMutex.Unlock()
	if len(next.author.queued) == 0 {
		q.rotation = append(q.rotation, next.author)
	}
	next.author.queued = append(next.author.queued, next)
}

// takeTasks returns the tasks of one job, until they reach maxCost, and marks them in flight. Authors take turns.
func (q *speculationQueue) takeTasks(maxCost time.Duration) []task {
	q.queueMutex.Lock()
	defer q.queueMutex.Unlock()
	var tasks []task
	if len(q.rotation) > 0 {
		taskCost := (&task{needsCheck: true, needsRun: true}).estimateCost(q.work)
		tasks = make([]task, 0, min(int(q.total.backlog.Load()), maxJobTasks, 1+int(maxCost/taskCost)))
	}
	var cost time.Duration
	hasSpace := func() bool { return cost < maxCost && len(tasks) < maxJobTasks }
	for len(q.rotation) > 0 && hasSpace() {
		author, takenCount := q.rotation[0], 0
		for ; takenCount < len(author.queued) && hasSpace(); takenCount++ {
			if next := author.queued[takenCount]; next.stage.CompareAndSwap(stageQueued, stageInFlight) {
				tasks = append(tasks, next.task)
				cost += next.task.estimateCost(q.work)
			}
		}
		clear(author.queued[:takenCount])
		author.queued = author.queued[takenCount:]
		q.addBacklog(author, -takenCount)
		if q.rotation = q.rotation[1:]; len(author.queued) > 0 {
			q.rotation = append(q.rotation, author)
		}
	}
	return tasks
}
