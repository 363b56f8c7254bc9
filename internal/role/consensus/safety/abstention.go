package safety

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// abstention decides at which heights a node signs at all.
//
// A node that lost its disk may have forgotten seal votes and attestations, so it abstains through a
// height. At a height where more than f nodes abstain, no quorum is left. Such a height is recovered:
// all nodes share its draw and vote to keep it. Once the chain has kept it, no attestation can void it,
// so the abstaining nodes vote for its seal too. journal/lost-disks.md has the argument.
type abstention struct {
	committee       *protocol.Committee
	intactNodeCount int
	isStarted       bool
	throughHeight   uint64
	// claims holds the height through which each consensus node claims to abstain, by index. More
	// than f of them reach recoveryHeight, unless AssumeRecovery has raised it.
	claims         []uint64
	recoveryHeight uint64
}

// AbstainThrough extends the node's abstention to height, and reports whether that changed it.
func (a *abstention) AbstainThrough(height uint64) bool {
	isExtended := height > a.throughHeight
	a.throughHeight = max(a.throughHeight, height)
	return isExtended
}

// Start allows signing. The abstention must be known by then.
func (a *abstention) Start() { a.isStarted = true }

// IsStarted reports whether Start was called.
func (a *abstention) IsStarted() bool { return a.isStarted }

// GetAbstentionHeight returns the height through which the node abstains.
func (a *abstention) GetAbstentionHeight() uint64 { return a.throughHeight }

// GetRecoveryHeight returns the height through which more than f nodes abstain.
func (a *abstention) GetRecoveryHeight() uint64 { return a.recoveryHeight }

// AssumeRecovery recovers every height at which this node abstains. It stands for the claims of the nodes that are down,
// so only the operator's statement that more than f nodes lost their disks permits it.
func (a *abstention) AssumeRecovery() { a.recoveryHeight = max(a.recoveryHeight, a.throughHeight) }

// RecordAbstention notes the claim of the consensus node with index, and reports whether the recovery height rose.
func (a *abstention) RecordAbstention(index int, throughHeight uint64) bool {
	if throughHeight <= a.claims[index] {
		return false
	}
	a.claims[index] = throughHeight
	previousHeight, sorted := a.recoveryHeight, slices.Sorted(slices.Values(a.claims))
	a.recoveryHeight = max(previousHeight, sorted[len(sorted)-1-a.committee.GetFaultBound(peer.Consensus)])
	return a.recoveryHeight > previousHeight
}

func (a *abstention) canSign(chain Chain, height uint64) bool {
	return a.isStarted && !chain.ChainState.IsBeyondEnd(height)
}

func (a *abstention) canVote(chain Chain, height uint64) bool {
	return a.canSign(chain, height) && (height > a.throughHeight || height <= min(a.recoveryHeight, chain.ChainState.KeptHeight))
}

// CanAttest lets an abstaining node follow the attestations of the intact nodes, and at least f+1: their
// signers have not voted for the height, so a forgotten seal vote is in no quorum.
func (a *abstention) CanAttest(chain Chain, height uint64, attesterCount int) bool {
	minCount := max(min(a.intactNodeCount, a.committee.GetQuorum()), a.committee.GetFaultBound(peer.Consensus)+1)
	return a.canSign(chain, height) && (height > a.throughHeight || a.intactNodeCount > 0 && attesterCount >= minCount)
}
