// Package atomicfile writes files that only their owner can read, so that a crash leaves the old content or the
// whole new one.
package atomicfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Write durably creates or replaces the file at path.
func Write(path string, content []byte) error { return WriteThrough(OperatingSystem, path, content) }

// WriteThrough is Write through fileSystem, which is OperatingSystem or wraps it.
func WriteThrough(fileSystem vfs.FS, path string, content []byte) error {
	return writePrivately(fileSystem, path, newProducer(content))
}

func newProducer(content []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		// vfs.File.Write may modify its argument.
		_, err := output.Write(bytes.Clone(content))
		return err
	}
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// WriteStream is Write for content that produce writes. If produce fails, the file at path does not change.
func WriteStream(path string, produce func(io.Writer) error) error {
	return writePrivately(OperatingSystem, path, produce)
}

func writePrivately(fileSystem vfs.FS, path string, produce func(io.Writer) error) error {
	// A vfs.FS cannot choose a file's mode.
	temporary, err := os.CreateTemp(filepath.Dir(path), getTemporaryPrefix(filepath.Base(path))+"*")
	if err != nil {
		return fmt.Errorf("create %s: %w", path, errors.Unwrap(err))
	}
	defer os.Remove(temporary.Name())
	_ = temporary.Close() // it is empty
	file, err := fileSystem.OpenReadWrite(temporary.Name(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(produce(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporary.Name(), path); err != nil {
		return err
	}
	return SyncParent(path)
}

// ReplacementSuffix ends the name of the file that a crash during Replace can leave.
const ReplacementSuffix = ".tmp"

// Replace is Write on fileSystem, for a file that has one writer and is in a private directory.
func Replace(fileSystem vfs.FS, path string, content []byte) error {
	return ReplaceStream(fileSystem, path, vfs.WriteCategoryUnspecified, newProducer(content))
}

// ReplaceStream is Replace for content that produce writes to a file of category.
func ReplaceStream(fileSystem vfs.FS, path string, category vfs.DiskWriteCategory, produce func(io.Writer) error) error {
	file, err := fileSystem.Create(path+ReplacementSuffix, category)
	if err != nil {
		return err
	}
	if err := errors.Join(produce(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+ReplacementSuffix, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

func getTemporaryPrefix(targetName string) string { return "." + targetName + "." }

// IsTemporaryName reports whether name is that of a file that a crash can leave beside targetName while it is written.
func IsTemporaryName(name, targetName string) bool {
	suffix, hasPrefix := strings.CutPrefix(name, getTemporaryPrefix(targetName))
	_, err := strconv.ParseUint(suffix, 10, 64)
	return hasPrefix && err == nil
}

// SyncParent makes the creation of the file or directory at path durable.
func SyncParent(path string) error {
	return SyncDirectory(OperatingSystem, filepath.Dir(filepath.Clean(path)))
}

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
