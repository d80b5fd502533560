//go:build cgo

package memory

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim_heap(void) { malloc_trim(0); }
static void set_thresholds(int bytes) {
	mallopt(M_MMAP_THRESHOLD, bytes);
	mallopt(M_TRIM_THRESHOLD, bytes);
}
#else
static void set_thresholds(int bytes) {}
static void trim_heap(void) {}
#endif
*/
import "C"

const cHeapThresholdBytes = 1 << 20

// limitFreeCHeap bounds the free memory at the end of each arena, which malloc_trim leaves alone, and gives each
// memtable a mapping of its own. Once a memtable has been freed, glibc's own thresholds are 32 and 16 MiB.
func limitFreeCHeap() { C.set_thresholds(cHeapThresholdBytes) }

// trimCHeap returns the block cache's freed memory to the operating system. With cgo, Pebble allocates it
// with malloc, and glibc keeps free memory that is not at the end of an arena.
func trimCHeap() { C.trim_heap() }
