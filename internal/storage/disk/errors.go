package disk

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrFull reports a write that would use the disk space reserved for the storage engine. Nothing
// was written, and a retry succeeds once there is room.
var ErrFull = errors.New("not enough free disk space")

// MarkFull wraps the operating system's error for a full disk, or for a file at its size limit, in ErrFull.
func MarkFull(err error) error {
	if err != nil && !errors.Is(err, ErrFull) && (vfs.IsNoSpaceError(err) || errors.Is(err, syscall.EFBIG)) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// StopProcess panics where nothing recovers, and never returns. The SQL and HTTP servers recover a panic of
// their own goroutines, which would leave the node serving from a broken store.
func StopProcess(cause error) {
	go panic(cause)
	select {}
}
