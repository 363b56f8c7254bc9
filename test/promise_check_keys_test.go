//go:build linux && byzantine && promises

package test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
)

// swapPair is the expected state of two accounts that exchange the item of drop 0 with serial.
type swapPair struct {
	owner, buyer, serial uint64
	balances             map[uint64]uint64
	swapCount            int
}

// signSwap returns a payment of price, followed by the transfer of the item with serial.
func (p *swapPair) signSwap(
	ctx context.Context, ledger *client.Client, serial, price uint64,
) (*client.Transaction, error) {
	return signSteps(ctx, ledger, []uint64{p.owner, p.buyer}, []client.Step{
		{Account: p.buyer, Operation: client.Transfer(p.owner, price)},
		{Account: p.owner, Operation: client.TransferItem(0, serial, p.buyer)},
	})
}

// signSteps returns steps as one transaction, which two accounts sign with their development keys.
func signSteps(ctx context.Context, ledger *client.Client, accounts []uint64, steps []client.Step) (*client.Transaction, error) {
	var parties []client.Party
	var keys []client.Signer
	for _, account := range accounts {
		key, err := ledger.DeriveDevelopmentKey(account)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
		parties = append(parties, client.Party{Account: account, Keys: []client.AccountKey{getSignerKey(key)}})
	}
	draft, err := ledger.NewDraft(ctx, parties, steps, client.SignOptions{})
	if err != nil {
		return nil, err
	}
	err = errors.Join(draft.Sign(keys[0]), draft.Sign(keys[1]))
	if err != nil {
		return nil, err
	}
	return draft.Complete()
}

// runSwap submits one swap twice, and compares the proven state with its receipt. Every third swap names the item of
// another account, so it must fail after its payment.
func (p *swapPair) runSwap(ctx context.Context, ledger *client.Client) error {
	p.swapCount++
	serial, price, expectedCode := p.serial, uint64(p.swapCount), ""
	if p.swapCount%3 == 0 {
		serial, expectedCode = 0, "not_owner"
	}
	swap, err := p.signSwap(ctx, ledger, serial, price)
	if err != nil {
		return err
	}
	for range 2 {
		receipt, err := submitUntilAdmitted(ctx, ledger, swap)
		if err != nil || receipt.Code != expectedCode {
			return fmt.Errorf("swap %s has %+v with error=%w, expected code=%q",
				formatID(swap), receipt, err, expectedCode)
		}
	}
	p.balances[p.owner]--
	p.balances[p.buyer]--
	if expectedCode == "" {
		p.balances[p.owner] += price
		p.balances[p.buyer] -= price
		p.owner, p.buyer = p.buyer, p.owner
	}
	for account, expected := range p.balances {
		answer, err := readUntilConnected(ctx, ledger, client.QueryAccount(account))
		if err != nil || answer.Account.Balance != expected {
			return fmt.Errorf("account=%d is %+v with error=%w, expected balance=%d",
				account, answer.Account, err, expected)
		}
	}
	answer, err := readUntilConnected(ctx, ledger, client.QueryItem(0, p.serial))
	if err != nil || answer.Item.Owner != p.owner {
		return fmt.Errorf("serial=%d is %+v with error=%w, expected owner=%d", p.serial, answer.Item, err, p.owner)
	}
	return nil
}

// submitLimitedTransfer returns the amount that account paid according to the answer, including the fee of 1.
func submitLimitedTransfer(
	ctx context.Context, ledger *client.Client, account uint64, key client.Signer,
) (uint64, error) {
	const amount = 9
	transfer, err := ledger.Sign(account, key, client.Transfer(0, amount))
	if err != nil {
		return 0, err
	}
	receipt, err := submitUntilAdmitted(ctx, ledger, transfer)
	var refusal *client.RefusalError
	switch {
	case errors.As(err, &refusal) && refusal.Code == "over_key_limit":
		return 0, nil
	case err != nil:
		return 0, err
	case receipt.Status == client.StatusOK:
		return amount + 1, nil
	case receipt.Status == client.StatusSkipped && receipt.Code == "over_key_limit":
		return 0, nil
	}
	return 0, fmt.Errorf("%s has code=%s, expected success or the skip over_key_limit",
		formatID(transfer), receipt.Code)
}

