package simplex

import (
	"time"

	"github.com/remint/remint/internal/runtime/node"
)

// drainDelay lets a node that was paused read its messages before it reports them as overdue.
const drainDelay = 5 * time.Millisecond

// timer is a callback that can be rescheduled. The zero value is stopped.
type timer struct{ cancel func() }

func (t *timer) set(env node.Env, delay time.Duration, callback func()) {
	t.stop()
	t.cancel = env.After(delay, callback)
}

func (t *timer) stop() {
	if t.cancel != nil {
		t.cancel()
		t.cancel = nil
	}
}

// setAfterDrain is set for a timeout of messages. A node whose timer is late waits as long again, because it has
// probably not read its messages either.
func (t *timer) setAfterDrain(env node.Env, timeout time.Duration, callback func()) {
	dueAt := env.Now().Add(timeout)
	t.set(env, timeout, func() { t.set(env, drainDelay+min(max(env.Now().Sub(dueAt), 0), timeout), callback) })
}
