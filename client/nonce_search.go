package client

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// recordNonceWrite notes the writeHeight of the value with keyIndex of a QueryNonce. The first value is the nonce's word.
func (a *Answer) recordNonceWrite(keyIndex int, writeHeight uint64) {
	if a.nonceWriteHeight = max(a.nonceWriteHeight, writeHeight); keyIndex == 0 {
		a.wordWriteHeight = writeHeight
	}
}

// getMaxUseHeight returns a height by which the used nonce of a QueryNonce was used. That of a permanent nonce ignores the
// buckets, which all later expiring nonces of the account write.
func (a *Answer) getMaxUseHeight() uint64 {
	if a.nonceStatus.IsPermanent {
		return a.wordWriteHeight
	}
	return a.nonceWriteHeight
}

// visitNonceUses visits the transaction of account that has provably used each nonce of missing, and deletes that nonce. missing
// maps it to its getMaxUseHeight. The history is only a hint, because each receipt proves its use. The number of pages does not
// depend on the account's transactions at other heights. It returns the error of visit, or ErrNonceUsed if no gateway supplies a
// transaction.
func (c *Client) visitNonceUses(ctx context.Context, account uint64, missing map[uint64]uint64, visit func(nonce uint64, event Event) error) error {
	if len(missing) == 0 {
		return nil
	}
	var visitErr error
	search, hasPastValues := failover{client: c, required: c.requireLatest()}, true
	err := search.run(ctx, func(ctx context.Context, g *connection) error {
		// Only a visit or a lower proven height restarts the timeout, so a gateway cannot prolong the search with irrelevant pages.
		watchdog, maxHeight := startWatchdog(ctx, c.getArchiveTimeout()), findMaxHeight(missing)
		page := &remintv1.Page{
			Cursor: protocol.MakeEndLocation(maxHeight).FormatCursor(), Limit: uint32(min(max(len(missing), defaultPageRows), maxPageRows)),
		}
		for page.Cursor != "" {
			request := &remintv1.ListTransactionsRequest{Account: account, Page: page, WithReceipts: true}
			response, err := g.storefront.ListTransactions(watchdog.ctx, connect.NewRequest(request))
			if err != nil {
				return watchdog.stop(err)
			}
			missingCount := len(missing)
			for _, row := range response.Msg.Events {
				nonce, event, err := c.verifyNonceUse(row, account, missing)
				if err != nil {
					return watchdog.stop(err)
				} else if event == nil {
					continue
				}
				watchdog.restartTimer()
				delete(missing, nonce)
				if visitErr = visit(nonce, *event); visitErr != nil || len(missing) == 0 {
					return watchdog.stop(nil)
				}
			}
			page.Cursor = response.Msg.NextCursor
			next, err := protocol.ParseCursor(page.Cursor)
			if err != nil || len(missing) < missingCount {
				continue
			}
			// Without past values, the pages still lead to each use.
			hasPastValues = hasPastValues && c.lowerUseHeights(watchdog.ctx, account, missing, next.Height) == nil
			if height := findMaxHeight(missing); height < maxHeight {
				if maxHeight = height; height < next.Height {
					page.Cursor = protocol.MakeEndLocation(height).FormatCursor()
				}
				watchdog.restartTimer()
			}
		}
		return watchdog.stop(newProofError("the history of account %d omits the use of %d nonces", account, len(missing)))
	})
	if err != nil {
		return fmt.Errorf("%w: account %d used a nonce by height %d, but its transaction is unavailable: %w",
			ErrNonceUsed, account, findMaxHeight(missing), err)
	}
	return visitErr
}

func findMaxHeight(useHeights map[uint64]uint64) uint64 {
	return slices.Max(slices.Collect(maps.Values(useHeights)))
}

// lowerUseHeights replaces each of useHeights above height with the last write of its nonce's word up to height, if the state at
// height proves that the nonce was used.
func (c *Client) lowerUseHeights(ctx context.Context, account uint64, useHeights map[uint64]uint64, height uint64) error {
	words := map[uint64][]uint64{}
	for nonce, useHeight := range useHeights {
		if word := nonce / contract.NoncesPerWord; useHeight > height {
			words[word] = append(words[word], nonce)
		}
	}
	makeQuery := func(nonces []uint64) Query { return QueryNonce(account, nonces[0]).AtHeight(height) }
	return visitAnswers(ctx, c, slices.Collect(maps.Values(words)), makeQuery, func(nonces []uint64, answer Answer) {
		for _, nonce := range nonces {
			if contract.IsNonceUsed(answer.nonceWord, nonce) {
				useHeights[nonce] = answer.wordWriteHeight
			}
		}
	})
}

// verifyNonceUse returns the event of row if that has executed with a nonce of account that is in missing, or else nil.
func (c *Client) verifyNonceUse(row *remintv1.Event, account uint64, missing map[uint64]uint64) (nonce uint64, _ *Event, _ error) {
	envelope, err := protocol.RawTransaction(row.Transaction).DecodeEnvelope()
	if err != nil {
		return 0, nil, nil
	}
	for _, party := range listParties(&envelope) {
		if _, isMissing := missing[party.Nonce]; isMissing && party.Account == account {
			event, err := c.VerifyTransaction(row.Transaction, row.GetOutcome().GetReceipt())
			if err != nil || event.Receipt.Status == StatusSkipped {
				return 0, nil, err
			}
			return party.Nonce, &event, nil
		}
	}
	return 0, nil, nil
}
