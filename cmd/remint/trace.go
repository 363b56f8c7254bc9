package main

import (
	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/tool/timeline"
)

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "trace DIRECTORY...", Args: cobra.MinimumNArgs(1),
		Short:   "Print the time of each stage and the causes of the slowest heights, from the files of --trace-dir",
		Example: "  remint bench --hosts hosts --dir net --results out --trace-dir out/traces step\n  remint trace out",
	}
	var options timeline.Options
	flags := command.Flags()
	flags.Uint64Var(&options.FirstHeight, "from", 0, "the first `HEIGHT` to cover")
	flags.Uint64Var(&options.LastHeight, "to", 0, "the last `HEIGHT` to cover (default: the highest)")
	flags.DurationVar(&options.MaxWait, "max-wait", 0, "a height with a longer wait is late (default: the slowest tenth are)")
	flags.UintVar(&options.DelayCount, "delays", 10, "the `COUNT` of delays to explain in detail")
	height := flags.Uint64("events", 0, "print every event of this `HEIGHT` instead; 0 has the pauses, slow syncs and Nullify votes")
	command.RunE = func(command *cobra.Command, directories []string) error {
		loaded, err := timeline.Load(directories...)
		if err != nil {
			return err
		}
		if flags.Changed("events") {
			return loaded.WriteEvents(command.OutOrStdout(), *height)
		}
		return loaded.WriteReport(command.OutOrStdout(), options)
	}
	return command
}
