package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/wire"
)

func TestSubmitReportsEachStatus(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	transaction := signOperation(t, c, 1, client.Transfer(2, 999_999))
	first := submitExpecting(t, c, transaction, client.StatusOK, "")
	submitExpecting(t, c, signOperation(t, c, 3, client.BuyDrop(0, 10)), client.StatusFailed, "sold_out")
	submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(2, 0)), client.StatusSkipped, "cannot_pay_fee")

	if again := submitExpecting(t, c, transaction, client.StatusOK, ""); again.Height != first.Height {
		t.Errorf("resubmission has height %d, expected %d", again.Height, first.Height)
	}
	if found, err := c.GetReceipt(makeContext(t), transaction.ID()); err != nil || found.Height != first.Height {
		t.Errorf("GetReceipt = %+v, %v, expected height %d", found, err, first.Height)
	}
	if _, err := c.GetReceipt(makeContext(t), client.Hash{1}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("GetReceipt of an unknown ID = %v, expected ErrNotFound", err)
	}
}

func TestCallWithEndedContextFailsBeforeItIsQueued(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	errs := make(chan error, 1)
	c.SubmitAsync(ctx, signOperation(t, c, 1, client.Transfer(2, 1)), 1, func(_ *client.Receipt, err error) { errs <- err })
	if len(errs) == 0 || !errors.Is(<-errs, context.Canceled) {
		t.Error("SubmitAsync returned without a result, expected context.Canceled")
	}
}

func TestCreateAccountAllocatesAnAccountForTheKey(t *testing.T) {
	ledger := ledgertest.New()
	c, key := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{})), client.NewPrivateKey([32]byte{7})
	account := submitExpecting(t, c, signOperation(t, c, 1, client.CreateAccount(key.Public())), client.StatusOK, "").Allocated
	answer, err := c.Read(makeContext(t), client.QueryAccount(account))
	if err != nil || account != ledgertest.AccountCount || answer.Account == nil || *answer.Account != (client.Account{PublicKey: key.Public()}) {
		t.Fatalf("account %d = %+v, %v, expected account %d with the key and no funds", account, answer.Account, err, ledgertest.AccountCount)
	}
	submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(account, 10)), client.StatusOK, "")
	transfer, err := c.Sign(account, key, client.Transfer(2, 4))
	if err != nil {
		t.Fatal(err)
	}
	submitExpecting(t, c, transfer, client.StatusOK, "")
	checkBalance(t, c, account, 5)
}

func TestVerifyReceiptRejectsForgeries(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger)
	transaction, other := signOperation(t, c, 1, client.BuyDrop(0, 10)), signOperation(t, c, 2, client.Transfer(1, 1))
	receipts := ledger.Seal(transaction.Bytes(), other.Bytes())
	var later protocol.Receipt
	if err := wire.Decode(ledger.Seal(other.Bytes())[0], &later); err != nil {
		t.Fatal(err)
	}
	if _, err := c.VerifyReceipt(transaction.ID(), receipts[0]); err != nil {
		t.Fatal(err)
	}
	for name, forge := range map[string]func(*protocol.Receipt){
		"outcome":        func(r *protocol.Receipt) { r.Outcome.Reason = protocol.CodeNone },
		"allocated":      func(r *protocol.Receipt) { r.Outcome.Allocated++ },
		"transaction ID": func(r *protocol.Receipt) { r.TransactionID = other.ID() },
		"chunk":          func(r *protocol.Receipt) { r.Chunk = later.Chunk },
		"height":         func(r *protocol.Receipt) { r.Seal.Header.Height += 100 },
		"seal":           func(r *protocol.Receipt) { r.Seal = later.Seal },
		"signature":      func(r *protocol.Receipt) { r.Seal.Signature = later.Seal.Signature },
	} {
		var receipt protocol.Receipt
		if err := wire.Decode(receipts[0], &receipt); err != nil {
			t.Fatal(err)
		}
		forge(&receipt)
		if _, err := c.VerifyReceipt(transaction.ID(), wire.Encode(&receipt)); !errors.Is(err, client.ErrInvalidProof) {
			t.Errorf("forged %s: error is %v, expected ErrInvalidProof", name, err)
		}
	}
	if _, err := c.VerifyReceipt(transaction.ID(), receipts[1]); !errors.Is(err, client.ErrInvalidProof) {
		t.Errorf("receipt of another transaction: error is %v, expected ErrInvalidProof", err)
	}
	if c.SealedHeight() != 2 {
		t.Errorf("SealedHeight = %d after forgeries, expected 2", c.SealedHeight())
	}
}

