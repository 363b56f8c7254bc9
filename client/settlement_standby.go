package client

import (
	"context"
	"math"
	"math/rand/v2"
	"time"
)

const (
	// maxStandbyTime bounds a wait for other Settlers, so that a slow one delays nobody for longer.
	maxStandbyTime = 30 * time.Second
	// A waiting Settler takes over after a random time in this range without progress, so that few do so at once.
	minTakeoverDelay = 2 * time.Second
	maxTakeoverDelay = 8 * time.Second
	// delaySpread is the number of Settlers of which one has a drawDelay of 0, on average.
	delaySpread = 256
	// assumedSealDelay is the time after which other Settlers see a step.
	assumedSealDelay = time.Second
)

// drawDelay returns a random time up to maxDelay, whose distribution function grows exponentially. The expected number of
// Settlers that follow the first one within a given time thus hardly depends on their count, while that is below delaySpread.
func drawDelay(maxDelay time.Duration) time.Duration {
	return time.Duration(float64(maxDelay) * math.Log(max(1, delaySpread*rand.Float64())) / math.Log(delaySpread))
}

// drawStartDelay returns the wait before the first step of a raffle. Other Settlers then repeat that step about once for
// every 6 necessary fees. It takes at most a quarter of the time until the deadline of ctx.
func drawStartDelay(ctx context.Context, entryCount uint64) time.Duration {
	senderCount := 1 + (float64(entryCount)+2)/6
	maxDelay := time.Duration(float64(assumedSealDelay) * math.Log(delaySpread) / math.Log(senderCount))
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		maxDelay = min(maxDelay, time.Until(deadline)/4)
	}
	return drawDelay(maxDelay)
}

func drawTakeoverDelay() time.Duration {
	return minTakeoverDelay + drawDelay(maxTakeoverDelay-minTakeoverDelay)
}

// waitForOthers returns the raffle once isDone holds, its SettledCount has not grown for takeoverDelay, or maxStandbyTime has passed.
func (s *settlement) waitForOthers(ctx context.Context, takeoverDelay time.Duration, isDone func(*Raffle) bool) (*Raffle, error) {
	startTime := time.Now()
	for progressTime, settledCount := startTime, uint64(0); ; {
		answer, err := s.ledger.readRaffle(ctx, s.drop)
		if err != nil {
			return nil, err
		}
		if answer.Raffle.SettledCount > settledCount {
			progressTime, settledCount = time.Now(), answer.Raffle.SettledCount
		}
		if isDone(answer.Raffle) || time.Since(progressTime) > takeoverDelay || time.Since(startTime) > maxStandbyTime {
			return answer.Raffle, nil
		}
		if err := sleep(ctx, sealPollInterval); err != nil {
			return nil, err
		}
	}
}
