// Package ceremony launches a network without a trusted party. Operators exchange signed files
// through a shared directory, which is untrusted and holds no secret:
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

	"github.com/remint/remint/internal/ceremony/dkg"
	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/genesisfile"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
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
	ID      protocol.Hash
	Roster  Roster
	Session *dkg.Session
	path    string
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

// Initialize writes the roster and the accounts file from the registrations in the shared directory
// at path. Equal inputs give equal files.
func Initialize(path string, terms Terms, accounts []contract.Account) (*Ceremony, error) {
	rosterPath := filepath.Join(path, rosterName)
	if _, err := os.Stat(rosterPath); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s exists: a new ceremony needs a new shared directory", rosterPath)
	}
	roster := Roster{Version: formatVersion, Terms: terms}
	var sources []string
	registrationsPath := filepath.Join(path, registrationsName)
	entries, err := os.ReadDir(registrationsPath)
	if err != nil {
		return nil, fmt.Errorf("list registrations: %w", err)
	}
	for _, entry := range entries {
		if entry.Name()[0] == '.' {
			continue
		}
		var registration Registration
		source := filepath.Join(registrationsPath, entry.Name())
		if _, err := readSharedFile(source, maxNodeFileBytes, &registration); err != nil {
			return nil, err
		}
		roster.Registrations, sources = append(roster.Registrations, registration), append(sources, source)
	}
	if err := roster.validate(func(index int) string { return sources[index] }); err != nil {
		return nil, err
	}
	slices.SortFunc(roster.Registrations, func(a, b Registration) int { return bytes.Compare(a.NodeKey[:], b.NodeKey[:]) })
	trie, err := contract.BuildGenesisState(accounts, false)
	if err != nil {
		return nil, err
	}
	roster.AccountCount, roster.StateRoot = uint64(len(accounts)), trie.Root()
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
	c, rosterPath := &Ceremony{path: path}, filepath.Join(path, rosterName)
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
		config.Holders = append(config.Holders, dkg.Holder{NodeKey: registration.NodeKey, EncryptionKey: registration.EncryptionKey})
	}
	if c.Session, err = dkg.NewSession(config); err != nil {
		return nil, err
	}
	for c.Session.Round() != dkg.Finished {
		var messages []dkg.Message
		closedPath := c.getRoundPath() + ".json"
		if _, err := readSharedFile(closedPath, maxListFileBytes, &messages); errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return nil, err
		}
		if err := c.Session.CloseRound(messages); err != nil {
			return nil, fmt.Errorf("%s: %w", closedPath, err)
		}
	}
	return c, nil
}

// getRoundPath returns the directory of the open round.
func (c *Ceremony) getRoundPath() string {
	return filepath.Join(c.path, fmt.Sprintf("%d-%s", c.Session.Round()+1, c.Session.Round()))
}

func (c *Ceremony) getMessagePath(sender int) string {
	return filepath.Join(c.getRoundPath(), peer.ID{Role: peer.Consensus, Index: sender}.String()+".json")
}

// CollectMessages returns the valid messages of the open round, and for each other consensus node
// the reason why it has none.
func (c *Ceremony) CollectMessages() (valid []dkg.Message, faults []error) {
	if c.Session.Round() == dkg.Finished {
		return nil, nil
	}
	senders := c.Roster.ListRegistrations(peer.Consensus)
	messages, readErrors := make([]dkg.Message, len(senders)), make([]error, len(senders))
	parallel.ForEach(len(senders), func(sender int) { messages[sender], readErrors[sender] = c.readMessage(sender) })
	for sender, err := range readErrors {
		if err == nil {
			valid = append(valid, messages[sender])
		} else {
			faults = append(faults, fmt.Errorf("%s at %q: %w", peer.ID{Role: peer.Consensus, Index: sender}, senders[sender].Address, err))
		}
	}
	return valid, faults
}

func (c *Ceremony) readMessage(sender int) (message dkg.Message, err error) {
	switch _, err := readSharedFile(c.getMessagePath(sender), maxNodeFileBytes, &message); {
	case errors.Is(err, fs.ErrNotExist):
		return message, errors.New("no message")
	case err != nil:
		return message, err
	case message.Sender != sender:
		return message, fmt.Errorf("sender=%d, expected %d", message.Sender, sender)
	}
	return message, c.Session.CheckMessage(message)
}

// CloseRound closes the open round with messages from CollectMessages. After the last round, it
// also writes the genesis file.
func (c *Ceremony) CloseRound(messages []dkg.Message) error {
	if c.Session.Round() == dkg.Finished {
		return errors.New("the ceremony is finished: all rounds are closed")
	}
	closedPath := c.getRoundPath() + ".json"
	if err := c.Session.CloseRound(messages); err != nil {
		return err
	}
	if c.Session.Round() == dkg.Finished {
		committee, err := c.AssembleGenesis()
		if err != nil {
			return err
		}
		if err := fileio.WriteJSON(filepath.Join(c.path, genesisfile.GenesisName), committee.Genesis, 0o644); err != nil {
			return err
		}
	}
	return fileio.WriteJSON(closedPath, messages, 0o644)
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

// CheckAccounts checks that accounts, read from path, are those of the roster.
func (c *Ceremony) CheckAccounts(path string, accounts []contract.Account) error {
	trie, err := contract.BuildGenesisState(accounts, false)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if trie.Root() != c.Roster.StateRoot || uint64(len(accounts)) != c.Roster.AccountCount {
		return fmt.Errorf("%s has %d accounts with state root %s, but the roster has %d with %s",
			path, len(accounts), trie.Root(), c.Roster.AccountCount, c.Roster.StateRoot)
	}
	return nil
}
