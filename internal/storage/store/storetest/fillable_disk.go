package storetest

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/store"
)

// FillableDisk reports less free space than the store's reserve while IsFull is set.
type FillableDisk struct {
	vfs.FS
	IsFull atomic.Bool
}

// Configure puts a store on the disk. Pass it to NewNode.
func (d *FillableDisk) Configure(options *store.Options) {
	d.FS, options.FileSystem = options.FileSystem, d
}

// GetDiskUsage implements vfs.FS.
func (d *FillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes, fullAvailableBytes = 1 << 30, 100 << 20
	if d.IsFull.Load() {
		return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: fullAvailableBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
}
