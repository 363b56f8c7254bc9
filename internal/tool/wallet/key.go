package wallet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/fileio"
)

const (
	keyFileVersion  = 1
	privateFileMode = 0o600
)

// KeyFile is the content of a key file.
type KeyFile struct {
	Version int `json:"version"`
	// Account is unset until the key has one.
	Account   *uint64          `json:"account,omitempty"`
	PublicKey client.PublicKey `json:"public_key"`
	Seed      client.Hash      `json:"secret_seed"`
	// MayHaveAccount is set from the signing of a create_account or open_account for the key until Account is.
	MayHaveAccount bool `json:"may_have_account,omitempty"`
	// CreationID is the makeCreationID of that operation.
	CreationID string `json:"creation_id,omitempty"`
}

// CreateKey creates the key file at path, and prints its public key.
func CreateKey(session *Session, path string) error {
	key, err := CreateKeyFile(path)
	if err != nil {
		return err
	}
	fmt.Fprintf(session.Stderr, "Created %s. An existing account registers it with: remint wallet create-account --public-key %s\n", path, key.PublicKey)
	return session.printLine(key.PublicKey.String())
}

// CreateKeyFile stores a new key at path. It never replaces a file.
func CreateKeyFile(path string) (*KeyFile, error) {
	placeholder, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, privateFileMode)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%w: choose another file name, because a replaced key cannot be recovered", err)
	} else if err != nil {
		return nil, fmt.Errorf("create the key file: %w", err)
	}
	private := client.GenerateKey()
	key := &KeyFile{Version: keyFileVersion, PublicKey: private.Public(), Seed: private.Seed()}
	return key, errors.Join(placeholder.Close(), key.writeFile(path))
}

func (k *KeyFile) writeFile(path string) error { return replaceJSON(path, k, privateFileMode) }

// ReadKeyFile returns the key at path, which only its owner may access.
func ReadKeyFile(path string) (*KeyFile, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("%w: create a key with `remint wallet new-key %s`", err, path)
	}
	var key KeyFile
	switch err := fileio.ReadJSON(path, &key); {
	case err != nil:
		return nil, fmt.Errorf("%w: expected a file from `remint wallet new-key`", err)
	case info.Mode().Perm()&^0o700 != 0:
		return nil, fmt.Errorf("key file %s has mode %04o, so other users can access it: run `chmod 600 %s`", path, info.Mode().Perm(), path)
	case key.Version != keyFileVersion:
		return nil, fmt.Errorf("key file %s has version=%d, expected %d", path, key.Version, keyFileVersion)
	case client.NewPrivateKey(key.Seed).Public() != key.PublicKey:
		return nil, fmt.Errorf("key file %s is damaged: secret_seed does not match public_key; restore it from a backup", path)
	}
	return &key, nil
}

// openKeyFile returns the key at path, which it creates if there is none. A repeated command
// thus registers the same key again.
func openKeyFile(path string) (*KeyFile, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return CreateKeyFile(path)
	}
	return ReadKeyFile(path)
}
