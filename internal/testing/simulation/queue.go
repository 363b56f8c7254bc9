package simulation

import "time"

// maxEventDelay keeps the time of an event from overflowing.
const maxEventDelay = 100 * 365 * 24 * time.Hour

type event struct {
	time     time.Duration
	sequence uint64
	callback func()
}

func (e *event) precedes(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap ordered by time, then by insertion. It avoids container/heap, which
// would allocate for every event.
type eventQueue struct {
	heap         []event
	nextSequence uint64
}

func (q *eventQueue) isEmpty() bool { return len(q.heap) == 0 }

func (q *eventQueue) getNextTime() time.Duration { return q.heap[0].time }

func (q *eventQueue) push(eventTime time.Duration, callback func()) {
	q.heap = append(q.heap, event{eventTime, q.nextSequence, callback})
	q.nextSequence++
	for index := len(q.heap) - 1; index > 0; {
		parent := (index - 1) / 2
		if !q.heap[index].precedes(&q.heap[parent]) {
			break
		}
		q.heap[index], q.heap[parent] = q.heap[parent], q.heap[index]
		index = parent
	}
}

func (q *eventQueue) pop() event {
	first, count := q.heap[0], len(q.heap)-1
	q.heap[0], q.heap[count] = q.heap[count], event{}
	q.heap = q.heap[:count]
	for index := 0; 2*index+1 < count; {
		child := 2*index + 1
		if child+1 < count && q.heap[child+1].precedes(&q.heap[child]) {
			child++
		}
		if !q.heap[child].precedes(&q.heap[index]) {
			break
		}
		q.heap[index], q.heap[child] = q.heap[child], q.heap[index]
		index = child
	}
	return first
}
