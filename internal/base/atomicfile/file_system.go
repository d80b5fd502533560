package atomicfile

import (
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OperatingSystem is the machine's file system. On every platform, syncing a directory makes its entries durable, a file that is
// open for reading can be removed, and vfs.LinkOrCopy works without hard links.
var OperatingSystem vfs.FS = optionalLinkFS{platformFileSystem}

// Private is OperatingSystem, except that only their owner can read the files of Create.
var Private vfs.FS = privateFS{OperatingSystem}

type privateFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (p privateFS) Unwrap() vfs.FS { return p.FS }

// Create implements vfs.FS.
func (p privateFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err := os.WriteFile(path, nil, 0o600); err != nil {
		return nil, err
	}
	return p.OpenReadWrite(path, category)
}

type optionalLinkFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (o optionalLinkFS) Unwrap() vfs.FS { return o.FS }

// Link implements vfs.FS. Linux reports a file system without hard links as EPERM, after which vfs.LinkOrCopy does not copy.
func (o optionalLinkFS) Link(oldPath, newPath string) error {
	err := o.FS.Link(oldPath, newPath)
	if errors.Is(err, fs.ErrPermission) {
		return &os.LinkError{Op: "link", Old: oldPath, New: newPath, Err: errors.ErrUnsupported}
	}
	return err
}
