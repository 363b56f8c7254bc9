package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/fileio"
)

const (
	walletKeyVersion = 1
	privateFileMode  = 0o600
)

// walletKey is the content of a key file.
type walletKey struct {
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

func newWalletKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "new-key FILE", Short: "Create a key file that only you can read, and print its public key", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := createWalletKey(arguments[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "Created %s. An existing account registers it with: remint wallet create-account --public-key %s\n", arguments[0], key.PublicKey)
			_, err = fmt.Fprintln(command.OutOrStdout(), key.PublicKey)
			return err
		},
	}
}

// createWalletKey stores a new key at path. It never replaces a file.
func createWalletKey(path string) (*walletKey, error) {
	placeholder, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, privateFileMode)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%w: choose another file name, because a replaced key cannot be recovered", err)
	} else if err != nil {
		return nil, fmt.Errorf("create the key file: %w", err)
	}
	private := client.GenerateKey()
	key := &walletKey{Version: walletKeyVersion, PublicKey: private.Public(), Seed: private.Seed()}
	return key, errors.Join(placeholder.Close(), key.writeFile(path))
}

func (k *walletKey) writeFile(path string) error { return fileio.WriteJSON(path, k, privateFileMode) }

func readWalletKey(path string) (*walletKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("%w: create a key with `remint wallet new-key %s`", err, path)
	}
	var key walletKey
	switch err := fileio.ReadJSON(path, &key); {
	case err != nil:
		return nil, fmt.Errorf("%w: expected a file from `remint wallet new-key`", err)
	case info.Mode().Perm()&^0o700 != 0:
		return nil, fmt.Errorf("key file %s has mode %04o, so other users can access it: run `chmod 600 %s`", path, info.Mode().Perm(), path)
	case key.Version != walletKeyVersion:
		return nil, fmt.Errorf("key file %s has version=%d, expected %d", path, key.Version, walletKeyVersion)
	case client.NewPrivateKey(key.Seed).Public() != key.PublicKey:
		return nil, fmt.Errorf("key file %s is damaged: secret_seed does not match public_key; restore it from a backup", path)
	}
	return &key, nil
}

// openUnusedWalletKey returns the key at path, which it creates if there is none. A repeated command
// thus registers the same key again.
func openUnusedWalletKey(path string) (*walletKey, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return createWalletKey(path)
	}
	key, err := readWalletKey(path)
	if err == nil && key.Account != nil {
		return nil, fmt.Errorf("key file %s already belongs to account %d: choose another file name", path, *key.Account)
	}
	return key, err
}
