package audit

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

// withGenesisState calls use with the genesis state, in a temporary directory that it then deletes.
func (c *Config) withGenesisState(genesis *protocol.Genesis, use func(*state.Database) error) (err error) {
	directory, err := os.MkdirTemp(c.TemporaryDirectory, "remint-audit-")
	if err != nil {
		return fmt.Errorf("create a directory for the state: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	pages, err := pebblestore.Open(directory, storage.Pages, slog.Default(), nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pages.Close()) }()
	if err := genesisfile.ImportState(pages, c.AccountsPath, genesis); err != nil {
		return fmt.Errorf("load the genesis state: %w", err)
	}
	database, err := state.Open(pages, state.Options{CacheBytes: cmp.Or(c.CacheBytes, resources.GetStateCacheBytes(1))})
	if err != nil {
		return err
	}
	database.FinishRecovery()
	return use(database)
}
