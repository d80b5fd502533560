package store_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/store/storetest"
)

func listLogFiles(t *testing.T, node *storetest.Node) []string {
	names, err := node.Disk.List("store")
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

func TestFewCommitsExtendTheLogFile(t *testing.T) {
	node := newClinic(t, "clinic")
	sizes := map[int64]bool{}
	for id := range 100 {
		node.Write(func(w *storetest.Writer) { w.Insert("patients", 10+id, nil, "name") })
		info, err := node.Disk.Stat(node.Disk.PathJoin("store", slices.Max(listLogFiles(t, node))))
		require.NoError(t, err)
		sizes[info.Size()] = true
	}
	require.Less(t, len(sizes), 10)
	node.CutPower()
	require.Len(t, node.ListRows("patients"), 102)
}
