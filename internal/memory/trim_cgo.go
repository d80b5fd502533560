//go:build cgo

package memory

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim_heap(void) { malloc_trim(0); }
#else
static void trim_heap(void) {}
#endif
*/
import "C"

// trimCHeap returns the block cache's freed memory to the operating system. With cgo, Pebble allocates it
// with malloc, and glibc keeps free memory that is not at the end of an arena.
func trimCHeap() { C.trim_heap() }
