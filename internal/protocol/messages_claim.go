package protocol

import (
	"encoding/binary"

	"github.com/remint/remint/internal/wire"
)

// MaxClaims bounds the claims of one message.
const MaxClaims = 256

const maxClaimMessageBytes = 16 + MaxClaims*(len(ClaimKey{})+len(Claim{}.Tag)+binary.MaxVarintLen64)

// ClaimKey is the prefix of an attempt's ID.
type ClaimKey [8]byte

// Claim states that a gateway began to route a transaction at a time. The earliest claim of a transaction wins.
type Claim struct {
	Key    ClaimKey
	TimeNs uint64
	// Tag binds TimeNs to the whole ID, so only a party that has seen the transaction can make or backdate a claim.
	Tag [6]byte
}

// MakeAttemptID identifies the attempt to order the transaction with id after its skip at skipHeight, or the first if that is 0.
func MakeAttemptID(id Hash, skipHeight uint64) Hash {
	if skipHeight == 0 {
		return id
	}
	return HashBytes(DomainAttempt, binary.BigEndian.AppendUint64(id[:], skipHeight))
}

// MakeClaim returns the claim of the attempt with id at the Unix time timeNs.
func MakeClaim(id Hash, timeNs uint64) Claim {
	var buffer [len(id) + 8]byte
	hash := HashBytes(DomainClaim, binary.BigEndian.AppendUint64(append(buffer[:0], id[:]...), timeNs))
	return Claim{Key: ClaimKey(id[:]), TimeNs: timeNs, Tag: [6]byte(hash[:])}
}

// Code implements wire.Coder.
func (m *Claim) Code(c *wire.Codec) {
	c.Fixed(m.Key[:])
	wire.Uint(c, &m.TimeNs)
	c.Fixed(m.Tag[:])
}

// ClaimRequest registers the claims of a gateway at a collector.
type ClaimRequest struct {
	Claims []Claim
}

// Spec implements node.Message.
func (*ClaimRequest) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 198, MaxBytes: maxClaimMessageBytes}
}

// Code implements wire.Coder.
func (m *ClaimRequest) Code(c *wire.Codec) { wire.List(c, &m.Claims, MaxClaims) }

// ClaimNotice gives a gateway the claims of other gateways that precede its own.
type ClaimNotice struct {
	Claims []Claim
}

// Spec implements node.Message.
func (*ClaimNotice) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 199, MaxBytes: maxClaimMessageBytes}
}

// Code implements wire.Coder.
func (m *ClaimNotice) Code(c *wire.Codec) { wire.List(c, &m.Claims, MaxClaims) }
