package transport

import "time"

// A connection is stalled once the peer's kernel has acknowledged nothing for stallTimeout plus two round trips. A
// kernel acknowledges also for a starved process, and the round trip includes the queues of a slow link.
//
// A stall closes nothing. It starts a dial, and the connection is replaced only if that dial is answered first,
// which shows that the path works and the connection does not. See journal/bugs/lanes-stalled-after-partitions.md.
const stallTimeout = 300 * time.Millisecond

// sendState is the kernel's state of the sending direction of a socket.
type sendState struct {
	// isIdle is true if all written bytes are acknowledged.
	isIdle bool
	// awaitsAcknowledgement is true if the peer's kernel owes an answer. A closed receive window alone does not set it.
	awaitsAcknowledgement bool
	// acknowledgementCount changes with each answer.
	acknowledgementCount uint32
	roundTrip            time.Duration
}

// stallDetector compares the sendStates of one connection. It adds no traffic, and a connection without
// writes costs no system call.
type stallDetector struct {
	// hasWrites is true from a write until all bytes are acknowledged.
	hasWrites bool
	last      sendState
	// unchangedSince is when last was first seen.
	unchangedSince time.Time
	// isLate is true after two round trips without an acknowledgement, and isStalled after stallTimeout more.
	isLate, isStalled bool
}

// recordState measures only between two states that await the same acknowledgement, so a pause of this process
// is never taken for the peer's silence.
func (d *stallDetector) recordState(state sendState, now time.Time) {
	if !state.awaitsAcknowledgement || !d.last.awaitsAcknowledgement || state.acknowledgementCount != d.last.acknowledgementCount {
		d.unchangedSince = now
	}
	delay := now.Sub(d.unchangedSince) - 2*state.roundTrip
	d.last, d.hasWrites, d.isLate, d.isStalled = state, !state.isIdle, delay > 0, delay > stallTimeout
}

// checkStall updates the detector of the active connection, and dials if that is stalled.
func (l *link) checkStall() {
	c := l.active
	if c == nil || !c.stall.hasWrites && !c.writing {
		return
	}
	state := c.socket.getSendState()
	state.isIdle = state.isIdle && !c.writing
	c.stall.recordState(state, time.Now())
	if c.stall.isLate {
		l.getOtherLink().testConnection()
	}
	l.advance()
}

// testConnection writes to an idle connection, which then stalls or is reset if it is dead. It follows each sign that
// the path or the peer has lost a connection, because a dead one that only receives shows nothing.
func (l *link) testConnection() {
	if c := l.active; c != nil && !c.stall.hasWrites && l.queue.isEmpty() {
		l.enqueueFrame(makeEmptyFrame(paddingFrame, 0), time.Now())
	}
}

// retireIfStalled takes the mutex after a dial was answered, and reports whether the link needs the new connection.
func (l *link) retireIfStalled() bool {
	l.remote.mutex.Lock()
	defer l.remote.mutex.Unlock()
	if l.checkStall(); l.active != nil && l.active.stall.isStalled {
		l.transport.config.Logger.Debug("replacing a stalled connection", "peer", l.remote.ID, "lane", laneNames[l.lane])
		l.retireConnection(l.active)
	}
	return l.active == nil
}
