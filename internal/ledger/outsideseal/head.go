package outsideseal

import (
	"errors"
	"slices"

	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// maxListBytes bounds the encoding of an evidenceList with a few further bytes.
const maxListBytes = maxLedgers*maxEvidenceBytes + 16

// headKeeper reads and writes the head of an archive. Its methods block, and run one at a time.
type headKeeper struct {
	archive   *segments.Archive
	committee *protocol.Committee
	// head is the content of the head at the last read or write, or empty if that was invalid.
	head evidenceList
	// lastSegment is that of the last block of the last segment, once a read has found one. Beside a head, a process looks only once.
	lastSegment     *evidence
	hasReadSegments bool
}

func addHeadVersion(head *evidenceList) wire.Coder { return wire.AddVersion("archive head", 2, head) }

// readSeals returns the verified content of the head, after the last segment's seal if that is later.
// A damaged object counts as absent, because whoever can alter it can also delete it.
func (k *headKeeper) readSeals() (evidenceList, error) {
	data, err := k.archive.ReadHead(maxListBytes)
	if err != nil {
		return nil, err
	}
	var head evidenceList
	if wire.Decode(data, addHeadVersion(&head)) != nil || head.verifySeals(k.committee, k.head) != nil {
		head = nil
	}
	if k.head = head; k.lastSegment == nil && (len(head) == 0 || !k.hasReadSegments) {
		err = k.readLastSegment()
		k.hasReadSegments = err == nil
	}
	return k.listSeals(), err
}

func (k *headKeeper) listSeals() evidenceList {
	if k.lastSegment != nil && k.head.countLater(&k.lastSegment.Seal.Header) == 0 {
		return k.head.insertEvidence(*k.lastSegment)
	}
	return k.head
}

// readLastSegment sets lastSegment, unless the segments end at or below the head. A listing is slow, so one read decides that.
func (k *headKeeper) readLastSegment() error {
	if err := k.archive.Probe(); err != nil {
		return err
	}
	if len(k.head) > 0 {
		next, err := k.readBlock(k.archive.GetHeights(k.archive.FindSegment(k.head[0].Seal.Header.Height + 1)).Last)
		if next == nil {
			return err
		}
	}
	listed, err := k.archive.ListHeights()
	if err != nil || len(listed) == 0 {
		return err
	}
	last, err := k.readBlock(listed[len(listed)-1].Last)
	if last == nil {
		return err
	}
	collected := collectEvidence(last, func(height uint64) (block *protocol.SealedBlock) {
		block, err = k.readBlock(height)
		return block
	})
	if err == nil {
		k.lastSegment = &collected
	}
	return err
}

// readBlock returns the block of height with a verified seal, or nil if its segment is missing or damaged.
func (k *headKeeper) readBlock(height uint64) (*protocol.SealedBlock, error) {
	var block protocol.SealedBlock
	switch err := k.archive.ReadBlock(height, func(_ uint64, data []byte) error {
		if err := wire.Decode(slices.Clone(data), &block); err != nil {
			return err
		}
		return k.committee.Signatures().VerifySeal(new(block.Record.GetSeal()))
	}); {
	case errors.Is(err, segments.ErrDamaged):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &block, nil
}

// raiseHead follows a successful readSeals. It stores the seal of ledger if that is the latest, or has ancestors in the head, which
// it replaces. It keeps every other seal, so neither a restored node nor a clone erases evidence.
func (k *headKeeper) raiseHead(ledger Ledger) error {
	seal, seals := ledger.GetSeal(), k.listSeals()
	kept := slices.DeleteFunc(slices.Clone(seals), func(e evidence) bool {
		if e.Seal.Header.Height >= seal.Header.Height {
			return false
		}
		id, err := ledger.GetResultID(e.Seal.Header.Height)
		return err == nil && id == e.Seal.Header.ComputeID()
	})
	if seal.Header.Height == 0 || len(kept) == len(seals) && seals.countLater(&seal.Header) > 0 {
		return nil
	}
	if !slices.ContainsFunc(kept, func(e evidence) bool { return e.Seal.Signature == seal.Signature }) {
		kept = kept.insertEvidence(readEvidence(ledger, seal))
	}
	k.head = kept
	return k.archive.WriteHead(wire.Encode(addHeadVersion(&kept)))
}
