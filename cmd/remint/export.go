package main

import (
	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/tool/audit"
)

const exportHelp = `Prints one verified JSON object for each ordered transaction, including skipped copies, in ledger order.
Each has height, time_ms, id, account, nonce, op with its fields, status and code. A malformed one has an empty op.
Other members appear where they apply:

  rules_version, fee       in an epoch in which either differs from the genesis
  unknown_rules            instead of those two, under rules that are newer than this binary
  nonce_expiry_ms          with an expiring nonce
  signer_key               on operations on keys from rules version 3, and on all operations from version 4
  sponsor, sponsor_key     with a sponsor; the key from rules version 4
  operations               on an atomic transaction, and failed_operation if it has failed
  sale                     on a sale: buyer, seller, price, royalty and any royalty_shares
  marketplace_fee_bps,     on buy_item, accept_offer and settle_auction, if the epoch has that fee
  marketplace_account
  issuer, issuer_may_hold  the first on issue and redeem, both on hold_funds and release_funds, if the epoch has them
  item_owner               on a successful operation of a drop's authority: the item's previous owner
  payout                   after a payout of the fee pool: node_count, and one element of accounts for each share

Without --to, it ends at the latest seal of a gateway that is ready and within --max-staleness, and fails if there is none after 30 s.`

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export --dir DIRECTORY [--from HEIGHT] [--to HEIGHT]", Args: cobra.NoArgs,
		Short: "Print the verified transactions of the sealed heights, in order, as JSON Lines",
		Long:  exportHelp,
	}
	fromHeight := command.Flags().Uint64("from", 1, "the first `HEIGHT`")
	toHeight := command.Flags().Uint64("to", 0, "the last `HEIGHT` (default: the sealed height)")
	setClientAction(command, func(ledger *client.Client) error {
		if !command.Flags().Changed("to") {
			toHeight = nil
		}
		return audit.Export(command.Context(), ledger, *fromHeight, toHeight, command.OutOrStdout())
	})
	return command
}
