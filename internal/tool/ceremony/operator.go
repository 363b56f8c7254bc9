package ceremony

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// checkNode checks that the keys of node are for this network and, if its role registers, in the roster.
func (c *Ceremony) checkNode(node *nodedir.Directory) error {
	if err := node.CheckNetwork(c.Roster.Network, false); err != nil {
		return err
	}
	role, nodeKey := node.Config.Role, node.Identity.NodeKey.Public()
	if role < peer.Gateway && !slices.ContainsFunc(c.Roster.ListRegistrations(role), func(r Registration) bool { return r.NodeKey == nodeKey }) {
		return fmt.Errorf("the roster has no %s with the node key %s of %s", role, nodeKey, node.Path)
	}
	return nil
}

// Contribute publishes the message of a consensus node for the open round, and returns its path.
// The node keeps a copy, so a repeated call publishes the same message, and fails if an earlier
// round has been closed again with other messages.
func (c *Ceremony) Contribute(node *nodedir.Directory) (string, error) {
	if node.Config.Role != peer.Consensus {
		return "", fmt.Errorf("%s has role=%s: only consensus nodes contribute", node.Path, node.Config.Role)
	}
	if err := c.checkNode(node); err != nil {
		return "", err
	}
	return c.publishMessage(node)
}

// Join gives node what it needs to run: the genesis that the finished ceremony defines, the
// accounts if its role holds the state, and a consensus node's share of the threshold key.
func (c *Ceremony) Join(node *nodedir.Directory) (*protocol.Committee, error) {
	if err := c.checkNode(node); err != nil {
		return nil, err
	}
	committee, err := c.AssembleGenesis()
	if err != nil {
		return nil, err
	}
	if joined := node.Config.GenesisHash; joined != (protocol.Hash{}) && joined != committee.GenesisHash {
		return nil, fmt.Errorf("%s has joined genesis %s, and this ceremony gives %s: another chain needs new keys", node.Path, joined, committee.GenesisHash)
	}
	// A share that the node has may be that of a later resharing.
	if node.Config.Role == peer.Consensus && node.Identity.ShareKey == nil {
		if node.Identity.ShareKey, err = c.Session.RecoverShare(node.Identity.NodeKey); err != nil {
			return nil, err
		}
	}
	if node.Config.Role.HasState() {
		accounts, err := c.ReadAccounts()
		if err != nil {
			return nil, err
		}
		if err := genesisfile.WriteAccounts(node.ResolvePath(node.Config.AccountsFile), accounts); err != nil {
			return nil, err
		}
	}
	if err := fileio.WriteJSON(node.ResolvePath(node.Config.GenesisFile), committee.Genesis, 0o644); err != nil {
		return nil, err
	}
	// A node that joins again may have been restored.
	if node.Config.GenesisHash == (protocol.Hash{}) {
		if err := node.CreateLaunchFile(); err != nil {
			return nil, err
		}
	}
	node.Config.GenesisHash = committee.GenesisHash
	return committee, node.Write()
}
