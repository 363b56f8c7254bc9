package dkg

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/sign/schnorr"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// maxFieldBytes bounds a ciphertext or a Schnorr signature.
const maxFieldBytes = 256

// deal is the payload of the Deal round, and the state of that deal in later rounds.
type deal struct {
	commitments []pointBytes
	// proof is a Schnorr signature by the constant term. Without it, a dealer could cancel the
	// commitments of the others and choose the group key, if some holders' complaints are left out.
	proof []byte
	// ciphertexts is indexed by holder.
	ciphertexts [][]byte

	polynomial *share.PubPoly
	// complainers is ascending. revealed holds their values, by holder.
	complainers []int
	revealed    map[int]kyber.Scalar
}

func (d *deal) Code(c *wire.Codec) {
	wire.ListFunc(c, &d.commitments, protocol.MaxRoleSize, func(c *wire.Codec, point *pointBytes) { c.Fixed(point[:]) })
	c.Bytes(&d.proof, maxFieldBytes)
	wire.ListFunc(c, &d.ciphertexts, protocol.MaxRoleSize, func(c *wire.Codec, ciphertext *[]byte) { c.Bytes(ciphertext, maxFieldBytes) })
}

func (s *Session) makeProofStatement(dealer int) []byte {
	return s.makeStatement("proof", []byte(strconv.Itoa(dealer)))
}

func (d *deal) check(s *Session, dealer int) error {
	if len(d.commitments) != s.getThreshold() || len(d.ciphertexts) != len(s.holders) {
		return fmt.Errorf("%d commitments and %d ciphertexts, expected %d and %d", len(d.commitments), len(d.ciphertexts), s.getThreshold(), len(s.holders))
	}
	points := make([]kyber.Point, len(d.commitments))
	for degree := range points {
		points[degree] = suite.Point()
		if err := points[degree].UnmarshalBinary(d.commitments[degree][:]); err != nil {
			return fmt.Errorf("commitment %d is not in G2: %w", degree, err)
		}
	}
	if err := schnorr.Verify(suite, points[0], s.makeProofStatement(dealer), d.proof); err != nil {
		return fmt.Errorf("proof of the constant term: %w", err)
	}
	d.polynomial = share.NewPubPoly(suite, nil, points)
	return nil
}

// checkValue decodes the value that the deal gives to holder and compares it with the commitments.
func (d *deal) checkValue(holder int, encoded []byte) (kyber.Scalar, error) {
	value := suite.Scalar()
	if value.UnmarshalBinary(encoded) != nil || !d.polynomial.Check(&share.PriShare{I: holder, V: value}) {
		return nil, fmt.Errorf("the value for holder %d does not match the commitments", holder)
	}
	return value, nil
}

func (s *Session) applyDeals(payloads []payload) error {
	for dealer, content := range payloads {
		s.deals[dealer], _ = content.(*deal)
	}
	return nil
}

// complaint is the payload of the Complain round.
type complaint struct{ dealers bitmap.Bitmap }

func (p *complaint) Code(c *wire.Codec) { p.dealers.Code(c) }

func (p *complaint) check(s *Session, _ int) error {
	for dealer := range p.dealers.All() {
		if dealer >= len(s.deals) || s.deals[dealer] == nil {
			return fmt.Errorf("dealer %d has no deal", dealer)
		}
	}
	return nil
}

func (s *Session) applyComplaints(payloads []payload) error {
	for holder, content := range payloads {
		if content != nil {
			for dealer := range content.(*complaint).dealers.All() {
				s.deals[dealer].complainers = append(s.deals[dealer].complainers, holder)
			}
		}
	}
	for dealer, deal := range s.deals {
		if deal != nil && len(deal.complainers) > peer.ComputeFaultBound(len(s.holders)) {
			s.deals[dealer] = nil
		}
	}
	return nil
}

// listComplainers returns the holders whose values dealer must reveal.
func (s *Session) listComplainers(dealer int) []int {
	if s.deals[dealer] == nil {
		return nil
	}
	return s.deals[dealer].complainers
}

// justification is the payload of the Justify round: one value per complainer.
type justification struct {
	values   []scalarBytes
	revealed map[int]kyber.Scalar
}

