package verifier

import (
	"testing"
	"time"
)

func TestTransitExcessIgnoresClockOffsetAndFollowsItsSteps(t *testing.T) {
	var meter transitMeter
	for _, offset := range []time.Duration{time.Hour, -time.Minute, time.Second} {
		for range 2 * baselineSampleCount {
			meter.addSample(offset + 40*time.Millisecond)
		}
		if excess := meter.addSample(offset + 65*time.Millisecond); excess != 25*time.Millisecond {
			t.Errorf("offset=%s: excess=%s, expected 25ms", offset, excess)
		}
	}
}
