// Command cometbench is the baseline in which every CometBFT validator executes every transaction
// with Remint's contract, parallel execution and state trie. See README.md.
package main

import (
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/tool/load"
)

// gcPercent spends memory, which a validator has in excess, to keep its cores on the contract.
const gcPercent = 400

func main() {
	debug.SetGCPercent(gcPercent)
	root := &cobra.Command{Use: "cometbench", Short: "Benchmark Remint's contract on CometBFT", SilenceUsage: true}
	root.AddCommand(newGenerateCommand(), newNodeCommand(), newLoadCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newGenerateCommand() *cobra.Command {
	var outputDirectory string
	var spec networkSpec
	command := &cobra.Command{
		Use: "generate", Short: "Write the data directories node0, node1, ... of a network", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return generateNetwork(outputDirectory, spec) },
	}
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "output", "cometbft-network", "parent of the data directories")
	flags.StringSliceVar(&spec.Validators, "validators", nil, "HOST:PORT of each validator, which also uses PORT+1")
	flags.Uint64Var(&spec.AccountCount, "accounts", 6_000_000, "number of genesis accounts")
	flags.Uint64Var(&spec.Work, "work", protocol.GetDefaultParameters().Work, "SHA-256 iterations of each transaction")
	flags.Int64Var(&spec.MaxBlockTransactions, "block-transactions", 8192, "maximum number of transactions in a block")
	flags.BoolVar(&spec.Gossip, "gossip", false, "gossip the mempool, for load that is sent to only some validators")
	return command
}

func newNodeCommand() *cobra.Command {
	var dataDirectory, listenHost string
	command := &cobra.Command{
		Use: "node", Short: "Run one validator", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runNode(command.Context(), dataDirectory, listenHost, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&dataDirectory, "data", ".", "data directory that generate wrote")
	command.Flags().StringVar(&listenHost, "listen-host", "0.0.0.0", "IP address to listen on")
	return command
}

func newLoadCommand() *cobra.Command {
	var validators []string
	var config load.Config
	command := &cobra.Command{
		Use: "load", Short: "Offer open-loop load and print one JSON line", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.WarmupRate = config.Rate
			result, err := runLoad(command.Context(), validators, config)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&validators, "validators", nil, "HOST:PORT, as in generate, of the validators that receive each transaction")
	flags.StringVar(&config.Workload, "workload", "drop", "workload of remint load")
	flags.Float64Var(&config.Rate, "rate", 10_000, "transactions per second")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "measured time after the warm-up")
	flags.DurationVar(&config.Warmup, "warmup", 5*time.Second, "unmeasured time at the same rate")
	flags.DurationVar(&config.Timeout, "timeout", load.DefaultTimeout, "time to wait for outcomes after the last transaction")
	return command
}
