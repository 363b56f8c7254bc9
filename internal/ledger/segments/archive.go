// Package segments is the format of the external archive: immutable objects of sealed blocks and of
// their index, in a store that nobody trusts.
//
// Segment n holds a fixed number H of heights, from n*H+1. All objects of a chain are below
// GENESIS_HASH/v1-H/:
//
//	blocks/GROUP/N          the blocks of segment N, in compressed pages
//	blocks/GROUP/N-ID       the same, with the ID of its last result, if a clone of the network has taken the plain name
//	index-0/GROUP/N         the hashed keys of segment N, each with its locations
//	index-L/GROUP/N         one of the 16^L shards, by hash, of 16^L segments: which sixteenths have each hash
//	supplement-L/GROUP/N    the same as index-L, for further keys
//
// A reader checks blocks against its own chain. An index has no seal, but its bytes depend only on the
// blocks, so a reader computes it once and keeps its Digest.
package segments

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/objectstore"
)

const (
	// DefaultHeightCount is the number of heights in a segment: 51 s at the default block interval.
	DefaultHeightCount = 1024
	// maxNumber exceeds the number of every object, and groupSize is the number of objects in a directory.
	maxNumber = 1e12
	groupSize = 1000
	// A table of contents takes at most about 100 kB, and a page of blocks usually below 1 MB.
	objectGenerationSize = 128
	pageGenerationSize   = 8
)

var (
	// ErrUnavailable reports that the store does not answer.
	ErrUnavailable = errors.New("the archive is unavailable")
	// ErrDamaged reports an object that is missing, truncated, altered or unreadable.
	ErrDamaged = errors.New("the archive is damaged")
)

// Archive reads and writes the objects of one chain. It is safe for concurrent use, and its calls block.
type Archive struct {
	// Variant has the segments under their plain names.
	Variant
	store       objectstore.Store
	root        string
	heightCount uint64
	objects     *cache.Generational[string, func() (*object, error)]
	pages       *cache.Generational[Digest, func() ([][]byte, error)]
	// outage holds the error of the latest Probe, if it failed, or of a later read that timed out. Reads return it at once,
	// so that clients do not each wait for a timeout.
	outage atomic.Pointer[error]
	// hasFailedRead is true if a read or listing has failed since the latest Probe began.
	hasFailedRead atomic.Bool
	// isReadTestFresh is true if isEveryReadFailing has written its object since it last read it.
	isReadTestFresh atomic.Bool
	// lastReadName is the name of the object of the latest successful read, or nil.
	lastReadName atomic.Pointer[string]
}

// New returns the archive of the chain with genesisHash in store, with heightCount heights per segment.
func New(store objectstore.Store, genesisHash protocol.Hash, heightCount uint64) *Archive {
	a := &Archive{
		store: store, root: fmt.Sprintf("%x/v%d-%d", genesisHash[:], formatVersion, heightCount), heightCount: heightCount,
		objects: cache.NewGenerational[string, func() (*object, error)](objectGenerationSize),
		pages:   cache.NewGenerational[Digest, func() ([][]byte, error)](pageGenerationSize),
	}
	a.Variant = Variant{archive: a}
	return a
}

// FindSegment returns the number of the segment that holds height, which must be positive.
func (a *Archive) FindSegment(height uint64) uint64 { return (height - 1) / a.heightCount }

// GetHeights returns the heights of the segment with number.
func (a *Archive) GetHeights(number uint64) heights.Range {
	return heights.Range{First: number*a.heightCount + 1, Last: (number + 1) * a.heightCount}
}

// TrimToGroups returns the heights of the groups of level that are wholly in set. Those of level 0 are segments.
func (a *Archive) TrimToGroups(set heights.Set, level int) (trimmed heights.Set) {
	size := a.heightCount * getGroupSize(level)
	for _, r := range set {
		trimmed = trimmed.AddRange(heights.Range{First: (r.First+size-2)/size*size + 1, Last: r.Last / size * size})
	}
	return trimmed
}

func (a *Archive) makeName(kind string, number uint64) string {
	return fmt.Sprintf("%s/%s/%09d/%012d", a.root, kind, number/groupSize, number)
}

// ListHeights returns the heights of the segments that exist under their plain names, without checking their content.
func (a *Archive) ListHeights() (heights.Set, error) { return a.listKind(blocksKind, nil) }

// ListWithVariants is ListHeights, but also counts the Variant that getVariant returns for the number of a segment.
func (a *Archive) ListWithVariants(getVariant func(number uint64) Variant) (heights.Set, error) {
	return a.listKind(blocksKind, func(number uint64) string { return getVariant(number).makeName(number) })
}

