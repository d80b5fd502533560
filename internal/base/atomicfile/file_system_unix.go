//go:build !windows

package atomicfile

import "github.com/cockroachdb/pebble/v2/vfs"

// OperatingSystem is the machine's file system, on which syncing a directory makes its entries durable.
var OperatingSystem = vfs.Default
