package sim

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/encryption/encryptiontest"
)

// chooseEncryption returns what a new node accesses its disks through. A third of the empty disks are encrypted, and
// one with a store stays as it is.
func (c *cluster) chooseEncryption(disk *vfs.MemFS) func(vfs.FS) vfs.FS {
	isEncrypted := c.encryptionRandom.IntN(3) == 0 || encryptiontest.IsEnabled()
	if names, _ := disk.List("store"); len(names) > 0 {
		isEncrypted = slices.ContainsFunc(names, func(name string) bool {
			hasHeader, _ := encryptiontest.Encrypt(disk).HasHeader(disk.PathJoin("store", name))
			return hasHeader
		})
	}
	if !isEncrypted {
		return func(disk vfs.FS) vfs.FS { return disk }
	}
	c.paths["encrypted disk"]++
	return c.keystreams.Encrypt
}
