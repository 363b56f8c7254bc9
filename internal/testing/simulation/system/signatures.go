package system

import (
	"fmt"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// The types of messages that package sealing does not export.
const (
	approvedNoticeType wire.MessageType = 96
	sealVoteType       wire.MessageType = 97
)

// signingSlot is a question to which an honest node signs at most one answer.
type signingSlot struct {
	signer peer.ID
	kind   string
	// number is a view, or the height of the input that the other fields complete.
	number          uint64
	parent, blockID protocol.Hash
	voided          string
}

// checkSignatures compares the signed claims of message with the earlier ones of an honest signer.
func (c *checker) checkSignatures(signer peer.ID, epoch uint64, message node.Message) {
	switch m := message.(type) {
	case *simplex.Votes:
		for _, vote := range m.Votes {
			// A Nullify vote has a zero BlockID, so it conflicts with any Finalize vote.
			kind := "finalize or nullify vote"
			if vote.Kind == simplex.Notarize {
				kind = "notarize vote"
			}
			slot := signingSlot{
				signer: signer, kind: fmt.Sprintf("%s of epoch %d", kind, epoch), number: uint64(vote.View),
			}
			c.recordSignature(slot, vote.BlockID)
		}
	case *protocol.SignedResult:
		c.recordResultSignature(signer, "result", m.Result.Header.ComputeID())
	}
	if message.Spec().Type != sealVoteType {
		return
	}
	var resultID protocol.Hash
	err := wire.Decode(wire.Encode(message), wire.Func(func(codec *wire.Codec) {
		wire.Uint(codec, new(uint64))
		resultID.Code(codec)
		new(bls.Signature).Code(codec)
		new(bls.Hint).Code(codec)
	}))
	if err != nil || c.results[resultID] == nil {
		c.reportViolation("unknown result: %s voted to seal %s (decoding error: %v)", signer, resultID, err)
		return
	}
	c.recordResultSignature(signer, "seal vote", resultID)
}

func (c *checker) recordResultSignature(signer peer.ID, kind string, resultID protocol.Hash) {
	header := &c.results[resultID].Header
	c.recordSignature(signingSlot{signer, kind, header.Height, header.Parent, header.BlockID, string(header.Voided)}, resultID)
}

func (c *checker) recordSignature(slot signingSlot, subject protocol.Hash) {
	if previous, found := c.signed[slot]; found && previous != subject {
		c.reportViolation("conflicting signatures: %s signed a %s for %s and %s at view or height %d", slot.signer, slot.kind, previous, subject, slot.number)
	}
	c.signed[slot] = subject
}
