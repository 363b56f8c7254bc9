package availability

import (
	"cmp"
	"hash/maphash"
	"runtime"

	"github.com/remint/remint/internal/protocol"
)

const minOriginEntries = 4 * protocol.MaxBatchTransactions

// originTable keeps the origins of at least the latest trackedTransactions transactions, by their hash. It is far larger
// than the processor's cache. Unlike a map, it lets the cache misses of a batch overlap.
type originTable struct {
	seed              maphash.Seed
	current, previous originGeneration
}

// originGeneration is a hash table with open addressing. The length of entries is a power of two, at least twice count.
type originGeneration struct {
	entries []originEntry
	count   int
}

// originEntry is unused if origin is nil.
type originEntry struct {
	hash   uint64
	origin *origin
}

func newOriginTable() *originTable {
	t := &originTable{seed: maphash.MakeSeed()}
	t.current.entries, t.previous.entries = make([]originEntry, minOriginEntries), make([]originEntry, minOriginEntries)
	return t
}

func (g *originGeneration) getEntry(index uint64) *originEntry {
	return &g.entries[index&uint64(len(g.entries)-1)]
}

// findEntry returns the entry with hash, or the unused one that it would get.
func (g *originGeneration) findEntry(hash uint64) *originEntry {
	for index := hash; ; index++ {
		if entry := g.getEntry(index); entry.origin == nil || entry.hash == hash {
			return entry
		}
	}
}

// reserveEntry makes space for one more entry in the current generation.
func (t *originTable) reserveEntry() {
	switch full := t.current; {
	case full.count == trackedTransactions:
		t.current, t.previous = originGeneration{entries: make([]originEntry, len(full.entries))}, full
	case 2*full.count == len(full.entries):
		t.current.entries = make([]originEntry, 2*len(full.entries))
		for _, entry := range full.entries {
			if entry.origin != nil {
				*t.current.findEntry(entry.hash) = entry
			}
		}
	}
}

// findOrigins returns the origin of each of transactions. That of a new one is the element of created with its index.
func (t *originTable) findOrigins(transactions []protocol.RawTransaction, created []origin) []*origin {
	hashes, origins := make([]uint64, len(transactions)), make([]*origin, len(transactions))
	for index, transaction := range transactions {
		hashes[index] = maphash.Bytes(t.seed, transaction)
	}
	var sum uint64 // A load whose result stays live serves as a prefetch.
	for _, hash := range hashes {
		sum += t.current.getEntry(hash).hash + t.previous.getEntry(hash).hash
	}
	runtime.KeepAlive(sum)
	for index, hash := range hashes {
		t.reserveEntry()
		entry := t.current.findEntry(hash)
		if entry.origin == nil {
			*entry = originEntry{hash, cmp.Or(t.previous.findEntry(hash).origin, &created[index])}
			t.current.count++
		}
		origins[index] = entry.origin
	}
	return origins
}
