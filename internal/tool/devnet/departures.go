package devnet

import (
	"errors"
	"io/fs"
	"os"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol/peer"
)

// hasLeft reports whether the node with index has no directory, and is no member of the epoch that another node has saved.
func (m *Manifest) hasLeft(directory string, index int) bool {
	_, err := os.Stat(GetNodePath(directory, m.Nodes[index].Name))
	if !errors.Is(err, fs.ErrNotExist) || m.Nodes[index].Role >= peer.Gateway {
		return false
	}
	id := m.ListIDs()[index]
	for _, entry := range m.Nodes {
		other, err := nodedir.Load(GetNodePath(directory, entry.Name))
		if err != nil {
			continue
		}
		if committee, err := other.LoadCommittee(); err == nil {
			if _, isMember := committee.FindMember(committee.FindByEpoch(0).GetMembers(id.Role)[id.Index].NodeKey); !isMember {
				return true
			}
		}
	}
	return false
}
