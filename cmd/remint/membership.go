package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/nodedir"
	"github.com/remint/remint/internal/tool/ceremony"
)

func newMembershipCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "membership", Short: "Change the nodes, parameters or rules version of a running network",
		Long: "After propose, a change of consensus nodes needs four rounds of contribute and close. Then new\n" +
			"nodes join and start, and a quorum of consensus operators approves. See docs/membership.md.",
	}
	command.AddCommand(newShowCommand(), newRegisterCommand(), newProposeCommand(), newReviewCommand(),
		newReshareCommand(), newCloseResharingCommand(), newJoinEpochCommand(), newApproveCommand())
	return command
}

func addSharedFlag(command *cobra.Command) *string {
	shared := command.Flags().String("shared", "", "the proposal's shared `DIRECTORY`")
	requireFlags(command, "shared")
	return shared
}

// setCommitteeAction is setClientAction for an action that also needs the latest epoch.
func setCommitteeAction(command *cobra.Command, action func(*client.Client, *protocol.Committee) error) {
	setClientAction(command, func(ledger *client.Client) error {
		committee, err := ledger.GetCommittee(command.Context())
		if err != nil {
			return err
		}
		return action(ledger, committee)
	})
}

func newShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Print the latest epoch with its members and parameters, verified from the genesis file", Args: cobra.NoArgs}
	setCommitteeAction(command, func(_ *client.Client, committee *protocol.Committee) error {
		fmt.Fprintf(command.OutOrStdout(), "epoch %d, above height %d\n", committee.Epoch, committee.GetBaseHeight())
		for role := range peer.Gateway {
			for index, member := range committee.GetMembers(role) {
				printMember(command.OutOrStdout(), peer.ID{Role: role, Index: index}.String(), member)
			}
		}
		printParameters(command.OutOrStdout(), committee.Parameters, committee.Parameters)
		printPayoutAccounts(command.OutOrStdout(), committee.PayoutAccounts)
		return nil
	})
	return command
}

func printMember(output io.Writer, label string, member protocol.Member) {
	fmt.Fprintf(output, "%-22s %s %q %q\n", label, member.NodeKey, member.Address, member.Site)
}

func newRegisterCommand() *cobra.Command {
	command := &cobra.Command{Use: "register --dir DIRECTORY", Short: "Write a member's registration, for a resharing or a new address", Args: cobra.NoArgs}
	path := addDirectoryFlag(command, "the node's directory")
	address := command.Flags().String("address", "", "the new `HOST:PORT` (default: unchanged)")
	site := command.Flags().String("site", "", "the new site `LABEL` (default: unchanged)")
	epoch := command.Flags().Uint64("epoch", 0, "the `EPOCH` that the proposal starts (default: the one after the node's latest)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := nodedir.Load(*path)
		if err != nil {
			return err
		}
		registrationPath, err := ceremony.Register(directory, *address, *site, *epoch)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "publish", registrationPath)
		}
		return err
	}
	return command
}

func newProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "propose --shared DIRECTORY", Args: cobra.NoArgs,
		Short: "Fix the next epoch: the nodes in registrations/ join or move, and --leave and the convicted leave",
	}
	shared := addSharedFlag(command)
	var terms ceremony.ProposalTerms
	leaving := command.Flags().StringSlice("leave", nil, "the `NAME` or node key of a member, as in `show` (repeatable)")
	command.Flags().IntVar(&terms.ClusterSize, "cluster-size", 0, "least collectors in a cluster (default: as in the smallest one)")
	addParameterChangeFlags(command.Flags())
	addPayoutFlag(command.Flags(), &terms.PayoutAccounts)
	setCommitteeAction(command, func(ledger *client.Client, committee *protocol.Committee) error {
		status, err := ledger.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if terms.Parameters, err = applyParameterFlags(command.Flags(), committee.Parameters); err != nil {
			return err
		}
		terms.ConvictedExecutors, terms.ConvictedVerifiers = status.ConvictedExecutors, status.ConvictedVerifiers
		for _, name := range *leaving {
			nodeKey, found := findNodeKey(committee, name)
			if !found {
				return fmt.Errorf("leave=%q, expected the name or node key of a member of epoch %d, such as verifier-0", name, committee.Epoch)
			}
			terms.Leaving = append(terms.Leaving, nodeKey)
		}
		proposal, err := ceremony.Propose(*shared, committee, terms)
		if err != nil {
			return err
		}
		return printProposal(command.OutOrStdout(), proposal)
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

func printProposal(output io.Writer, proposal *ceremony.Proposal) error {
	committee, change := proposal.Committee, &proposal.Change
	fmt.Fprintf(output, "proposal    %s\ngenesis     %s\nepoch       %d, with clusters of at least %d\n", proposal.ID, committee.GenesisHash, change.Epoch, change.ClusterSize)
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
	if change.Parameters != nil {
		printParameters(output, *change.Parameters, committee.Parameters)
	}
	printPayoutAccounts(output, change.PayoutAccounts)
	if proposal.ApprovalErr != nil {
		fmt.Fprintf(output, "warning     approve refuses this proposal: %s\n", proposal.ApprovalErr)
	}
	return printResharing(output, proposal)
}

func printResharing(output io.Writer, proposal *ceremony.Proposal) error {
	if !proposal.IsFinished() {
		fmt.Fprintf(output, "open round  %s\n", proposal.Session.Round())
		return nil
	}
	changeData, err := proposal.EncodeChange()
	if err == nil {
		fmt.Fprintf(output, "change      %s, ready for join and approve\n", protocol.MakeEndDecision(changeData).ChangeID)
	}
	return err
}

func newReviewCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify --shared DIRECTORY", Short: "Check and print a proposal", Args: cobra.NoArgs}
	shared := addSharedFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		proposal, err := ceremony.OpenProposal(*shared)
		if err != nil {
			return err
		}
		return printProposal(command.OutOrStdout(), proposal)
	}
	return command
}

