//go:build byzantine

package gateway_test

import (
	"bytes"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
)

func TestEveryLieIsDetectable(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(func(env node.Env, config gateway.Config) (*gateway.Gateway, error) {
		return gateway.StartByzantine(env, config, "lie")
	})
	var transactions []protocol.RawTransaction
	var keys []state.Key
	for account := range uint64(12) {
		transactions, keys = append(transactions, n.signTransfer(account, 0, 1)), append(keys, contract.MakeAccountKey(account))
	}
	for index, update := range n.submitAndWait(g, transactions...) {
		if receipt, err := n.verifyReceipt(update.Receipt); err == nil && (receipt.Outcome == update.Outcome || receipt.Outcome.Reason != protocol.CodeNone) {
			t.Errorf("transaction %d proves %+v and claims %+v, expected a false claim without a proof", index, receipt.Outcome, update.Outcome)
		}
	}
	for range 2 {
		proof, err := g.ProveLatest(slices.Clone(keys), 0)
		require.NoError(t, err)
		if _, err := state.OpenProof(proof.Seal.Header.StateRoot, proof.StateProof); err == nil && n.committee.Signatures().VerifySeal(&proof.Seal) == nil {
			t.Error("the latest proof is valid, expected a lie")
		}
	}
	for _, requestedHeight := range []*uint64{nil, new(uint64(0))} {
		height, values, err := g.ReadValues(keys, requestedHeight)
		require.NoError(t, err)
		for index, value := range values {
			if proven, err := n.verifyValue(value.Proof, keys[index], height); err == nil && bytes.Equal(proven, value.Value) {
				t.Errorf("key %d at height %d proves its claimed value, expected a lie", index, height)
			}
		}
	}
}

func TestLiarSurvivesReadsOfEveryRecord(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(func(env node.Env, config gateway.Config) (*gateway.Gateway, error) {
		return gateway.StartByzantine(env, config, "lie")
	})
	n.runMarket(g)
	ctx, server := n.startServer(g)
	service := remintv1connect.NewLedgerServiceClient(server.Client(), server.URL)
	queries := []*remintv1.Query{
		{Target: &remintv1.Query_Drop{Drop: 0}},
		{Target: &remintv1.Query_Drop{Drop: 7}},
		{Target: &remintv1.Query_Raffle{Raffle: 7}},
		{Target: &remintv1.Query_Keys{Keys: 1}},
		{Target: &remintv1.Query_Item{Item: &remintv1.ItemID{Drop: 7}}},
	}
	_, err := service.Read(ctx, connect.NewRequest(&remintv1.ReadRequest{Queries: queries}))
	require.NoError(t, err)
}
