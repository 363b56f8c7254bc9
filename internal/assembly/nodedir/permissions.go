package nodedir

import (
	"fmt"
	"io/fs"
	"os"
)

const groupBits, otherBits fs.FileMode = 0o070, 0o007

// RestrictKeys makes keys.json private to its owner, and reports whether it was not. It fails if it cannot, unless
// only the file's group has access, as on a read-only mount of a secret.
func (d *Directory) RestrictKeys() (wasExposed bool, err error) {
	return d.clearKeysMode(groupBits | otherBits)
}

// CheckKeysRestrictable returns the error that RestrictKeys would, and changes no permission.
func (d *Directory) CheckKeysRestrictable() error {
	_, err := d.clearKeysMode(0)
	return err
}

func (d *Directory) clearKeysMode(clearedBits fs.FileMode) (wasExposed bool, err error) {
	path := d.ResolvePath(keysName)
	info, err := os.Stat(path)
	if err != nil || info.Mode()&(groupBits|otherBits) == 0 {
		return false, err
	}
	err = os.Chmod(path, info.Mode()&^clearedBits)
	if err != nil && info.Mode()&otherBits != 0 {
		return true, fmt.Errorf("%s has mode %s, expected no access for other users: %w", path, info.Mode(), err)
	}
	return err == nil, nil
}
