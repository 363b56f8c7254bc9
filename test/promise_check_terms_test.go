//go:build linux && byzantine && promises

package test

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/remint/remint/client"
)

// runTermsRound takes one item of a new drop through a presale, a refused gift, a resale with two payees, a freeze and
// its return. The model of checkRecord checks every amount.
func (c *collectionProbe) runTermsRound(creator, player uint64) error {
	drop, buyer, authority := 1<<33+c.random.Uint64N(1<<32), player^1, creator^1
	terms := client.Terms{
		RoyaltyPayees: []client.RoyaltyPayee{{Account: authority, Bps: 3333}, {Account: creator, Bps: 6667}},
		SaleOnly:      true, MinRoyalty: 10, Authority: &authority, PresalePrice: new(uint64(2)), Set: &drop,
	}
	type step struct {
		account      uint64
		operation    client.Operation
		expectedCode string
	}
	steps := []step{
		{creator, client.CreateDrop(drop, client.DropTerms{Supply: 1, Price: 5, RoyaltyBps: 500, StartTimeMs: math.MaxUint64, Terms: terms}), ""},
		{creator, client.AllowBuyer(drop, player), ""},
		{player, client.BuyPresale(drop, 2, &creator, true), ""},
		{player, client.ListItem(drop, 0, 10+c.random.Uint64N(500)), ""},
		{buyer, client.BuyItem(drop, 0, 510).WithAcceptedTerms(), ""},
		{authority, client.FreezeItem(drop, 0), ""},
		{authority, client.ForceTransfer(drop, 0, player), ""},
	}
	// Each round has one refusal, before the step with its index.
	refusals := map[int]step{
		2: {buyer, client.BuyPresale(drop, 2, nil, true), "not_allowed"},
		3: {player, client.TransferItem(drop, 0, buyer), "sale_only"},
		4: {buyer, client.BuyItem(drop, 0, 510), "terms_not_accepted"},
		5: {creator, client.FreezeItem(drop, 0), "not_authority"},
		6: {buyer, client.BurnItem(drop, 0), "item_frozen"},
	}
	refusalIndex := 2 + c.random.IntN(len(refusals))
	var itemHistory []string
	for index, next := range slices.Insert(steps, refusalIndex, refusals[refusalIndex]) {
		receipt, err := c.submitIdempotent(next.account, next.operation, next.expectedCode)
		if err != nil {
			return err
		}
		if index >= 2 && next.expectedCode == "" {
			itemHistory = slices.Insert(itemHistory, 0, fmt.Sprintf("%x", receipt.TransactionID[:]))
		}
	}
	ctx, cancel := context.WithTimeout(c.scenario.Context(), waitTimeout)
	defer cancel()
	if err := c.checkItem(ctx, drop, 0, itemHistory); err != nil {
		return err
	}
	return c.recordHistory(ctx, buyer, 0)
}
