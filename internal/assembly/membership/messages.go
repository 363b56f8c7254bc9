package membership

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// agentState is what an Agent tells its peers about itself. It does not alias its encoding.
type agentState struct {
	// approvedID is that of the proposal which the operator approves, or zero.
	approvedID protocol.Hash
	// proposalIDs holds the proposals that the Agent has.
	proposalIDs []protocol.Hash
	resharings  []resharingState
	// lacksShare is true for a member without its share of the current epoch.
	lacksShare bool
	// missingCopies holds the members whose encrypted share the Agent should have but lacks.
	missingCopies bitmap.Bitmap
}

func (s *agentState) Code(c *wire.Codec) {
	s.approvedID.Code(c)
	wire.List(c, &s.proposalIDs, protocol.MaxRoleSize)
	wire.List(c, &s.resharings, dkg.MaxResharingSize)
	c.Bool(&s.lacksShare)
	s.missingCopies.Code(c)
}

// getResharing returns the zero value if the Agent has no resharing for proposalID.
func (s *agentState) getResharing(proposalID protocol.Hash) resharingState {
	if index := slices.IndexFunc(s.resharings, func(r resharingState) bool { return r.proposalID == proposalID }); index >= 0 {
		return s.resharings[index]
	}
	return resharingState{}
}

type resharingState struct {
	proposalID protocol.Hash
	digests    []protocol.Hash
	// changeID, if not zero, confirms that the Agent has synced its share of that change.
	changeID protocol.Hash
}

func (s *resharingState) Code(c *wire.Codec) {
	s.proposalID.Code(c)
	wire.List(c, &s.digests, dkg.MaxResharingSize)
	s.changeID.Code(c)
}

// update is the only message between Agents. It replaces the sender's previous one.
type update struct {
	epoch uint64
	state agentState

	// The optional fields below are what the recipient's state showed it to lack.

	// proposal is the one with state.approvedID.
	proposal *Proposal
	// record belongs to the resharing of recordProposalID.
	record           *dkg.Record
	recordProposalID protocol.Hash
	// share is the recipient's in the current epoch, and senderShare the sender's.
	share, senderShare *dkg.EncryptedShare
	// relayedShare is that of the member with relayedIndex, who may be down.
	relayedShare *dkg.EncryptedShare
	relayedIndex int
}

func (*update) Spec() wire.MessageSpec {
	const maxStateBytes = 256 << 10
	return wire.MessageSpec{Type: 162, MaxBytes: maxStateBytes + maxProposalBytes + dkg.MaxRecordBytes}
}

func (u *update) Code(c *wire.Codec) {
	wire.Uint(c, &u.epoch)
	u.state.Code(c)
	wire.Optional(c, &u.proposal)
	if wire.Optional(c, &u.record); u.record != nil {
		u.recordProposalID.Code(c)
	}
	wire.Optional(c, &u.share)
	wire.Optional(c, &u.senderShare)
	if wire.Optional(c, &u.relayedShare); u.relayedShare != nil {
		wire.Uint(c, &u.relayedIndex)
	}
}

// versionOffer lists the later versions that a member is ready to run: those of its running binary and of its
// staged one. It replaces the sender's previous offer.
type versionOffer struct{ versions []protocol.Versions }

func (*versionOffer) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 163, MaxBytes: 64} }

func (o *versionOffer) Code(c *wire.Codec) {
	wire.ListFunc(c, &o.versions, 2, func(c *wire.Codec, versions *protocol.Versions) {
		wire.Uint(c, &versions.PeerProtocol)
		wire.Uint(c, &versions.Rules)
	})
}
