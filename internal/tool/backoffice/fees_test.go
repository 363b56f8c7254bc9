//go:build linux

package backoffice

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/postgrestest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// serveTransition makes the gateway prove that an epoch with parameters, in JSON, begins after endHeight. The blocks of n
// do not show that end, so endHeight must be in a gap.
func (n *network) serveTransition(endHeight uint64, parameters string) {
	chain, err := chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(genesis *protocol.Genesis) { *genesis = n.signer.Genesis().Genesis })
	require.NoError(n, err)
	sealBlock := func(block *protocol.Block) {
		chain.AppendBlock(block)
		chain.SealResult(protocol.NewResult(new(chain.GetSeal().Header), &block.Header, nil, nil))
	}
	for range endHeight - 1 {
		sealBlock(chain.MakeBlock(&chain.GetTip().Header, nil))
	}
	changed := chain.Committee.Parameters
	require.NoError(n, json.Unmarshal([]byte(parameters), &changed))
	last, change := chain.MakeLastBlock(&changed)
	sealBlock(last)
	n.transition.Store(new(wire.Encode(&protocol.Transition{ChangeData: change, Block: *last, Record: chain.GetRecord(endHeight)})))
}

func TestFeeChangesInAGap(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	index := n.newIndex(server)
	index.SkipsPrunedHeights = true
	stop := n.startIndex(index)
	n.sealOperations(1, client.Transfer(2, 1))
	n.waitUntilIndexed(server)
	const gapEndHeight = 5
	n.setMissing(heights.Range{First: 3, Last: gapEndHeight})
	n.serveTransition(4, `{"fee": 7}`)
	for n.height <= gapEndHeight {
		n.sealOperations(1, client.Transfer(2, 1))
	}
	n.waitUntilIndexed(server)
	stop()
	expected := []string{"2|1", fmt.Sprint(gapEndHeight+1, "|7")}
	const fees = "SELECT height, fee FROM events ORDER BY 1"
	require.Equal(t, expected, server.Query(fees))

	// The migration corrects the fee although no gateway has that height any more.
	server.RevertIndexSchema()
	server.Query("UPDATE stored_events SET fee = 1")
	n.setMissing(heights.Range{First: 1, Last: n.height})
	output, err := n.reconcile(server)
	require.ErrorIs(t, err, ErrDifference)
	require.Contains(t, output, fmt.Sprintf(`stored_events: unexpected row {"height":%d,`, gapEndHeight+1))
	n.startIndex(index)
	server.WaitUntil("schema_version = 2 FROM progress")
	require.Equal(t, expected, server.Query(fees))
	n.requireReconciled(server)
}

func TestUnknownRulesBeginInAGap(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, withRules(protocol.LatestRules))
	for range 4 {
		n.sealOperations(1, client.Transfer(2, 1))
	}
	blocks, ignoreBlock := &source{ledger: n.openClient(n.gatewayURL)}, func(*decodedBlock) error { return nil }
	require.NoError(t, blocks.streamBlocks(t.Context(), 1, 2, ignoreBlock))
	n.serveTransition(3, fmt.Sprintf(`{"rules_version": %d}`, protocol.LatestRules+1))
	err := blocks.streamBlocks(t.Context(), 5, 5, ignoreBlock)
	require.ErrorIs(t, err, protocol.ErrUnsupportedRules)
	require.True(t, isPermanent(err))
}
