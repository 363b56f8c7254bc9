//go:build linux

package backoffice

import (
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/contracttest"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/testing/keytraffic"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/testing/postgrestest"
)

// traffic seals random transactions of the first droptraffic.AccountCount accounts.
type traffic struct {
	*network
	*keytraffic.Generator
	reference *contracttest.Ledger
	drops     *droptraffic.Generator
}

func newTraffic(n *network, seed uint64) *traffic {
	key, genesis := eddsa.NewPrivateKey([32]byte{1}), n.signer.Genesis()
	for account := range uint64(droptraffic.AccountCount) {
		n.sealOperations(account, market.Operation{Kind: market.RotateKey, PublicKey: key.Public()})
	}
	reference := contracttest.NewLedger(market.Application{}, n.CopyState(), genesis.Parameters)
	reference.Committee = genesis
	drops := droptraffic.NewGenerator(seed, nil)
	drops.Seals, drops.WindowMs = n.seals, 400
	return &traffic{n, keytraffic.NewGenerator(seed, genesis.ChainID, reference, key), reference, drops}
}

// newMarketTraffic draws every operation on drops, packs, orders and funds.
func newMarketTraffic(t *testing.T, seed uint64) *traffic {
	load := newTraffic(newNetwork(t, func(genesis *protocol.Genesis) {
		genesis.Parameters.Money = droptraffic.NewCommittee().Parameters.Money
		genesis.Parameters.GenesisSupply, genesis.Parameters.IssuerMayHold = ledgertest.AccountCount*devkeys.AccountBalance, true
	}), seed)
	load.drops.TermsShare, load.drops.PackShare = 0.25, 0.3
	load.DrawOperation = func(timeMs uint64) (uint64, market.Operation) {
		if load.drops.Random.IntN(4) == 0 {
			return load.drops.DrawOrder(timeMs)
		}
		return load.drops.DrawOperation(timeMs)
	}
	return load
}

func (l *traffic) sealRandomBlocks(blockCount int) {
	for range blockCount {
		l.sealBlock(func(timeMs uint64) []protocol.RawTransaction {
			l.reference.Values = contracttest.NewLedger(market.Application{}, l.CopyState(), l.reference.Parameters).Values
			l.drops.Values, l.reference.Height = l.reference.Values, l.height
			transactions, _ := l.GenerateChunk(timeMs, 12)
			return transactions
		})
	}
}

func formatOptional(value uint64, isPresent bool) string {
	if !isPresent {
		return ""
	}
	return strconv.FormatUint(value, 10)
}

