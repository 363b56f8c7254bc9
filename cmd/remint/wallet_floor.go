package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/tool/wallet"
)

func newWalletFloorCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "buy-floor", Short: "Buy the cheapest listed item of a drop", Args: cobra.NoArgs,
		Long: "If another buyer takes the cheapest listing first, the command tries one other. " +
			"All runs with one --idempotency-key together buy at most one item, and pay at most two fees.",
	}
	var purchase wallet.FloorPurchase
	addSignerFlags(command, &purchase.Signer, "", "signs")
	addSignerFlags(command, &purchase.Sponsor, "sponsor-", "pays the fees")
	addReceiptFlag(command, &purchase.ReceiptPath)
	flags, order := command.Flags(), &purchase.Order
	flags.Uint64Var(&order.Drop, "drop", 0, market.GetField("drop").Help)
	flags.Uint64Var(&order.MaxPrice, "max-price", 0, market.GetField("max_price").Help)
	flags.BoolVar(&order.AcceptTerms, "accept-terms", false, market.GetField("accept_terms").Help)
	flags.StringVar(&order.IdempotencyKey, "idempotency-key", "", "the purchase's unique name, such as an order ID, in at most 255 bytes of `TEXT`")
	requireFlags(command, "drop", "max-price", "idempotency-key")
	setWalletAction(command, 30*time.Second, func(ctx context.Context, session *wallet.Session, _ []string) error {
		return purchase.Run(ctx, session)
	})
	return command
}
