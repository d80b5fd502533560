//go:build !cgo

package memory

// trimCHeap does nothing: without cgo, Pebble allocates on Go's heap.
func trimCHeap() {}
