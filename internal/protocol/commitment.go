package protocol

import (
	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/wire"
)

// MaxBlockCommitments bounds Payload.Commitments.
const MaxBlockCommitments = 32

// Commitment records a result in a block. The draw follows that block's finalization.
type Commitment struct {
	ResultID  Hash
	Executors []NodeSignature
}

// Code implements wire.Coder.
func (m *Commitment) Code(c *wire.Codec) {
	m.ResultID.Code(c)
	wire.List(c, &m.Executors, MaxRoleSize)
}

// addCommitments adds the signatures of commitments to batch, after checking that each has f+1.
func (c *Committee) addCommitments(batch *eddsa.Batch, commitments []Commitment) error {
	for _, commitment := range commitments {
		if len(commitment.Executors) != c.GetResultQuorum() {
			return newInvalidError("commitment: %d executors signed, expected %d", len(commitment.Executors), c.GetResultQuorum())
		}
		if err := c.addSignatures(batch, peer.Executor, c.MakeResultStatement(commitment.ResultID), commitment.Executors); err != nil {
			return err
		}
	}
	return nil
}
