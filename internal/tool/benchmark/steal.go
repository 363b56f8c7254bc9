package benchmark

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/load"
)

const (
	// stealPeriod is the time for which a core keeps its share.
	stealPeriod = 5 * time.Second
	// stealCorrelation is that between a machine's losses in two periods that are a minute apart.
	stealCorrelation = 0.6
	// A burst of stolen time is uniformly distributed between these durations.
	minStealBurst, maxStealBurst = 2 * time.Millisecond, 18 * time.Millisecond
)

// stolenPercentDeciles holds the minimum, the deciles and the maximum of the time that a hypervisor took from
// the machines of each role. journal/shared-cores.md describes the measurement.
var stolenPercentDeciles = [peer.RoleCount][11]float64{
	peer.Collector: {0, 4, 7, 13, 18, 25, 32, 44, 63, 66, 72},
	peer.Consensus: {0, 3, 6, 7, 11, 15, 20, 27, 38, 54, 78},
	peer.Executor:  {1, 3, 6, 8, 9, 14, 18, 25, 31, 47, 63},
	peer.Verifier:  {0, 1, 3, 6, 8, 12, 17, 24, 29, 42, 66},
	peer.Gateway:   {3, 6, 10, 14, 19, 24, 26, 38, 44, 56, 65},
	peer.Worker:    {0, 1, 4, 10, 13, 16, 25, 34, 40, 50, 63},
}

// getStolenShare interpolates the share of time that a machine of role loses at a quantile below 1.
func getStolenShare(role peer.Role, quantile float64) float64 {
	index, fraction := math.Modf(10 * quantile)
	deciles := stolenPercentDeciles[role][int(index):]
	return (deciles[0] + fraction*(deciles[1]-deciles[0])) / 100
}

// planStolenShares returns, for each of coreCount cores of role, its share in each stealPeriod of duration.
// The cores have evenly spaced quantiles in every period, so all seeds take the same total. Their order
// follows an autoregressive process.
func planStolenShares(role peer.Role, coreCount int, duration time.Duration, random *rand.Rand) [][]float64 {
	shares, scores, order := make([][]float64, coreCount), make([]float64, coreCount), random.Perm(coreCount)
	correlation := 0.0
	for start := time.Duration(0); start < duration; start += stealPeriod {
		for index := range scores {
			scores[index] = correlation*scores[index] + math.Sqrt(1-correlation*correlation)*random.NormFloat64()
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
		for rank, index := range order {
			shares[index] = append(shares[index], getStolenShare(role, (float64(rank)+0.5)/float64(coreCount)))
		}
		correlation = math.Pow(stealCorrelation, stealPeriod.Minutes())
	}
	return shares
}

// stealTime takes one of shares of the core's time in each stealPeriod from startTime to endTime. Like a
// hypervisor, it preempts every process of the core for whole bursts.
func (c *core) stealTime(ctx context.Context, shares []float64, startTime, endTime time.Time) error {
	if err := load.SleepUntil(ctx, startTime); err != nil {
		return err
	}
	if err := makeThreadRealTime(c.index); err != nil {
		return err
	}
	for burstStart := time.Now(); burstStart.Before(endTime) && ctx.Err() == nil; burstStart = time.Now() {
		period := burstStart.Sub(startTime) / stealPeriod
		burst := minStealBurst + rand.N(maxStealBurst-minStealBurst)
		for time.Since(burstStart) < burst { //nolint:staticcheck // The loop exists to occupy the core.
		}
		c.injectedNs.Add(int64(burst))
		cycle := time.Duration(float64(burst) / shares[period])
		sleepThread(min(cycle-burst, time.Until(startTime.Add((period+1)*stealPeriod))))
	}
	return ctx.Err()
}
