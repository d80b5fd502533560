//go:build linux || windows

package atomicfile

import (
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// plainFile implements vfs.File, whose wrapper of os.File Pebble does not export.
type plainFile struct{ *os.File }

func (plainFile) Prefetch(_, _ int64) error    { return nil }
func (plainFile) Preallocate(_, _ int64) error { return errors.ErrUnsupported }
func (plainFile) SyncTo(int64) (bool, error)   { return false, nil }
func (f plainFile) SyncData() error            { return f.Sync() }

func (f plainFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return fileInfo{info}, err
}

type fileInfo struct{ fs.FileInfo }

func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
