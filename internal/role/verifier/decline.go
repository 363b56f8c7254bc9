package verifier

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
)

// maxDeclinedBytes bounds the declined tasks that are kept in case an aggregator requires them.
const maxDeclinedBytes = 4 << 20

// referenceQueue models a verifier of median speed that gets the same pushes. Deadlines follow from it,
// so a burst that delays every verifier makes none decline.
type referenceQueue struct {
	// pace is that of the latest valid push.
	pace   protocol.Pace
	freeAt time.Time
}

// acceptData gives t its data and its deadline.
func (v *Verifier) acceptData(t *task, data []byte) {
	now, reference := v.env.Now(), &v.reference
	if t.hasData {
		return
	}
	if reference.freeAt.Before(now) || v.runningCount+v.queue.countReady() == 0 {
		reference.freeAt = now
	}
	if t.setData(data, now); reference.pace.ByteTimeNs == 0 {
		return
	}
	duration := time.Duration(len(data)) * time.Duration(reference.pace.ByteTimeNs)
	timeLimit := reference.pace.ComputeTimeLimit(min(scheduling.ContentionFactor*reference.freeAt.Sub(now)+duration, maxTaskAge))
	if t.deadline = now.Add(timeLimit); t.isRegular {
		t.referenceTime, reference.freeAt = duration, reference.freeAt.Add(duration)
	}
	t.cancelTimer = v.env.After(timeLimit, v.scheduleTasks)
}

// declineLateTasks declines each task that has missed its deadline or is expected to. Irregular tasks do
// not count toward the wait of others, because faulty nodes can add them.
func (v *Verifier) declineLateTasks() {
	now := v.env.Now()
	freeAt := now.Add(v.load.estimateRemainingTime(now))
	for _, t := range slices.Clone(v.queue.tasks) {
		finishAt := now
		if !t.isStarted {
			finishAt = freeAt.Add(v.load.estimateTime(now, len(t.data)))
		}
		if !t.deadline.IsZero() && !t.isRequired && !finishAt.Before(t.deadline) {
			v.declineTask(t)
		} else if t.isRegular && !t.isStarted {
			freeAt = finishAt
		}
	}
}

// declineTask tells the aggregators not to wait for t. A verification in progress continues.
func (v *Verifier) declineTask(t *task) {
	v.declines.Inc()
	v.sendDecline(t)
	if t.deadline = (time.Time{}); !t.isStarted {
		v.reference.freeAt = v.reference.freeAt.Add(-t.referenceTime)
		v.queue.remove(t)
		v.declined.Add(t.key, t, t.getCost())
	}
}

func (v *Verifier) sendDecline(t *task) {
	v.env.Send(t.makeDecline(), listRecipients(v.config.Committee, t.getHeight(), t.substitutes, t.senders)...)
}

func (t *task) makeDecline() *protocol.Decline {
	return &protocol.Decline{Height: t.getHeight(), ChunkReference: t.key}
}

// requireTask exempts t from its deadline, and restores what it had when it was declined.
func (v *Verifier) requireTask(t *task) {
	t.isRequired = true
	if declined := v.declined.Get(t.key); declined != nil && declined.hasData && !t.hasData {
		t.isPushed, t.isRegular, t.substitutes = declined.isPushed, declined.isRegular, declined.substitutes
		v.acceptData(t, declined.data)
	}
}
