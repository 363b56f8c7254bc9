package gateway

import (
	"fmt"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// AnchorResponse replaces the seals of response by an Ancestry, which also proves knownHeight. After an error, response is unchanged.
func (b Backend) AnchorResponse(response remintv1.AnchoredResponse, knownHeight uint64) error {
	field, proofs := response.ListFields()
	ancestry, err := b.anchorAtKnownHeight(proofs, knownHeight)
	if ancestry == nil || err != nil {
		ancestry, err = b.anchorAtLocalSeal(proofs, knownHeight)
	}
	*field = ancestry
	return err
}

// anchorAtKnownHeight returns nil unless the seal of knownHeight, which costs the client no signature check, can prove all proofs.
func (b Backend) anchorAtKnownHeight(proofs []*[]byte, knownHeight uint64) (*remintv1.Ancestry, error) {
	firstHeight := b.GetCommittee().Accumulator().GetFirstHeight()
	if knownHeight < firstHeight || knownHeight >= b.GetSealedHeight() {
		return nil, nil
	}
	for _, proof := range proofs {
		var seal protocol.Seal
		if _, err := protocol.CutSeal(*proof, &seal); err != nil || seal.Header.Height < firstHeight || seal.Header.Height > knownHeight {
			return nil, err
		}
	}
	head, err := b.GetHead(knownHeight)
	if err != nil {
		return nil, err
	}
	anchor, _, err := protocol.AnchorProofs(head.Record.GetSeal(), proofs, 0, b.service.gateway.replica.ProveAncestors)
	if err != nil {
		return nil, err
	}
	return &remintv1.Ancestry{Anchor: wire.Encode(anchor)}, nil
}

func (b Backend) anchorAtLocalSeal(proofs []*[]byte, knownHeight uint64) (*remintv1.Ancestry, error) {
	ledger, keys := b.service.gateway.replica, []state.Key{contract.MakeActivationKey()}
	var activation protocol.ValueProof
	err := ledger.ReadSealed(keys, func(trie *state.Trie, seal *protocol.Seal) {
		activation = protocol.ValueProof{Seal: *seal, StateProof: trie.Prove(keys)}
	})
	if err != nil {
		return nil, err
	}
	activationProof := wire.Encode(&activation)
	anchor, hasOlderHeights, err := protocol.AnchorProofs(activation.Seal, append(proofs, &activationProof), knownHeight, ledger.ProveAncestors)
	if err != nil {
		// After a snapshot, the node traces the result headers that it lacks.
		return nil, fmt.Errorf("%w: it cannot prove the ancestry of these heights yet", ErrNotReady)
	}
	ancestry := &remintv1.Ancestry{Anchor: wire.Encode(anchor)}
	if hasOlderHeights {
		ancestry.ActivationProof = activationProof
	}
	return ancestry, nil
}
