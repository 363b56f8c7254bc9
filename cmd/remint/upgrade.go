package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/upgrade"
)

func newStageCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "stage --binary FILE --dir DIRECTORY", Args: cobra.NoArgs,
		Short: "Give a node the binary to which it switches when the network activates a later version",
		Long:  stageHelp,
	}
	binaryPath := command.Flags().String("binary", "", "the `FILE` of the next remint binary")
	paths := command.Flags().StringArray("dir", nil, "a node's `DIRECTORY` (repeatable)")
	requireFlags(command, "binary", "dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, path := range *paths {
			if _, err := nodedir.Load(path); err != nil {
				return err
			}
		}
		versions, err := upgrade.StageBinary(command.Context(), *binaryPath, *paths)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "staged a binary with", versions)
		}
		return err
	}
	return command
}

// printUpgrades prints the readiness of each role, with at most maxNames of its missing nodes.
func printUpgrades(output io.Writer, upgrades []membership.Readiness, maxNames int) {
	for _, readiness := range upgrades {
		fmt.Fprintf(output, "upgrade     %s (ready: %t)\n", readiness.Versions, readiness.IsReady)
		for role := range peer.Gateway {
			printCount(output, "  "+role.String(), readiness.Roles[role], maxNames)
		}
	}
}
