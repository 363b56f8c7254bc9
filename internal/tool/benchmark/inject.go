package benchmark

import (
	"context"
	"syscall"
	"time"

	"github.com/remint/remint/internal/tool/devnet"
	"github.com/remint/remint/internal/tool/load"
)

// throttlePeriod is one cycle of running and pausing a slow machine's processes. It is short against
// every stage of the pipeline, and slows each thread, which a quota of CPU time would not.
const throttlePeriod = 8 * time.Millisecond

// inject applies f, whose times count from startTime, to the nodes that network has started.
func (f *fault) inject(ctx context.Context, network *devnet.Network, startTime time.Time) error {
	endTime := startTime.Add(f.End)
	if err := load.SleepUntil(ctx, startTime.Add(f.Start)); err != nil {
		return err
	}
	if f.Speed == 0 {
		network.SignalNodes(f.NodeNames, syscall.SIGSTOP)
		if err := load.SleepUntil(ctx, endTime); err != nil {
			return err
		}
		if f.Restarts {
			return network.RestartNodes(f.NodeNames, f.EmptiedNames)
		}
		network.SignalNodes(f.NodeNames, syscall.SIGCONT)
		return nil
	}
	// Each pause makes up for the measured running time, so late timers do not change the speed.
	throttledAt, runningTime := time.Now(), time.Duration(0)
	for time.Now().Before(endTime) && ctx.Err() == nil {
		resumedAt := time.Now()
		time.Sleep(time.Duration(f.Speed * float64(throttlePeriod)))
		network.SignalNodes(f.NodeNames, syscall.SIGSTOP)
		runningTime += time.Since(resumedAt)
		time.Sleep(time.Until(throttledAt.Add(time.Duration(float64(runningTime) / f.Speed))))
		network.SignalNodes(f.NodeNames, syscall.SIGCONT)
	}
	return ctx.Err()
}
