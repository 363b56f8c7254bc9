package wallet

import (
	"cmp"
	"context"
	"fmt"

	"github.com/remint/remint/client"
)

// Signer selects an account and its key: the file at KeyPath, or the key of DevelopmentAccount.
type Signer struct {
	// FlagPrefix starts the name of each flag that an error names.
	FlagPrefix, KeyPath string
	// Account overrides the account of the key file.
	Account, DevelopmentAccount *uint64
}

func (s *Signer) isSet() bool {
	return s.KeyPath != "" || s.Account != nil || s.DevelopmentAccount != nil
}

// loadKey returns the key, and the account that is stored with it or nil, without network access.
func (s *Signer) loadKey(session *Session) (_ *client.PrivateKey, account *uint64, _ error) {
	if s.DevelopmentAccount != nil {
		key, err := session.Ledger.DeriveDevelopmentKey(*s.DevelopmentAccount)
		return key, s.DevelopmentAccount, err
	}
	if s.KeyPath == "" {
		return nil, nil, fmt.Errorf("no signer: add --%[1]skey FILE, or --%[1]sdev-account ID on a development network",
			s.FlagPrefix)
	}
	saved, err := ReadKeyFile(s.KeyPath)
	if err != nil {
		return nil, nil, err
	}
	return client.NewPrivateKey(saved.Seed), saved.Account, nil
}

func (s *Signer) loadSigner(
	ctx context.Context, session *Session,
) (account uint64, _ *client.PrivateKey, _ error) {
	key, storedAccount, err := s.loadKey(session)
	switch {
	case err != nil:
		return 0, nil, err
	case s.Account != nil:
		account = *s.Account
	case storedAccount != nil:
		account = *storedAccount
	default:
		// The link counts also after the key's removal, so that a repeated command finds its record.
		// It does not count if an older account contests it, because anybody can have sent open_account.
		var link client.Answer
		publicKey := client.MakeAccountKey(key.Public())
		if link, err = session.Ledger.Read(ctx, client.QueryKeyLink(publicKey)); link.KeyLink != nil {
			link.KeyLink.Account, err = confirmLinkedAccount(ctx, session.Ledger, publicKey)
		}
		switch {
		case err != nil:
			err = fmt.Errorf("key file %s names no account: add --%saccount ID, because the lookup failed: %w", s.KeyPath, s.FlagPrefix, err)
		case link.KeyLink == nil:
			err = fmt.Errorf("key file %[1]s names no account: add --%[2]saccount ID, or register the key with `remint wallet create-account --new-key %[1]s`", s.KeyPath, s.FlagPrefix)
		default:
			account = link.KeyLink.Account
		}
	}
	return account, key, err
}

// confirmLinkedAccount returns the account to which key is linked, once the migration can no longer replace that link.
func confirmLinkedAccount(ctx context.Context, ledger *client.Client, key client.AccountKey) (uint64, error) {
	if err := ledger.CheckKeyIsUnused(ctx, key); err != nil {
		return 0, err
	}
	link, err := ledger.Read(ctx, client.QueryKeyLink(key))
	if link.KeyLink == nil {
		return 0, cmp.Or(err, client.ErrNoAccount)
	}
	return link.KeyLink.Account, nil
}

// loadSponsor returns the signer as a sponsor, or nil if none of its flags is set.
func (s *Signer) loadSponsor(ctx context.Context, session *Session) (sponsor client.Sponsor, _ error) {
	if !s.isSet() {
		return nil, nil
	}
	account, key, err := s.loadSigner(ctx, session)
	return client.NewSponsor(account, key), err
}
