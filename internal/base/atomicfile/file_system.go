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
