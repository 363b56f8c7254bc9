// Package genesisfile reads and writes the files that define a network: the genesis file, and the
// accounts file from which executors and gateways build the genesis state.
package genesisfile

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// The names of the files in a network directory.
const (
	GenesisName  = "genesis.json"
	AccountsName = "accounts.bin"
)

// Load reads and validates the genesis file at path.
func Load(path string) (*protocol.Committee, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	committee, err := protocol.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return committee, nil
}

// ErrNoAccountsFile reports an empty path for a genesis whose accounts cannot be derived.
var ErrNoAccountsFile = errors.New("no path is set")

// MakeSource returns the genesis state with the accounts file at path, which it reads only when it is
// used. With an empty path, it derives the accounts of a development network.
func MakeSource(path string, genesis *protocol.Genesis) state.Source {
	return func(emit func(state.Section) bool) (err error) {
		content := market.Genesis{
			IsDevelopment: genesis.Development, Rules: genesis.Parameters.RulesVersion, Supply: genesis.Parameters.GenesisSupply,
		}
		if content.AccountCount, content.ReadAccounts, err = openGenesisAccounts(path, genesis); err != nil {
			return err
		}
		if content.Aging, err = market.PlanAging(genesis.AccountCount, genesis.AgedEntryCount); err != nil {
			return err
		}
		return content.EmitSections(emit)
	}
}

func openGenesisAccounts(path string, genesis *protocol.Genesis) (accountCount uint64, _ market.AccountReader, _ error) {
	switch {
	case path != "":
		return openAccounts(path)
	case !genesis.Development:
		return 0, nil, fmt.Errorf("network %q needs its accounts file, %s, but %w", genesis.Name, AccountsName, ErrNoAccountsFile)
	}
	return genesis.AccountCount, makeDerivingReader(genesis), nil
}

// SumBalances returns the sum of the balances of MakeSource, in bounded memory. Only CheckState verifies them.
func SumBalances(path string, genesis *protocol.Genesis) (total uint64, _ error) {
	accountCount, read, err := openGenesisAccounts(path, genesis)
	for first := uint64(0); first < accountCount && err == nil; first += groupAccounts {
		accounts := make([]contract.Account, min(groupAccounts, accountCount-first))
		err = read(first, accounts)
		total += market.SumBalances(accounts)
	}
	return total, err
}

// CheckState checks that the state of MakeSource has the root of genesis, and its GenesisSupply if that is stated.
func CheckState(path string, genesis *protocol.Genesis) error {
	root, err := state.ComputeRoot(MakeSource(path, genesis))
	return cmp.Or(err, checkRoot(path, genesis, root))
}

// ImportState is CheckState that also writes the state to pages, with state.Import.
func ImportState(pages storage.Store, path string, genesis *protocol.Genesis) error {
	root, err := state.Import(pages, MakeSource(path, genesis))
	return cmp.Or(err, checkRoot(path, genesis, root))
}

func checkRoot(path string, genesis *protocol.Genesis, root protocol.Hash) error {
	if root != genesis.StateRoot {
		return fmt.Errorf("accounts file %q gives state root %s, but the genesis file has %s", path, root, genesis.StateRoot)
	}
	return nil
}

// Write sets the StateRoot of genesis to that of MakeSource with accountsPath, validates genesis and
// writes it to path.
func Write(path string, genesis *protocol.Genesis, accountsPath string) (err error) {
	if genesis.StateRoot, err = state.ComputeRoot(MakeSource(accountsPath, genesis)); err != nil {
		return err
	}
	if _, err := protocol.NewCommittee(genesis); err != nil {
		return err
	}
	return fileio.WriteJSON(path, genesis, 0o644)
}
