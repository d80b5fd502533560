package kv

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/disk"
)

// BlockFile is an append-only temporary file in the staging directory, which the first block creates and the last
// Release removes. One goroutine appends, and any can read.
type BlockFile struct {
	Database *DB

	referenceCount atomic.Int32
	path           string
	file           vfs.File
	byteCount      int64
	// heldBytes is the share of DB.writeSetBytes that belongs to the maps of this file.
	heldBytes atomic.Int64

	mutex   sync.Mutex
	readErr error
}

// BlockHandle locates a block of a BlockFile.
type BlockHandle struct {
	offset           int64
	length, checksum uint32
}

// Retain adds a reference to the file, and returns it.
func (f *BlockFile) Retain() *BlockFile {
	f.referenceCount.Add(1)
	return f
}

// Release drops a reference.
func (f *BlockFile) Release() {
	if f.referenceCount.Add(-1) != 0 {
		return
	}
	if f.reportHeldBytes(0); f.file != nil {
		_, _ = f.file.Close(), f.Database.Options.FileSystem.Remove(f.path) // Open empties the staging directory
	}
}

// reportHeldBytes records the memory of the file's SpillingMap, and returns that of all in the database.
func (f *BlockFile) reportHeldBytes(byteCount int) (totalBytes int64) {
	if change := int64(byteCount) - f.heldBytes.Swap(int64(byteCount)); change != 0 {
		return f.Database.writeSetBytes.Add(change)
	}
	return f.Database.writeSetBytes.Load()
}

// AppendBlock writes data, which it can modify.
func (f *BlockFile) AppendBlock(data []byte) (handle BlockHandle, err error) {
	if f.file == nil {
		f.path = f.Database.NewStagingPath("blocks")
		if f.file, err = f.Database.Disk.Create(f.path, disk.StagedWriteCategory); err != nil {
			return handle, err
		}
	}
	handle = BlockHandle{f.byteCount, uint32(len(data)), crc32.ChecksumIEEE(data)}
	writtenCount, err := f.file.Write(data)
	f.byteCount += int64(writtenCount)
	return handle, err
}

// ReadBlock returns a copy of a block.
func (f *BlockFile) ReadBlock(handle BlockHandle) ([]byte, error) {
	data := make([]byte, handle.length)
	_, err := f.file.ReadAt(data, handle.offset)
	if err == nil && crc32.ChecksumIEEE(data) != handle.checksum {
		err = fmt.Errorf("the temporary file %s has a checksum mismatch at offset %d", f.path, handle.offset)
	}
	if err != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.readErr = err
		return nil, err
	}
	return data, nil
}

// Err returns the last error of a read.
func (f *BlockFile) Err() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.readErr
}

// AppendRun writes source as a block.
//
//	run = count, (key length, value length or -1, key, value)...
func (f *BlockFile) AppendRun(source *Run) (BlockHandle, error) {
	encoded := binary.AppendUvarint(make([]byte, 0, len(source.Data)+4*len(source.Entries)), uint64(len(source.Entries)))
	for _, entry := range source.Entries {
		encoded = binary.AppendVarint(binary.AppendUvarint(encoded, uint64(entry.keyLength)), int64(entry.valueLength))
		encoded = append(append(encoded, source.GetKey(entry)...), source.GetValue(entry)...)
	}
	return f.AppendBlock(encoded)
}

// ReadRun returns the run that AppendRun wrote, or an empty run and an error.
func (f *BlockFile) ReadRun(handle BlockHandle) (*Run, error) {
	data, err := f.ReadBlock(handle)
	reader := wire.NewReader(data)
	entries := make([]Entry, reader.ReadCount())
	for index := range entries {
		keyLength, valueLength := int(reader.ReadUvarint()), int(reader.ReadVarint())
		offset := len(data) - len(reader.Remaining())
		key := reader.ReadFixed(keyLength + max(0, valueLength))[:keyLength]
		entries[index] = Entry{GetSortPrefix(key), uint32(offset), uint32(keyLength), int32(valueLength)}
	}
	return &Run{data, entries}, err
}
