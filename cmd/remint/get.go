package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
)

const getTargets = "account ID | keys ACCOUNT | key PUBLIC_KEY | item DROP SERIAL | drop ID | raffle DROP | entry DROP INDEX | offer BUYER ID | auction DROP SERIAL | " +
	"pack DROP | opening DROP INDEX | round DROP HEIGHT | set ID | allowed DROP ACCOUNT | hold ACCOUNT | funds | payment REFERENCE | migration"

const getHelp = `Reads one value and verifies its proof. The values have these members:

  account    balance
  keys       the account's keys and recovery
  key        the account to which the key is linked
  item       owner, and price, which is null unless it is listed; end_time_ms if the listing or its limited key
             expires; lock if it is frozen or in an auction
  drop       creator, supply, minted, price, limit, royalty_bps; if set, start_time_ms, metadata, cosigner,
             end_time_ms, status (paused or ended), the pack of an edition, and the drop's terms
  raffle     supply, end_time_ms, canceled, entry_count, settled_count, escrow; later close_height and seed
  entry      account, status (pending, awarded or refunded)
  offer      drop, serial (null for any), price, end_time_ms, status (open, ended or void)
  auction    seller, price, bidder, bid, min_bid, end_time_ms, extension_ms, scheduled_end_ms, revocable, status
  pack       slots, opening_count, and editions with each one's drop, supply, weights and drawn
  opening    account, the pack's serial, open_height, delivered; once drawn, contents
  round      the packs opened at one height: first_opening, opening_count, revealed; once drawn, seed
  set        creator, drops
  allowed    allowed, which is true if the account is on the allow list of the presale
  hold       amount
  funds      supply, fee_pool
  payment    redemption, account, amount
  migration  finished, and keys with migrated_accounts of accounts`

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get (" + getTargets + ")", Short: "Read one value and verify its proof", Long: getHelp}
	connection := addConnectionFlags(command)
	height := command.Flags().Uint64("height", 0, "the sealed height to read (default: the latest)")
	timeout := command.Flags().Duration("timeout", 10*time.Second, "how long to retry unavailable or stale gateways")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		query, err := parseQuery(arguments)
		if err != nil {
			return err
		}
		if command.Flags().Changed("height") {
			query = query.AtHeight(*height)
		}
		ledger, err := connection.openClient()
		if err != nil {
			return err
		}
		defer ledger.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if !command.Flags().Changed("height") {
			// The highest seal of all gateways becomes the least height of the answer. If none
			// responds, Read retries and reports the cause.
			_, _ = ledger.GetStatus(ctx)
		}
		target := strings.Join(arguments, " ")
		answer, err := ledger.Read(ctx, query)
		if opening := answer.Opening; opening != nil {
			err = ledger.AddContents(ctx, opening, answer.Height)
		}
		if err != nil {
			return fmt.Errorf("get %s: %w", target, err)
		}
		value, err := json.Marshal(answer.Value())
		switch {
		case err != nil:
		case *isJSON:
			_, err = fmt.Fprintf(command.OutOrStdout(), `{"height":%d,"value":%s}`+"\n", answer.Height, value)
		case answer.Value() == nil:
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s does not exist at height %d\n", target, answer.Height)
		default:
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s at height %d: %s\n", target, answer.Height, value)
		}
		return err
	}
	return command
}

func parseQuery(arguments []string) (client.Query, error) {
	if len(arguments) == 2 && arguments[0] == "key" {
		var key client.AccountKey
		err := key.UnmarshalText([]byte(arguments[1]))
		return client.QueryKeyLink(key), err
	}
	if len(arguments) == 2 && arguments[0] == "payment" {
		return client.QueryPayment(arguments[1]), nil
	}
	switch ids, err := parseIDs(arguments[min(1, len(arguments)):]); {
	case err != nil:
		return client.Query{}, err
	case len(arguments) == 1 && arguments[0] == "funds":
		return client.QueryFunds(), nil
	case len(arguments) == 1 && arguments[0] == "migration":
		return client.QueryMigration(), nil
	case len(ids) == 1 && arguments[0] == "set":
		return client.QuerySet(ids[0]), nil
	case len(ids) == 1 && arguments[0] == "hold":
		return client.QueryHold(ids[0]), nil
	case len(ids) == 2 && arguments[0] == "allowed":
		return client.QueryAllowListEntry(ids[0], ids[1]), nil
	case len(ids) == 1 && arguments[0] == "raffle":
		return client.QueryRaffle(ids[0]), nil
	case len(ids) == 2 && arguments[0] == "entry":
		return client.QueryEntry(ids[0], ids[1]), nil
	case len(ids) == 2 && arguments[0] == "offer":
		return client.QueryOffer(ids[0], ids[1]), nil
	case len(ids) == 2 && arguments[0] == "auction":
		return client.QueryAuction(ids[0], ids[1]), nil
	case len(ids) == 1 && arguments[0] == "pack":
		return client.QueryPack(ids[0]), nil
	case len(ids) == 2 && arguments[0] == "opening":
		return client.QueryOpening(ids[0], ids[1]), nil
	case len(ids) == 2 && arguments[0] == "round":
		return client.QueryRound(ids[0], ids[1]), nil
	case len(ids) == 1 && arguments[0] == "account":
		return client.QueryAccount(ids[0]), nil
	case len(ids) == 1 && arguments[0] == "keys":
		return client.QueryKeys(ids[0]), nil
	case len(ids) == 2 && arguments[0] == "item":
		return client.QueryItem(ids[0], ids[1]), nil
	case len(ids) == 1 && arguments[0] == "drop":
		return client.QueryDrop(ids[0]), nil
	}
	return client.Query{}, fmt.Errorf("arguments %q, expected %s", arguments, getTargets)
}
