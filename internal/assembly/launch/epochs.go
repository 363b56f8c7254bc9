package launch

import (
	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/host"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/transport"
)

// registry gives each node key one ID for the life of the process, in order of first appearance.
type registry struct {
	peers      []transport.Peer
	offsets    map[eddsa.PublicKey]int
	roleCounts [peer.Gateway]int
}

// newRegistry returns a registry of the members of all epochs up to that of committee.
func newRegistry(committee *protocol.Committee) *registry {
	r := &registry{offsets: map[eddsa.PublicKey]int{}}
	for epoch := range committee.Epoch + 1 {
		r.setMembers(committee.FindByEpoch(epoch))
	}
	return r
}

func (r *registry) getID(role peer.Role, nodeKey eddsa.PublicKey) peer.ID {
	if _, isKnown := r.offsets[nodeKey]; !isKnown {
		r.offsets[nodeKey] = len(r.peers)
		r.peers = append(r.peers, transport.Peer{ID: peer.ID{Role: role, Index: r.roleCounts[role]}, Key: nodeKey})
		r.roleCounts[role]++
	}
	return r.peers[r.offsets[nodeKey]].ID
}

// setMembers returns the IDs of the members of committee. Only they keep an address: a former member
// may still connect, to learn that it has left.
func (r *registry) setMembers(committee *protocol.Committee) (ids [peer.Gateway][]peer.ID) {
	for offset := range r.peers {
		r.peers[offset].Address = ""
	}
	for role := range peer.Gateway {
		for _, member := range committee.GetMembers(role) {
			ids[role] = append(ids[role], r.getID(role, member.NodeKey))
			r.peers[r.offsets[member.NodeKey]].Address = member.Address
		}
	}
	return ids
}

// epochHost implements epoch.Host with the node's directory and the transport.
type epochHost struct {
	*nodedir.Directory
	registry *registry
	env      node.Env
	// observers get each result of AddMembers.
	observers []func(*protocol.Committee, membership.ProcessIDs)
	// queryTransition is that of the queryService, for the life of the process.
	queryTransition func(entry transport.Peer, epoch uint64) *protocol.Transition
	// retainedEpoch is the result of MarkRetainedEpoch.
	retainedEpoch uint64
}

// GetRetainedEpochs implements epoch.Host.
func (h *epochHost) GetRetainedEpochs() (uint64, epoch.RetainedEpochs) {
	return h.retainedEpoch, h.Directory
}

// AddMembers implements epoch.Host.
func (h *epochHost) AddMembers(committee *protocol.Committee) [peer.Gateway][]peer.ID {
	ids := h.registry.setMembers(committee)
	if err := h.env.(host.Directory).UpdatePeers(h.registry.peers); err != nil {
		h.env.Fail(err)
	}
	for _, observe := range h.observers {
		observe(committee, ids)
	}
	return ids
}

// QueryTransition implements epoch.Host.
func (h *epochHost) QueryTransition(member protocol.Member, endedEpoch uint64, done func(*protocol.Transition)) {
	go func() {
		transition := h.queryTransition(transport.Peer{Address: member.Address, Key: member.NodeKey}, endedEpoch)
		h.env.Post(func() { done(transition) })
	}()
}
