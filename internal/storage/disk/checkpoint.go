package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/encryption"
)

// WriteUnsynced calls write, which creates a checkpoint in directory, and omits its fsyncs, so that it can hold a lock
// that commits need. syncFiles then makes the checkpoint durable. Calls must not overlap.
func (g *Guard) WriteUnsynced(directory string, write func() error) (syncFiles func() error, _ error) {
	written := &unsyncedCheckpoint{directory: g.PathJoin(directory)}
	g.checkpoint.Store(written)
	defer g.checkpoint.Store(nil)
	return func() error { return written.syncFiles(g.options.Directory.FileSystem) }, write()
}

type unsyncedCheckpoint struct {
	directory    string
	createdPaths []string
}

func (c *unsyncedCheckpoint) syncFiles(fileSystem vfs.FS) error {
	for _, path := range c.createdPaths {
		file, err := fileSystem.OpenReadWrite(path, encryption.RestoringCategory)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(atomicfile.SyncDirectory(fileSystem, c.directory), atomicfile.SyncDirectory(fileSystem, fileSystem.PathDir(c.directory)))
}

// checkpointFS omits the fsyncs of the files of the guard's checkpoint, of its directory and of that one's parent.
type checkpointFS struct {
	vfs.FS
	guard *Guard
}

// Unwrap implements vfs.FS.
func (c checkpointFS) Unwrap() vfs.FS { return c.FS }

// Create implements vfs.FS.
func (c checkpointFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	if written := c.guard.checkpoint.Load(); err == nil && written != nil && c.PathDir(path) == written.directory {
		written.createdPaths = append(written.createdPaths, path)
		return unsyncedFile{file}, nil
	}
	return file, err
}

// OpenDir implements vfs.FS.
func (c checkpointFS) OpenDir(path string) (vfs.File, error) {
	file, err := c.FS.OpenDir(path)
	written, cleaned := c.guard.checkpoint.Load(), c.PathJoin(path)
	if err == nil && written != nil && cleaned != c.PathJoin(c.guard.options.Directory.Path) && (cleaned == written.directory || cleaned == c.PathDir(written.directory)) {
		return unsyncedFile{file}, nil
	}
	return file, err
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return false, nil }
