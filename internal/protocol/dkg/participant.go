package dkg

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/sign/schnorr"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/wire"
)

func deriveSecret(nodeKey *eddsa.PrivateKey, purpose string) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "remint/dkg/v%d/secret/%x/%s", formatVersion, nodeKey.Seed(), purpose))
}

// DeriveEncryptionKey returns the key to which dealers encrypt the values of the node with nodeKey.
func DeriveEncryptionKey(nodeKey *eddsa.PrivateKey) *bls.PrivateKey {
	return bls.NewPrivateKey(deriveSecret(nodeKey, "encryption"))
}

// derivePolynomial returns the same polynomial in every round, so a dealer keeps no secret state.
func (s *Session) derivePolynomial(nodeKey *eddsa.PrivateKey) *share.PriPoly {
	seed := deriveSecret(nodeKey, "polynomial/"+s.config.ID.String())
	return share.NewPriPoly(suite, s.getThreshold(), nil, suite.XOF(seed[:]))
}

// MakeMessage returns the message of the node with nodeKey for the open round.
func (s *Session) MakeMessage(nodeKey *eddsa.PrivateKey) (Message, error) {
	sender := slices.Index(s.ListSenders(), nodeKey.Public())
	switch {
	case s.round == Finished:
		return Message{}, errFinished
	case sender < 0:
		return Message{}, fmt.Errorf("node key %s is not a sender of the %s round", nodeKey.Public(), s.round)
	}
	makePayload := [...]func(*eddsa.PrivateKey, int) (payload, error){s.makeDeal, s.makeComplaint, s.makeJustification, s.makeConfirmation}[s.round]
	content, err := makePayload(nodeKey, sender)
	if err != nil {
		return Message{}, err
	}
	return s.signMessage(nodeKey, sender, wire.Encode(content)), nil
}

func (s *Session) signMessage(nodeKey *eddsa.PrivateKey, sender int, encoded []byte) Message {
	return Message{Version: formatVersion, Sender: sender, Payload: encoded, Signature: nodeKey.Sign(s.makeStatement("message", encoded))}
}

func (s *Session) makeDeal(nodeKey *eddsa.PrivateKey, dealer int) (payload, error) {
	return s.dealPolynomial(s.derivePolynomial(nodeKey), dealer)
}

func (s *Session) dealPolynomial(polynomial *share.PriPoly, dealer int) (_ payload, err error) {
	content := &deal{ciphertexts: make([][]byte, len(s.holders))}
	_, commitments := polynomial.Commit(nil).Info()
	for _, commitment := range commitments {
		content.commitments = append(content.commitments, pointBytes(encodeElement(commitment)))
	}
	for index, holder := range s.config.Holders {
		encryptionKey := importElement(suite.Point(), holder.EncryptionKey)
		if content.ciphertexts[index], err = ecies.Encrypt(suite, encryptionKey, encodeElement(polynomial.Eval(index).V), sha256.New); err != nil {
			return nil, fmt.Errorf("encrypt the value for holder %d: %w", index, err)
		}
	}
	content.proof, err = schnorr.Sign(suite, polynomial.Secret(), s.makeProofStatement(dealer))
	return content, err
}

// openValues returns, by dealer, the value for holder or the reason why it is invalid. Both are nil
// for a dealer without a deal.
func (s *Session) openValues(nodeKey *eddsa.PrivateKey, holder int) ([]kyber.Scalar, []error) {
	encryptionKey := importElement(suite.Scalar(), DeriveEncryptionKey(nodeKey))
	values, valueErrors := make([]kyber.Scalar, len(s.deals)), make([]error, len(s.deals))
	parallel.ForEach(len(s.deals), func(dealer int) {
		deal := s.deals[dealer]
		if deal == nil {
			return
		}
		if values[dealer] = deal.revealed[holder]; values[dealer] != nil {
			return
		}
		plaintext, err := ecies.Decrypt(suite, encryptionKey, deal.ciphertexts[holder], sha256.New)
		if err == nil {
			values[dealer], err = deal.checkValue(holder, plaintext)
		}
		if err != nil {
			valueErrors[dealer] = fmt.Errorf("dealer %d: %w", dealer, err)
		}
	})
	return values, valueErrors
}

func (s *Session) makeComplaint(nodeKey *eddsa.PrivateKey, holder int) (payload, error) {
	content := &complaint{}
	_, valueErrors := s.openValues(nodeKey, holder)
	for dealer, err := range valueErrors {
		if err != nil {
			content.dealers.Set(dealer)
		}
	}
	return content, nil
}

func (s *Session) makeJustification(nodeKey *eddsa.PrivateKey, dealer int) (payload, error) {
	polynomial, content := s.derivePolynomial(nodeKey), &justification{}
	for _, holder := range s.listComplainers(dealer) {
		content.values = append(content.values, scalarBytes(encodeElement(polynomial.Eval(holder).V)))
	}
	return content, nil
}

func (s *Session) makeConfirmation(nodeKey *eddsa.PrivateKey, _ int) (payload, error) {
	shareKey, err := s.RecoverShare(nodeKey)
	if err != nil {
		return nil, err
	}
	return &confirmation{shareKey.Sign(s.makeBeaconStatement())}, nil
}

// RecoverShare returns the new share of the holder with nodeKey, once the Justify round is closed.
// It also works for a holder that sent no message, unless a qualified dealer gave it a wrong value.
func (s *Session) RecoverShare(nodeKey *eddsa.PrivateKey) (_ *bls.PrivateKey, err error) {
	holder := slices.Index(s.holders, nodeKey.Public())
	if s.key == nil {
		return nil, fmt.Errorf("the %s round is open, so there are no shares yet", s.round)
	}
	if holder < 0 {
		return nil, fmt.Errorf("node key %s is not a holder", nodeKey.Public())
	}
	values, valueErrors := s.openValues(nodeKey, holder)
	if err := errors.Join(valueErrors...); err != nil {
		return nil, fmt.Errorf("holder %d has no share, because the complain round closed without its complaint: %w", holder, err)
	}
	combined := suite.Scalar().Zero()
	for _, dealer := range s.ListQualified() {
		combined.Add(combined, values[dealer])
	}
	return exportKey[bls.PrivateKey](combined)
}
