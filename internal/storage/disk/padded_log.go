package disk

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/damage"
)

const (
	// maxPaddingBytes makes about one single-row commit in 400 extend the file.
	maxPaddingBytes = 256 << 10
	// paddingWriteBytes bounds each write of padding. Linux caches a write in folios of up to its size, and charges the
	// process for a whole folio each time that a commit changes one.
	paddingWriteBytes = 16 << 10
)

var zeroPadding [paddingWriteBytes]byte

// paddedLogFile is a file of the write-ahead log that keeps zeros written past its last record.
//
// An fsync that extends a file, or fills preallocated blocks, must also write the file system's metadata, and
// its journal can make that wait for other files' data. An overwrite writes only the data. Pebble recycles
// files for this reason, but only after several memtables, and it reads zeros as the end of the log.
type paddedLogFile struct {
	vfs.File
	guard       *Guard
	name        string
	offset      atomic.Int64
	size        int64
	syncedBytes int64
}

// openPadded makes the file that open creates or recycles the active one.
func (g *Guard) openPadded(name string, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := open()
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	padded := &paddedLogFile{File: file, guard: g, name: name, size: info.Size()}
	g.activeLog.Store(padded)
	return padded, nil
}

// Open implements vfs.FS. The active log file ends at its last record so far.
//
// A checkpoint copies that file while it is written. If it read padding or recycled bytes, and then records that
// were written after those had been overwritten, Pebble would refuse the copy as corrupt.
func (g *Guard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if damage.IsLog(name) {
		if err := g.SyncLog(); err != nil {
			return nil, err
		}
	}
	file, err := g.FS.Open(name, options...)
	if active := g.activeLog.Load(); err == nil && active != nil && active.name == name {
		return filePrefix{file, io.LimitReader(file, active.offset.Load())}, nil
	}
	if err == nil && damage.IsTable(name) {
		return tableFile{file, g, name}, nil
	}
	return file, err
}

// filePrefix is a file whose sequential reads end early.
type filePrefix struct {
	vfs.File
	prefix io.Reader
}

// Read implements vfs.File.
func (f filePrefix) Read(buffer []byte) (int, error) { return f.prefix.Read(buffer) }

// Write implements vfs.File.
func (f *paddedLogFile) Write(data []byte) (int, error) {
	writtenCount, err := f.File.Write(data)
	f.offset.Add(int64(writtenCount))
	return writtenCount, err
}

// SyncData implements vfs.File. The padding grows with the file, because an ingestion leaves files of one record.
func (f *paddedLogFile) SyncData() error {
	offset := f.offset.Load()
	isSmallWrite := offset-f.syncedBytes <= maxSmallWriteBytes
	f.syncedBytes = offset
	if paddingBytes := min(offset, maxPaddingBytes); isSmallWrite && offset > f.size && f.guard.CheckSpace(WriterCommit, int(paddingBytes)) == nil {
		// The records are complete without their padding.
		f.size = offset
		for end, err := offset+paddingBytes, error(nil); f.size < end && err == nil; {
			var writtenCount int
			writtenCount, err = f.WriteAt(zeroPadding[:min(end-f.size, paddingWriteBytes)], f.size)
			f.size += int64(writtenCount)
		}
	}
	return f.File.SyncData()
}
