package ceremony

import (
	"fmt"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/protocol"
)

// DeriveSupply sets the GenesisSupply of proposed, which may be nil, if it has an issuer and no supply.
// accountsPath is as in genesisfile.MakeSource.
func DeriveSupply(committee *protocol.Committee, proposed *protocol.Parameters, accountsPath string) (err error) {
	if proposed == nil || !proposed.Issuer.IsSet || proposed.GenesisSupply != 0 {
		return nil
	}
	if proposed.GenesisSupply, err = genesisfile.SumBalances(accountsPath, &committee.Genesis); err != nil {
		return fmt.Errorf("derive genesis_supply from --accounts: %w", err)
	}
	return nil
}

// CheckSupply checks a changed GenesisSupply in proposed, which may be nil, against the genesis state.
// Consensus nodes have no state, so they rely on this check by the approving operators.
func CheckSupply(committee *protocol.Committee, proposed *protocol.Parameters, accountsPath string) error {
	if proposed == nil || proposed.GenesisSupply == committee.Parameters.GenesisSupply {
		return nil
	}
	genesis := committee.Genesis
	genesis.Parameters.GenesisSupply = proposed.GenesisSupply
	if err := genesisfile.CheckState(accountsPath, &genesis); err != nil {
		return fmt.Errorf("check genesis_supply against --accounts: %w", err)
	}
	return nil
}