func FuzzVerifyReceipt(f *testing.F) {
	ledger := ledgertest.New()
	c := openClient(f, ledger)
	transaction := signOperation(f, c, 1, client.BuyDrop(0, 10))
	f.Add(ledger.Seal(transaction.Bytes())[0])
	f.Fuzz(func(t *testing.T, proof []byte) {
		if receipt, err := c.VerifyReceipt(transaction.ID(), proof); err == nil && (receipt.Code != "sold_out" || receipt.Height != 2) {
			t.Fatalf("accepted %+v, expected sold_out at height 2", receipt)
		}
	})
}

func TestSubmitFailsOverAndExecutesOnce(t *testing.T) {
	for name, faults := range map[string]ledgertest.Faults{
		"forged receipt": {AlterReceipt: func(r *protocol.Receipt) { r.Outcome.Reason = market.CodeSoldOut }},
		"lost answer":    {DropsAnswers: true},
		"overloaded":     {RefusalCode: client.RefusalOverloaded},
		"false refusal":  {RefusalCode: "bad_signature"},
		"unavailable":    {RefusalCode: "unavailable"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := ledgertest.New()
			c := openClient(t, ledger, startGateway(t, ledger, faults), startGateway(t, ledger, ledgertest.Faults{}))
			submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(2, 10)), client.StatusOK, "")
			checkBalance(t, c, 2, 1_000_010)
		})
	}
}

func TestSubmissionsBeyondHedgeBudgetLeaveWithholdingGateway(t *testing.T) {
	t.Parallel()
	const submissionCount = 300
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{IgnoresTransactions: true}), startGateway(t, ledger, ledgertest.Faults{}))
	ctx, results := makeContext(t), make(chan error, submissionCount)
	for range submissionCount {
		c.SubmitAsync(ctx, signOperation(t, c, 1, client.Transfer(2, 1)), 1, func(_ *client.Receipt, err error) { results <- err })
	}
	for range submissionCount {
		if err := <-results; err != nil {
			t.Fatal(err)
		}
	}
	checkBalance(t, c, 2, 1_000_000+submissionCount)
}

func TestStalledLedgerGetsNoCopies(t *testing.T) {
	t.Parallel()
	const submissionCount = 300
	var receivedCount atomic.Int64
	ledger := ledgertest.New()
	faults := ledgertest.Faults{IgnoresTransactions: true, OnSubmit: func(count int) { receivedCount.Add(int64(count)) }}
	gateways := []string{startGateway(t, ledger, faults), startGateway(t, ledger, faults)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, SilenceTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// The context ends before the first trial hedge is due.
	ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
	defer cancel()
	for range submissionCount {
		c.SubmitAsync(ctx, signOperation(t, c, 1, client.Transfer(2, 1)), 1, func(*client.Receipt, error) {})
	}
	if <-ctx.Done(); receivedCount.Load() != submissionCount {
		t.Errorf("receivedCount=%d, expected %d", receivedCount.Load(), submissionCount)
	}
}

func TestCallsFailOverFromStoppedGateway(t *testing.T) {
	ledger := ledgertest.New()
	first := ledger.StartGateway(ledgertest.Faults{})
	c := openClient(t, ledger, first.URL, startGateway(t, ledger, ledgertest.Faults{}))
	checkBalance(t, c, 2, 1_000_000)
	first.CloseClientConnections()
	first.Close()
	submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(2, 10)), client.StatusOK, "")
	checkBalance(t, c, 2, 1_000_010)
}

