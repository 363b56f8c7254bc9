package dkg

import (
	"crypto/sha512"
	"errors"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/wire"
)

// sharedSecret is the Diffie-Hellman secret of two Ed25519 keys, multiplied by the cofactor.
type sharedSecret = curve.CompressedEdwardsY

var errInvalidDisclosure = errors.New("the disclosed secret does not belong to the two keys")

// expandKey returns the secret scalar of key, as in RFC 8032.
func expandKey(key *eddsa.PrivateKey) *scalar.Scalar {
	seed := key.Seed()
	digest := sha512.Sum512(seed[:])
	digest[0], digest[31] = digest[0]&248, digest[31]&63|64
	expanded, _ := scalar.NewFromBytesModOrder(digest[:32]) // It fails only for another length.
	return expanded
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	reduced, _ := scalar.NewFromBytesModOrderWide(digest[:]) // It fails only for another length.
	return reduced
}

// clearCofactor returns key multiplied by the cofactor, which is in the subgroup of prime order.
func clearCofactor(key eddsa.PublicKey) (*curve.EdwardsPoint, error) {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
	if err != nil {
		return nil, err
	}
	return point.MulByCofactor(point), nil
}

func compressPoint(point *curve.EdwardsPoint) []byte {
	return curve.NewCompressedEdwardsY().SetEdwardsPoint(point)[:]
}

func computeSharedSecret(ownKey *eddsa.PrivateKey, otherKey eddsa.PublicKey) (sharedSecret, error) {
	point, err := clearCofactor(otherKey)
	if err != nil {
		return sharedSecret{}, err
	}
	return sharedSecret(compressPoint(point.Mul(point, expandKey(ownKey)))), nil
}

// disclosure is a sharedSecret with a Chaum-Pedersen proof, by the owner of one key, that it is correct.
type disclosure struct {
	secret              sharedSecret
	challenge, response [scalar.ScalarSize]byte
}

func (d *disclosure) Code(c *wire.Codec) {
	c.Fixed(d.secret[:])
	c.Fixed(d.challenge[:])
	c.Fixed(d.response[:])
}

// computeChallenge takes the nonce multiplied by the base point and by the cleared otherKey.
func (d *disclosure) computeChallenge(proverKey, otherKey eddsa.PublicKey, baseCommitment, otherCommitment *curve.EdwardsPoint) *scalar.Scalar {
	return hashToScalar([]byte("remint/dkg/v1/disclosure"), proverKey[:], otherKey[:], d.secret[:], compressPoint(baseCommitment), compressPoint(otherCommitment))
}

// discloseSecret publishes the secret of ownKey and otherKey. The caller must have a proof that the owner
// of otherKey knows its private key and uses it for nothing else. Otherwise this decrypts another's message.
func discloseSecret(ownKey *eddsa.PrivateKey, otherKey eddsa.PublicKey) (d disclosure, err error) {
	otherPoint, err := clearCofactor(otherKey)
	if err != nil {
		return d, err
	}
	private, nonceSeed := expandKey(ownKey), deriveSecret(ownKey, "disclosure/"+otherKey.String())
	nonce := hashToScalar(nonceSeed[:])
	d.secret = sharedSecret(compressPoint(curve.NewEdwardsPoint().Mul(otherPoint, private)))
	challenge := d.computeChallenge(ownKey.Public(), otherKey,
		curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce), curve.NewEdwardsPoint().Mul(otherPoint, nonce))
	response := scalar.New().Sub(nonce, scalar.New().Mul(challenge, private))
	err = errors.Join(challenge.ToBytes(d.challenge[:]), response.ToBytes(d.response[:]))
	return d, err
}

func (d *disclosure) verify(proverKey, otherKey eddsa.PublicKey) error {
	otherPoint, otherErr := clearCofactor(otherKey)
	proverPoint, proverErr := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&proverKey))
	secretPoint, secretErr := curve.NewEdwardsPoint().SetCompressedY(&d.secret)
	challenge, challengeErr := scalar.NewFromCanonicalBytes(d.challenge[:])
	response, responseErr := scalar.NewFromCanonicalBytes(d.response[:])
	// Another encoding of the secret, or one with a torsion component, would decrypt a correct value wrongly.
	if errors.Join(otherErr, proverErr, secretErr, challengeErr, responseErr) != nil ||
		!secretPoint.IsTorsionFree() || sharedSecret(compressPoint(secretPoint)) != d.secret {
		return errInvalidDisclosure
	}
	baseCommitment := curve.NewEdwardsPoint().DoubleScalarMulBasepointVartime(challenge, proverPoint, response)
	otherCommitment := curve.NewEdwardsPoint().MultiscalarMulVartime([]*scalar.Scalar{challenge, response}, []*curve.EdwardsPoint{secretPoint, otherPoint})
	if d.computeChallenge(proverKey, otherKey, baseCommitment, otherCommitment).Equal(challenge) != 1 {
		return errInvalidDisclosure
	}
	return nil
}
