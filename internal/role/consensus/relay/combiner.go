package relay

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// senderBurst is the number of messages that a sender may have queued at once, as after a pause.
const senderBurst = 16

// combiner passes the messages of all senders on to the nodes that have named it.
type combiner struct {
	env node.Env
	// assignments and queues are indexed by subscriber, and limiters by sender.
	assignments []assignment
	queues      []Bundle
	limiters    []*rate.Limiter
	// queuedCount is the number of envelopes since the last flush, and cancelTimer is nil if that is 0.
	queuedCount int
	cancelTimer func()
}

func newCombiner(env node.Env, config Config) *combiner {
	c := &combiner{env: env, assignments: make([]assignment, config.NodeCount), queues: make([]Bundle, config.NodeCount)}
	for range config.NodeCount {
		c.limiters = append(c.limiters, rate.NewLimiter(rate.Limit(config.MessagesPerSecond), senderBurst))
	}
	return c
}

func (c *combiner) recordSubscription(index int, message *subscription) {
	c.assignments[index].update(slices.Contains(message.Combiners, c.env.Self().Index), c.env.Now())
}

// queueEnvelope retains the payload of envelope until the next flush.
func (c *combiner) queueEnvelope(from peer.ID, envelope *Envelope) {
	now := c.env.Now()
	if len(envelope.Tags) == 0 || len(envelope.Tags) != envelope.Subscribers.Count() || !c.limiters[from.Index].AllowN(now, 1) {
		return
	}
	tags := envelope.Tags
	for index := range envelope.Subscribers.All() {
		if index < len(c.queues) && c.assignments[index].isValid(now) {
			c.queues[index].Entries = append(c.queues[index].Entries, Entry{from.Index, envelope.Packet, tags[0]})
		}
		tags = tags[1:]
	}
	if c.queuedCount++; c.queuedCount == 1 {
		c.cancelTimer = c.env.After(MaxHoldTime, c.flush)
	} else if c.queuedCount == maxBundleEntries {
		c.flush()
	}
}

func (c *combiner) flush() {
	if c.queuedCount == 0 {
		return
	}
	c.cancelTimer()
	c.queuedCount, c.cancelTimer = 0, nil
	// The combiners of a site begin with different subscribers, so that each gets its first bundle sooner.
	for offset := range c.queues {
		index := (c.env.Self().Index + offset) % len(c.queues)
		if bundle := &c.queues[index]; len(bundle.Entries) > 0 {
			c.env.Send(bundle, makeID(index))
			clear(bundle.Entries)
			bundle.Entries = bundle.Entries[:0]
		}
	}
}
