package verifier

import (
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// handleRelay forwards an executor's relay before any check, because each recipient checks the push.
func (v *Verifier) handleRelay(sender peer.ID, relay *protocol.ChunkRelay) {
	supplier := relay.Supplier
	if sender.Role == peer.Executor && !v.intake.banned[sender] {
		supplier = sender.Index
		var recipients []peer.ID
		for index := range relay.Recipients.All() {
			if index < len(v.config.Committee.Verifiers) && index != v.env.Self().Index && (relay.Push != nil || !v.relayPeers.Has(index)) {
				v.relayPeers.Set(index)
				recipients = append(recipients, peer.ID{Role: peer.Verifier, Index: index})
			}
		}
		if len(recipients) > 0 {
			v.env.Send(&protocol.ChunkRelay{Supplier: supplier, Push: relay.Push}, recipients...)
		}
	}
	if relay.Push != nil && supplier < len(v.config.Committee.Executors) {
		v.acceptPush(sender, makeExecutorID(supplier), relay.Push)
	}
}
