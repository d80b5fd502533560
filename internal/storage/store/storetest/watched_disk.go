package storetest

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// WatchWrites returns a file system that calls observe before each operation that writes to disk, one call
// at a time. observe can call disk.CrashClone.
func WatchWrites(disk *vfs.MemFS, observe func(errorfs.Op)) vfs.FS {
	watched := &watchedDisk{FS: disk}
	return errorfs.Wrap(watched, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			watched.mutex.Lock()
			defer watched.mutex.Unlock()
			observe(operation)
		}
		return nil
	}))
}

// watchedDisk excludes the observer during the operations of MemFS that take the read lock of CrashClone
// twice, and so deadlock with a concurrent one.
type watchedDisk struct {
	vfs.FS
	mutex sync.Mutex
}

func (w *watchedDisk) Link(oldName, newName string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.FS.Link(oldName, newName)
}

func (w *watchedDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.FS.ReuseForWrite(oldName, newName, category)
}

func (w *watchedDisk) Lock(name string) (io.Closer, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.FS.Lock(name)
}
