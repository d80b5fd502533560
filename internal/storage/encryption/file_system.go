// Package encryption is a vfs.FS that encrypts the content of files with AES-256 in counter mode. It does not authenticate
// content, so that a flipped bit stays one bit, which package damage can correct.
//
// No keystream encrypts two contents, because:
//   - Each creation or reuse of a file draws a salt, from which the file's key is derived.
//   - A file of Create has one keystream. Only the handle that created it extends it, so no copy of the file is ever extended.
//   - A file of OpenReadWrite has a nonce in each sector, and each write draws new ones.
//
// A range that was never written, or that a power loss has dropped, reads as arbitrary bytes.
package encryption

import (
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
)

const (
	// RewritableCategory makes Create return a file whose content can be overwritten, like one of OpenReadWrite.
	RewritableCategory vfs.DiskWriteCategory = "meshdb-rewritable"
	// RestoringCategory makes OpenReadWrite open a file of Create in place. The caller may write only bytes that
	// the file had at the same offset before it was damaged.
	RestoringCategory vfs.DiskWriteCategory = "meshdb-restoring"
	// logCategory is that of Pebble's write-ahead log.
	logCategory vfs.DiskWriteCategory = "pebble-wal"
)

// FileSystem encrypts the files of another file system. It is safe for concurrent use.
type FileSystem struct {
	vfs.FS
	key   Key
	names nameCipher
	// sectorMutexes is indexed by a byte of a rewritable file's salt, so that all handles of the file share one.
	sectorMutexes [256]sync.RWMutex
}

// NewFileSystem returns a file system that stores its files in base, encrypted with key.
func NewFileSystem(base vfs.FS, key Key) *FileSystem {
	return &FileSystem{FS: base, key: key, names: newNameCipher(key)}
}

// Unwrap implements vfs.FS.
func (f *FileSystem) Unwrap() vfs.FS { return f.FS }

// GetStoredPath returns the path of a file in the underlying file system.
func (f *FileSystem) GetStoredPath(path string) string {
	name := f.PathBase(path)
	if encrypted := f.names.encryptName(name); encrypted != name {
		return f.PathJoin(f.PathDir(path), encrypted)
	}
	return path
}

// Create implements vfs.FS.
func (f *FileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	stored, err := f.FS.Create(f.GetStoredPath(path), category)
	if err != nil {
		return nil, err
	} else if category == RewritableCategory {
		return f.startRewritable(stored)
	}
	return f.startStream(stored, category), nil
}

// startStream gives stored a new key. The first write stores the header, so that Pebble can create its empty markers on a full disk.
func (f *FileSystem) startStream(stored vfs.File, category vfs.DiskWriteCategory) vfs.File {
	generated := f.key.generateHeader(streamLayout)
	content := &streamContent{stored: stored, block: generated.deriveCipher(f.key), category: category, unwrittenHeader: generated}
	started := &file{File: stored, header: generated, content: content}
	if category == logCategory {
		return logFile{started}
	}
	return started
}

// ReuseForWrite implements vfs.FS. The file gets a new key, under which its previous content is arbitrary bytes.
func (f *FileSystem) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	stored, err := f.FS.ReuseForWrite(f.GetStoredPath(oldPath), f.GetStoredPath(newPath), category)
	if err != nil {
		return nil, err
	}
	return f.startStream(stored, category), nil
}

// startRewritable gives stored a new key. It closes stored if it fails.
func (f *FileSystem) startRewritable(stored vfs.File) (vfs.File, error) {
	generated := f.key.generateHeader(rewritableLayout)
	if err := generated.writeCopies(stored); err != nil {
		return nil, errors.Join(err, stored.Close())
	}
	return f.wrapFile(stored, generated, RewritableCategory), nil
}

func (f *FileSystem) wrapFile(stored vfs.File, found *header, category vfs.DiskWriteCategory) *file {
	block := found.deriveCipher(f.key)
	if found.isRewritable() {
		return &file{File: stored, header: found, content: rewritableContent{stored, block, &f.sectorMutexes[found[saltOffset]]}}
	}
	return &file{File: stored, header: found, content: &streamContent{stored: stored, block: block, category: category}}
}

