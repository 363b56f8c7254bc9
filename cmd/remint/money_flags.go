package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/pflag"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
)

func addMoneyFlags(flags *pflag.FlagSet, money *protocol.Money) {
	flags.Var(&money.Issuer, "issuer", "the `ACCOUNT` that issues and redeems funds, or none")
	flags.BoolVar(&money.IssuerMayHold, "issuer-may-hold", false, "let the issuer hold the funds of any account and pay them to another")
	flags.Uint64Var(&money.MarketplaceFeeBps, "marketplace-fee-bps", 0, "the marketplace's share of each resale, in units of 0.01%")
	flags.Var(&money.MarketplaceAccount, "marketplace-account", "the genesis `ACCOUNT` that receives the marketplace fee")
}

func addPayoutFlag(flags *pflag.FlagSet, accounts *protocol.PayoutAccounts) {
	flags.Func("payout-accounts", "a JSON `FILE` that maps node keys to the accounts that receive their share of the fees", func(path string) error {
		return fileio.ReadJSON(path, accounts)
	})
}

func printPayoutAccounts(output io.Writer, accounts protocol.PayoutAccounts) {
	compareKeys := func(a, b eddsa.PublicKey) int { return cmp.Compare(a.String(), b.String()) }
	for _, nodeKey := range slices.SortedFunc(maps.Keys(accounts), compareKeys) {
		fmt.Fprintf(output, "%-22s %s account %d\n", "payout", nodeKey, accounts[nodeKey])
	}
}
