package state

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// populateMemory takes the page faults of a large segment, and asks for transparent huge pages, which save
// a random lookup most of its TLB misses. A kernel that refuses costs only speed, so errors are ignored.
func populateMemory[T any](segment []T) {
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&segment[0])), len(segment)*int(unsafe.Sizeof(segment[0])))
	if len(memory) < 2*hugePageBytes {
		return
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	// Each call holds the address-space lock of the process, which heap growth needs too.
	for chunk := range slices.Chunk(memory, hugePageBytes) {
		_ = unix.Madvise(chunk, unix.MADV_POPULATE_WRITE)
	}
}
