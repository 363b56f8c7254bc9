package main

import (
	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/tool/audit"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export --dir DIRECTORY [--from HEIGHT] [--to HEIGHT]", Args: cobra.NoArgs,
		Short: "Print the verified transactions of the sealed heights, in order, as JSON Lines",
	}
	fromHeight := command.Flags().Uint64("from", 1, "the first `HEIGHT`")
	toHeight := command.Flags().Uint64("to", 0, "the last `HEIGHT` (default: the sealed height)")
	setClientAction(command, func(ledger *client.Client) error {
		if !command.Flags().Changed("to") {
			toHeight = nil
		}
		return audit.Export(command.Context(), ledger, *fromHeight, toHeight, command.OutOrStdout())
	})
	return command
}