// listKind returns the heights of the objects with a plain name, or with that of getOtherName, which may be nil.
func (a *Archive) listKind(kind string, getOtherName func(number uint64) string) (listed heights.Set, err error) {
	err = a.store.ListObjects(a.root+"/"+kind, func(name string) {
		digits, _, _ := strings.Cut(path.Base(name), "-")
		number, err := strconv.ParseUint(digits, 10, 64)
		if err == nil && number < maxNumber && (name == a.makeName(kind, number) || getOtherName != nil && name == getOtherName(number)) {
			listed = listed.AddRange(a.GetHeights(number))
		}
	})
	if err != nil {
		return nil, a.reportFailedRead(a.root, err)
	}
	return listed, nil
}

// NeedsProbe reports whether a read has failed, or the store is unavailable.
func (a *Archive) NeedsProbe() bool { return a.hasFailedRead.Load() || a.CheckAvailable() != nil }

// Probe decides whether the store is available, by reading an object that never exists. A read that fails for one
// object therefore disables no other.
func (a *Archive) Probe() error {
	a.hasFailedRead.Store(false)
	_, err := a.store.ReadSuffix(a.root+"/probe", 1)
	if err == nil || errors.Is(err, objectstore.ErrNotFound) {
		a.outage.Store(nil)
		return nil
	}
	err = newOutageError(a.root, err)
	a.outage.Store(&err)
	return err
}

// isEveryReadFailing reports whether the store fails to read a small object that exists. Probe cannot tell, because a
// bucket that denies every read still shows that an object is absent. The object may be unreadable itself, so it is written
// again, but only once during a failure, because a bucket may keep every version.
func (a *Archive) isEveryReadFailing(failedNumber uint64) bool {
	name := a.root + "/read-test"
	_, err := a.store.ReadSuffix(name, 1)
	if errors.Is(err, objectstore.ErrNotFound) || err != nil && !a.isReadTestFresh.Load() {
		writeByte := func(writer io.Writer) error {
			_, err := writer.Write([]byte{0})
			return err
		}
		// In a store that cannot be written, the last object that was read or a segment beside the failed one must serve instead.
		if a.store.WriteObject(name, writeByte) != nil {
			lastName := a.lastReadName.Load()
			return !a.isReadable(a.makeName(blocksKind, failedNumber^1)) && (lastName == nil || !a.isReadable(*lastName))
		}
		_, err = a.store.ReadSuffix(name, 1)
	}
	a.isReadTestFresh.Store(err != nil)
	return err != nil
}

func (a *Archive) isReadable(name string) bool {
	_, err := a.store.ReadSuffix(name, 1)
	return err == nil
}

// CheckAvailable returns the error that reads return until the next successful Probe, or nil.
func (a *Archive) CheckAvailable() error {
	if err := a.outage.Load(); err != nil {
		return *err
	}
	return nil
}

func (a *Archive) reportFailedRead(name string, cause error) error {
	a.hasFailedRead.Store(true)
	err := newOutageError(name, cause)
	if errors.Is(cause, context.DeadlineExceeded) {
		a.outage.Store(&err)
	}
	return err
}

func newOutageError(name string, cause error) error {
	return fmt.Errorf("%w: read %s: %w", ErrUnavailable, name, cause)
}

// DamageError describes a damaged object.
type DamageError struct {
	// Finding wraps ErrDamaged. It names the object and its damage, but not the location of the archive.
	Finding error
	// storeText is the store's own error, which may name that location.
	storeText string
}

func (e *DamageError) Error() string { return e.Finding.Error() + e.storeText }
func (e *DamageError) Unwrap() error { return e.Finding }

func newUnreadableError(name string, storeErr error) error {
	return &DamageError{Finding: newDamageError(name, errors.New("it is unreadable")), storeText: ": " + storeErr.Error()}
}

func newDamageError(name string, cause error) error {
	return &DamageError{Finding: fmt.Errorf("%w: %s: %w", ErrDamaged, name, cause)}
}

// readStore calls read, which reads the object with name, and classifies its error.
func (a *Archive) readStore(name string, read func() ([]byte, error)) ([]byte, error) {
	if err := a.CheckAvailable(); err != nil {
		return nil, err
	}
	data, err := read()
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, newDamageError(name, err)
	} else if err != nil {
		return nil, a.reportFailedRead(name, err)
	}
	a.lastReadName.Store(&name)
	return data, nil
}
