package verifier

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// makeWorkerID returns the ID under which a verifier knows a worker. Executors have disjoint ranges.
func makeWorkerID(executorIndex, workerIndex int) peer.ID {
	return peer.ID{Role: peer.Worker, Index: executorIndex*protocol.MaxRelayWorkers + workerIndex}
}

// handleRelayOffer admits the workers of a current or former supplier, in place of its previous ones.
func (v *Verifier) handleRelayOffer(sender peer.ID, offer *protocol.RelayOffer) {
	if !v.suppliers.isSupplier(sender) && !v.relayingExecutors.Has(sender.Index) {
		return
	}
	v.relayingExecutors.Set(sender.Index)
	for workerIndex := range protocol.MaxRelayWorkers {
		id := makeWorkerID(sender.Index, workerIndex)
		if workerIndex >= len(offer.WorkerKeys) || v.env.BindPeer(id, offer.WorkerKeys[workerIndex], "") != nil {
			_ = v.env.BindPeer(id, [32]byte{}, "") // The zero key is never refused.
		}
	}
}

// handleRelayedPush attributes a worker's push to its executor. The executor repeats an
// unacknowledged push directly.
func (v *Verifier) handleRelayedPush(sender peer.ID, relayed *protocol.RelayedPush) {
	executor := makeExecutorID(sender.Index / protocol.MaxRelayWorkers)
	if !v.relayingExecutors.Has(executor.Index) || relayed.Epoch != v.config.Committee.Epoch {
		return
	}
	if v.env.Send(&relayed.Acknowledgement, executor); relayed.Push != nil {
		v.handlePush(executor, relayed.Push)
	}
}
