package load

import (
	"context"
	"time"

	"github.com/remint/remint/client"
)

const (
	// sealSamplePeriod is the resolution of seal gaps.
	sealSamplePeriod = 5 * time.Millisecond
	// sealProbePeriod is the time without a new seal after which a read asks for the latest one, so
	// that a pause in the schedule does not count as a gap.
	sealProbePeriod  = 100 * time.Millisecond
	sealProbeTimeout = time.Second
)

// watchSeals calls addGap, from startTime until ctx ends, with the elapsed time and the time since
// ledger last verified a higher seal.
func watchSeals(ctx context.Context, ledger *client.Client, startTime time.Time, addGap func(elapsed, gap time.Duration)) {
	if SleepUntil(ctx, startTime) != nil {
		return
	}
	height, sealTime, probeTime := ledger.SealedHeight(), startTime, startTime
	for SleepUntil(ctx, time.Now().Add(sealSamplePeriod)) == nil {
		now := time.Now()
		addGap(now.Sub(startTime), now.Sub(sealTime))
		if latest := ledger.SealedHeight(); latest > height {
			height, sealTime, probeTime = latest, now, now
		} else if now.Sub(probeTime) > sealProbePeriod {
			probeTime = now
			probeCtx, cancel := context.WithTimeout(ctx, sealProbeTimeout)
			ledger.ReadAsync(probeCtx, client.QueryAccount(0), func(client.Answer, error) { cancel() })
		}
	}
}
