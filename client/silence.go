package client

import (
	"context"
	"sync"
	"time"
)

const (
	// A gateway acknowledges each Submit request at once. It is silent when requests continue and no
	// stream has a message for the silence timeout divided by silenceDivisor, and for latencyFactor
	// times the slowest recent acknowledgement.
	silenceDivisor = 2
	latencyFactor  = 3
	// latencyMemory is the number of acknowledgements over which a latency decays by a factor e.
	latencyMemory = 1024
	// maxRequestGap is the most that the time between two requests adds to a silence.
	maxRequestGap = 50 * time.Millisecond
)

// silenceDetector finds a dead gateway from all of its Submit streams together, which under load is
// sooner than the timeout of each. Only requests advance it, so a pause of the
// client's own process is not mistaken for silence. It is safe for concurrent use.
type silenceDetector struct {
	mutex sync.Mutex
	// ctx is the parent of the open streams, or nil before the first.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// latency is a decaying maximum of the time to an acknowledgement, or 0 before the first.
	latency time.Duration
	// unansweredTime sums the gaps between the requests since the last message. requestTime is the
	// time of the latest such request, or zero.
	unansweredTime time.Duration
	requestTime    time.Time
}

// recordRequest returns the context of a new stream. If the gateway is silent, that context and those
// of the open streams are cancelled with errSilent.
func (d *silenceDetector) recordRequest(parent context.Context, now time.Time, silenceTimeout time.Duration) context.Context {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ctx == nil || d.ctx.Err() != nil {
		d.ctx, d.cancel = context.WithCancelCause(parent)
	}
	if !d.requestTime.IsZero() {
		d.unansweredTime += min(now.Sub(d.requestTime), maxRequestGap)
	}
	d.requestTime = now
	if d.latency > 0 && d.unansweredTime > max(silenceTimeout/silenceDivisor, latencyFactor*d.latency) {
		d.cancel(errSilent)
		d.latency, d.unansweredTime, d.requestTime = 0, 0, time.Time{}
	}
	return d.ctx
}

// recordMessage notes a message on any stream. latency is 0 unless the message is an acknowledgement.
func (d *silenceDetector) recordMessage(latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unansweredTime, d.requestTime = 0, time.Time{}
	if latency > 0 {
		d.latency = max(latency, d.latency-d.latency/latencyMemory)
	}
}
