package state

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// adviseHugePages asks for transparent huge pages, which save a random lookup most of its TLB
// misses. A kernel that refuses costs only speed, so errors are ignored.
func adviseHugePages[T any](page []T) {
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&page[0])), len(page)*int(unsafe.Sizeof(page[0])))
	if len(memory) < 2*hugePageBytes {
		return
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	go populateMemory(memory)
}

// populateMemory takes the page faults that would otherwise stall every inserting core. It changes
// no byte, so it needs no synchronisation with writers. Each call holds the address-space lock of
// the process, which heap growth needs too, and therefore covers only one huge page.
func populateMemory(memory []byte) {
	for chunk := range slices.Chunk(memory, hugePageBytes) {
		_ = unix.Madvise(chunk, unix.MADV_POPULATE_WRITE)
	}
}
