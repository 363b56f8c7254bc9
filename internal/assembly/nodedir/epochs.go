package nodedir

import (
	"errors"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// LoadCommittee returns the latest epoch that the node has saved.
func (d *Directory) LoadCommittee() (*protocol.Committee, error) {
	genesis, err := d.LoadGenesis()
	if err != nil {
		return nil, err
	}
	return genesisfile.LoadEpochs(d.Path, genesis)
}

// IsExpectedIn reports whether the node is or was a member in its role, or has asked to join.
func (d *Directory) IsExpectedIn(committee *protocol.Committee) bool {
	nodeKey := d.Identity.NodeKey.Public()
	if id, isMember := committee.FindMember(nodeKey); isMember {
		return id.Role == d.Config.Role
	}
	return d.Config.Epoch > 0 || committee.HasEverIncluded(nodeKey)
}

// SaveCommittee records the epoch of committee, replaces a consensus node's share in keys.json, and deletes the obsolete
// files of changes. It is idempotent. The node runs on if keys.json cannot take the share, which StoreShare reports.
func (d *Directory) SaveCommittee(committee *protocol.Committee) error {
	if err := d.saveEpochs(committee); err != nil {
		return err
	}
	if d.Config.Role != peer.Consensus {
		return d.deleteObsoleteChanges(committee, "")
	}
	identity, err := d.LoadIdentity(committee)
	if err != nil && !errors.Is(err, errNoShare) {
		return err
	}
	if err := d.StoreShare(committee, identity.ShareKey); !errors.Is(err, errStaleKeys) {
		return err
	}
	return nil
}