// requireEqualState waits for the index, and compares its views with what a reader of the whole latest state sees.
func (n *network) requireEqualState(server *postgrestest.Server) {
	n.Helper()
	n.waitUntilIndexed(server)
	timeMs, err := strconv.ParseUint(server.Query("SELECT time_ms FROM progress")[0], 10, 64)
	require.NoError(n, err)
	const (
		accounts = "SELECT account, balance, height FROM accounts ORDER BY 1"
		holds    = "SELECT account, amount FROM holds ORDER BY 1"
		drops    = "SELECT drop_id, creator, supply, minted, price, status, terms->'min_royalty' FROM drops ORDER BY 1"
		items    = "SELECT drop_id, serial, owner, lock, height FROM items ORDER BY 1, 2"
		listings = "SELECT drop_id, serial, seller, price, end_time_ms FROM listings ORDER BY 1, 2"
		offers   = "SELECT buyer, offer, drop_id, serial, price, status FROM offers ORDER BY 1, 2"
		auctions = "SELECT drop_id, serial, seller, bidder, bid, end_time_ms, status FROM auctions ORDER BY 1, 2"
		entries  = "SELECT drop_id, entry, account, status FROM raffle_entries ORDER BY 1, 2"
		openings = "SELECT drop_id, opening, account, serial, is_delivered::text FROM pack_openings ORDER BY 1, 2"
	)
	expected := map[string][]string{accounts: {}, holds: {}, drops: {}, items: {}, listings: {}, offers: {}, auctions: {}, entries: {}, openings: {}}
	addRow := func(query string, first any, columns ...any) {
		row := fmt.Sprint(first)
		for _, column := range columns {
			row += fmt.Sprint("|", column)
		}
		expected[query] = append(expected[query], row)
	}
	trie := n.CopyState()
	get := func(key state.Key) []byte { return trie.Get(key).Value }
	trie.Scan(state.Key{}, func(entry state.Entry) bool {
		key, value := entry.Key, entry.Leaf.Value
		switch id, subID, _ := market.ParseItemKey(key); key {
		case contract.MakeAccountKey(id):
			addRow(accounts, id, contract.GetCounter(value), entry.Leaf.Height)
		case market.MakeHeldFundsKey(id):
			if contract.GetCounter(value) > 0 {
				addRow(holds, id, contract.GetCounter(value))
			}
		case market.MakeDropKey(id):
			drop, _ := market.DecodeDrop(value)
			terms, _ := market.ReadTerms(get, id, &drop)
			addRow(drops, id, drop.Creator, drop.Supply, contract.GetCounter(get(market.MakeMintedKey(id))), drop.Price, drop.Status,
				formatOptional(terms.MinRoyalty, terms.MinRoyalty > 0))
		case market.MakeItemKey(id, subID):
			item, _ := market.ReadItemState(get, key, value)
			addRow(items, id, subID, formatOptional(item.Owner, market.HasItem(value)), item.Lock, entry.Leaf.Height)
			if item.ApplyTime(timeMs).Listed {
				addRow(listings, id, subID, item.Owner, item.Price, formatOptional(uint64(item.End), item.End != 0))
			}
		case market.MakeOfferKey(id, subID):
			offer, _ := market.ReadOffer(get, value)
			addRow(offers, id, subID, offer.Drop, formatOptional(offer.Serial, offer.HasSerial), offer.Price, market.GetOrderStatus(offer.IsVoid, offer.End, timeMs))
		case market.MakeAuctionKey(id, subID):
			auction, _ := market.ReadAuction(get, key, value)
			addRow(auctions, id, subID, auction.Seller, formatOptional(auction.Bidder, auction.HasBid), formatOptional(auction.Bid, auction.HasBid),
				auction.GetEnd(), market.GetOrderStatus(auction.IsVoid, auction.GetEnd(), timeMs))
		case market.MakeEntryKey(id, subID):
			record, _ := market.DecodeEntry(value)
			addRow(entries, id, subID, record.Account, record.Status)
		case market.MakeOpeningKey(id, subID):
			opening, _ := market.DecodeOpening(value)
			addRow(openings, id, subID, opening.Account, opening.Serial, opening.IsDelivered)
		}
		return true
	})
	for query, rows := range expected {
		require.Equal(n, rows, server.Query(query), query)
	}
}

