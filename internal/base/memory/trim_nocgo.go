//go:build !cgo

package memory

// These do nothing: without cgo, Pebble allocates on Go's heap.

func limitFreeCHeap() {}

func trimCHeap() {}
