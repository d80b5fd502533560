package encryption_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/encryption"
	"meshdb/internal/storage/encryption/encryptiontest"
)

func readFile(t *testing.T, fileSystem vfs.FS, path string) []byte {
	t.Helper()
	content, err := atomicfile.ReadFile(fileSystem, path)
	require.NoError(t, err)
	info, err := fileSystem.Stat(path)
	require.NoError(t, err)
	require.Len(t, content, int(info.Size()))
	return content
}

func drawBytes(random *rand.Rand) []byte {
	data := make([]byte, 1+random.IntN([]int{20, 1000, 5000, 600_000}[random.IntN(13)/4]))
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func requireNoReuse(t *testing.T, audit *encryptiontest.Audit) {
	byteCount, err := audit.GetResult()
	require.NoError(t, err)
	require.Positive(t, byteCount)
}

func TestReadsReturnWhatWasWritten(t *testing.T) {
	for _, category := range []vfs.DiskWriteCategory{vfs.WriteCategoryUnspecified, "pebble-wal", encryption.RewritableCategory} {
		var audit encryptiontest.Audit
		random, fileSystem := rand.New(rand.NewPCG(1, 2)), audit.Encrypt(vfs.NewMem())
		file, err := fileSystem.Create("file", category)
		require.NoError(t, err)
		var expected []byte
		for range 150 {
			data, offset := drawBytes(random), len(expected)
			if category == encryption.RewritableCategory {
				offset -= random.IntN(min(offset, 2000) + 1)
			}
			count, err := file.WriteAt(data, int64(offset))
			require.NoError(t, err)
			require.Equal(t, len(data), count)
			expected = append(expected, data[copy(expected[offset:], data):]...)

			buffer, start := drawBytes(random), random.IntN(len(expected))
			count, err = file.ReadAt(buffer, int64(start))
			require.True(t, bytes.Equal(expected[start:min(len(expected), start+len(buffer))], buffer[:count]))
			require.Equal(t, map[bool]error{true: io.EOF}[count < len(buffer)], err)
		}
		require.NoError(t, file.Close())
		require.True(t, bytes.Equal(expected, readFile(t, fileSystem, "file")))
		requireNoReuse(t, &audit)
	}
}

// Each step continues a random earlier disk, as after a power loss, a restore or a clone, and writes other bytes after its synced ones.
func TestDivergingCopiesShareNoKeystream(t *testing.T) {
	type image struct {
		disk   *vfs.MemFS
		synced []byte
	}
	var audit encryptiontest.Audit
	random, first := rand.New(rand.NewPCG(3, 4)), image{vfs.NewCrashableMem(), []byte("written through Create")}
	require.NoError(t, atomicfile.Replace(audit.Encrypt(first.disk), "file", first.synced))
	images := []image{first}
	for range 200 {
		parent := images[random.IntN(len(images))]
		disk := parent.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		fileSystem, appended := audit.Encrypt(disk), drawBytes(random)
		require.True(t, bytes.HasPrefix(readFile(t, fileSystem, "file"), parent.synced))
		file, err := fileSystem.OpenReadWrite("file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(appended, int64(len(parent.synced)))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		synced := append(bytes.Clone(parent.synced), appended...)
		_, err = file.WriteAt(drawBytes(random), int64(len(synced)))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		images = append(images, image{disk, synced})
	}
	requireNoReuse(t, &audit)
}

func TestPaddedAndRecycledLogsShareNoKeystream(t *testing.T) {
	var audit encryptiontest.Audit
	fileSystem := audit.Encrypt(vfs.NewMem())
	file, err := fileSystem.Create("a.log", "pebble-wal")
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(t, err)
		for index := range 3 {
			_, err = file.Write([]byte(name + "-record"))
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, 100), int64(8*(index+1)))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
		require.Equal(t, strings.Repeat(name+"-record", 3), string(readFile(t, fileSystem, name+".log")[:24]))
		file, err = fileSystem.ReuseForWrite(name+".log", string(name[0]+1)+".log", "pebble-wal")
	}
	requireNoReuse(t, &audit)
}

