package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/remint/remint/internal/assembly/launch"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/logqueue"
	"github.com/remint/remint/internal/runtime/upgrade"
)

// newNodeFlags returns the flags of `remint node` that the network commands pass on to each node.
func newNodeFlags(options *launch.Options) *pflag.FlagSet {
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	flags.BoolVar(&options.Profiling, "pprof", false, "serve /debug/pprof/ on the monitor address, to loopback clients")
	flags.TextVar(&options.LogLevel, "log-level", options.LogLevel, "debug, info, warn or error")
	flags.BoolVar(&options.LogJSON, "log-json", false, "log one JSON object per line")
	flags.StringVar(&options.TraceDirectory, "trace-dir", "", "record the stages of each height in a file in this `DIRECTORY`, for remint trace")
	addEmulationFlags(flags)
	flags.Uint32Var(&options.StateCacheMebibytes, "state-cache-mib", 0, "the state cache of an executor or a gateway, unless config.json sets it (default: by the available memory)")
	return flags
}

func newNodeCommand() *cobra.Command {
	command := newLaunchCommand("node", "Run one node of any role", func(peer.Role) bool { return true })
	command.Long = nodeHelp
	return command
}

func newWorkerCommand() *cobra.Command {
	return newLaunchCommand("worker", "Run one worker of an executor", func(role peer.Role) bool { return role == peer.Worker })
}

func newLaunchCommand(name, description string, acceptsRole func(peer.Role) bool) *cobra.Command {
	command := &cobra.Command{Use: name + " --dir DIRECTORY", Short: description, Args: cobra.NoArgs}
	path := addDirectoryFlag(command, "the node's directory, with config.json and keys.json")
	options := launch.Options{Start: roles.Start}
	command.Flags().AddFlagSet(newNodeFlags(&options))
	if acceptsRole(peer.Consensus) {
		const usage = "after more than f consensus nodes lost their data, rely on the executors and on the `COUNT` " +
			"nodes that kept theirs (read docs/operations.md first)"
		command.Flags().Func("intact-nodes", usage, func(text string) error {
			count, err := strconv.Atoi(text)
			options.IntactNodeCount = &count
			return err
		})
		const epochUsage = "with --intact-nodes, recover no earlier epoch than `EPOCH`, the latest that the network has reached"
		command.Flags().Func("latest-epoch", epochUsage, func(text string) error {
			epoch, err := strconv.ParseUint(text, 10, 64)
			options.LatestEpoch = &epoch
			return err
		})
	}
	addBehaviorFlag(command, &options)
	scratchPath := command.Flags().String(upgrade.TrialFlag, "",
		"only test whether this binary can run the node, using the empty scratch `DIRECTORY`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		command.SetErr(logqueue.Stderr) // A stalled reader of the log must not prevent the exit.
		isTrial := command.Flags().Changed(upgrade.TrialFlag)
		if !isTrial {
			err := upgrade.ExecuteActive(command.Context(), *path)
			if err != nil {
				return err
			}
		}
		directory, err := nodedir.Load(*path)
		if err != nil {
			return err
		}
		if !acceptsRole(directory.Config.Role) {
			return fmt.Errorf("%s is the directory of a %s: run it with `remint node`", *path, directory.Config.Role)
		}
		if options.IntactNodeCount != nil && directory.Config.Role != peer.Consensus {
			return fmt.Errorf("--intact-nodes is for consensus nodes, but %s is the directory of a %s", *path, directory.Config.Role)
		}
		if options.LatestEpoch != nil && options.IntactNodeCount == nil {
			return errors.New("--latest-epoch requires --intact-nodes")
		}
		options.EmulatedSites, err = readEmulatedSites(command.Flags())
		if err != nil {
			return err
		}
		if !isTrial {
			launch.ApplyTimerSlack(command.Context(), directory.Config.Role)
			return launch.Run(command.Context(), directory, options)
		}
		if directory.Config.Role == peer.Consensus {
			if err := upgrade.RecordUptime(directory.Path); err != nil {
				command.PrintErrln("a switch to this binary will count as a restart:", err)
			}
		}
		err = launch.RunTrial(command.Context(), directory, *scratchPath, options)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), upgrade.TrialPassed)
		}
		return err
	}
	return command
}
