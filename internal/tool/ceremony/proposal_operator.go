package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/fileio"
	"github.com/remint/remint/internal/runtime/genesisfile"
	"github.com/remint/remint/internal/runtime/nodedir"
)

// Contribute publishes the message of node for the open round, and returns its path. The path is empty
// if node does not send in that round: the current consensus nodes deal, and the next ones receive.
func (p *Proposal) Contribute(node *nodedir.Directory) (string, error) {
	if p.IsFinished() {
		return "", errors.New("the proposal has no open round")
	}
	if p.ApprovalErr != nil {
		return "", p.ApprovalErr
	}
	if _, isParticipant := p.addresses[node.Identity.NodeKey.Public()]; !isParticipant || node.Config.Role != peer.Consensus {
		return "", fmt.Errorf("%s is not a consensus node of epoch %d or %d", node.Path, p.Committee.Epoch, p.Change.Epoch)
	}
	if !slices.Contains(p.Session.ListSenders(), node.Identity.NodeKey.Public()) {
		return "", nil
	}
	// A node without its current share can still receive, and MakeMessage refuses to deal without one.
	identity, _ := node.LoadIdentity(p.Committee)
	return p.publishMessage(node, identity)
}

// Join gives node what it needs in the next epoch: the genesis, the epochs so far and a consensus
// node's new share. A new executor or gateway also gets the genesis accounts from accountsPath.
func (p *Proposal) Join(node *nodedir.Directory, accountsPath string) error {
	changeData, err := p.EncodeChange()
	if err != nil {
		return err
	}
	role, nodeKey := node.Config.Role, node.Identity.NodeKey.Public()
	isNext := slices.ContainsFunc(p.Committee.ListNextMembers(&p.Change, role), func(member protocol.Member) bool { return member.NodeKey == nodeKey })
	if _, isCurrent := p.Committee.FindMember(nodeKey); role < peer.Gateway && !isNext && !isCurrent {
		return fmt.Errorf("the proposal has no %s with the node key %s of %s", role, nodeKey, node.Path)
	}
	genesis, err := node.LoadGenesis()
	if errors.Is(err, fs.ErrNotExist) {
		genesis, err = p.Committee.FindByEpoch(0), p.installGenesis(node, accountsPath)
	}
	if err != nil {
		return err
	}
	if genesis.GenesisHash != p.Committee.GenesisHash {
		return fmt.Errorf("%s has genesis %s, but the proposal is for %s", node.Path, genesis.GenesisHash, p.Committee.GenesisHash)
	}
	if err := genesisfile.SaveEpochs(node.Path, p.Committee); err != nil || role != peer.Consensus || !isNext || p.Session == nil {
		return err
	}
	shareKey, err := p.Session.RecoverShare(node.Identity.NodeKey)
	if err != nil {
		return err
	}
	return node.AddShare(p.Change.Epoch, changeData, shareKey)
}

func (p *Proposal) installGenesis(node *nodedir.Directory, accountsPath string) error {
	genesis := p.Committee.FindByEpoch(0)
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
	node.Config.GenesisHash, node.Config.Epoch = genesis.GenesisHash, p.Change.Epoch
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

// Approve is Join for a current consensus node, and makes that node vote for the change.
func (p *Proposal) Approve(node *nodedir.Directory) error {
	if id, isMember := p.Committee.FindMember(node.Identity.NodeKey.Public()); !isMember || id.Role != peer.Consensus {
		return fmt.Errorf("%s is not a consensus node of epoch %d, so it has no vote", node.Path, p.Committee.Epoch)
	}
	changeData, err := p.EncodeChange()
	if err != nil {
		return err
	}
	// A node that has entered the next epoch needs only its share.
	if err := p.Join(node, ""); err != nil || node.Config.Epoch >= p.Change.Epoch {
		return err
	}
	if p.ApprovalErr != nil {
		return p.ApprovalErr
	}
	return node.ApproveChange(p.Change.Epoch, changeData)
}

// Register writes a new registration of a current member, and returns its path. An empty address or
// site stays as it is. epoch is that of the proposal, or 0 for the one after the node's latest.
func Register(node *nodedir.Directory, address, site string, epoch uint64) (string, error) {
	committee, err := node.LoadCommittee()
	if err != nil {
		return "", err
	}
	id, isMember := committee.FindMember(node.Identity.NodeKey.Public())
	if !isMember {
		return "", fmt.Errorf("%s is not a member of epoch %d", node.Path, committee.Epoch)
	}
	switch epoch = cmp.Or(epoch, committee.Epoch+1); {
	case epoch <= committee.Epoch:
		return "", fmt.Errorf("epoch=%d, expected more than the node's epoch %d", epoch, committee.Epoch)
	case epoch > committee.Epoch+1 && address == "":
		return "", fmt.Errorf("epoch=%d needs an explicit address, because %s knows only its address of epoch %d", epoch, node.Path, committee.Epoch)
	case address != "":
		if err := nodedir.CheckAddress(address); err != nil {
			return "", err
		}
	}
	member := committee.GetMembers(id.Role)[id.Index]
	registration, err := signRegistration(node.Identity, NodeSpec{
		Network: committee.Name, Role: id.Role, Address: cmp.Or(address, member.Address), Site: cmp.Or(site, member.Site),
	}, epoch)
	if err != nil {
		return "", err
	}
	return node.ResolvePath(RegistrationName), fileio.WriteJSON(node.ResolvePath(RegistrationName), registration, 0o644)
}
