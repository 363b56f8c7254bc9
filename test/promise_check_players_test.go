//go:build linux && byzantine && promises

package test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/remint/remint/client"
)

const issuedAmount, recoveryDelay = 100, 4 * time.Second

// accountOwner is a device that signs for one account, and records its receipts.
type accountOwner struct {
	*storefront
	ledger       *client.Client
	account      uint64
	key          *client.PrivateKey
	sponsor      client.Sponsor
	receiptsLock sync.Mutex
	receipts     map[*client.Transaction]*client.Receipt
}

// exitOnError is require.NoError for any goroutine.
func (f *storefront) exitOnError(err error) {
	if err != nil {
		if f.scenario.Context().Err() == nil {
			assert.NoError(f.scenario.T, err, time.Now().Format("15:04:05.000"))
		}
		runtime.Goexit()
	}
}

// runConcurrently calls run for each index below count. It exits the goroutine if a call has exited its own.
func (f *storefront) runConcurrently(count int, run func(index int)) {
	var group sync.WaitGroup
	var returnedCount atomic.Int64
	for index := range count {
		group.Go(func() {
			run(index)
			returnedCount.Add(1)
		})
	}
	if group.Wait(); returnedCount.Load() < int64(count) {
		f.exitOnError(fmt.Errorf("%d of %d calls returned", returnedCount.Load(), count))
	}
}

// callOnEveryServer repeats call on each server after temporary failures, and requires equal results. The first timeouts
// are short, so that attempts are abandoned while their transactions are pending.
func callOnEveryServer[T any](f *storefront, call func(context.Context, *client.Client) (T, error)) T {
	results := make([]T, len(f.servers))
	f.runConcurrently(len(f.servers), func(index int) {
		for timeout := 50 * time.Millisecond; ; timeout = min(2*timeout, 10*time.Second) {
			ctx, cancel := context.WithTimeout(f.ctx, timeout)
			result, err := call(ctx, f.servers[index])
			if cancel(); !isTemporaryFailure(err) || f.ctx.Err() != nil {
				f.exitOnError(err)
				results[index] = result
				return
			}
			time.Sleep(pollInterval)
		}
	})
	assert.Equal(f.scenario.T, results[0], results[1], "the results of the two servers")
	return results[0]
}

func isTemporaryFailure(err error) bool {
	var refusal *client.RefusalError
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrUnavailable) || errors.As(err, &refusal) && refusal.IsTemporary()
}

func (f *storefront) newClient(index int) *client.Client {
	ledger, err := client.New(f.scenario.probes[0].genesis, client.Config{Gateways: f.urlLists[index%len(f.urlLists)]})
	f.exitOnError(err)
	context.AfterFunc(f.ctx, ledger.Close)
	return ledger
}

func (f *storefront) deriveKey(account uint64) *client.PrivateKey {
	key, err := f.servers[0].DeriveDevelopmentKey(account)
	f.exitOnError(err)
	return key
}

func (f *storefront) readValue(ledger *client.Client, query client.Query) client.Answer {
	answer, err := ledger.Read(f.ctx, query)
	f.exitOnError(err)
	return answer
}

func (f *storefront) newOwner(ledger *client.Client, account uint64, key *client.PrivateKey, sponsor client.Sponsor) *accountOwner {
	return &accountOwner{storefront: f, ledger: ledger, account: account, key: key, sponsor: sponsor, receipts: map[*client.Transaction]*client.Receipt{}}
}

func (f *storefront) newGenesisOwner(account uint64) *accountOwner {
	return f.newOwner(f.servers[0], account, f.deriveKey(account), nil)
}

// onboardPlayer opens and funds an account. The player's client has seen none of those receipts.
func (f *storefront) onboardPlayer(index int) *accountOwner {
	key, sponsorKey := client.GenerateKey(), f.deriveKey(sponsorAccount)
	account := callOnEveryServer(f, func(ctx context.Context, server *client.Client) (uint64, error) {
		return server.FindOrOpenAccount(ctx, sponsorAccount, sponsorKey, getAccountKey(key))
	})
	f.newGenesisOwner(issuerAccount).retryPayment(client.Issue(account, issuedAmount, fmt.Sprint("card-", account)), nil, client.Payment{Account: account, Amount: issuedAmount})
	return f.newOwner(f.newClient(index), account, key, client.NewSponsor(sponsorAccount, sponsorKey))
}

func getAccountKey(key *client.PrivateKey) client.AccountKey {
	return client.MakeAccountKey(key.Public())
}

// retryPayment signs operation anew for each attempt of each server.
func (o *accountOwner) retryPayment(operation client.Operation, sponsor client.Sponsor, expected client.Payment) {
	var successCount atomic.Int32
	payment := callOnEveryServer(o.storefront, func(ctx context.Context, server *client.Client) (*client.Payment, error) {
		_, receipt, err := server.SubmitSponsored(ctx, o.account, o.key, operation, sponsor)
		if err != nil {
			return nil, err
		}
		if receipt.Code != "reference_used" && (receipt.Code != "" || successCount.Add(1) > 1) {
			o.scenario.Errorf("reference=%s has code=%q at height=%d, expected one success and then reference_used", operation.Reference, receipt.Code, receipt.Height)
		}
		answer, err := server.Read(ctx, client.QueryPayment(operation.Reference))
		return answer.Payment, err
	})
	assert.Equal(o.scenario.T, &expected, payment, "the payment of reference=%s", operation.Reference)
}

func (o *accountOwner) signOperation(operation client.Operation) *client.Transaction {
	transaction, err := o.ledger.SignSponsored(o.ctx, o.account, o.key, operation, time.Now().Add(client.DefaultLifetime), o.sponsor)
	o.exitOnError(err)
	return transaction
}

