package ceremony

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

func TestSupplyOfFirstIssuerFollowsFromGenesisAccounts(t *testing.T) {
	genesisAccounts, path := slices.Repeat([]contract.Account{{Balance: 3}}, 5000), filepath.Join(t.TempDir(), genesisfile.AccountsName)
	require.NoError(t, genesisfile.WriteAccounts(path, genesisAccounts))
	root, err := state.ComputeRoot(market.MakeGenesis(genesisAccounts, false).EmitSections)
	require.NoError(t, err)
	committee, proposed := &protocol.Committee{Genesis: protocol.Genesis{AccountCount: 5000, StateRoot: root}}, &protocol.Parameters{}
	require.NoError(t, DeriveSupply(committee, proposed, ""))
	require.NoError(t, CheckSupply(committee, proposed, ""))

	proposed.Issuer = protocol.MakeOptionalAccount(0)
	require.ErrorIs(t, DeriveSupply(committee, proposed, ""), genesisfile.ErrNoAccountsFile)
	require.NoError(t, DeriveSupply(committee, proposed, path))
	require.EqualValues(t, 15_000, proposed.GenesisSupply)
	require.NoError(t, CheckSupply(committee, proposed, path))
	require.ErrorIs(t, CheckSupply(committee, proposed, ""), genesisfile.ErrNoAccountsFile)

	proposed.GenesisSupply++
	require.ErrorContains(t, CheckSupply(committee, proposed, path), "genesis_supply=15001, but the genesis balances sum to 15000")
	genesisAccounts[0].Balance++
	require.NoError(t, genesisfile.WriteAccounts(path, genesisAccounts))
	require.ErrorContains(t, CheckSupply(committee, proposed, path), "gives state root")
}
