//go:build linux && byzantine && promises

package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol/devkeys"
)

const (
	tradingAccountCount, firstTradingDrop    = 50_000, 2_000_000
	sellerCount, floorBuyerCount, rivalCount = 16, 12, 6
	minListingPrice, offerPrice              = 100, 50
)

// trading gives each race new accounts and a new drop without a royalty, so that every balance has one expected value.
type trading struct {
	*storefront
	usedAccountCount, dropCount, purchaseCount, saleCount atomic.Uint64
}

func TestPromiseTrading(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork("--accounts", fmt.Sprint(tradingAccountCount))
		s.firstUnrecordedAccount = issuerAccount
		s.createVolume()
		s.startUnderLoad()
		r := &trading{storefront: s.newStorefront()}
		var goroutines sync.WaitGroup
		var isStopping atomic.Bool
		s.Cleanup(goroutines.Wait)
		for _, runRace := range slices.Repeat([]func(){r.raceForTheFloor, r.raceForAnOffer, r.raceInAnAuction, r.raceAgainstAKeyRemoval}, 3) {
			goroutines.Go(func() {
				for !isStopping.Load() {
					runRace()
				}
			})
		}
		for range 10 {
			s.injectTransientFault("players are trading", firstNodes)
			s.requireSealing()
		}
		isStopping.Store(true)
		goroutines.Wait()
		s.waitForReadiness("", s.listNodes()...)
		s.checkRecord()
		assert.Positive(s.T, r.purchaseCount.Load(), "the purchases of the floor")
		assert.Positive(s.T, r.saleCount.Load(), "the auctions with a bid")
		s.Logf("result: race_count=%d floor_purchase_count=%d auction_sale_count=%d", r.dropCount.Load(), r.purchaseCount.Load(), r.saleCount.Load())
	})
}

// allocateOwners returns count unused accounts.
func (r *trading) allocateOwners(count uint64) (owners []*accountOwner) {
	end := firstPlayerAccount + r.usedAccountCount.Add(count)
	for account := end - count; account < end; account++ {
		owners = append(owners, r.newGenesisOwner(account))
	}
	return owners
}

// readCharge returns what the account has paid since the genesis, apart from the fees of its recorded receipts.
func (o *accountOwner) readCharge() int64 {
	balance := o.readValue(o.ledger, client.QueryAccount(o.account)).Account.Balance
	return int64(devkeys.AccountBalance-balance) - int64(len(o.receipts))*int64(o.ledger.Genesis().Parameters.Fee)
}

// airdropItems lets both servers run one airdrop at once, and returns its drop and the serial of each of players.
func (r *trading) airdropItems(players []*accountOwner) (drop uint64, serials []uint64) {
	t, creator := r.scenario.T, r.allocateOwners(1)[0]
	airdrop := client.Airdrop{Drop: firstTradingDrop + r.dropCount.Add(1)}
	for _, player := range players {
		airdrop.Players = append(airdrop.Players, player.account)
	}
	creator.submitOperation(client.CreateDrop(airdrop.Drop, client.DropTerms{Supply: 2 * uint64(len(players)), Price: 1}), "")
	creationHeight := creator.ledger.SealedHeight()
	serials = callOnEveryServer(r.storefront, func(ctx context.Context, server *client.Client) (serials []uint64, _ error) {
		// A server that has not seen the receipt may read an earlier height.
		if _, err := server.GetSeal(ctx, creationHeight); err != nil {
			return nil, err
		}
		gifts, err := server.RunAirdrop(ctx, creator.account, creator.key, airdrop)
		for _, gift := range gifts {
			serials = append(serials, gift.Serial)
		}
		return serials, err
	})
	assert.EqualValues(t, len(players), r.readValue(creator.ledger, client.QueryDrop(airdrop.Drop)).Drop.Minted, "the mints of drop=%d", airdrop.Drop)
	assert.EqualValues(t, uint64(len(players))*creator.ledger.Genesis().Parameters.Fee, creator.readCharge(), "the fees of drop=%d", airdrop.Drop)
	return airdrop.Drop, serials
}

