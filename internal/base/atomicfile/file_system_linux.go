package atomicfile

import (
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

var platformFileSystem vfs.FS = linuxFS{vfs.Default}

// linuxFS opens the files that commits can wait for: tables to read, and the write-ahead log. vfs.Default probes each file
// with statfs and sync_file_range, which these never use.
type linuxFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (l linuxFS) Unwrap() vfs.FS { return l.FS }

// Open implements vfs.FS.
func (linuxFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return openLinuxFile(path, os.O_RDONLY, options...)
}

// Create implements vfs.FS. It replaces an existing file, which can have other links.
func (l linuxFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-wal" {
		if file, err := openLinuxFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL); !errors.Is(err, fs.ErrExist) {
			return file, err
		}
	}
	return l.FS.Create(path, category)
}

// ReuseForWrite implements vfs.FS.
func (l linuxFS) ReuseForWrite(oldPath, newPath string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := l.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return openLinuxFile(newPath, os.O_RDWR)
}

func openLinuxFile(path string, flags int, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := os.OpenFile(path, flags, 0o666)
	if err != nil {
		return nil, err
	}
	file := linuxFile{plainFile{opened}}
	for _, option := range options {
		option.Apply(file)
	}
	return file, nil
}

type linuxFile struct{ plainFile }

func (f linuxFile) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

func (f linuxFile) Prefetch(offset, length int64) error {
	return unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_WILLNEED)
}
