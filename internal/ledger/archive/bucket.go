package archive

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/wire"
)

// blockGenerationSize bounds the verified blocks in memory, each usually below 1 MB.
const blockGenerationSize = 16

// ErrForked reports a segment of a network that was cloned from this one, or from which this one was restored.
var ErrForked = errors.New("it has a valid seal of another result, so another ledger with this genesis has used the archive")

// Bucket moves blocks between the local store and the external archive, and verifies all that it
// reads there. It is safe for concurrent use, and its calls block.
type Bucket struct {
	*segments.Archive
	local     *blockstore.Store
	links     *Links
	committee atomic.Pointer[protocol.Committee]
	blocks    *cache.Generational[uint64, func() (*blockstore.Sealed, error)]
	// damage holds the first damage that a read has found since the archiver last took it, or nil.
	damage atomic.Pointer[segmentDamage]
	// failedHeight is the height of the last read that got an error from an available store, or 0.
	failedHeight atomic.Uint64
}

// segmentDamage is an error that wraps segments.ErrDamaged, with the number of its segment.
type segmentDamage struct {
	number uint64
	err    error
}

// NewBucket returns the Bucket of external, for the block store of links.
func NewBucket(external *segments.Archive, links *Links) *Bucket {
	return &Bucket{
		Archive: external, local: links.store, links: links,
		blocks: cache.NewGenerational[uint64, func() (*blockstore.Sealed, error)](blockGenerationSize),
	}
}

func (b *Bucket) verifyEncoding(height uint64, data []byte) (*blockstore.Sealed, error) {
	var block protocol.SealedBlock
	if err := wire.Decode(data, &block); err != nil {
		return nil, err
	}
	err := blockstore.VerifyHead(b.committee.Load(), &block, height)
	if err != nil {
		return nil, err
	}
	checked, err := block.CheckEffects()
	return &blockstore.Sealed{Block: &block, Checked: checked}, err
}

// readBlock is ReadBlock, but also reports damage and failures to the archiver.
func (b *Bucket) readBlock(height uint64, check segments.BlockCheck) error {
	wasAvailable := b.CheckAvailable() == nil
	err := b.ReadBlock(height, check)
	if errors.Is(err, segments.ErrDamaged) {
		b.damage.CompareAndSwap(nil, &segmentDamage{b.FindSegment(height), err})
	} else if err != nil && wasAvailable {
		b.failedHeight.Store(height)
	}
	return err
}

// readLinkedBlock is readBlock, but returns errUnlinked for an intact block at a height that is not linked.
func (b *Bucket) readLinkedBlock(height uint64, check segments.BlockCheck) error {
	isLinked := b.links.linked.Load().ContainsRange(heights.Range{First: height, Last: height})
	if err := b.readBlock(height, check); err != nil || isLinked {
		return err
	}
	return errUnlinked
}

// readVerified returns the verified block at height, which may be that of a fork.
func (b *Bucket) readVerified(height uint64) (sealed *blockstore.Sealed, err error) {
	err = b.readBlock(height, func(_ uint64, data []byte) (err error) {
		sealed, err = b.verifyEncoding(height, data)
		return err
	})
	return sealed, err
}

// checkResult returns an error unless the block at height has the result with expectedID.
func (b *Bucket) checkResult(height uint64, expectedID protocol.Hash) error {
	return b.readBlock(height, func(_ uint64, data []byte) error {
		var block protocol.SealedBlock
		if err := wire.Decode(data, &block); err != nil || block.Record.Approved.Result.Header.ComputeID() == expectedID {
			return err
		}
		if b.isForked(height, expectedID, data) {
			return ErrForked
		}
		return errors.New("it has another result, without a valid seal")
	})
}

// LoadBlock returns the verified and linked block at height, which is read-only.
func (b *Bucket) LoadBlock(height uint64) (*blockstore.Sealed, error) {
	var blockBytes int
	sealed, err := cache.LoadValue(b.blocks, height, func() (sealed *blockstore.Sealed, err error) {
		err = b.readLinkedBlock(height, func(_ uint64, data []byte) (err error) {
			blockBytes = len(data)
			sealed, err = b.verifyEncoding(height, data)
			return err
		})
		return sealed, err
	})
	if blockBytes > segments.MaxCachedBlockBytes {
		b.blocks.Remove(height)
	}
	return sealed, err
}

// ReadUnverified returns the block at height and its size, for a peer that verifies it. It has all of its Effects.
func (b *Bucket) ReadUnverified(height uint64) (block *protocol.SealedBlock, blockBytes int, err error) {
	err = b.readLinkedBlock(height, func(_ uint64, data []byte) error {
		block, blockBytes = &protocol.SealedBlock{}, len(data)
		err := wire.Decode(data, block)
		if err == nil && len(block.Effects) != len(block.Record.Approved.Result.Chunks) {
			return errors.New("it lacks the effects of a chunk")
		}
		return err
	})
	return block, blockBytes, err
}

func (b *Bucket) encodeLocal(height uint64) ([]byte, error) {
	sealed, err := b.local.GetCheckedBlock(height)
	if err != nil {
		return nil, err
	}
	return wire.Encode(sealed.Block), nil
}

// verifySegment reads every block of a segment. One that differs from the local block needs its
// signatures verified, because another node may have stored other evidence.
func (b *Bucket) verifySegment(number uint64) error {
	return b.CheckSegment(number, func(height uint64, data []byte) error {
		local, err := b.local.GetCheckedBlock(height)
		if err == nil && bytes.Equal(wire.Encode(local.Block), data) {
			return nil
		}
		if err == nil && b.isForked(height, local.Block.Record.Approved.Result.Header.ComputeID(), data) {
			return ErrForked
		}
		_, err = b.verifyEncoding(height, data)
		return err
	})
}

// isForked reports whether data encodes a block with a valid seal of another result than expectedID at height. It ignores
// the evidence, because a fork may have other members.
func (b *Bucket) isForked(height uint64, expectedID protocol.Hash, data []byte) bool {
	var block protocol.SealedBlock
	if wire.Decode(data, &block) != nil {
		return false
	}
	seal := block.Record.GetSeal()
	return seal.Header.Height == height && seal.Header.ComputeID() != expectedID && b.committee.Load().VerifySeal(&seal) == nil
}

// storeSegment writes a segment from the local blocks, unless another node has stored a valid one. It keeps the segment
// of a fork too, which may be the last copy of that.
func (b *Bucket) storeSegment(number uint64) error {
	if err := b.verifySegment(number); !errors.Is(err, segments.ErrDamaged) || errors.Is(err, ErrForked) {
		return err
	}
	if err := b.WriteSegment(number, b.encodeLocal); !errors.Is(err, segments.ErrDamaged) {
		return err
	}
	return b.verifySegment(number)
}
