package state

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

var (
	agedEntryCount = flag.Uint64("entries", 120_000_000, "number of entries in BenchmarkAgedState")
	cacheMebibytes = flag.Int64("cache-mib", 3072, "cache size in BenchmarkAgedState")
)

const (
	// An aged account has a nonce word and a purchase counter.
	agedAccountEntries = 3
	agedDropSupply     = 100_000
	blockTransactions  = 1250
)

func makeAgedEntry(index uint64, random *rand.Rand) Entry {
	key, length := makeKey(1, index/agedAccountEntries, byte(index%agedAccountEntries), 0), [...]int{40, 16, 8}[index%agedAccountEntries]
	if serial := index - *accountCount*agedAccountEntries; index >= *accountCount*agedAccountEntries {
		key, length = makeKey(2, serial/agedDropSupply, 2, serial%agedDropSupply), 8
	}
	value := binary.BigEndian.AppendUint64(make([]byte, length-8, length), random.Uint64())
	return Entry{key, Leaf{Value: value, Height: random.Uint64N(1 << 28)}}
}

func emitAgedSections(emit func(Section) bool) error {
	for start := uint64(0); start < *agedEntryCount; start += SectionEntries {
		emit(func(add func(Entry)) error {
			for index, random := start, rand.New(rand.NewPCG(start, 0)); index < min(start+SectionEntries, *agedEntryCount); index++ {
				add(makeAgedEntry(index, random))
			}
			return nil
		})
	}
	return nil
}

// drawAgedBlock returns the writes of purchases by uniformly random accounts: of the next items, or with
// isResale of uniformly random old items from their random owners.
func drawAgedBlock(random *rand.Rand, blockIndex uint64, isResale bool) (step Step) {
	for offset := range uint64(blockTransactions) {
		buyer, firstItem := random.Uint64N(*accountCount)*agedAccountEntries, *accountCount*agedAccountEntries
		indexes := [...]uint64{buyer, buyer + 1, buyer + 2, *agedEntryCount + blockIndex*blockTransactions + offset}
		if isResale {
			indexes[2], indexes[3] = random.Uint64N(*accountCount)*agedAccountEntries, firstItem+random.Uint64N(*agedEntryCount-firstItem)
		}
		for _, index := range indexes {
			step.Writes = append(step.Writes, makeAgedEntry(index, random))
		}
	}
	slices.SortFunc(step.Writes, func(a, b Entry) int { return CompareKeys(a.Key, b.Key) })
	step.Writes = slices.CompactFunc(step.Writes, func(a, b Entry) bool { return a.Key == b.Key })
	step.Keys = listKeys(step.Writes)
	return step
}

// BenchmarkAgedState applies one block per iteration to a state on disk, with a sweep every 64 blocks. Its
// figures include Pebble's compactions and the drawing of the blocks, and need Linux.
func BenchmarkAgedState(b *testing.B) {
	for _, workload := range []string{"drop", "resale"} {
		b.Run(workload, func(b *testing.B) {
			pages, err := pebblestore.Open(b.TempDir(), storage.Pages, slog.Default(), nil)
			require.NoError(b, err)
			defer pages.Close()
			database := importDatabase(b, pages, emitAgedSections, *cacheMebibytes<<20)
			for database.Preload() {
			}
			random, blockCount, before := rand.New(rand.NewPCG(1, 2)), uint64(0), readTotals(b, database)
			b.Logf("the import took %s and wrote %.0f MB", b.Elapsed(), before["disk-write-B"]/1e6)
			for ; b.Loop(); blockCount++ {
				step := drawAgedBlock(random, blockCount, workload == "resale")
				database.Prefetch(step.Keys)
				database.Write(func(trie *Trie) { trie.ApplySteps([]Step{step}, func(int, []byte) {}) })
				for isFinished := blockCount%64 != 63; !isFinished; {
					var changes *Changes
					database.Read(func(*Trie) { changes, isFinished = database.CaptureNext(MaxCapturePages) })
					require.NoError(b, database.WriteChanges([]*Changes{changes}, &storage.Batch{}))
				}
				database.Evict()
			}
			for unit, total := range readTotals(b, database) {
				b.ReportMetric((total-before[unit])/float64(blockCount*blockTransactions), unit+"/tx")
			}
		})
	}
}

func readTotals(b *testing.B, database *Database) map[string]float64 {
	process, err := procfs.Self()
	require.NoError(b, err)
	transfers, err := process.IO()
	require.NoError(b, err)
	status, err := process.Stat()
	require.NoError(b, err)
	statistics := database.GetStatistics()
	return map[string]float64{
		"cpu-µs": status.CPUTime() * 1e6, "read-calls": float64(transfers.SyscR), "disk-write-B": float64(transfers.WChar),
		"page-reads": float64(statistics.PageReads), "blocking-reads": float64(statistics.BlockingReads), "page-write-B": float64(statistics.WrittenBytes),
	}
}
