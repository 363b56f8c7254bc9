package test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

// clientSession sends transactions to a network with the Go client.
type clientSession struct {
	*network
	ctx    context.Context
	ledger *client.Client
}

func startClientSession(t *testing.T, flags ...string) *clientSession {
	s := &clientSession{network: startNetwork(t, minimal, nil, flags...)}
	s.ctx, s.ledger = s.openClient(s.Gateways...)
	return s
}

func (s *clientSession) deriveKey(account uint64) *client.PrivateKey {
	key, err := s.ledger.DeriveDevelopmentKey(account)
	require.NoError(s.T, err)
	return key
}

// requireCode submits transaction, and requires a receipt or a refusal with code.
func (s *clientSession) requireCode(code string, transaction *client.Transaction) {
	s.Helper()
	receipt, err := s.ledger.Submit(s.ctx, transaction)
	if err != nil && code != "" {
		require.ErrorContains(s.T, err, code)
		return
	}
	require.NoError(s.T, err)
	require.Equal(s.T, code, receipt.Code)
}

func (s *clientSession) signOperations(
	account uint64, keys []client.Signer, operations ...client.Operation,
) *client.Transaction {
	s.Helper()
	transaction, err := s.ledger.SignAtomic(s.ctx, account, keys, operations, client.SignOptions{})
	require.NoError(s.T, err)
	return transaction
}

func (s *clientSession) signOperation(account uint64, key client.Signer, o client.Operation) *client.Transaction {
	s.Helper()
	transaction, err := s.ledger.Sign(account, key, o)
	require.NoError(s.T, err)
	return transaction
}

func getSignerKey(key client.Signer) client.AccountKey { return client.MakeAccountKey(key.Public()) }

func TestStolenKeysStayWithinTheirLimits(t *testing.T) {
	const player, server, issuer, thief = 1, 2, 3, 4
	s := startClientSession(t, "--issuer", "3")
	stolen, second := client.GenerateKey(), client.GenerateKey()

	limits := client.KeyLimits{Kinds: []client.OperationKind{client.KindTransfer}, DailyLimit: 100}
	s.requireCode("", s.signOperation(player, s.deriveKey(player), client.AddLimitedKey(getSignerKey(stolen), limits)))
	s.requireCode("", s.signOperation(player, s.deriveKey(player), client.SetRecovery(getSignerKey(second), time.Hour)))
	s.requireCode("over_key_limit", s.signOperation(player, stolen, client.Transfer(thief, 100)))
	s.requireCode("key_not_permitted", s.signOperation(player, stolen, client.TransferItem(0, player, thief)))
	s.requireCode("key_not_permitted", s.signOperation(player, stolen, client.RemoveKey(getSignerKey(second))))
	s.requireCode("", s.signOperation(player, stolen, client.Transfer(thief, 99)))
	s.requireCode("", s.signOperation(player, s.deriveKey(player), client.RemoveKey(getSignerKey(second))))
	s.requireCode("", s.signOperation(player, second, client.StartRecovery()))

	limits = client.KeyLimits{CanSponsor: true, DailyLimit: 1}
	s.requireCode("", s.signOperation(server, s.deriveKey(server), client.AddLimitedKey(getSignerKey(stolen), limits)))
	s.requireCode("key_not_permitted", s.signOperation(server, stolen, client.RotateKey(second.Public())))
	for index, code := range []string{"", "sponsor_over_limit"} {
		operations := slices.Repeat([]client.Operation{client.Revoke()}, index+1)
		options := client.SignOptions{Sponsor: client.NewSponsor(server, stolen)}
		sponsored, err := s.ledger.SignAtomic(s.ctx, thief, []client.Signer{s.deriveKey(thief)}, operations, options)
		require.NoError(t, err)
		s.requireCode(code, sponsored)
	}

	first := s.deriveKey(issuer)
	external, err := client.NewSigner(second.Standard())
	require.NoError(t, err)
	s.requireCode("", s.signOperation(issuer, first, client.AddKey(getSignerKey(external))))
	s.requireCode("", s.signOperation(issuer, first, client.SetThreshold(2)))
	s.requireCode("too_few_signatures", s.signOperation(issuer, first, client.Issue(thief, math.MaxInt64, "card-1")))
	s.requireCode("too_few_signatures", s.signOperation(issuer, external, client.SetThreshold(1)))
	s.requireCode("", s.signOperations(issuer, []client.Signer{first, external}, client.Issue(player, 5, "card-1")))
	s.checkSafety()
}

