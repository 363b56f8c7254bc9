package fileio

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// ResolveLinks returns the absolute form of path without symbolic links. Its last elements need not exist.
func ResolveLinks(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		resolved, err = ResolveLinks(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}
