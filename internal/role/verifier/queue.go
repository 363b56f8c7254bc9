package verifier

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	maxQueueBytes = 32 << 20
	// taskOverheadBytes limits the queue to 512 tasks, so that a linear search is cheap.
	taskOverheadBytes = 64 << 10
	// maxTaskAge is how long a task waits after its last request. A chunk that is still needed then
	// is requested again, and any other was sealed without this verifier.
	maxTaskAge = 15 * time.Second
	// maxSenderPulls bounds the tasks of one sender that have data or pull it, so that a sender
	// cannot make the verifier pull faster than it verifies.
	maxSenderPulls = 8
	// The irregular tasks of one sender may overtake regular ones maxOvertakes times. Every overtakeCost regular
	// tasks renew one of these turns, for all senders together.
	maxOvertakes, overtakeCost = 2, 3
)

// taskPhase is the progress of a task. Data may arrive in any phase before phaseReady.
type taskPhase uint8

const (
	phaseAwaitingData taskPhase = iota
	phasePulling
	// phasePullExhausted lasts from the failure of the last executor until the next request.
	phasePullExhausted
	phaseReady
	phaseStarted
)

// task is one chunk, from its valid ticket until its answer is synced.
type task struct {
	key    chunkKey
	ticket protocol.ChunkTicket
	// senders are the nodes that pushed or requested the chunk.
	senders                       []peer.ID
	addedAt, requestedAt, readyAt time.Time

	data  []byte
	phase taskPhase
	// isRegular means that the chunk was pushed within the base stage or by the preferred supplier, so that
	// other faulty nodes cannot add such tasks.
	isPushed, isRegular bool
	// isPushOverdue is that of a request, and substitutes that of the push.
	isPushOverdue bool
	substitutes   bitmap.Bitmap
	// sources holds the executors that the pull has not asked yet, and asked the last one it has.
	sources []peer.ID
	asked   peer.ID
	// cancelTimer stops the timer of the pull, or later that of the deadline.
	cancelTimer func()

	// deadline is zero unless the task may still be declined.
	deadline   time.Time
	isRequired bool
	// isOverloaded is that of its Decline.
	isOverloaded bool
}

func (t *task) setData(data []byte, now time.Time) {
	t.cancelTimer()
	t.data, t.phase, t.readyAt = data, phaseReady, now
}

func (t *task) getHeight() uint64 { return t.ticket.Header.Height }

func (t *task) isReady() bool { return t.phase == phaseReady }

func (t *task) hasData() bool { return t.phase >= phaseReady }

func (t *task) isStarted() bool { return t.phase == phaseStarted }

func (t *task) getCost() int { return len(t.data) + taskOverheadBytes }

// taskQueue holds the tasks and decides their order.
type taskQueue struct {
	env node.Env
	// tasks is in order of height.
	tasks []*task
	// turn counts the started tasks, and senderTurns holds the turn of the last one of each sender.
	turn        int
	senderTurns map[peer.ID]int
	// overtakers holds the sender of each overtaking turn that is not renewed yet, oldest first.
	overtakers   []peer.ID
	regularCount int

	shedCount prometheus.Counter
}

func newTaskQueue(env node.Env) *taskQueue {
	return &taskQueue{
		env: env, senderTurns: map[peer.ID]int{},
		shedCount: node.NewCounter(env, "remint_verifier_shed_chunks_total", "Chunks dropped as sealed, too old or beyond the queue's bound."),
	}
}

