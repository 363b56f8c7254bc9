// Package meter counts the costly operations of a simulation, which charges virtual CPU time for them.
// Without the fakecrypto build tag it does nothing.
package meter

// Operation is a unit of computation with a known cost.
type Operation int

const (
	// ContractRun is one run of the contract, and Commit one transaction that an executor applies to its state.
	ContractRun Operation = iota
	Commit
	// The Ed25519 operations. A batched check has a key that is not cached, as a transaction's is.
	NodeSignature
	NodeCheck
	BatchedCheck
	// The BLS operations. A check of n pairs is one FinalExponentiation and n of MillerLoop.
	VoteSignature
	MillerLoop
	FinalExponentiation
	PointAddition
	// ShareInterpolation is the part of one share in the combination of a threshold signature.
	ShareInterpolation
	operationCount
)

// Counts is indexed by Operation.
type Counts [operationCount]int
