package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
)

// incompleteStorefront fails every lookup, as a gateway does between a snapshot and the end of its backfill.
type incompleteStorefront struct{ gateway.Storefront }

type incompleteIndex struct{ gateway.Index }

func (s incompleteStorefront) OpenIndex(
	env node.Env, ledger *replica.Replica, committee *protocol.Committee,
) (gateway.Index, error) {
	index, err := s.Storefront.OpenIndex(env, ledger, committee)
	return incompleteIndex{index}, err
}

func (incompleteIndex) OpenView(uint64, bool) (gateway.IndexView, error) {
	return nil, replica.ErrIncomplete
}

// A client takes every other refusal to mean that the gateway ordered nothing.
func TestOrderedTransactionWithoutHistoryHasAnUnknownOutcome(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(func(env node.Env, config gateway.Config) (*gateway.Gateway, error) {
		config.Storefront = incompleteStorefront{config.Storefront}
		return gateway.Start(env, config)
	})
	update := n.submitAndWait(g, n.signUnfunded(0))[0]
	require.Equal(t, gateway.RefusalOutcomeUnknown, update.Refusal)
	require.Positive(t, update.RetryDelay)
}
