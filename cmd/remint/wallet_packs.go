package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/tool/wallet"
)

func newWalletDeliverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "deliver-packs", Short: "Draw the opened packs of a drop, and mint their contents for the accounts that opened them", Args: cobra.NoArgs,
		Long: "Any account can deliver an opened pack, for one fee each. A repeated command continues with the remaining openings.",
	}
	var signer, sponsor wallet.Signer
	addSignerFlags(command, &signer, "", "signs")
	addSignerFlags(command, &sponsor, "sponsor-", "pays the fees")
	drop := command.Flags().Uint64("drop", 0, market.GetField("drop").Help)
	var opening *uint64
	command.Flags().Var(optionalUint64{&opening}, "opening", "deliver only the opening with this index (default: all)")
	requireFlags(command, "drop")
	setWalletAction(command, 0, func(ctx context.Context, session *wallet.Session, _ []string) error {
		return wallet.DeliverPacks(ctx, session, &signer, &sponsor, *drop, opening)
	})
	return command
}
