// Package fileio reads and writes the small configuration files of a network.
package fileio

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteAtomically durably replaces the file at path with data, so that a crash leaves either the old
// or the new content. The file gets mode, less the umask. renameio.WriteFile would keep the mode of the
// old file, and so could publish a new secret.
func WriteAtomically(path string, data []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(mode))
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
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

// ReadText returns the content of the text file at path, without a byte order mark.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return bytes.TrimPrefix(data, []byte("\ufeff")), err
}

// ReadJSON decodes the file at path into value, and rejects unknown fields.
func ReadJSON(path string, value any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	return DecodeJSON(path, data, value)
}

// DecodeJSON decodes data, the content of the file at path, and rejects unknown fields.
func DecodeJSON(path string, data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	if rest := bytes.TrimSpace(data[decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("decode %s: found %.20q after the first JSON value, expected the end of the file", path, rest)
	}
	return nil
}
