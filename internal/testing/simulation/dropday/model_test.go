//go:build byzantine && fakecrypto

package dropday

import (
	"flag"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/topology"
)

var (
	flagConfig     Config
	printsCounters = flag.Bool("counters", false, "print all counters and gauges")
	sitesPath      = flag.String("sites", "", "a file like those in bench/sites (default: three sites 80 ms apart)")
	printsLogs     = flag.Bool("log", false, "print the logs of all nodes")
)

func init() {
	flag.Uint64Var(&flagConfig.Seed, "seed", 1, "seed of the machines, faults and load")
	flag.StringVar(&flagConfig.Network, "network", "", "A, C, E, H, R, W or small")
	flag.IntVar(&flagConfig.VerifierCount, "verifiers", 0, "number of verifiers (default: that of the network)")
	flag.Float64Var(&flagConfig.Noise.FastShare, "fast-share", 0, "use noisy machines, with this share twice as fast")
	flag.Float64Var(&flagConfig.Noise.VerifierSpeed, "verifier-speed", 0, "use noisy machines, with verifiers this fast")
	flag.Float64Var(&flagConfig.Noise.ExecutorSpeed, "executor-speed", 0, "use noisy machines, with executors this fast")
	flag.IntVar(&flagConfig.Work, "work", 0, "iterations of the contract (default: those of the network)")
	flag.Float64Var(&flagConfig.LinkBitsPerSecond, "link", 0, "bits per second of each machine (default: 2.9e9)")
	flag.TextVar(&flagConfig.Labeling, "site-labels", topology.TrueLabels, "true, none, wrong or unique")
	flag.Float64Var(&flagConfig.PacketLossRate, "loss", 0, "share of the packets that are lost")
	flag.StringVar(
		&flagConfig.Scenario, "scenario", "healthy", "healthy, slow (a changing tenth at quarter speed), slowdown (one tenth, once), "+
			"outage (a quarter is silent and returns), leader-outage (with the leader), region (one site is cut off), pauses (one machine each second), "+
			"stall (all consensus nodes pause) or epoch (a change among the same members)",
	)
	flag.StringVar(&flagConfig.Byzantine, "byzantine", "", "ROLE:BEHAVIOR[@DELAY]:COUNT,..., with DELAY counted from the step")
	flag.BoolVar(&flagConfig.FaultsOnlyVerifiers, "only-verifiers", false, "limit the slow and outage scenarios to verifier machines")
	flag.IntVar(&flagConfig.Rate, "rate", 25_000, "transactions per second")
	flag.IntVar(&flagConfig.CopyCount, "copies", 1, "gateways that get each transaction")
	flag.IntVar(&flagConfig.MaxCopyCount, "max-copies", 0, "from the step on, a random number of gateways from -copies to this")
	flag.BoolVar(&flagConfig.IsSponsored, "sponsored", false, "let one account pay every fee")
	flag.DurationVar(&flagConfig.Warmup, "warmup", defaultWarmup, "virtual time of the light load")
	flag.DurationVar(&flagConfig.Duration, "duration", 15*time.Second, "virtual time of the full load")
	flag.DurationVar(&flagConfig.FaultPeriod, "period", 6*time.Second, "time for which machines stay slow or silent")
}

// TestModel is the entry point of run.sh, because the signature double exists only in tests.
func TestModel(t *testing.T) {
	if flagConfig.Network == "" {
		t.Skip("-network is not set")
	}
	if *printsLogs {
		flagConfig.Logger = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	if *sitesPath != "" {
		var err error
		flagConfig.Sites, err = topology.Read(*sitesPath)
		require.NoError(t, err)
	}
	enableTrace(t, &flagConfig)
	report, err := Run(flagConfig)
	require.NoError(t, err)
	require.NoError(t, report.Write(os.Stdout, *printsCounters))
}
