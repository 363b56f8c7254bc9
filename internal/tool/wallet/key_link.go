package wallet

import (
	"context"
	"fmt"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// needsLink reports whether the operation gives the key of --new-key to an account without linking it.
func (s *Send) needsLink() bool {
	kind := s.Operation.Kind
	return s.keyArgument.newKey != nil && (kind == market.AddKey || kind == market.RotateKey || kind == market.FinishRecovery)
}

// linkNewKey lets the key of --new-key sign link_key for the account that the successful event gave it, so that a proof leads
// its sign-in there. It returns an error if a repeated command can complete the link, and otherwise prints the commands that do.
func (s *Send) linkNewKey(ctx context.Context, session *Session, event client.Event, isOfEarlierRun bool) error {
	if !s.needsLink() {
		return nil
	}
	result := s.submitLink(ctx, session, event.Account, isOfEarlierRun)
	command := "remint wallet link-key --key " + s.NewKeyPath
	switch {
	case result == nil:
	case result.hasCode(protocol.CodeTooFewSignatures.String()):
		fmt.Fprintf(session.Stderr, "The new key is not linked, because account %d has a threshold. Before it signs in, run `%s --signer OTHER_KEY "+
			"--draft link.json`, then sign-draft with each key, and submit-draft.\n", event.Account, command)
	case result.err != nil && !result.isRejected():
		return fmt.Errorf("the operation succeeded, but the new key may not be linked to account %d: %w\nRepeat the command, or run `%s`",
			event.Account, result.err, command)
	case result.err != nil || result.receipt.Status != client.StatusOK:
		reason := result.err
		if reason == nil {
			reason = fmt.Errorf("link_key %s with %s", result.receipt.Status, result.receipt.Code)
		}
		fmt.Fprintf(session.Stderr, "The new key is not linked to account %d: %v\nRun `%s` before it signs in.\n", event.Account, reason, command)
	default:
		fmt.Fprintf(session.Stderr, "Linked the new key to account %d, for one more fee.\n", event.Account)
	}
	return nil
}

// submitLink returns nil if the key needs no link_key.
func (s *Send) submitLink(ctx context.Context, session *Session, account uint64, isOfEarlierRun bool) *attempt {
	if rules, err := session.Ledger.GetRulesVersion(ctx); err != nil {
		return &attempt{err: err}
	} else if rules < protocol.Rules3 {
		return nil
	}
	key := client.NewPrivateKey(s.keyArgument.newKey.Seed)
	publicKey := client.MakeAccountKey(key.Public())
	// The key may have signed another link since an earlier run. A link that has appeared during this one is a stranger's.
	if link, err := session.Ledger.Read(ctx, client.QueryKeyLink(publicKey)); err != nil {
		return &attempt{err: err}
	} else if link.KeyLink != nil && (isOfEarlierRun || link.KeyLink.Account == account) {
		return nil
	}
	transaction, receipt, err := session.Ledger.SubmitSponsored(ctx, account, key, client.LinkKey(publicKey), s.options.Sponsor)
	return &attempt{transaction: transaction, receipt: receipt, err: err}
}
