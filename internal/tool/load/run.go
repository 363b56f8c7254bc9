package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

const (
	// startDelay lets signing run ahead before the first event is due.
	startDelay = 100 * time.Millisecond
	// maxStartLag is how far in the past Config.StartTime may be.
	maxStartLag = time.Second
)

// Run offers the load that config describes and waits for every answer or timeout. Refusals and
// timeouts are results and not errors. If ctx ends or the trace is invalid, the Summary, history and
// report cover the events that were sent.
func Run(ctx context.Context, config Config) (Summary, error) {
	events, err := prepareSchedule(ctx, &config)
	if err != nil {
		return Summary{}, err
	}
	now := time.Now()
	delay := startDelay
	if !config.StartTime.IsZero() {
		if delay = config.StartTime.Sub(now); delay < -maxStartLag {
			return Summary{}, fmt.Errorf("start-at=%d was %s ago when the setup ended", config.StartTime.Unix(), -delay.Round(time.Millisecond))
		}
	}
	// Adding to now keeps the monotonic clock reading.
	report, runErr := newSender(&config, now.Add(delay)).run(ctx, events)
	if config.Report != nil {
		runErr = errors.Join(runErr, json.NewEncoder(config.Report).Encode(report))
	}
	summary, err := Summarize(report)
	return summary, errors.Join(runErr, err)
}

// prepareSchedule applies the defaults of config, connects, and seals the workload's setup.
func prepareSchedule(ctx context.Context, config *Config) (schedule, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	genesis := config.Client.Genesis()
	if !genesis.Development {
		return nil, errors.New("the genesis has development=false, so the account keys are unknown")
	}
	if _, err := config.Client.GetStatus(ctx); err != nil {
		return nil, err
	}
	rules, err := config.Client.GetRulesVersion(ctx)
	if err != nil {
		return nil, err
	}
	if config.Trace != nil {
		var acceptor *termsAcceptor
		if rules >= protocol.Rules6 {
			acceptor = newTermsAcceptor(ctx, config)
		}
		return readTrace(config.Trace, config.Shard, acceptor), nil
	}
	if config.Seed == 0 {
		if config.Shard.Count > 1 && config.StartTime.IsZero() {
			return nil, fmt.Errorf("shard=%s needs start-at or seed, from which all shards derive the same drops", &config.Shard)
		}
		config.Seed = uint64(cmp.Or(config.StartTime, time.Now()).UnixNano())
	}
	g := newGenerator(config, genesis.AccountCount)
	if g.market.aging, err = market.PlanAging(genesis.AccountCount, genesis.AgedEntryCount); err != nil {
		return nil, err
	}
	if rules == protocol.Rules1 {
		g.maxDropPrice = client.AnyPrice
	}
	if config.Workload == settlementWorkload {
		if err := g.drawRaffle(ctx); err != nil {
			return nil, err
		}
	}
	if config.Workload == packsWorkload {
		if err := submitSetup(ctx, config, g.makeEditions()); err != nil {
			return nil, fmt.Errorf("create the editions of workload %s: %w", config.Workload, err)
		}
	}
	if makeSetup := workloads[config.Workload].makeSetup; makeSetup != nil {
		if err := submitSetup(ctx, config, makeSetup(g)); err != nil {
			return nil, fmt.Errorf("set up workload %s: %w", config.Workload, err)
		}
	}
	return g.generateEvents, nil
}

// submitSetup accepts failed outcomes, because another shard or run may have done the same setup.
func submitSetup(ctx context.Context, config *Config, events []event) error {
	ctx, cancel := context.WithTimeout(ctx, max(config.Timeout, DefaultTimeout))
	defer cancel()
	var group errgroup.Group
	for _, e := range events {
		group.Go(func() error {
			transaction, err := signEvent(config.Client, &e, time.Now())
			if err == nil {
				_, err = config.Client.Submit(ctx, transaction)
			}
			return err
		})
	}
	return group.Wait()
}