// newProposalCommand returns a command that runs action on a node's directory and the proposal that its
// operator names by ID, and prints the result.
func newProposalCommand(name, description string, action func(*ceremony.Proposal, *nodedir.Directory) (string, error)) *cobra.Command {
	command := &cobra.Command{Use: name + " --shared DIRECTORY --proposal ID --dir DIRECTORY", Short: description, Args: cobra.NoArgs}
	shared, path := addSharedFlag(command), addDirectoryFlag(command, "the node's directory")
	expectedID := command.Flags().String("proposal", "", "the `ID` of the proposal that the operator has accepted")
	requireFlags(command, "proposal")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := nodedir.Load(*path)
		if err != nil {
			return err
		}
		proposal, err := ceremony.OpenProposal(*shared)
		if err != nil {
			return err
		}
		if proposal.ID.String() != *expectedID {
			return fmt.Errorf("%s holds proposal %s, expected %s", *shared, proposal.ID, *expectedID)
		}
		result, err := action(proposal, directory)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), result)
		}
		return err
	}
	return command
}

func newReshareCommand() *cobra.Command {
	return newProposalCommand("contribute", "Publish a consensus node's message for the open round of the resharing",
		func(proposal *ceremony.Proposal, directory *nodedir.Directory) (string, error) {
			path, err := proposal.Contribute(directory)
			if path == "" {
				return "this node sends nothing in the open round", err
			}
			return "published " + path, err
		})
}

func newCloseResharingCommand() *cobra.Command {
	command := &cobra.Command{Use: "close --shared DIRECTORY", Short: "Close the open round of the resharing", Args: cobra.NoArgs}
	shared, allowsAbsent := addSharedFlag(command), addAllowAbsentFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		proposal, err := ceremony.OpenProposal(*shared)
		if err != nil {
			return err
		}
		if proposal.IsFinished() {
			return errors.New("the proposal has no open round")
		}
		if err := closeRound(command.OutOrStdout(), &proposal.Rounds, *allowsAbsent, proposal.CloseRound); err != nil {
			return err
		}
		return printResharing(command.OutOrStdout(), proposal)
	}
	return command
}

func newJoinEpochCommand() *cobra.Command {
	var accountsPath string
	command := newProposalCommand("join", "Install the genesis, epochs and key share that a node needs in the next epoch",
		func(proposal *ceremony.Proposal, directory *nodedir.Directory) (string, error) {
			return "joined; start with: remint node --dir " + directory.Path, proposal.Join(directory, accountsPath)
		})
	command.Flags().StringVar(&accountsPath, "accounts", "", "the accounts.bin `FILE` of the launch, for a new executor or gateway")
	return command
}

func newApproveCommand() *cobra.Command {
	return newProposalCommand("approve", "Make a consensus node sign the change; a quorum of signatures ends the epoch",
		func(proposal *ceremony.Proposal, directory *nodedir.Directory) (string, error) {
			return "approved; the running node votes within a second", proposal.Approve(directory)
		})
}
