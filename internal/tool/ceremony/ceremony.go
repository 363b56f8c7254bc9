// Package ceremony launches a network, and makes and checks the proposals that change it, without a trusted
// party. For the launch, operators exchange signed files through a shared directory,
// which is untrusted and holds no secret:
//
//	registrations/*.json        one per node, from its operator
//	roster.json, accounts.bin   nodes, parameters and accounts; the roster's SHA-256 is the ceremony ID
//	ROUND/consensus-N.json      the messages of each round of package dkg
//	ROUND.json                  the messages with which that round was closed
//	genesis.json                a function of the roster and the closed rounds
package ceremony

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	formatVersion     = 1
	rosterName        = "roster.json"
	registrationsName = "registrations"
	// maxNodeFileBytes bounds a file of one node, and maxListFileBytes the roster or a closed round.
	maxNodeFileBytes = 4 << 20
	maxListFileBytes = 256 << 20
)

// Ceremony is the verified content of a shared directory.
type Ceremony struct {
	Rounds
	Roster Roster
}

// readSharedFile decodes the untrusted JSON file at path into value, and returns its bytes.
func readSharedFile(path string, maxBytes int64, value any) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxBytes {
		return nil, fmt.Errorf("%s has mode %s and %d bytes, expected a regular file of at most %d", path, info.Mode(), info.Size(), maxBytes)
	}
	data, err := fileio.ReadText(path)
	if err != nil {
		return nil, err
	}
	return data, fileio.DecodeJSON(path, data, value)
}

// readRegistrations returns the unverified registrations in the shared directory at path, and their paths.
func readRegistrations(path string) (registrations []Registration, sources []string, err error) {
	registrationsPath := filepath.Join(path, registrationsName)
	entries, err := os.ReadDir(registrationsPath)
	if err != nil {
		return nil, nil, fmt.Errorf("list registrations: %w", err)
	}
	for _, entry := range entries {
		if entry.Name()[0] == '.' {
			continue
		}
		source := filepath.Join(registrationsPath, entry.Name())
		registration, err := ReadRegistration(source)
		if err != nil {
			return nil, nil, err
		}
		registrations, sources = append(registrations, registration), append(sources, source)
	}
	return registrations, sources, nil
}

// Initialize writes the roster and the accounts file from the registrations in the shared directory
// at path. Equal inputs give equal files.
func Initialize(path string, terms Terms, accounts []contract.Account) (*Ceremony, error) {
	rosterPath := filepath.Join(path, rosterName)
	if _, err := os.Stat(rosterPath); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s exists: a new ceremony needs a new shared directory", rosterPath)
	}
	err := terms.checkMistakes(time.Now())
	if err != nil {
		return nil, err
	}
	registrations, sources, err := readRegistrations(path)
	if err != nil {
		return nil, err
	}
	roster := Roster{Version: formatVersion, Terms: terms, AccountCount: uint64(len(accounts)), Registrations: registrations}
	if terms.Parameters.RulesVersion >= protocol.Rules3 {
		roster.Parameters.GenesisSupply = market.SumBalances(accounts)
	}
	if err := roster.validate(func(index int) string { return sources[index] }); err != nil {
		return nil, err
	}
	for index, registration := range registrations {
		if err := nodedir.CheckAddress(registration.Address); err != nil {
			return nil, fmt.Errorf("%s: %w", sources[index], err)
		}
	}
	slices.SortFunc(roster.Registrations, func(a, b Registration) int { return bytes.Compare(a.NodeKey[:], b.NodeKey[:]) })
	root, err := computeStateRoot(accounts, terms.Parameters.RulesVersion)
	if err != nil {
		return nil, err
	}
	roster.StateRoot = root
	if err := genesisfile.WriteAccounts(filepath.Join(path, genesisfile.AccountsName), accounts); err != nil {
		return nil, err
	}
	if err := fileio.WriteJSON(rosterPath, roster, 0o644); err != nil {
		return nil, err
	}
	return Open(path)
}

