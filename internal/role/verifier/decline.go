package verifier

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// maxDeclinedBytes bounds the declined tasks that are kept in case an aggregator requires them.
const maxDeclinedBytes = 4 << 20

// acceptData gives t its data and its deadline.
func (v *Verifier) acceptData(t *task, data []byte) {
	if t.hasData() {
		return
	}
	if t.setData(data, v.env.Now()); v.timeLimit > 0 {
		t.deadline, t.cancelTimer = t.readyAt.Add(v.timeLimit), v.env.After(v.timeLimit, v.scheduleTasks)
	}
}

// declineLateTasks declines each task that has missed its deadline or is expected to. Irregular tasks do
// not count toward the wait of others, because faulty nodes can add them.
func (v *Verifier) declineLateTasks() {
	now := v.env.Now()
	freeAt := now.Add(v.load.estimateRemainingTime(now))
	for _, t := range slices.Clone(v.queue.tasks) {
		finishAt, margin := now, time.Duration(0)
		if !t.isStarted() {
			finishAt = freeAt.Add(v.load.estimateTime(now, len(t.data)))
			margin = freeAt.Sub(now) / 2 // Requests will overtake it, and a late decline delays its chunk most.
		}
		if !t.deadline.IsZero() && !t.isRequired && !finishAt.Add(margin).Before(t.deadline) {
			t.isOverloaded = !t.isStarted() && now.Before(t.deadline) && finishAt.After(t.deadline)
			v.declineTask(t)
		} else if t.isRegular && !t.isStarted() {
			freeAt = finishAt
		}
	}
}

// declineTask tells the aggregators not to wait for t. A verification in progress continues.
func (v *Verifier) declineTask(t *task) {
	v.declines.Inc()
	v.sendDecline(t)
	if t.deadline = (time.Time{}); !t.isStarted() {
		v.queue.remove(t)
		v.declined.Add(t.key, t, t.getCost())
	}
}

func (v *Verifier) sendDecline(t *task) {
	v.env.Send(t.makeDecline(), listRecipients(v.config.Committee, t.getHeight(), t.substitutes, t.senders)...)
}

func (t *task) makeDecline() *protocol.Decline {
	return &protocol.Decline{Height: t.getHeight(), ChunkReference: t.key, IsOverloaded: t.isOverloaded}
}

// requireTask exempts t from its deadline, and restores what it had when it was declined.
func (v *Verifier) requireTask(t *task) {
	t.isRequired = true
	if declined := v.declined.Get(t.key); declined != nil && declined.hasData() && !t.hasData() {
		t.isPushed, t.isRegular, t.substitutes = declined.isPushed, declined.isRegular, declined.substitutes
		for _, sender := range declined.senders {
			t.senders = appendUnique(t.senders, sender)
		}
		v.acceptData(t, declined.data)
	}
}
