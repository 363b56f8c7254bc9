package wallet

import (
	"io/fs"

	"github.com/remint/remint/internal/fileio"
)

// resolveTarget returns the file that path names, which need not exist unless path is a symbolic link.
func resolveTarget(path string) (string, error) {
	if err := fileio.CheckLinks(path); err != nil {
		return "", err
	}
	return fileio.ResolveLinks(path)
}

// replaceJSON is fileio.WriteJSON for a path that the user chose. It replaces the target of a symbolic link, and keeps the link.
func replaceJSON(path string, value any, mode fs.FileMode) error {
	target, err := resolveTarget(path)
	if err != nil {
		return err
	}
	return fileio.WriteJSON(target, value, mode)
}
