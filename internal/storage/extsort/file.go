package extsort

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/wire"
)

// Directory holds temporary files, and deletes those that a crash leaves.
type Directory interface {
	CreateTemporaryFile() (_ vfs.File, path string, _ error)
	RemoveTemporaryFile(path string)
	// AddBufferedBytes changes the memory that waits to be written to any of the files, and returns its total.
	AddBufferedBytes(change int64) (totalBytes int64)
}

// File is an append-only temporary file, which the first write creates and the last Release removes. It is never
// synced, and is safe for concurrent use.
type File struct {
	Directory Directory

	referenceCount atomic.Int32
	bufferedBytes  atomic.Int64
	readErr        atomic.Pointer[error]

	appendMutex sync.Mutex
	path        string
	file        vfs.File
	byteCount   int64
}

// BlockHandle locates a block of a File.
type BlockHandle struct {
	offset           int64
	length, checksum uint32
}

// Retain adds a reference to the file, and returns it.
func (f *File) Retain() *File {
	f.referenceCount.Add(1)
	return f
}

// Release drops a reference.
func (f *File) Release() {
	if f.referenceCount.Add(-1) != 0 {
		return
	}
	if f.SetBufferedBytes(0); f.file != nil {
		_ = f.file.Close() // nothing reads it again
		f.Directory.RemoveTemporaryFile(f.path)
	}
}

// SetBufferedBytes records the memory that waits to be written to the file, and returns that of the whole directory.
func (f *File) SetBufferedBytes(byteCount int) (totalBytes int64) {
	return f.Directory.AddBufferedBytes(int64(byteCount) - f.bufferedBytes.Swap(int64(byteCount)))
}

// AppendBytes writes data, which it can modify, and returns its offset.
func (f *File) AppendBytes(data []byte) (offset int64, err error) {
	f.appendMutex.Lock()
	defer f.appendMutex.Unlock()
	if f.file == nil {
		if f.file, f.path, err = f.Directory.CreateTemporaryFile(); err != nil {
			return 0, err
		}
	}
	writtenCount, err := f.file.Write(data)
	offset, f.byteCount = f.byteCount, f.byteCount+int64(writtenCount)
	return offset, err
}

// ReadAt implements io.ReaderAt, for any part of what AppendBytes wrote.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) { return f.file.ReadAt(buffer, offset) }

// AppendBlock is AppendBytes for data that is read as a whole, with a checksum.
func (f *File) AppendBlock(data []byte) (BlockHandle, error) {
	checksum := crc32.ChecksumIEEE(data)
	offset, err := f.AppendBytes(data)
	return BlockHandle{offset, uint32(len(data)), checksum}, err
}

// ReadBlock returns a copy of a block.
func (f *File) ReadBlock(handle BlockHandle) ([]byte, error) { return f.readBlockInto(nil, handle) }

func (f *File) readBlockInto(buffer []byte, handle BlockHandle) ([]byte, error) {
	data := slices.Grow(buffer[:0], int(handle.length))[:handle.length]
	_, err := f.file.ReadAt(data, handle.offset)
	if err == nil && crc32.ChecksumIEEE(data) != handle.checksum {
		err = fmt.Errorf("the temporary file %s has a checksum mismatch at offset %d", f.path, handle.offset)
	}
	if err != nil {
		f.readErr.Store(new(err))
		return nil, err
	}
	return data, nil
}

// Err returns the last error of a read.
func (f *File) Err() error {
	if err := f.readErr.Load(); err != nil {
		return *err
	}
	return nil
}

// AppendRun writes source as a block.
//
//	run = count, (key length, value length or -1, key, value)...
func (f *File) AppendRun(source *Run) (BlockHandle, error) {
	encoded := binary.AppendUvarint(make([]byte, 0, len(source.Data)+4*len(source.Entries)), uint64(len(source.Entries)))
	for _, entry := range source.Entries {
		encoded = binary.AppendVarint(binary.AppendUvarint(encoded, uint64(entry.keyLength)), int64(entry.valueLength))
		encoded = append(append(encoded, source.GetKey(entry)...), source.GetValue(entry)...)
	}
	return f.AppendBlock(encoded)
}

// ReadRun returns the run that AppendRun wrote, or an empty run and an error.
func (f *File) ReadRun(handle BlockHandle) (*Run, error) {
	loaded := new(Run)
	return loaded, f.readRunInto(loaded, handle)
}

func (f *File) readRunInto(target *Run, handle BlockHandle) error {
	data, err := f.readBlockInto(target.Data, handle)
	reader := wire.NewReader(data)
	count := reader.ReadCount()
	entries := slices.Grow(target.Entries[:0], count)[:count]
	for index := range entries {
		keyLength, valueLength := int(reader.ReadUvarint()), int(reader.ReadVarint())
		offset := len(data) - len(reader.Remaining())
		key := reader.ReadFixed(keyLength + max(0, valueLength))[:keyLength]
		entries[index] = Entry{GetSortPrefix(key), uint32(offset), uint32(keyLength), int32(valueLength)}
	}
	*target = Run{data, entries}
	return err
}
