package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/long"
)

const (
	testStoreName     = "store"
	testDataDirectory = testStoreName + "/" + formatName
)

// openSmallStore opens a store that flushes every few batches of the workload, and compacts after two flushes.
func openSmallStore(files vfs.FS, maxManifestBytes int64) (*Pebble, error) {
	options, reporter := makeOptions(storage.Spool), &failureReporter{directory: testStoreName, logger: slog.New(slog.DiscardHandler)}
	options.MemTableSize, options.MaxManifestFileSize, options.L0CompactionThreshold = 128<<10, maxManifestBytes, 2
	options.FS, options.Logger, options.EventListener = markerSyncFS{files}, reporter, reporter.newEventListener()
	options.EnsureDefaults()
	db, err := openDatabase(testDataDirectory, options)
	return &Pebble{db: db, options: options, reporter: reporter}, err
}

// appendBatches continues the workload by batchCount synced batches.
func appendBatches(t *testing.T, store *Pebble, syncedCount *atomic.Uint64, batchCount int) {
	for range batchCount {
		require.NoError(t, errors.Join(store.Apply(makeWorkloadBatch(syncedCount.Load())), store.Sync()))
		syncedCount.Add(1)
	}
}

// ingestKey ingests a key outside the workload's table.
func ingestKey(t *testing.T, store *Pebble, index uint64) {
	var batch storage.Batch
	batch.Set(storage.MakeKey(0, index), nil)
	require.NoError(t, store.Ingest(&batch))
}

// cloneSafeFS holds mutex during the operations in which a MemFS deadlocks with a concurrent CrashClone.
type cloneSafeFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f cloneSafeFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.ReuseForWrite(oldName, newName, category)
}

func (f cloneSafeFS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldName, newName)
}

// recordCrashes runs a store on initial, and returns what a crash or a power loss leaves at each change of a file.
func recordCrashes(t *testing.T, initial disk, maxManifestBytes int64, random *rand.Rand, run func(*Pebble, *atomic.Uint64)) (crashes []disk) {
	// Pebble's background work draws from it too, so the caller must not share it.
	random = rand.New(rand.NewPCG(random.Uint64(), 0))
	var mutex sync.Mutex
	var syncedCount atomic.Uint64
	syncedCount.Store(initial.syncedCount)
	store, err := openSmallStore(vfs.WithLogging(cloneSafeFS{initial.files, &mutex}, func(format string, arguments ...any) {
		operation := fmt.Sprintf(format, arguments...)
		if strings.HasPrefix(operation, "read") || strings.HasPrefix(operation, "open") || strings.HasPrefix(operation, "sync-") {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		count := syncedCount.Load()
		crashes = append(crashes, disk{initial.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), count})
	}), maxManifestBytes)
	require.NoError(t, err)
	syncedCount.Store(checkWorkloadPrefix(t, store, initial.syncedCount))
	run(store, &syncedCount)
	require.NoError(t, store.Close())
	return crashes
}

// A manifest of at most 1 byte is replaced after every few edits.
func TestStoreOpensAfterACrashAtAnyFileOperation(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	for seed := range *seedCount {
		random, maxManifestBytes := rand.New(rand.NewPCG(seed, 0)), []int64{1, mebibyte}[seed%2]
		crashes := recordCrashes(t, disk{files: vfs.NewCrashableMem()}, maxManifestBytes, random, func(store *Pebble, count *atomic.Uint64) {
			for index := range uint64(3) {
				ingestKey(t, store, index)
				appendBatches(t, store, count, 12)
			}
			require.NoError(t, store.db.Compact(t.Context(), storage.MakeKey(0), storage.MakeKey(2), false))
		})
		for crashIndex, current := range crashes {
			// The next starts crash too, mostly within Open.
			t.Run(fmt.Sprintf("seed=%d crash=%d", seed, crashIndex), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, uint64(crashIndex)+1))
				for range 3 {
					next := recordCrashes(t, current, maxManifestBytes, random, func(store *Pebble, count *atomic.Uint64) {
						appendBatches(t, store, count, random.IntN(3))
					})
					current = next[random.IntN(len(next))]
				}
			})
		}
	}
}

func copyDisk(files *vfs.MemFS) *vfs.MemFS {
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func listFiles(t *testing.T, files vfs.FS) []string {
	names, err := files.List(testDataDirectory)
	require.NoError(t, err)
	return slices.Sorted(slices.Values(names))
}

// damageFile replaces the content of the file name by the result of damage, or removes the file if damage is nil.
func damageFile(t *testing.T, files vfs.FS, name string, damage func([]byte) []byte) {
	filePath := path.Join(testDataDirectory, name)
	file, err := files.Open(filePath)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close(), files.Remove(filePath)))
	if damage == nil {
		return
	}
	file, err = files.Create(filePath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	if len(content) > 0 {
		_, err = file.Write(damage(content))
	}
	require.NoError(t, errors.Join(err, file.Close()))
}

