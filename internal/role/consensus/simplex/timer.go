package simplex

import (
	"time"

	"github.com/remint/remint/internal/runtime/node"
)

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
