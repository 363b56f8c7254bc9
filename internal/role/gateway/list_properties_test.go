package gateway_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/long"
)

// Accounts 1 to hotAccountCount trade the hotItemCount first items of hotDrop, which gives its creator half of each resale.
const hotAccountCount, hotItemCount, hotDrop, hotCreator = 4, 4, 7, 1

// hotMarket generates sequences that tend to leave an item or a balance as it was within one chunk.
type hotMarket struct {
	*network
	random       *rand.Rand
	transactions []protocol.RawTransaction
}

func (m *hotMarket) addOperation(account uint64, operation market.Operation) {
	m.transactions = append(m.transactions, m.signTransaction(account, uint64(len(m.transactions)), operation))
}

// addSequence adds operations on the item with serial.
func (m *hotMarket) addSequence(serial uint64, item market.Item) {
	owner, other := item.Owner, 1+m.random.Uint64N(hotAccountCount)
	list := client.ListItem(hotDrop, serial, cmp.Or(item.Price, 2+m.random.Uint64N(2)))
	buy := client.BuyItem(hotDrop, serial, 9)
	switch choice := m.random.IntN(4); {
	case item.Listed && choice < 2:
		m.addOperation(other, buy)
		m.addOperation(other, list)
		m.addOperation(owner, buy)
		m.addOperation(owner, list)
	case item.Listed:
		m.addOperation(other, buy)
	case choice == 0:
		m.addOperation(owner, client.TransferItem(hotDrop, serial, other))
		m.addOperation(other, client.TransferItem(hotDrop, serial, owner))
	case choice == 1:
		m.addOperation(owner, list)
		m.addOperation(owner, client.CancelListing(hotDrop, serial))
	default:
		m.addOperation(owner, list)
	}
}

func (m *hotMarket) sealRound(g *testGateway, addOperations func()) {
	start := len(m.transactions)
	addOperations()
	m.submitAndWait(g, m.transactions[start:]...)
}

// runRounds seals the traffic, and returns the number of its transactions.
func (m *hotMarket) runRounds(g *testGateway) int {
	m.sealRound(g, func() {
		m.addOperation(hotCreator, client.CreateDrop(hotDrop, client.DropTerms{Supply: 99, Price: 1, RoyaltyBps: 5000}))
	})
	m.sealRound(g, func() {
		for account := range uint64(hotItemCount) {
			m.addOperation(1+account, client.BuyDrop(hotDrop, 1))
		}
		m.addOperation(2, client.CreateAccount(devkeys.DeriveAccountKey(protocol.Hash{}, 3).Public()))
	})
	m.runTrades(g, 14)
	return len(m.transactions)
}

func (m *hotMarket) runTrades(g *testGateway, roundCount int) {
	for round := range roundCount {
		m.sealRound(g, func() {
			for serial := range uint64(hotItemCount) {
				_, values, err := g.ReadValues([]state.Key{market.MakeItemKey(hotDrop, serial)}, nil)
				require.NoError(m, err)
				item, err := market.DecodeItem(values[0].Value)
				require.NoError(m, err)
				if round%2 == 0 || m.random.IntN(3) == 0 {
					m.addSequence(serial, item)
				}
			}
			// The creator's fee offsets a price or a royalty of 1.
			m.addOperation(2+m.random.Uint64N(hotAccountCount-1), client.BuyDrop(hotDrop, 1))
			m.addOperation(hotCreator, client.Transfer(2, 0))
		})
	}
}

// expectedLists follows the operations of all events, without the gateway's amounts and filters. Histories are newest first.
type expectedLists struct {
	items                            map[uint64]market.Item
	histories, earnings, itemChanges map[uint64][]string
}

