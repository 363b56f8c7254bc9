package client

import (
	"cmp"
	"context"
	"errors"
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
	search := nonceSearch{client: c, account: account, missing: missing, visit: visit, scans: map[*gateway]*historyScan{}, hasPastValues: true}
	for {
		search.hasAdvanced = false
		err := (&failover{client: c, required: c.requireLatest()}).run(ctx, search.searchHistory)
		if err == nil {
			return search.visitErr
		} else if !search.hasAdvanced || ctx.Err() != nil {
			return fmt.Errorf("%w: account %d used a nonce by height %d, but its transaction is unavailable: %w",
				ErrNonceUsed, account, findMaxHeight(missing), err)
		}
	}
}

// nonceSearch is the progress of visitNonceUses. One height may have more rows than fit in an attempt. So each gateway
// continues where it timed out, and the search goes on while one of them provably advances within that height.
type nonceSearch struct {
	client                     *Client
	account                    uint64
	missing                    map[uint64]uint64
	visit                      func(nonce uint64, event Event) error
	visitErr                   error
	scans                      map[*gateway]*historyScan
	hasPastValues, hasAdvanced bool
}

// historyScan is one gateway's position in the history from maxHeight down.
type historyScan struct {
	maxHeight uint64
	// cursor is the gateway's claim, or empty for the start. lowest is the location of its lowest verified row at maxHeight.
	cursor string
	lowest protocol.Location
}

// moveTo makes maxHeight the start of s, and reports whether that is a change.
func (s *historyScan) moveTo(maxHeight uint64) bool {
	if s.maxHeight == maxHeight {
		return false
	}
	*s = historyScan{maxHeight: maxHeight, lowest: protocol.MakeEndLocation(maxHeight)}
	return true
}

func (s *nonceSearch) searchHistory(ctx context.Context, g *connection) error {
	if s.scans[g.gateway] == nil {
		s.scans[g.gateway] = new(historyScan)
	}
	scan, watchdog := s.scans[g.gateway], startWatchdog(ctx, s.client.getArchiveTimeout())
	scan.moveTo(findMaxHeight(s.missing))
	err := watchdog.stop(s.readPages(watchdog, g, scan))
	if isRejection(err) || errors.Is(err, ErrInvalidProof) {
		scan.cursor = ""
	}
	return err
}

// readPages restarts watchdog only for a visit or a lower proven height, so a gateway cannot keep the search with irrelevant pages.
func (s *nonceSearch) readPages(watchdog *watchdog, g *connection, scan *historyScan) error {
	for limit := min(max(len(s.missing), defaultPageRows), maxPageRows); ; limit = min(2*limit, maxPageRows) {
		page := &remintv1.Page{Cursor: cmp.Or(scan.cursor, protocol.MakeEndLocation(scan.maxHeight).FormatCursor()), Limit: uint32(limit)}
		request := &remintv1.ListTransactionsRequest{Account: s.account, Page: page, WithReceipts: true}
		response, err := g.storefront.ListTransactions(watchdog.ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		missingCount := len(s.missing)
		for _, row := range response.Msg.Events {
			nonce, event, err := s.client.verifyNonceUse(row, s.account, s.missing)
			if err != nil {
				return err
			} else if event == nil {
				continue
			}
			watchdog.restartTimer()
			delete(s.missing, nonce)
			if s.visitErr = s.visit(nonce, *event); s.visitErr != nil || len(s.missing) == 0 {
				return nil
			}
		}
		cursor := response.Msg.NextCursor
		if cursor == "" {
			return newProofError("the history of account %d omits the use of %d nonces", s.account, len(s.missing))
		}
		s.recordAdvance(scan, response.Msg.Events)
		next, err := protocol.ParseCursor(cursor)
		if err == nil && len(s.missing) == missingCount && s.hasPastValues {
			// Without past values, the pages still lead to each use.
			s.hasPastValues = s.client.lowerUseHeights(watchdog.ctx, s.account, s.missing, next.Height) == nil || watchdog.ctx.Err() != nil
		}
		if scan.moveTo(findMaxHeight(s.missing)) {
			watchdog.restartTimer()
			if scan.maxHeight < next.Height {
				continue
			}
		}
		scan.cursor = cursor
	}
}

// recordAdvance sets hasAdvanced if the last of rows is provably at the height of scan, and below its earlier rows.
func (s *nonceSearch) recordAdvance(scan *historyScan, rows []*remintv1.Event) {
	if len(rows) == 0 {
		return
	}
	row := rows[len(rows)-1]
	event, err := s.client.VerifyTransaction(row.Transaction, row.GetOutcome().GetReceipt())
	if err == nil && event.location.Height == scan.maxHeight && event.location.IsBefore(scan.lowest) {
		scan.lowest, s.hasAdvanced = event.location, true
	}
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