// listDamages returns the arguments of damageFile for the file name. Other tests change the content of tables and blob files.
func listDamages(name string) map[string]func([]byte) []byte {
	damages := map[string]func([]byte) []byte{"removed": nil}
	for _, percent := range []int{0, 10, 30, 50, 70, 90, 100} {
		if extension := path.Ext(name); percent > 0 && (extension == ".sst" || extension == blobExtension) {
			break
		}
		getOffset := func(content []byte) int { return (len(content) - 1) * percent / 100 }
		damages[fmt.Sprintf("truncated at %d%%", percent)] = func(content []byte) []byte { return content[:getOffset(content)] }
		if percent > 0 {
			damages[fmt.Sprintf("inverted at %d%%", percent)] = func(content []byte) []byte {
				content[getOffset(content)] ^= 1
				return content
			}
		}
	}
	return damages
}

// makeIntactDisks returns copies of a store at several ages, one of which has four unflushed logs.
func makeIntactDisks(t *testing.T) map[string]disk {
	files, disks := vfs.NewCrashableMem(), map[string]disk{}
	var syncedCount atomic.Uint64
	var flushLock sync.RWMutex
	openStore := func() *Pebble {
		store, err := openSmallStore(vfs.WithLogging(files, func(format string, arguments ...any) {
			if operation := fmt.Sprintf(format, arguments...); strings.HasPrefix(operation, "create") && strings.HasSuffix(operation, ".sst") {
				flushLock.RLock()
				defer flushLock.RUnlock()
			}
		}), mebibyte)
		require.NoError(t, err)
		return store
	}
	saveDisk := func(name string) { disks[name] = disk{copyDisk(files), syncedCount.Load()} }
	store := openStore()
	appendBatches(t, store, &syncedCount, 3)
	saveDisk("new")
	for _, name := range []string{"restarted once", "restarted twice"} {
		require.NoError(t, store.Close())
		store = openStore()
		appendBatches(t, store, &syncedCount, 3)
		saveDisk(name)
	}
	for _, name := range []string{"flushed once", "flushed twice"} {
		require.NoError(t, store.db.Flush())
		appendBatches(t, store, &syncedCount, 3)
		saveDisk(name)
	}
	require.NoError(t, store.db.Flush())
	flushLock.Lock()
	for range 3 {
		appendBatches(t, store, &syncedCount, 2)
		_, err := store.db.AsyncFlush()
		require.NoError(t, err)
	}
	appendBatches(t, store, &syncedCount, 2)
	saveDisk("flush backlog")
	flushLock.Unlock()
	require.NoError(t, store.Close())
	return disks
}

// Only damage to the newest log may shorten the store, which then lacks its last sync count.
func TestDamageToOneFileIsHarmlessOrDetectedBeforeAnyDeletion(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	for diskName, intact := range makeIntactDisks(t) {
		names := listFiles(t, intact.files)
		newestLog := slices.Max(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return path.Ext(name) != ".log" }))
		for _, name := range names {
			damages := listDamages(name)
			for _, damageName := range slices.Sorted(maps.Keys(damages)) {
				t.Run(path.Join(diskName, name, damageName), func(t *testing.T) {
					files := copyDisk(intact.files)
					damageFile(t, files, name, damages[damageName])
					damagedNames := listFiles(t, files)
					store, err := openOnFS(files, testStoreName, storage.Spool, slog.Default(), nil)
					if err != nil {
						require.True(t, IsCorrupt(err, testStoreName), "error: %v", err)
						// Blob files are checked after Open, which has then deleted only what the intact manifest has replaced.
						if path.Ext(name) != blobExtension {
							require.Subset(t, listFiles(t, files), damagedNames)
						}
						return
					}
					minCount := intact.syncedCount
					if name == newestLog {
						minCount = 0
					}
					batchCount := checkWorkloadPrefix(t, store, minCount)
					require.NoError(t, errors.Join(store.Apply(makeWorkloadBatch(batchCount)), store.Sync(), store.Close()))
					store, err = openOnFS(files, testStoreName, storage.Spool, slog.Default(), nil)
					require.NoError(t, err)
					checkWorkloadPrefix(t, store, batchCount+1)
					require.NoError(t, store.Close())
				})
			}
		}
	}
}

func TestLostEditOfAnIngestionIsCorruption(t *testing.T) {
	files := vfs.NewMem()
	store, err := openOnFS(files, testStoreName, storage.Pages, slog.Default(), nil)
	require.NoError(t, err)
	ingestKey(t, store, 0)
	require.NoError(t, errors.Join(writeValue(store, nil), store.Close()))
	damageFile(t, files, "MANIFEST-000001", func(content []byte) []byte { return content[:len(content)-1] })
	_, err = openOnFS(files, testStoreName, storage.Pages, slog.Default(), nil)
	require.True(t, IsCorrupt(err, testStoreName), "error: %v", err)
}

func TestInvalidMarkerIsCorruption(t *testing.T) {
	for _, name := range []string{"marker.format-version.000099.02x", "marker.manifest.x", "marker.manifest.000099.MANIFEST-000099"} {
		files := vfs.NewMem()
		store, err := openOnFS(files, testStoreName, storage.Small, slog.Default(), nil)
		require.NoError(t, err)
		file, err := files.Create(path.Join(testDataDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Close(), store.Close()))
		_, err = openOnFS(files, testStoreName, storage.Small, slog.Default(), nil)
		require.True(t, IsCorrupt(err, testStoreName), "marker %s gives error: %v", name, err)
	}
}
