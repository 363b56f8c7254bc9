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
	// A draw proves that the heights more than maxUnsealedHeights below it are sealed.
	maxUnsealedHeights = 256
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

// priority says when a task runs.
type priority uint8

const (
	// priorityDormant does not run. Further requests may raise it.
	priorityDormant priority = iota
	// priorityOptional runs while no needed task is ready. One faulty executor can add such tasks.
	priorityOptional
	// priorityNeeded is planned, hedged, or requested by f+1 executors.
	priorityNeeded
)

// task is one chunk, from its valid ticket until its answer is sent.
type task struct {
	key      chunkKey
	ticket   protocol.ChunkTicket
	position samplePosition
	// senders are the executors that pushed or requested the chunk.
	senders              []peer.ID
	requesters           bitmap.Bitmap
	requestedAt, readyAt time.Time
	// namedSuppliers holds the supplier that each of requesters named.
	namedSuppliers []int

	data  []byte
	phase taskPhase
	// isHedge means that a hedged push was within the budget, and isRepeated is that of any request.
	isPushed, isHedge, isRepeated bool
	// sources holds the executors that the pull has not asked yet, and asked the last one it has.
	sources      []peer.ID
	asked        peer.ID
	timeoutCount int
	// cancelTimer stops the timer of the pull.
	cancelTimer func()
}

// setData does nothing if t has its data.
func (t *task) setData(data []byte, now time.Time) {
	if !t.hasData() {
		t.cancelTimer()
		t.data, t.phase, t.readyAt = data, phaseReady, now
	}
}

func (t *task) getHeight() uint64 { return t.ticket.Header.Height }

func (t *task) isReady() bool { return t.phase == phaseReady }

func (t *task) hasData() bool { return t.phase >= phaseReady }

func (t *task) isStarted() bool { return t.phase == phaseStarted }

func (t *task) getCost() int { return len(t.data) + taskOverheadBytes }

// taskQueue holds the tasks and decides their order.
type taskQueue struct {
	env node.Env
	// requestQuorum is f+1 of the executors, and highestHeight the highest of any valid ticket.
	requestQuorum int
	highestHeight uint64
	// tasks is in order of height.
	tasks []*task
	// turn counts the started tasks, and senderTurns holds the turn of the last one of each sender.
	turn        int
	senderTurns map[peer.ID]int

	shedCount prometheus.Counter
}

func newTaskQueue(env node.Env, committee *protocol.Committee) *taskQueue {
	return &taskQueue{
		env: env, requestQuorum: committee.GetResultQuorum(), highestHeight: committee.GetBaseHeight(),
		senderTurns: map[peer.ID]int{},
		shedCount: node.NewCounter(env, "remint_verifier_shed_chunks_total",
			"Chunks dropped as unneeded or beyond the queue's bound."),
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

// isStale reports whether height is certainly sealed, so that a ticket for it is a replay.
func (q *taskQueue) isStale(height uint64) bool {
	return q.highestHeight > maxUnsealedHeights && height < q.highestHeight-maxUnsealedHeights
}

// getPriority lets a spare check run only until the verifier has a chunk of a block after the next. Its result is
// then either approved, or executors request the check.
func (q *taskQueue) getPriority(t *task) priority {
	switch {
	case t.position == positionPlanned || t.isHedge || t.requesters.Count() >= q.requestQuorum:
		return priorityNeeded
	case t.isRepeated || t.position == positionSpare && t.isPushed && t.getHeight()+1 >= q.highestHeight:
		return priorityOptional
	}
	return priorityDormant
}

// add records that sender pushed or requested the chunk of ticket, and returns its new or existing task.
func (q *taskQueue) add(key chunkKey, ticket *protocol.ChunkTicket, position samplePosition, sender peer.ID) *task {
	t := q.get(key)
	if t == nil {
		t = &task{key: key, ticket: *ticket, position: position, cancelTimer: func() {}}
		q.highestHeight = max(q.highestHeight, t.getHeight())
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

// dropExpired removes the tasks that have not started and are stale or older than maxTaskAge.
func (q *taskQueue) dropExpired() {
	now := q.env.Now()
	q.tasks = slices.DeleteFunc(q.tasks, func(t *task) bool {
		if t.isStarted() || now.Sub(t.requestedAt) <= maxTaskAge && !q.isStale(t.getHeight()) {
			return false
		}
		t.cancelTimer()
		q.shedCount.Inc()
		return true
	})
}

// countReady returns the number of needed tasks that could start.
func (q *taskQueue) countReady() (readyCount int) {
	for _, t := range q.tasks {
		if t.isReady() && q.getPriority(t) == priorityNeeded {
			readyCount++
		}
	}
	return readyCount
}

// countUnanswered returns the number of needed tasks that could start or have started.
func (q *taskQueue) countUnanswered() (taskCount int) {
	for _, t := range q.tasks {
		if t.hasData() && q.getPriority(t) == priorityNeeded {
			taskCount++
		}
	}
	return taskCount
}

// takeReady marks a task with data as started and returns it, or returns nil. Needed tasks go first, in order of
// height. The senders of optional ones take turns, because a faulty one can add them without end.
func (q *taskQueue) takeReady() *task {
	var next *task
	var nextSender peer.ID
	for _, t := range q.tasks {
		switch priority := q.getPriority(t); {
		case !t.isReady() || priority == priorityDormant:
		case priority == priorityNeeded:
			t.phase = phaseStarted
			return t
		default:
			for _, sender := range t.senders {
				if next == nil || q.senderTurns[sender] < q.senderTurns[nextSender] {
					next, nextSender = t, sender
				}
			}
		}
	}
	if next != nil {
		q.turn++
		next.phase, q.senderTurns[nextSender] = phaseStarted, q.turn
	}
	return next
}

// takePullable marks as pulling and returns the tasks without data that may run and that maxSenderPulls admits.
func (q *taskQueue) takePullable() (pullable []*task) {
	activeCounts := map[peer.ID]int{}
	mayPull := func(sender peer.ID) bool { return activeCounts[sender] < maxSenderPulls }
	countTask := func(t *task) {
		for _, sender := range t.senders {
			activeCounts[sender]++
		}
	}
	for _, t := range q.tasks {
		if t.hasData() && q.getPriority(t) != priorityDormant || t.phase == phasePulling {
			countTask(t)
		}
	}
	for _, t := range q.tasks {
		if t.phase == phaseAwaitingData && q.getPriority(t) != priorityDormant &&
			slices.ContainsFunc(t.senders, mayPull) {
			t.phase, pullable = phasePulling, append(pullable, t)
			countTask(t)
		}
	}
	return pullable
}

// shedTasks drops the expired tasks. Then, while the queue exceeds maxQueueBytes, the
// sender with the most bytes loses its oldest task, which stays if it has other senders.
func (q *taskQueue) shedTasks() {
	q.dropExpired()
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
