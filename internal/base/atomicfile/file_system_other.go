//go:build !linux && !windows

package atomicfile

import "github.com/cockroachdb/pebble/v2/vfs"

var platformFileSystem = vfs.Default
