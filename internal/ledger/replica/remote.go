package replica

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/wire"
)

// remoteGenerationSize bounds the verified blocks in memory, each usually below 1 MB.
const remoteGenerationSize = 16

// errForked reports a segment of a network that was cloned from this one, or from which this one was restored.
var errForked = errors.New("it has a valid seal of another result, so another ledger with this genesis has used the archive")

// remoteBlocks moves blocks between the local store and the external archive, and verifies all that it
// reads there. It is safe for concurrent use, and its calls block.
type remoteBlocks struct {
	*segments.Archive
	local     archive
	linked    *atomic.Pointer[heights.Set]
	committee atomic.Pointer[protocol.Committee]
	blocks    *cache.Generational[uint64, func() (*Sealed, error)]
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

func newRemoteBlocks(external *segments.Archive, l *ledger) *remoteBlocks {
	return &remoteBlocks{
		Archive: external, local: l.archive, linked: &l.linked,
		blocks: cache.NewGenerational[uint64, func() (*Sealed, error)](remoteGenerationSize),
	}
}

func (r *remoteBlocks) verifyEncoding(height uint64, data []byte) (*Sealed, error) {
	var block protocol.SealedBlock
	if err := wire.Decode(data, &block); err != nil {
		return nil, err
	}
	err := verifyHead(r.committee.Load(), &block, height)
	if err != nil {
		return nil, err
	}
	checked, err := block.CheckEffects()
	return &Sealed{Block: &block, Checked: checked}, err
}

// readBlock is ReadBlock, but also reports damage and failures to the archiver.
func (r *remoteBlocks) readBlock(height uint64, check segments.BlockCheck) error {
	wasAvailable := r.CheckAvailable() == nil
	err := r.ReadBlock(height, check)
	if errors.Is(err, segments.ErrDamaged) {
		r.damage.CompareAndSwap(nil, &segmentDamage{r.FindSegment(height), err})
	} else if err != nil && wasAvailable {
		r.failedHeight.Store(height)
	}
	return err
}

// readLinkedBlock is readBlock, but returns errUnlinked for an intact block at a height that is not linked.
func (r *remoteBlocks) readLinkedBlock(height uint64, check segments.BlockCheck) error {
	isLinked := r.linked.Load().ContainsRange(heights.Range{First: height, Last: height})
	if err := r.readBlock(height, check); err != nil || isLinked {
		return err
	}
	return errUnlinked
}

// readVerified returns the verified block at height, which may be that of a fork.
func (r *remoteBlocks) readVerified(height uint64) (sealed *Sealed, err error) {
	err = r.readBlock(height, func(_ uint64, data []byte) (err error) {
		sealed, err = r.verifyEncoding(height, data)
		return err
	})
	return sealed, err
}

// checkResult returns an error unless the block at height has the result with expectedID.
func (r *remoteBlocks) checkResult(height uint64, expectedID protocol.Hash) error {
	return r.readBlock(height, func(_ uint64, data []byte) error {
		var block protocol.SealedBlock
		if err := wire.Decode(data, &block); err != nil || block.Record.Approved.Result.Header.ComputeID() == expectedID {
			return err
		}
		if r.isForked(height, expectedID, data) {
			return errForked
		}
		return errors.New("it has another result, without a valid seal")
	})
}

// loadBlock returns the verified and linked block at height, which is read-only.
func (r *remoteBlocks) loadBlock(height uint64) (*Sealed, error) {
	var blockBytes int
	sealed, err := cache.LoadValue(r.blocks, height, func() (sealed *Sealed, err error) {
		err = r.readLinkedBlock(height, func(_ uint64, data []byte) (err error) {
			blockBytes = len(data)
			sealed, err = r.verifyEncoding(height, data)
			return err
		})
		return sealed, err
	})
	if blockBytes > segments.MaxCachedBlockBytes {
		r.blocks.Remove(height)
	}
	return sealed, err
}

// readUnverified returns the block at height and its size, for a peer that verifies it. It has all of its Effects.
func (r *remoteBlocks) readUnverified(height uint64) (block *protocol.SealedBlock, blockBytes int, err error) {
	err = r.readLinkedBlock(height, func(_ uint64, data []byte) error {
		block, blockBytes = &protocol.SealedBlock{}, len(data)
		err := wire.Decode(data, block)
		if err == nil && len(block.Effects) != len(block.Record.Approved.Result.Chunks) {
			return errors.New("it lacks the effects of a chunk")
		}
		return err
	})
	return block, blockBytes, err
}

func (r *remoteBlocks) encodeLocal(height uint64) ([]byte, error) {
	sealed, err := r.local.getCheckedBlock(height)
	if err != nil {
		return nil, err
	}
	return wire.Encode(sealed.Block), nil
}

// verifySegment reads every block of a segment. One that differs from the local block needs its
// signatures verified, because another node may have stored other evidence.
func (r *remoteBlocks) verifySegment(number uint64) error {
	return r.CheckSegment(number, func(height uint64, data []byte) error {
		local, err := r.local.getCheckedBlock(height)
		if err == nil && bytes.Equal(wire.Encode(local.Block), data) {
			return nil
		}
		if err == nil && r.isForked(height, local.Block.Record.Approved.Result.Header.ComputeID(), data) {
			return errForked
		}
		_, err = r.verifyEncoding(height, data)
		return err
	})
}

// isForked reports whether data encodes a block with a valid seal of another result than expectedID at height. It ignores
// the evidence, because a fork may have other members.
func (r *remoteBlocks) isForked(height uint64, expectedID protocol.Hash, data []byte) bool {
	var block protocol.SealedBlock
	if wire.Decode(data, &block) != nil {
		return false
	}
	seal := block.Record.GetSeal()
	return seal.Header.Height == height && seal.Header.ComputeID() != expectedID && r.committee.Load().VerifySeal(&seal) == nil
}

// storeSegment writes a segment from the local blocks, unless another node has stored a valid one. It keeps the segment
// of a fork too, which may be the last copy of that.
func (r *remoteBlocks) storeSegment(number uint64) error {
	if err := r.verifySegment(number); !errors.Is(err, segments.ErrDamaged) || errors.Is(err, errForked) {
		return err
	}
	if err := r.WriteSegment(number, r.encodeLocal); !errors.Is(err, segments.ErrDamaged) {
		return err
	}
	return r.verifySegment(number)
}
