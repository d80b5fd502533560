package kv

import (
	"bufio"
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/disk"
)

// tableBytesPerSync spreads a table's write-back, so that it does not delay a local commit's fsync.
const tableBytesPerSync = 512 << 10

// TablePart is consecutive entries of one run.
type TablePart struct {
	Target  Space
	Source  *Run
	Entries []Entry
}

// StagedRange describes the writes to one space in a table of the staging directory.
type StagedRange struct {
	path                  string
	target                Space
	firstKey, lastKey     []byte
	EntryCount, ByteCount int
}

// TableWriter writes one table of the staging directory, which close makes durable.
type TableWriter struct {
	path    string
	writer  *sstable.Writer
	fullKey []byte
	Ranges  []StagedRange
	lookups *lookupCaches
	staged  *stagedKeys
}

func (g *Ingestion) createTable(path string, hasRows bool) (*TableWriter, error) {
	options := g.Database.writerOptions
	if g.IsUncompressed {
		options.Compression = sstable.NoCompression
	}
	if !hasRows {
		// Only rows are looked up by their whole key.
		options.FilterPolicy = nil
	}
	file, err := g.Database.Disk.Create(path, disk.StagedWriteCategory)
	if err != nil {
		return nil, err
	}
	lookups := g.Database.lookups
	return &TableWriter{path: path, writer: sstable.NewWriter(newTableFile(file), options), lookups: lookups, staged: lookups.startTable(path)}, nil
}

// writeTable writes a whole table.
func (g *Ingestion) writeTable(path string, parts []TablePart) (ranges []StagedRange, err error) {
	table, err := g.createTable(path, slices.ContainsFunc(parts, func(part TablePart) bool { return part.Target.Kind == KindRow }))
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		if err = table.AddPart(part); err != nil {
			break
		}
	}
	return table.Ranges, errors.Join(err, table.Close())
}

// AddPart adds writes whose keys follow those already in the table.
func (w *TableWriter) AddPart(part TablePart) (err error) {
	if len(part.Entries) == 0 {
		return nil
	}
	if len(w.Ranges) == 0 || w.Ranges[len(w.Ranges)-1].target != part.Target {
		w.Ranges = append(w.Ranges, StagedRange{path: w.path, target: part.Target, firstKey: bytes.Clone(part.Source.GetKey(part.Entries[0]))})
	}
	current := &w.Ranges[len(w.Ranges)-1]
	current.lastKey = append(current.lastKey[:0], part.Source.GetKey(part.Entries[len(part.Entries)-1])...)
	current.EntryCount += len(part.Entries)
	w.lookups.stagePart(w.staged, part)
	w.fullKey = part.Target.AppendKey(w.fullKey[:0], nil)
	for _, written := range part.Entries {
		key, value := part.Source.GetKey(written), part.Source.GetValue(written)
		current.ByteCount += len(key) + len(value)
		if w.fullKey = append(w.fullKey[:SpacePrefixLength], key...); value == nil {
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

func (w *TableWriter) Close() error { return w.writer.Close() }

// tableFile is an objstorage.Writable. Pebble's own writes each block with a system call of its own.
type tableFile struct {
	file   vfs.File
	buffer *bufio.Writer
}

func newTableFile(file vfs.File) *tableFile {
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: tableBytesPerSync})
	return &tableFile{file, bufio.NewWriterSize(file, tableBytesPerSync)}
}

func (f *tableFile) Write(data []byte) error {
	_, err := f.buffer.Write(data)
	return err
}

func (f *tableFile) Finish() error {
	return errors.Join(f.buffer.Flush(), f.file.Sync(), f.file.Close())
}
func (f *tableFile) Abort() { _ = f.file.Close() }
