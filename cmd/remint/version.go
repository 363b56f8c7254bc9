package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/buildinfo"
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
			}{buildinfo.GetCommit(), protocol.Implemented, protocol.Version})
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "commit: %s\npeer protocol: %d\nrules: %d to %d\nformat: %d\n",
			buildinfo.GetCommit(), protocol.Implemented.PeerProtocol, protocol.Rules1, protocol.Implemented.Rules, protocol.Version)
		return err
	}
	return command
}
