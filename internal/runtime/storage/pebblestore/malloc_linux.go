package pebblestore

// Pebble allocates cached blocks and memtables with malloc. By default, glibc gives each thread an arena
// whose free memory no other thread reuses, and moves large allocations into those arenas once one has
// been freed, so resident memory drifts above the cache sizes. A constructor precedes the first thread.

/*
#include <malloc.h>

#ifdef __GLIBC__
__attribute__((constructor)) static void configure_malloc(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 2 << 20);
}
#endif
*/
import "C"
