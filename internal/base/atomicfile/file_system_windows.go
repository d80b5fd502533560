package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/windows"
)

var platformFileSystem vfs.FS = windowsFS{vfs.Default}

type windowsFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (w windowsFS) Unwrap() vfs.FS { return w.FS }

// Rename implements vfs.FS.
func (w windowsFS) Rename(oldPath, newPath string) error {
	return retryWhileInUse(func() error { return w.FS.Rename(oldPath, newPath) })
}

// Remove implements vfs.FS.
func (w windowsFS) Remove(path string) error {
	return retryWhileInUse(func() error { return w.FS.Remove(path) })
}

// RemoveAll implements vfs.FS, through Remove. os.RemoveAll needs FileDispositionInformationEx, which wine 8 lacks.
// Without POSIX deletion, a deleted link keeps its name while the file is open. Its directory then remains, and becomes empty later.
func (w windowsFS) RemoveAll(path string) error {
	var paths []string
	err := filepath.WalkDir(path, func(entryPath string, _ fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		paths = append(paths, entryPath)
		return err
	})
	for _, entryPath := range slices.Backward(paths) {
		removeErr := w.Remove(entryPath)
		if removeErr != nil && !errors.Is(removeErr, fs.ErrNotExist) && !errors.Is(removeErr, windows.ERROR_DIR_NOT_EMPTY) {
			return removeErr
		}
	}
	return err
}

// retryWhileInUse repeats an operation that fails because another process, such as a virus scanner, has the file open.
func retryWhileInUse(operation func() error) error {
	const timeout, retryDelay = 2 * time.Second, 10 * time.Millisecond
	for start := time.Now(); ; time.Sleep(retryDelay) {
		err := operation()
		if isInUse := errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_ACCESS_DENIED); !isInUse || time.Since(start) > timeout {
			return err
		}
	}
}

// OpenDir implements vfs.FS. With vfs.Default, syncing a directory does nothing.
func (w windowsFS) OpenDir(path string) (vfs.File, error) {
	file, err := w.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return syncedDirectory{file, path}, nil
}

type syncedDirectory struct {
	vfs.File
	path string
}

// Sync implements vfs.File. FlushFileBuffers needs a handle with write access.
func (d syncedDirectory) Sync() error {
	directory, err := os.OpenFile(d.path, os.O_WRONLY|syscall.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if errors.Is(err, os.ErrPermission) {
		// Pebble also syncs ancestors of its directory. This process has changed no entry of one that it cannot write.
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
