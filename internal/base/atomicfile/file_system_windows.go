package atomicfile

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OperatingSystem is the machine's file system, on which syncing a directory makes its entries durable. With
// vfs.Default, that does nothing on Windows.
var OperatingSystem vfs.FS = directorySyncFS{vfs.Default}

type directorySyncFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (d directorySyncFS) Unwrap() vfs.FS { return d.FS }

// OpenDir implements vfs.FS.
func (d directorySyncFS) OpenDir(path string) (vfs.File, error) {
	file, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return syncedDirectory{file, path}, nil
}

type syncedDirectory struct {
	vfs.File
	path string
}

// Sync implements vfs.File. FlushFileBuffers needs a handle with write access.
func (d syncedDirectory) Sync() error {
	directory, err := os.OpenFile(d.path, os.O_WRONLY|syscall.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if errors.Is(err, os.ErrPermission) {
		// Pebble also syncs ancestors of its directory. This process has changed no entry of one that it cannot write.
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
