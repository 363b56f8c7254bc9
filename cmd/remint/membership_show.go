package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/ceremony"
)

func newShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show", Args: cobra.NoArgs, Short: "Print the latest epoch, the readiness for upgrades, and the pending proposals with their tallies",
		Long: "The epoch is verified from the genesis file. The counts are one consensus node's. --dir may also be a node's directory.",
	}
	network, isJSON := addConnectionFlags(command), command.Flags().Bool("json", false, "print the epoch's number and the counts as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, output := command.Context(), command.OutOrStdout()
		client, err := openMembershipClient(ctx, network)
		if err != nil {
			return err
		}
		if !*isJSON {
			printCommittee(output, client.Committee)
		}
		report, err := client.FetchReport(ctx)
		if err != nil {
			return err
		} else if *isJSON {
			return json.NewEncoder(output).Encode(map[string]any{
				"epoch": report.Epoch, "reporter": report.Reporter, "upgrades": report.ListUpgrades(), "proposals": append([]membership.Tally{}, report.Proposals...),
				"draw_budget": report.Draws,
			})
		}
		fmt.Fprintf(output, "\nreporter    %s\nconvicted   executors %v, verifiers %v\nproposals   %d\n", report.Reporter,
			slices.Collect(report.ConvictedExecutors.All()), slices.Collect(report.ConvictedVerifiers.All()), len(report.Proposals))
		printDraws(output, report.Draws)
		printUpgrades(output, report.ListUpgrades(), protocol.MaxRoleSize)
		for _, tally := range report.Proposals {
			fmt.Fprintln(output, "\nproposal   ", tally.ID)
			if err := printPendingProposal(ctx, output, client, report, tally.ID); err != nil {
				fmt.Fprintln(output, "refused    ", err)
			}
			printTally(output, &tally)
		}
		return nil
	}
	return command
}

// openMembershipClient takes the epoch from a node's directory if network names one, and otherwise from the gateways.
func openMembershipClient(ctx context.Context, network *connection) (*membership.Client, error) {
	node, err := nodedir.Load(network.directory)
	if network.directory == "" || errors.Is(err, fs.ErrNotExist) {
		committee, err := network.fetchCommittee(ctx)
		if err != nil {
			return nil, err
		}
		return membership.NewClient(committee), nil
	} else if err != nil {
		return nil, err
	}
	client, _, err := ceremony.OpenLocalClient(node)
	return client, err
}

func printCommittee(output io.Writer, committee *protocol.Committee) {
	fmt.Fprintf(output, "epoch %d, above height %d\n", committee.Epoch, committee.GetBaseHeight())
	for role := range peer.Gateway {
		for index, member := range committee.GetMembers(role) {
			printMember(output, peer.ID{Role: role, Index: index}.String(), member)
		}
	}
	printOperatorShares(output, committee.GetMembers)
	printParameters(output, committee.Parameters, committee.Parameters)
	printPayoutAccounts(output, committee.PayoutAccounts)
}

func printMember(output io.Writer, label string, member protocol.Member) {
	fmt.Fprintf(output, "%-22s %s %q %q%s\n", label, member.NodeKey, member.Address, member.Site, formatOperator(member.OperatorInfo))
}

// printPendingProposal returns the reason why the proposal with id cannot take effect, if there is one.
func printPendingProposal(ctx context.Context, output io.Writer, client *membership.Client, report *membership.Report, id protocol.Hash) error {
	proposal, change, err := ceremony.FetchProposal(ctx, client, id)
	if err != nil {
		return err
	}
	printChange(output, client.Committee, change, proposal.Reshares)
	_, err = ceremony.CheckProposal(proposal, client.Committee, report.GetChainState())
	return errors.Join(err, report.CheckReadiness(change))
}

func printChange(output io.Writer, committee *protocol.Committee, change *protocol.Change, reshares bool) {
	fmt.Fprintf(output, "genesis     %s\nepoch       %d, with clusters of at least %d\nresharing   %t\n", change.GenesisHash, change.Epoch, change.ClusterSize, reshares)
	for role := range peer.Gateway {
		for index, member := range committee.GetMembers(role) {
			if slices.Contains(change.Leaving, member.NodeKey) {
				printMember(output, "leaves "+peer.ID{Role: role, Index: index}.String(), member)
			}
		}
	}
	for _, entry := range change.Entries {
		if id, isMember := committee.FindMember(entry.NodeKey); isMember {
			printMember(output, "moves "+id.String(), entry.Member)
		} else {
			printMember(output, "joins "+entry.Role.String(), entry.Member)
		}
	}
	if change.PeerProtocol != 0 {
		fmt.Fprintf(output, "%-22s %d, CHANGED\n", "peer_protocol", change.PeerProtocol)
	}
	if change.DrawBudget != 0 {
		fmt.Fprintf(output, "%-22s %d, RENEWED\n", "draw_budget", change.DrawBudget)
	}
	if change.Parameters != nil {
		printParameters(output, *change.Parameters, committee.Parameters)
	}
	printPayoutAccounts(output, change.PayoutAccounts)
}

// printDraws prints nothing if draws is nil.
func printDraws(output io.Writer, draws *membership.DrawStatus) {
	if draws != nil {
		fmt.Fprintln(output, "draws      ", draws)
	}
}

func printTally(output io.Writer, tally *membership.Tally) {
	printCount(output, "approvals", tally.Approvals, protocol.MaxRoleSize)
	if tally.Deals != nil && tally.Confirmations != nil {
		printCount(output, "deals", *tally.Deals, protocol.MaxRoleSize)
		printCount(output, "new shares", *tally.Confirmations, protocol.MaxRoleSize)
		if tally.Deals.IsEnough() && !tally.Confirmations.IsEnough() {
			fmt.Fprintln(output, "            a joining node is listed by its address, and must run `remint node` with a binary for its epoch")
			fmt.Fprintln(output,
				"            if a missing member is down and cannot be started, approve again with --absent NAME")
		}
	}
	if tally.Copies != nil {
		printCount(output, "copies", *tally.Copies, protocol.MaxRoleSize)
	}
	if tally.Delay != "" {
		fmt.Fprintln(output, "delayed    ", escapeText(strings.ReplaceAll(tally.Delay, "\n", "; ")))
	}
}

// printCount prints count with at most maxNames of its missing nodes.
func printCount(output io.Writer, label string, count membership.Count, maxNames int) {
	fmt.Fprintf(output, "%-11s %s", label, count)
	if len(count.Missing) > 0 {
		fmt.Fprint(output, "; missing: ", escapeText(strings.Join(count.Missing[:min(len(count.Missing), maxNames)], " ")))
	}
	if len(count.Missing) > maxNames {
		fmt.Fprintf(output, " and %d more", len(count.Missing)-maxNames)
	}
	fmt.Fprintln(output)
}
