package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/market"
)

// keyArgument selects the public key that operation names, if it names one.
type keyArgument struct {
	operation             *client.Operation
	newKeyPath, publicKey string
	// newKey is the content of newKeyPath, or nil. isNewKeyReused is set if that file existed before the command.
	newKey         *KeyFile
	isNewKeyReused bool
	// mayBeRetry defers checkFileIsUnused until the signing, because the first run may have recorded the account.
	mayBeRetry bool
}

// completeOperation sets the key of the operation that signer signs.
func (k *keyArgument) completeOperation(signer client.AccountKey) error {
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

func (k *keyArgument) loadKey(signer client.AccountKey) (key client.AccountKey, err error) {
	if market.GetDefinition(k.operation.Kind).KeyArgument == market.SignerKey {
		return signer, nil
	}
	if k.newKeyPath != "" {
		_, err = os.Stat(k.newKeyPath)
		k.isNewKeyReused = err == nil
		if k.newKey, err = openKeyFile(k.newKeyPath); err != nil {
			return key, err
		} else if !k.mayBeRetry {
			err = k.checkFileIsUnused()
		}
		return client.MakeAccountKey(k.newKey.PublicKey), err
	}
	if err := key.UnmarshalText([]byte(k.publicKey)); err != nil {
		return key, fmt.Errorf("--public-key: %w: use the output of `remint wallet new-key`", err)
	}
	if !key.IsSecure() && k.operation.Kind != market.RemoveKey {
		return key, fmt.Errorf("--public-key %s is not a curve point or has small order, so nobody or anybody could sign for it", key)
	}
	return key, nil
}

// checkFileIsUnused refuses a file of --new-key that has an account.
func (k *keyArgument) checkFileIsUnused() error {
	if k.newKey == nil || k.newKey.Account == nil {
		return nil
	}
	return fmt.Errorf("key file %s already belongs to account %d: choose another file name", k.newKeyPath, *k.newKey.Account)
}

// checkKeyHasNoAccount keeps create_account from giving a second account to the key in an older file of --new-key.
func (k *keyArgument) checkKeyHasNoAccount(ctx context.Context, ledger *client.Client) error {
	if !k.isNewKeyReused || k.operation.Kind != market.CreateAccount {
		return nil
	}
	key := client.MakeAccountKey(k.newKey.PublicKey)
	account, err := ledger.FindAccount(ctx, key)
	if errors.Is(err, client.ErrNoAccount) {
		if err = ledger.CheckKeyIsUnused(ctx, key); err == nil {
			return nil
		}
	}
	if unlinked, isUsed := errors.AsType[*client.UnlinkedKeyError](err); isUsed {
		account = unlinked.Account
	} else if err != nil {
		return fmt.Errorf("nothing was sent: whether key file %s has an account is unknown: %w\n"+
			"If it has none, use --public-key %s, which needs no gateway", k.newKeyPath, err, key)
	}
	return fmt.Errorf("nothing was sent: key file %s can sign for account %[2]d already: use it with --account %[2]d "+
		"if that account is yours, and otherwise choose another file name", k.newKeyPath, account)
}

// checkLinkedAccount keeps an operation of account from recording it in an older file of --new-key that finds another by its link.
func (k *keyArgument) checkLinkedAccount(ctx context.Context, ledger *client.Client, account uint64) error {
	if !k.isNewKeyReused || k.createsAccount() {
		return nil
	}
	key := client.MakeAccountKey(k.newKey.PublicKey)
	linked, found, err := findOtherAccount(ctx, ledger, key, account)
	if !found {
		return err
	}
	return fmt.Errorf("nothing was sent: key file %s already belongs to account %d: choose another file name, or use --public-key %s",
		k.newKeyPath, linked, key)
}

// findOtherAccount returns the account that key finds, unless that is account. A link that an older account contests finds none.
func findOtherAccount(ctx context.Context, ledger *client.Client, key client.AccountKey, account uint64) (uint64, bool, error) {
	// FindAccount would wait for the migration, also if key is linked to account.
	if link, err := ledger.Read(ctx, client.QueryKeyLink(key)); err != nil || link.KeyLink == nil || link.KeyLink.Account == account {
		return 0, false, err
	}
	linked, err := ledger.FindAccount(ctx, key)
	if _, isContested := errors.AsType[*client.UnlinkedKeyError](err); isContested || errors.Is(err, client.ErrNoAccount) {
		return 0, false, nil
	}
	return linked, err == nil && linked != account, err
}

// createsAccount reports whether the operation creates an account for the file of --new-key.
func (k *keyArgument) createsAccount() bool {
	return k.newKeyPath != "" && (k.operation.Kind == market.CreateAccount || k.operation.Kind == market.OpenAccount)
}

// makeCreationID returns a name for the operation of account with the chosen nonce, which may be nil. Of all operations with
// one name, the ledger executes at most one successfully. The name is empty if there is no such guarantee.
func (k *keyArgument) makeCreationID(account uint64, nonce *uint64) string {
	switch {
	case k.operation.Kind == market.OpenAccount:
		return k.operation.Kind.String()
	case nonce != nil:
		return fmt.Sprintf("account=%d nonce=%d", account, *nonce)
	}
	return ""
}

// checkCreation refuses an operation with creationID that could succeed besides the one of an earlier markCreation.
// The ledger cannot rule that out, because it does not know of a transaction before its execution.
func (k *keyArgument) checkCreation(creationID string) error {
	if !k.createsAccount() || !k.newKey.MayHaveAccount || creationID != "" && creationID == k.newKey.CreationID {
		return nil
	}
	return fmt.Errorf("key file %s may have an account that it could not record, or may still get one, from an earlier command: "+
		"finish that command, choose another file name, or use --public-key %s if its transaction has expired unexecuted. "+
		"A skipped or refused transaction can still execute until its expiry",
		k.newKeyPath, client.MakeAccountKey(k.newKey.PublicKey))
}

// checkCreationNonce refuses a first creation whose chosen nonce, which may be nil, is used. After a submission, ErrNonceUsed
// would not rule out the transaction itself, so the mark of markCreation would have to stay.
func (k *keyArgument) checkCreationNonce(ctx context.Context, ledger *client.Client, account uint64, nonce *uint64) error {
	if !k.createsAccount() || k.newKey.MayHaveAccount || nonce == nil {
		return nil
	}
	answer, err := ledger.Read(ctx, client.QueryNonce(account, *nonce))
	if err == nil && answer.IsNonceUsed {
		return fmt.Errorf("nothing was sent: nonce %d of account %d is used: choose another --nonce", *nonce, account)
	}
	return err
}

// runOffline calls output, which hands the operation of account to another command. isRetry is set if output adds no further operation.
func (k *keyArgument) runOffline(ctx context.Context, session *Session, account uint64, isRetry bool, output func() error) error {
	if k.newKey == nil {
		return output()
	}
	// A nonce does not exclude a second operation in the same draft.
	creationID := k.makeCreationID(account, nil)
	if !isRetry {
		if err := k.checkCreation(creationID); err != nil {
			return err
		}
		if err := k.checkKeyHasNoAccount(ctx, session.Ledger); err != nil {
			return err
		}
	}
	if err := output(); err != nil {
		return err
	}
	if err := k.saveKeyPath(session, account); err != nil {
		fmt.Fprintf(session.Stderr, "Key file %s will not record its account, so use it with --account: %v\n", k.newKeyPath, err)
	}
	return k.markCreation(creationID)
}

// markCreation records in the file of --new-key, if there is one, that the operation with creationID may give its key an account.
func (k *keyArgument) markCreation(creationID string) error {
	if !k.createsAccount() {
		return nil
	}
	k.newKey.MayHaveAccount, k.newKey.CreationID = true, creationID
	return k.newKey.writeFile(k.newKeyPath)
}

// recordAccount saves in the file of --new-key, if there is one, the account that the successful event gave its key.
func (k *keyArgument) recordAccount(event client.Event) error {
	if k.newKey == nil || k.newKey.Account != nil {
		return nil
	}
	k.newKey.Account = new(getKeyAccount(event))
	k.newKey.MayHaveAccount, k.newKey.CreationID = false, ""
	return k.newKey.writeFile(k.newKeyPath)
}

// getKeyAccount returns the account that the successful event gave the key of its operation.
func getKeyAccount(event client.Event) uint64 {
	if event.Operation.Kind.GetAllocatedName() != "" {
		return event.Receipt.Allocated
	}
	return event.Account
}

// newKeyFile names the file of --new-key for an operation that another command will send.
type newKeyFile struct {
	Path      string           `json:"path"`
	PublicKey client.PublicKey `json:"public_key"`
}

// saveKeyPath lets recordNewKeys find the file of --new-key after the operation of account.
func (k *keyArgument) saveKeyPath(session *Session, account uint64) error {
	keyPath, keyErr := fileio.ResolveLinks(k.newKeyPath)
	path, err := getStatePath(session.Ledger, "new-key", account, *k.operation)
	err = cmp.Or(keyErr, err)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err == nil {
		err = fileio.WriteJSON(path, newKeyFile{keyPath, k.newKey.PublicKey}, privateFileMode)
	}
	return err
}

// recordNewKeys calls recordAccount for each successful operation of event that has had a saveKeyPath. It leaves a key file
// unchanged that finds another account by its link, which the offline command could not read.
func recordNewKeys(ctx context.Context, session *Session, event client.Event) (err error) {
	for _, step := range event.Steps {
		// Only the proof of the amounts shows what a step has allocated.
		if event.AmountsProof != nil || step.Operation.Kind.GetAllocatedName() == "" {
			err = errors.Join(err, recordNewKeys(ctx, session, step))
		}
	}
	path, found := findStateFile(session.Ledger, "new-key", event.Account, event.Operation)
	if !found || event.Receipt.Status != client.StatusOK {
		return err
	}
	var saved newKeyFile
	err = fileio.ReadJSON(path, &saved)
	if err != nil {
		return err
	}
	// The user may since have moved or replaced the key file.
	key, err := ReadKeyFile(saved.Path)
	if err == nil && key.PublicKey == saved.PublicKey && key.Account == nil {
		switch linked, found, err := findOtherAccount(ctx, session.Ledger, client.MakeAccountKey(key.PublicKey), getKeyAccount(event)); {
		case err != nil:
			return fmt.Errorf("the operation succeeded, but key file %s lacks its account until `remint wallet lookup %s`: %w",
				saved.Path, event.Transaction.ID(), err)
		case found:
			fmt.Fprintf(session.Stderr, "Key file %s still belongs to account %d. To sign for account %[3]d, add --account %[3]d.\n",
				saved.Path, linked, getKeyAccount(event))
		default:
			argument := keyArgument{operation: &event.Operation, newKeyPath: saved.Path, newKey: key}
			if err := argument.recordAccount(event); err != nil {
				return err
			}
		}
	}
	return os.Remove(path)
}
