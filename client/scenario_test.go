package client_test

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest/scenario"
)

// runCall makes the named call, and reports whether its answer reflects the marker transaction.
func runCall(ctx context.Context, name string, c *client.Client, network *scenario.Network) (isCurrent bool, err error) {
	switch name {
	case "submit":
		key, _ := c.DeriveDevelopmentKey(3)
		_, receipt, err := c.SubmitOperation(ctx, 3, key, client.Transfer(4, 10))
		if err != nil {
			return false, err
		}
		answer, err := c.Read(ctx, client.QueryAccount(4))
		return err == nil && receipt.Status == client.StatusOK && answer.Account.Balance == 1_000_010, err
	case "read", "read_past":
		query := client.QueryItem(0, 1)
		if name == "read_past" {
			query = query.AtHeight(network.MarkerHeight)
		}
		answer, err := c.Read(ctx, query)
		return err == nil && answer.Item.Owner == 2, err
	case "receipt":
		receipt, err := c.GetReceipt(ctx, network.MarkerID)
		return err == nil && receipt.Height == network.MarkerHeight, err
	case "unknown_receipt":
		_, err := c.GetReceipt(ctx, client.Hash{1})
		return checkDenial(err)
	case "future_read":
		_, err := c.Read(ctx, client.QueryItem(0, 1).AtHeight(1<<30))
		return checkDenial(err)
	case "retry":
		event, err := c.FindTransaction(ctx, 5, "order-1")
		return event != nil, err
	case "read_burst":
		var group errgroup.Group
		for range 1000 {
			group.Go(func() error {
				_, err := c.Read(ctx, client.QueryItem(0, 1).AtHeight(network.MarkerHeight))
				return err
			})
		}
		return true, group.Wait()
	case "inventory":
		// Each dishonest gateway may cost one attempt.
		for range network.URLs[name] {
			if isCurrent, err = readInventory(ctx, c); err == nil {
				break
			}
		}
		return isCurrent, err
	case "transaction":
		event, err := c.GetTransaction(ctx, network.MarkerID)
		return event.Account == 1, err
	case "status":
		status, err := c.GetStatus(ctx)
		if err == nil && !status.IsReady && status.SealedHeight >= c.SealedHeight() {
			err = client.ErrStale
		}
		return err == nil && status.SealedHeight >= network.MarkerHeight, err
	case "blocks", "events":
		return runStream(ctx, name, c, network)
	}
	return runList(ctx, name, c, network)
}

func checkDenial(err error) (isDenied bool, _ error) {
	if errors.Is(err, client.ErrNotFound) {
		return true, nil
	}
	return false, err
}

func readInventory(ctx context.Context, c *client.Client) (isCurrent bool, _ error) {
	for rowCount, request := 0, (client.PageRequest{}); ; {
		page, err := c.ListItems(ctx, 2, request)
		if rowCount, request.Cursor = rowCount+len(page.Rows), page.NextCursor; err != nil || page.NextCursor == "" {
			return page.IsComplete && rowCount == 2, err
		}
	}
}

func runList(ctx context.Context, name string, c *client.Client, network *scenario.Network) (isCurrent bool, err error) {
	switch name {
	case "list_items":
		page, err := c.ListItems(ctx, 2, client.PageRequest{})
		return len(page.Rows) == 2, err
	case "list_listings":
		page, err := c.ListListings(ctx, 0, client.PageRequest{})
		return page.IndexedHeight >= network.MarkerHeight, err
	case "list_drops":
		page, err := c.ListDrops(ctx, client.PageRequest{})
		return page.IndexedHeight >= network.MarkerHeight, err
	case "list_transactions":
		page, err := c.ListTransactions(ctx, 1, client.PageRequest{})
		return len(page.Rows) == 1, err
	}
	panic("unknown call " + name)
}

func runStream(ctx context.Context, name string, c *client.Client, network *scenario.Network) (isCurrent bool, err error) {
	if name == "blocks" {
		blockCount := 0
		heights := client.BlockRange{FromHeight: network.MarkerHeight - 1, ToHeight: network.MarkerHeight}
		err := c.StreamBlocks(ctx, heights, func(*client.SealedBlock) error { blockCount++; return nil })
		return blockCount == 2, err
	}
	errComplete := errors.New("complete")
	err = c.StreamEvents(ctx, "0", client.EventFilter{}, func(event client.Event) error {
		isCurrent = event.Transaction.ID() == network.MarkerID
		return errComplete
	})
	if errors.Is(err, errComplete) {
		err = nil
	}
	return isCurrent, err
}

func checkCall(t *testing.T, name string, s *scenario.Scenario, network *scenario.Network) {
	config := client.Config{Gateways: network.URLs[name], PreferredCount: 1, TrustLocalClock: s.TrustsLocalClock}
	config.SilenceTimeout = cmp.Or(time.Duration(s.SilenceTimeoutMs)*time.Millisecond, time.Minute)
	config.MaxStaleness = time.Duration(s.MaxStalenessMs) * time.Millisecond
	c, err := client.New([]byte(network.Genesis), config)
	require.NoError(t, err)
	defer c.Close()
	if s.HoldsReceipt {
		_, err := c.VerifyReceipt(network.MarkerID, network.MarkerReceipt)
		require.NoError(t, err)
	}
	if !s.ExpectsNoAnswer {
		if isCurrent, err := runCall(makeContext(t), name, c, network); !isCurrent || err != nil {
			t.Errorf("isCurrent=%t with error %v, expected an answer that reflects the marker", isCurrent, err)
		}
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err = runCall(ctx, name, c, network)
	if !errors.Is(err, client.ErrStale) && !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrNotFound) {
		t.Errorf("error %v, expected ErrStale or DeadlineExceeded", err)
	}
}

// The calls mostly wait, so they run on goroutines, which -parallel does not limit to the number of cores.
func TestScenarios(t *testing.T) {
	t.Parallel()
	scenarios, err := scenario.LoadTable()
	require.NoError(t, err)
	var group sync.WaitGroup
	defer group.Wait()
	for _, s := range scenarios {
		network, err := s.StartNetwork(t.Context())
		require.NoError(t, err)
		for name := range network.URLs {
			group.Go(func() { t.Run(s.Name+"/"+name, func(t *testing.T) { checkCall(t, name, &s, network) }) })
		}
	}
}
