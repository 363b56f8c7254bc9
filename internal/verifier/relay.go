package verifier

import (
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// makeWorkerID returns the ID under which a verifier knows a worker. Executors have disjoint ranges,
// so a message that is still queued after a change of supplier cannot count against the new one.
func makeWorkerID(executorIndex, workerIndex int) peer.ID {
	return peer.ID{Role: peer.Worker, Index: executorIndex*protocol.MaxRelayWorkers + workerIndex}
}

// handleRelayOffer admits the workers of the supplier, in place of all others.
func (v *Verifier) handleRelayOffer(sender peer.ID, offer *protocol.RelayOffer) {
	if sender.Index != v.lease.supplier {
		return
	}
	if v.relayingExecutor != noExecutor && v.relayingExecutor != sender.Index {
		v.bindWorkers(&protocol.RelayOffer{})
	}
	v.relayingExecutor = sender.Index
	v.bindWorkers(offer)
}

// bindWorkers binds the IDs of relayingExecutor's workers to the keys of offer, and unbinds the rest.
func (v *Verifier) bindWorkers(offer *protocol.RelayOffer) {
	for workerIndex := range protocol.MaxRelayWorkers {
		id := makeWorkerID(v.relayingExecutor, workerIndex)
		if workerIndex >= len(offer.WorkerKeys) || v.env.BindPeer(id, offer.WorkerKeys[workerIndex], "") != nil {
			_ = v.env.BindPeer(id, [32]byte{}, "") // The zero key is never refused.
		}
	}
}

// handleRelayedPush attributes a worker's push to its executor. The executor repeats an
// unacknowledged push directly.
func (v *Verifier) handleRelayedPush(sender peer.ID, relayed *protocol.RelayedPush) {
	if sender.Index/protocol.MaxRelayWorkers != v.relayingExecutor || relayed.Epoch != v.config.Committee.Epoch {
		return
	}
	executor := makeExecutorID(v.relayingExecutor)
	if v.env.Send(&relayed.Acknowledgement, executor); relayed.Push != nil {
		v.handlePush(executor, relayed.Push)
	}
}
