package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// overloadedTwice refuses two requests, which suffices for a RefusalError, and then orders transactions.
var overloadedTwice = ledgertest.Faults{RefusalCode: client.RefusalOverloaded, RefusedRequestCount: 2}

func TestOverloadDoesNotHideAnOrderedCopy(t *testing.T) {
	getFirstHeight := func() uint64 { return 1 }
	for name, faults := range map[string]ledgertest.Faults{
		// After a stall of sealing, the seal in the progress of every gateway is older than MaxStaleness.
		"false refusal with an old seal": {RefusalCode: "cannot_pay_fee", GetStaleHeight: getFirstHeight},
		"false refusal":                  {RefusalCode: "cannot_pay_fee"},
		"unknown outcome":                {RefusalCode: client.RefusalOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := ledgertest.NewWithClockOffset(-2 * client.DefaultMaxStaleness)
			ledger.SetClockOffset(0)
			ledger.Seal()
			faults.OrdersRefused = true
			c := openClient(t, ledger, startGateway(t, ledger, faults), startGateway(t, ledger, overloadedTwice))
			submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(2, 10)), client.StatusOK, "")
			checkBalance(t, c, 2, 1_000_010)
		})
	}
}

func TestUnknownOutcomeIsNoRefusal(t *testing.T) {
	ledger := ledgertest.New()
	faults := ledgertest.Faults{RefusalCode: client.RefusalOutcomeUnknown, RefusedRequestCount: 1, OrdersRefused: true}
	c := openClient(t, ledger, startGateway(t, ledger, faults))
	submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(2, 10)), client.StatusOK, "")
}

func TestStreamErrorAfterAdmissionIsNoRefusal(t *testing.T) {
	ledger := ledgertest.New()
	failing := connect.NewServerStreamHandler(remintv1connect.LedgerServiceSubmitProcedure, func(
		_ context.Context, request *connect.Request[remintv1.SubmitRequest],
		stream *connect.ServerStream[remintv1.SubmitResponse],
	) error {
		ledger.Seal(request.Msg.Transactions[0])
		_ = stream.Send(&remintv1.SubmitResponse{})
		return connect.NewError(connect.CodeResourceExhausted, errors.New("scripted failure"))
	})
	honest := ledger.NewHandler(ledgertest.Faults{})
	var hasFailed atomic.Bool
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isSubmission := request.URL.Path == remintv1connect.LedgerServiceSubmitProcedure
		hasRetryAge := request.Header.Get(remintv1.RetryAgeHeader) != ""
		assert.Equal(t, isSubmission && hasFailed.Load(), hasRetryAge, "only the retry has RetryAgeHeader")
		if isSubmission && !hasFailed.Swap(true) {
			failing.ServeHTTP(writer, request)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}))
	server.Start()
	t.Cleanup(server.Close)
	c := openClient(t, ledger, server.URL)
	submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(2, 10)), client.StatusOK, "")
}

// The copy of an earlier call may be ordered but unsealed, so its nonce is still unused.
func TestOverloadDoesNotEndAResubmission(t *testing.T) {
	ledger := ledgertest.New()
	signer := openClient(t, ledger)
	key, err := signer.DeriveDevelopmentKey(1)
	require.NoError(t, err)

	submitted := signOperation(t, signer, 1, client.Transfer(2, 10))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stalled := ledgertest.Faults{IgnoresTransactions: true, OnSubmit: func(int) { cancel() }}
	_, err = openClient(t, ledger, startGateway(t, ledger, stalled)).Submit(ctx, submitted)
	require.ErrorIs(t, err, context.Canceled)
	parsed, err := signer.ParseTransaction(signOperation(t, signer, 1, client.Transfer(2, 10)).Bytes())
	require.NoError(t, err)
	order, err := signer.SignWithNonce(1, key, client.Transfer(2, 10), 4711, time.Now().Add(time.Hour))
	require.NoError(t, err)
	atomicOrder, err := signer.SignAtomic(t.Context(), 1, []client.Signer{key},
		[]client.Operation{client.Transfer(2, 10)}, client.SignOptions{Nonce: new(uint64(4712))})
	require.NoError(t, err)

	for name, transaction := range map[string]*client.Transaction{
		"submitted": submitted, "parsed": parsed, "chosen nonce": order, "atomic with chosen nonce": atomicOrder,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := openClient(t, ledger, startGateway(t, ledger, overloadedTwice))
			submitExpecting(t, c, transaction, client.StatusOK, "")
		})
	}
}