// raceForTheFloor sends each order through both servers. It must buy at most one item, for at most two fees.
func (r *trading) raceForTheFloor() {
	t, sellers, buyers := r.scenario.T, r.allocateOwners(sellerCount), r.allocateOwners(floorBuyerCount)
	drop, serials := r.airdropItems(sellers)
	r.runConcurrently(len(sellers), func(index int) {
		sellers[index].submitOperation(client.ListItem(drop, serials[index], minListingPrice+uint64(index)), "")
	})
	listingHeight, fee := r.servers[0].SealedHeight(), int64(r.servers[0].Genesis().Parameters.Fee)
	type attempt struct {
		id            client.Hash
		code          string
		serial, price uint64
	}
	r.runConcurrently(len(buyers), func(index int) {
		buyer, order := buyers[index], client.FloorOrder{Drop: drop, MaxPrice: minListingPrice + sellerCount, IdempotencyKey: "order"}
		last := callOnEveryServer(r.storefront, func(ctx context.Context, server *client.Client) (attempt, error) {
			if _, err := server.GetSeal(ctx, listingHeight); err != nil {
				return attempt{}, err
			}
			event, err := server.BuyFloor(ctx, buyer.account, buyer.key, order)
			if err != nil {
				return attempt{}, err
			}
			return attempt{event.Receipt.TransactionID, event.Receipt.Code, event.Operation.Serial, event.Operation.MaxPrice}, nil
		})
		expectedCharges := []int64{2 * fee}
		if last.code == "" {
			r.purchaseCount.Add(1)
			expectedCharges = []int64{int64(last.price) + fee, int64(last.price) + 2*fee}
			assert.Equal(t, &client.Item{Owner: buyer.account}, r.readValue(buyer.ledger, client.QueryItem(drop, last.serial)).Item)
		}
		assert.Contains(t, expectedCharges, buyer.readCharge(), "account=%d after %+v", buyer.account, last)
	})
}

// raceForAnOffer lets several sellers accept one offer while its buyer cancels it. Exactly one of them gets the escrow.
func (r *trading) raceForAnOffer() {
	t, sellers, buyer := r.scenario.T, r.allocateOwners(rivalCount), r.allocateOwners(1)[0]
	drop, serials := r.airdropItems(sellers)
	buyer.submitOperation(client.MakeOffer(1, drop, offerPrice, uint64(time.Now().Add(time.Hour).UnixMilli()), nil, false), "")
	rivals := append(slices.Clone(sellers), buyer)
	var successCount atomic.Int32
	r.runConcurrently(len(rivals), func(index int) {
		operation, expectedCharge := client.CancelOffer(buyer.account, 1), int64(offerPrice)
		if index < len(sellers) {
			operation, expectedCharge = client.AcceptOffer(buyer.account, 1, drop, serials[index], offerPrice), 0
		}
		if rivals[index].submitOperation(operation, "", "unknown_offer").Code == "" {
			successCount.Add(1)
			expectedCharge -= offerPrice
		}
		assert.Equal(t, expectedCharge, rivals[index].readCharge(), "account=%d after the offer for drop=%d", rivals[index].account, drop)
	})
	assert.EqualValues(t, 1, successCount.Load(), "the releases of the offer for drop=%d", drop)
}

