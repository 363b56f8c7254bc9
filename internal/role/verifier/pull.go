package verifier

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	maxTimedRequests = 256
	// A late reply lengthens the timeout of its source to at most maxPullTimeout, and for slowSourcePeriod.
	maxPullTimeout, slowSourcePeriod = 2 * time.Second, 8 * time.Second
)

type pullKey struct {
	chunk  chunkKey
	source peer.ID
}

// slowSource is an executor whose latest reply was late.
type slowSource struct {
	timeout time.Duration
	until   time.Time
}

// pullTimer sets the timeouts of pulls. A late reply shows that a timeout has caused a needless copy, so its source
// gets a longer one, but is asked after the others. A source that never replies costs only the short timeout.
type pullTimer struct {
	env    node.Env
	margin time.Duration
	sentAt *cache.FIFO[pullKey, time.Time]
	slow   map[peer.ID]slowSource
}

func newPullTimer(env node.Env, margin time.Duration) *pullTimer {
	return &pullTimer{env: env, margin: margin, sentAt: cache.NewFIFO[pullKey, time.Time](maxTimedRequests), slow: map[peer.ID]slowSource{}}
}

// getLongTimeout returns 0 unless source is slow.
func (p *pullTimer) getLongTimeout(source peer.ID) time.Duration {
	if slow := p.slow[source]; p.env.Now().Before(slow.until) {
		return slow.timeout
	}
	return 0
}

func (p *pullTimer) getShortTimeout(source peer.ID) time.Duration {
	return p.env.GetLink(source).RoundTrip + p.margin
}

// sortSources moves the slow ones of sources to the end.
func (p *pullTimer) sortSources(sources []peer.ID) {
	slices.SortStableFunc(sources, func(x, y peer.ID) int { return cmp.Compare(p.getLongTimeout(x), p.getLongTimeout(y)) })
}

// startRequest returns the timeout of a request.
func (p *pullTimer) startRequest(key pullKey) time.Duration {
	p.sentAt.Add(key, p.env.Now(), 1)
	return max(p.getLongTimeout(key.source), p.getShortTimeout(key.source))
}

func (p *pullTimer) recordReply(key pullKey) {
	sentAt, now := p.sentAt.Get(key), p.env.Now()
	switch delay := now.Sub(sentAt); {
	case sentAt.IsZero():
	case delay > p.getShortTimeout(key.source):
		p.slow[key.source] = slowSource{min(2*delay, maxPullTimeout), now.Add(slowSourcePeriod)}
	default:
		delete(p.slow, key.source)
	}
}

// pullData asks the next source of t, and another after a timeout. An earlier one
// may still answer. After the last source, the task waits until it is requested again.
func (v *Verifier) pullData(t *task) {
	t.cancelTimer()
	if len(t.sources) == 0 {
		t.asked, t.phase = peer.ID{}, phasePullExhausted
		v.scheduleTasks()
		return
	}
	t.asked, t.sources = t.sources[0], t.sources[1:]
	v.pulls.Inc()
	v.env.Send(&protocol.ChunkRequest{Height: t.getHeight(), ResultID: t.key.ResultID, ChunkIndex: t.key.ChunkIndex}, t.asked)
	t.cancelTimer = v.env.After(v.pullTimer.startRequest(pullKey{t.key, t.asked}), func() { v.pullData(t) })
}

func (v *Verifier) handleChunkReply(sender peer.ID, reply *protocol.ChunkReply) {
	key := chunkKey{ResultID: reply.ResultID, ChunkIndex: reply.ChunkIndex}
	if len(reply.Data) > 0 {
		v.pullTimer.recordReply(pullKey{key, sender})
	}
	t := v.queue.get(key)
	if t == nil || t.hasData() {
		return
	}
	// A wrong result may commit to empty data, which then must be challenged.
	if len(reply.Data) == 0 && checkDataHash(&t.ticket, nil) != nil {
		if sender == t.asked {
			v.pullData(t)
		}
		return
	}
	v.intake.checkData(sender, &t.ticket, reply.Data, func() {
		t.setData(reply.Data, v.env.Now())
		v.scheduleTasks()
	})
}
