package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/tool/benchmark"
	"github.com/remint/remint/internal/tool/devnet"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "bench --hosts FILE --dir DIRECTORY --results DIRECTORY SCENARIO...", Args: cobra.MinimumNArgs(1),
		Short: "Run scenarios of load and faults on a network, audit it and write the raw results",
		Long: "A scenario is NAME[,FLAG=VALUE...], with flags of remint load. The names are " + strings.Join(benchmark.ListScenarioNames(), ", ") + ".\n" +
			"Without --host, the whole network runs on this machine, and is generated if the directory has none. On several\n" +
			"machines, copy a generated directory to each and run this command there, with its --host and one --start-at.\n" +
			"A line of the hosts file without nodes is a load generator.",
		Example: "  remint bench --hosts hosts --dir net --results out --rate 2000 --duration 60s step copies slow outage,duration=100s",
	}
	config, flags := benchmark.Config{Log: os.Stderr}, command.Flags()
	directory := addDirectoryFlag(command, "the network's directory")
	readSpec, getStartOptions := addHostsFlags(command), addStartFlags(command)
	makeSiteFunc := addLabelFlag(command)
	flags.StringVar(&config.ResultDirectory, "results", "", "the `DIRECTORY` for the results")
	requireFlags(command, "results")
	host := flags.String("host", "", "this machine's `ADDRESS` in the hosts file")
	startUnixTime := flags.Int64("start-at", 0, "the `UNIX_TIME` in seconds by which all machines will be ready")
	command.MarkFlagsRequiredTogether("host", "start-at")
	executable := flags.String("executable", "", "the remint binary to measure (default: this one)")
	flags.Uint64Var(&config.Rate, "rate", 25_000, "transactions per second")
	flags.Uint64Var(&config.WarmupRate, "warmup-rate", 3000, "transactions per second before the step, at most --rate")
	flags.DurationVar(&config.Warmup, "warmup", 10*time.Second, "whole seconds before the step of each scenario")
	duration := flags.Duration("duration", 300*time.Second, "length of each scenario after the step")
	flags.Uint64Var(&config.Seed, "seed", 1, "selects the machines that fail, and when")
	flags.Float64Var(&config.AuditFraction, "audit-sample", 1, "the `FRACTION` of the heights that the audit executes again")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if fraction := config.AuditFraction; !(fraction > 0 && fraction <= 1) {
			return fmt.Errorf("--audit-sample is %v, expected above 0 and at most 1", fraction)
		}
		spec, err := readSpec()
		for _, text := range arguments {
			scenario, parseErr := benchmark.ParseScenario(text, *duration)
			config.Scenarios, err = append(config.Scenarios, scenario), errors.Join(err, parseErr)
		}
		if err != nil {
			return err
		}
		config.Start, err = getStartOptions(*host)
		if err != nil {
			return err
		}
		if config.Start.Executable = *executable; *executable == "" {
			if config.Start.Executable, err = os.Executable(); err != nil {
				return err
			}
		}
		config.Directory, config.Hosts, config.WarmupRate = *directory, spec.Layout.Hosts, min(config.WarmupRate, config.Rate)
		if *host != "" {
			config.StartTime, err = parseStartTime(*startUnixTime)
			if err != nil {
				return err
			}
		} else if !devnet.IsGenerated(*directory) {
			spec.GetSite, err = makeSiteFunc()
			if err != nil {
				return err
			}
			if err := generateNetwork(command.Context(), *directory, spec); err != nil {
				return err
			}
		}
		return benchmark.Run(command.Context(), config)
	}
	return command
}
