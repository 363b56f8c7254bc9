package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/transport"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the commit and the protocol, rules and format versions", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "commit: %s\npeer protocol: %d\nrules: %d to %d\nformat: %d\n",
				getCommit(), transport.ProtocolVersion, protocol.Rules1, protocol.LatestRules, protocol.Version)
			return err
		},
	}
}

// getCommit returns "unknown" for a binary that was built outside a Git checkout.
func getCommit() string {
	commit, suffix := "unknown", ""
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				suffix = " (modified)"
			}
		}
	}
	return commit + suffix
}
