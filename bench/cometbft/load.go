package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/tool/load"
)

// loadResult describes the transactions that were due after the warm-up. A transaction counts as
// sealed when the first validator reports that it committed and executed it.
type loadResult struct {
	OfferedPerSecond float64           `json:"offered_per_second"`
	SealedPerSecond  float64           `json:"sealed_per_second"`
	P50Ms            load.Milliseconds `json:"p50_ms"`
	P99Ms            load.Milliseconds `json:"p99_ms"`
	SendLagP99Ms     load.Milliseconds `json:"send_lag_p99_ms"`
	load.Counts
	// ExecutionShare is the fraction of the measured time that FinalizeBlock took, in the validator
	// that reported each block first.
	ExecutionShare        float64 `json:"execution_share"`
	MeanBlockTransactions int     `json:"mean_block_transactions"`
	// MatchedAppHashCount counts the reports whose app hash equals that of another validator.
	MatchedAppHashCount int `json:"matched_app_hash_count"`
}

// runLoad sends the workload of config to all validators. It fails if their app hashes differ.
func runLoad(ctx context.Context, validators []string, config load.Config) (*loadResult, error) {
	endpoints, err := parseEndpoints(validators)
	if err = errors.Join(err, config.Validate()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var receivers sync.WaitGroup
	stopReceivers := func() { cancel(nil); receivers.Wait() }
	defer stopReceivers()
	var current atomic.Pointer[phase]
	current.Store(newPhase(nil, 0, nil))
	var connections []*connection
	for _, target := range endpoints {
		c, err := connectValidator(ctx, target)
		if err != nil {
			return nil, err
		}
		connections = append(connections, c)
		receivers.Go(func() {
			cancel(c.receiveReports(func(report *blockReport) error { return current.Load().recordBlock(report) }))
		})
	}

	config.Seed = rand.Uint64()
	setup, scheduled, err := load.GenerateSubmissions(config, connections[0].accountCount)
	if err != nil {
		return nil, err
	}
	// As in the Remint client, nonces start at a random boundary of a state leaf.
	firstNonce, nonces := rand.Uint64N(1<<44)<<8, map[uint64]uint64{}
	runPhase := func(submissions []load.Submission, timeout time.Duration) error {
		current.Store(newPhase(submissions, firstNonce, nonces))
		err := current.Load().sendTransactions(ctx, connections, timeout)
		return cmp.Or(context.Cause(ctx), err)
	}
	if err := runPhase(setup, load.DefaultTimeout); err != nil {
		return nil, err
	}
	select {
	case <-current.Load().done:
	default:
		return nil, fmt.Errorf("the setup of workload=%s was not committed within %s", config.Workload, load.DefaultTimeout)
	}
	if err := runPhase(scheduled, config.Timeout); err != nil {
		return nil, err
	}
	stopReceivers()
	return summarizePhase(config, current.Load())
}

func summarizePhase(config load.Config, p *phase) (*loadResult, error) {
	summary, err := load.SummarizeSubmissions(config, p.submissions)
	var blockCount, transactionCount int
	var executionTime time.Duration
	for _, block := range p.blocks {
		// Only the part of an execution that overlaps the measured time counts.
		start, end := max(block.arrivalTime-block.executionTime, config.Warmup), min(block.arrivalTime, config.Warmup+config.Duration)
		if start < end {
			blockCount, transactionCount, executionTime = blockCount+1, transactionCount+block.transactionCount, executionTime+end-start
		}
	}
	return &loadResult{
		OfferedPerSecond: config.Rate, SealedPerSecond: summary.SealedPerSecond, P50Ms: summary.P50Ms, P99Ms: summary.P99Ms,
		SendLagP99Ms: summary.SendLagP99Ms, Counts: summary.Counts, MatchedAppHashCount: p.matchedCount,
		ExecutionShare:        math.Round(1000*executionTime.Seconds()/config.Duration.Seconds()) / 1000,
		MeanBlockTransactions: transactionCount / max(blockCount, 1),
	}, err
}
