package fileio

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ResolveLinks returns the absolute form of path without symbolic links. Its last elements need not exist.
// It never cleans an unresolved path, because ".." after a link names the parent of the link's target.
func ResolveLinks(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	resolved, err := filepath.EvalSymlinks(path)
	if parent, name := filepath.Split(strings.TrimRight(path, "/")); errors.Is(err, fs.ErrNotExist) && name != ".." {
		resolved, err = ResolveLinks(parent)
		resolved = filepath.Join(resolved, name)
	}
	return resolved, err
}

// ErrBrokenLink reports a symbolic link without a target. That may be on an unmounted volume, so the error does not match
// fs.ErrNotExist.
var ErrBrokenLink = errors.New("the target of the symbolic link is absent")

// CheckLinks returns ErrBrokenLink if path is absent only because it, or one of its parents, is a link without a target.
func CheckLinks(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return nil
	}
	if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		return fmt.Errorf("%s: %w", path, ErrBrokenLink)
	}
	return CheckLinks(filepath.Dir(path))
}

// WalkFiles calls visit with the path of each file at or below root, in lexical order, until visit returns an error. It
// follows symbolic links, except one that closes a cycle, and skips the lost+found of a volume. For a path that it
// cannot read, visit gets the error, and may return nil to continue.
func WalkFiles(root string, visit func(path string, err error) error) error {
	return walkFiles(root, nil, visit)
}

func walkFiles(path string, parents []fs.FileInfo, visit func(path string, err error) error) error {
	info, err := os.Stat(path)
	if err != nil {
		return visit(path, cmp.Or(CheckLinks(path), err))
	}
	if !info.IsDir() {
		return visit(path, nil)
	}
	if slices.ContainsFunc(parents, func(parent fs.FileInfo) bool { return os.SameFile(parent, info) }) {
		return nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return visit(path, err)
	}
	for _, entry := range entries {
		if entryPath := filepath.Join(path, entry.Name()); entry.Type().IsRegular() {
			err = visit(entryPath, nil)
		} else if entry.Name() != "lost+found" {
			err = walkFiles(entryPath, append(parents, info), visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
