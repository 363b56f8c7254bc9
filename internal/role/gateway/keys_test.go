package gateway_test

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestRecoveryChangeAppliesFromTheHeightAtWhichItIsDue(t *testing.T) {
	const account, delay = 1, 5 * time.Second
	oldKey := protocol.MakeAccountKey(client.NewPrivateKey([32]byte{1}).Public())
	newKey := protocol.MakeAccountKey(client.NewPrivateKey([32]byte{2}).Public())
	genesisTimeMs := uint64(simulation.NewWorld(1, simulation.Options{}).Now().UnixMilli())
	keyring := contract.Keyring{
		RecoveryKey: oldKey, RecoveryDelayMs: uint64(delay.Milliseconds()),
		RecoveryChange: &contract.RecoveryChange{Key: newKey, DelayMs: 1, RequestTimeMs: genesisTimeMs},
	}
	n := newNetwork(t, keyedAccountCount, state.Entry{
		Key: contract.MakeKeyringKey(account), Leaf: state.Leaf{Value: keyring.Encode()},
	})
	g := n.addGateway(gateway.Start)
	n.waitUntil("the change is due", func() bool {
		return g.GetStatus().Seal.Header.TimeMs >= genesisTimeMs+keyring.RecoveryDelayMs
	})
	dueHeight := g.GetStatus().Seal.Header.Height
	n.runToHeight(g, dueHeight+1)
	ctx, server := n.startServer(g)
	service, ledger := remintv1connect.NewLedgerServiceClient(server.Client(), server.URL), n.openClient(server.URL)

	for name, test := range map[string]struct {
		height      *uint64
		expectedKey protocol.AccountKey
	}{"pending": {new(dueHeight - 1), oldKey}, "due": {&dueHeight, newKey}, "latest": {nil, newKey}} {
		isPending := test.expectedKey == oldKey
		queries := []*remintv1.Query{{Target: &remintv1.Query_Keys{Keys: account}}}
		response, err := service.Read(ctx,
			connect.NewRequest(&remintv1.ReadRequest{Queries: queries, Height: test.height}))
		require.NoError(t, err, name)
		recovery := response.Msg.Answers[0].GetKeys().GetRecovery()
		require.Equal(t, test.expectedKey.Bytes(), recovery.GetKey(), name)
		require.Equal(t, isPending, recovery.GetChange() != nil, name)

		query := client.QueryKeys(account)
		if test.height != nil {
			query = query.AtHeight(*test.height)
		}
		answer, err := ledger.Read(ctx, query)
		require.NoError(t, err, name)
		require.Equal(t, test.expectedKey, answer.Keys.Recovery.Key, name)
		require.Equal(t, isPending, answer.Keys.HasRecoveryChange(), name)
	}
}

// listKeyAccounts returns the list with which the clients of earlier releases find the unlinked account of key.
func listKeyAccounts(ctx context.Context, t *testing.T, server *httptest.Server, key client.AccountKey) []uint64 {
	service := remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL)
	response, err := service.ListKeyAccounts(ctx, connect.NewRequest(&remintv1.ListKeyAccountsRequest{Key: key.Bytes()}))
	require.NoError(t, err)
	return response.Msg.Accounts
}
