package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/keyring"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/valuestore"
)

// Opening a directory migrates it, and its own release then refuses it. A command that only looks opens a temporary copy instead.

// inspectionDirectoryName is the entry of a data directory that holds the copy. lockDirectory removes one that a crash has left.
const inspectionDirectoryName = "inspection.tmp"

// formatLine starts the instance file of a directory that this build has opened or written.
var formatLine = fmt.Sprintf("format %d\n", kv.FormatVersion)

// OpenWithoutMigration is Open for a directory of this build's format, and otherwise OpenCopy.
func OpenWithoutMigration(options Options) (*Node, error) {
	if instance, _ := os.ReadFile(filepath.Join(options.Directory, instanceFileName)); strings.HasPrefix(string(instance), formatLine) {
		return Open(options)
	}
	return OpenCopy(options, filepath.Join(options.Directory, inspectionDirectoryName))
}

// OpenCopy opens a copy of the node in copyDirectory, which it replaces and which Close removes. The original is locked meanwhile, and is
// not changed. On one file system, the copy shares the large files.
func OpenCopy(options Options, copyDirectory string) (*Node, error) {
	original := options.Directory
	if err := CheckDirectory(original); err != nil {
		return nil, err
	} else if _, err := CheckAccess(original, options.getCredentials()); err != nil {
		return nil, err
	}
	lock, err := acquireLock(original)
	if err != nil {
		return nil, err
	}
	removeCopy := func() error { return atomicfile.OperatingSystem.RemoveAll(copyDirectory) }
	closers := []func() error{lock.Unlock, removeCopy}
	var opened *Node
	if err = removeCopy(); err == nil {
		err = copyEntries(original, copyDirectory)
	}
	if options.Directory = copyDirectory; err == nil {
		opened, err = Open(options)
	}
	if err != nil {
		return nil, errors.Join(err, closeParts(closers))
	}
	opened.closers = append(closers, opened.closers...)
	return opened, nil
}

// copyEntries copies the entries of a locked data directory that its node reads.
func copyEntries(source, destination string) error {
	if err := os.Mkdir(destination, 0o700); err != nil {
		return err
	}
	for _, root := range slices.Concat(getKeyringDirectory(source).Entries, keyring.ListFileNames(), []string{tokenFileName}) {
		if root == keptDirectoryName || !isPresent(source, root) {
			continue
		}
		err := fs.WalkDir(os.DirFS(source), root, func(name string, entry fs.DirEntry, err error) error {
			sourcePath, destinationPath := filepath.Join(source, name), filepath.Join(destination, name)
			switch extension := path.Ext(name); {
			case err != nil:
				return err
			case entry.IsDir():
				return os.Mkdir(destinationPath, 0o700)
			case extension == ".sst" || extension == ".blob" || extension == "" && root == valuestore.DirectoryName: // these are immutable
				return vfs.LinkOrCopy(vfs.Default, sourcePath, destinationPath)
			}
			return vfs.Copy(vfs.Default, sourcePath, destinationPath)
		})
		if err != nil {
			return fmt.Errorf("copying %s to %s: %w", source, destination, err)
		}
	}
	return nil
}
