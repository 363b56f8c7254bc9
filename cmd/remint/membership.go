package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/tool/ceremony"
)

func newMembershipCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "membership", Short: "Change the nodes, parameters or versions of a running network",
		Long: "One consensus operator proposes a change, new nodes join, and a quorum of consensus operators approves.\n" +
			"The running nodes do the rest, and show prints their progress. See docs/membership.md.",
	}
	command.AddCommand(newShowCommand(), newRegisterCommand(), newProposeCommand(), newApproveCommand(), newWithdrawCommand(), newJoinEpochCommand())
	return command
}

func newRegisterCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "register --dir DIRECTORY", Args: cobra.NoArgs,
		Short: "Write a member's registration, for a new address, site, operator or contact", Long: membershipRegisterHelp,
	}
	path := addDirectoryFlag(command, "the node's directory")
	address := command.Flags().String("address", "", "the new `HOST:PORT` (default: unchanged)")
	site := command.Flags().String("site", "", "the new site `LABEL` (default: unchanged)")
	var info protocol.OperatorInfo
	addOperatorFlags(command, &info, "unchanged")
	epoch := command.Flags().Uint64("epoch", 0, "the `EPOCH` that the proposal starts (default: the one after the node's latest)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := nodedir.Load(*path)
		if err != nil {
			return err
		}
		registrationPath, err := ceremony.Register(directory, *address, *site, info, *epoch)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "send", registrationPath, "to the operator who proposes the change")
		}
		return err
	}
	return command
}

// newJoinEpochCommand must not take part in a resharing: the members take the confirmation of a new share as the
// evidence that its node runs (journal/joiner-start.md).
func newJoinEpochCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "join --dir DIRECTORY --genesis FILE --gateway URL", Args: cobra.NoArgs,
		Short: "Install the genesis and the epochs in a new node's directory",
	}
	path, network := addDirectoryFlag(command, "the node's directory"), addGatewayFlags(command)
	requireFlags(command, "genesis", "gateway")
	accountsPath := command.Flags().String("accounts", "", "the accounts.bin `FILE` of the launch, for a new executor or gateway")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := nodedir.Load(*path)
		if err != nil {
			return err
		}
		committee, err := network.fetchCommittee(command.Context())
		if err != nil {
			return err
		}
		if err := ceremony.CheckAdmission(command.Context(), directory, committee); err != nil {
			return err
		}
		if err := ceremony.InstallEpochs(directory, committee, *accountsPath); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "joined; start with: remint node --dir", directory.Path)
		return nil
	}
	return command
}
