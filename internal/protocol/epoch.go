package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Transition proves the end of an epoch and the members of the next.
type Transition struct {
	// ChangeData is the JSON form of a Change.
	ChangeData []byte
	// Block is the last of the epoch. It has the EndEpoch decision and no batches. Record seals it.
	Block  Block
	Record SealRecord
}

// Code implements wire.Coder.
func (t *Transition) Code(c *wire.Codec) {
	c.Version("transition", Version)
	c.Bytes(&t.ChangeData, MaxChangeBytes)
	t.Block.Code(c)
	t.Record.Code(c)
}

// HasDecision reports whether the payload holds decision.
func (p *Payload) HasDecision(decision Decision) bool {
	return slices.ContainsFunc(p.Decisions, func(certified CertifiedDecision) bool { return certified.Decision == decision })
}

// ApplyTransition verifies transition and returns the committee of the next epoch, which retains it.
// Only a genuine transition gives ErrUnsupportedRules, in an UnsupportedEpochError.
func (r ChangeRules) ApplyTransition(transition *Transition) (*Committee, error) {
	last, seal := &transition.Block, transition.Record.GetSeal()
	if seal.Header.BlockID != last.Header.ComputeID() || !last.Payload.HasDecision(MakeEndDecision(transition.ChangeData)) {
		return nil, newInvalidError("transition at height %d: the sealed block does not approve the change", seal.Header.Height)
	}
	// At a lower height, VerifyRecord would accept the executor signatures of an earlier epoch.
	if seal.Header.Height <= r.committee.GetBaseHeight() {
		return nil, newInvalidError("transition at height %d: expected more than the base height %d", seal.Header.Height, r.committee.GetBaseHeight())
	}
	// The decision's quorum is checked too, so the shares of an earlier epoch cannot appoint members.
	err := cmp.Or(last.CheckPayloadHash(), r.committee.Signatures().VerifyRecord(&transition.Record), r.committee.Signatures().verifyDecisions(&last.Payload))
	if err != nil {
		return nil, err
	}
	required := r.ReadNextVersions(transition.ChangeData)
	if err := required.Rules.checkSupported(); err != nil {
		return nil, &UnsupportedEpochError{BaseHeight: seal.Header.Height, Previous: r.committee, Required: required, Transition: transition, cause: err}
	}
	change, err := ParseChange(transition.ChangeData)
	if err != nil {
		return nil, err
	}
	next, err := r.applyChange(change, seal.Signature)
	if err != nil {
		return nil, fmt.Errorf("change to epoch %d: %w", r.committee.Epoch+1, err)
	}
	next.Transition = transition
	return next, nil
}

// GetBaseHeight returns the last height of the previous epoch, or 0.
func (c *Committee) GetBaseHeight() uint64 {
	if c.Transition == nil {
		return 0
	}
	return c.Transition.Block.Header.Height
}

// GetBaseSeal returns the seal at GetBaseHeight.
func (c *Committee) GetBaseSeal() Seal {
	if c.Transition == nil {
		return Seal{Header: c.MakeGenesisResult()}
	}
	return c.Transition.Record.GetSeal()
}

// MakeFirstBlock returns the block of view 0, which is final without votes: the genesis block, or the
// empty child of the previous epoch's last block. A node convicted in that block stays convicted.
func (c *Committee) MakeFirstBlock() *Block {
	if c.Transition == nil {
		return c.MakeGenesisBlock()
	}
	last := &c.Transition.Block.Header
	renumberConvicted := func(role peer.Role) (convicted bitmap.Bitmap) {
		for index, member := range c.Previous.GetMembers(role) {
			if !last.ChainState.GetConvicted(role).Has(index) {
				continue
			}
			if nextIndex := FindKey(c.GetMembers(role), member.NodeKey); nextIndex >= 0 {
				convicted.Set(nextIndex)
			}
		}
		return convicted
	}
	return &Block{Header: BlockHeader{
		Height: last.Height + 1, Parent: last.ComputeID(), TimeMs: last.TimeMs,
		OrderedTransactions: last.OrderedTransactions, OrderedBytes: last.OrderedBytes, PayloadHash: new(Payload).ComputeHash(),
		ChainState: ChainState{
			SealedHeight: last.Height, KeptHeight: last.Height, ResultPeaks: c.Accumulator().computeFirstPeaks(),
			Draws:              c.Previous.Chain().carryDrawBudget(c.Transition),
			ConvictedExecutors: renumberConvicted(peer.Executor), ConvictedVerifiers: renumberConvicted(peer.Verifier),
		},
	}}
}

// FindByHeight returns the committee that seals height, if that is c or an earlier one, and else c.
func (c *Committee) FindByHeight(height uint64) *Committee {
	for c.Previous != nil && height <= c.GetBaseHeight() {
		c = c.Previous
	}
	return c
}

// FindByEpoch returns the committee of epoch, or c if epoch is not earlier.
func (c *Committee) FindByEpoch(epoch uint64) *Committee {
	for c.Epoch > epoch {
		c = c.Previous
	}
	return c
}

// FindCommonEpoch returns the last epoch up to which c and other, which have one genesis, have the same transitions.
func (c *Committee) FindCommonEpoch(other *Committee) uint64 {
	commonEpoch := min(c.Epoch, other.Epoch)
	for c, other = c.FindByEpoch(commonEpoch), other.FindByEpoch(commonEpoch); c.Epoch > 0; c, other = c.Previous, other.Previous {
		if !c.Transition.IsSameAs(other.Transition) {
			commonEpoch = c.Epoch - 1
		}
	}
	return commonEpoch
}

// IsSameAs reports whether t and other end an epoch with the same result. Honest nodes may hold different evidence for it.
func (t *Transition) IsSameAs(other *Transition) bool {
	return t.Record.Approved.Result.Header.ComputeID() == other.Record.Approved.Result.Header.ComputeID()
}

// FindLatestResharing returns the first committee with the ShareKeys of c, or nil if that is the genesis.
func (c *Committee) FindLatestResharing() *Committee {
	for ; c.Previous != nil; c = c.Previous {
		// A change without a resharing keeps the pointers.
		if !slices.Equal(c.ShareKeys, c.Previous.ShareKeys) {
			return c
		}
	}
	return nil
}

// VerifyRecord checks the seal and the evidence of a record of this epoch or an earlier one.
func (s SignatureChecker) VerifyRecord(record *SealRecord) error {
	seal := record.GetSeal()
	if err := s.VerifySeal(&seal); err != nil {
		return err
	}
	return s.committee.FindByHeight(seal.Header.Height).Signatures().VerifyApprovedResult(&record.Approved)
}

// ApplyEncodedTransition is ApplyTransition for an encoding, which the result aliases.
func (r ChangeRules) ApplyEncodedTransition(data []byte) (*Committee, error) {
	var transition Transition
	if err := wire.Decode(data, &transition); err != nil {
		return nil, err
	}
	return r.ApplyTransition(&transition)
}
