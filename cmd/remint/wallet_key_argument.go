package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
)

// keyArgumentFlags selects the public key that operation names, if it names one.
type keyArgumentFlags struct {
	operation             *client.Operation
	newKeyPath, publicKey string
	// newKey is the content of newKeyPath, or nil.
	newKey *walletKey
}

func addKeyArgumentFlags(command *cobra.Command, operation *client.Operation) *keyArgumentFlags {
	k, flags := &keyArgumentFlags{operation: operation}, command.Flags()
	switch {
	case operation.Kind == market.LinkKey:
	case operation.Kind == market.RemoveKey:
		flags.StringVar(&k.publicKey, "public-key", "", "the key to remove, in the `HEX` of \"remint get keys\"")
		requireFlags(command, "public-key")
	case operation.HasPublicKey() || operation.HasKey():
		flags.StringVar(&k.newKeyPath, "new-key", "", "the new key's `FILE`, which is created if missing and then records the account")
		flags.StringVar(&k.publicKey, "public-key", "", "the new public key in `HEX`, if its private key is elsewhere")
		command.MarkFlagsOneRequired("new-key", "public-key")
		command.MarkFlagsMutuallyExclusive("new-key", "public-key")
	}
	return k
}

// completeOperation sets the key of the operation that signer signs.
func (k *keyArgumentFlags) completeOperation(signer client.AccountKey) error {
	if !k.operation.HasPublicKey() && !k.operation.HasKey() {
		return nil
	}
	switch key, err := k.loadKey(signer); {
	case err != nil:
		return err
	case k.operation.HasKey():
		k.operation.Key = key
	case key.IsPasskey():
		return fmt.Errorf("--public-key %s is a passkey, which %s does not accept: use open-account or add-key", key, k.operation.Kind)
	default:
		k.operation.PublicKey = key.GetEd25519()
	}
	return nil
}

func (k *keyArgumentFlags) loadKey(signer client.AccountKey) (key client.AccountKey, err error) {
	if k.operation.Kind == market.LinkKey {
		return signer, nil
	}
	if k.newKeyPath != "" {
		if k.newKey, err = openUnusedWalletKey(k.newKeyPath); err != nil {
			return key, err
		}
		return client.MakeAccountKey(k.newKey.PublicKey), nil
	}
	if err := key.UnmarshalText([]byte(k.publicKey)); err != nil {
		return key, fmt.Errorf("--public-key: %w: use the output of `remint wallet new-key`", err)
	}
	if !key.IsSecure() && k.operation.Kind != market.RemoveKey {
		return key, fmt.Errorf("--public-key %s is not a curve point or has small order, so nobody or anybody could sign for it", key)
	}
	return key, nil
}

// recordAccount saves in the file of --new-key, if there is one, the account that the successful event gave its key.
func (k *keyArgumentFlags) recordAccount(event client.Event) error {
	if k.newKey == nil {
		return nil
	}
	if k.newKey.Account = &event.Account; k.operation.Kind.GetAllocatedName() != "" {
		k.newKey.Account = &event.Receipt.Allocated
	}
	return k.newKey.writeFile(k.newKeyPath)
}
