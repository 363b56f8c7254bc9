package segments

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/remint/remint/internal/ledger/heights"
)

const (
	// LevelCount is the number of levels of the index. A group of the top one covers 1.7 years.
	LevelCount = 6
	levelBits  = 4
	fanout     = 1 << levelBits
	hashBits   = 48
	// pageEntryCount gives pages of about 50 kB.
	pageEntryCount = 8192
)

// Entry maps a hash from HashKey to a location in its segment or, above level 0, to the index of a
// child group that has the hash.
type Entry struct{ Hash, Value uint64 }

// IndexID names an index object. Each level has one object per segment. Level L divides the segments into
// groups of getGroupSize(L), and the objects of a group divide its hashes.
type IndexID struct {
	Level  int
	Number uint64
	// IsSupplement selects a second index of the same form. It holds the keys that the first, whose objects never
	// change, has no table for.
	IsSupplement bool
}

// getGroupSize returns the number of segments in a group of level.
func getGroupSize(level int) uint64 { return 1 << (level * levelBits) }

// HashKey returns the hash of key in table. Other keys may share it, so a reader checks each location.
func HashKey(table byte, key []byte) uint64 {
	var buffer [48]byte
	digest := sha256.Sum256(append(append(buffer[:0], table), key...))
	return binary.BigEndian.Uint64(digest[:]) >> (64 - hashBits)
}

// findIndex returns the object that has hash, in the group of level that starts at firstSegment.
func findIndex(level int, firstSegment, hash uint64, isSupplement bool) IndexID {
	return IndexID{level, firstSegment + hash>>(hashBits-level*levelBits), isSupplement}
}

func makeIndexKind(level int, isSupplement bool) string {
	if isSupplement {
		return fmt.Sprintf("supplement-%d", level)
	}
	return fmt.Sprintf("index-%d", level)
}

func (a *Archive) makeIndexName(id IndexID) string {
	return a.makeName(makeIndexKind(id.Level, id.IsSupplement), id.Number)
}

// ListIndexHeights returns the heights of the segments whose numbers have both index objects of level, without
// checking their content.
func (a *Archive) ListIndexHeights(level int) (heights.Set, error) {
	listed, err := a.listKind(makeIndexKind(level, false), nil)
	if err != nil {
		return nil, err
	}
	supplemented, err := a.listKind(makeIndexKind(level, true), nil)
	return listed.IntersectSet(supplemented), err
}

// Catalog returns the digest that its owner has computed for an index object, or nil.
type Catalog func(IndexID) (*Digest, error)

// StoreIndex makes the object of id hold entries, which it reorders, and returns its digest. It writes
// only if the stored object differs. Pages are not compressed, so every writer produces the same bytes.
func (a *Archive) StoreIndex(id IndexID, entries []Entry) (Digest, error) {
	slices.SortFunc(entries, func(a, b Entry) int {
		if a.Hash != b.Hash {
			return cmp.Compare(a.Hash, b.Hash)
		}
		return cmp.Compare(a.Value, b.Value)
	})
	entries = slices.Compact(entries)
	source := func(addPage func(uint64, []byte) error) error {
		var data []byte
		for pageEntries := range slices.Chunk(entries, pageEntryCount) {
			data = appendEntries(data[:0], pageEntries)
			if err := addPage(pageEntries[0].Hash, data); err != nil {
				return err
			}
		}
		return nil
	}
	digest, err := encodeObject(io.Discard, source)
	if err == nil {
		err = a.checkObject(a.makeIndexName(id), digest)
	}
	if errors.Is(err, ErrDamaged) {
		err = a.writeObject(a.makeIndexName(id), source)
	}
	return digest, err
}

// appendEntries encodes each entry as two varints: the distance from the previous hash, and the value.
func appendEntries(data []byte, entries []Entry) []byte {
	previous := entries[0].Hash
	for _, entry := range entries {
		data, previous = binary.AppendUvarint(binary.AppendUvarint(data, entry.Hash-previous), entry.Value), entry.Hash
	}
	return data
}

// readEntries returns the entries of the object of id with a hash from first to last. digest is nil for
// an object that is not verified.
func (a *Archive) readEntries(id IndexID, digest *Digest, first, last uint64) (entries []Entry, err error) {
	err = a.useObject(a.makeIndexName(id), func(o *object) error {
		if entries = nil; digest != nil {
			if err := o.checkDigest(*digest); err != nil {
				return err
			}
		}
		// The entries of one hash may start in the page before the first that starts with it.
		start := max(0, sort.Search(len(o.pages), func(index int) bool { return o.pages[index].firstKey >= first })-1)
		end := max(start, sort.Search(len(o.pages), func(index int) bool { return o.pages[index].firstKey > last }))
		if digest == nil {
			end = min(end, start+2)
		}
		return a.scanPages(o.name, o.pages[start:end], func(p *page, data []byte) error {
			for hash, count := p.firstKey, 0; len(data) > 0 && hash <= last; count++ {
				distance, distanceBytes := binary.Uvarint(data)
				value, valueBytes := binary.Uvarint(data[max(distanceBytes, 0):])
				if distanceBytes <= 0 || valueBytes <= 0 || count == pageEntryCount {
					return newDamageError(o.name, fmt.Errorf("the page at offset %d is altered: it has a malformed entry", p.offset))
				}
				if hash, data = hash+distance, data[distanceBytes+valueBytes:]; first <= hash && hash <= last {
					entries = append(entries, Entry{hash, value})
				}
			}
			return nil
		})
	})
	return entries, err
}

// MergeIndex is StoreIndex for an object above level 0, from its 16 children, which catalog must have.
func (a *Archive) MergeIndex(id IndexID, catalog Catalog) (Digest, error) {
	shard, shardBits := id.Number%getGroupSize(id.Level), hashBits-id.Level*levelBits
	first, last := shard<<shardBits, (shard+1)<<shardBits-1
	var merged []Entry
	for childIndex := range uint64(fanout) {
		child := findIndex(id.Level-1, id.Number-shard+childIndex*getGroupSize(id.Level-1), first, id.IsSupplement)
		digest, err := catalog(child)
		if err != nil || digest == nil {
			return Digest{}, cmp.Or(err, fmt.Errorf("the catalog lacks %s", a.makeIndexName(child)))
		}
		entries, err := a.readEntries(child, digest, first, last)
		if err != nil {
			return Digest{}, err
		}
		for _, entry := range slices.CompactFunc(entries, func(a, b Entry) bool { return a.Hash == b.Hash }) {
			merged = append(merged, Entry{entry.Hash, childIndex})
		}
	}
	return a.StoreIndex(id, merged)
}
