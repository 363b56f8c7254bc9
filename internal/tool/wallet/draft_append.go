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
	// Occurrence numbers the operation among the equal ones of the draft, from 1, or is 0.
	Occurrence uint64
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

func countEqualSteps(steps []client.Step, step client.Step) (equalCount uint64) {
	for _, other := range steps {
		if isEqualStep(other, step) {
			equalCount++
		}
	}
	return equalCount
}

// hasOccurrence reports whether the draft file has d.Occurrence of step, so that appendOperation will add nothing.
func (d *DraftTarget) hasOccurrence(ledger *client.Client, step client.Step) bool {
	if d.Occurrence == 0 {
		return false
	}
	draft, err := ReadDraftFile(ledger, d.Path) // appendOperation reports an error.
	return err == nil && d.Occurrence <= countEqualSteps(draft.Steps(), step)
}

// addStep returns steps with step. A retry and a further equal operation are the same command, so a draft with a chosen nonce,
// which must pay once, needs d.Occurrence to tell them apart. hasOwnNonce is set if this command names that nonce.
func (d *DraftTarget) addStep(session *Session, steps []client.Step, step client.Step, hasChosenNonce, hasOwnNonce bool) ([]client.Step, error) {
	equalCount := countEqualSteps(steps, step)
	// The command of the first step named the nonce, so one without it is no retry of that.
	mayBeRetry := equalCount > 1 || equalCount == 1 && (hasOwnNonce || !isEqualStep(steps[0], step))
	switch {
	case d.Occurrence == 0 && mayBeRetry && hasChosenNonce:
		return nil, fmt.Errorf("draft %s is unchanged: it has an idempotency key or a nonce, and has this operation already. "+
			"Pass --occurrence %d to add it again, or --occurrence %d if this is a retry", d.Path, equalCount+1, equalCount)
	case d.Occurrence > equalCount+1:
		return nil, fmt.Errorf("draft %s lacks occurrence %d of this operation, which precedes --occurrence %d", d.Path, equalCount+1, d.Occurrence)
	case d.Occurrence > 0 && d.Occurrence <= equalCount:
		fmt.Fprintf(session.Stderr, "Draft %s has occurrence %d of this operation already.\n", d.Path, d.Occurrence)
		return steps, nil
	}
	return append(steps, step), nil
}

// appendOperation adds the operation of party to the draft file, which it creates if there is none. The caller holds lockDraftFile.
func (d *DraftTarget) appendOperation(
	ctx context.Context, session *Session, party client.Party, operation client.Operation,
	options client.SignOptions,
) error {
	var parties []client.Party
	var steps []client.Step
	hasOwnNonce := options.Nonce != nil
	previous, err := ReadDraftFile(session.Ledger, d.Path)
	if err == nil {
		parties, steps = previous.Parties(), previous.Steps()
		err = inheritOptions(&options, party.Account, previous)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if steps, err = d.addStep(session, steps, client.Step{Account: party.Account, Operation: operation}, options.Nonce != nil, hasOwnNonce); err != nil {
		return err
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
