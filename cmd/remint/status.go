package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Print the ordered and sealed heights", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	setClientAction(command, func(ledger *client.Client) error {
		status, err := ledger.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(status)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"gateway     %s (ready: %t)\nordered     height %d, %d transactions\nsealed      height %d, %d transactions, %s ago\n"+
				"state root  %s\nconvicted   executors %v, verifiers %v\ndemoted     verifiers %v\n",
			status.Gateway, status.IsReady, status.OrderedHeight, status.OrderedTransactions,
			status.SealedHeight, status.SealedTransactions, ledger.Now().Sub(status.SealedTime).Round(time.Millisecond),
			status.StateRoot, status.ConvictedExecutors, status.ConvictedVerifiers, status.DemotedVerifiers)
		return err
	})
	return command
}