// Open verifies the roster and the closed rounds in the shared directory at path.
func Open(path string) (*Ceremony, error) {
	c, rosterPath := &Ceremony{Rounds: Rounds{path: path, addresses: map[eddsa.PublicKey]string{}}}, filepath.Join(path, rosterName)
	data, err := readSharedFile(rosterPath, maxListFileBytes, &c.Roster)
	if err != nil {
		return nil, fmt.Errorf("read the roster, which `remint genesis init` writes: %w", err)
	}
	if err := c.Roster.validate(func(index int) string { return fmt.Sprintf("registration %d", index) }); err != nil {
		return nil, fmt.Errorf("%s: %w", rosterPath, err)
	}
	c.ID = sha256.Sum256(data)
	config := dkg.Config{ID: c.ID}
	for _, registration := range c.Roster.ListRegistrations(peer.Consensus) {
		c.addresses[registration.NodeKey] = registration.Address
		config.Holders = append(config.Holders, dkg.Holder{NodeKey: registration.NodeKey, EncryptionKey: registration.EncryptionKey})
	}
	return c, c.openSession(config)
}

// CloseRound closes the open round with messages from CollectMessages. After the last round, it
// also writes the genesis file.
func (c *Ceremony) CloseRound(messages []dkg.Message) error {
	return c.closeRound(messages, func() error {
		committee, err := c.AssembleGenesis()
		if err != nil {
			return err
		}
		return fileio.WriteJSON(filepath.Join(c.path, genesisfile.GenesisName), committee.Genesis, 0o644)
	})
}

// AssembleGenesis computes the genesis of a finished ceremony.
func (c *Ceremony) AssembleGenesis() (*protocol.Committee, error) {
	if round := c.Session.Round(); round != dkg.Finished {
		return nil, fmt.Errorf("the %s round is open, so there is no genesis yet", round)
	}
	return c.Roster.makeGenesis(c.Session.Key(), c.Session.Beacon())
}

// VerifyGenesis checks that the genesis file in the shared directory is the result of AssembleGenesis.
func (c *Ceremony) VerifyGenesis() (*protocol.Committee, error) {
	expected, err := c.AssembleGenesis()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(c.path, genesisfile.GenesisName)
	published, err := genesisfile.Load(path)
	if err != nil {
		return nil, err
	}
	if published.GenesisHash != expected.GenesisHash {
		return nil, fmt.Errorf("%s has hash %s, but the ceremony gives %s", path, published.GenesisHash, expected.GenesisHash)
	}
	return expected, nil
}

// ReadAccounts returns the accounts in the shared directory, after CheckAccounts.
func (c *Ceremony) ReadAccounts() ([]contract.Account, error) {
	path := filepath.Join(c.path, genesisfile.AccountsName)
	accounts, err := genesisfile.ReadAccounts(path)
	if err != nil {
		return nil, err
	}
	return accounts, c.CheckAccounts(path, accounts)
}

func computeStateRoot(accounts []contract.Account, rules protocol.RulesVersion) (protocol.Hash, error) {
	genesis := market.MakeGenesis(accounts, false)
	genesis.Rules = rules
	return state.ComputeRoot(genesis.EmitSections)
}

// CheckAccounts checks that accounts, read from path, are those of the roster.
func (c *Ceremony) CheckAccounts(path string, accounts []contract.Account) error {
	root, err := computeStateRoot(accounts, c.Roster.Parameters.RulesVersion)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if root != c.Roster.StateRoot || uint64(len(accounts)) != c.Roster.AccountCount {
		return fmt.Errorf("%s has %d accounts with state root %s, but the roster has %d with %s",
			path, len(accounts), root, c.Roster.AccountCount, c.Roster.StateRoot)
	}
	if stated, total := c.Roster.Parameters.GenesisSupply, market.SumBalances(accounts); stated != 0 && stated != total {
		return fmt.Errorf("the balances of %s sum to %d, but the roster has genesis_supply=%d", path, total, stated)
	}
	return nil
}
