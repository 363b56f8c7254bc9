package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/remint/remint/client"
)

// DraftTarget makes a Send append its operation to the draft file at Path, unless that is empty.
type DraftTarget struct {
	Path string
	// SignerKeys are public keys in hexadecimal that will sign for the account.
	SignerKeys []string
	// Lifetime replaces the expiry of the draft, unless it is 0.
	Lifetime time.Duration
}

// loadParty returns the account of signer with its key, if that is on this machine, and with d.SignerKeys.
func (d *DraftTarget) loadParty(ctx context.Context, session *Session, signer *Signer) (client.Party, error) {
	var party client.Party
	if d.SignerKeys != nil && signer.KeyPath == "" && signer.Account != nil {
		party.Account = *signer.Account
	} else {
		account, key, err := signer.loadSigner(ctx, session)
		if err != nil {
			return party, fmt.Errorf("%w\nFor a key that is elsewhere, use --account ID --signer HEX", err)
		}
		party = client.Party{Account: account, Keys: []client.AccountKey{client.MakeAccountKey(key.Public())}}
	}
	for _, text := range d.SignerKeys {
		var key client.AccountKey
		err := key.UnmarshalText([]byte(text))
		if err != nil {
			return party, fmt.Errorf("--signer: %w: use a key that `remint get keys ACCOUNT` lists", err)
		}
		party.Keys = append(party.Keys, key)
	}
	return party, nil
}

// mergeParty returns parties with the account and all keys of added.
func mergeParty(parties []client.Party, added client.Party) []client.Party {
	index := slices.IndexFunc(parties, func(party client.Party) bool { return party.Account == added.Account })
	if index < 0 {
		return append(parties, added)
	}
	for _, key := range added.Keys {
		if !slices.Contains(parties[index].Keys, key) {
			parties[index].Keys = append(parties[index].Keys, key)
		}
	}
	return parties
}

// inheritOptions gives options, which are those of account, the nonce and expiry of previous. It fails if replacing
// previous would lose a signature or ignore an option.
func inheritOptions(options *client.SignOptions, account uint64, previous *Draft) error {
	envelope := previous.decodeEnvelope()
	switch {
	case slices.ContainsFunc(previous.listKeys(), func(key draftKey) bool { return key.HasSigned }):
		return fmt.Errorf("draft %s is signed already: choose another file name", previous.path)
	case envelope.Sponsor != nil && options.Sponsor == nil:
		return fmt.Errorf("draft %s has a sponsor, who must sign again: repeat its flags", previous.path)
	case options.Nonce != nil && account != envelope.Account:
		return fmt.Errorf("--nonce applies only to the first party of draft %s, account %d: "+
			"begin a draft with the operation of account %d", previous.path, envelope.Account, account)
	case options.Nonce != nil && *options.Nonce != envelope.Nonce:
		return fmt.Errorf("draft %s has nonce %d: give --nonce with the first operation", previous.path, envelope.Nonce)
	case !envelope.HasExpiringNonce:
		options.Nonce = &envelope.Nonce
	}
	options.Expiry = previous.Expiry()
	return nil
}

// isEqualStep ignores the end time of a bid, which each run may bind differently.
func isEqualStep(a, b client.Step) bool {
	if a.Operation.Kind == client.KindPlaceBid {
		a.Operation.EndTimeMs = b.Operation.EndTimeMs
	}
	return a.Account == b.Account && bytes.Equal(a.Operation.Encode(), b.Operation.Encode())
}

// appendOperation adds the operation of party to the draft file, which it creates if there is none.
func (d *DraftTarget) appendOperation(
	ctx context.Context, session *Session, party client.Party, operation client.Operation,
	options client.SignOptions,
) error {
	var parties []client.Party
	var steps []client.Step
	hasOwnNonce, step := options.Nonce != nil, client.Step{Account: party.Account, Operation: operation}
	previous, err := ReadDraftFile(session.Ledger, d.Path)
	if err == nil {
		parties, steps = previous.Parties(), previous.Steps()
		err = inheritOptions(&options, party.Account, previous)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A command with a nonce or an idempotency key is safe to repeat. After later steps it may be the start of a repeated script.
	switch index := slices.IndexFunc(steps, func(other client.Step) bool { return isEqualStep(other, step) }); {
	case index < 0 || !hasOwnNonce:
		steps = append(steps, step)
	case index == len(steps)-1:
		fmt.Fprintf(session.Stderr, "Draft %s has this operation already. To add it again, omit --idempotency-key and --nonce.\n", d.Path)
	default:
		return fmt.Errorf("draft %s has this operation already at index %d, and later ones: sign it, delete it to begin again, "+
			"or omit --idempotency-key and --nonce to add the operation again", d.Path, index)
	}
	if d.Lifetime > 0 || options.Expiry.IsZero() {
		session.correctClock(ctx)
	}
	if d.Lifetime > 0 {
		options.Expiry = session.Ledger.Now().Add(d.Lifetime)
	}
	draft := &Draft{path: d.Path}
	draft.Draft, err = session.Ledger.NewDraft(ctx, mergeParty(parties, party), steps, options)
	if err != nil {
		return err
	}
	err = draft.writeFile()
	if err != nil {
		return err
	}
	return session.printLine(draft.formatContent(session.IsJSON))
}
