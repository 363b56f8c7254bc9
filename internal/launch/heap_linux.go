package launch

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// heapRegionBytes is small, because the runtime zeroes a whole region if it has used any part of it.
const heapRegionBytes = 64 << 20

// adviseHeapHugePages asks for transparent huge pages in the first byteCount bytes that the heap
// grows into. The Go runtime has no such option, so the function allocates that address range without
// touching it, and frees it. A kernel that refuses costs only speed, so errors are ignored.
func adviseHeapHugePages(byteCount int) {
	// A failed allocation would be fatal, as it is under a limit on the address space.
	probe, err := unix.Mmap(-1, 0, 2*byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	_ = unix.Munmap(probe)
	regions := make([][]byte, byteCount/heapRegionBytes)
	for index := range regions {
		regions[index] = make([]byte, heapRegionBytes)
		_ = unix.Madvise(regions[index], unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(regions)
	debug.FreeOSMemory()
}
