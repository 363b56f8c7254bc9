package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

// ImportGenesis does for the executors and gateways of host what Start would do first. It needs no other host.
func ImportGenesis(directory, host string) error {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return err
	}
	paths := manifest.listStatePaths(directory, host)
	if len(paths) == 0 {
		return fmt.Errorf("%s has no executor or gateway on host %q", filepath.Join(directory, manifestName), host)
	}
	return prepareGenesisState(directory, paths)
}

// listStatePaths returns the directories of the executors and gateways of host, or of all if it is empty.
func (m *Manifest) listStatePaths(directory, host string) (paths []string) {
	for index, entry := range m.Nodes {
		if entry.Role.HasState() && (host == "" || entry.Host == host) && !m.hasLeft(directory, index) {
			paths = append(paths, GetNodePath(directory, entry.Name))
		}
	}
	return paths
}

// prepareGenesisState provides what the new executors and gateways in nodePaths need to start.
func prepareGenesisState(directory string, nodePaths []string) error {
	if len(nodePaths) == 0 {
		return nil
	}
	committee, err := genesisfile.Load(filepath.Join(directory, genesisfile.GenesisName))
	if err != nil {
		return err
	}
	// The accounts file is derived if it is absent, so that it need not be copied to each machine.
	accountsPath := filepath.Join(directory, genesisfile.AccountsName)
	if isAbsent(accountsPath) {
		if err := genesisfile.WriteDerivedAccounts(accountsPath, &committee.Genesis); err != nil {
			return err
		}
	}
	var dataPaths []string
	for _, nodePath := range nodePaths {
		if path := filepath.Join(nodePath, "data"); isAbsent(path) {
			dataPaths = append(dataPaths, path)
		}
	}
	if committee.AgedEntryCount == 0 || len(dataPaths) == 0 {
		return nil
	}
	return shareAgedState(filepath.Join(directory, "import.tmp"), accountsPath, &committee.Genesis, dataPaths)
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// shareAgedState imports the genesis state once, and creates each of dataPaths with hard links to its tables.
func shareAgedState(temporaryPath, accountsPath string, genesis *protocol.Genesis, dataPaths []string) (err error) {
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	pages, err := pebblestore.Open(filepath.Join(temporaryPath, "pages"), storage.Pages, slog.Default(), nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pages.Close(), os.RemoveAll(temporaryPath)) }()
	if err := genesisfile.ImportState(pages, accountsPath, genesis); err != nil {
		return err
	}
	stagingPath := filepath.Join(temporaryPath, "data")
	for _, path := range dataPaths {
		if err := pages.CopyTo(filepath.Join(stagingPath, replica.StateStoreName)); err != nil {
			return err
		}
		if err := errors.Join(os.Chmod(stagingPath, 0o700), os.Rename(stagingPath, path)); err != nil {
			return err
		}
	}
	return nil
}
