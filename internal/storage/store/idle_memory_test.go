package store_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
)

func TestReleaseMemoryFlushesOnlyAfterManyWrites(t *testing.T) {
	node := storetest.NewNode(t, "laptop")
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	for id := range 100 {
		node.Write(func(w *storetest.Writer) { w.Insert("notes", id, strings.Repeat("x", 30000)) })
	}
	expected, logNames := node.GetDigest(), listLogFiles(t, node)
	node.ReleaseMemory(t.Context())
	require.NotSubset(t, logNames, listLogFiles(t, node), "each flush starts a log file")
	node.CutPower()
	require.Equal(t, expected, node.GetDigest())

	node.Write(func(w *storetest.Writer) { w.Remove("notes", 1) })
	logNames = listLogFiles(t, node)
	node.ReleaseMemory(t.Context())
	require.Subset(t, logNames, listLogFiles(t, node))
}
