package state

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages, which spare a random lookup most of its TLB
// misses. A kernel that refuses costs only speed, so the error is ignored.
func adviseHugePages[T any](page []T) {
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&page[0])), len(page)*int(unsafe.Sizeof(page[0])))
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
}
