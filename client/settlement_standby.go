package client

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// maxStandbyTime bounds a wait for other Settlers, so that a slow one delays nobody for longer.
	maxStandbyTime = 30 * time.Second
	// A waiting Settler takes over after a random time in this range without progress, so that few do so at once.
	minTakeoverDelay = 2 * time.Second
	maxTakeoverDelay = 8 * time.Second
)

// waitForOthers returns the raffle once isDone holds, its SettledCount has stopped growing, or maxStandbyTime has passed.
func (s *settlement) waitForOthers(ctx context.Context, isDone func(*Raffle) bool) (*Raffle, error) {
	takeoverDelay := minTakeoverDelay + rand.N(maxTakeoverDelay-minTakeoverDelay)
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