// requireExplainedBalances checks that the history accounts for every balance, burn and delivery of the state.
func (n *network) requireExplainedBalances(server *postgrestest.Server) {
	n.Helper()
	require.Empty(n, server.Query(`WITH successes AS (SELECT *, (fields->'amount')::numeric AS amount FROM events WHERE code IS NULL),
		flows (account, amount) AS (
			SELECT coalesce(sponsor, account), -fee FROM events
			UNION ALL SELECT account, -amount FROM successes WHERE op IN ('transfer', 'redeem')
			UNION ALL SELECT (fields->'to')::bigint, amount FROM successes WHERE op IN ('transfer', 'issue', 'release_funds')
			UNION ALL SELECT (fields->'owner')::bigint, -amount FROM successes WHERE op = 'hold_funds'
			UNION ALL SELECT account, CASE WHEN is_refund THEN amount ELSE -amount END FROM escrows
			UNION ALL SELECT buyer, -price FROM sales WHERE op IN ('buy_drop', 'buy_presale', 'buy_item')
			UNION ALL SELECT seller, proceeds FROM sales
			UNION ALL SELECT marketplace, marketplace_fee FROM sales
			UNION ALL SELECT creator, royalty FROM sales WHERE royalty_shares IS NULL
			UNION ALL SELECT (share->'account')::bigint, (share->'amount')::numeric FROM sales, jsonb_array_elements(royalty_shares) share)
		SELECT account, balance, sum(amount) FROM accounts LEFT JOIN flows USING (account) GROUP BY 1, 2
		HAVING balance <> coalesce(sum(amount), 0) + CASE WHEN account < $1 THEN $2::numeric ELSE 0 END`, ledgertest.AccountCount, uint64(devkeys.AccountBalance)))
	require.Equal(n, server.Query("SELECT drop_id, serial, height FROM items WHERE owner IS NULL ORDER BY 1, 2"),
		server.Query("SELECT drop_id, serial, height FROM burns ORDER BY 1, 2"))
	require.Equal(n, server.Query("SELECT drop_id, serial FROM items JOIN drops USING (drop_id) WHERE edition_of IS NOT NULL ORDER BY 1, 2"),
		server.Query("SELECT drop_id, serial FROM pack_contents ORDER BY 1, 2"))
	require.Empty(n, server.Query("SELECT * FROM sales LEFT JOIN items USING (drop_id, serial) WHERE items.height IS NULL"))
}

func TestTablesFollowEveryOperation(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 1), postgrestest.Start(t)
	load.startIndex(load.newIndex(server))
	// The seals, and so the raffles, packs and later traffic, differ between runs.
	const saleOps = "SELECT DISTINCT op FROM sales ORDER BY 1"
	expectedOps := []string{"accept_offer", "award_entry", "buy_drop", "buy_item", "buy_presale", "settle_auction"}
	for round := 0; round < 40 || round < 160 && len(server.Query(saleOps)) < len(expectedOps); round++ {
		load.sealRandomBlocks(1 + round%4*10)
		load.requireEqualState(server)
	}
	load.requireExplainedBalances(server)
	load.requireReconciled(server)
	require.Equal(t, expectedOps, server.Query(saleOps))
	for _, rows := range []string{"pack_contents", "burns", "events WHERE step > 0", "sales WHERE royalty_shares IS NOT NULL", "events WHERE op = 'hold_funds' AND code IS NULL"} {
		require.NotEmpty(t, server.Query("SELECT 1 FROM "+rows), rows)
	}
}

func TestOrdersEndWithTheirKeys(t *testing.T) {
	t.Parallel()
	load, server := newTraffic(newNetwork(t, withRules(protocol.Rules5)), 2), postgrestest.Start(t)
	load.ListingShare = 1
	load.startIndex(load.newIndex(server))
	for round := range 80 {
		if round == 10 {
			load.ActivateRules(protocol.Rules6)
			load.reference.Parameters.RulesVersion, load.OrderShare = protocol.Rules6, 0.6
		}
		load.sealRandomBlocks(1 + round%2)
		load.requireEqualState(server)
	}
	load.requireReconciled(server)
}

func TestActivationEndsAnOldListing(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.Rules5)), postgrestest.Start(t)
	n.startIndex(n.newIndex(server))
	limits := market.KeyLimits{Kinds: market.OperationKinds{market.ListItem}, EndTimeMs: uint64(n.blockTime.Add(3 * blockInterval).UnixMilli())}
	n.sealOperations(1, limits.MakeOperation(protocol.MakeAccountKey(eddsa.NewPrivateKey([32]byte{1}).Public())), client.ListItem(0, 1, 5))
	for range 4 {
		n.sealOperations(2)
	}
	n.requireEqualState(server)
	require.Len(t, server.Query("SELECT * FROM listings"), 1)
	n.ActivateRules(protocol.Rules6)
	n.sealOperations(2, client.Transfer(3, 1))
	n.requireEqualState(server)
	require.Empty(t, server.Query("SELECT * FROM listings"))
}

