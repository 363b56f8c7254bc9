package verifier

import (
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// makeWorkerID returns the ID under which a verifier knows a worker. Executors have disjoint ranges.
func makeWorkerID(executorIndex, workerIndex int) peer.ID {
	return peer.ID{Role: peer.Worker, Index: executorIndex*protocol.MaxRelayWorkers + workerIndex}
}

// relayTable admits the workers of executors, and tells each executor which of them reach the verifier.
type relayTable struct {
	env    node.Env
	epoch  uint64
	onPush func(executor peer.ID, push *protocol.ChunkPush)
	// keys is indexed by worker ID, and is zero for a worker that is not admitted. routes is indexed by executor.
	keys   []eddsa.PublicKey
	routes []protocol.RelayRoutes
}

func startRelayTable(env node.Env, committee *protocol.Committee, onPush func(peer.ID, *protocol.ChunkPush)) *relayTable {
	t := &relayTable{
		env: env, epoch: committee.Epoch, onPush: onPush,
		keys:   make([]eddsa.PublicKey, len(committee.Executors)*protocol.MaxRelayWorkers),
		routes: make([]protocol.RelayRoutes, len(committee.Executors)),
	}
	node.Handle(env, t.handleOffer, peer.Executor)
	node.Handle(env, t.handlePush, peer.Worker)
	// The workers that a previous process admitted are unknown to this one.
	env.Send(&protocol.RelayRoutes{}, committee.ListIDs(peer.Executor)...)
	return t
}

// handleOffer admits the workers of sender in place of its previous ones. A key stays with the executor that offered
// it first, so that a faulty one cannot close another's routes.
func (t *relayTable) handleOffer(sender peer.ID, offer *protocol.RelayOffer) {
	clear(t.keys[makeWorkerID(sender.Index, 0).Index:][:protocol.MaxRelayWorkers])
	for workerIndex := range protocol.MaxRelayWorkers {
		id := makeWorkerID(sender.Index, workerIndex)
		isFree := workerIndex < len(offer.WorkerKeys) && !slices.Contains(t.keys, offer.WorkerKeys[workerIndex])
		if isFree && t.env.BindPeer(id, offer.WorkerKeys[workerIndex], "") == nil {
			t.keys[id.Index] = offer.WorkerKeys[workerIndex]
		} else {
			_ = t.env.BindPeer(id, [32]byte{}, "") // The zero key is never refused.
		}
	}
}

// handlePush attributes a worker's push to its executor, or answers its probe.
func (t *relayTable) handlePush(sender peer.ID, relayed *protocol.RelayedPush) {
	if sender.Index >= len(t.keys) || t.keys[sender.Index] == (eddsa.PublicKey{}) || relayed.Epoch != t.epoch {
		return
	}
	executor := makeExecutorID(sender.Index / protocol.MaxRelayWorkers)
	if relayed.Push != nil {
		t.onPush(executor, relayed.Push)
		return
	}
	t.routes[executor.Index].WorkerMask |= 1 << (sender.Index % protocol.MaxRelayWorkers)
	t.env.Send(&t.routes[executor.Index], executor)
}

// revokeRoutes makes executor push directly until a probe arrives again.
func (t *relayTable) revokeRoutes(executor peer.ID) {
	t.routes[executor.Index].WorkerMask = 0
	t.env.Send(&t.routes[executor.Index], executor)
}
