package outsideseal

import (
	"errors"

	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// headKeeper reads and writes the head of an archive. Its methods block, and run one at a time.
type headKeeper struct {
	archive   *segments.Archive
	committee *protocol.Committee
	// head is the content of the head at the last read or write, or nil if that was no valid seal.
	head *protocol.Seal
	// segmentSeal is the last seal of the last segment, once a read has found one. Beside a head, a process looks only once.
	segmentSeal     *protocol.Seal
	hasReadSegments bool
}

func addHeadVersion(seal *protocol.Seal) wire.Coder { return wire.AddVersion("archive head", 1, seal) }

// isSameSeal reports whether a and b are both nil or equal.
func isSameSeal(a, b *protocol.Seal) bool {
	return a == b || a != nil && b != nil && a.Signature == b.Signature && a.Header.ComputeID() == b.Header.ComputeID()
}

// selectLaterSeal returns b if its time is later than that of a, and otherwise a. Each may be nil. It compares times and not
// heights, so that a running ledger's seal replaces a stopped clone's.
func selectLaterSeal(a, b *protocol.Seal) *protocol.Seal {
	if b != nil && (a == nil || b.Header.TimeMs > a.Header.TimeMs) {
		return b
	}
	return a
}

// readLatestSeal returns the later of the verified seals of the head and of the last segment, or nil if there is neither.
// A damaged object counts as absent, because whoever can alter it can also delete it.
func (k *headKeeper) readLatestSeal() (*protocol.Seal, error) {
	data, err := k.archive.ReadHead(maxSealBytes)
	if err != nil {
		return nil, err
	}
	seal := &protocol.Seal{}
	if wire.Decode(data, addHeadVersion(seal)) != nil || !isSameSeal(seal, k.head) && k.committee.VerifySeal(seal) != nil {
		seal = nil
	}
	if k.head = seal; k.segmentSeal == nil && (seal == nil || !k.hasReadSegments) {
		err = k.readSegmentSeal()
		k.hasReadSegments = err == nil
	}
	return selectLaterSeal(k.head, k.segmentSeal), err
}

// readSegmentSeal sets segmentSeal, unless the segments end at or below the head. A listing is slow, so one read decides that.
func (k *headKeeper) readSegmentSeal() error {
	if err := k.archive.Probe(); err != nil {
		return err
	}
	if k.head != nil {
		next, err := k.readSeal(k.archive.GetHeights(k.archive.FindSegment(k.head.Header.Height + 1)).Last)
		if next == nil {
			return err
		}
	}
	listed, err := k.archive.ListHeights()
	if err == nil && len(listed) > 0 {
		k.segmentSeal, err = k.readSeal(listed[len(listed)-1].Last)
	}
	return err
}

// readSeal returns the verified seal of height, or nil if its segment is missing or damaged.
func (k *headKeeper) readSeal(height uint64) (*protocol.Seal, error) {
	var seal protocol.Seal
	switch err := k.archive.ReadBlock(height, func(_ uint64, data []byte) error {
		var block protocol.SealedBlock
		if err := wire.Decode(data, &block); err != nil {
			return err
		}
		seal = block.Record.GetSeal()
		return k.committee.VerifySeal(&seal)
	}); {
	case errors.Is(err, segments.ErrDamaged):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &seal, nil
}

// raiseHead follows a successful readLatestSeal, and stores own, which may be nil, if the archive has no later seal. A restored
// node therefore erases no evidence.
func (k *headKeeper) raiseHead(own *protocol.Seal) error {
	latest := selectLaterSeal(selectLaterSeal(k.head, k.segmentSeal), own)
	if latest == k.head {
		return nil
	}
	k.head = latest
	return k.archive.WriteHead(wire.Encode(addHeadVersion(latest)))
}
