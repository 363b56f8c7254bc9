package outsideseal

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// VoidWindow bounds the disorder of voids. An honest node attests one only within that many heights above its own seal, so
	// every void at least VoidWindow heights below another was decided in an earlier block.
	VoidWindow = 256
	// maxHeaderBytes bounds the encoding of a result header, and maxEvidenceBytes that of an evidence.
	maxHeaderBytes   = 768
	maxEvidenceBytes = (VoidWindow + 2) * maxHeaderBytes
)

// evidence is a seal, with the voids below it that its block does not pin. A later block may have decided those.
type evidence struct {
	Seal protocol.Seal
	// VoidSeal is nil, or that of the highest result with a void between the SealedHeight of Seal's block and Seal.
	VoidSeal *protocol.Seal
	// Ancestors descends from the parent of VoidSeal to the lowest such result within VoidWindow.
	Ancestors []protocol.ResultHeader
}

func (e *evidence) Code(c *wire.Codec) {
	e.Seal.Code(c)
	if wire.Optional(c, &e.VoidSeal); e.VoidSeal != nil {
		wire.List(c, &e.Ancestors, VoidWindow-1)
	}
}

// collectEvidence returns that of block. getBlock returns a lower block of the same chain, or nil, which ends the search.
func collectEvidence(block *protocol.SealedBlock, getBlock func(height uint64) *protocol.SealedBlock) evidence {
	e := evidence{Seal: block.Record.GetSeal()}
	child, floor := e.Seal.Header, block.Block.Header.ChainState.SealedHeight
	var ancestors []protocol.ResultHeader
	for child.Height > floor+1 && len(ancestors) < VoidWindow-1 {
		parent := getBlock(child.Height - 1)
		if parent == nil {
			break
		}
		seal := parent.Record.GetSeal()
		if seal.Header.ComputeID() != child.Parent {
			break
		}
		child = seal.Header
		if e.VoidSeal != nil {
			if ancestors = append(ancestors, child); child.Voided.Count() > 0 {
				e.Ancestors = ancestors
			}
		} else if child.Voided.Count() > 0 {
			e.VoidSeal = &seal
		}
	}
	return e
}

// verifySeals checks the signatures of e, and the parent IDs of e.Ancestors.
func (e *evidence) verifySeals(committee *protocol.Committee) error {
	if err := committee.Signatures().VerifySeal(&e.Seal); err != nil || e.VoidSeal == nil {
		return err
	}
	child := &e.VoidSeal.Header
	for index := range e.Ancestors {
		if id := e.Ancestors[index].ComputeID(); id != child.Parent {
			return fmt.Errorf("%w parent of the result at height %d: ID %s, expected %s", protocol.ErrInvalid, child.Height, id, child.Parent)
		}
		child = &e.Ancestors[index]
	}
	return committee.Signatures().VerifySeal(e.VoidSeal)
}

func isSameEvidence(a, b evidence) bool { return slices.Equal(wire.Encode(&a), wire.Encode(&b)) }

// evidenceList holds one element for each ledger that has written to a witness, the latest first.
type evidenceList []evidence

// maxLedgers bounds an evidenceList.
const maxLedgers = 4

func (l *evidenceList) Code(c *wire.Codec) { wire.List(c, (*[]evidence)(l), maxLedgers) }

// verifySeals checks the elements of l that are not in verified.
func (l evidenceList) verifySeals(committee *protocol.Committee, verified evidenceList) error {
	for _, e := range l {
		if slices.ContainsFunc(verified, func(known evidence) bool { return isSameEvidence(e, known) }) {
			continue
		}
		if err := e.verifySeals(committee); err != nil {
			return err
		}
	}
	return nil
}

func (l evidenceList) isEqual(other evidenceList) bool {
	return slices.EqualFunc(l, other, isSameEvidence)
}

// countLater returns the number of leading elements that header does not follow. It compares times before heights, so that a
// running ledger's seal precedes a stopped clone's.
func (l evidenceList) countLater(header *protocol.ResultHeader) (count int) {
	for _, e := range l {
		if other := &e.Seal.Header; header.TimeMs > other.TimeMs || header.TimeMs == other.TimeMs && header.Height > other.Height {
			break
		}
		count++
	}
	return count
}

// insertEvidence returns a copy of l with added, and without the earliest element above maxLedgers.
func (l evidenceList) insertEvidence(added evidence) evidenceList {
	l = slices.Insert(slices.Clone(l), l.countLater(&added.Seal.Header), added)
	return l[:min(len(l), maxLedgers)]
}