// submitTransaction retries temporary refusals, and requires one of expectedCodes, where "" is success. It returns
// a permanent refusal as a skipped receipt.
func (o *accountOwner) submitTransaction(transaction *client.Transaction, expectedCodes ...string) *client.Receipt {
	receipt, err := submitUntilAdmitted(o.ctx, o.ledger, transaction)
	if refusal := new(client.RefusalError); errors.As(err, &refusal) {
		receipt, err = &client.Receipt{Status: client.StatusSkipped, Code: refusal.Code}, nil
	}
	if o.exitOnError(err); !slices.Contains(expectedCodes, receipt.Code) {
		o.exitOnError(fmt.Errorf("%s of account=%d has code=%q at height=%d, expected one of %q", formatID(transaction), o.account, receipt.Code, receipt.Height, expectedCodes))
	}
	if receipt.Status != client.StatusSkipped {
		o.receiptsLock.Lock()
		defer o.receiptsLock.Unlock()
		o.receipts[transaction] = receipt
	}
	return receipt
}

func (o *accountOwner) submitOperation(operation client.Operation, expectedCodes ...string) *client.Receipt {
	return o.submitTransaction(o.signOperation(operation), expectedCodes...)
}

// changeAndRecoverKeys replaces the first key with a second, and that with a third through a recovery.
func (o *accountOwner) changeAndRecoverKeys() {
	t, firstKey, secondKey, thirdKey, recoveryKey := o.scenario.T, o.key, client.GenerateKey(), client.GenerateKey(), client.GenerateKey()
	o.submitOperation(client.AddKey(getAccountKey(secondKey)), "")
	o.key = secondKey
	o.submitOperation(client.RemoveKey(getAccountKey(firstKey)), "")
	_, err := o.ledger.FindAccount(o.ctx, getAccountKey(firstKey))
	assert.ErrorIs(t, err, client.ErrNoAccount)
	o.submitOperation(client.SetRecovery(getAccountKey(recoveryKey), recoveryDelay), "")
	revokedTransfer := o.signOperation(client.Transfer(buyerAccount, 1))

	o.key = recoveryKey
	dueTime := o.submitOperation(client.StartRecovery(), "").Time.Add(recoveryDelay)
	recoveries := []client.Operation{client.FinishRecovery(getAccountKey(thirdKey)), client.ReplaceLostKey(getAccountKey(secondKey), getAccountKey(thirdKey))}
	finish := o.signOperation(recoveries[o.account%2])
	for o.submitTransaction(finish, "", "recovery_not_due").Code != "" {
		time.Sleep(recoveryDelay / 4)
	}
	assert.False(t, o.receipts[finish].Time.Before(dueTime), "the recovery of account=%d finished before %s", o.account, dueTime)
	assert.Equal(t, []client.AccountKey{getAccountKey(thirdKey)}, o.readValue(o.ledger, client.QueryKeys(o.account)).Keys.Keys)
	o.submitTransaction(revokedTransfer, "wrong_key")
	o.key = thirdKey
}

// resellItem returns the proceeds of the resale of docs/storefront.md.
func (o *accountOwner) resellItem(drop, serial uint64) uint64 {
	o.submitOperation(client.ListItem(drop, serial, 200), "")
	receipt := o.newGenesisOwner(buyerAccount).submitOperation(client.BuyItem(drop, serial, 250), "")
	sale := callOnEveryServer(o.storefront, func(ctx context.Context, server *client.Client) (*client.Sale, error) {
		// A lookup must reflect only the receipts that its own client holds.
		if _, err := server.VerifyReceipt(receipt.TransactionID, receipt.Proof); err != nil {
			return nil, err
		}
		event, err := server.GetTransaction(ctx, receipt.TransactionID)
		return event.Sale, err
	})
	assert.Equal(o.scenario.T, []any{true, o.account, uint64(200), uint64(10), uint64(5)}, []any{sale.IsProven, sale.Seller, sale.Price, sale.Royalty, sale.MarketplaceFee})
	return sale.GetProceeds()
}

// holdAndReleaseFunds lets the issuer hold the whole balance, which is amount, and return it. A repeated hold takes nothing.
func (o *accountOwner) holdAndReleaseFunds(amount uint64) {
	issuer, hold := o.newGenesisOwner(issuerAccount), client.HoldFunds(o.account, amount, fmt.Sprint("hold-", o.account))
	issuer.submitOperation(hold, "")
	o.submitOperation(client.Transfer(buyerAccount, 1), "insufficient_funds")
	issuer.submitOperation(client.ReleaseFunds(o.account, o.account, amount, fmt.Sprint("release-", o.account)), "")
	issuer.submitOperation(hold, "reference_used")
}

func (o *accountOwner) redeemBalance(amount uint64) {
	issuer := client.NewSponsor(issuerAccount, o.deriveKey(issuerAccount))
	o.retryPayment(client.Redeem(amount, fmt.Sprint("wire-", o.account)), issuer, client.Payment{IsRedemption: true, Account: o.account, Amount: amount})
	o.redeemedAmount.Add(amount)
}

// resubmitTransactions requires the first outcomes, although the account no longer has most of the signing keys.
func (o *accountOwner) resubmitTransactions() {
	for transaction, first := range o.receipts {
		repeated := o.submitTransaction(transaction, first.Code)
		assert.Equal(o.scenario.T, []uint64{first.Height, first.Allocated}, []uint64{repeated.Height, repeated.Allocated}, "the outcome of %s", formatID(transaction))
	}
}
