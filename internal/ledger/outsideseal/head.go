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
	// segmentSeal is the last seal of the last segment, once a read without a head has found one.
	segmentSeal *protocol.Seal
}

func addHeadVersion(seal *protocol.Seal) wire.Coder { return wire.AddVersion("archive head", 1, seal) }

// isSameSeal reports whether a and b are both nil or equal.
func isSameSeal(a, b *protocol.Seal) bool {
	return a == b || a != nil && b != nil && a.Signature == b.Signature && a.Header.ComputeID() == b.Header.ComputeID()
}

// readLatestSeal returns the verified seal of the head or, without one, of the last segment. It returns nil if there is neither.
// A damaged object counts as absent, because whoever can alter it can also delete it.
func (k *headKeeper) readLatestSeal() (*protocol.Seal, error) {
	data, err := k.archive.ReadHead(maxSealBytes)
	if err != nil {
		return nil, err
	}
	seal := &protocol.Seal{}
	if wire.Decode(data, addHeadVersion(seal)) == nil && (isSameSeal(seal, k.head) || k.committee.VerifySeal(seal) == nil) {
		k.head = seal
		return seal, nil
	}
	if k.head = nil; k.segmentSeal == nil {
		err = k.readSegmentSeal()
	}
	return k.segmentSeal, err
}

func (k *headKeeper) readSegmentSeal() error {
	if err := k.archive.Probe(); err != nil {
		return err
	}
	listed, err := k.archive.ListHeights()
	if err != nil || len(listed) == 0 {
		return err
	}
	err = k.archive.ReadBlock(listed[len(listed)-1].Last, func(_ uint64, data []byte) error {
		var block protocol.SealedBlock
		if err := wire.Decode(data, &block); err != nil {
			return err
		}
		seal := block.Record.GetSeal()
		if err := k.committee.VerifySeal(&seal); err != nil {
			return err
		}
		k.segmentSeal = &seal
		return nil
	})
	if errors.Is(err, segments.ErrDamaged) {
		return nil
	}
	return err
}

// raiseHead follows a successful readLatestSeal, and stores own, which may be nil, if the archive has no later seal. A restored
// node therefore erases no evidence. It compares times and not heights, so that a running ledger replaces a stopped clone's seal.
func (k *headKeeper) raiseHead(own *protocol.Seal) error {
	latest := k.head
	if latest == nil {
		latest = k.segmentSeal
	}
	if own != nil && (latest == nil || own.Header.TimeMs > latest.Header.TimeMs) {
		latest = own
	}
	if latest == k.head {
		return nil
	}
	k.head = latest
	return k.archive.WriteHead(wire.Encode(addHeadVersion(latest)))
}