// A gateway does not order a transaction whose nonce is used, so the client gets no receipt of a skipped copy.
func TestRefusedRepetitionOfAnOrderReportsItsNonce(t *testing.T) {
	for _, code := range []string{"nonce_used", "wrong_key", client.RefusalOverloaded} {
		t.Run(code, func(t *testing.T) {
			t.Parallel()
			ledger := ledgertest.New()
			c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{RefusalCode: code}))
			key, err := c.DeriveDevelopmentKey(1)
			require.NoError(t, err)
			options := client.SignOptions{Nonce: new(uint64(4711))}
			first, err := c.SignWithNonce(1, key, client.Transfer(2, 10), *options.Nonce, time.Now().Add(time.Hour))
			require.NoError(t, err)
			ledger.Seal(first.Bytes())
			_, _, err = c.SubmitWithOptions(makeContext(t), 1, key, client.Transfer(2, 10), options)
			require.ErrorIs(t, err, client.ErrNonceUsed)
		})
	}
}

// A revocation can use the nonce of a transaction that was never sent.
func TestNonceUsedRefusalIsProven(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{RefusalCode: "nonce_used"}))
	key, err := c.DeriveDevelopmentKey(1)
	require.NoError(t, err)
	unsent := signOperation(t, c, 1, client.Transfer(2, 10))
	revocation, err := c.SignWithNonce(1, key, client.Revoke(), unsent.Nonce(), time.Now().Add(time.Hour))
	require.NoError(t, err)
	ledger.Seal(revocation.Bytes())
	_, err = c.Submit(makeContext(t), unsent)
	require.ErrorIs(t, err, client.ErrNonceUsed)
}

func TestFalseRefusalOfTheOnlyGatewayIsNotReported(t *testing.T) {
	for _, code := range []string{"cannot_pay_fee", "wrong_key", "malformed", "bad_signature", "over_key_limit", "sponsor_over_limit", "invented"} {
		for _, isOrdered := range []bool{true, false} {
			ledger := ledgertest.New()
			faults := ledgertest.Faults{RefusalCode: code, RefusedRequestCount: 1, OrdersRefused: isOrdered}
			c := openClient(t, ledger, startGateway(t, ledger, faults))
			submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(2, 10)), client.StatusOK, "")
			checkBalance(t, c, 2, 1_000_010)
		}
	}
}

func TestRefusalHasTheCodeThatReadsShow(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{RefusalCode: "cannot_pay_fee"}))
	key := client.GenerateKey()
	ledger.Seal(signOperation(t, c, 1, client.CreateAccount(key.Public())).Bytes())
	for account, expected := range map[uint64]client.RefusalError{
		1:                           {Code: "wrong_key", IsProven: true},
		ledgertest.AccountCount:     {Code: "cannot_pay_fee"},
		ledgertest.AccountCount + 1: {Code: "unknown_account", IsProven: true},
	} {
		_, _, err := c.SubmitOperation(makeContext(t), account, key, client.Transfer(2, 0))
		require.Equal(t, &expected, err)
	}
}

