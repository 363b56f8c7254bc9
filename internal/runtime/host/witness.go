package host

import (
	"errors"
	"io"
	"math"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/remint/remint/internal/fileio"
)

// witnessDirectoryName is the subdirectory of the data directory with one witnessFile per store.
const witnessDirectoryName = "sync-counts"

// witnessFile is a node.Witness. Each record overwrites the last, so its sync needs no update of the file's metadata.
type witnessFile struct {
	vfs.File
	path string
}

func openWitnessFile(dataDirectory, storeName string) (witnessFile, error) {
	directory := filepath.Join(dataDirectory, witnessDirectoryName)
	if err := createDirectory(directory); err != nil {
		return witnessFile{}, err
	}
	path := filepath.Join(directory, storeName)
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return witnessFile{}, err
	}
	if err := fileio.SyncDirectory(directory); err != nil {
		return witnessFile{}, errors.Join(err, file.Close())
	}
	return witnessFile{file, path}, nil
}

// ReadRecord ignores a file of zeros, which a power loss can leave during the first write.
func (w witnessFile) ReadRecord() ([]byte, error) {
	record, err := io.ReadAll(io.NewSectionReader(w, 0, math.MaxInt64))
	if !slices.ContainsFunc(record, func(value byte) bool { return value != 0 }) {
		return nil, err
	}
	return record, err
}

func (w witnessFile) WriteRecord(record []byte) error {
	if _, err := w.WriteAt(record, 0); err != nil {
		return err
	}
	return w.SyncData()
}
