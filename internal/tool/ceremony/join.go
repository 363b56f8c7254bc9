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
			if _, change, err := FetchProposal(ctx, client, tally.ID); err == nil && protocol.FindKey(committee.Changes().ListNextMembers(change, role), nodeKey) >= 0 {
				return nil
			}
		}
		return fmt.Errorf("neither epoch %d nor a pending proposal has a %s with the node key %s of %s", committee.Epoch, role, nodeKey, node.Path)
	})
	return err
}

// InstallEpochs gives node whatever it lacks of the genesis and the epochs up to that of committee. A new executor or gateway
// also gets the genesis accounts from accountsPath.
func InstallEpochs(node *nodedir.Directory, committee *protocol.Committee, accountsPath string) error {
	genesis, genesisPath := committee.FindByEpoch(0), node.ResolvePath(node.Config.GenesisFile)
	stored, err := genesisfile.Load(genesisPath)
	hasGenesisFile, joinedHash := err == nil, node.Config.GenesisHash
	if hasGenesisFile && stored.GenesisHash != genesis.GenesisHash {
		joinedHash = stored.GenesisHash
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if joinedHash != (protocol.Hash{}) && joinedHash != genesis.GenesisHash {
		return fmt.Errorf("%s has genesis %s, but the network has %s", node.Path, joinedHash, genesis.GenesisHash)
	}
	if err := configureNode(node, committee, accountsPath); err != nil {
		return err
	}
	if !hasGenesisFile {
		if err := fileio.WriteJSON(genesisPath, genesis.Genesis, 0o644); err != nil {
			return err
		}
	}
	return node.InstallTrustedEpochs(committee)
}

// configureNode ties node to the chain of committee, and copies the accounts if it lacks them.
func configureNode(node *nodedir.Directory, committee *protocol.Committee, accountsPath string) error {
	genesis := committee.FindByEpoch(0)
	if genesis.Development && node.Network == genesis.Name {
		node.Network, node.Config.AccountsFile = "", ""
	}
	if err := cmp.Or(node.CheckNetwork(genesis.Name, genesis.Development), genesis.Signatures().VerifyPossessions()); err != nil {
		return err
	}
	targetPath := node.ResolvePath(node.Config.AccountsFile)
	if !genesis.Development && node.Config.Role.HasState() && genesisfile.CheckState(targetPath, &genesis.Genesis) != nil {
		if err := copyAccounts(accountsPath, targetPath, genesis); err != nil {
			return err
		}
	}
	node.Config.GenesisHash = genesis.GenesisHash
	if node.Config.Epoch == 0 && !committee.HasEverIncluded(node.Identity.NodeKey.Public()) {
		if err := node.CreateLaunchFile(); err != nil {
			return err
		}
	}
	if !node.IsExpectedIn(genesis) {
		node.Config.Epoch = committee.Epoch + 1
	}
	return node.Write()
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