func TestSkippedDuplicateIsNotAnAnswer(t *testing.T) {
	// The second copy of a transfer is skipped as nonce_used, and that of a rotation as wrong_key.
	for _, operation := range []client.Operation{client.Transfer(2, 1), client.RotateKey(client.GenerateKey().Public())} {
		ledger := ledgertest.New()
		hiding := startGateway(t, ledger, ledgertest.Faults{HidesExecution: true})
		c := openClient(t, ledger, hiding, startGateway(t, ledger, ledgertest.Faults{}))
		transaction := signOperation(t, c, 1, operation)
		ledger.Seal(transaction.Bytes())
		submitExpecting(t, c, transaction, client.StatusOK, "")
		if receipt, err := openClient(t, ledger, hiding).Submit(makeContext(t), transaction); !errors.Is(err, client.ErrNonceUsed) {
			t.Errorf("%s through the hiding gateway = %+v, %v, expected ErrNonceUsed", operation.Kind, receipt, err)
		}
	}
}

func TestSubmitReportsRefusal(t *testing.T) {
	ledger := ledgertest.New()
	faults := ledgertest.Faults{RefusalCode: client.RefusalOverloaded}
	c := openClient(t, ledger, startGateway(t, ledger, faults), startGateway(t, ledger, faults))
	_, err := c.Submit(makeContext(t), signOperation(t, c, 1, client.Transfer(2, 1)))
	if refusal, isRefusal := errors.AsType[*client.RefusalError](err); !isRefusal || !refusal.IsTemporary() {
		t.Fatalf("Submit = %v, expected a temporary RefusalError", err)
	}
}

func TestOverloadIsRetriedWithinTheDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		refusedRequestCount      int64
		overloadTimeout, timeout time.Duration
	}{
		"overload ends":    {2, 0, time.Minute},
		"overload timeout": {0, 100 * time.Millisecond, time.Hour},
		"context deadline": {0, time.Hour, 3500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := ledgertest.New()
			url := startGateway(t, ledger, ledgertest.Faults{RefusalCode: client.RefusalOverloaded, RefusedRequestCount: test.refusedRequestCount})
			c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{url}, OverloadTimeout: test.overloadTimeout})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			_, err = c.Submit(ctx, signOperation(t, c, 1, client.Transfer(2, 1)))
			if isRefusalExpected := test.refusedRequestCount == 0; errors.As(err, new(*client.RefusalError)) != isRefusalExpected || !isRefusalExpected && err != nil {
				t.Errorf("Submit = %v, but isRefusalExpected=%t", err, isRefusalExpected)
			}
		})
	}
}

func TestUnconfirmedPermanentRefusalIsRetried(t *testing.T) {
	for _, code := range []string{client.RefusalOverloaded, client.RefusalRateLimited, "unavailable"} {
		for _, lyingIndex := range []int{0, 1} {
			t.Run(fmt.Sprintf("%s/lyingIndex=%d", code, lyingIndex), func(t *testing.T) {
				t.Parallel()
				ledger := ledgertest.New()
				honest := startGateway(t, ledger, ledgertest.Faults{RefusalCode: code, RefusedRequestCount: 2})
				lying := startGateway(t, ledger, ledgertest.Faults{RefusalCode: "cannot_pay_fee"})
				c := openClient(t, ledger, slices.Insert([]string{honest}, lyingIndex, lying)...)
				transaction := signOperation(t, c, 1, client.Transfer(2, 10))
				ledger.Seal(transaction.Bytes())
				submitExpecting(t, c, transaction, client.StatusOK, "")
				checkBalance(t, c, 2, 1_000_010)
			})
		}
	}
}

func TestPermanentRefusalNeedsConfirmationOrTimeout(t *testing.T) {
	// The key of an account without funds. No proof shows its cannot_pay_fee, because a later epoch may have no fee.
	key := client.GenerateKey()
	for permanent, account := range map[string]uint64{"cannot_pay_fee": ledgertest.AccountCount, "wrong_key": 1} {
		t.Run(permanent, func(t *testing.T) { checkPermanentRefusal(t, permanent, account, key) })
	}
}