func TestPromiseLimitedKeysAndSwaps(t *testing.T) {
	const pairCount, senderCount, dailyLimit, initialBalance = 8, 8, 2000, 1_000_000
	const limitedAccount = accountCount + 2*pairCount
	runScenario(t, func(s *scenario) {
		s.generateNetwork("--accounts", strconv.Itoa(limitedAccount+1))
		s.firstUnrecordedAccount = accountCount
		s.createVolume()
		s.startUnderLoad()
		session := &clientSession{network: s.network}
		session.ctx, session.ledger = s.openClient(s.Gateways...)
		limitedKey := client.GenerateKey()
		limits := client.KeyLimits{Kinds: []client.OperationKind{client.KindTransfer}, DailyLimit: dailyLimit}
		addKey := client.AddLimitedKey(getSignerKey(limitedKey), limits)
		session.requireCode("", session.signOperation(limitedAccount, session.deriveKey(limitedAccount), addKey))
		firstDay := time.Now().UTC().YearDay()

		var clients errgroup.Group
		var isStopping atomic.Bool
		var spentAmount, swapCount atomic.Uint64
		startClient := func(runRound func(context.Context) error) {
			clients.Go(func() (err error) {
				for err == nil && !isStopping.Load() {
					ctx, cancel := context.WithTimeout(s.Context(), waitTimeout)
					err = runRound(ctx)
					cancel()
					time.Sleep(pollInterval)
				}
				return err
			})
		}
		for index := range uint64(pairCount) {
			owner := accountCount + 2*index
			balances := map[uint64]uint64{owner: initialBalance, owner + 1: initialBalance}
			pair := &swapPair{owner: owner, buyer: owner + 1, serial: owner, balances: balances}
			startClient(func(ctx context.Context) error {
				swapCount.Add(1)
				return pair.runSwap(ctx, session.ledger)
			})
		}
		for range senderCount {
			startClient(func(ctx context.Context) error {
				amount, err := submitLimitedTransfer(ctx, session.ledger, limitedAccount, limitedKey)
				spentAmount.Add(amount)
				return err
			})
		}
		for range 4 {
			s.sleepUpTo(2 * time.Second)
			s.logStep("the power loss discarded %d bytes at spent_amount=%d", s.cutPower(), spentAmount.Load())
			s.startNodes(s.listNodes()...)
			s.requireSealing()
			for range 6 {
				s.injectRandomFault(s.random)
				s.sleepUpTo(time.Second)
			}
			s.restoreNodes(s.listNodes())
			s.waitForReadiness("", s.listNodes()...)
		}
		s.waitUntil("the key reaches its limit", func() bool { return spentAmount.Load() >= dailyLimit })
		isStopping.Store(true)
		require.NoError(s.T, clients.Wait())
		if time.Now().UTC().YearDay() == firstDay {
			require.EqualValues(s.T, dailyLimit, spentAmount.Load())
		}
		answer, err := session.ledger.Read(s.Context(), client.QueryAccount(limitedAccount))
		require.NoError(s.T, err)
		const addKeyFee = 1
		require.Equal(s.T, initialBalance-addKeyFee-spentAmount.Load(), answer.Account.Balance)
		s.Logf("result: swap_count=%d spent_amount=%d", swapCount.Load(), spentAmount.Load())
		s.checkRecord()
	})
}

// readUntilConnected repeats query while no gateway accepts a connection.
func readUntilConnected(ctx context.Context, ledger *client.Client, query client.Query) (client.Answer, error) {
	for {
		answer, err := ledger.Read(ctx, query)
		if !isConnectionFailure(err) || ctx.Err() != nil {
			return answer, err
		}
	}
}
