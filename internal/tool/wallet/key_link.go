package wallet

import (
	"context"
	"fmt"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// linkNewKey lets the key of --new-key sign link_key for the account that the successful event gave it, so that a proof leads
// its sign-in there. A failure leaves the outcome of event as it is, and the sign-in then gets an error that names the account.
func (s *Send) linkNewKey(ctx context.Context, session *Session, event client.Event, isOfEarlierRun bool) {
	kind := event.Operation.Kind
	if s.keyArgument.newKey == nil || kind != market.AddKey && kind != market.RotateKey && kind != market.FinishRecovery {
		return
	}
	if err := s.submitLink(ctx, session, event.Account, isOfEarlierRun); err != nil {
		fmt.Fprintf(session.Stderr, "The operation succeeded, but the new key may not be linked to account %d: %v\n"+
			"Run `remint wallet link-key --key %s` before it signs in.\n", event.Account, err, s.NewKeyPath)
	}
}

func (s *Send) submitLink(ctx context.Context, session *Session, account uint64, isOfEarlierRun bool) error {
	if rules, err := session.Ledger.GetRulesVersion(ctx); err != nil || rules < protocol.Rules3 {
		return err
	}
	key := client.NewPrivateKey(s.keyArgument.newKey.Seed)
	publicKey := client.MakeAccountKey(key.Public())
	// The key may have signed another link since an earlier run. A link that has appeared during this one is a stranger's.
	link, err := session.Ledger.Read(ctx, client.QueryKeyLink(publicKey))
	if err != nil || link.KeyLink != nil && (isOfEarlierRun || link.KeyLink.Account == account) {
		return err
	}
	_, receipt, err := session.Ledger.SubmitSponsored(ctx, account, key, client.LinkKey(publicKey), s.options.Sponsor)
	if err != nil {
		return err
	} else if receipt.Status != client.StatusOK {
		return fmt.Errorf("link_key %s with %s", receipt.Status, receipt.Code)
	}
	fmt.Fprintf(session.Stderr, "Linked the new key to account %d, for one more fee.\n", account)
	return nil
}
