package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/tool/wallet"
)

func newWalletAirdropCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "airdrop FILE", Short: "Mint one item for each account in a file, as the drop's creator", Args: cobra.ExactArgs(1),
		Long: "FILE has one account ID on each line, or is a CSV or TSV file with a header. The name - is the standard input. " +
			"Each row below the header is a player, so delete comments and totals. An unreadable row is an error. " +
			"Without --player-count, so is one that looks like a comment or a total. " +
			"Each player costs one fee. A repeated command, from any machine, mints only for the players who lack their item.",
	}
	var airdrop wallet.Airdrop
	addSignerFlags(command, &airdrop.Signer, "", "signs")
	addSignerFlags(command, &airdrop.Sponsor, "sponsor-", "pays the fees")
	flags := command.Flags()
	flags.Uint64Var(&airdrop.Drop, "drop", 0, market.GetField("drop").Help)
	flags.StringVar(&airdrop.Name, "name", "", "the `TEXT` that separates this airdrop from others of the drop: a player gets one item for each name")
	flags.StringVar(&airdrop.Column, "column", "", "the `HEADER` of the account IDs (default: account or account id, or the only column)")
	flags.Uint64Var(&airdrop.PlayerCount, "player-count", 0, "the `NUMBER` of players: a file with more or fewer accounts is an error")
	flags.BoolVar(&airdrop.IsDryRun, "dry-run", false, "print the accounts of the file, and send nothing")
	requireFlags(command, "drop")
	setWalletAction(command, 0, func(ctx context.Context, session *wallet.Session, arguments []string) error {
		return airdrop.Run(ctx, session, arguments[0])
	})
	return command
}
