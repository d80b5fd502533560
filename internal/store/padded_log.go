package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxPaddingBytes makes about one single-row commit in 400 extend the file.
const maxPaddingBytes = 256 << 10

var padding [maxPaddingBytes]byte

// paddedLogFile is a file of the write-ahead log that keeps zeros written past its last record.
//
// An fsync that extends a file, or fills preallocated blocks, must also write the file system's metadata, and
// its journal can make that wait for other files' data. An overwrite writes only the data. Pebble recycles
// files for this reason, but only after several memtables, and it reads zeros as the end of the log.
type paddedLogFile struct {
	vfs.File
	guard        *diskGuard
	offset, size int64
}

// padLogFile wraps the result of creating or recycling a file.
func (g *diskGuard) padLogFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &paddedLogFile{File: file, guard: g, size: info.Size()}, nil
}

// Write implements vfs.File.
func (f *paddedLogFile) Write(data []byte) (int, error) {
	writtenCount, err := f.File.Write(data)
	f.offset += int64(writtenCount)
	return writtenCount, err
}

// Preallocate implements vfs.File, and does nothing. Pebble would reserve more than a memtable for each file, and
// an ingestion creates two under the write lock.
func (*paddedLogFile) Preallocate(_, _ int64) error { return nil }

// SyncData implements vfs.File. The padding grows with the file, because an ingestion leaves files of one record.
func (f *paddedLogFile) SyncData() error {
	if paddingBytes := min(f.offset, maxPaddingBytes); f.offset > f.size && f.guard.checkSpace(writerCommit, int(paddingBytes)) == nil {
		// The records are complete without their padding.
		writtenCount, _ := f.WriteAt(padding[:paddingBytes], f.offset)
		f.size = f.offset + int64(writtenCount)
	}
	return f.File.SyncData()
}