func TestSalesUnderEveryRulesVersion(t *testing.T) {
	t.Parallel()
	server := postgrestest.Start(t)
	for rules := protocol.Rules1; rules <= protocol.LatestRules; rules++ {
		n := newNetwork(t, withRules(rules))
		stop := n.startIndex(n.newIndex(server))
		n.sealOperations(1, client.CreateDrop(7, client.DropTerms{Supply: 5, Price: 10, RoyaltyBps: 1000}))
		n.sealOperations(2, market.Operation{Kind: market.BuyDrop, Drop: 7})
		n.sealOperations(2, client.ListItem(7, 0, 50))
		n.sealOperations(3, client.BuyItem(7, 0, 60))
		n.requireEqualState(server)
		n.requireExplainedBalances(server)
		require.Equal(t, []string{"buy_item|0|3|2|50|45|1|5", "buy_drop|0|2|1|10|10|1|0"},
			server.Query("SELECT op, serial, buyer, seller, price, proceeds, creator, royalty FROM sales WHERE drop_id = 7 ORDER BY height DESC"))
		stop()
		server.Query("DROP SCHEMA remint CASCADE")
	}
}

func TestLargestNumbersAndArbitraryText(t *testing.T) {
	t.Parallel()
	const largest = math.MaxUint64
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	metadata := []byte("a\x00\xff\\N\t\n\\.\n\\u0000'\"é,")
	n.sealOperations(1, market.Operation{
		Kind: market.CreateDrop, Drop: largest, Supply: largest, Price: largest, Limit: largest, StartTimeMs: largest, Metadata: metadata,
	})
	n.sealOperations(1, client.MintItem(largest, 1))
	n.sealOperations(1, market.Operation{Kind: market.ListItem, Drop: largest, Price: largest, EndTimeMs: largest},
		market.Operation{Kind: market.MakeOffer, Offer: largest, Drop: largest, HasSerial: true, Serial: largest - 1, Price: 1, EndTimeMs: largest})
	n.sealBlock(func(uint64) []protocol.RawTransaction {
		return []protocol.RawTransaction{n.signOperation(2, client.Issue(largest, largest, "x\x00y")), n.signOperation(2, client.BuyItem(largest, largest, largest))}
	})
	n.requireEqualState(server)
	const text = "a\uFFFD\uFFFD\\N\t\n\\.\n\\u0000'\"é,"
	require.Equal(t, []string{text + `|\x` + hex.EncodeToString(metadata)}, server.Query("SELECT metadata, metadata_bytes FROM drops WHERE drop_id > 0"))
	require.Equal(t, []string{text + "|18446744073709551615"}, server.Query("SELECT fields->>'metadata', fields->'price' FROM events WHERE op = 'create_drop'"))
	require.Equal(t, []string{"not_issuer|x\uFFFDy|\\x780079"}, server.Query("SELECT code, fields->>'reference', reference FROM events WHERE op = 'issue'"))
	n.requireReconciled(server)
}

func TestStorefrontQueriesNeedNoSort(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	server.Query("ALTER SYSTEM SET enable_sort = off")
	server.Query("SELECT pg_reload_conf()")
	server.WaitUntil("current_setting('enable_sort') = 'off'")
	for index, query := range map[string]string{
		"listings_floor":  "SELECT serial, price FROM listings WHERE drop_id = 7 ORDER BY price, serial LIMIT 20",
		"sales_of_drop":   "SELECT * FROM sales WHERE drop_id = 7 ORDER BY height DESC, position DESC LIMIT 20",
		"items_inventory": "SELECT serial FROM items WHERE owner = 2 AND drop_id = 7 ORDER BY serial LIMIT 20",
	} {
		plan := fmt.Sprint(server.Query("EXPLAIN " + query))
		require.Contains(t, plan, "using "+index)
		require.NotContains(t, plan, "Sort")
	}
}
