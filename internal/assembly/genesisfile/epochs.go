package genesisfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// EpochsName is the subdirectory with the encoded Transition into each epoch.
const EpochsName = "epochs"

func getTransitionPath(directory string, epoch uint64) string {
	return filepath.Join(directory, EpochsName, fmt.Sprintf("%d.bin", epoch))
}

// LoadEpochs verifies the transitions in directory that follow committee, and returns the last epoch.
func LoadEpochs(directory string, committee *protocol.Committee) (*protocol.Committee, error) {
	for {
		path := getTransitionPath(directory, committee.Epoch+1)
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return committee, nil
		}
		if err != nil {
			return nil, fmt.Errorf("load %s: %w", path, err)
		}
		if committee, err = committee.Changes().ApplyEncodedTransition(data); err != nil {
			return nil, fmt.Errorf("load %s: %w; if the file is damaged, copy it from any other node, or delete it so that the node fetches it", path, err)
		}
	}
}

// HasEpoch reports whether directory has the transition into epoch.
func HasEpoch(directory string, epoch uint64) bool {
	_, err := os.Stat(getTransitionPath(directory, epoch))
	return err == nil
}

// SaveEpochs durably writes the transitions up to that of committee, except those that directory has.
func SaveEpochs(directory string, committee *protocol.Committee) error {
	if committee.Epoch == 0 {
		return nil
	}
	if _, err := os.Stat(getTransitionPath(directory, committee.Epoch)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := SaveEpochs(directory, committee.Previous); err != nil {
		return err
	}
	return SaveTransition(directory, committee.Epoch, committee.Transition)
}

// SaveTransition durably writes the verified transition into epoch. directory must have the earlier ones.
func SaveTransition(directory string, epoch uint64, transition *protocol.Transition) error {
	path := getTransitionPath(directory, epoch)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return errors.Join(fileio.WriteAtomically(path, wire.Encode(transition), 0o644), fileio.SyncDirectory(directory))
}

// DeleteEpochsAfter durably deletes the transitions that follow epoch. It begins with the last, so that a crash leaves no gap.
func DeleteEpochsAfter(directory string, epoch uint64) error {
	path := getTransitionPath(directory, epoch+1)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := DeleteEpochsAfter(directory, epoch+1); err != nil {
		return err
	}
	return errors.Join(os.Remove(path), fileio.SyncDirectory(filepath.Dir(path)))
}
