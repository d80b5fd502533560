package store_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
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

// logReadingDisk calls afterRead after each read of a log file.
type logReadingDisk struct {
	vfs.FS
	afterRead func()
}

type observedFile struct {
	vfs.File
	afterRead func()
}

func (d *logReadingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, ".log") {
		file = observedFile{file, d.afterRead}
	}
	return file, err
}

func (f observedFile) Read(buffer []byte) (int, error) {
	defer f.afterRead()
	return f.File.Read(buffer)
}

// Node-local values, confirmations and the sealer write to the log without the write lock.
func TestBackupOpensAfterLogWritesDuringItsCopy(t *testing.T) {
	disk := &logReadingDisk{afterRead: func() {}}
	node := newClinic(t, "clinic", func(options *store.Options) { disk.FS, options.FileSystem = options.FileSystem, disk })
	node.Restart() // the records of a new store's first log have no sync offsets
	disk.afterRead = sync.OnceFunc(func() {
		for range 3 {
			require.NoError(t, node.SetLocal("contact", make([]byte, 32<<10), true))
		}
	})
	require.NoError(t, node.Backup(t.Context(), "backup"))
	restored := storetest.OpenNode(t, "restored", node.CopyDisk(), func(options *store.Options) { options.Directory = "backup" })
	storetest.RequireConverged(node, restored)
}