func checkPermanentRefusal(t *testing.T, permanent string, account uint64, key *client.PrivateKey) {
	const unavailable = "unavailable"
	for name, test := range map[string]struct {
		codes               []string
		confirmationTimeout time.Duration
		isRefusalExpected   bool
	}{
		"only gateway":               {[]string{permanent}, time.Hour, true},
		"confirmed":                  {[]string{permanent, unavailable, permanent}, time.Hour, true},
		"unavailable before timeout": {[]string{permanent, unavailable}, time.Hour, false},
		"unavailable after timeout":  {[]string{permanent, unavailable}, time.Millisecond, true},
		"overloaded despite timeout": {[]string{permanent, client.RefusalOverloaded, client.RefusalOverloaded}, time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger, config := ledgertest.New(), client.Config{PreferredCount: 1, ConfirmationTimeout: test.confirmationTimeout}
			for _, code := range test.codes {
				config.Gateways = append(config.Gateways, startGateway(t, ledger, ledgertest.Faults{RefusalCode: code}))
			}
			c, err := client.New(ledger.GenesisFile, config)
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			ledger.Seal(signOperation(t, c, 1, client.CreateAccount(key.Public())).Bytes())
			if !test.isRefusalExpected {
				time.AfterFunc(500*time.Millisecond, c.Close)
			}
			transaction, err := c.Sign(account, key, client.Transfer(2, 1))
			if err != nil {
				t.Fatal(err)
			}
			_, err = c.Submit(makeContext(t), transaction)
			refusal, isRefusal := errors.AsType[*client.RefusalError](err)
			if isRefusal != test.isRefusalExpected || isRefusal && (refusal.Code != permanent || refusal.IsProven != (permanent == "wrong_key")) {
				t.Errorf("Submit = %v, expected a refusal with code %s: %t", err, permanent, test.isRefusalExpected)
			}
		})
	}
}

// A caller that is told of a refusal may sign the operation again, and would then pay twice.
func TestRefusalCoversEveryCopy(t *testing.T) {
	submitCopies := func(faults ledgertest.Faults) error {
		ledger, result := ledgertest.New(), make(chan error, 1)
		c := openClient(t, ledger, startGateway(t, ledger, faults))
		c.SubmitAsync(makeContext(t), signOperation(t, c, 1, client.Transfer(2, 1)), 3, func(_ *client.Receipt, err error) { result <- err })
		return <-result
	}
	if err := submitCopies(ledgertest.Faults{RefusesLastCopy: true}); err != nil {
		t.Errorf("Submit with one refused copy = %v, expected a receipt", err)
	}
	if err := submitCopies(ledgertest.Faults{RefusalCode: client.RefusalOverloaded}); !errors.As(err, new(*client.RefusalError)) {
		t.Errorf("Submit with every copy refused = %v, expected a RefusalError", err)
	}
}

func TestExpiryNeedsProof(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{RefusalCode: "expired"}))
	expiry := time.Now().Add(-time.Second)
	executed, unsent := signUntil(t, c, 1, client.Transfer(2, 1), expiry), signUntil(t, c, 1, client.Transfer(2, 1), expiry)
	ledger.SetClockOffset(-5 * time.Second)
	ledger.Seal(executed.Bytes())
	if _, err := c.Submit(makeContext(t), unsent); err == nil || errors.Is(err, client.ErrExpired) {
		t.Errorf("Submit before a seal past the expiry = %v, expected a refusal", err)
	}
	ledger.SetClockOffset(0)
	ledger.Seal()
	if _, err := c.Submit(makeContext(t), unsent); !errors.Is(err, client.ErrExpired) {
		t.Errorf("Submit after a seal past the expiry = %v, expected ErrExpired", err)
	}
	submitExpecting(t, c, executed, client.StatusOK, "")
}

func TestSubmitEndsWithContextOrClient(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{DropsAnswers: true}))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := c.Submit(ctx, signOperation(t, c, 1, client.Transfer(2, 1))); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Submit = %v, expected DeadlineExceeded", err)
	}
	time.AfterFunc(50*time.Millisecond, c.Close)
	if _, err := c.Submit(makeContext(t), signOperation(t, c, 1, client.Transfer(2, 1))); !errors.Is(err, client.ErrClosed) {
		t.Errorf("Submit = %v, expected ErrClosed", err)
	}
}