func (p *justification) Code(c *wire.Codec) {
	wire.ListFunc(c, &p.values, protocol.MaxRoleSize, func(c *wire.Codec, value *scalarBytes) { c.Fixed(value[:]) })
}

func (p *justification) check(s *Session, dealer int) (err error) {
	complainers := s.listComplainers(dealer)
	if len(p.values) != len(complainers) {
		return fmt.Errorf("%d values, expected %d", len(p.values), len(complainers))
	}
	p.revealed = map[int]kyber.Scalar{}
	for index, holder := range complainers {
		if p.revealed[holder], err = s.deals[dealer].checkValue(holder, p.values[index][:]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) applyJustifications(payloads []payload) error {
	deals, qualifiedCount := make([]*deal, len(s.deals)), 0
	for dealer, dealt := range s.deals {
		answer, isAnswered := payloads[dealer].(*justification)
		if dealt == nil || (len(dealt.complainers) > 0 && !isAnswered) {
			continue
		}
		qualified := *dealt
		if isAnswered {
			qualified.revealed = answer.revealed
		}
		deals[dealer] = &qualified
		qualifiedCount++
	}
	// One correct dealer keeps the key secret.
	if requiredCount := peer.ComputeFaultBound(len(s.holders)) + 1; qualifiedCount < requiredCount {
		return fmt.Errorf("%d dealers are qualified, expected at least %d", qualifiedCount, requiredCount)
	}
	key, err := s.computeKey(deals)
	if err == nil {
		s.deals, s.key = deals, key
	}
	return err
}

// sumCommitments returns one commitment of the group's polynomial.
func sumCommitments(deals []*deal, degree int) kyber.Point {
	sum := suite.Point().Null()
	for _, deal := range deals {
		if deal != nil {
			_, commitments := deal.polynomial.Info()
			sum.Add(sum, commitments[degree])
		}
	}
	return sum
}

func (s *Session) computeKey(deals []*deal) (*Key, error) {
	commitments, stepErrors := make([]kyber.Point, s.getThreshold()), make([]error, len(s.holders))
	parallel.ForEach(len(commitments), func(degree int) { commitments[degree] = sumCommitments(deals, degree) })
	groupKey, err := exportKey[bls.PublicKey](commitments[0])
	if err != nil {
		return nil, err
	}
	key := &Key{GroupKey: groupKey, ShareKeys: make([]*bls.PublicKey, len(s.holders))}
	polynomial := share.NewPubPoly(suite, nil, commitments)
	parallel.ForEach(len(s.holders), func(holder int) {
		shareKey := polynomial.Eval(holder).V
		// Only a faulty holder's share can be made zero, because that takes the other dealers' values.
		// Infinity is no valid key, so the holder gets one whose private key nobody knows.
		if shareKey.Equal(suite.Point().Null()) {
			shareKey.Pick(suite.XOF(s.makeStatement("zero share", []byte(strconv.Itoa(holder)))))
		}
		key.ShareKeys[holder], stepErrors[holder] = exportKey[bls.PublicKey](shareKey)
	})
	return key, errors.Join(stepErrors...)
}

// confirmation is the payload of the Confirm round: a share of the beacon.
type confirmation struct{ bls.Signature }

func (s *Session) makeBeaconStatement() []byte { return s.makeStatement("beacon", nil) }

func (p *confirmation) check(s *Session, holder int) error {
	if !bls.Verify(s.key.ShareKeys[holder], s.makeBeaconStatement(), p.Signature) {
		return errors.New("the signature does not match the holder's share key")
	}
	return nil
}

func (s *Session) applyConfirmations(payloads []payload) error {
	var shares []bls.Share
	for holder, content := range payloads {
		if content != nil {
			shares = append(shares, bls.Share{Index: holder, Signature: content.(*confirmation).Signature})
		}
	}
	beacon, isValid, _ := bls.CombineValid(s.key.GroupKey, s.key.ShareKeys, s.getThreshold(), s.makeBeaconStatement(), shares)
	if !isValid {
		return fmt.Errorf("%d valid shares do not combine to a signature of the group key", len(shares))
	}
	s.beacon = beacon
	return nil
}
