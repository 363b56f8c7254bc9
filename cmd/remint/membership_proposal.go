package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/ceremony"
)

// setApproverAction adds --dir to command, and makes it run action for the consensus node there.
func setApproverAction(command *cobra.Command, action func(*ceremony.Approver) error) {
	path := addDirectoryFlag(command, "the consensus node's directory")
	command.Args, command.RunE = cobra.NoArgs, func(*cobra.Command, []string) error {
		approver, err := ceremony.OpenApprover(*path)
		if err != nil {
			return err
		}
		return action(approver)
	}
}

func newProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "propose --dir DIRECTORY", Short: "Publish and approve a change, in which the convicted nodes leave too", Long: membershipProposeHelp,
	}
	var terms ceremony.ProposalTerms
	flags := command.Flags()
	leavingNames := flags.StringSlice("leave", nil, "the `NAME` or node key of a member, as in show (repeatable)")
	registrationPaths := flags.StringArray("registration", nil, "the registration `FILE` of a node that joins or moves (repeatable)")
	flags.IntVar(&terms.ClusterSize, "cluster-size", 0, "least collectors in a cluster (default: the smallest one, or all that remain)")
	flags.BoolVar(&terms.Reshares, "reshare", false, "give the consensus nodes new key shares, even if none joins or leaves")
	flags.Uint64Var(&terms.PeerProtocol, "peer-protocol", 0, "the peer protocol `VERSION` of the staged binaries (default: unchanged)")
	renewsDraws := flags.Bool("renew-draws", false, "grant a new budget for the draws that voids supersede")
	addParameterChangeFlags(flags)
	addPayoutFlag(flags, &terms.PayoutAccounts)
	approval := addApprovalFlags(command)
	setApproverAction(command, func(approver *ceremony.Approver) (err error) {
		committee := approver.Committee
		if terms.Parameters, err = applyParameterFlags(flags, committee.Parameters); err != nil {
			return err
		}
		err = ceremony.DeriveSupply(committee, terms.Parameters, approval.state.accountsPath)
		if err != nil {
			return err
		}
		for _, name := range *leavingNames {
			nodeKey, found := findNodeKey(committee, name)
			if !found {
				return fmt.Errorf("leave=%q, expected the name or node key of a member of epoch %d, such as verifier-0", name, committee.Epoch)
			}
			terms.Leaving = append(terms.Leaving, nodeKey)
		}
		for _, path := range *registrationPaths {
			registration, err := ceremony.ReadRegistration(path)
			if err != nil {
				return err
			}
			terms.Registrations = append(terms.Registrations, registration)
		}
		report, err := approver.FetchReport(command.Context())
		if err != nil {
			return err
		}
		if err := report.CheckReadiness(&terms.Change); err != nil {
			return err
		}
		if *renewsDraws {
			terms.DrawBudget = report.GetChainState().Draws.Number + 1
		}
		proposal, err := ceremony.MakeProposal(committee, report.GetChainState(), terms)
		if err != nil {
			return err
		}
		return approveProposal(command, approver, proposal, report, approval)
	})
	return command
}

func findNodeKey(committee *protocol.Committee, name string) (nodeKey eddsa.PublicKey, found bool) {
	for role := range peer.Gateway {
		for index, member := range committee.GetMembers(role) {
			if name == member.NodeKey.String() || name == (peer.ID{Role: role, Index: index}).String() {
				return member.NodeKey, true
			}
		}
	}
	return nodeKey, false
}

// approveProposal checks proposal against report and the state, approves it, and prints it with its tally.
func approveProposal(
	command *cobra.Command, approver *ceremony.Approver, proposal *membership.Proposal, report *membership.Report,
	flags *approvalFlags,
) error {
	change, err := ceremony.CheckProposal(proposal, approver.Committee, report.GetChainState())
	if err != nil {
		return err
	}
	err = flags.state.checkChange(command.Context(), approver, change)
	if err != nil {
		return err
	}
	absent, err := flags.findAbsentKeys(approver.Committee, change)
	if err != nil {
		return err
	}
	tally, err := approver.Approve(command.Context(), &membership.Approval{Proposal: *proposal, Absent: absent})
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintln(output, "proposal   ", proposal.ComputeID())
	if printChange(output, approver.Committee, change, proposal.Reshares); tally != nil {
		printTally(output, tally)
	} else {
		fmt.Fprintf(output, "the approval is stored, but the node does not run in epoch %d\n", approver.Committee.Epoch)
	}
	return nil
}

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{Use: "approve --dir DIRECTORY --proposal ID", Short: "Approve a proposal instead of any other; a quorum of approvals ends the epoch"}
	path, idText := addDirectoryFlag(command, "the consensus node's directory"), command.Flags().String("proposal", "", "the `ID` of the proposal that the operator has read in show")
	requireFlags(command, "proposal")
	approval := addApprovalFlags(command)
	command.Args, command.RunE = cobra.NoArgs, func(*cobra.Command, []string) error {
		var id protocol.Hash
		if err := id.UnmarshalText([]byte(*idText)); err != nil {
			return fmt.Errorf("--proposal: %w", err)
		}
		err := approvePendingProposal(command, *path, approval, id)
		if err != nil && ceremony.HasTakenEffect(*path, id) {
			_, err = fmt.Fprintln(command.OutOrStdout(), "the proposal has already taken effect")
		}
		return err
	}
	return command
}

func approvePendingProposal(command *cobra.Command, path string, flags *approvalFlags, id protocol.Hash) error {
	approver, err := ceremony.OpenApprover(path)
	if err != nil {
		return err
	}
	proposal, _, err := ceremony.FetchProposal(command.Context(), approver.Client, id)
	if err != nil {
		return err
	}
	report, err := approver.FetchReport(command.Context())
	if err != nil {
		return err
	}
	return approveProposal(command, approver, proposal, report, flags)
}

func newWithdrawCommand() *cobra.Command {
	command := &cobra.Command{Use: "withdraw --dir DIRECTORY", Short: "Take back an approval, before the proposal has a quorum"}
	setApproverAction(command, (*ceremony.Approver).Withdraw)
	return command
}
