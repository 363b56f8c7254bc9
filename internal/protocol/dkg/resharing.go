package dkg

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/drand/kyber/share"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// ResharingConfig describes a resharing. All participants use the same one.
type ResharingConfig struct {
	// ID must never be used with other Dealers or Holders: dealers derive their polynomials from it.
	ID protocol.Hash
	// Dealers hold the current shares, and Holders receive the new ones. Both are in order of share index.
	Dealers, Holders []protocol.Member
}

// Resharing is one participant's view of a new sharing of the same group key. It has no rounds.
//
// Each dealer signs one deal, which commits to a polynomial whose constant term is its share, and encrypts
// one value to the node key of each holder. A holder whose value is wrong discloses its decryption key,
// which proves the dealer faulty. So does a second or a malformed deal. No correct dealer can be accused.
//
// The Record of a dealer only advances: from none to a deal to a proof of a fault. Participants that pass
// on their records therefore reach the same Outcome. Everything derives from the node key and the
// configuration, so a participant that restarts needs no stored state.
type Resharing struct {
	config  ResharingConfig
	nodeKey *eddsa.PrivateKey
	// holder is the index of this participant in Holders, or -1.
	holder  int
	dealers []dealerState
	// outcome is the latest result of ComputeOutcome, and outcomeDealers its dealers.
	outcome        *Outcome
	outcomeDealers []int
}

type dealerState struct {
	record *Record
	digest protocol.Hash
	// deal is nil unless the dealer is qualified.
	deal *shareDeal
}

// Outcome is the sharing that a quorum of deals defines. Its slices are indexed by holder.
type Outcome struct {
	ShareKeys []*bls.PublicKey
	Shares    []EncryptedShare
	// OwnShare is nil unless this participant is a holder.
	OwnShare *bls.PrivateKey
}

// NewResharing returns a resharing without records, for the participant with nodeKey.
func NewResharing(config ResharingConfig, nodeKey *eddsa.PrivateKey) (*Resharing, error) {
	if dealerCount, holderCount := len(config.Dealers), len(config.Holders); min(dealerCount, holderCount) < 1 || max(dealerCount, holderCount) > MaxResharingSize {
		return nil, fmt.Errorf("resharing has %d dealers and %d holders, expected 1 to %d of each", dealerCount, holderCount, MaxResharingSize)
	}
	return &Resharing{config: config, nodeKey: nodeKey, holder: protocol.FindKey(config.Holders, nodeKey.Public()), dealers: make([]dealerState, len(config.Dealers))}, nil
}

// IsQualified reports whether dealer has a deal and is not known to be faulty.
func (r *Resharing) IsQualified(dealer int) bool { return r.dealers[dealer].deal != nil }

// ListDigests returns, by dealer, the zero hash, the hash of its deal, or a constant if it is faulty.
func (r *Resharing) ListDigests() []protocol.Hash {
	digests := make([]protocol.Hash, len(r.dealers))
	for dealer, state := range r.dealers {
		digests[dealer] = state.digest
	}
	return digests
}

// ListNewerRecords returns the records that would advance a participant with digests.
func (r *Resharing) ListNewerRecords(digests []protocol.Hash) (records []*Record) {
	for dealer, digest := range digests[:min(len(digests), len(r.dealers))] {
		if state := r.dealers[dealer]; state.record != nil && state.digest != digest && digest != disqualifiedDigest {
			records = append(records, state.record)
		}
	}
	return records
}

func (r *Resharing) makeStatement(purpose string, dealer int, data []byte) []byte {
	return append(fmt.Appendf(nil, "remint/resharing/v%d/%s/%s/%d/", formatVersion, purpose, r.config.ID, dealer), data...)
}

// DealShare adds the deal of this participant, which is a dealer with shareKey.
func (r *Resharing) DealShare(shareKey *bls.PrivateKey) error {
	dealer := protocol.FindKey(r.config.Dealers, r.nodeKey.Public())
	deal, err := r.makeDeal(dealer, r.derivePolynomial(shareKey))
	if err != nil {
		return err
	}
	return r.AddRecord(r.signDeal(dealer, wire.Encode(deal)))
}

func (r *Resharing) derivePolynomial(shareKey *bls.PrivateKey) *share.PriPoly {
	seed := deriveSecret(r.nodeKey, "resharing/"+r.config.ID.String())
	return share.NewPriPoly(suite, computeQuorum(len(r.config.Holders)), importElement(suite.Scalar(), shareKey), suite.XOF(seed[:]))
}

func (r *Resharing) makeDeal(dealer int, polynomial *share.PriPoly) (*shareDeal, error) {
	ephemeralKey := eddsa.NewPrivateKey(deriveSecret(r.nodeKey, "ephemeral/"+r.config.ID.String()))
	deal := &shareDeal{ephemeralKey: ephemeralKey.Public(), possession: ephemeralKey.Sign(r.makeStatement("possession", dealer, nil))}
	for _, coefficient := range polynomial.Coefficients() {
		deal.commitments = append(deal.commitments, commitToScalar(coefficient))
	}
	for holder, member := range r.config.Holders {
		secret, err := computeSharedSecret(ephemeralKey, member.NodeKey)
		if err != nil {
			return nil, fmt.Errorf("node key of holder %d: %w", holder, err)
		}
		deal.ciphertexts = append(deal.ciphertexts, applyPad(scalarBytes(encodeElement(polynomial.Eval(holder).V)), secret, deal.ephemeralKey, member.NodeKey))
	}
	return deal, nil
}

func (r *Resharing) signDeal(dealer int, data []byte) *Record {
	return &Record{dealer: dealer, deal: signedDeal{data: data, signature: r.nodeKey.Sign(r.makeStatement("deal", dealer, data))}}
}

