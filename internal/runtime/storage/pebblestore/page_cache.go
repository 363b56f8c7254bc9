package pebblestore

import (
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cachedBlobFileCount covers the blocks that lagging nodes fetch, which are a few seconds old.
const cachedBlobFileCount = 4

// pageRecyclingFS evicts an old blob file from the kernel's page cache just before it writes a new one, which then reuses
// that memory. Blob files are rarely read. They would otherwise displace the state's pages, and in a virtual machine
// each newly used megabyte costs about 4 ms of CPU time. journal/executor-ceiling.md has the measurements.
type pageRecyclingFS struct {
	vfs.FS
	mutex sync.Mutex
	// cachedPaths is a ring whose oldest element is at nextIndex.
	cachedPaths [cachedBlobFileCount]string
	nextIndex   int
}

func (f *pageRecyclingFS) Unwrap() vfs.FS { return f.FS }

func (f *pageRecyclingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == blobExtension {
		// The oldest file may have been deleted, which has freed its pages.
		if oldest, err := f.Open(f.replaceOldestPath(name)); err == nil {
			evictPages(oldest)
			_ = oldest.Close() // It is read-only.
		}
	}
	return f.FS.Create(name, category)
}

// replaceOldestPath returns the path that it has replaced, which is empty until the ring is full.
func (f *pageRecyclingFS) replaceOldestPath(path string) (oldest string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	oldest, f.cachedPaths[f.nextIndex] = f.cachedPaths[f.nextIndex], path
	f.nextIndex = (f.nextIndex + 1) % len(f.cachedPaths)
	return oldest
}
