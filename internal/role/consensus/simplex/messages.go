package simplex

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Kind is the kind of a vote or certificate. The numbers are part of the format.
type Kind uint8

// The kinds of Ballot.
const (
	Notarize Kind = iota
	Nullify
	Finalize
	kindCount
)

const (
	maxMessageVotes        = 32
	maxMessageCertificates = 64
)

// Ballot is what a vote says. BlockID is zero in a Nullify ballot.
type Ballot struct {
	Kind    Kind
	View    protocol.View
	BlockID protocol.Hash
}

// Code implements wire.Coder.
func (b *Ballot) Code(c *wire.Codec) {
	wire.Uint(c, &b.Kind)
	if b.Kind >= kindCount {
		c.Reject("unknown ballot kind %d", b.Kind)
	}
	wire.Uint(c, &b.View)
	if b.Kind != Nullify {
		b.BlockID.Code(c)
	}
}

// MakeStatement returns the signed bytes of b.
func (b Ballot) MakeStatement(committee *protocol.Committee) []byte {
	switch b.Kind {
	case Notarize:
		return committee.Statements().Encode(protocol.DomainNotarize, b.BlockID, uint64(b.View))
	case Nullify:
		return committee.Statements().Encode(protocol.DomainNullify, b.BlockID, uint64(b.View))
	default:
		return committee.Statements().EncodeFinalize(b.View, b.BlockID)
	}
}

// Vote is a ballot signed by a node known from the context.
type Vote struct {
	Ballot
	Signature bls.Signature
}

// Code implements wire.Coder.
func (v *Vote) Code(c *wire.Codec) {
	v.Ballot.Code(c)
	v.Signature.Code(c)
}

// Certificate is a ballot signed by a quorum: a notarization, nullification or finalization.
type Certificate struct {
	Ballot
	Quorum protocol.QuorumSignature
}

// Code implements wire.Coder.
func (q *Certificate) Code(c *wire.Codec) {
	q.Ballot.Code(c)
	q.Quorum.Code(c)
}

func (q *Certificate) verify(committee *protocol.Committee) bool {
	return committee.Signatures().VerifyQuorum(q.MakeStatement(committee), q.Quorum) == nil
}

// Proposal carries a block from the leader of its view to every node. Only the connection
// authenticates it.
type Proposal struct {
	Block      protocol.Block
	ParentView protocol.View
	// IsOptimistic is true if the leader has no notarization of the parent.
	IsOptimistic bool
	protocol.Attachments
}

// Spec implements node.Message.
func (*Proposal) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 64, Bulk: true, MaxBytes: 2 << 20}
}

// Code implements wire.Coder.
func (m *Proposal) Code(c *wire.Codec) {
	m.Block.Code(c)
	wire.Uint(c, &m.ParentView)
	c.Bool(&m.IsOptimistic)
	m.Attachments.Code(c)
}

// TermClaim is a node's state in the election of one period. Only the connection authenticates it.
type TermClaim struct {
	// Term is the one whose leader the node follows. RequestedTerm counts only if it is higher.
	Term, RequestedTerm uint16
}

// Code implements wire.Coder.
func (t *TermClaim) Code(c *wire.Codec) {
	wire.Uint(c, &t.Term)
	wire.Uint(c, &t.RequestedTerm)
}

// Votes carries the sender's votes to every node.
type Votes struct {
	// View is the sender's current view, from which a recipient learns that it is behind.
	View protocol.View
	// AbstainsThroughView is 0, or the last view in which the sender signs no Notarize vote after a lost disk.
	AbstainsThroughView protocol.View
	// MeanRoundTripMs is the sender's claim about its distance from the other nodes.
	MeanRoundTripMs uint16
	// VoteDelayUs is the sender's claim about the mean time that it takes to sign and sync a vote.
	VoteDelayUs uint32
	// SealedHeight is the sender's claim about its latest seal.
	SealedHeight uint64
	// Claims holds those for the period of View and the next. Revision orders the messages of one process.
	Claims   [2]TermClaim
	Revision uint64
	Votes    []Vote
	// Hints holds the hints of the signatures of a prefix of Votes.
	Hints []bls.Hint
}

func (m *Votes) getHint(index int) bls.Hint {
	if index < len(m.Hints) {
		return m.Hints[index]
	}
	return bls.Hint{}
}

// Spec implements node.Message.
func (*Votes) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 65, MaxBytes: 7 << 10} }

// Code implements wire.Coder.
func (m *Votes) Code(c *wire.Codec) {
	wire.Uint(c, &m.View)
	wire.Uint(c, &m.AbstainsThroughView)
	wire.Uint(c, &m.MeanRoundTripMs)
	wire.Uint(c, &m.VoteDelayUs)
	wire.Uint(c, &m.SealedHeight)
	for index := range m.Claims {
		m.Claims[index].Code(c)
	}
	wire.Uint(c, &m.Revision)
	wire.List(c, &m.Votes, maxMessageVotes)
	wire.List(c, &m.Hints, maxMessageVotes)
}

