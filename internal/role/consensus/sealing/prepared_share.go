package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// preparedShare is a draw share whose attempts are synced. It stays in memory until shareDraw releases it.
type preparedShare struct {
	share *protocol.DrawShare
	// signatures holds those of the executors whose attempts are synced.
	signatures []protocol.NodeSignature
}

// HandleAccepted reports that the node votes to notarize block.
func (s *Sealer) HandleAccepted(block *protocol.Block) {
	if state := s.getHeight(block.Header.Height); state != nil {
		state.acceptedID = block.Header.ComputeID()
		s.prepareShare(state)
	}
}

// prepareShare signs the draw of a result of the accepted block while that awaits its notarization, so that
// the share can leave ahead of the Finalize vote. The attempts for an abandoned block are refunded only
// with the seal of its height, so a node prepares one share per height.
func (s *Sealer) prepareShare(state *heightState) {
	for _, r := range state.results {
		if state.hasPreparedShare || r.shared || r.result.Header.BlockID != state.acceptedID || len(r.result.Chunks) == 0 {
			continue
		}
		if record := s.commitments.SpendAttempts(s.getChain(), &r.result.Header, r.signatures); record != nil {
			state.hasPreparedShare = true
			signatures := slices.DeleteFunc(slices.Clone(r.signatures), func(signature protocol.NodeSignature) bool { return !record.Executors.Has(signature.Index) })
			s.signDraw(state, r, record, func(share *protocol.DrawShare) { r.prepared = &preparedShare{share, signatures} })
		}
	}
}
