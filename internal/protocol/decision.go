package protocol

import "github.com/remint/remint/internal/wire"

// DecisionKind says what a consensus quorum attests. The numbers are part of the format.
type DecisionKind uint8

// The kinds of Decision. In a conviction, Index is the node and Height is 0.
const (
	// VoidBatch voids the batch with Index at Height.
	VoidBatch DecisionKind = iota
	// KeepHeight ends voiding at Height, where a result with Index voided batches was approved.
	KeepHeight
	// ConvictWrongResult convicts an executor that signed a result which failed a challenge,
	// contradicts the sealed one, or conflicts with another of its own.
	ConvictWrongResult
	// ConvictFalseChallenge convicts a verifier that challenged a correct chunk.
	ConvictFalseChallenge
	// ConvictWrongApproval convicts a verifier that approved a wrong chunk or signed a wrong tag.
	ConvictWrongApproval
	// EndEpoch approves the Change with ChangeID, and makes its block the last of the epoch. Height and
	// Index are 0.
	EndEpoch
	// SettleDraws lowers the DrawCharge of the block at Height to Index heights, above which its voids superseded no draw.
	SettleDraws
	// RenewDraws replaces the DrawBudget by an unspent one whose Number is Index. Height is 0.
	RenewDraws
)

var decisionNames = []string{
	"void_batch", "keep_height", "wrong_result", "false_challenge", "wrong_approval", "end_epoch", "settle_draws", "renew_draws",
}

func (k DecisionKind) String() string { return getName(decisionNames, k) }

// Decision is a change to ChainState that each signer checked for itself.
type Decision struct {
	Kind   DecisionKind
	Height uint64
	Index  int
	// ChangeID is zero except in EndEpoch.
	ChangeID Hash
}

// Code implements wire.Coder.
func (d *Decision) Code(c *wire.Codec) {
	wire.Uint(c, &d.Kind)
	if d.Kind > RenewDraws {
		c.Reject("unknown decision kind %d", uint8(d.Kind))
	}
	wire.Uint(c, &d.Height)
	wire.Uint(c, &d.Index)
	if d.Kind == EndEpoch {
		d.ChangeID.Code(c)
	}
}

// EncodeDecision returns a consensus node's vote for decision.
func (s Statements) EncodeDecision(decision Decision) []byte {
	return s.Encode(DomainDecision, decision.ChangeID, uint64(decision.Kind), decision.Height, uint64(decision.Index))
}

// CertifiedDecision is a decision with the votes of a quorum.
type CertifiedDecision struct {
	Decision Decision
	Quorum   QuorumSignature
}

// Code implements wire.Coder.
func (d *CertifiedDecision) Code(c *wire.Codec) {
	d.Decision.Code(c)
	d.Quorum.Code(c)
}
