package atomicfile

import (
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/windows"
)

// Open implements vfs.FS. os.Open omits FILE_SHARE_DELETE, and a sharing mode holds for all hard links of a file. A table that
// the store has open could then not be removed from a checkpoint or a branch.
func (windowsFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	var handle windows.Handle
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err == nil {
		handle, err = windows.CreateFile(encodedPath, windows.GENERIC_READ, shareMode, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return plainFile{os.NewFile(uintptr(handle), path)}, nil
}