func (r *Resharing) isSigned(dealer int, deal *signedDeal) bool {
	return eddsa.Verify(r.config.Dealers[dealer].NodeKey, r.makeStatement("deal", dealer, deal.data), deal.signature)
}

// openDeal returns nil if the deal of record is malformed, or does not divide the dealer's share.
func (r *Resharing) openDeal(record *Record) *shareDeal {
	deal, holderCount := &shareDeal{dealer: record.dealer}, len(r.config.Holders)
	err := wire.Decode(record.deal.data, deal)
	if err != nil || len(deal.commitments) != computeQuorum(holderCount) || len(deal.ciphertexts) != holderCount ||
		!bytes.Equal(deal.commitments[0][:], r.config.Dealers[record.dealer].ShareKey.Bytes()) ||
		!deal.ephemeralKey.IsSecure() || !eddsa.Verify(deal.ephemeralKey, r.makeStatement("possession", record.dealer, nil), deal.possession) {
		return nil
	}
	if deal.polynomial, err = decodePolynomial(deal.commitments); err != nil {
		return nil
	}
	return deal
}

// AddRecord merges record, and retains it. After an error nothing has changed, and the sender is faulty.
func (r *Resharing) AddRecord(record *Record) error {
	if record.dealer < 0 || record.dealer >= len(r.dealers) {
		return fmt.Errorf("record has dealer=%d, expected 0 to %d", record.dealer, len(r.dealers)-1)
	}
	known, digest := &r.dealers[record.dealer], record.deal.computeDigest()
	hasProof := record.conflictingDeal != nil || record.accusation != nil
	if known.digest == disqualifiedDigest || known.digest == digest && !hasProof {
		return nil
	}
	if !r.isSigned(record.dealer, &record.deal) {
		return fmt.Errorf("dealer %d did not sign the deal of this record", record.dealer)
	}
	deal, merged := r.openDeal(record), &Record{dealer: record.dealer, deal: record.deal}
	var err error
	switch {
	case deal == nil:
	case hasProof:
		merged, err = record, r.checkProof(record, deal)
	case known.record != nil:
		merged.conflictingDeal = &known.record.deal
	case r.holder >= 0:
		merged.accusation, err = r.checkOwnValue(deal)
	}
	if err != nil {
		return fmt.Errorf("record of dealer %d: %w", record.dealer, err)
	}
	if deal == nil || merged.conflictingDeal != nil || merged.accusation != nil {
		deal, digest = nil, disqualifiedDigest
	}
	*known = dealerState{record: merged, digest: digest, deal: deal}
	return nil
}

// checkProof returns nil if record, whose deal is well-formed, proves its dealer faulty.
func (r *Resharing) checkProof(record *Record, deal *shareDeal) error {
	if other := record.conflictingDeal; other != nil {
		if bytes.Equal(other.data, record.deal.data) || !r.isSigned(record.dealer, other) {
			return errors.New("the conflicting deal is the same or is not signed")
		}
		return nil
	}
	holder, disclosed := record.accusation.holder, &record.accusation.disclosure
	if holder >= len(r.config.Holders) {
		return fmt.Errorf("accusation has holder=%d, expected less than %d", holder, len(r.config.Holders))
	}
	holderKey := r.config.Holders[holder].NodeKey
	if deal.hasValidValue(holder, holderKey, disclosed.secret) {
		return fmt.Errorf("the accused value of holder %d is valid", holder)
	}
	return disclosed.verify(holderKey, deal.ephemeralKey)
}

// checkOwnValue returns an accusation if deal has a wrong value for this participant.
func (r *Resharing) checkOwnValue(deal *shareDeal) (*accusation, error) {
	disclosed, err := discloseSecret(r.nodeKey, deal.ephemeralKey)
	if err != nil || deal.hasValidValue(r.holder, r.nodeKey.Public(), disclosed.secret) {
		return nil, err
	}
	return &accusation{holder: r.holder, disclosure: disclosed}, nil
}

// ComputeOutcome returns the sharing of the quorum of qualified dealers with the lowest indexes, or nil if
// there are too few. It returns the same pointer until that quorum changes.
func (r *Resharing) ComputeOutcome() (_ *Outcome, err error) {
	var dealers []int
	var polynomials []publicPolynomial
	quorum := computeQuorum(len(r.dealers))
	for dealer, state := range r.dealers {
		if state.deal != nil && len(dealers) < quorum {
			dealers, polynomials = append(dealers, dealer), append(polynomials, state.deal.polynomial)
		}
	}
	if len(dealers) < quorum {
		return nil, nil
	} else if slices.Equal(dealers, r.outcomeDealers) {
		return r.outcome, nil
	}
	polynomial, holderCount := sumPolynomials(polynomials, computeLagrangeWeights(dealers)), len(r.config.Holders)
	outcome := &Outcome{ShareKeys: make([]*bls.PublicKey, holderCount), Shares: make([]EncryptedShare, holderCount)}
	for holder := range holderCount {
		if outcome.ShareKeys[holder], err = polynomial.computeShareKey(holder); err != nil {
			return nil, err
		}
		for _, dealer := range dealers {
			outcome.Shares[holder].values = append(outcome.Shares[holder].values, *r.dealers[dealer].deal.getValue(holder))
		}
	}
	if r.holder >= 0 {
		if outcome.OwnShare, err = outcome.Shares[r.holder].Decrypt(r.nodeKey); err != nil {
			return nil, err
		}
	}
	r.outcome, r.outcomeDealers = outcome, dealers
	return outcome, nil
}
