package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/tool/ceremony"
)

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "genesis", Short: "Launch a network from its operators' registrations, without a trusted party",
		Long: "After init, each of four rounds is one contribute by every consensus node and one close.\n" +
			"Then every node joins. Anyone can verify at any time. See docs/launch.md.",
	}
	shared := command.PersistentFlags().String("shared", "", "the ceremony's shared `DIRECTORY`")
	cobra.CheckErr(command.MarkPersistentFlagRequired("shared"))
	command.AddCommand(newInitCommand(shared), newContributeCommand(shared), newCloseCommand(shared), newVerifyCommand(shared), newJoinCommand(shared))
	return command
}

func newInitCommand(shared *string) *cobra.Command {
	command := &cobra.Command{
		Use: "init --shared DIRECTORY --network NAME --accounts FILE", Args: cobra.NoArgs,
		Short: "Fix the nodes in registrations/, the accounts and the parameters", Long: genesisInitHelp,
	}
	var terms ceremony.Terms
	flags := command.Flags()
	addParameterFlags(flags, &terms.Parameters)
	flags.Uint64Var(&terms.Parameters.Fee, "fee", terms.Parameters.Fee, "the fee of a transaction")
	addPayoutFlag(flags, &terms.PayoutAccounts)
	flags.StringVar(&terms.Network, "network", "", "the `NAME` of the network")
	flags.IntVar(&terms.ClusterSize, "cluster-size", 7, "least collectors in a cluster")
	accountsPath := flags.String("accounts", "", "a CSV `FILE` with the columns account, public_key and balance")
	genesisTime := flags.Time("time", time.Time{}, []string{time.RFC3339}, "the genesis time, as 2030-01-31T12:00:00Z (default: now)")
	requireFlags(command, "network", "accounts")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !flags.Changed("time") {
			*genesisTime = time.Now().Truncate(time.Second)
		}
		if genesisTime.UnixMilli() < 0 {
			return fmt.Errorf("time=%s, expected 1970 or later", genesisTime.Format(time.RFC3339))
		}
		terms.TimeMs = uint64(genesisTime.UnixMilli())
		accounts, err := genesisfile.ImportAccounts(*accountsPath)
		if err != nil {
			return err
		}
		opened, err := ceremony.Initialize(*shared, terms, accounts)
		if err == nil {
			printRoster(command.OutOrStdout(), opened)
		}
		return err
	}
	return command
}

func printRoster(output io.Writer, opened *ceremony.Ceremony) {
	roster := &opened.Roster
	fmt.Fprintf(output, "ceremony    %s\nnetwork     %q, from %s\nparameters  %+v\naccounts    %d, state root %s\n", opened.ID, roster.Network,
		time.UnixMilli(int64(roster.TimeMs)).UTC().Format(time.RFC3339), roster.Parameters, roster.AccountCount, roster.StateRoot)
	printOperatorShares(output, roster.ListMembers)
	printPayoutAccounts(output, roster.PayoutAccounts)
}

// addOperatorAction makes command run action on a node's directory and the ceremony that its
// operator names by ID, because the shared directory is not trusted.
func addOperatorAction(command *cobra.Command, shared *string, action func(*ceremony.Ceremony, *nodedir.Directory) error) *cobra.Command {
	path := addDirectoryFlag(command, "the node's directory")
	idText := command.Flags().String("ceremony", "", "the `ID` of the roster that the operator has accepted")
	requireFlags(command, "ceremony")
	command.RunE = func(*cobra.Command, []string) error {
		directory, err := nodedir.Load(*path)
		if err != nil {
			return err
		}
		var expectedID protocol.Hash
		if err := expectedID.UnmarshalText([]byte(*idText)); err != nil {
			return fmt.Errorf("--ceremony: %w", err)
		}
		opened, err := ceremony.Open(*shared)
		if err != nil {
			return err
		}
		if opened.ID != expectedID {
			return fmt.Errorf("%s holds ceremony %s, expected %s", *shared, opened.ID, expectedID)
		}
		return action(opened, directory)
	}
	return command
}