func TestRefusalForADailyLimitIsReportedWithoutProof(t *testing.T) {
	ledger := ledgertest.New()
	signer, limitedKey := openClient(t, ledger), client.GenerateKey()
	for _, account := range []uint64{1, 2} {
		limits := client.KeyLimits{Kinds: []client.OperationKind{client.KindTransfer}, CanSponsor: true, DailyLimit: 100}
		ledger.Seal(signOperation(t, signer, account, client.AddLimitedKey(client.MakeAccountKey(limitedKey.Public()), limits)).Bytes())
	}
	sponsored := client.SignOptions{Sponsor: client.NewSponsor(2, limitedKey)}
	for _, code := range []string{"over_key_limit", "sponsor_over_limit"} {
		c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{RefusalCode: code}))
		single, err := c.SignWithOptions(t.Context(), 1, limitedKey, client.Transfer(3, 1), sponsored)
		require.NoError(t, err)
		cart, err := c.SignAtomic(t.Context(), 1, []client.Signer{limitedKey}, []client.Operation{client.Transfer(3, 1)}, sponsored)
		require.NoError(t, err)
		for _, transaction := range []*client.Transaction{single, cart} {
			_, err = c.Submit(makeContext(t), transaction)
			require.Equal(t, &client.RefusalError{Code: code}, err)
		}
	}
}

func signSwap(t *testing.T, c *client.Client, expiry time.Time) (*client.Draft, []client.Signer) {
	var keys []client.Signer
	var parties []client.Party
	var steps []client.Step
	for _, account := range []uint64{1, 2} {
		key, err := c.DeriveDevelopmentKey(account)
		require.NoError(t, err)
		keys = append(keys, key)
		parties = append(parties, client.Party{Account: account, Keys: []client.AccountKey{client.MakeAccountKey(key.Public())}})
		steps = append(steps, client.Step{Account: account, Operation: client.Transfer(3, 10)})
	}
	draft, err := c.NewDraft(t.Context(), parties, steps, client.SignOptions{Expiry: expiry})
	require.NoError(t, err)
	require.NoError(t, draft.Sign(keys...))
	return draft, keys
}

func TestRevocationOfTheSecondPartyIsProven(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	draft, keys := signSwap(t, c, time.Time{})
	_, err := c.RevokeDraft(makeContext(t), draft, 2, keys[1:], nil)
	require.NoError(t, err)
	transaction, err := draft.Complete()
	require.NoError(t, err)
	refusing := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{RefusalCode: "nonce_used"}))
	_, err = refusing.Submit(makeContext(t), transaction)
	require.ErrorIs(t, err, client.ErrNonceUsed)
}

func TestRevocationFollowsTheLedgersTime(t *testing.T) {
	for _, offset := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		ledger := ledgertest.NewWithClockOffset(offset)
		url := startGateway(t, ledger, ledgertest.Faults{})
		live, keys := signSwap(t, openClient(t, ledger), time.Now().Add(offset+time.Hour))
		receipt, err := openClient(t, ledger, url).RevokeDraft(makeContext(t), live, 1, keys[:1], nil)
		require.NoError(t, err, offset)
		require.Equal(t, client.StatusOK, receipt.Status, offset)

		expired, _ := signSwap(t, openClient(t, ledger), time.Now().Add(offset-time.Minute))
		_, err = openClient(t, ledger, url).RevokeDraft(makeContext(t), expired, 1, keys[:1], nil)
		require.ErrorIs(t, err, client.ErrDraftExpired, offset)
	}
}

func TestOverloadAfterASkipWithAFailedReadIsRetried(t *testing.T) {
	ledger := ledgertest.New()
	honest := ledger.NewHandler(ledgertest.Faults{})
	forging := ledger.NewHandler(ledgertest.Faults{AlterLatest: func(response *remintv1.ProveLatestResponse) { response.Seal = nil }})
	overloaded := ledger.NewHandler(ledgertest.Faults{RefusalCode: client.RefusalOverloaded})
	var submitCount atomic.Int64
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == remintv1connect.LedgerServiceSubmitProcedure {
			submitCount.Add(1)
		}
		[]http.Handler{honest, forging, overloaded, honest}[min(submitCount.Load(), 3)].ServeHTTP(writer, request)
	}))
	server.Start()
	t.Cleanup(server.Close)
	c := openClient(t, ledger, server.URL)
	transaction, err := c.Sign(1, client.GenerateKey(), client.Transfer(2, 10))
	require.NoError(t, err)
	submitExpecting(t, c, transaction, client.StatusSkipped, "wrong_key")
}
