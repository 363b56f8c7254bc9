package client

import (
	"fmt"
	"time"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

// maxIntervalFactor bounds the doubling intervals between probes and between hedges, in units of
// Config.HedgeDelay, so that a long outage does not postpone the first one after it.
const maxIntervalFactor = 5

// streamMonitor decides from the messages of a stream whether its gateway lags. A gateway whose seal
// stands still is cut off or follows a stalled ledger, and only a higher seal from elsewhere tells which.
type streamMonitor struct {
	connection *connection
	watchdog   *watchdog
	// waitedTime is the monitor's clock. It counts only the time spent waiting for the gateway, so that a
	// slow client does not mistake the old messages in its buffers for a lag.
	waitedTime time.Duration
	// height is the gateway's highest report. minHeight was settled before the gateway sent its next one.
	height, minHeight uint64
	// firstTime is when the gateway first reported a seal, advanceTime when it last reported a new and recent
	// one, and currentTime when it was last not known to lag.
	firstTime, advanceTime, currentTime, probeTime time.Duration
	// cursor is the latest one of an event stream, and cursorTime when it changed.
	cursor     string
	cursorTime time.Duration
}

func newStreamMonitor(g *connection, watchdog *watchdog) streamMonitor {
	return streamMonitor{connection: g, watchdog: watchdog, minHeight: g.client.heights.getSettledHeight()}
}

// receive runs next under the silence timeout.
func (m *streamMonitor) receive(next func() bool) bool {
	defer func(startTime time.Time) { m.waitedTime += time.Since(startTime) }(time.Now())
	return m.watchdog.guard(next)
}

// checkProgress returns ErrStale if the gateway stays below a settled height.
func (m *streamMonitor) checkProgress(progress *remintv1.Progress) error {
	if progress == nil {
		return nil
	}
	c, isFirst := m.connection.client, m.probeTime == 0
	isRecent := c.clock.seemsRecent(time.UnixMilli(int64(progress.GetTimeMs())), readInstant())
	if isFirst {
		m.firstTime = m.waitedTime
	}
	if isFirst || (progress.GetHeight() > m.height && isRecent) {
		m.advanceTime, m.probeTime = m.waitedTime, m.waitedTime+c.config.HedgeDelay/2
	}
	m.height = max(m.height, progress.GetHeight())
	if settledHeight := c.heights.getSettledHeight(); m.height >= settledHeight || isFirst {
		m.currentTime = m.waitedTime
	} else if m.waitedTime-m.currentTime > c.config.HedgeDelay/3 {
		m.minHeight = settledHeight
	}
	if err := c.checkHeight(m.height, m.minHeight); err != nil {
		return err
	}
	if m.waitedTime >= m.probeTime && m.height >= c.SealedHeight() {
		m.probeTime = m.waitedTime + min(m.waitedTime-m.advanceTime, maxIntervalFactor*c.config.HedgeDelay)
		m.connection.probeElsewhere()
	}
	return nil
}

// hasSealedFor reports whether the gateway has reported a new and recent seal after duration of the stream.
func (m *streamMonitor) hasSealedFor(duration time.Duration) bool {
	return m.advanceTime >= m.firstTime+duration
}

// checkCursor returns ErrStale if an event stream stands still for Config.MaxStaleness. Unlike a
// submission, it moves at no cost to the ledger, so it needs no reason to suspect the gateway.
func (m *streamMonitor) checkCursor(cursor string) error {
	if cursor != m.cursor {
		m.cursor, m.cursorTime = cursor, m.waitedTime
	}
	if limit := m.connection.client.config.MaxStaleness; m.waitedTime-m.cursorTime > limit {
		return fmt.Errorf("%w: the stream stayed at cursor %.64q for MaxStaleness=%s", ErrStale, cursor, limit)
	}
	return nil
}
