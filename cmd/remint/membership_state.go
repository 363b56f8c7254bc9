package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/tool/ceremony"
)

const accountCheckTimeout = 30 * time.Second

// stateFlags say where an approver finds the state, which consensus nodes do not hold.
type stateFlags struct {
	accountsPath string
	network      connection
}

func addStateFlags(command *cobra.Command) *stateFlags {
	s, flags := &stateFlags{}, command.Flags()
	flags.StringVar(&s.accountsPath, "accounts", "",
		"the accounts.bin `FILE` of the launch, for the first issuer of a network without genesis_supply")
	s.network.addEndpointFlags(flags)
	return s
}

// checkChange checks the supply and the accounts that change names.
func (s *stateFlags) checkChange(ctx context.Context, approver *ceremony.Approver, change *protocol.Change) error {
	err := ceremony.CheckSupply(approver.Committee, change.Parameters, s.accountsPath)
	if err != nil {
		return err
	}
	accounts := ceremony.ListUnprovenAccounts(approver.Committee, change)
	if len(accounts) == 0 {
		return nil
	}
	if len(s.network.config.Gateways) == 0 {
		return fmt.Errorf("%s %d is not among the %d accounts of the genesis: pass --gateway URL to "+
			"prove that it exists",
			accounts[0].Role, accounts[0].ID, approver.Committee.AccountCount)
	}
	s.network.genesisPath = approver.GetGenesisPath()
	ledger, err := s.network.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	return requireAccounts(ctx, ledger, accounts)
}

func requireAccounts(ctx context.Context, ledger *client.Client, accounts []ceremony.NamedAccount) error {
	for _, account := range accounts {
		readCtx, cancel := context.WithTimeout(ctx, accountCheckTimeout)
		answer, err := ledger.Read(readCtx, client.QueryAccount(account.ID))
		cancel()
		if err != nil {
			return fmt.Errorf("read %s %d: %w", account.Role, account.ID, err)
		}
		if answer.Account == nil {
			return fmt.Errorf("%s %d does not exist at height %d, so whoever creates that account would get the role",
				account.Role, account.ID, answer.Height)
		}
	}
	return nil
}
