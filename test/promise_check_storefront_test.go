//go:build linux && byzantine && promises

package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol/devkeys"
)

// The storefront's accounts follow those of the load.
const (
	issuerAccount = accountCount + iota
	marketplaceAccount
	sponsorAccount
	creatorAccount
	buyerAccount
	operatorAccount
	firstPlayerAccount
)

const (
	firstRaffleDrop, raffleCount, playersPerRaffle = 1_000_000, 3, 16
	raffleSupply, entryPrice, entryWindow          = 4, 40, 15 * time.Second
)

// storefront is the servers of docs/storefront.md. Each has its own client, so none knows the others' receipts.
type storefront struct {
	scenario *scenario
	ctx      context.Context
	// urlLists holds the gateways of each of servers.
	urlLists                   [][]string
	servers                    []*client.Client
	entryCount, redeemedAmount atomic.Uint64
	// orderEscrows holds the funds in the offers and bids of the probes, by height. checkFunds sets it.
	orderEscrows []uint64
}

func TestPromiseStorefront(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork(strings.Fields(fmt.Sprintf("--accounts %d --issuer %d --issuer-may-hold --marketplace-account %d --marketplace-fee-bps 250 --chunk-transactions 5", firstPlayerAccount, issuerAccount, marketplaceAccount))...)
		s.firstUnrecordedAccount = issuerAccount
		s.createVolume()
		s.startUnderLoad()
		f := s.newStorefront()
		payoutPath := s.getPath("payout.json")
		require.NoError(s.T, os.WriteFile(payoutPath, fmt.Appendf(nil, `{"%s":%d}`, f.servers[0].Genesis().Consensus[0].NodeKey, operatorAccount), 0o600))

		// The storefront has goroutines of its own, because an error exits them.
		var goroutines sync.WaitGroup
		var finishedCount atomic.Int32
		s.Cleanup(goroutines.Wait)
		for index := range uint64(raffleCount) {
			goroutines.Go(func() {
				defer finishedCount.Add(1)
				f.runRaffle(firstRaffleDrop + index)
			})
			s.beginChange()
			s.proposeThroughFaults(firstNodes, "--payout-accounts", payoutPath)
			s.approveThroughFaults(firstNodes, "consensus-1", "consensus-2")
			s.waitForEpoch(s.listNodes(storingRoles...)...)
			s.waitForReadiness("", s.listNodes()...)
			s.requireSealing()
		}
		for finishedCount.Load() < raffleCount {
			s.injectTransientFault("raffles are running", firstNodes)
			s.requireSealing()
		}
		s.waitForReadiness("", s.listNodes()...)
		s.checkRecord()
		export, sealedHeight := readFile(s.T, s.getPath("gateway-1.jsonl")), uint64(s.getStatus().SealedHeight)
		goroutines.Go(func() { f.checkFunds(export, sealedHeight) })
		goroutines.Wait()
	})
}

func (s *scenario) newStorefront() *storefront {
	ctx, cancel := context.WithTimeout(s.Context(), 5*waitTimeout)
	s.Cleanup(cancel)
	f := &storefront{scenario: s, ctx: ctx, urlLists: [][]string{s.Gateways, {s.startBalancer(honestClientHost)}}}
	for index := range f.urlLists {
		f.servers = append(f.servers, f.newClient(index))
	}
	return f
}

// runRaffle takes new players from their sign-up through a raffle to the redemption of their whole balance.
func (f *storefront) runRaffle(drop uint64) {
	t, players := f.scenario.T, make([]*accountOwner, playersPerRaffle)
	f.runConcurrently(len(players), func(index int) {
		players[index] = f.onboardPlayer(index)
		players[index].changeAndRecoverKeys()
	})

	creator, cosigner, endTime := f.newGenesisOwner(creatorAccount), uint64(sponsorAccount), time.Now().Add(entryWindow)
	terms := client.DropTerms{Supply: raffleSupply, Price: entryPrice, Limit: 1, RoyaltyBps: 500, Cosigner: &cosigner}
	// An outage may outlast the window.
	for creator.submitOperation(client.CreateRaffle(drop, terms, uint64(endTime.UnixMilli())), "", "invalid_argument").Code != "" {
		endTime = time.Now().Add(entryWindow)
	}
	entry, entries := client.EnterRaffleFrom(creatorAccount, drop, entryPrice), make([]atomic.Pointer[client.Receipt], len(players))
	var entryCount atomic.Uint64
	f.runConcurrently(2*len(players), func(index int) {
		// The last entries race with the end time.
		time.Sleep(time.Until(endTime) * time.Duration(index/2) / (playersPerRaffle - 1))
		receipt := players[index/2].submitOperation(entry, "", "over_limit", "raffle_closed")
		assert.Equal(t, receipt.Time.UnixMilli() >= endTime.UnixMilli(), receipt.Code == "raffle_closed", "an entry at %s has code=%q", receipt.Time, receipt.Code)
		if receipt.Code == "" {
			entryCount.Add(1)
			assert.Nil(t, entries[index/2].Swap(receipt), "the earlier entry of account=%d", players[index/2].account)
		}
		if index == 0 {
			f.newGenesisOwner(buyerAccount).submitOperation(entry, "cosigner_required", "raffle_closed")
		}
	})

	raffle := callOnEveryServer(f, func(ctx context.Context, server *client.Client) (*client.Raffle, error) {
		return (&client.Settler{Client: server, Account: sponsorAccount, Key: f.deriveKey(sponsorAccount), MaxInFlight: 4}).SettleRaffle(ctx, drop)
	})
	assert.Equal(t, []uint64{entryCount.Load(), entryCount.Load(), 0}, []uint64{raffle.EntryCount, raffle.SettledCount, raffle.Escrow})
	f.entryCount.Add(raffle.EntryCount)
	f.runConcurrently(len(players), func(index int) {
		player, expectedBalance := players[index], uint64(issuedAmount)
		if receipt := entries[index].Load(); receipt != nil {
			if serial, isWinner := raffle.FindSerial(receipt.Allocated); isWinner {
				expectedBalance += player.resellItem(drop, serial) - entryPrice
			}
		}
		player.holdAndReleaseFunds(expectedBalance)
		player.redeemBalance(expectedBalance)
		player.resubmitTransactions()
	})
}

