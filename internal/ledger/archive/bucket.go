package archive

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/wire"
)

// blockGenerationSize bounds the verified blocks in memory, each usually below 1 MB.
const blockGenerationSize = 16

// ErrForked reports a segment of a network that was cloned from this one, or from which this one was restored.
var ErrForked = errors.New("it has a valid seal of another result, so another ledger with this genesis has used the archive")

// errUnproven refuses a valid block, which may still be that of a fork.
var errUnproven = fmt.Errorf("%w: %w", segments.ErrUnavailable, ancestry.ErrUnproven)

// Bucket moves blocks between the local store and the external archive, and proves all that it
// reads there against the node's own chain. It is safe for concurrent use, and its calls block.
type Bucket struct {
	*segments.Archive
	local     *blockstore.Store
	ancestry  *ancestry.Store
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

// NewBucket returns the Bucket of external, for a node with the blocks in local and the chain in results.
func NewBucket(external *segments.Archive, local *blockstore.Store, results *ancestry.Store) *Bucket {
	return &Bucket{
		Archive: external, local: local, ancestry: results,
		blocks: cache.NewGenerational[uint64, func() (*blockstore.Sealed, error)](blockGenerationSize),
	}
}

// decodeBlock returns the block at height that data encodes, unless that is known to be of another chain.
func (b *Bucket) decodeBlock(height uint64, data []byte) (*protocol.SealedBlock, error) {
	var block protocol.SealedBlock
	if err := wire.Decode(data, &block); err != nil {
		return nil, err
	}
	if err := block.CheckHead(height); err != nil {
		return nil, err
	}
	seal := block.Record.GetSeal()
	err := b.ancestry.CheckResult(&seal.Header)
	switch {
	case errors.Is(err, ancestry.ErrUnproven):
		err = nil
	// The evidence is ignored, because a fork may have other members.
	case err != nil && b.committee.Load().Signatures().VerifySeal(&seal) == nil:
		err = ErrForked
	}
	return &block, err
}

func (b *Bucket) verifyEncoding(height uint64, data []byte) (*blockstore.Sealed, error) {
	block, err := b.decodeBlock(height, data)
	if err != nil {
		return nil, err
	}
	if err := b.committee.Load().Signatures().VerifyRecord(&block.Record); err != nil {
		return nil, err
	}
	checked, err := block.CheckEffects()
	return &blockstore.Sealed{Block: block, Checked: checked}, err
}

// getOwnVariant returns the variant of the segment with number that only this ledger writes, or the plain one while the
// segment's last height is not proven.
func (b *Bucket) getOwnVariant(number uint64) segments.Variant {
	lastResultID, err := b.ancestry.GetResultID(b.GetHeights(number).Last)
	if err != nil {
		return b.Variant
	}
	return b.GetVariant(lastResultID)
}

// useSegment calls use with the plain variant of the segment with number and, if that is damaged, with the own one.
func (b *Bucket) useSegment(number uint64, use func(segments.Variant) error) error {
	err := use(b.Variant)
	if !errors.Is(err, segments.ErrDamaged) {
		return err
	}
	if own := b.getOwnVariant(number); own != b.Variant {
		if ownErr := use(own); !errors.Is(ownErr, objectstore.ErrNotFound) {
			return ownErr
		}
	}
	return err
}

// readBlock passes the block at height to check, and reports damage and failures to the archiver. It returns errUnproven for
// an intact block at a height that was not proven before.
func (b *Bucket) readBlock(height uint64, check segments.BlockCheck) error {
	wasAvailable, wasProven := b.CheckAvailable() == nil, b.ancestry.ListProven().ContainsRange(heights.Range{First: height, Last: height})
	err := b.useSegment(b.FindSegment(height), func(variant segments.Variant) error { return variant.ReadBlock(height, check) })
	switch {
	case errors.Is(err, segments.ErrDamaged):
		b.damage.CompareAndSwap(nil, &segmentDamage{b.FindSegment(height), err})
	case err != nil && wasAvailable:
		b.failedHeight.Store(height)
	case err == nil && !wasProven:
		return errUnproven
	}
	return err
}

// readVerified returns the verified block of this chain at height, and its size.
func (b *Bucket) readVerified(height uint64) (sealed *blockstore.Sealed, blockBytes int, err error) {
	err = b.readBlock(height, func(_ uint64, data []byte) (err error) {
		blockBytes = len(data)
		sealed, err = b.verifyEncoding(height, data)
		return err
	})
	return sealed, blockBytes, err
}

// LoadBlock returns the verified block of this chain at height, which is read-only.
func (b *Bucket) LoadBlock(height uint64) (*blockstore.Sealed, error) {
	var blockBytes int
	sealed, err := cache.LoadValue(b.blocks, height, func() (sealed *blockstore.Sealed, err error) {
		sealed, blockBytes, err = b.readVerified(height)
		return sealed, err
	})
	if blockBytes > segments.MaxCachedBlockBytes {
		b.blocks.Remove(height)
	}
	return sealed, err
}

// ReadUnverified returns the block of this chain at height and its size, for a peer that verifies its signatures and its
// Effects. It has all of those.
func (b *Bucket) ReadUnverified(height uint64) (block *protocol.SealedBlock, blockBytes int, err error) {
	err = b.readBlock(height, func(_ uint64, data []byte) (err error) {
		blockBytes = len(data)
		block, err = b.decodeBlock(height, data)
		if err == nil && len(block.Effects) != len(block.Record.Approved.Result.Chunks) {
			return errors.New("it lacks the effects of a chunk")
		}
		return err
	})
	return block, blockBytes, err
}

// ReadHeader returns the result header of height, which must be proven.
func (b *Bucket) ReadHeader(height uint64) (*protocol.ResultHeader, error) {
	block, _, err := b.ReadUnverified(height)
	if err != nil {
		return nil, err
	}
	return &block.Record.Approved.Result.Header, nil
}

func (b *Bucket) encodeLocal(height uint64) ([]byte, error) {
	sealed, err := b.local.GetCheckedBlock(height)
	if err != nil {
		return nil, err
	}
	return wire.Encode(sealed.Block), nil
}

// verifyBlock is a segments.BlockCheck. A block that differs from the local one needs its signatures verified, because
// another node may have stored other evidence.
func (b *Bucket) verifyBlock(height uint64, data []byte) error {
	if local, err := b.encodeLocal(height); err == nil && bytes.Equal(local, data) {
		return nil
	}
	_, err := b.verifyEncoding(height, data)
	return err
}

// verifySegment reads every block of a segment.
func (b *Bucket) verifySegment(number uint64) error {
	return b.useSegment(number, func(variant segments.Variant) error { return variant.CheckSegment(number, b.verifyBlock) })
}

// verifyCopy is verifySegment before the local blocks are deleted. Their headers must not depend on the archive either.
func (b *Bucket) verifyCopy(number uint64) error {
	if err := b.verifySegment(number); err != nil {
		return err
	}
	return b.ancestry.Sync()
}

// storeSegment writes a segment from the local blocks, which must be proven, unless another node has stored a valid one. If a
// fork has the plain name, it writes the own variant, because the other segment may be the last copy of that fork.
func (b *Bucket) storeSegment(number uint64) error {
	if err := b.verifySegment(number); !errors.Is(err, segments.ErrDamaged) {
		return err
	}
	target := b.Variant
	if err := b.CheckSegment(number, b.verifyBlock); errors.Is(err, ErrForked) {
		target = b.getOwnVariant(number)
	} else if !errors.Is(err, segments.ErrDamaged) {
		return err
	}
	if err := target.WriteSegment(number, b.encodeLocal); !errors.Is(err, segments.ErrDamaged) {
		return err
	}
	return b.verifySegment(number)
}
