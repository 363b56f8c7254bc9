package gateway_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
)

// addGatewayWithHistory is addSupervisedGateway with the settings of history.
func (n *epochNetwork) addGatewayWithHistory(history replica.HistoryConfig) *testGateway {
	config := roles.Config{Committee: n.committee, State: n.stateConfig, History: history}
	return n.addGateway(func(env node.Env, _ gateway.Config) (g *gateway.Gateway, err error) {
		_, err = n.superviseRole(env, config, func(env node.Env, config roles.Config) (roles.Running, error) {
			running, err := roles.Start(env, config)
			g, _ = running.Role.(*gateway.Gateway)
			return running, err
		})
		return g, err
	})
}

// runPayingEpoch enters the next epoch with account as the payout account of one node, and collects a fee for each member.
func (n *epochNetwork) runPayingEpoch(g *testGateway, account uint64) {
	change := protocol.Change{
		Version: protocol.Version, GenesisHash: n.latest.GenesisHash, Epoch: n.latest.Epoch + 1, ClusterSize: 4,
		PayoutAccounts: protocol.PayoutAccounts{n.latest.Consensus[0].NodeKey: account},
	}
	data, err := json.Marshal(change)
	require.NoError(n, err)
	n.changes[change.Epoch] = data
	n.waitUntil("the epoch has changed", func() bool { return n.latest.Epoch == change.Epoch })
	var transfers []protocol.RawTransaction
	for index := range uint64(len(n.members)) {
		transfers = append(transfers, n.signTransfer(1+index, change.Epoch, 1))
	}
	n.submitAndWait(g, transfers...)
}

func TestPayoutsAboveAMissingEpochAreListed(t *testing.T) {
	t.Parallel()
	const account = 50
	n := newEpochNetwork(t, 1)
	g := n.addGatewayWithHistory(replica.HistoryConfig{PrefersSnapshot: true, RetainedHeights: 8})
	n.runPayingEpoch(g, account)
	n.runPayingEpoch(g, account)
	n.runToHeight(g, g.GetStatus().Seal.Header.Height+snapshotAge)
	g.node.RestartWithEmptyDisk()
	n.waitUntil("the gateway is ready", func() bool { return g.CheckReady() == nil })
	n.runPayingEpoch(g, account)
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)

	page, err := ledger.ListPayouts(ctx, account, client.PageRequest{})
	require.NoError(t, err)
	require.Len(t, page.Rows, 1)
	require.Equal(t, uint64(3), page.Rows[0].Epoch)
	require.Equal(t, "2", page.NextCursor)
	_, err = ledger.ListPayouts(ctx, account, client.PageRequest{Cursor: page.NextCursor})
	require.ErrorContains(t, err, replica.ErrNotRetained.Error())
}
