package segments

import (
	"cmp"
	"errors"
	"fmt"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/wire"
)

const (
	blocksKind = "blocks"
	// blockPageBytes is the size, before compression, at which a page of blocks ends.
	blockPageBytes = 512 << 10
	// MaxCachedBlockBytes is the size above which a block stays in no cache, because those count entries.
	MaxCachedBlockBytes = 16 << 20
	// maxReplacements bounds the versions of a segment that one check follows.
	maxReplacements = 8
	// maxReadAttempts is the number of failed reads, each followed by a successful Probe, that make a segment damaged.
	maxReadAttempts = 3
)

// The options are constant, so the constructors cannot fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(uint64(maxPageBytes)))
		return decoder
	})
)

// Variant reads and writes the segments whose names have one suffix.
type Variant struct {
	archive *Archive
	suffix  string
}

// GetVariant returns the Variant of the segment whose last result has lastResultID. No other ledger writes that name.
func (a *Archive) GetVariant(lastResultID protocol.Hash) Variant {
	return Variant{archive: a, suffix: "-" + lastResultID.String()}
}

func (v Variant) makeName(number uint64) string {
	return v.archive.makeName(blocksKind, number) + v.suffix
}

// GetSegmentName returns the name of the object that holds the block at height.
func (v Variant) GetSegmentName(height uint64) string {
	return v.makeName(v.archive.FindSegment(height))
}

// BlockCheck returns an error unless data encodes the sealed block at height. It may keep data.
type BlockCheck func(height uint64, data []byte) error

func (a *Archive) makeBlocksCoder(blocks *[][]byte) wire.Coder {
	return wire.Func(func(c *wire.Codec) {
		wire.ListFunc(c, blocks, int(a.heightCount), func(c *wire.Codec, data *[]byte) { c.Bytes(data, maxPageBytes) })
	})
}

func (a *Archive) decodeBlocks(name string, compressed []byte) (blocks [][]byte, err error) {
	data, err := getDecoder().DecodeAll(compressed, nil)
	if err == nil {
		err = wire.Decode(data, a.makeBlocksCoder(&blocks))
	}
	if err != nil {
		return nil, newDamageError(name, fmt.Errorf("a page is altered: %w", err))
	}
	return blocks, nil
}

// WriteSegment stores the encoded blocks that getBlock returns as a segment, and reads it back. The
// error wraps ErrDamaged if that differs, as it does if another node has just stored its own version.
func (v Variant) WriteSegment(number uint64, getBlock func(height uint64) ([]byte, error)) error {
	a := v.archive
	span := a.GetHeights(number)
	return a.writeObject(v.makeName(number), func(addPage func(uint64, []byte) error) error {
		for height := span.First; height <= span.Last; {
			var blocks [][]byte
			for byteCount := 0; height <= span.Last && byteCount < blockPageBytes; height++ {
				data, err := getBlock(height)
				if err != nil {
					return err
				}
				blocks, byteCount = append(blocks, data), byteCount+len(data)
			}
			if err := addPage(height-uint64(len(blocks)), getEncoder().EncodeAll(wire.Encode(a.makeBlocksCoder(&blocks)), nil)); err != nil {
				return err
			}
		}
		return nil
	})
}

func checkBlock(name string, height uint64, data []byte, check BlockCheck) error {
	if err := check(height, data); err != nil {
		return newDamageError(name, fmt.Errorf("block %d is altered: %w", height, err))
	}
	return nil
}

func newAbsenceError(name string, height uint64) error {
	return newDamageError(name, fmt.Errorf("it is altered: it lacks block %d", height))
}

// CheckSegment reads all of a segment, past every cache, and passes each block to check in order. If it
// succeeds, ReadBlock finds each of those blocks. A segment is damaged too if its reads keep failing while others succeed.
func (v Variant) CheckSegment(number uint64, check BlockCheck) (err error) {
	a, name := v.archive, v.makeName(number)
	// The cached table may be that of a replaced segment, whose pages are cached too.
	defer a.objects.Remove(name)
	for range maxReadAttempts {
		if err = a.checkLatestVersion(name, number, check); !errors.Is(err, ErrUnavailable) || a.Probe() != nil || a.isEveryReadFailing(number) {
			return err
		}
	}
	return newUnreadableError(name, err)
}

// checkLatestVersion starts again if the segment is replaced meanwhile.
func (a *Archive) checkLatestVersion(name string, number uint64, check BlockCheck) (err error) {
	var checked Digest
	for range maxReplacements {
		o, loadErr := a.loadObject(name)
		if loadErr != nil || o.digest == checked {
			return cmp.Or(loadErr, err)
		}
		if checked, err = o.digest, a.checkBlocks(o, a.GetHeights(number), check); !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return err
}

func (a *Archive) checkBlocks(o *object, span heights.Range, check BlockCheck) error {
	height := span.First
	err := a.scanPages(o.name, o.pages, func(p *page, data []byte) error {
		blocks, err := a.decodeBlocks(o.name, data)
		if err == nil && (p.firstKey != height || len(blocks) == 0 || height+uint64(len(blocks)) > span.Last+1) {
			err = newAbsenceError(o.name, height)
		}
		for ; err == nil && len(blocks) > 0; height, blocks = height+1, blocks[1:] {
			err = checkBlock(o.name, height, blocks[0], check)
		}
		return err
	})
	if err == nil && height <= span.Last {
		return newAbsenceError(o.name, height)
	}
	return err
}

// ReadBlock passes the block at height to check.
func (v Variant) ReadBlock(height uint64, check BlockCheck) error {
	a := v.archive
	return a.useObject(v.GetSegmentName(height), func(o *object) error {
		index := sort.Search(len(o.pages), func(index int) bool { return o.pages[index].firstKey > height }) - 1
		if index < 0 {
			return newAbsenceError(o.name, height)
		}
		blocks, err := cache.LoadValue(a.pages, o.pages[index].digest, func() (blocks [][]byte, err error) {
			err = a.scanPages(o.name, o.pages[index:index+1], func(_ *page, data []byte) (err error) {
				blocks, err = a.decodeBlocks(o.name, data)
				return err
			})
			return blocks, err
		})
		if err != nil {
			return err
		}
		// Only the last block of a page can be large.
		if len(blocks) > 0 && len(blocks[len(blocks)-1]) > MaxCachedBlockBytes {
			a.pages.Remove(o.pages[index].digest)
		}
		if offset := height - o.pages[index].firstKey; offset < uint64(len(blocks)) {
			return checkBlock(o.name, height, blocks[offset], check)
		}
		return newAbsenceError(o.name, height)
	})
}
