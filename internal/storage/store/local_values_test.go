package store_test

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestLocalValueIsDurableBeforeIngestedCommit(t *testing.T) {
	var mutex sync.Mutex
	var images []*vfs.MemFS
	disk := vfs.NewCrashableMem()
	takeImages := func() (taken []*vfs.MemFS) {
		mutex.Lock()
		defer mutex.Unlock()
		taken, images = images, nil
		return taken
	}
	node := storetest.OpenNode(t, "clinic", disk, func(options *store.Options) {
		options.MaxBatchEntryCount, options.MaxGroupedRowCount = 1, 1
		options.FileSystem = storetest.WatchWrites(disk, func(errorfs.Op) {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
		})
	})
	node.ChangeSchema("CREATE TABLE t (id INT PRIMARY KEY)")
	takeImages()
	require.NoError(t, node.SetLocalBeforeCommit("cursor", []byte{2}))
	node.Write(func(writer *storetest.Writer) {
		writer.Insert("t", 1)
		writer.Insert("t", 2)
	})
	committedCount := 0
	for _, image := range append(takeImages(), node.CopyDisk()) {
		if recovered := storetest.OpenNode(t, "clinic", image); len(recovered.ListRows("t")) > 0 {
			committedCount++
			stored, err := recovered.GetLocal("cursor")
			require.NoError(t, err)
			require.Equal(t, []byte{2}, stored)
		}
	}
	require.Greater(t, committedCount, 1)
}
