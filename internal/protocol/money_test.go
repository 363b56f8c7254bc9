package protocol_test

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
)

func TestMoneyInTheGenesis(t *testing.T) {
	hashes := map[protocol.Hash]bool{}
	for _, test := range []struct {
		expectedError string
		editGenesis   func(g *protocol.Genesis)
	}{
		{"", func(*protocol.Genesis) {}},
		{"", func(g *protocol.Genesis) { g.Parameters.GenesisSupply = math.MaxUint64 }},
		{"", func(g *protocol.Genesis) { g.Parameters.Issuer = protocol.OptionalAccount{} }},
		{"", func(g *protocol.Genesis) { g.Parameters.MarketplaceFeeBps-- }},
		{"", func(g *protocol.Genesis) { g.Parameters.MarketplaceAccount.ID-- }},
		{"", func(g *protocol.Genesis) { g.PayoutAccounts = protocol.PayoutAccounts{g.Verifiers[0].NodeKey: 0} }},
		{"expected at least 3", func(g *protocol.Genesis) { g.Parameters.RulesVersion = protocol.Rules2 }},
		{"an issuer needs genesis_supply", func(g *protocol.Genesis) { g.Parameters.GenesisSupply = 0 }},
		{"marketplace_fee_bps=10001", func(g *protocol.Genesis) { g.Parameters.MarketplaceFeeBps++ }},
		{"marketplace_account=2", func(g *protocol.Genesis) { g.Parameters.MarketplaceAccount.ID++ }},
		{"marketplace_account=none", func(g *protocol.Genesis) { g.Parameters.MarketplaceAccount = protocol.OptionalAccount{} }},
		{"expected only members", func(g *protocol.Genesis) { g.PayoutAccounts = protocol.PayoutAccounts{{}: 0} }},
	} {
		genesis, _ := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 1, Verifiers: 1})
		genesis.AccountCount, genesis.Parameters.Money = 2, protocol.Money{
			GenesisSupply: 1, Issuer: protocol.MakeOptionalAccount(0), MarketplaceFeeBps: protocol.MaxBps, MarketplaceAccount: protocol.MakeOptionalAccount(1),
		}
		test.editGenesis(genesis)
		file, err := json.Marshal(genesis)
		require.NoError(t, err)
		committee, err := protocol.ParseGenesis(file)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, genesis.Parameters, committee.Parameters)
		require.False(t, hashes[committee.GenesisHash], "the hash does not cover %+v", genesis.Parameters.Money)
		hashes[committee.GenesisHash] = true
	}
}
