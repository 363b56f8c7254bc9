package protocol

// A Committee knows the members, the quorums and the earlier epochs. Each type below has one further job. All are small
// immutable values, so a caller gets one where it needs it.

// Statements encodes the bytes that nodes sign.
type Statements struct {
	genesisHash Hash
	epoch       uint64
}

// Statements returns the encoder of the epoch's statements.
func (c *Committee) Statements() Statements { return Statements{c.GenesisHash, c.Epoch} }

// SignatureChecker verifies signatures with the keys of one epoch.
type SignatureChecker struct{ committee *Committee }

// Signatures returns the checker of the epoch's signatures.
func (c *Committee) Signatures() SignatureChecker { return SignatureChecker{c} }

// BatchRules makes batches, and checks their headers and the signer counts of their certificates.
type BatchRules struct{ committee *Committee }

// Batches returns the epoch's rules for batches.
func (c *Committee) Batches() BatchRules { return BatchRules{c} }

// ChainRules derives the ChainState of a block from its parent: decisions, the DrawBudget and the demoted verifiers.
type ChainRules struct{ committee *Committee }

// Chain returns the epoch's rules for blocks.
func (c *Committee) Chain() ChainRules { return ChainRules{c} }

// AccumulatorRules derives the ResultPeaks of a block, and tells which heights they cover (I21).
type AccumulatorRules struct{ committee *Committee }

// Accumulator returns the epoch's rules for the accumulator of sealed results.
func (c *Committee) Accumulator() AccumulatorRules { return AccumulatorRules{c} }

// ResultRules divides a block into chunks, and checks that a result covers them.
type ResultRules struct{ committee *Committee }

// Results returns the epoch's rules for results.
func (c *Committee) Results() ResultRules { return ResultRules{c} }

// SamplingRules assigns verifiers to chunks, and sums and counts their approvals.
type SamplingRules struct{ committee *Committee }

// Sampling returns the epoch's rules for samples and approvals.
func (c *Committee) Sampling() SamplingRules { return SamplingRules{c} }

// ChangeRules checks a Change, and derives the committee of the next epoch.
type ChangeRules struct{ committee *Committee }

// Changes returns the rules for ending the epoch.
func (c *Committee) Changes() ChangeRules { return ChangeRules{c} }

// Combiners returns the epoch's schedule of combiners.
func (c *Committee) Combiners() CombinerSchedule { return c.combiners }