// certificateRequest asks for the latest finalization and the certificates from FromView.
type certificateRequest struct{ FromView protocol.View }

func (*certificateRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 66, MaxBytes: 16} }
func (m *certificateRequest) Code(c *wire.Codec)   { wire.Uint(c, &m.FromView) }

type certificateReply struct{ Certificates []Certificate }

func (*certificateReply) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 67, MaxBytes: 48 << 10}
}
func (m *certificateReply) Code(c *wire.Codec) { wire.List(c, &m.Certificates, maxMessageCertificates) }

// ballotClaim is the ballot of a certificate that another node has sent. Height is that of its block, or 0 if that is unknown.
type ballotClaim struct {
	Ballot
	Height uint64
}

func (b *ballotClaim) Code(c *wire.Codec) {
	b.Ballot.Code(c)
	wire.Uint(c, &b.Height)
}

// supportRequest asks which of the claimed ballots the recipient supports.
type supportRequest struct{ Claims []ballotClaim }

func (*supportRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 75, MaxBytes: 4 << 10} }
func (m *supportRequest) Code(c *wire.Codec)   { wire.List(c, &m.Claims, maxMessageCertificates) }

// supportReply names the ballots that the sender supports. Only the connection authenticates it.
type supportReply struct {
	// Held has those whose certificate the sender holds or its finalized chain implies, and Cast the others that it has cast.
	Held, Cast []Ballot
}

func (*supportReply) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 76, MaxBytes: 8 << 10} }

func (m *supportReply) Code(c *wire.Codec) {
	wire.List(c, &m.Held, maxMessageCertificates)
	wire.List(c, &m.Cast, maxMessageCertificates)
}

// fetchRequest asks for a block that is not finalized, or was finalized recently.
type fetchRequest struct{ BlockID protocol.Hash }

func (*fetchRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 68, MaxBytes: 32} }
func (m *fetchRequest) Code(c *wire.Codec)   { m.BlockID.Code(c) }

type fetchReply struct{ Block protocol.Block }

func (*fetchReply) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 69, Bulk: true, MaxBytes: 2 << 20}
}
func (m *fetchReply) Code(c *wire.Codec) { m.Block.Code(c) }

// rejoinRequest starts the check of I4.
type rejoinRequest struct {
	Nonce uint64
	// LaunchSignature signs launchBallot. It is nil while the requester has no rejoin record.
	LaunchSignature *bls.Signature
	// DrawnBlockID is zero, or the ID of the latest block for which the requester has seen a verifier's draw.
	DrawnBlockID protocol.Hash
	Anchor       anchor
}

func (*rejoinRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 70, MaxBytes: 224} }

func (m *rejoinRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	wire.Optional(c, &m.LaunchSignature)
	m.DrawnBlockID.Code(c)
	m.Anchor.Code(c)
}

// blockPosition holds the fields of a block's header that order it against certificates and results.
type blockPosition struct {
	View   protocol.View
	TimeMs uint64
}

type rejoinReply struct {
	Nonce uint64
	// Informed is false while the responder's own disk is empty or old, or has not been compared with the copies.
	Informed bool
	// IsCurrent is true if the responder's process has finished a rejoin.
	IsCurrent bool
	// IsOrdering is true if that process has since seen a new block finalized.
	IsOrdering bool
	// HasFullHistory is true if the responder is informed, and has not lost its disk in this epoch.
	HasFullHistory bool
	// TipHeight is the unproven height of the responder's chain.
	TipHeight uint64
	// TipState holds only the SealedHeight and the Voids of that tip, which are unproven too.
	TipState protocol.ChainState
	// Block is the unproven position of the request's drawn block if that is pending, and otherwise of the responder's tip.
	Block  blockPosition
	Anchor anchor
	// Certificates holds the responder's latest finalization, its highest notarization and its highest certificate.
	Certificates []Certificate
	// Votes holds the requester's highest vote of each kind and its launch vote.
	Votes []Vote
}

func (*rejoinReply) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 71, MaxBytes: 3<<10 + 64 + 12*protocol.MaxVoids}
}

func (m *rejoinReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	c.Bool(&m.Informed)
	c.Bool(&m.IsCurrent)
	c.Bool(&m.IsOrdering)
	c.Bool(&m.HasFullHistory)
	wire.Uint(c, &m.TipHeight)
	wire.Uint(c, &m.TipState.SealedHeight)
	wire.List(c, &m.TipState.Voids, protocol.MaxVoids)
	wire.Uint(c, &m.Block.View)
	wire.Uint(c, &m.Block.TimeMs)
	m.Anchor.Code(c)
	wire.List(c, &m.Certificates, 3)
	wire.List(c, &m.Votes, int(kindCount)+1)
}
