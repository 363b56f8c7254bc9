package dkg

import (
	"crypto/sha256"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// MaxResharingSize bounds the dealers and the holders of a resharing.
	MaxResharingSize = 1024
	maxDealBytes     = 128 * MaxResharingSize
	// MaxRecordBytes bounds the encoding of a Record.
	MaxRecordBytes = 2*maxDealBytes + 1024
)

// disqualifiedDigest is the digest of every Record that proves its dealer faulty.
var disqualifiedDigest = protocol.Hash{0xff}

// Record is what a participant of a resharing knows about one dealer. Anybody can verify it.
type Record struct {
	dealer int
	deal   signedDeal
	// conflictingDeal and accusation are optional. Each proves the dealer faulty, as does a malformed deal.
	conflictingDeal *signedDeal
	accusation      *accusation
}

// Code implements wire.Coder.
func (r *Record) Code(c *wire.Codec) {
	wire.Uint(c, &r.dealer)
	r.deal.Code(c)
	wire.Optional(c, &r.conflictingDeal)
	wire.Optional(c, &r.accusation)
}

// signedDeal is an encoded shareDeal with the signature of the dealer's node key.
type signedDeal struct {
	data      []byte
	signature eddsa.Signature
}

func (d *signedDeal) Code(c *wire.Codec) {
	c.Bytes(&d.data, maxDealBytes)
	d.signature.Code(c)
}

func (d *signedDeal) computeDigest() protocol.Hash { return sha256.Sum256(d.data) }

// accusation lets anybody decrypt the value of holder, which does not match the commitments.
type accusation struct {
	holder     int
	disclosure disclosure
}

func (a *accusation) Code(c *wire.Codec) {
	wire.Uint(c, &a.holder)
	a.disclosure.Code(c)
}

// shareDeal divides the share of one dealer among the holders.
type shareDeal struct {
	commitments  []pointBytes
	ephemeralKey eddsa.PublicKey
	// possession is a signature of ephemeralKey on the resharing and the dealer. Without it, a dealer could
	// copy the key of another, whose values the accusations would then disclose.
	possession eddsa.Signature
	// ciphertexts is indexed by holder.
	ciphertexts []scalarBytes

	// openDeal sets the fields below.
	dealer     int
	polynomial publicPolynomial
}

func (d *shareDeal) Code(c *wire.Codec) {
	wire.ListFunc(c, &d.commitments, MaxResharingSize, func(c *wire.Codec, point *pointBytes) { c.Fixed(point[:]) })
	d.ephemeralKey.Code(c)
	d.possession.Code(c)
	wire.ListFunc(c, &d.ciphertexts, MaxResharingSize, func(c *wire.Codec, ciphertext *scalarBytes) { c.Fixed(ciphertext[:]) })
}

func (d *shareDeal) getValue(holder int) *encryptedValue {
	return &encryptedValue{dealer: d.dealer, ephemeralKey: d.ephemeralKey, ciphertext: d.ciphertexts[holder]}
}

// hasValidValue reports whether the value of holder, decrypted with secret, matches the commitments.
func (d *shareDeal) hasValidValue(holder int, holderKey eddsa.PublicKey, secret sharedSecret) bool {
	value, err := d.getValue(holder).decrypt(secret, holderKey)
	return err == nil && d.polynomial.hasValue(holder, value)
}
