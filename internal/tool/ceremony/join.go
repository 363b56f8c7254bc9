package ceremony

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// CheckAdmission returns nil if node is a member of committee, joins in a pending proposal, or does not register.
func CheckAdmission(ctx context.Context, node *nodedir.Directory, committee *protocol.Committee) error {
	role, nodeKey := node.Config.Role, node.Identity.NodeKey.Public()
	if role >= peer.Gateway || protocol.FindKey(committee.GetMembers(role), nodeKey) >= 0 {
		return nil
	}
	client := membership.NewClient(committee)
	// A new proposal may have reached only some nodes.
	_, err := client.FindReport(ctx, func(report *membership.Report) error {
		for _, tally := range report.Proposals {
			if _, change, err := FetchProposal(ctx, client, tally.ID); err == nil && protocol.FindKey(committee.ListNextMembers(change, role), nodeKey) >= 0 {
				return nil
			}
		}
		return fmt.Errorf("neither epoch %d nor a pending proposal has a %s with the node key %s of %s", committee.Epoch, role, nodeKey, node.Path)
	})
	return err
}

// InstallEpochs gives node the genesis and the epochs up to that of committee. A new executor or gateway also
// gets the genesis accounts from accountsPath.
func InstallEpochs(node *nodedir.Directory, committee *protocol.Committee, accountsPath string) error {
	genesis, err := node.LoadGenesis()
	if errors.Is(err, fs.ErrNotExist) {
		genesis, err = committee, installGenesis(node, committee, accountsPath)
	}
	if err != nil {
		return err
	}
	if genesis.GenesisHash != committee.GenesisHash {
		return fmt.Errorf("%s has genesis %s, but the network has %s", node.Path, genesis.GenesisHash, committee.GenesisHash)
	}
	return genesisfile.SaveEpochs(node.Path, committee)
}

func installGenesis(node *nodedir.Directory, committee *protocol.Committee, accountsPath string) error {
	genesis := committee.FindByEpoch(0)
	if err := cmp.Or(node.CheckNetwork(genesis.Name, false), genesis.VerifyPossessions()); err != nil {
		return err
	}
	if genesis.Development {
		node.Network, node.Config.AccountsFile = "", ""
	} else if node.Config.Role.HasState() {
		if err := copyAccounts(accountsPath, node.ResolvePath(node.Config.AccountsFile), genesis); err != nil {
			return err
		}
	}
	node.Config.GenesisHash, node.Config.Epoch = genesis.GenesisHash, committee.Epoch+1
	if err := node.Write(); err != nil {
		return err
	}
	return fileio.WriteJSON(node.ResolvePath(node.Config.GenesisFile), genesis.Genesis, 0o644)
}

func copyAccounts(sourcePath, targetPath string, genesis *protocol.Committee) error {
	if err := genesisfile.CheckState(sourcePath, &genesis.Genesis); err != nil {
		return fmt.Errorf("accounts=%q, expected the %s of the launch: %w", sourcePath, genesisfile.AccountsName, err)
	}
	data, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return fileio.WriteAtomically(targetPath, data, 0o644)
}