// checkFunds checks the conservation of funds around each payout and at each height with a raffle's operation,
// the amount of each payout, and the supply at sealedHeight.
func (f *storefront) checkFunds(export []byte, sealedHeight uint64) {
	s, payoutCount, checkedHeight := f.scenario, 0, uint64(0)
	nodeCount := uint64(len(s.listNodes("collector", "consensus", "executor", "verifier")))
	f.orderEscrows = sumOrderEscrows(s.T, export, sealedHeight)
	for line := range bytes.Lines(export) {
		exported := decodeJSON[struct {
			Height, Drop uint64
			Payout       any
		}](s.T, line)
		if exported.Payout != nil {
			funds, before := f.readConservedFunds(exported.Height - 1)
			_, after := f.readConservedFunds(exported.Height)
			// The genesis epoch has no payout account.
			expectedShare := funds.FeePool / nodeCount * uint64(min(payoutCount, 1))
			assert.Equal(s.T, before[operatorAccount]+expectedShare, after[operatorAccount], "the operator's balance at height=%d", exported.Height)
			payoutCount++
		} else if exported.Drop >= firstRaffleDrop && exported.Height > checkedHeight {
			checkedHeight = exported.Height
			f.readConservedFunds(checkedHeight)
		}
	}
	funds, balances := f.readConservedFunds(sealedHeight)
	assert.Equal(s.T, s.epoch, payoutCount, "the number of payouts")
	assert.Equal(s.T, make([]uint64, raffleCount*playersPerRaffle), balances[firstPlayerAccount:], "the balances of all opened accounts")
	assert.Equal(s.T, firstPlayerAccount*devkeys.AccountBalance+raffleCount*playersPerRaffle*issuedAmount-f.redeemedAmount.Load(), *funds.Supply)
	assert.Positive(s.T, f.entryCount.Load(), "the number of entries")
	s.Logf("result: entry_count=%d redeemed_amount=%d", f.entryCount.Load(), f.redeemedAmount.Load())
}

// readConservedFunds requires that the supply at height equals all balances, the escrows, the holds and the fee pool.
func (f *storefront) readConservedFunds(height uint64) (funds *client.Funds, balances []uint64) {
	// One account more than expected reveals a second account of a key.
	accounts := make([]*client.Account, firstPlayerAccount+raffleCount*playersPerRaffle+1)
	readValue := func(query client.Query) client.Answer { return f.readValue(f.servers[0], query.AtHeight(height)) }
	var heldAmount atomic.Uint64
	f.runConcurrently(len(accounts), func(index int) {
		if accounts[index] = readValue(client.QueryAccount(uint64(index))).Account; index >= firstPlayerAccount {
			heldAmount.Add(readValue(client.QueryHold(uint64(index))).Hold.Amount)
		}
	})
	funds = readValue(client.QueryFunds()).Funds
	total := funds.FeePool + heldAmount.Load() + f.orderEscrows[height]
	for _, account := range accounts {
		if account != nil {
			balances, total = append(balances, account.Balance), total+account.Balance
		}
	}
	for index := range uint64(raffleCount) {
		if raffle := readValue(client.QueryRaffle(firstRaffleDrop + index)).Raffle; raffle != nil {
			total += raffle.Escrow
		}
	}
	assert.Equal(f.scenario.T, *funds.Supply, total, "the sum of all funds at height=%d", height)
	return funds, balances
}

// sumOrderEscrows returns the funds in open offers and bids at each height of export, and up to lastHeight. No read can prove
// that at a past height, because a finished order is deleted.
func sumOrderEscrows(t *testing.T, export []byte, lastHeight uint64) (totals []uint64) {
	offers, bids, total := map[[2]uint64]uint64{}, map[[2]uint64]uint64{}, uint64(0)
	replaceEscrow := func(escrows map[[2]uint64]uint64, key [2]uint64, amount uint64) {
		total, escrows[key] = total-escrows[key]+amount, amount
	}
	appendTotals := func(endHeight uint64) {
		for uint64(len(totals)) < endHeight {
			totals = append(totals, total)
		}
	}
	for line := range bytes.Lines(export) {
		order := decodeJSON[struct {
			Op, Status                                                 string
			Height, Account, Buyer, Offer, Drop, Serial, Price, Amount uint64
		}](t, line)
		switch appendTotals(order.Height); {
		case order.Status != "ok":
		case order.Op == "make_offer":
			replaceEscrow(offers, [2]uint64{order.Account, order.Offer}, order.Price)
		case order.Op == "accept_offer" || order.Op == "cancel_offer":
			replaceEscrow(offers, [2]uint64{order.Buyer, order.Offer}, 0)
		case order.Op == "place_bid" || order.Op == "settle_auction":
			replaceEscrow(bids, [2]uint64{order.Drop, order.Serial}, order.Amount)
		}
	}
	appendTotals(max(uint64(len(totals)), lastHeight) + 1)
	return totals
}
