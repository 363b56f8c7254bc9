package host

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type priority uint8

const (
	// highPriority is for control messages, timers and completions.
	highPriority priority = iota
	// lowPriority is for bulk messages and API requests.
	lowPriority
	priorityCount
)

// maxHighPriorityRun is the number of consecutive high-priority callbacks after which a waiting
// low-priority one runs.
const maxHighPriorityRun = 8

// eventLoop runs callbacks one at a time, in order within each priority. push never blocks, because
// every producer bounds its own callbacks: the transport per peer, Post by count, and the role its
// timers and work.
type eventLoop struct {
	wake        chan struct{}
	busySeconds prometheus.Counter

	mutex           sync.Mutex
	queues          [priorityCount][]func()
	highPriorityRun int
}

func newEventLoop(registerer prometheus.Registerer) *eventLoop {
	l := &eventLoop{
		wake: make(chan struct{}, 1),
		busySeconds: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "remint_loop_busy_seconds_total", Help: "Time that the event loop spent in callbacks."}),
	}
	registerer.MustRegister(l.busySeconds, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "remint_loop_queued_callbacks", Help: "Callbacks waiting for the event loop."}, l.countQueued))
	return l
}

func (l *eventLoop) countQueued() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return float64(len(l.queues[highPriority]) + len(l.queues[lowPriority]))
}

// push queues callback, unless it is nil. It is safe for concurrent use.
func (l *eventLoop) push(class priority, callback func()) {
	if callback == nil {
		return
	}
	l.mutex.Lock()
	l.queues[class] = append(l.queues[class], callback)
	l.mutex.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// pop returns the next callback, or nil if none waits.
func (l *eventLoop) pop() func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := &l.queues[highPriority]
	if len(l.queues[lowPriority]) > 0 && (len(*queue) == 0 || l.highPriorityRun >= maxHighPriorityRun) {
		queue, l.highPriorityRun = &l.queues[lowPriority], 0
	} else if len(*queue) > 0 {
		l.highPriorityRun++
	} else {
		l.highPriorityRun = 0
		return nil
	}
	callback := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return callback
}

// run runs callbacks until ctx ends.
func (l *eventLoop) run(ctx context.Context) {
	for ctx.Err() == nil {
		if callback := l.pop(); callback != nil {
			startedAt := time.Now()
			callback()
			l.busySeconds.Add(time.Since(startedAt).Seconds())
			continue
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
		}
	}
}
