package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/runtime/backoff"
)

// link is one lane to one peer: a send queue and inbound limits, which outlive connections. Methods
// require the remote's mutex, unless they take it.
type link struct {
	remote    *remote
	transport *Transport
	lane      lane
	limits    *laneLimits
	pending   *semaphore.Weighted
	rate      *rate.Limiter

	queue sendQueue
	// active carries new frames. draining holds the retired connections that are still read, oldest first.
	active   *connection
	draining []*connection
	// used is true once either side has needed the lane, which a persistent peer then keeps open.
	used    bool
	dialing bool
	// failedDialCount counts the failed dials since the last connection.
	failedDialCount int
	// backoff is the delay between the starts of two dials, so that a SYN segment leaves every second of a partition.
	backoff   time.Duration
	dialledAt time.Time
}

func newLink(r *remote, linkLane lane, limits *laneLimits) *link {
	return &link{
		remote: r, transport: r.transport, lane: linkLane, limits: limits,
		pending: semaphore.NewWeighted(int64(limits.pendingBytes)),
		rate:    rate.NewLimiter(rate.Limit(limits.bytesPerSecond), limits.bytesPerSecond/4),
	}
}

func (l *link) getOtherLink() *link { return l.remote.links[laneCount-1-l.lane] }

// sendFrame takes the mutex and calls enqueueFrame.
func (l *link) sendFrame(frame []byte, now time.Time) bool {
	l.remote.mutex.Lock()
	defer l.remote.mutex.Unlock()
	return l.enqueueFrame(frame, now)
}

// enqueueFrame reports whether the queue had capacity for frame.
func (l *link) enqueueFrame(frame []byte, now time.Time) bool {
	l.expireFrames(now)
	if l.queue.bytes >= l.limits.queueBytes {
		l.transport.metrics.countDrop(dropQueueFull)
		return false
	}
	l.queue.push(queuedFrame{frame, now.Add(l.remote.delay)})
	l.used = true
	l.advance()
	return true
}

func (l *link) expireFrames(now time.Time) {
	maxAge := maxQueuedAge
	// One dial can time out merely because this process was starved.
	if l.failedDialCount > 1 {
		maxAge = maxUnreachableAge
	}
	for {
		expired := l.queue.popBatch(now.Add(-maxAge - l.transport.config.extraTimeout))
		if len(expired) == 0 {
			return
		}
		l.transport.metrics.drops.WithLabelValues(dropExpired).Add(float64(len(expired)))
		clear(expired)
	}
}

func (l *link) needsConnection() bool {
	if l.active != nil {
		return l.active.stall.isStalled
	}
	return !l.queue.isEmpty() || l.used && l.remote.persistent
}

// advance starts the writer and the dialer, if they are needed and not running.
func (l *link) advance() {
	if l.transport.ctx.Err() != nil {
		return
	}
	if c := l.active; c != nil && !c.writing && !l.queue.isEmpty() {
		c.writing, c.stall.hasWrites = true, true
		l.transport.goroutines.Go(func() { l.runWriter(c) })
	}
	if !l.dialing && l.needsConnection() {
		l.dialing = true
		l.transport.goroutines.Go(l.runDialer)
	}
}

// runWriter takes the mutex and writes to c until the queue is empty or c is replaced.
func (l *link) runWriter(c *connection) {
	mutex := &l.remote.mutex
	mutex.Lock()
	defer mutex.Unlock()
	for l.active == c && !l.queue.isEmpty() {
		dueAt := l.queue.frames[0].dueAt
		batch := l.queue.popBatch(time.Now())
		mutex.Unlock()
		var err error
		if len(batch) == 0 {
			l.transport.sleep(time.Until(dueAt))
		} else {
			err = c.writeFrames(batch)
			clear(batch)
		}
		mutex.Lock()
		if err != nil {
			l.transport.metrics.drops.WithLabelValues(dropWriteFailed).Add(float64(len(batch)))
			l.retireConnection(c)
		}
	}
	c.writing = false
	if c.retired {
		c.retire()
	}
}

// runDialer takes the mutex and dials until the link has a working connection or no longer needs one.
func (l *link) runDialer() {
	l.transport.waitUntilStarted()
	for l.transport.sleep(l.drawBackoff()) && l.continueDialing() {
		entry := l.remote.getEntry()
		if entry.Address == "" {
			l.requestDial()
			continue
		}
		if err := l.dialPeer(entry); err != nil {
			l.handleFailedDial(entry, err)
		}
	}
}

// dialPeer takes the mutex and adds a connection to entry, unless the link has a working one by the time that the
// peer's kernel answers.
func (l *link) dialPeer(entry Peer) error {
	t := l.transport
	c, err := dialAddress(t.ctx, entry.Address, t.config.extraTimeout)
	if err != nil {
		return err
	}
	if !l.retireIfStalled() {
		c.close()
		return nil
	}
	if err = c.authenticatePeer(t.ctx, t.certificate, entry.Key, t.listProtocolNames()[l.lane], t.config.extraTimeout); err == nil {
		l.addConnection(c, func() {})
	}
	return err
}

