package client

import (
	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// maxRestoredBytes bounds the memory of the proofs of one response. An honest one has about 2 kB for each.
const maxRestoredBytes = 64 << 20

func (c *Client) makeAncestryRequest() *remintv1.AncestryRequest {
	return &remintv1.AncestryRequest{KnownHeight: c.SealedHeight()}
}

// ancestryCheck verifies the Ancestry of one response. sdk/src/network/ancestry.ts is its twin.
type ancestryCheck struct {
	*Client
	chain *protocol.ProvenChain
	// seals holds those that have been extracted from chain, by height.
	seals map[uint64]*protocol.ProofSeal
	// firstHeight is the lowest height that chain must prove.
	firstHeight uint64
}

// restoreSeals checks with one signature that all proofs of response and knownHeight are of one chain, and gives each proof a
// seal with which it can be verified alone. Only a proof from before rules version 6 may bring its own seal.
func (c *Client) restoreSeals(response remintv1.AnchoredResponse, knownHeight uint64) (err error) {
	var anchor protocol.Anchor
	a := ancestryCheck{Client: c, seals: map[uint64]*protocol.ProofSeal{}, firstHeight: 1}
	if err = wire.Decode(response.GetAncestry().GetAnchor(), &anchor); err == nil {
		a.chain, err = anchor.VerifyChain()
	}
	if err != nil {
		return newProofError("ancestry of the response: %w", err)
	}
	if err := c.verifySeal(&anchor.Seal); err != nil {
		return err
	}
	if err := c.checkHeight(anchor.Seal.Header.Height, knownHeight); err != nil {
		return err
	}
	if data := response.GetAncestry().ActivationProof; len(data) > 0 && c.hasOlderRules() {
		if a.firstHeight, err = a.verifyActivation(data, anchor.Seal.Header.Height); err != nil {
			return err
		}
	}
	if knownHeight >= a.firstHeight {
		if _, err := a.extractSeal(knownHeight); err != nil {
			return err
		}
	}
	_, proofs := response.ListFields()
	byteCount := 0
	for _, proof := range proofs {
		if *proof, err = a.restoreSeal(*proof); err != nil {
			return err
		}
		if byteCount += len(*proof); byteCount > maxRestoredBytes {
			return newProofError("the proofs of the response have over %d bytes with their seals", maxRestoredBytes)
		}
	}
	return a.checkCounterProofs(response)
}

// checkCounterProofs rejects a proof with its own seal that has a write of counters or a market.CounterStatus. Only a clone that
// activated rules version 6 earlier has those below firstHeight. They are what makes a page complete, so such a page has no other
// row with its own seal either.
func (a *ancestryCheck) checkCounterProofs(response remintv1.AnchoredResponse) error {
	var proofs [][]byte
	switch response := response.(type) {
	case historyResponse:
		proofs = [][]byte{response.GetCompleteness().GetLower(), response.GetCompleteness().GetStatus()}
	case *remintv1.ListItemsResponse:
		proofs = [][]byte{response.StatusProof}
	}
	for _, data := range proofs {
		if len(data) == 0 || !a.hasOlderRules() {
			continue
		}
		var proof protocol.ValueProof
		if _, err := protocol.DecodeProof(data, &proof); err != nil {
			return newProofError("proof of the counters: %w", err)
		}
		if height := proof.Seal.Header.Height; height < a.firstHeight {
			// The proof of a write does not cover its own height.
			if status, err := state.GetProvenValue(&proof, market.MakeCounterStatusKey(), height); err != nil || len(status) > 0 {
				return newProofError("a proof of height %d has its own seal and counters, expected none below height %d", height, a.firstHeight)
			}
		}
	}
	return nil
}

// verifyActivation returns the first height with a transaction under rules version 6, as of anchorHeight.
func (a *ancestryCheck) verifyActivation(data []byte, anchorHeight uint64) (uint64, error) {
	data, err := a.restoreSeal(data)
	if err != nil {
		return 0, err
	}
	proof, err := a.openListProof("activation", data)
	if err != nil {
		return 0, err
	}
	value, err := state.GetProvenValue(proof, contract.MakeActivationKey(), anchorHeight)
	switch {
	case err != nil:
		return 0, newProofError("activation proof: %w", err)
	case len(value) == 0:
		return anchorHeight + 1, nil
	}
	return contract.DecodeCounter(value)
}

func (a *ancestryCheck) restoreSeal(proof []byte) ([]byte, error) {
	var reference protocol.SealReference
	if rest, err := protocol.CutSeal(proof, &reference); err == nil {
		seal, err := a.extractSeal(uint64(reference))
		if err != nil {
			return nil, err
		}
		return protocol.JoinSeal(seal, rest), nil
	}
	var seal protocol.ProofSeal
	if _, err := protocol.CutSeal(proof, &seal); err != nil {
		return nil, newProofError("seal of a proof: %w", err)
	}
	if seal.Header.Height >= a.firstHeight {
		return nil, newProofError("a proof of height %d has its own seal, expected one in the ancestry of the response", seal.Header.Height)
	}
	return proof, nil
}

func (a *ancestryCheck) extractSeal(height uint64) (*protocol.ProofSeal, error) {
	if seal := a.seals[height]; seal != nil {
		return seal, nil
	}
	seal := a.chain.ExtractSeal(height)
	if seal == nil {
		return nil, newProofError("the ancestry of the response lacks height %d", height)
	}
	a.seals[height] = seal
	return seal, a.recordSeal(seal)
}
