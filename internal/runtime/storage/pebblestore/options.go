package pebblestore

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/runtime/storage"
)

const mebibyte = 1 << 20

// makeOptions returns the Pebble configuration of profile. Pebble charges memtables to the block
// cache, so CacheSize is about the whole memory budget. It preallocates each log at the memtable's
// size, so MemTableSize also sets the minimum disk use.
func makeOptions(profile storage.Profile) *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// A write stall blocks the event loop, so bursts may exceed Pebble's default limits.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		// Tables are written back in small steps, so that a log sync never waits for a whole flush.
		BytesPerSync: mebibyte / 2,
		MaxOpenFiles: resources.GetDescriptorLimit().CountStoreFiles(),
	}
	options.Experimental.FileCacheShards = 2
	compression := pebble.DBCompressionNone
	switch profile {
	case storage.Small:
		options.MemTableSize, options.CacheSize = mebibyte, 4*mebibyte
		options.MaxManifestFileSize = mebibyte
	case storage.Bulk:
		setScaledSizes(options, 16*mebibyte, 64*mebibyte)
		options.TargetFileSizes[0] = 16 * mebibyte
		options.LBaseMaxBytes = 512 * mebibyte
		options.Levels[0].BlockSize = 32 << 10
		// A deleted range frees its files only after a flush, which an idle store would never make.
		options.FlushDelayDeleteRange = 10 * time.Second
		separateLargeValues(options)
	case storage.Spool:
		// Replacing a full memtable blocks Apply for two syncs. A larger one delays the reuse of logs,
		// until which each sync also extends a file.
		options.MemTableSize, options.CacheSize = 4*mebibyte, 8*mebibyte
		options.MemTableStopWritesThreshold = 6
		options.MaxManifestFileSize = mebibyte
		options.TargetFileSizes[0] = 16 * mebibyte
		options.Levels[0].BlockSize = 32 << 10
		options.FlushDelayDeleteRange = time.Minute
		separateLargeValues(options)
	case storage.Pages:
		setScaledSizes(options, 32*mebibyte, 384*mebibyte)
		options.TargetFileSizes = [...]int64{16 * mebibyte, 16 * mebibyte, 16 * mebibyte, 32 * mebibyte, 32 * mebibyte, 64 * mebibyte, 64 * mebibyte}
		options.LBaseMaxBytes = 1024 * mebibyte
		// A compaction follows every 4 to 7 sweeps. All executors have the same writes, so with one threshold they would
		// rewrite their states at the same time, and no quorum of them could sync a batch quickly.
		options.L0CompactionThreshold = 8 + 2*rand.IntN(4)
		options.CompactionConcurrencyRange = func() (int, int) { return 1, 2 }
		options.MaxOpenFiles, options.Experimental.FileCacheShards = 4*options.MaxOpenFiles, 8
		options.Experimental.ReadSamplingMultiplier = -1
		options.FlushDelayDeleteRange = 10 * time.Second
		// A read then costs one block only in the levels that have a part of the value.
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
		// Most tables then have one level of index, which is used often enough to stay cached.
		options.Levels[0].IndexBlockSize = 256 << 10
	case storage.Index:
		setScaledSizes(options, 32*mebibyte, 256*mebibyte)
		options.TargetFileSizes[0] = 8 * mebibyte
		options.LBaseMaxBytes = 256 * mebibyte
		options.L0CompactionThreshold = 8
		// A scan passes each deleted key that shares a memory table with its range deletion.
		options.FlushDelayDeleteRange = 100 * time.Millisecond
		options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
		// Each block is one system call in a compaction, and one decompression per level in a scan.
		options.Levels[0].BlockSize = 16 << 10
		compression = pebble.DBCompressionFastest
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	return options
}

// setScaledSizes sets the sizes of the memtable and the cache. Only the cache's blocks shrink in a small
// machine or container, because smaller memtables would multiply the compactions.
func setScaledSizes(options *pebble.Options, memtableBytes, cacheBytes int64) {
	options.MemTableSize, options.CacheSize = uint64(memtableBytes), 2*memtableBytes+resources.ScaleToMemory(cacheBytes-2*memtableBytes)
}

// separateLargeValues keeps large values in blob files, which compactions do not rewrite. With
// several tables in one store, every flush overlaps the earlier ones although each table ascends.
func separateLargeValues(options *pebble.Options) {
	options.FormatMajorVersion = pebble.FormatValueSeparation
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
	}
}
