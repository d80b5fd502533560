// Package damagetest damages files, for tests.
package damagetest

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/encryption"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/keyring"
)

// Kind is a way to damage a file.
type Kind string

// The kinds of damage.
const (
	FlipBit    Kind = "flip"
	ZeroSector Kind = "zero"
	Truncate   Kind = "truncate"
	Delete     Kind = "delete"
	// MimicFlip changes five bytes so that their CRC-32C is that of one flipped bit.
	MimicFlip Kind = "mimic"
)

// Kinds lists every kind.
var Kinds = []Kind{FlipBit, ZeroSector, Truncate, Delete, MimicFlip}

const sectorBytes = 512

// findDecryption returns the file system that decrypts the file at path, or nil if it is plain. Its key is that
// of encryptiontest, or that of the enclosing data directory, which MESHDB_KEY_FILE opens.
func findDecryption(t testing.TB, disk vfs.FS, path string) *encryption.FileSystem {
	t.Helper()
	if !encryptiontest.IsEnabled() {
		return nil
	}
	if stored, _ := atomicfile.ReadFile(disk, path); !bytes.HasPrefix(stored, []byte(encryption.Magic)) {
		return nil
	}
	for directory := disk.PathDir(path); directory != disk.PathDir(directory); directory = disk.PathDir(directory) {
		keys, err := keyring.Open(keyring.Directory{FileSystem: disk, Path: directory}, &keyring.Credentials{KeyFile: os.Getenv("MESHDB_KEY_FILE")})
		if require.NoError(t, err); keys != nil {
			return keys.NewFileSystem(disk)
		}
	}
	return encryptiontest.Encrypt(disk)
}

// ReadFile returns the content of a file, decrypted.
func ReadFile(t testing.TB, fileSystem vfs.FS, path string) []byte {
	t.Helper()
	if decrypting := findDecryption(t, fileSystem, path); decrypting != nil {
		fileSystem = decrypting
	}
	content, err := atomicfile.ReadFile(fileSystem, path)
	require.NoError(t, err)
	return content
}

// ListFiles returns the sorted paths of the files in directory and its subdirectories.
func ListFiles(t testing.TB, fileSystem vfs.FS, directory string) (paths []string) {
	t.Helper()
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := fileSystem.PathJoin(directory, name)
		if info, err := fileSystem.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, ListFiles(t, fileSystem, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

// DamageAt damages the file at path, at offset of its content. It changes the stored bytes of an encrypted file.
// Hard links to the file keep the old content.
func DamageAt(t testing.TB, fileSystem vfs.FS, path string, kind Kind, offset int) {
	t.Helper()
	content, err := atomicfile.ReadFile(fileSystem, path)
	require.NoError(t, err)
	if decrypting := findDecryption(t, fileSystem, path); decrypting != nil {
		storedOffset, err := decrypting.GetStoredOffset(path, int64(offset))
		require.NoError(t, err)
		offset = min(int(storedOffset), len(content)-1)
	}
	switch {
	case kind == Delete:
		require.NoError(t, fileSystem.Remove(path))
		return
	case len(content) == 0:
	case kind == FlipBit:
		content[offset] ^= 1 << (offset % 7)
	case kind == MimicFlip:
		// Adding the generator polynomial leaves a CRC unchanged. This omits its highest term.
		difference := binary.LittleEndian.AppendUint64(nil, crc32.Castagnoli<<1)
		subtle.XORBytes(content[offset:], content[offset:], difference)
	case kind == ZeroSector:
		start := offset / sectorBytes * sectorBytes
		clear(content[start:min(start+sectorBytes, len(content))])
	case kind == Truncate:
		content = content[:offset]
	}
	require.NoError(t, atomicfile.Replace(fileSystem, path, content))
}

// DamageRandomly is DamageAt for an offset before the file's trailing zeros.
func DamageRandomly(t testing.TB, fileSystem vfs.FS, path string, kind Kind, random *rand.Rand) {
	t.Helper()
	byteCount := len(bytes.TrimRight(ReadFile(t, fileSystem, path), "\x00"))
	offset := random.IntN(max(1, byteCount))
	t.Logf("%s %s at offset %d of %d", kind, path, offset, byteCount)
	DamageAt(t, fileSystem, path, kind, offset)
}

// DamageText damages the last occurrence of text in each file below directory, and requires that there is one.
func DamageText(t testing.TB, fileSystem vfs.FS, directory string, kind Kind, text string) {
	t.Helper()
	damagedCount := 0
	for _, path := range ListFiles(t, fileSystem, directory) {
		if offset := bytes.LastIndex(ReadFile(t, fileSystem, path), []byte(text)); offset >= 0 {
			DamageAt(t, fileSystem, path, kind, offset)
			damagedCount++
		}
	}
	require.Positive(t, damagedCount, "no file holds %q", text)
}

// CloneDisk returns what a crash of the process leaves, which includes unsynced data.
func CloneDisk(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}
