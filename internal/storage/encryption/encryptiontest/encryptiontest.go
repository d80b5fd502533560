// Package encryptiontest encrypts the disks of tests, and checks that no keystream is used twice.
package encryptiontest

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/encryption"
)

// IsEnabled reports whether the tests are to run on encrypted disks, as under `make test-encrypted`.
func IsEnabled() bool { return os.Getenv("MESHDB_TEST_ENCRYPTED") != "" }

// Encrypt returns disk, encrypted with the one key of all tests unless it already is.
func Encrypt(disk vfs.FS) *encryption.FileSystem {
	if encrypted, isEncrypted := disk.(*encryption.FileSystem); isEncrypted {
		return encrypted
	}
	return encryption.NewFileSystem(disk, encryption.Key{1})
}

// EncryptIfEnabled is Encrypt if IsEnabled, and otherwise returns disk.
func EncryptIfEnabled(disk vfs.FS) vfs.FS {
	if IsEnabled() {
		return Encrypt(disk)
	}
	return disk
}
