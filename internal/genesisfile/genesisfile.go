// Package genesisfile reads and writes the files that define a network: the genesis file, and the
// accounts file from which executors and gateways build the genesis state.
package genesisfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/devkeys"
	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

// The names of the files in a network directory.
const (
	GenesisName  = "genesis.json"
	AccountsName = "accounts.bin"
)

// An accounts file is accountsHeader, then per account its public key and big-endian balance.
const (
	accountsHeader = "remint accounts 1\n"
	keyBytes       = len(eddsa.PublicKey{})
	accountBytes   = keyBytes + 8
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

// DeriveAccounts returns the accounts of a development genesis.
func DeriveAccounts(genesis *protocol.Genesis) []contract.Account {
	accounts := make([]contract.Account, genesis.AccountCount)
	for index, key := range devkeys.DeriveAccountKeys(genesis.DevelopmentSeed, genesis.AccountCount) {
		accounts[index] = contract.Account{PublicKey: key, Balance: devkeys.AccountBalance}
	}
	return accounts
}

// WriteAccounts writes the accounts file at path.
func WriteAccounts(path string, accounts []contract.Account) error {
	data := append(make([]byte, 0, len(accountsHeader)+accountBytes*len(accounts)), accountsHeader...)
	for _, account := range accounts {
		data = binary.BigEndian.AppendUint64(append(data, account.PublicKey[:]...), account.Balance)
	}
	return fileio.WriteAtomically(path, data, 0o644)
}

// ReadAccounts reads the accounts file at path.
func ReadAccounts(path string) ([]contract.Account, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read accounts: %w", err)
	}
	data, found := bytes.CutPrefix(data, []byte(accountsHeader))
	if !found || len(data)%accountBytes != 0 {
		return nil, fmt.Errorf("%s is not an accounts file: expected the header %q and %d bytes per account", path, accountsHeader, accountBytes)
	}
	accounts := make([]contract.Account, len(data)/accountBytes)
	for index := range accounts {
		record := data[index*accountBytes:]
		accounts[index] = contract.Account{PublicKey: eddsa.PublicKey(record), Balance: binary.BigEndian.Uint64(record[keyBytes:])}
	}
	return accounts, nil
}

// ErrNoAccountsFile reports an empty path for a genesis whose accounts cannot be derived.
var ErrNoAccountsFile = errors.New("no path is set")

// LoadState builds the genesis state from the accounts file at path and checks its root. With an
// empty path, it derives the accounts of a development network.
func LoadState(path string, committee *protocol.Committee) (trie *state.Trie, err error) {
	var accounts []contract.Account
	if path == "" && committee.Development {
		accounts = DeriveAccounts(&committee.Genesis)
	} else if path == "" {
		return nil, fmt.Errorf("network %q needs its accounts file, %s, but %w", committee.Name, AccountsName, ErrNoAccountsFile)
	} else if accounts, err = ReadAccounts(path); err != nil {
		return nil, err
	}
	if trie, err = contract.BuildGenesisState(accounts, committee.Development); err != nil {
		return nil, err
	}
	if trie.Root() != committee.StateRoot {
		return nil, fmt.Errorf("accounts file %q gives state root %s, but the genesis file has %s", path, trie.Root(), committee.StateRoot)
	}
	return trie, nil
}

// Write sets the AccountCount and StateRoot of genesis from accounts, validates it and writes it
// to path.
func Write(path string, genesis *protocol.Genesis, accounts []contract.Account) error {
	trie, err := contract.BuildGenesisState(accounts, genesis.Development)
	if err != nil {
		return err
	}
	genesis.AccountCount, genesis.StateRoot = uint64(len(accounts)), trie.Root()
	if _, err := protocol.NewCommittee(genesis); err != nil {
		return err
	}
	return fileio.WriteJSON(path, genesis, 0o644)
}
