package disk

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestFile keeps a manifest from overtaking the deferred syncs, and reports each of its fsyncs to the tracker.
type manifestFile struct {
	*guardedFile
	name        string
	syncedBytes int64
	unsynced    []byte
	// hasFailedWrite is set if the store closed during a wait for room. The file can then end inside a record.
	hasFailedWrite bool
}

// Write implements vfs.File. A record can name a new table, build on the write-ahead log, or make a file of it obsolete.
func (f *manifestFile) Write(data []byte) (int, error) {
	if directory := f.guard.log.directory.Load(); directory != nil && len(f.unsynced) == 0 {
		if err := cmp.Or(directory.syncEntries(), f.guard.SyncLog()); err != nil {
			return 0, err
		}
	}
	f.unsynced = append(f.unsynced, data...)
	writtenCount, err := f.guardedFile.Write(data)
	f.hasFailedWrite = f.hasFailedWrite || err != nil
	return writtenCount, err
}

// Sync implements vfs.File.
func (f *manifestFile) Sync() error {
	if f.hasFailedWrite {
		return MarkFull(f.File.Sync())
	}
	if err := f.syncRange(f.File.Sync, f.syncedBytes, f.unsynced); err != nil {
		return err
	}
	f.guard.Tracker.RecordSync(f.name, f.syncedBytes, f.unsynced)
	f.syncedBytes, f.unsynced = f.syncedBytes+int64(len(f.unsynced)), nil
	return f.guard.log.syncWatermark()
}

// syncRange calls syncFile for the unsynced data at offset. It waits for room if that fails on a full disk, as it can
// on a file system that allocates blocks late.
func (f *guardedFile) syncRange(syncFile func() error, offset int64, data []byte) error {
	err := syncFile()
	for f.handleError(err) {
		// A failed fsync can drop the dirty pages, after which another one would succeed without writing them.
		if _, err = f.WriteAt(data, offset); err == nil {
			err = syncFile()
		}
	}
	return MarkFull(err)
}

// OpenDir implements vfs.FS. Pebble opens its own directory before DeferLogSyncs, and a checkpoint's after it.
func (g *Guard) OpenDir(name string) (vfs.File, error) {
	directory, err := g.openDirectory(name)
	if err != nil {
		return nil, err
	}
	directory.isDeferrable = name == g.options.Directory.Path && g.log.directory.Load() == nil
	return directory, nil
}

func (g *Guard) openDirectory(name string) (*guardedDirectory, error) {
	file, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &guardedDirectory{guardedFile: &guardedFile{File: file, guard: g, writer: writerLog}}, nil
}

type guardedDirectory struct {
	*guardedFile
	isDeferrable bool
}

// Sync implements vfs.File. If it is deferred, it precedes the next log file and the next record of the manifest.
func (d *guardedDirectory) Sync() error {
	if d.isDeferrable && d.guard.log.isDeferring.Load() {
		return nil
	}
	return d.syncEntries()
}

// syncEntries waits for room on a full disk, since the log cannot continue without the entry of a new file.
func (d *guardedDirectory) syncEntries() error {
	err := d.File.Sync()
	for d.handleError(err) {
		err = d.File.Sync()
	}
	return MarkFull(err)
}
