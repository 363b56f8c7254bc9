package host

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
)

// witnessDirectoryName is the subdirectory of the data directory with one witnessFile per store.
const witnessDirectoryName = "sync-counts"

// witnessFile is a node.Witness that the kernel writes back, so it survives any exit of the process.
type witnessFile struct{ file *os.File }

func openWitnessFile(dataDirectory, storeName string) (witnessFile, error) {
	directory := filepath.Join(dataDirectory, witnessDirectoryName)
	if err := createDirectory(directory); err != nil {
		return witnessFile{}, err
	}
	file, err := os.OpenFile(filepath.Join(directory, storeName), os.O_RDWR|os.O_CREATE, 0o600)
	return witnessFile{file}, err
}

// ReadRecord ignores a file of zeros, which a power loss can leave after the first write.
func (w witnessFile) ReadRecord() ([]byte, error) {
	record, err := io.ReadAll(w.file)
	if !slices.ContainsFunc(record, func(value byte) bool { return value != 0 }) {
		return nil, err
	}
	return record, err
}

func (w witnessFile) WriteRecord(record []byte) error {
	_, err := w.file.WriteAt(record, 0)
	return err
}

func (w witnessFile) Close() error { return errors.Join(w.file.Sync(), w.file.Close()) }
