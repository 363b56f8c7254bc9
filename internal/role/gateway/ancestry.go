package gateway

import (
	"fmt"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// AnchorResponse replaces the seals of response by an Ancestry with the local seal, which also proves knownHeight. After an
// error, response is unchanged.
func (b Backend) AnchorResponse(response remintv1.AnchoredResponse, knownHeight uint64) error {
	ledger, keys := b.service.gateway.replica, []state.Key{contract.MakeActivationKey()}
	var activation protocol.ValueProof
	err := ledger.ReadSealed(keys, func(trie *state.Trie, seal *protocol.Seal) {
		activation = protocol.ValueProof{Seal: *seal, StateProof: trie.Prove(keys)}
	})
	if err != nil {
		return err
	}
	field, proofs := response.ListFields()
	activationProof := wire.Encode(&activation)
	anchor, hasOlderHeights, err := protocol.AnchorProofs(activation.Seal, append(proofs, &activationProof), knownHeight, ledger.ProveAncestors)
	if err != nil {
		// After a snapshot, the node traces the result headers that it lacks.
		return fmt.Errorf("%w: %v", ErrNotReady, err) //nolint:errorlint // The cause must not choose the code.
	}
	if *field = (&remintv1.Ancestry{Anchor: wire.Encode(anchor)}); hasOlderHeights {
		(*field).ActivationProof = activationProof
	}
	return nil
}