// raceInAnAuction lets bidders compete across the end time. The highest successful bid wins, and all others are refunded.
func (r *trading) raceInAnAuction() {
	t, sellers, bidders := r.scenario.T, r.allocateOwners(1), r.allocateOwners(rivalCount)
	drop, _ := r.airdropItems(sellers)
	endTimeMs := uint64(time.Now().Add(2 * auctionDuration).UnixMilli())
	// An outage may outlast the auction.
	if sellers[0].submitOperation(client.CreateAuction(drop, 0, 1, endTimeMs, 1000), "", "invalid_argument").Code != "" {
		return
	}
	highestBids := make([]uint64, len(bidders))
	r.runConcurrently(len(bidders), func(index int) {
		for step := range uint64(4) {
			time.Sleep(rand.N(auctionDuration))
			amount := (step+1)*100 + uint64(index)*10
			if bidders[index].submitOperation(client.PlaceBid(drop, 0, amount, endTimeMs, false), "", "bid_too_low", "auction_closed").Code == "" {
				highestBids[index] = amount
			}
		}
	})
	var settlementCount atomic.Int32
	r.runConcurrently(len(bidders), func(index int) {
		code := "auction_open"
		for ; code == "auction_open"; time.Sleep(time.Second) {
			code = bidders[index].submitOperation(client.SettleAuction(drop, 0), "", "auction_open", "unknown_auction").Code
		}
		if code == "" {
			settlementCount.Add(1)
		}
	})
	assert.EqualValues(t, 1, settlementCount.Load(), "the settlements of drop=%d", drop)
	price, expectedOwner := slices.Max(highestBids), sellers[0].account
	for index, bidder := range bidders {
		var expectedCharge uint64
		if price > 0 && highestBids[index] == price {
			r.saleCount.Add(1)
			expectedOwner, expectedCharge = bidder.account, price
		}
		assert.EqualValues(t, expectedCharge, bidder.readCharge(), "account=%d after the bids %v for drop=%d", bidder.account, highestBids, drop)
	}
	assert.Equal(t, -int64(price), sellers[0].readCharge(), "the seller of drop=%d", drop)
	assert.Equal(t, &client.Item{Owner: expectedOwner}, r.readValue(r.servers[0], client.QueryItem(drop, 0)).Item)
}

// raceAgainstAKeyRemoval removes the limited key that has made a listing and an offer. No later block may fill either.
func (r *trading) raceAgainstAKeyRemoval() {
	t, players, limitedKey := r.scenario.T, r.allocateOwners(2), client.GenerateKey()
	drop, serials := r.airdropItems(players)
	owner, rival, ownerKey := players[0], players[1], players[0].key
	limits := client.KeyLimits{Kinds: []client.OperationKind{client.KindListItem, client.KindMakeOffer}, DailyLimit: 1000}
	owner.submitOperation(client.AddLimitedKey(getAccountKey(limitedKey), limits), "")
	owner.key = limitedKey
	owner.submitOperation(client.ListItem(drop, serials[0], minListingPrice), "")
	owner.submitOperation(client.MakeOffer(1, drop, offerPrice, uint64(time.Now().Add(time.Hour).UnixMilli()), nil, false), "")
	owner.key = ownerKey
	var receipts [3]*client.Receipt
	r.runConcurrently(len(receipts), func(index int) {
		time.Sleep(rand.N(time.Second))
		switch index {
		case 0:
			receipts[0] = owner.submitOperation(client.RemoveKey(getAccountKey(limitedKey)), "")
		case 1:
			receipts[1] = rival.submitOperation(client.BuyItem(drop, serials[0], minListingPrice), "", "not_listed")
		default:
			receipts[2] = rival.submitOperation(client.AcceptOffer(owner.account, 1, drop, serials[1], offerPrice), "", "offer_expired")
		}
	})
	for _, receipt := range receipts[1:] {
		if receipt.Height != receipts[0].Height {
			assert.Equal(t, receipt.Height < receipts[0].Height, receipt.Code == "", "height=%d has code=%q, and the removal has height=%d", receipt.Height, receipt.Code, receipts[0].Height)
		}
	}
	var expectedCharge int64
	if receipts[1].Code == "" {
		expectedCharge -= minListingPrice
	}
	if receipts[2].Code == "" {
		expectedCharge += offerPrice
	} else {
		rival.submitOperation(client.CancelOffer(owner.account, 1), "")
	}
	assert.Equal(t, []int64{expectedCharge, -expectedCharge}, []int64{owner.readCharge(), rival.readCharge()}, "the accounts of drop=%d", drop)
}
