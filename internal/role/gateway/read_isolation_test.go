package gateway_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/role/gateway"
)

func TestAbsentAuctionAtAPastHeightFailsNoOtherRead(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	height := n.submitAndWait(g, n.signTransfer(1, 0, 1))[0].Height
	n.submitAndWait(g, n.signTransfer(1, 1, 1))
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	var group sync.WaitGroup
	for account := range uint64(keyedAccountCount) {
		group.Add(2)
		ledger.ReadAsync(ctx, client.QueryAuction(0, account).AtHeight(height), func(_ client.Answer, err error) {
			assert.ErrorIs(t, err, client.ErrUnavailable)
			group.Done()
		})
		ledger.ReadAsync(ctx, client.QueryAccount(account).AtHeight(height), func(_ client.Answer, err error) {
			assert.NoError(t, err)
			group.Done()
		})
	}
	group.Wait()
}
