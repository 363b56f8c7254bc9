package transport

import (
	"slices"
	"testing"
	"time"
)

// listPingTimes monitors a link for duration, and returns the offsets of its pings. The role reads
// the link every readInterval. The peer sends frames until busyDuration, and answers every ping.
func listPingTimes(onDemand bool, readInterval, busyDuration, duration time.Duration) (offsets []time.Duration) {
	r, startedAt := &remote{probe: probe{onDemand: onDemand}}, time.Unix(1_000_000, 0)
	r.probe.restart(startedAt)
	for offset := time.Duration(0); offset < duration; offset += monitorInterval {
		now := startedAt.Add(offset)
		if offset%readInterval == 0 {
			r.probe.watched = true
		}
		if offset <= busyDuration {
			r.recordFrame(frameHeader{kind: messageFrame}, now)
		}
		if r.probe.needsPing(now) {
			offsets = append(offsets, offset)
			r.probe.makePing(now)
			r.recordFrame(frameHeader{kind: pongFrame, tag: r.probe.sequence}, now)
		}
	}
	return offsets
}

func TestIdleLinkIsPingedOnDemand(t *testing.T) {
	const readInterval, duration = 3 * time.Second, 30 * time.Second
	if count := len(listPingTimes(false, readInterval, 0, duration)); count != int(duration/watchedIdleLimit) {
		t.Errorf("%d pings without onDemand, expected one every %s for %s", count, watchedIdleLimit, duration)
	}
	if count, expected := len(listPingTimes(true, readInterval, 0, duration)), int(duration/readInterval)+1; count != expected {
		t.Errorf("%d pings with onDemand, expected %d: the first, and one for each read", count, expected)
	}
}

func TestOnDemandDoesNotDelayThePingAfterTraffic(t *testing.T) {
	// The last frame coincides with a ping for the round trip, which must not end the watch.
	const busyDuration = 2 * roundTripRefreshInterval
	offsets := listPingTimes(true, time.Hour, busyDuration, 2*busyDuration)
	if expected := busyDuration + watchedIdleLimit; !slices.Contains(offsets, expected) {
		t.Errorf("pings at %v, expected one at %s", offsets, expected)
	}
}