func TestStreamAcceptsOnlyRepeatedBytes(t *testing.T) {
	var audit encryptiontest.Audit
	fileSystem := audit.Encrypt(vfs.NewMem())
	file, err := fileSystem.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for _, text := range []string{"first", "first and more"} {
		_, err = file.WriteAt([]byte(text), 0)
		require.NoError(t, err)
	}
	_, err = file.WriteAt([]byte("other"), 3)
	require.ErrorIs(t, err, encryption.ErrOverwrite)
	requireNoReuse(t, &audit)

	// The audit detects a caller that breaks the contract of RestoringCategory.
	file, err = fileSystem.OpenReadWrite("file", encryption.RestoringCategory)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("other"), 3)
	require.NoError(t, err)
	_, err = audit.GetResult()
	require.ErrorContains(t, err, "two plaintexts")
}

func TestDamageToTheHeader(t *testing.T) {
	content := bytes.Repeat([]byte("patient "), 1000)
	for name, test := range map[string]struct {
		start, end int
		expected   []byte
	}{
		"first copy": {0, 4096, content}, "salt of the first copy": {20, 28, content}, "second copy": {4096, 4608, content},
		"both copies": {0, 4608, make([]byte, len(content))},
	} {
		disk := vfs.NewMem()
		require.NoError(t, atomicfile.Replace(encryptiontest.Encrypt(disk), "file", content))
		stored := readFile(t, disk, "file")
		require.NotContains(t, string(stored), "patient")
		clear(stored[test.start:test.end])
		require.NoError(t, atomicfile.Replace(disk, "file", stored))
		require.Equal(t, test.expected, readFile(t, encryptiontest.Encrypt(disk), "file"), name)
	}
}

func TestHashesInNamesAreEncrypted(t *testing.T) {
	disk, hash := vfs.NewMem(), strings.Repeat("0123456789abcdef", 4)
	fileSystem := encryptiontest.Encrypt(disk)
	require.NoError(t, atomicfile.Replace(fileSystem, hash+".partial", []byte("scan")))
	require.NoError(t, fileSystem.Link(hash+".partial", hash))
	require.NoError(t, fileSystem.Remove(hash+".partial"))
	require.Equal(t, "scan", string(readFile(t, fileSystem, hash)))
	names, err := fileSystem.List("")
	require.NoError(t, err)
	require.Equal(t, []string{hash}, names)
	require.NotContains(t, disk.String(), hash[:16])
}

func TestReaderOfAGrowingFileSeesWholeSectors(t *testing.T) {
	fileSystem, path := encryptiontest.Encrypt(vfs.Default), t.TempDir()+"/file"
	writer, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	const byteCount = 5000
	var writing sync.WaitGroup
	writing.Go(func() {
		for range byteCount {
			_, err := writer.Write([]byte("x"))
			assert.NoError(t, err)
		}
	})
	for content := []byte(nil); len(content) < byteCount && !t.Failed(); {
		content, err = atomicfile.ReadFile(fileSystem, path)
		assert.NoError(t, err)
		assert.Empty(t, bytes.Trim(content, "x"))
	}
	writing.Wait()
	require.NoError(t, writer.Close())
}

func BenchmarkReadBlock(b *testing.B) {
	for name, category := range map[string]vfs.DiskWriteCategory{"plain": "", "stream": "", "rewritable": encryption.RewritableCategory} {
		b.Run(name, func(b *testing.B) {
			fileSystem, block := vfs.Default, make([]byte, 16<<10)
			if name != "plain" {
				fileSystem = encryptiontest.Encrypt(fileSystem)
			}
			file, err := fileSystem.Create(b.TempDir()+"/file", category)
			require.NoError(b, err)
			defer file.Close()
			_, err = file.Write(block)
			for b.SetBytes(int64(len(block))); b.Loop() && err == nil; {
				_, err = file.ReadAt(block, 0)
			}
			require.NoError(b, err)
		})
	}
}