func (l *expectedLists) applyEvent(event client.Event) {
	operation, parties, earners := event.Operation, []uint64{event.Account}, []uint64(nil)
	serial, item := operation.Serial, market.Item{Owner: event.Account}
	if event.Receipt.Status != client.StatusOK {
		operation.Kind = 0
	}
	switch operation.Kind {
	case market.Transfer:
		parties = append(parties, operation.To)
	case market.BuyDrop:
		serial, earners = event.Receipt.Allocated, []uint64{hotCreator}
	case market.ListItem:
		item.Listed, item.Price = true, operation.Price
	case market.TransferItem:
		item.Owner, parties = operation.To, append(parties, operation.To)
	case market.BuyItem:
		parties, earners = append(parties, l.items[serial].Owner), []uint64{hotCreator}
	}
	if operation.Drop == hotDrop && operation.Kind != 0 && operation.Kind != market.CreateDrop {
		l.items[serial], l.itemChanges[serial] = item, slices.Insert(l.itemChanges[serial], 0, event.Cursor)
	}
	for account := uint64(1); account <= hotAccountCount; account++ {
		if slices.Contains(parties, account) {
			l.histories[account] = slices.Insert(l.histories[account], 0, event.Cursor)
		}
		if slices.Contains(parties, account) || slices.Contains(earners, account) {
			l.earnings[account] = slices.Insert(l.earnings[account], 0, event.Cursor)
		}
	}
}

// requireLists compares the lists of g with its eventCount events.
func (n *network) requireLists(t *testing.T, g *testGateway, eventCount int) {
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	expected := expectedLists{map[uint64]market.Item{}, map[uint64][]string{}, map[uint64][]string{}, map[uint64][]string{}}
	for _, event := range collectEvents(t, ctx, ledger, "0", client.EventFilter{}, eventCount) {
		expected.applyEvent(event)
	}
	listItemHistory := func(ctx context.Context, serial uint64, page client.PageRequest) (client.Page[client.Event], error) {
		return ledger.ListItemHistory(ctx, hotDrop, serial, page)
	}
	owned, listed := map[uint64][]string{}, map[uint64][]string{}
	for _, serial := range slices.Sorted(maps.Keys(expected.items)) {
		item, name := expected.items[serial], fmt.Sprint(hotDrop, "/", serial)
		if owned[item.Owner] = append(owned[item.Owner], name); item.Listed {
			listed[item.Price] = append(listed[item.Price], name)
		}
		require.Equal(t, expected.itemChanges[serial], listCursors(collectPages(t, ctx, listItemHistory, serial)), "item %d", serial)
	}
	requireItems(t, collectPages(t, ctx, ledger.ListListings, hotDrop), slices.Concat(listed[2], listed[3])...)
	for account := uint64(1); account <= hotAccountCount; account++ {
		requireItems(t, collectPages(t, ctx, ledger.ListItems, account), append([]string{fmt.Sprint("0/", account)}, owned[account]...)...)
		require.Equal(t, expected.histories[account], listCursors(collectPages(t, ctx, ledger.ListTransactions, account)), account)
		require.Equal(t, expected.earnings[account], listCursors(collectPages(t, ctx, ledger.ListTransactionsAndEarnings, account)), account)
	}
	// The key of a genesis account has a second one from create_account.
	key := client.MakeAccountKey(devkeys.DeriveAccountKey(protocol.Hash{}, 3).Public())
	expectedAccounts := []uint64{3, keyedAccountCount}
	if n.committee.Parameters.RulesVersion >= protocol.Rules6 {
		expectedAccounts = []uint64{3} // The list omits the linked account.
	}
	require.Equal(t, expectedAccounts, listKeyAccounts(ctx, t, server, key))
}

func TestListsEqualAFilterOfAllEvents(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules2, protocol.LatestRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			n := newNetworkWithOptions(t, networkOptions{rules: rules})
			g, traffic := n.addGateway(gateway.Start), &hotMarket{network: n, random: rand.New(rand.NewPCG(uint64(rules), 0))}
			eventCount := traffic.runRounds(g)
			n.requireLists(t, g, eventCount)
		})
	}
}

