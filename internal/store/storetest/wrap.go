package storetest

import (
	"testing"

	"meshdb/internal/store"
)

// WrapStore returns a Node that reads and writes an open store, such as a branch's. The caller closes the
// store, and the Node cannot restart.
func WrapStore(t testing.TB, opened *store.Store) *Node {
	return &Node{Store: opened, t: t, options: opened.GetOptions()}
}
