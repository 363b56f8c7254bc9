package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/wire"
)

const historyRowCount = 6

// historyLedger has one transfer of account 1 at each of several heights. Its transactions and receipts are newest first.
type historyLedger struct {
	*ledgertest.Ledger
	transactions, receipts [][]byte
}

// newHistoryLedger seals its transfers under protocol.Rules6. Ledgers with different amounts are clones of each other.
func newHistoryLedger(t *testing.T, genesisRules protocol.RulesVersion, amount uint64) *historyLedger {
	l := &historyLedger{Ledger: ledgertest.NewWithRules(genesisRules)}
	if genesisRules < protocol.Rules6 {
		l.Seal()
		l.ActivateRules(protocol.Rules6)
	}
	signer := openClient(t, l.Ledger)
	for range historyRowCount {
		transaction := signOperation(t, signer, 1, client.Transfer(2, amount)).Bytes()
		l.transactions, l.receipts = slices.Insert(l.transactions, 0, transaction), slices.Insert(l.receipts, 0, l.Seal(transaction)[0])
	}
	return l
}

func (l *historyLedger) listRows(t *testing.T) []client.Event {
	page, err := openClient(t, l.Ledger, startGateway(t, l.Ledger, ledgertest.Faults{})).ListTransactions(makeContext(t), 1, client.PageRequest{})
	require.NoError(t, err)
	require.True(t, page.IsComplete)
	require.Len(t, page.Rows, historyRowCount)
	return page.Rows
}

func TestReceiptOfAPageVerifiesAlone(t *testing.T) {
	ledger := newHistoryLedger(t, protocol.Rules6, 1)
	for index, row := range ledger.listRows(t) {
		verifier := openClient(t, ledger.Ledger)
		event, err := verifier.VerifyTransaction(row.Transaction.Bytes(), row.Receipt.Proof)
		require.NoError(t, err)
		require.Equal(t, row.Receipt, event.Receipt)
		// Only the newest row is at the height of the page's one signature.
		require.Equal(t, index == 0, slices.Equal(row.Receipt.Proof, ledger.receipts[index]))
		for offset := 0; index == historyRowCount-1 && offset < len(row.Receipt.Proof); offset++ {
			altered := slices.Clone(row.Receipt.Proof)
			altered[offset] ^= 1
			_, err := verifier.VerifyReceipt(row.Transaction.ID(), altered)
			require.ErrorIs(t, err, client.ErrInvalidProof, "offset=%d", offset)
		}
	}
}

func TestPageRejectsTheRowOfAClone(t *testing.T) {
	const rowIndex = 3
	for _, rules := range []protocol.RulesVersion{protocol.Rules5, protocol.Rules6} {
		original, clone := newHistoryLedger(t, rules, 1), newHistoryLedger(t, rules, 2)
		original.listRows(t)
		var seal protocol.Seal
		rest, err := protocol.CutSeal(clone.receipts[rowIndex], &seal)
		require.NoError(t, err)
		require.NoError(t, openClient(t, original.Ledger).Genesis().Signatures().VerifySeal(&seal))
		for name, test := range map[string]struct {
			receipt        []byte
			omitsAncestry  bool
			expectedReason string
		}{
			"signed":      {clone.receipts[rowIndex], false, "has its own seal"},
			"anchored":    {clone.listRows(t)[rowIndex].Receipt.Proof, false, "has its own seal"},
			"reference":   {protocol.JoinSeal(new(protocol.SealReference(seal.Header.Height)), rest), false, "chunk"},
			"no ancestry": {clone.receipts[rowIndex], true, "ancestry of the response"},
		} {
			t.Run(fmt.Sprintf("rules=%d/%s", rules, name), func(t *testing.T) {
				gateway := startAlteringHistory(t, original.Ledger, new(atomic.Int64), func(response *remintv1.ListTransactionsResponse) {
					event := response.Events[rowIndex]
					if event.Transaction, event.Outcome.Receipt = clone.transactions[rowIndex], test.receipt; test.omitsAncestry {
						response.Ancestry = nil
					}
				})
				_, err := openClient(t, original.Ledger, gateway).ListTransactions(makeContext(t), 1, client.PageRequest{})
				require.ErrorIs(t, err, client.ErrInvalidProof)
				require.ErrorContains(t, err, test.expectedReason)
			})
		}
	}
}

