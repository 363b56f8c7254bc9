package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/remint/remint/internal/tool/load"
)

// loadGCPercent trades the generator's memory for fewer collections, which would add to the waits.
const loadGCPercent = 400

// loadOptions holds the flags of the load command.
type loadOptions struct {
	connection                             *connection
	config                                 load.Config
	tracePath, historyPath, reportPath     string
	startUnixTime                          int64
	isPlayerMode, isHTTP1, retriesOverload bool
	output                                 summaryFormat
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "load (--trace FILE | --workload NAME --rate R)", Short: "Offer open-loop load and verify every receipt and read", Args: cobra.NoArgs,
		Example: "  remint load --dir net --workload drop --rate 1000 --duration 30s\n" +
			"  remint load --dir net --trace trace.jsonl --history history.jsonl --json\n" +
			"  remint load --dir net --workload drop --warmup 30s --warmup-rate 3000 --rate 25000 --duration 300s \\\n" +
			"      --shard 0/3 --start-at 1800000000 --report 0.json",
	}
	options := loadOptions{connection: addConnectionFlags(command)}
	flags, config := command.Flags(), &options.config
	flags.StringVar(&options.tracePath, "trace", "", "a JSON Lines `FILE` of transactions and reads, sorted by at_ms")
	flags.StringVar(&config.Workload, "workload", "", "a built-in workload's `NAME`: "+strings.Join(load.GetWorkloadNames(), ", "))
	flags.Float64Var(&config.Rate, "rate", 1000, "transactions per second, over all shards")
	flags.Float64Var(&config.ReadRate, "read-rate", 0, "reads per second, over all shards")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "length of the workload after the warm-up")
	flags.DurationVar(&config.Warmup, "warmup", 0, "leading whole seconds that the summary omits")
	flags.Float64Var(&config.WarmupRate, "warmup-rate", 0, "transactions per second during the warm-up (default: --rate)")
	flags.IntVar(&config.CopyCount, "copies", 1, "submissions of each transaction of the workload")
	flags.IntVar(&config.MaxCopyCount, "max-copies", 0, "after the warm-up, submit each transaction a random number of times from --copies to this")
	flags.BoolVar(&options.isPlayerMode, "players", false, "send each transaction on a new connection, in one request without retries")
	flags.BoolVar(&options.isHTTP1, "http1", false, "make --players use HTTP/1.1 instead of HTTP/2 over TLS")
	flags.BoolVar(&options.retriesOverload, "retry-overloaded", false, "retry overloaded refusals within --timeout, instead of counting them")
	flags.Uint64Var(&config.Seed, "seed", 0, "selects the workload's drops and hot keys (default: from the start time)")
	flags.Var(&config.Shard, "shard", "send every N-th event, from index I, to share one schedule among N machines")
	flags.Int64Var(&options.startUnixTime, "start-at", 0, "the `UNIX_TIME` in seconds at which the schedule starts (default: now)")
	flags.DurationVar(&config.Timeout, "timeout", load.DefaultTimeout, "time after which an event counts as unanswered")
	flags.StringVar(&options.historyPath, "history", "", "write the result of every event to `FILE`")
	flags.StringVar(&options.reportPath, "report", "", "write the histograms of every second to `FILE`, for load merge")
	flags.BoolVar(&options.output.hasTimeline, "timeline", false, "also print every second")
	flags.BoolVar(&options.output.isJSON, "json", false, "print the summary as one line of JSON")
	command.MarkFlagsOneRequired("trace", "workload")
	command.MarkFlagsMutuallyExclusive("players", "retry-overloaded")
	for _, name := range []string{"workload", "rate", "read-rate", "duration", "warmup-rate", "copies", "max-copies", "seed"} {
		command.MarkFlagsMutuallyExclusive("trace", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error { return options.runLoad(command) }
	command.AddCommand(newMergeCommand())
	return command
}

func (o *loadOptions) runLoad(command *cobra.Command) (err error) {
	if err := refuseZeroFlags(command.Flags(), "copies", "max-copies", "timeout", "start-at"); err != nil {
		return err
	}
	if o.historyPath != "" && filepath.Clean(o.historyPath) == filepath.Clean(o.reportPath) {
		return fmt.Errorf("--history and --report are both %s, expected different files", o.historyPath)
	}
	if o.isHTTP1 && !o.isPlayerMode {
		return errors.New("--http1 needs --players")
	}
	config := o.config
	if !command.Flags().Changed("warmup-rate") {
		config.WarmupRate = config.Rate
	} else if !command.Flags().Changed("warmup") {
		return errors.New("--warmup-rate needs --warmup")
	}
	if o.startUnixTime != 0 {
		startTime, err := parseStartTime(o.startUnixTime)
		if err != nil {
			return err
		}
		config.StartTime = startTime
	}
	config.Progress = getProgressOutput()
	if o.tracePath != "" {
		trace, err := openTrace(o.tracePath)
		if err != nil {
			return err
		}
		defer trace.Close()
		config.Trace = trace
	}
	if err := config.Validate(); err != nil {
		return err
	}
	o.connection.config.RandomNonces = o.isPlayerMode
	if o.connection.config.OverloadTimeout = -1; o.retriesOverload {
		o.connection.config.OverloadTimeout = config.Timeout
	}
	if config.Client, err = o.connection.openClient(); err != nil {
		return err
	}
	defer config.Client.Close()
	if o.isPlayerMode {
		config.Players = load.NewPlayers(config.Client, o.connection.config, o.isHTTP1)
		defer printFirstFailure(command, config.Players)
	}
	for writer, path := range map[*io.Writer]string{&config.History: o.historyPath, &config.Report: o.reportPath} {
		if path == "" {
			continue
		}
		file, createErr := o.createOutput(path)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		*writer = file
	}
	debug.SetGCPercent(loadGCPercent)
	summary, err := load.Run(command.Context(), config)
	if err != nil && summary.TransactionCount+summary.ReadCount == 0 {
		return err
	}
	return errors.Join(err, o.output.printSummary(command.OutOrStdout(), summary))
}

func printFirstFailure(command *cobra.Command, players *load.Players) {
	if failure := players.GetFirstFailure(); failure != nil {
		command.PrintErrln("first failed request:", failure)
	}
}

// openTrace opens the trace at path, and checks its start if it is a regular file and not a pipe.
func openTrace(path string) (*os.File, error) {
	trace, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--trace: %w", err)
	}
	info, err := trace.Stat()
	if err == nil && info.Mode().IsRegular() {
		err = load.CheckTrace(io.NewSectionReader(trace, 0, info.Size()))
	}
	if err != nil {
		return nil, errors.Join(err, trace.Close())
	}
	return trace, nil
}

