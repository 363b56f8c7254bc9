package sealing

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// localNode is what every component of a Sealer may use.
type localNode struct {
	env       node.Env
	committee *protocol.Committee
	store     storage.Store
	metrics   metrics
	// peers holds the other consensus nodes, the neighbors first.
	peers, executors []peer.ID
	faulty           *faultyPeers
}

// signDurably syncs batch while it signs statement, and calls release after both (I4).
func (n *localNode) signDurably(batch *storage.Batch, key *bls.PrivateKey, statement []byte, release func(bls.Signature)) {
	var signature bls.Signature
	pendingCount := 2
	finishStep := func() {
		if pendingCount--; pendingCount == 0 {
			release(signature)
		}
	}
	n.env.Persist(n.store, batch, finishStep)
	n.env.Go(func() { signature = key.Sign(statement) }, finishStep)
}

// chainPosition holds the ends of the finalized and the sealed chain. Only its heightTable changes it.
type chainPosition struct {
	tip      protocol.BlockHeader
	seal     protocol.Seal
	sealedID protocol.Hash
}

func (c *chainPosition) getSealedHeight() uint64 { return c.seal.Header.Height }

func (c *chainPosition) getChain() safety.Chain {
	return safety.Chain{ChainState: &c.tip.ChainState, SealedID: c.sealedID, SealedHeight: c.getSealedHeight()}
}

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
