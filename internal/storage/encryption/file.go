package encryption

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// content is the plaintext of a file. WriteAt does not modify its argument.
type content interface {
	io.ReaderAt
	io.WriterAt
}

// file is an open file. Its offsets and its size are those of the plaintext.
type file struct {
	vfs.File
	header   *header // nil if content is a lostContent
	content  content
	position int64
}

// ReadAt implements vfs.File.
func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	return f.content.ReadAt(buffer, offset)
}

// WriteAt implements vfs.File.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	return f.content.WriteAt(data, offset)
}

// Read implements vfs.File.
func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.position)
	if f.position += int64(count); count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

// Write implements vfs.File.
func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

// Stat implements vfs.File.
func (f *file) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	return fileInfo{info, f.header.getContentSize(info.Size())}, nil
}

// Preallocate implements vfs.File.
func (f *file) Preallocate(offset, length int64) error {
	return f.File.Preallocate(contentOffset+offset, length)
}

// Prefetch implements vfs.File.
func (f *file) Prefetch(offset, length int64) error {
	return f.File.Prefetch(contentOffset+offset, length)
}

// SyncTo implements vfs.File.
func (f *file) SyncTo(length int64) (isFullSync bool, _ error) {
	return f.File.SyncTo(contentOffset + length)
}

type fileInfo struct {
	vfs.FileInfo
	size int64
}

// Size implements vfs.FileInfo.
func (f fileInfo) Size() int64 { return f.size }

// lostContent is that of a file without a header: an empty one, a torn first write, or a damaged file.
type lostContent struct{ size int64 }

// ReadAt implements content.
func (l lostContent) ReadAt(buffer []byte, offset int64) (int, error) {
	count := int(min(int64(len(buffer)), max(0, l.size-offset)))
	if clear(buffer[:count]); count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// WriteAt implements content. Only Open returns a file with lostContent.
func (lostContent) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
