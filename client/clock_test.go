package client

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// A gateway chooses which genuine seals the client sees, and when.
func TestLowerBoundNeverExceedsTheLedgerTimeOrDecreases(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var clock ledgerClock
		var previous time.Time
		ledgerTime, localTime := time.Unix(1e9, 0), time.Unix(rapid.Int64Range(1, 4e9).Draw(t, "localTime"), 0)
		driftPPM := time.Duration(rapid.IntRange(-500, 500).Draw(t, "driftPPM"))
		for range 20 {
			step := time.Duration(rapid.IntRange(0, 1e6).Draw(t, "stepSeconds")) * time.Second
			ledgerTime, localTime = ledgerTime.Add(step), localTime.Add(step+step/1e6*driftPPM)
			sealedTime := ledgerTime.Add(-time.Duration(rapid.IntRange(0, 1e6).Draw(t, "ageSeconds")) * time.Second)
			clock.recordSeal(sealedTime, localTime)
			lowerBound, _ := clock.readTimes(localTime)
			if lowerBound.After(ledgerTime) || lowerBound.Before(sealedTime) || lowerBound.Before(previous) {
				t.Fatalf("lowerBound=%s, expected at least %s and %s, and at most %s", lowerBound, sealedTime, previous, ledgerTime)
			}
			previous = lowerBound
		}
	})
}
