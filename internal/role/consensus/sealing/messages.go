package sealing

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// maxMessageVotes bounds the votes of a decisionVotes message.
const maxMessageVotes = 256

// approvedNotice carries an approved result from any holder after a timeout.
type approvedNotice struct {
	Approved protocol.ApprovedResult
}

// Spec implements node.Message. The notice usually has about 6 KB.
func (*approvedNotice) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 96, MaxBytes: 512 << 10}
}

// Code implements wire.Coder.
func (m *approvedNotice) Code(c *wire.Codec) { m.Approved.Code(c) }

// sealVote carries the sender's share of a seal.
type sealVote struct {
	Height   uint64
	ResultID protocol.Hash
	Share    bls.Signature
	Hint     bls.Hint
}

// Spec implements node.Message.
func (*sealVote) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 97, MaxBytes: 192} }

// Code implements wire.Coder.
func (m *sealVote) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	m.Share.Code(c)
	m.Hint.Code(c)
}

// sealNotice carries a seal from a node that combined it.
type sealNotice struct {
	Height    uint64
	ResultID  protocol.Hash
	Signature bls.Signature
}

// Spec implements node.Message.
func (*sealNotice) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 102, MaxBytes: 128} }

// Code implements wire.Coder.
func (m *sealNotice) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	m.Signature.Code(c)
}

// sealStatus carries the sender's sealed height. A stalled node broadcasts it, and the peers that are
// ahead answer with theirs.
type sealStatus struct {
	Height uint64
	// AbstainThroughHeight is the last height at which the sender may have forgotten what it signed.
	AbstainThroughHeight uint64
	// ClearHeight, if not 0, states that each draw share of the sender through that height was for a right or superseded result, or
	// that the blocks through ConvictionHeight have convicted its signers.
	ClearHeight, ConvictionHeight uint64
	// IsReply marks an answer. It gets none, because each would be outdated on arrival while both nodes are sealing.
	IsReply bool
	// NeedsReport asks for an answer from any peer whose ClearHeight has reached AbstainThroughHeight.
	NeedsReport bool
}

// Spec implements node.Message.
func (*sealStatus) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 101, MaxBytes: 64} }

// Code implements wire.Coder.
func (m *sealStatus) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	wire.Uint(c, &m.AbstainThroughHeight)
	wire.Uint(c, &m.ClearHeight)
	wire.Uint(c, &m.ConvictionHeight)
	c.Bool(&m.IsReply)
	c.Bool(&m.NeedsReport)
}

// decisionVote is the sender's VoteKey signature of Decision.
type decisionVote struct {
	Decision  protocol.Decision
	Signature bls.Signature
}

// Code implements wire.Coder.
func (v *decisionVote) Code(c *wire.Codec) {
	v.Decision.Code(c)
	v.Signature.Code(c)
}

// decisionVotes carries votes for decisions that are not in the sender's chain.
type decisionVotes struct {
	Votes []decisionVote
}

// Spec implements node.Message.
func (*decisionVotes) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 98, MaxBytes: 20 << 10} }

// Code implements wire.Coder.
func (m *decisionVotes) Code(c *wire.Codec) { wire.List(c, &m.Votes, maxMessageVotes) }