func newContributeCommand(shared *string) *cobra.Command {
	command := &cobra.Command{
		Use: "contribute --shared DIRECTORY --ceremony ID --dir DIRECTORY", Args: cobra.NoArgs,
		Short: "Publish a consensus node's message for the open round",
	}
	return addOperatorAction(command, shared, func(opened *ceremony.Ceremony, directory *nodedir.Directory) error {
		path, err := opened.Contribute(directory)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "published", path)
		}
		return err
	})
}

func newJoinCommand(shared *string) *cobra.Command {
	command := &cobra.Command{
		Use: "join --shared DIRECTORY --ceremony ID --dir DIRECTORY", Args: cobra.NoArgs,
		Short: "Install the genesis, accounts and key share that a node needs",
	}
	return addOperatorAction(command, shared, func(opened *ceremony.Ceremony, directory *nodedir.Directory) error {
		committee, err := opened.Join(directory)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "joined genesis %s; start with: remint node --dir %s\n", committee.GenesisHash, directory.Path)
		}
		return err
	})
}

func newCloseCommand(shared *string) *cobra.Command {
	command := &cobra.Command{
		Use: "close --shared DIRECTORY", Args: cobra.NoArgs,
		Short: "Close the open round; the last one gives genesis.json", Long: genesisCloseHelp,
	}
	allowsAbsent := command.Flags().Bool("allow-absent", false, "close although up to f consensus nodes have no valid message")
	command.RunE = func(command *cobra.Command, _ []string) error {
		opened, err := ceremony.Open(*shared)
		if err != nil {
			return err
		}
		if err := closeRound(command.OutOrStdout(), opened, *allowsAbsent); err != nil {
			return err
		}
		return printProgress(command.OutOrStdout(), opened)
	}
	return command
}

// closeRound closes the open round with its valid messages.
func closeRound(output io.Writer, opened *ceremony.Ceremony, allowsAbsent bool) error {
	round := opened.Session.Round()
	messages, faults := opened.CollectMessages()
	if len(faults) > 0 && !allowsAbsent {
		return fmt.Errorf("the %s round lacks valid messages; wait for them, or pass --allow-absent:\n%w", round, errors.Join(faults...))
	}
	for _, fault := range faults {
		fmt.Fprintln(output, "absent:", fault)
	}
	if err := opened.CloseRound(messages); err != nil {
		return err
	}
	fmt.Fprintf(output, "closed the %s round with %d messages\n", round, len(messages))
	return nil
}

func printProgress(output io.Writer, opened *ceremony.Ceremony) error {
	if round := opened.Session.Round(); round != dkg.Finished {
		fmt.Fprintf(output, "open round  %s\n", round)
		return nil
	}
	committee, err := opened.VerifyGenesis()
	if err == nil {
		fmt.Fprintf(output, "dealers     %v\ngenesis     %s\n", opened.Session.ListQualified(), committee.GenesisHash)
	}
	return err
}

func newVerifyCommand(shared *string) *cobra.Command {
	command := &cobra.Command{Use: "verify --shared DIRECTORY", Short: "Check the roster, accounts, closed rounds and genesis", Args: cobra.NoArgs}
	accountsPath := command.Flags().String("accounts", "", "also check that the accounts are those of this CSV `FILE`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		opened, err := ceremony.Open(*shared)
		if err != nil {
			return err
		}
		if _, err := opened.ReadAccounts(); err != nil {
			return err
		}
		if *accountsPath != "" {
			accounts, err := genesisfile.ImportAccounts(*accountsPath)
			if err != nil {
				return err
			}
			if err := opened.CheckAccounts(*accountsPath, accounts); err != nil {
				return err
			}
		}
		printRoster(command.OutOrStdout(), opened)
		if err := printProgress(command.OutOrStdout(), opened); err != nil {
			return err
		}
		_, faults := opened.CollectMessages()
		for _, fault := range faults {
			fmt.Fprintln(command.OutOrStdout(), "waiting for", fault)
		}
		return nil
	}
	return command
}
