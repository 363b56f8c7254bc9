package main

import (
	"encoding/json"
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/protocol"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the commit and the protocol, rules and format versions", Args: cobra.NoArgs}
	// Nodes of earlier releases run `version --json` on a staged binary.
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(struct {
				Commit string `json:"commit"`
				protocol.Versions
				Format int `json:"format"`
			}{getCommit(), protocol.Implemented, protocol.Version})
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "commit: %s\npeer protocol: %d\nrules: %d to %d\nformat: %d\n",
			getCommit(), protocol.Implemented.PeerProtocol, protocol.Rules1, protocol.Implemented.Rules, protocol.Version)
		return err
	}
	return command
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
