// Package transferfile stores the files of a scope's transfers, in one directory of a store. They are never synced, so each user has a checksum.
package transferfile

import (
	"errors"
	"io/fs"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
)

const directoryName = "scope-transfers"

// Directory is the directory of Store.
type Directory struct{ Store *store.Store }

func (d Directory) getFileSystem() vfs.FS { return d.Store.GetOptions().FileSystem }

func (d Directory) getPath(name string) string {
	return d.getFileSystem().PathJoin(d.Store.GetOptions().Directory, directoryName, name)
}

// OpenFile creates the file if it is absent. writer decides how much of the disk's reserve its writes can use.
func (d Directory) OpenFile(name string, writer disk.Writer) (*File, error) {
	if err := d.getFileSystem().MkdirAll(d.getPath(""), 0o700); err != nil {
		return nil, err
	}
	file, err := d.getFileSystem().OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, disk.MarkFull(err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{Name: name, guard: d.Store.GetDisk(), writer: writer, file: file, size: info.Size()}, nil
}

// RenameFile replaces the file newName. Both must be closed.
func (d Directory) RenameFile(name, newName string) error {
	return d.getFileSystem().Rename(d.getPath(name), d.getPath(newName))
}

// LinkFile gives a complete file a second name.
func (d Directory) LinkFile(name, newName string) error {
	return disk.MarkFull(vfs.LinkOrCopy(d.getFileSystem(), d.getPath(name), d.getPath(newName)))
}

// RemoveFile ignores a failure, since RemoveOldFiles repeats it.
func (d Directory) RemoveFile(name string) { _ = d.getFileSystem().Remove(d.getPath(name)) }

// ListFiles returns the names that start with prefix. It returns none after a failure.
func (d Directory) ListFiles(prefix string) (matches []string) {
	names, _ := d.getFileSystem().List(d.getPath(""))
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			matches = append(matches, name)
		}
	}
	return matches
}

// RemoveFiles is RemoveFile for each of ListFiles.
func (d Directory) RemoveFiles(prefix string) {
	for _, name := range d.ListFiles(prefix) {
		d.RemoveFile(name)
	}
}

// RemoveOldFiles removes the files whose last write is more than maxAge ago.
func (d Directory) RemoveOldFiles(maxAge time.Duration) error {
	fileSystem := d.getFileSystem()
	names, err := fileSystem.List(d.getPath(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if info, statErr := fileSystem.Stat(d.getPath(name)); statErr == nil && time.Since(info.ModTime()).Abs() > maxAge {
			err = errors.Join(err, fileSystem.Remove(d.getPath(name)))
		}
	}
	return err
}

// File is an open file that grows at its end. All methods but Close are safe for concurrent use.
type File struct {
	Name   string
	guard  *disk.Guard
	writer disk.Writer
	file   vfs.File

	mutex sync.Mutex
	size  int64
}

// GetSize returns the number of written bytes.
func (f *File) GetSize() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.size
}

// Append writes data, which the file system can modify, and returns its offset.
func (f *File) Append(data []byte) (offset int64, _ error) {
	if err := f.guard.CheckSpace(f.writer, len(data)); err != nil {
		return 0, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	offset = f.size
	byteCount, err := f.file.WriteAt(data, offset)
	f.size += int64(byteCount)
	return offset, disk.MarkFull(err)
}

// Write is Append as an io.Writer.
func (f *File) Write(data []byte) (int, error) {
	if _, err := f.Append(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) { return f.file.ReadAt(buffer, offset) }

// Close ignores a failure, since a checksum covers the content. Closing again does nothing.
func (f *File) Close() {
	if f.file != nil {
		_ = f.file.Close()
		f.file = nil
	}
}
