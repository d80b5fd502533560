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
func Write(path string, content []byte) error {
	return WriteStream(path, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// WriteStream is Write for content that produce writes. If produce fails, the file at path does not change.
func WriteStream(path string, produce func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), getTemporaryPrefix(filepath.Base(path))+"*")
	if err != nil {
		return fmt.Errorf("create %s: %w", path, errors.Unwrap(err))
	}
	defer os.Remove(file.Name())
	if err := errors.Join(produce(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := OperatingSystem.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncParent(path)
}

// ReplacementSuffix ends the name of the file that a crash during Replace can leave.
const ReplacementSuffix = ".tmp"

// Replace is Write on fileSystem, for a file that has one writer and is in a private directory.
func Replace(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path+ReplacementSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs.File.Write may modify its argument.
	_, err = file.Write(bytes.Clone(content))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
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