// handleFailedDial takes the mutex and records that the dial to entry failed with err.
func (l *link) handleFailedDial(entry Peer, err error) {
	l.remote.mutex.Lock()
	if l.active == nil {
		l.failedDialCount++
	}
	l.remote.mutex.Unlock()
	if !errors.Is(err, errProtocolMismatch) && !errors.Is(err, errUnexpectedKey) {
		l.transport.config.Logger.Debug("dial failed", "peer", l.remote.ID, "address", entry.Address, "error", err)
		return
	}
	l.transport.logWarning("outbound connection refused", "peer", l.remote.ID, "address", entry.Address, "error", err)
	if notify := l.transport.config.OnProtocolMismatch; notify != nil && errors.Is(err, errProtocolMismatch) {
		notify(l.transport.ctx, entry)
	}
}

// drawBackoff takes the mutex and returns the jittered delay before the next dial.
func (l *link) drawBackoff() time.Duration {
	l.remote.mutex.Lock()
	defer l.remote.mutex.Unlock()
	return l.backoff/2 + rand.N(l.backoff/2+1) - time.Since(l.dialledAt)
}

// continueDialing takes the mutex and reports whether the dialer makes another attempt or exits.
func (l *link) continueDialing() bool {
	l.remote.mutex.Lock()
	defer l.remote.mutex.Unlock()
	l.expireFrames(time.Now())
	if l.dialing = l.needsConnection(); l.dialing {
		l.backoff, l.dialledAt = backoff.DoubleDelay(l.backoff, minDialBackoff, maxDialBackoff), time.Now()
	}
	return l.dialing
}

// requestDial takes the mutex and asks a peer without an address to open this lane.
func (l *link) requestDial() {
	l.remote.mutex.Lock()
	defer l.remote.mutex.Unlock()
	if other := l.getOtherLink(); other.active != nil {
		other.enqueueFrame(makeEmptyFrame(dialRequestFrame, 0), time.Now())
	}
}

// handleDialRequest takes the mutex and opens this lane, or tests the connection that the peer may have lost.
func (l *link) handleDialRequest() {
	l.remote.mutex.Lock()
	defer l.remote.mutex.Unlock()
	if l.queue.isEmpty() {
		l.enqueueFrame(makeEmptyFrame(paddingFrame, 0), time.Now())
	}
}

// addConnection takes the mutex and adopts c. It calls onClosed, without the mutex, when c has ended.
func (l *link) addConnection(c *connection, onClosed func()) {
	t, r := l.transport, l.remote
	ctx, cancel := context.WithCancel(t.ctx)
	c.cancelWaits = cancel
	t.metrics.handshakes.Inc()
	t.metrics.connections.Inc()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A new goroutine reads, because the handshake has grown the stack of this one.
	t.goroutines.Go(func() {
		l.removeConnection(c, l.readFrames(ctx, c))
		t.metrics.connections.Dec()
		onClosed()
	})
	// BindPeer may have replaced the key during the handshake.
	if t.ctx.Err() != nil || c.key != r.Key {
		c.close()
		return
	}
	if c.incarnation != r.incarnation {
		r.incarnation = c.incarnation
		r.closeConnections()
	}
	l.expireFrames(c.establishedAt)
	l.selectActive(c)
	l.getOtherLink().testConnection()
	l.advance()
}

// selectActive keeps the newer connection, because a peer dials only when it has lost the older one.
// After a simultaneous dial, both sides keep the one dialled by the side with the lower key.
func (l *link) selectActive(c *connection) {
	previous := l.active
	if previous != nil && previous.outbound != c.outbound && time.Since(previous.establishedAt) < simultaneousDialWindow {
		if hasLowerKey := bytes.Compare(l.transport.publicKey[:], c.key[:]) < 0; previous.outbound == hasLowerKey {
			l.retireConnection(c)
			l.testConnection()
			return
		}
	}
	// The end of the handshake may be unacknowledged.
	l.active, l.failedDialCount, c.stall.hasWrites = c, 0, true
	if previous != nil {
		l.retireConnection(previous)
	}
	if l.lane == controlLane {
		l.remote.probe.restart(c.establishedAt)
		l.remote.checkLiveness(time.Now())
	}
}

func (l *link) retireConnection(c *connection) {
	if !c.retired && !c.readFinished {
		if len(l.draining) == maxDrainingConnections {
			l.draining[0].close()
			l.draining = l.draining[1:]
		}
		l.draining = append(l.draining, c)
	}
	c.retire()
	if l.active == c {
		l.active = nil
		// A peer that accepts and then closes at once must not be redialled in a tight loop.
		if time.Since(c.establishedAt) > maxDialBackoff {
			l.backoff = 0
		}
	}
	l.advance()
}

// removeConnection takes the mutex and ends c after its reader has returned readErr.
func (l *link) removeConnection(c *connection, readErr error) {
	l.remote.mutex.Lock()
	defer l.remote.mutex.Unlock()
	c.readFinished = true
	if !errors.Is(readErr, io.EOF) {
		c.close()
	}
	l.retireConnection(c)
	l.draining = slices.DeleteFunc(l.draining, func(other *connection) bool { return other == c })
}