func appendUnique(ids []peer.ID, id peer.ID) []peer.ID {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

// get returns the task with key, or nil.
func (q *taskQueue) get(key chunkKey) *task {
	if index := slices.IndexFunc(q.tasks, func(t *task) bool { return t.key == key }); index >= 0 {
		return q.tasks[index]
	}
	return nil
}

// add records that sender pushed or requested the chunk of ticket, and returns its new or existing task.
func (q *taskQueue) add(key chunkKey, ticket *protocol.ChunkTicket, sender peer.ID) *task {
	t := q.get(key)
	if t == nil {
		t = &task{key: key, ticket: *ticket, addedAt: q.env.Now(), cancelTimer: func() {}}
		index := len(q.tasks)
		for index > 0 && q.tasks[index-1].getHeight() > ticket.Header.Height {
			index--
		}
		q.tasks = slices.Insert(q.tasks, index, t)
	}
	t.senders, t.requestedAt = appendUnique(t.senders, sender), q.env.Now()
	if t.phase == phasePullExhausted {
		t.phase = phaseAwaitingData
	}
	return t
}

func (q *taskQueue) remove(t *task) {
	t.cancelTimer()
	q.tasks = slices.DeleteFunc(q.tasks, func(other *task) bool { return other == t })
}

// dropTasks removes and returns the tasks that have not started and satisfy isObsolete.
func (q *taskQueue) dropTasks(isObsolete func(*task) bool) (dropped []*task) {
	q.tasks = slices.DeleteFunc(q.tasks, func(t *task) bool {
		if t.isStarted() || !isObsolete(t) {
			return false
		}
		t.cancelTimer()
		q.shedCount.Inc()
		dropped = append(dropped, t)
		return true
	})
	return dropped
}

// hasWaitingTask reports whether a task of at most maxHeight has not started.
func (q *taskQueue) hasWaitingTask(maxHeight uint64) bool {
	return slices.ContainsFunc(q.tasks, func(t *task) bool { return !t.isStarted() && t.getHeight() <= maxHeight })
}

func (q *taskQueue) countReady() (readyCount int) {
	for _, t := range q.tasks {
		if t.isReady() {
			readyCount++
		}
	}
	return readyCount
}

// takeReady marks a task with data as started and returns it, or returns nil. The lower height goes
// first, but irregular tasks overtake regular ones only within a budget: honest nodes add them in
// bursts, after a failure, and faulty ones can add them without end.
func (q *taskQueue) takeReady() *task {
	next, sender := q.findNext(func(t *task, sender peer.ID) bool { return t.isRegular && sender.Role == peer.Executor })
	if next == nil {
		next, sender = q.findNext(func(*task, peer.ID) bool { return true })
	} else if irregular, overtaker := q.findOvertaking(next.getHeight()); irregular != nil {
		next, sender, q.overtakers = irregular, overtaker, append(q.overtakers, overtaker)
	} else if q.regularCount++; q.regularCount%overtakeCost == 0 && len(q.overtakers) > 0 {
		q.overtakers = slices.Delete(q.overtakers, 0, 1)
	}
	if next != nil {
		q.turn++
		next.phase, q.senderTurns[sender] = phaseStarted, q.turn
	}
	return next
}

// findOvertaking returns a ready irregular task of at most maxHeight whose sender may overtake, or nil.
func (q *taskQueue) findOvertaking(maxHeight uint64) (*task, peer.ID) {
	usedCounts := map[peer.ID]int{}
	for _, sender := range q.overtakers {
		usedCounts[sender]++
	}
	return q.findNext(func(t *task, sender peer.ID) bool {
		return !t.isRegular && t.getHeight() <= maxHeight && usedCounts[sender] < maxOvertakes
	})
}

// findNext returns the lowest ready and eligible task of the sender that has waited longest, or nil.
func (q *taskQueue) findNext(isEligible func(t *task, sender peer.ID) bool) (next *task, nextSender peer.ID) {
	for _, t := range q.tasks {
		if !t.isReady() {
			continue
		}
		for _, sender := range t.senders {
			if isEligible(t, sender) && (next == nil || q.senderTurns[sender] < q.senderTurns[nextSender]) {
				next, nextSender = t, sender
			}
		}
	}
	return next, nextSender
}

// takePullable marks as pulling and returns the tasks without data that maxSenderPulls admits.
func (q *taskQueue) takePullable() (pullable []*task) {
	activeCounts := map[peer.ID]int{}
	countTask := func(t *task) {
		for _, sender := range t.senders {
			activeCounts[sender]++
		}
	}
	for _, t := range q.tasks {
		if t.hasData() || t.phase == phasePulling {
			countTask(t)
		}
	}
	for _, t := range q.tasks {
		if t.phase == phaseAwaitingData && slices.ContainsFunc(t.senders, func(id peer.ID) bool { return activeCounts[id] < maxSenderPulls }) {
			t.phase, pullable = phasePulling, append(pullable, t)
			countTask(t)
		}
	}
	return pullable
}

// shedTasks drops the tasks older than maxTaskAge. Then, while the queue exceeds maxQueueBytes, the
// sender with the most bytes loses its oldest task, which stays if it has other senders.
func (q *taskQueue) shedTasks() {
	now := q.env.Now()
	q.dropTasks(func(t *task) bool { return now.Sub(t.requestedAt) > maxTaskAge })
	for q.countWaitingBytes() > maxQueueBytes {
		sender := q.findHeaviestSender()
		var oldest *task
		for _, t := range q.tasks {
			if !t.isStarted() && slices.Contains(t.senders, sender) && (oldest == nil || t.requestedAt.Before(oldest.requestedAt)) {
				oldest = t
			}
		}
		if oldest.senders = slices.DeleteFunc(oldest.senders, func(id peer.ID) bool { return id == sender }); len(oldest.senders) == 0 {
			q.shedCount.Inc()
			q.remove(oldest)
		}
	}
}

func (q *taskQueue) countWaitingBytes() (byteCount int) {
	for _, t := range q.tasks {
		if !t.isStarted() {
			byteCount += t.getCost()
		}
	}
	return byteCount
}

func (q *taskQueue) findHeaviestSender() (heaviest peer.ID) {
	byteCounts := map[peer.ID]int{}
	for _, t := range q.tasks {
		if t.isStarted() {
			continue
		}
		for _, sender := range t.senders {
			if byteCounts[sender] += t.getCost(); byteCounts[sender] > byteCounts[heaviest] {
				heaviest = sender
			}
		}
	}
	return heaviest
}
