package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// maxRetainedBufferBytes bounds the memory that a syncedLogFile keeps after a large batch.
const maxRetainedBufferBytes = 1 << 20

// syncedLogFile is a file of the write-ahead log or a manifest. It reports each fsync to the tracker, and waits
// for room if one fails on a full disk, as it can on a file system that allocates blocks late.
type syncedLogFile struct {
	*guardedFile
	name        string
	syncedBytes int64
	unsynced    []byte
	// hasFailedWrite is set if the store closed during a wait for room. The file can then end inside a record.
	hasFailedWrite bool
}

// Write implements vfs.File.
func (f *syncedLogFile) Write(data []byte) (int, error) {
	f.unsynced = append(f.unsynced, data...)
	writtenCount, err := f.guardedFile.Write(data)
	f.hasFailedWrite = f.hasFailedWrite || err != nil
	return writtenCount, err
}

// Sync implements vfs.File.
func (f *syncedLogFile) Sync() error { return f.syncWrites(f.File.Sync) }

// SyncData implements vfs.File.
func (f *syncedLogFile) SyncData() error { return f.syncWrites(f.File.SyncData) }

func (f *syncedLogFile) syncWrites(syncFile func() error) error {
	err := syncFile()
	if f.hasFailedWrite {
		return MarkFull(err)
	}
	for f.handleError(err) {
		// A failed fsync can drop the dirty pages, after which another one would succeed without writing them.
		if _, err = f.WriteAt(f.unsynced, f.syncedBytes); err == nil {
			err = syncFile()
		}
	}
	if err != nil {
		return MarkFull(err)
	}
	f.guard.Tracker.RecordSync(f.name, f.syncedBytes, f.unsynced)
	f.syncedBytes, f.unsynced = f.syncedBytes+int64(len(f.unsynced)), f.unsynced[:0]
	if cap(f.unsynced) > maxRetainedBufferBytes {
		f.unsynced = nil
	}
	return nil
}

// OpenDir implements vfs.FS. Pebble cannot continue if it fails to sync the entry of a new log file.
func (g *Guard) OpenDir(name string) (vfs.File, error) {
	file, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedDirectory{&guardedFile{File: file, guard: g, writer: writerLog}}, nil
}

type guardedDirectory struct{ *guardedFile }

// Sync implements vfs.File.
func (d guardedDirectory) Sync() error {
	err := d.File.Sync()
	for d.handleError(err) {
		err = d.File.Sync()
	}
	return MarkFull(err)
}