// loadFile reads the header of stored. It closes stored if it fails.
func (f *FileSystem) loadFile(stored vfs.File, category vfs.DiskWriteCategory) (*file, error) {
	// The size is read first, so that the bytes of a concurrent first write do not count as lost.
	info, statErr := stored.Stat()
	found, err := f.key.readHeader(stored)
	if err := errors.Join(statErr, err); err != nil {
		return nil, errors.Join(err, stored.Close())
	} else if found == nil {
		return &file{File: stored, content: lostContent{found.getContentSize(info.Size())}}, nil
	}
	return f.wrapFile(stored, found, category), nil
}

func (f *FileSystem) openFile(path string, options ...vfs.OpenOption) (*file, error) {
	stored, err := f.FS.Open(f.GetStoredPath(path), options...)
	if err != nil {
		return nil, err
	}
	return f.loadFile(stored, vfs.WriteCategoryUnspecified)
}

// Open implements vfs.FS. A file that has lost both headers reads as zeros, as if its sectors were lost.
func (f *FileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.openFile(path, options...)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// HasHeader reports whether the file at path has an intact header of the file system's key.
func (f *FileSystem) HasHeader(path string) (bool, error) {
	opened, err := f.openFile(path)
	if err != nil {
		return false, err
	}
	return opened.header != nil, opened.Close()
}

// GetStoredOffset returns where the underlying file holds the byte at offset of the file at path.
func (f *FileSystem) GetStoredOffset(path string, offset int64) (int64, error) {
	opened, err := f.openFile(path)
	if err != nil {
		return 0, err
	}
	if opened.header.isRewritable() {
		sectorOffset, _ := locateSectors(offset, 1)
		return sectorOffset + nonceBytes + offset%SectorContentBytes, opened.Close()
	}
	return contentOffset + offset, opened.Close()
}

// OpenReadWrite implements vfs.FS. Unless category is RestoringCategory, it first replaces a file of Create by a rewritable copy.
// Calls for one path must not overlap.
func (f *FileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	stored, err := f.FS.OpenReadWrite(f.GetStoredPath(path), category, options...)
	if err != nil {
		return nil, err
	}
	opened, err := f.loadFile(stored, category)
	switch {
	case err != nil:
		return nil, err
	case category == RestoringCategory && opened.header == nil:
		return f.startStream(stored, category), nil
	case category == RestoringCategory || opened.header.isRewritable():
		return opened, nil
	case opened.content == lostContent{size: 0}:
		return f.startRewritable(stored)
	}
	if err := errors.Join(opened.Close(), f.makeRewritable(path)); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(path, category, options...)
}

func (f *FileSystem) makeRewritable(path string) error {
	return atomicfile.ReplaceStream(f, path, RewritableCategory, func(output io.Writer) error {
		source, err := f.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(output, source)
		return errors.Join(err, source.Close())
	})
}

// Stat implements vfs.FS. It opens a file that has content, because the size depends on the layout.
func (f *FileSystem) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(f.GetStoredPath(path))
	if err != nil || info.IsDir() || info.Size() == 0 {
		return info, err
	}
	stored, err := f.FS.Open(f.GetStoredPath(path))
	if err != nil {
		return nil, err
	}
	found, err := f.key.readHeader(stored)
	return fileInfo{info, found.getContentSize(info.Size())}, errors.Join(err, stored.Close())
}

// List implements vfs.FS.
func (f *FileSystem) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	for index, name := range names {
		names[index] = f.names.decryptName(name)
	}
	return names, err
}

// Link implements vfs.FS.
func (f *FileSystem) Link(oldPath, newPath string) error {
	return f.FS.Link(f.GetStoredPath(oldPath), f.GetStoredPath(newPath))
}

// Rename implements vfs.FS.
func (f *FileSystem) Rename(oldPath, newPath string) error {
	return f.FS.Rename(f.GetStoredPath(oldPath), f.GetStoredPath(newPath))
}

// Remove implements vfs.FS.
func (f *FileSystem) Remove(path string) error { return f.FS.Remove(f.GetStoredPath(path)) }

// RemoveAll implements vfs.FS.
func (f *FileSystem) RemoveAll(path string) error { return f.FS.RemoveAll(f.GetStoredPath(path)) }
