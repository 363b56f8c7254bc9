// Package fileio reads and writes the small configuration files of a network.
package fileio

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteAtomically durably replaces the file at path with data, so that a crash leaves either the old
// or the new content. The file gets mode, less the umask. renameio.WriteFile would keep the mode of the
// old file, and so could publish a new secret.
func WriteAtomically(path string, data []byte, mode fs.FileMode) error {
	return StreamAtomically(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// StreamAtomically is WriteAtomically with the content that write produces.
func StreamAtomically(path string, mode fs.FileMode, write func(file io.Writer) error) error {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(mode))
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// WriteJSON writes value as indented JSON, atomically.
func WriteJSON(path string, value any, mode fs.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteAtomically(path, append(data, '\n'), mode)
}
