package benchmark

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
	"github.com/remint/remint/internal/tool/load"
	"github.com/remint/remint/internal/tool/monitor"
)

// throttlePeriod is one cycle of running and pausing a slow machine's processes. It is short against
// every stage of the pipeline, and slows each thread, which a quota of CPU time would not.
const throttlePeriod = 8 * time.Millisecond

// leaderQueryLead is the time before a fault at which each consensus machine asks one of its nodes for the leader.
const leaderQueryLead = 300 * time.Millisecond

// moveToLeader makes f that of the leader's machine, if that is among f.LeaderMachines. A binary that changes the leader with
// every view does not report it.
func (f *fault) moveToLeader(ctx context.Context, config *Config, nodes []devnet.NodeEntry, startTime time.Time) error {
	localIndex := slices.IndexFunc(nodes, func(node devnet.NodeEntry) bool { return config.isLocal(node.Host) })
	if f.LeaderMachines == nil || localIndex < 0 {
		return nil
	}
	if err := load.SleepUntil(ctx, startTime.Add(f.Start-leaderQueryLead)); err != nil {
		return err
	}
	leaderIndex, found, err := monitor.ReadGauge(ctx, nodes[localIndex], "remint_consensus_leader")
	if err != nil || !found {
		return err
	}
	leaderName := peer.ID{Role: peer.Consensus, Index: int(leaderIndex)}.String()
	for name, nodeNames := range f.LeaderMachines {
		if slices.Contains(nodeNames, leaderName) {
			f.Machine, f.NodeNames = name, nodeNames
		}
	}
	fmt.Fprintf(config.Log, "%s leads, and %s falls silent\n", leaderName, f.Machine)
	return nil
}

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
