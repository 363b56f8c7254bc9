package objectstore

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/remint/remint/internal/fileio"
)

// abandonedFileAge is the time without a write after which no node is still writing a temporary file.
const abandonedFileAge = 10 * progressTimeout

// Directory is a Store in the directory of that path, which it never creates: an absent one may be an
// unmounted volume, and counts as an outage.
type Directory string

func (d Directory) getPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// convertError tells an absent object at filePath from an absent store, or an absent volume behind a link.
func (d Directory) convertError(filePath string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := os.Stat(string(d)); err != nil {
		return err
	}
	return cmp.Or(fileio.CheckLinks(filePath), ErrNotFound)
}

// createDirectory durably creates name and its parents within d.
func (d Directory) createDirectory(name string) error {
	if name == "." {
		return nil
	}
	if err := d.createDirectory(path.Dir(name)); err != nil {
		return err
	}
	if err := os.Mkdir(d.getPath(name), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return fileio.SyncDirectory(d.getPath(path.Dir(name)))
}

// removeAbandonedFiles deletes the temporary files in directory that a crashed WriteObject has left. Errors are
// ignored, because the files only take space and may belong to another user.
func removeAbandonedFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() || !isTemporary(entry.Name()) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedFileAge {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}

func isTemporary(fileName string) bool { return strings.HasPrefix(fileName, ".") }

// WriteObject implements Store.
func (d Directory) WriteObject(name string, write func(io.Writer) error) (err error) {
	if err := d.createDirectory(path.Dir(name)); err != nil {
		return err
	}
	parent := d.getPath(path.Dir(name))
	removeAbandonedFiles(parent)
	file, err := renameio.NewPendingFile(d.getPath(name), renameio.WithTempDir(parent), renameio.WithPermissions(0o644))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	buffered := bufio.NewWriter(file)
	if err := errors.Join(write(buffered), buffered.Flush()); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fileio.SyncDirectory(parent)
}

// ReadRange implements Store.
func (d Directory) ReadRange(name string, offset int64, byteCount int) ([]byte, error) {
	return d.readFile(name, byteCount, func(int64) int64 { return offset })
}

// ReadSuffix implements Store.
func (d Directory) ReadSuffix(name string, byteCount int) ([]byte, error) {
	return d.readFile(name, byteCount, func(size int64) int64 { return max(0, size-int64(byteCount)) })
}

func (d Directory) readFile(name string, byteCount int, getOffset func(size int64) int64) ([]byte, error) {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return nil, d.convertError(d.getPath(name), err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readUpTo(io.NewSectionReader(file, getOffset(info.Size()), int64(byteCount)), byteCount)
}

// ListObjects implements Store. It omits the temporary files of WriteObject, whose names start with a dot.
func (d Directory) ListObjects(directory string, visit func(name string)) error {
	root := d.getPath(directory)
	return fileio.WalkFiles(root, func(filePath string, err error) error {
		if filePath != root && isTemporary(filepath.Base(filePath)) {
			return nil
		}
		if err != nil {
			if err = d.convertError(filePath, err); errors.Is(err, ErrNotFound) {
				return nil
			}
			return err
		}
		name, err := filepath.Rel(string(d), filePath)
		if err == nil {
			visit(filepath.ToSlash(name))
		}
		return err
	})
}