func TestActivationProofMustHaveTheSealOfTheAnchor(t *testing.T) {
	ledger := ledgertest.NewWithRules(protocol.Rules5)
	var activationProof []byte
	gateway := startAlteringHistory(t, ledger, new(atomic.Int64), func(response *remintv1.ListTransactionsResponse) {
		if activationProof == nil {
			var anchor protocol.Anchor
			require.NoError(t, wire.Decode(response.Ancestry.Anchor, &anchor))
			rest, err := protocol.CutSeal(response.Ancestry.ActivationProof, new(protocol.SealReference))
			require.NoError(t, err)
			activationProof = protocol.JoinSeal(&anchor.Seal, rest)
			return
		}
		response.Ancestry.ActivationProof = activationProof
	})
	c := openClient(t, ledger, gateway)
	_, err := c.ListTransactions(makeContext(t), 1, client.PageRequest{})
	require.NoError(t, err)
	ledger.ActivateRules(protocol.Rules6)
	ledger.Seal(signOperation(t, c, 1, client.Transfer(2, 1)).Bytes())
	_, err = c.ListTransactions(makeContext(t), 1, client.PageRequest{})
	require.ErrorIs(t, err, client.ErrInvalidProof)
}

func TestPageOfACloneIsAFork(t *testing.T) {
	original, clone := newHistoryLedger(t, protocol.Rules6, 1), newHistoryLedger(t, protocol.Rules6, 2)
	c := openClient(t, clone.Ledger, startGateway(t, clone.Ledger, ledgertest.Faults{}))
	event, err := c.VerifyTransaction(original.transactions[3], original.receipts[3])
	require.NoError(t, err)
	// Account 9 has no row at that height or any other.
	_, err = c.ListTransactions(makeContext(t), 9, client.PageRequest{})
	fork, isFork := errors.AsType[*client.ForkError](err)
	require.True(t, isFork, "error is %v, expected a ForkError", err)
	for _, forked := range fork.Seals {
		height, resultID, err := openClient(t, clone.Ledger).VerifySeal(forked.Encoding)
		require.NoError(t, err)
		require.Equal(t, event.Receipt.Height, height)
		require.Equal(t, forked.ResultID, resultID)
	}
}

// A clone that has rehearsed the upgrade has counters at heights whose proofs bring their own seals in the original.
func TestCloneWithAnEarlierActivationAddsNoRowToACompletePage(t *testing.T) {
	clone, original := newHistoryLedger(t, protocol.Rules5, 2), ledgertest.NewWithRules(protocol.Rules5)
	for range 2 * historyRowCount {
		original.Seal()
	}
	original.ActivateRules(protocol.Rules6)
	signer := openClient(t, original)
	for range historyRowCount {
		original.Seal(signOperation(t, signer, 1, client.Transfer(2, 1)).Bytes())
	}
	connectTo := func(ledger *ledgertest.Ledger) remintv1connect.StorefrontServiceClient {
		return remintv1connect.NewStorefrontServiceClient(http.DefaultClient, startGateway(t, ledger, ledgertest.Faults{}))
	}

	t.Run("history", func(t *testing.T) {
		request := &remintv1.ListTransactionsRequest{Account: 1, WithReceipts: true, WithCompleteness: true}
		forged, err := connectTo(clone.Ledger).ListTransactions(makeContext(t), connect.NewRequest(request))
		require.NoError(t, err)
		gateway := startAlteringHistory(t, original, new(atomic.Int64), func(response *remintv1.ListTransactionsResponse) {
			response.Events, response.Completeness.Lower = forged.Msg.Events, forged.Msg.Completeness.Lower
		})
		page, err := openClient(t, original, gateway).ListTransactions(makeContext(t), 1, client.PageRequest{})
		require.ErrorIs(t, err, client.ErrInvalidProof, "IsComplete=%t with %d rows of the clone", page.IsComplete, len(page.Rows))
		require.ErrorContains(t, err, "has its own seal and counters")
	})

	t.Run("items", func(t *testing.T) {
		const procedure = remintv1connect.StorefrontServiceListItemsProcedure
		request := &remintv1.ListItemsRequest{Account: 1, WithProofs: true, WithCompleteness: true}
		forged, err := connectTo(clone.Ledger).ListItems(makeContext(t), connect.NewRequest(request))
		require.NoError(t, err)
		request.Ancestry = new(remintv1.AncestryRequest)
		honest, err := connectTo(original).ListItems(makeContext(t), connect.NewRequest(request))
		require.NoError(t, err)
		forged.Msg.Ancestry = honest.Msg.Ancestry
		gateway := startReplacing(t, original, procedure, connect.NewUnaryHandlerSimple(procedure,
			func(context.Context, *remintv1.ListItemsRequest) (*remintv1.ListItemsResponse, error) {
				return forged.Msg, nil
			}))
		// A later page has a fixed height, which may be below the client's.
		cursor := fmt.Sprintf("0.0.%d.0", forged.Msg.Height)
		page, err := openClient(t, original, gateway).ListItems(makeContext(t), 1, client.PageRequest{Cursor: cursor})
		require.ErrorIs(t, err, client.ErrInvalidProof, "IsComplete=%t with %d rows of the clone", page.IsComplete, len(page.Rows))
		require.ErrorContains(t, err, "has its own seal and counters")
	})
}