// getProgressOutput returns standard error if it is a terminal, and otherwise nil.
func getProgressOutput() io.Writer {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return nil
	}
	return os.Stderr
}

// createOutput creates or truncates the file at path, unless it is the trace.
func (o *loadOptions) createOutput(path string) (*os.File, error) {
	trace, traceErr := os.Stat(o.tracePath)
	if existing, err := os.Stat(path); err == nil && traceErr == nil && os.SameFile(existing, trace) {
		return nil, fmt.Errorf("output file %s is the trace, expected a different file", path)
	}
	return os.Create(path)
}

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "merge REPORT_FILE...", Short: "Print the summary and timeline of the reports of one or more shards", Args: cobra.MinimumNArgs(1),
	}
	var format summaryFormat
	command.Flags().BoolVar(&format.hasTimeline, "timeline", true, "also print every second")
	command.Flags().BoolVar(&format.isJSON, "json", false, "print one line of JSON")
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		reports := make([]*load.Report, len(paths))
		for index, path := range paths {
			if reports[index], err = load.ReadReport(path); err != nil {
				return err
			}
		}
		summary, err := load.Summarize(reports[0], reports[1:]...)
		if err != nil {
			return err
		}
		return format.printSummary(command.OutOrStdout(), summary)
	}
	return command
}

type summaryFormat struct{ isJSON, hasTimeline bool }

func (f summaryFormat) printSummary(output io.Writer, summary load.Summary) error {
	if !f.hasTimeline {
		summary.Timeline = nil
	}
	switch {
	case f.isJSON:
		return json.NewEncoder(output).Encode(summary)
	case f.hasTimeline:
		return errors.Join(summary.WriteTimeline(output), summary.WriteText(output))
	}
	return summary.WriteText(output)
}
