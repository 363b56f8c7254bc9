package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/tool/wallet"
)

func newWalletSettleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "settle-raffle", Short: "Close and draw a raffle, award its items and refund the other entries", Args: cobra.NoArgs,
		Long: "Any account can settle a raffle after its end time, for one fee per entry. A repeated command continues with the remaining entries.",
	}
	setSettlementAction(command, "entry", "settle only the entry with this index (default: all)", wallet.SettleRaffle)
	return command
}

func newWalletDeliverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "deliver-packs", Short: "Draw the opened packs of a drop, and mint their contents for the accounts that opened them", Args: cobra.NoArgs,
		Long: "Any account can deliver an opened pack, for one fee each. A repeated command continues with the remaining openings.",
	}
	setSettlementAction(command, "opening", "deliver only the opening with this index (default: all)", wallet.DeliverPacks)
	return command
}

// settleFunc settles the entry or opening of drop with index, or all of them if index is nil.
type settleFunc func(ctx context.Context, session *wallet.Session, signer, sponsor *wallet.Signer, drop uint64, index *uint64) error

// setSettlementAction makes command call settle, with the index from the flag indexFlag.
func setSettlementAction(command *cobra.Command, indexFlag, indexHelp string, settle settleFunc) {
	var signer, sponsor wallet.Signer
	addSignerFlags(command, &signer, "", "signs")
	addSignerFlags(command, &sponsor, "sponsor-", "pays the fees")
	drop := command.Flags().Uint64("drop", 0, market.GetField("drop").Help)
	var index *uint64
	command.Flags().Var(optionalUint64{&index}, indexFlag, indexHelp)
	requireFlags(command, "drop")
	setWalletAction(command, 0, func(ctx context.Context, session *wallet.Session, _ []string) error {
		return settle(ctx, session, &signer, &sponsor, *drop, index)
	})
}
