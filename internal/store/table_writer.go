package store

import (
	"bufio"
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBytesPerSync spreads a table's write-back, so that it does not delay a local commit's fsync.
const tableBytesPerSync = 512 << 10

// tablePart is consecutive entries of one run.
type tablePart struct {
	target  space
	source  *run
	entries []entry
}

// stagedRange describes the writes to one space in a table of the staging directory.
type stagedRange struct {
	path                  string
	target                space
	firstKey, lastKey     []byte
	entryCount, byteCount int
}

// tableWriter writes one table of the staging directory, which close makes durable.
type tableWriter struct {
	path    string
	writer  *sstable.Writer
	fullKey []byte
	ranges  []stagedRange
}

func (s *Store) createTable(path string) (*tableWriter, error) {
	file, err := s.disk.Create(path, stagedWriteCategory)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: tableBytesPerSync})
	return &tableWriter{path: path, writer: sstable.NewWriter(&tableFile{file, bufio.NewWriterSize(file, tableBytesPerSync)}, s.writerOptions)}, nil
}

// writeTable writes a whole table.
func (s *Store) writeTable(path string, parts []tablePart) (ranges []stagedRange, err error) {
	table, err := s.createTable(path)
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		if err = table.addPart(part); err != nil {
			break
		}
	}
	return table.ranges, errors.Join(err, table.close())
}

// addPart adds writes whose keys follow those already in the table.
func (w *tableWriter) addPart(part tablePart) (err error) {
	if len(part.entries) == 0 {
		return nil
	}
	if len(w.ranges) == 0 || w.ranges[len(w.ranges)-1].target != part.target {
		w.ranges = append(w.ranges, stagedRange{path: w.path, target: part.target, firstKey: bytes.Clone(part.source.getKey(part.entries[0]))})
	}
	current := &w.ranges[len(w.ranges)-1]
	current.lastKey = append(current.lastKey[:0], part.source.getKey(part.entries[len(part.entries)-1])...)
	current.entryCount += len(part.entries)
	w.fullKey = part.target.appendKey(w.fullKey[:0], nil)
	for _, written := range part.entries {
		key, value := part.source.getKey(written), part.source.getValue(written)
		current.byteCount += len(key) + len(value)
		if w.fullKey = append(w.fullKey[:spacePrefixLength], key...); value == nil {
			err = w.writer.Delete(w.fullKey)
		} else {
			err = w.writer.Set(w.fullKey, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *tableWriter) close() error { return w.writer.Close() }

// tableFile is an objstorage.Writable. Pebble's own writes each block with a system call of its own.
type tableFile struct {
	file   vfs.File
	buffer *bufio.Writer
}

func (f *tableFile) Write(data []byte) error {
	_, err := f.buffer.Write(data)
	return err
}

func (f *tableFile) Finish() error {
	return errors.Join(f.buffer.Flush(), f.file.Sync(), f.file.Close())
}
func (f *tableFile) Abort() { _ = f.file.Close() }
