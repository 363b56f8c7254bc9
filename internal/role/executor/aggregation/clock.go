package aggregation

import (
	"time"

	"github.com/remint/remint/internal/runtime/node"
)

// tickClock advances by at most one period between two ticks. After a pause of the executor, the approvals that
// wait in its sockets are therefore not late.
type tickClock struct {
	env    node.Env
	period time.Duration
	// tickTime is the reading at the last tick, which happened at tickedAt on the clock of env.
	tickTime, tickedAt time.Time
}

func startTickClock(env node.Env, period time.Duration, onTick func()) *tickClock {
	c := &tickClock{env: env, period: period, tickTime: env.Now(), tickedAt: env.Now()}
	node.Repeat(env, period, func() {
		c.tickTime = c.tickTime.Add(period)
		c.tickedAt = env.Now()
		onTick()
	})
	return c
}

func (c *tickClock) getTime() time.Time {
	elapsed := c.env.Now().Sub(c.tickedAt)
	return c.tickTime.Add(min(max(elapsed, 0), c.period))
}
