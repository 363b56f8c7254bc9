package wallet

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/remint/remint/client"
)

// DeliverPacks delivers the opening of drop with index, or all pending ones if that is nil.
func DeliverPacks(ctx context.Context, session *Session, signer, sponsor *Signer, drop uint64, index *uint64) (err error) {
	if _, err := session.Ledger.GetStatus(ctx); err != nil {
		return err
	}
	opener := &client.Opener{Client: session.Ledger}
	if opener.Account, opener.Key, err = signer.loadSigner(ctx, session); err != nil {
		return err
	}
	if opener.Sponsor, err = sponsor.loadSponsor(ctx, session); err != nil {
		return err
	}
	if index != nil {
		opening, err := opener.DeliverPack(ctx, drop, *index)
		if err != nil {
			return err
		}
		return session.printLine(formatOpening(opening, session.IsJSON))
	}
	count, openingCount, err := opener.DeliverPacks(ctx, drop, 0)
	switch {
	case err != nil:
		return fmt.Errorf("after %d deliveries: %w", count, err)
	case session.IsJSON:
		return session.printLine(fmt.Sprintf(`{"opening_count":%d,"delivered_count":%d}`, openingCount, count))
	}
	return session.printLine(fmt.Sprintf("delivered %d, so all %d openings are complete", count, openingCount))
}

// deliverOpenedPack delivers the pack that event has opened, and returns line, its description, with the contents.
func (s *Send) deliverOpenedPack(ctx context.Context, session *Session, event client.Event, line string) (string, error) {
	drop, index := event.Operation.Drop, event.Receipt.Allocated
	opener := *s.opener
	opener.Sponsor = s.options.Sponsor
	// An earlier run may have delivered it.
	answer, err := session.Ledger.Read(ctx, client.QueryOpening(drop, index))
	if err == nil {
		err = opener.CompleteOpening(ctx, answer.Opening)
	}
	if err != nil {
		return line, fmt.Errorf("%w\nFinish with `remint wallet deliver-packs --drop %d --opening %d`", err, drop, index)
	}
	if !session.IsJSON {
		return line + " contents=" + formatContents(answer.Opening.Contents), nil
	}
	contents, _ := json.Marshal(answer.Opening.Contents) // Encoding integers cannot fail.
	return fmt.Sprintf(`%s,"contents":%s}`, strings.TrimSuffix(line, "}"), contents), nil
}

func formatOpening(opening *client.Opening, isJSON bool) string {
	if isJSON {
		text, _ := json.Marshal(opening) // Encoding integers cannot fail.
		return string(text)
	}
	return fmt.Sprintf("delivered: opening=%d account=%d contents=%s", opening.Index, opening.Account, formatContents(opening.Contents))
}

func formatContents(contents []client.PackItem) string {
	names := make([]string, len(contents))
	for slot, item := range contents {
		names[slot] = fmt.Sprintf("%d/%d", item.Drop, item.Serial)
	}
	return strings.Join(names, ",")
}

// makeReveal returns operation, a reveal_packs, with the seal of its height.
func makeReveal(ctx context.Context, ledger *client.Client, operation client.Operation) (client.Operation, error) {
	seal, err := ledger.GetSeal(ctx, operation.OpenHeight)
	if err != nil {
		return operation, fmt.Errorf("nothing was sent: get the seal of --open-height %d: %w", operation.OpenHeight, err)
	}
	return client.RevealPacks(operation.Drop, seal), nil
}
