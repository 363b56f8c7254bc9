//go:build linux

package test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
)

var seasonItemCount = flag.Uint64("season-items", 6000, "the listings of TestFloor and the players of TestAirdrop, at least 6,000")

// openGatewayClients returns one client for each gateway, which it prefers.
func (n *network) openGatewayClients() (clients []*client.Client) {
	gateways := n.Gateways
	for index := range gateways {
		ledger, err := client.New(readFile(n.T, n.getPath("genesis.json")), client.Config{
			Gateways: slices.Concat(gateways[index:], gateways[:index]), PreferredCount: 1,
		})
		require.NoError(n.T, err)
		n.Cleanup(ledger.Close)
		clients = append(clients, ledger)
	}
	return clients
}

// runForAccounts calls run concurrently for count accounts from first on, with their keys and alternating clients.
func runForAccounts(t *testing.T, clients []*client.Client, first, count uint64, run func(*client.Client, uint64, client.Signer) error) {
	var group errgroup.Group
	group.SetLimit(4096)
	for account := first; account < first+count; account++ {
		group.Go(func() error {
			ledger := clients[account%uint64(len(clients))]
			key, err := ledger.DeriveDevelopmentKey(account)
			if err != nil {
				return err
			}
			return run(ledger, account, key)
		})
	}
	require.NoError(t, group.Wait())
}

func TestFloor(t *testing.T) {
	const buyerCount = 1000
	itemCount := *seasonItemCount
	n := startNetwork(t, small, nil, fmt.Sprintf("--accounts=%d", itemCount+4*buyerCount), "--block-interval-ms=50")
	clients, firstBuyer := n.openGatewayClients(), itemCount
	// Each account lists its item of the genesis at its own ID plus 1.
	runForAccounts(t, clients, 0, itemCount, func(ledger *client.Client, account uint64, key client.Signer) error {
		_, _, err := ledger.SubmitOperation(t.Context(), account, key, client.ListItem(0, account, account+1))
		return err
	})
	readBalance := func(ledger *client.Client, account uint64) (uint64, error) {
		answer, err := ledger.Read(t.Context(), client.QueryAccount(account))
		if err != nil {
			return 0, err
		}
		return answer.Account.Balance, nil
	}
	startBalance, err := readBalance(clients[0], firstBuyer)
	require.NoError(t, err)
	fee := clients[0].Genesis().Parameters.Fee

	// runBuyers returns the number of purchases. maxRank is the number of affordable listings.
	runBuyers := func(name string, maxRank uint64, arrivalGap time.Duration, buy func(*client.Client, uint64, client.Signer, uint64) (uint64, error)) int {
		var prices []uint64
		for request := (client.PageRequest{Limit: 256}); uint64(len(prices)) < min(maxRank, 2*buyerCount); {
			page, err := clients[0].ListListings(t.Context(), 0, request)
			require.NoError(t, err)
			for _, row := range page.Rows {
				prices = append(prices, *row.Price)
			}
			request.Cursor = page.NextCursor
		}
		maxPrice := itemCount
		if maxRank <= uint64(len(prices)) {
			maxPrice = prices[maxRank-1]
		}
		paid, startTime := make([]uint64, buyerCount), time.Now()
		runForAccounts(t, clients, firstBuyer, buyerCount, func(ledger *client.Client, account uint64, key client.Signer) (err error) {
			time.Sleep(time.Duration(account-firstBuyer) * arrivalGap)
			paid[account-firstBuyer], err = buy(ledger, account, key, maxPrice)
			return err
		})
		elapsed, feeCounts := time.Since(startTime), make([]uint64, buyerCount)
		runForAccounts(t, clients, firstBuyer, buyerCount, func(ledger *client.Client, account uint64, _ client.Signer) error {
			balance, err := readBalance(ledger, account)
			feeCounts[account-firstBuyer] = (startBalance - balance - paid[account-firstBuyer]) / fee
			return err
		})
		require.LessOrEqual(t, slices.Max(feeCounts), uint64(2), name)
		require.LessOrEqual(t, slices.Max(paid), maxPrice, name)
		paid, firstBuyer = slices.DeleteFunc(paid, func(price uint64) bool { return price == 0 }), firstBuyer+buyerCount
		var excess uint64
		for index, price := range slices.Sorted(slices.Values(paid)) {
			excess += price - prices[index]
		}
		t.Logf("%s: %d of %d bought in %s, on average %.1f ranks above the best assignment", name, len(paid), buyerCount,
			elapsed.Round(time.Millisecond), float64(excess)/float64(len(paid)))
		return len(paid)
	}
	buyFloor := func(ledger *client.Client, account uint64, key client.Signer, maxPrice uint64) (uint64, error) {
		event, err := ledger.BuyFloor(t.Context(), account, key, client.FloorOrder{MaxPrice: maxPrice, IdempotencyKey: "order"})
		if err != nil || event.Receipt.Status != client.StatusOK {
			return 0, err
		}
		return event.Operation.MaxPrice, nil
	}
	require.Equal(t, 1, runBuyers("buy_item", itemCount, 0, func(ledger *client.Client, account uint64, key client.Signer, maxPrice uint64) (uint64, error) {
		_, receipt, err := ledger.SubmitOperation(t.Context(), account, key, client.BuyItem(0, 0, maxPrice))
		if err != nil || receipt.Status != client.StatusOK {
			return 0, err
		}
		return 1, nil
	}))
	// Those failures stay in the queue for 10 s of block time.
	n.waitUntilSealedTime(clients[0], time.Now().Add(10*time.Second))
	require.GreaterOrEqual(t, runBuyers("all affordable", itemCount, 0, buyFloor), buyerCount*95/100)
	require.GreaterOrEqual(t, runBuyers("1,020 affordable", 1020, 0, buyFloor), buyerCount*95/100)
	runBuyers("200 buyers a second", itemCount, 5*time.Millisecond, buyFloor)

	line := strings.Fields("wallet buy-floor --dev-account 1 --drop 0 --max-price 900000 --idempotency-key order --dir " + n.directory)
	line = append(line, "--receipt", n.getPath("purchase.json"))
	first := string(runCommand(t, line...))
	require.Contains(t, first, "ok: buy_item account=1")
	require.Equal(t, strings.TrimSuffix(first, "\n")+" earlier_run=true\n", string(runCommand(t, line...)))
}

func (n *network) waitUntilSealedTime(ledger *client.Client, end time.Time) {
	n.waitUntil("a seal has passed "+end.String(), func() bool {
		answer, err := ledger.Read(n.Context(), client.QueryFunds())
		require.NoError(n.T, err)
		seal, err := ledger.GetSeal(n.Context(), answer.Height)
		return err == nil && seal.Header.TimeMs > uint64(end.UnixMilli())
	})
}