// draftSwap returns the signed exchange of item 1 of drop 0 for 70, which passes between its signers as bytes.
func (s *clientSession) draftSwap(seller, buyer uint64) (*client.Draft, *client.Transaction) {
	parties := []client.Party{
		{Account: seller, Keys: []client.AccountKey{getSignerKey(s.deriveKey(seller))}},
		{Account: buyer, Keys: []client.AccountKey{getSignerKey(s.deriveKey(buyer))}},
	}
	steps := []client.Step{
		{Account: buyer, Operation: client.Transfer(seller, 70)},
		{Account: seller, Operation: client.TransferItem(0, 1, buyer)},
	}
	draft, err := s.ledger.NewDraft(s.ctx, parties, steps, client.SignOptions{})
	require.NoError(s.T, err)
	require.NoError(s.T, draft.Sign(s.deriveKey(seller)))
	_, err = draft.Complete()
	require.ErrorContains(s.T, err, "lacks a valid signature")
	received, err := s.ledger.ParseDraft(draft.Bytes())
	require.NoError(s.T, err)
	require.Equal(s.T, steps, received.Steps())
	require.NoError(s.T, received.Sign(s.deriveKey(buyer)))
	transaction, err := received.Complete()
	require.NoError(s.T, err)
	return draft, transaction
}

func TestCartAndSwapAreAtomic(t *testing.T) {
	const seller, buyer, creator = 1, 2, 3
	s := startClientSession(t)
	buyerKeys := []client.Signer{s.deriveKey(buyer)}
	s.requireCode("", s.signOperations(creator, []client.Signer{s.deriveKey(creator)},
		client.CreateDrop(1, client.DropTerms{Supply: 20, Price: 10}), client.ListItem(0, creator, 30)))
	purchases := slices.Repeat([]client.Operation{client.BuyDrop(1, 10)}, 15)
	cart := s.signOperations(buyer, buyerKeys, append(purchases, client.BuyItem(0, creator, 30))...)
	s.requireCode("", cart)
	event, err := s.ledger.GetTransaction(s.ctx, cart.ID())
	require.NoError(t, err)
	for index, step := range event.Steps[:15] {
		require.EqualValues(t, index, step.Receipt.Allocated)
		require.EqualValues(t, 10, step.Sale.Price)
	}
	require.EqualValues(t, 30, event.Steps[15].Sale.Price)
	s.requireCode("sold_out", s.signOperations(buyer, buyerKeys, purchases...))

	draft, revoked := s.draftSwap(seller, buyer)
	receipt, err := s.ledger.RevokeDraft(s.ctx, draft, buyer, buyerKeys, nil)
	require.NoError(t, err)
	require.Equal(t, client.StatusOK, receipt.Status)
	_, err = s.ledger.Submit(s.ctx, revoked)
	require.Error(t, err)
	require.Regexp(t, "nonce.*used", err.Error())
	for _, code := range []string{"", "not_owner"} {
		_, swap := s.draftSwap(seller, buyer)
		s.requireCode(code, swap)
	}
	answer, err := s.ledger.Read(s.ctx, client.QueryAccount(buyer))
	require.NoError(t, err)
	const fees, payments = 16 + 15 + 1 + 2, 15*10 + 30 + 70
	require.EqualValues(t, 1_000_000-fees-payments, answer.Account.Balance)

	for _, workload := range []string{"carts", "limited-sponsor"} {
		output := s.runClientCommand("load", "--dir", s.directory, "--workload", workload,
			"--rate", "50", "--duration", "2s", "--json")
		summary := decodeJSON[map[string]any](t, output)
		require.EqualValues(t, 100, summary["sealed_count"], "workload=%s", workload)
	}
	s.checkSafety()
}