func TestListsEqualAFilterOfAllEventsAfterASnapshotAndPruning(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	archive := segments.New(objectstore.Directory(t.TempDir()), n.committee.GenesisHash, 4)
	g := n.addGateway(withHistory(replica.HistoryConfig{PrefersSnapshot: true, RetainedHeights: 8, Archive: archive}))
	eventCount := (&hotMarket{network: n, random: rand.New(rand.NewPCG(1, 0))}).runRounds(g)
	n.runToHeight(g, snapshotAge)
	g.node.RestartWithEmptyDisk()
	n.waitUntil("the archive is verified", func() bool {
		return g.CheckReady() == nil && errors.Is(getError(g.FindReceipt(protocol.Hash{1})), gateway.ErrNotFound)
	})
	n.requireLists(t, g, eventCount)
}

func TestCursorAboveTheIndexIsAnError(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	ctx, server := n.startServer(n.addGateway(gateway.Start))
	service, page := remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL), &remintv1.Page{Cursor: "100000"}
	explorer := remintv1connect.NewExplorerServiceClient(server.Client(), server.URL)
	for _, err := range []error{
		getError(service.ListTransactions(ctx, connect.NewRequest(&remintv1.ListTransactionsRequest{Page: page}))),
		getError(service.ListItemHistory(ctx, connect.NewRequest(&remintv1.ListItemHistoryRequest{Page: page}))),
		getError(explorer.ListDecisions(ctx, connect.NewRequest(&remintv1.ListDecisionsRequest{Page: page}))),
	} {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
		require.ErrorContains(t, err, "is above indexed_height=")
	}
}

// Only a gateway in a later epoch gives the cursor of an epoch's payout, and only one that has a height gives the cursor below it.
func TestPayoutAndHeightCursorsOfAMoreRecentGatewayAreErrors(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	ctx, server := n.startServer(n.addGateway(gateway.Start))
	service := remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL)
	explorer := remintv1connect.NewExplorerServiceClient(server.Client(), server.URL)
	for _, cursor := range []string{"0", "1"} {
		_, err := service.ListPayouts(ctx, connect.NewRequest(&remintv1.ListPayoutsRequest{Page: &remintv1.Page{Cursor: cursor}}))
		assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "payouts with cursor=%s", cursor)
	}
	_, err := explorer.ListHeights(ctx, connect.NewRequest(&remintv1.ListHeightsRequest{Page: &remintv1.Page{Cursor: "100000"}}))
	assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "heights")
	require.NoError(t, getError(service.ListPayouts(ctx, connect.NewRequest(&remintv1.ListPayoutsRequest{}))))
	require.NoError(t, getError(explorer.ListHeights(ctx, connect.NewRequest(&remintv1.ListHeightsRequest{Page: &remintv1.Page{Cursor: "1"}}))))
}

func TestKeysOfTheGenesisAndOfMissingHeightsOpenNoSecondAccount(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(withHistory(replica.HistoryConfig{PrefersSnapshot: true, RetainedHeights: 8}))
	added, opened := client.MakeAccountKey(client.GenerateKey().Public()), client.MakeAccountKey(client.GenerateKey().Public())
	n.submitAndWait(g, n.signTransaction(2, 0, client.AddKey(added)), n.signTransaction(2, 1, client.OpenAccount(opened)))
	n.runToHeight(g, snapshotAge)
	g.node.RestartWithEmptyDisk()
	n.waitUntil("the gateway is ready", func() bool { return g.CheckReady() == nil })
	ctx, server := n.startServer(g)
	require.Equal(t, []uint64{2}, listKeyAccounts(ctx, t, server, added))
	require.Equal(t, []uint64{1}, listKeyAccounts(ctx, t, server, client.MakeAccountKey(devkeys.DeriveAccountKey(protocol.Hash{}, 1).Public())))
	ledger, payerKey := n.openClient(server.URL), devkeys.DeriveAccountKey(protocol.Hash{}, 1)
	for key, account := range map[client.AccountKey]uint64{added: 2, client.MakeAccountKey(payerKey.Public()): 1} {
		_, err := ledger.FindOrOpenAccount(ctx, 1, payerKey, key)
		require.Equal(t, &client.UnlinkedKeyError{Key: key, Account: account}, err)
	}
	// A concurrent sign-up must not take the account of open_account for an unlinked one.
	require.NoError(t, ledger.CheckKeyIsUnused(ctx, opened))
	require.Empty(t, listKeyAccounts(ctx, t, server, opened))
}
