package sealing

import (
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// faultyPeers holds the nodes that sent an invalid BLS signature. All components of a Sealer ignore their
// later messages, so that each causes at most one slow verification.
type faultyPeers struct {
	env  node.Env
	bans node.BanList
}

func (f *faultyPeers) hasPeer(id peer.ID) bool { return f.bans.IsBanned(f.env, id) }

// addPeer blames id only for its first fault.
func (f *faultyPeers) addPeer(id peer.ID, reason string) {
	if !f.hasPeer(id) {
		f.bans.BanPeer(f.env, id, node.PermanentBan, reason)
	}
}
