package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/remint/remint/internal/protocol"
)

// clockFixture is a ledger, and a client whose clocks drift.
type clockFixture struct {
	clock      ledgerClock
	ledgerTime time.Time
	now        instant
	driftPPM   time.Duration
}

func newClockFixture(clockError, driftPPM time.Duration) *clockFixture {
	f := &clockFixture{ledgerTime: time.Unix(2e9, 0), driftPPM: driftPPM}
	f.clock.maxStaleness, f.now.wall = DefaultMaxStaleness, f.ledgerTime.Add(clockError)
	return f
}

func (f *clockFixture) advanceTime(step time.Duration, isSuspended bool) {
	localStep := step + step/1e6*f.driftPPM
	f.ledgerTime, f.now.wall = f.ledgerTime.Add(step), f.now.wall.Add(localStep)
	if !isSuspended {
		f.now.monotonic += localStep
	}
}

// proveTime records a proof whose time is off by offset, and which a gateway withholds for delay.
func (f *clockFixture) proveTime(offset, delay time.Duration) {
	sent, provenTime := f.now, f.ledgerTime.Add(offset)
	f.advanceTime(delay, false)
	f.clock.recordProof(provenTime, sent, f.now)
}

func drawDuration(t *rapid.T, name string, least, greatest time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(int64(least), int64(greatest)).Draw(t, name))
}

// A gateway chooses which genuine seals and proofs the client sees, and when.
func TestWrongClockNeverAcceptsAnOldSeal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sign := time.Duration(rapid.SampledFrom([]int{-1, 1}).Draw(t, "sign"))
		clockError := sign * drawDuration(t, "clockError", 24*time.Hour, 1e5*time.Hour)
		f := newClockFixture(clockError, drawDuration(t, "driftPPM", -500, 500))
		for index := range 20 {
			if index == 0 || rapid.Bool().Draw(t, "hasProof") {
				offset := drawDuration(t, "offset", -protocol.TimeTolerance, protocol.TimeTolerance)
				f.proveTime(offset, drawDuration(t, "delay", 0, challengeTimeout))
				require.True(t, f.clock.isRecent(f.ledgerTime.Add(-time.Second), f.now))
			}
			step := drawDuration(t, "step", 0, 1e6) * time.Second
			f.advanceTime(step, rapid.Bool().Draw(t, "isSuspended"))
			age := drawDuration(t, "age", 0, 300) * time.Second
			f.clock.recordSeal(f.ledgerTime.Add(-age), f.now)
			if age > DefaultMaxStaleness {
				require.False(t, f.clock.isRecent(f.ledgerTime.Add(-age), f.now))
			} else {
				require.False(t, f.clock.isOutdated(f.ledgerTime.Add(-age), f.now))
			}
		}
	})
}

func TestSlowClockStaysDistrustedAfterIdleDays(t *testing.T) {
	const clockError = -100 * time.Second
	f := newClockFixture(clockError, 0)
	f.clock.recordSeal(f.ledgerTime, f.now)
	f.advanceTime(48*time.Hour, false)
	replayedTime := f.ledgerTime.Add(clockError)
	require.False(t, f.clock.isRecent(replayedTime, f.now))
	f.proveTime(0, 0)
	require.True(t, f.clock.isOutdated(replayedTime, f.now))
}

func TestClockThatAgreesWithASealProvesNothing(t *testing.T) {
	const clockError = -40 * time.Second
	f := newClockFixture(clockError, 0)
	f.clock.recordSeal(f.now.wall, f.now)
	require.False(t, f.clock.isRecent(f.now.wall, f.now))

	f = newClockFixture(0, 0)
	f.proveTime(0, 0)
	f.advanceTime(48*time.Hour, false)
	f.now.wall = f.now.wall.Add(clockError)
	require.False(t, f.clock.isRecent(f.now.wall, f.now))
}

func TestRightClockNeedsOneProofInSevenHours(t *testing.T) {
	f := newClockFixture(0, 0)
	f.proveTime(time.Second, time.Second)
	f.advanceTime(7*time.Hour, false)
	require.True(t, f.clock.isRecent(f.ledgerTime, f.now))
	require.Equal(t, f.ledgerTime, f.clock.estimateTime(f.now))
}

func TestRightClockAllowsAShortMaxStaleness(t *testing.T) {
	f := newClockFixture(0, 0)
	f.clock.maxStaleness = time.Second
	f.proveTime(0, time.Second)
	require.True(t, f.clock.isRecent(f.ledgerTime.Add(-time.Second), f.now))
	require.False(t, f.clock.isRecent(f.ledgerTime.Add(-2*time.Second), f.now))
}

func TestCorrectionOfASlowClockIsNoElapsedTime(t *testing.T) {
	f := newClockFixture(-24*time.Hour, 0)
	f.proveTime(0, 0)
	f.advanceTime(time.Minute, false)
	require.WithinDuration(t, f.ledgerTime, f.clock.estimateTime(f.now), time.Second)
	f.now.wall = f.ledgerTime
	require.WithinDuration(t, f.ledgerTime, f.clock.estimateTime(f.now), time.Second)
}
