//go:build linux && byzantine && promises

package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/client"
)

// auctionDuration is short, because a scenario waits for the round to end.
const auctionDuration = 4 * time.Second

// orderProbe is the part of a probe that checks offers and auctions. Its accounts are among the creators of a
// collectionProbe, whose histories that does not list.
type orderProbe struct{ collectionProbe }

func newOrderProbe(p *probe) *orderProbe {
	return &orderProbe{collectionProbe{probe: p, random: rand.New(rand.NewPCG(p.random.Uint64(), 1))}}
}

func (o *orderProbe) runRound() error {
	if o.ledger.Genesis().Parameters.RulesVersion < 6 {
		return nil
	}
	drawAccount := func() uint64 { return accountCount/2 + o.random.Uint64N(accountCount/4) }
	seller, buyer, bidder, drop := drawAccount(), drawAccount(), drawAccount(), 1<<33+o.random.Uint64N(1<<32)
	endTimeMs := uint64(time.Now().Add(time.Hour).UnixMilli())
	err := o.submitSteps(
		client.Step{Account: seller, Operation: client.CreateDrop(drop, client.DropTerms{Supply: 1, RoyaltyBps: 1000})},
		client.Step{Account: seller, Operation: client.MintItem(drop, seller)},
		client.Step{Account: buyer, Operation: client.MakeOffer(drop, drop, 20, endTimeMs, nil, false)},
		client.Step{Account: bidder, Operation: client.MakeOffer(drop+1<<33, drop, 10, endTimeMs, new(uint64), false)},
	)
	if err = errors.Join(err, o.checkOffers(drop, 20, 10)); err != nil {
		return err
	}
	err = o.submitSteps(
		client.Step{Account: seller, Operation: client.AcceptOffer(buyer, drop, drop, 0, 20)},
		client.Step{Account: bidder, Operation: client.CancelOffer(bidder, drop+1<<33)},
	)
	if err = errors.Join(err, o.checkOffers(drop)); err != nil {
		return err
	}
	return o.runAuction(drop, buyer, seller, bidder)
}

func (o *orderProbe) submitSteps(steps ...client.Step) error {
	for _, step := range steps {
		if _, err := o.submitIdempotent(step.Account, step.Operation, ""); err != nil {
			return err
		}
	}
	return nil
}

// checkOffers requires that drop has offers with exactly expectedPrices.
func (o *orderProbe) checkOffers(drop uint64, expectedPrices ...uint64) error {
	ctx, cancel := context.WithTimeout(o.scenario.Context(), waitTimeout)
	defer cancel()
	page, err := callUntilAnswered(ctx, func() (client.Page[client.OfferRow], error) {
		return o.ledger.ListOffers(ctx, drop, nil, client.PageRequest{})
	})
	if err != nil || !slices.EqualFunc(page.Rows, expectedPrices, func(row client.OfferRow, price uint64) bool { return row.Price == price }) {
		return fmt.Errorf("drop=%d has the offers %+v with error=%w, expected the prices %v", drop, page.Rows, err, expectedPrices)
	}
	return nil
}

// runAuction requires that the last successful bid wins. A fault can delay any step beyond the end, and the model checks that.
func (o *orderProbe) runAuction(drop, seller uint64, bidders ...uint64) error {
	endTimeMs, winner := uint64(time.Now().Add(auctionDuration).UnixMilli()), seller
	receipt, err := o.submitIdempotent(seller, client.CreateAuction(drop, 0, 1, endTimeMs, 2000), "", "invalid_argument")
	if err != nil || receipt.Code != "" {
		return err
	}
	for index, bidder := range bidders {
		if receipt, err = o.submitIdempotent(bidder, client.PlaceBid(drop, 0, uint64(10+index), endTimeMs, false), "", "auction_closed"); err != nil {
			return err
		} else if receipt.Code == "" {
			winner = bidder
		}
	}
	for isOpen := true; isOpen; isOpen = receipt.Code != "" {
		time.Sleep(max(time.Until(time.UnixMilli(int64(endTimeMs))), time.Second))
		if receipt, err = o.submitIdempotent(bidders[0], client.SettleAuction(drop, 0), "", "auction_open"); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(o.scenario.Context(), waitTimeout)
	defer cancel()
	answer, err := readUntilConnected(ctx, o.ledger, client.QueryItem(drop, 0))
	if err != nil || answer.Item == nil || *answer.Item != (client.Item{Owner: winner}) {
		return fmt.Errorf("the auctioned item of drop=%d is %+v with error=%w, expected owner=%d", drop, answer.Item, err, winner)
	}
	return nil
}
