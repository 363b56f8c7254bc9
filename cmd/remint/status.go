package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/assembly/membership"
)

const (
	// statusDetailTimeout keeps status prompt where gateways or consensus nodes are unreachable.
	statusDetailTimeout = 2 * time.Second
	maxStatusNames      = 5
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Print the ordered and sealed heights, any stalled stage, and the readiness for an upgrade", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	setClientAction(command, func(ledger *client.Client) error {
		status, err := ledger.GetStatus(command.Context())
		if err != nil {
			return err
		}
		var upgrades []membership.Readiness
		var draws *membership.DrawStatus
		report, upgradeErr := fetchMembershipReport(command.Context(), ledger)
		if upgradeErr == nil {
			upgrades, draws = report.ListUpgrades(), report.Draws
		}
		diagnosis, diagnosisErr := fetchDiagnosis(command.Context(), ledger, status.Gateway)
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(struct {
				*client.NetworkStatus
				Upgrades     []membership.Readiness `json:"upgrades"`
				Stalls       []client.Stall         `json:"stalls"`
				Absent       []client.MissingNode   `json:"absent"`
				OutsideSeals []client.OutsideSeal   `json:"outside_seals,omitempty"`
				Draws        *membership.DrawStatus `json:"draw_budget,omitempty"`
			}{status, upgrades, diagnosis.Stalls, diagnosis.Absent, diagnosis.OutsideSeals, draws})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"gateway     %s (ready: %t)\nordered     height %d, %d operations\nsealed      height %d, %d operations, %s ago\n"+
				"state root  %s\nconvicted   executors %v, verifiers %v\ndemoted     verifiers %v\n",
			status.Gateway, status.IsReady, status.OrderedHeight, status.OrderedTransactions,
			status.SealedHeight, status.SealedTransactions, ledger.Now().Sub(status.SealedTime).Round(time.Millisecond),
			status.StateRoot, status.ConvictedExecutors, status.ConvictedVerifiers, status.DemotedVerifiers)
		printDraws(command.OutOrStdout(), draws)
		printDiagnosis(command.OutOrStdout(), diagnosis, diagnosisErr)
		if printUpgrades(command.OutOrStdout(), upgrades, maxStatusNames); upgradeErr != nil {
			fmt.Fprintln(command.OutOrStdout(), "upgrade     unknown:", upgradeErr)
		}
		return err
	})
	return command
}

func fetchMembershipReport(ctx context.Context, ledger *client.Client) (*membership.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, statusDetailTimeout)
	defer cancel()
	committee, err := ledger.GetCommittee(ctx)
	if err != nil {
		return nil, err
	}
	return membership.NewClient(committee).FetchReport(ctx)
}
