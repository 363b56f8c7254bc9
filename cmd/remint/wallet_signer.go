package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
)

// signerFlags selects an account and its key. The name of each flag starts with prefix.
type signerFlags struct {
	command                     *cobra.Command
	prefix, keyPath             string
	account, developmentAccount uint64
}

// addSignerFlags adds the flags of a signer, whose role completes "the key that".
func addSignerFlags(command *cobra.Command, prefix, role string) *signerFlags {
	s, flags := &signerFlags{command: command, prefix: prefix}, command.Flags()
	flags.StringVar(&s.keyPath, prefix+"key", "", "the key `FILE` that "+role)
	flags.Uint64Var(&s.account, prefix+"account", 0, "the account `ID` of --"+prefix+"key (default: the one in the key file, or to which the key is linked)")
	flags.Uint64Var(&s.developmentAccount, prefix+"dev-account", 0, "the genesis account `ID` of a development network that "+role)
	command.MarkFlagsMutuallyExclusive(prefix+"key", prefix+"dev-account")
	command.MarkFlagsMutuallyExclusive(prefix+"account", prefix+"dev-account")
	return s
}

func (s *signerFlags) hasFlag(name string) bool { return s.command.Flags().Changed(s.prefix + name) }

func (s *signerFlags) isSet() bool {
	return s.hasFlag("key") || s.hasFlag("account") || s.hasFlag("dev-account")
}

// loadKey returns the key, and the account that is stored with it or nil, without network access.
func (s *signerFlags) loadKey(session *walletSession) (_ *client.PrivateKey, account *uint64, _ error) {
	if s.hasFlag("dev-account") {
		key, err := session.ledger.DeriveDevelopmentKey(s.developmentAccount)
		return key, &s.developmentAccount, err
	}
	if s.keyPath == "" {
		return nil, nil, fmt.Errorf("no signer: add --%[1]skey FILE, or --%[1]sdev-account ID on a development network",
			s.prefix)
	}
	saved, err := readWalletKey(s.keyPath)
	if err != nil {
		return nil, nil, err
	}
	return client.NewPrivateKey(saved.Seed), saved.Account, nil
}

func (s *signerFlags) loadSigner(
	ctx context.Context, session *walletSession,
) (account uint64, _ *client.PrivateKey, _ error) {
	key, storedAccount, err := s.loadKey(session)
	switch {
	case err != nil:
		return 0, nil, err
	case s.hasFlag("account"):
		account = s.account
	case storedAccount != nil:
		account = *storedAccount
	default:
		// The link counts also after the key's removal, so that a repeated command finds its record.
		var link client.Answer
		link, err = session.ledger.Read(ctx, client.QueryKeyLink(client.MakeAccountKey(key.Public())))
		switch {
		case err != nil:
			err = fmt.Errorf("key file %s names no account: add --%saccount ID, because the lookup failed: %w", s.keyPath, s.prefix, err)
		case link.KeyLink == nil:
			err = fmt.Errorf("key file %[1]s names no account: add --%[2]saccount ID, or register the key with `remint wallet create-account --new-key %[1]s`", s.keyPath, s.prefix)
		default:
			account = link.KeyLink.Account
		}
	}
	return account, key, err
}

// loadSponsor returns the signer as a sponsor, or nil if none of its flags is set.
func (s *signerFlags) loadSponsor(ctx context.Context, session *walletSession) (sponsor client.Sponsor, _ error) {
	if !s.isSet() {
		return nil, nil
	}
	account, key, err := s.loadSigner(ctx, session)
	return client.NewSponsor(account, key), err
}
