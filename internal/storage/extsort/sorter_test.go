package extsort

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// memoryDirectory has at most one file.
type memoryDirectory struct{ file vfs.File }

func (d *memoryDirectory) CreateTemporaryFile() (_ vfs.File, path string, err error) {
	d.file, err = vfs.NewMem().Create("blocks", vfs.WriteCategoryUnspecified)
	return d.file, "blocks", err
}
func (d *memoryDirectory) RemoveTemporaryFile(string)   { d.file = nil }
func (d *memoryDirectory) AddBufferedBytes(int64) int64 { return 0 }

func TestSorterIsStableAtEveryMemoryLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, maxBytes := range []int{1, 4 << 10, 3 * sorterBlockBytes, 1 << 30} {
		directory := new(memoryDirectory)
		sorter := NewSorter(directory, maxBytes)
		var expected [][2][]byte
		for index := range 3000 {
			key, value := bytes.Repeat(fmt.Append(nil, random.IntN(40)), random.IntN(7)), bytes.Repeat(fmt.Append(nil, index), random.IntN(300))
			require.NoError(t, sorter.AddRecord(key, value))
			expected = append(expected, [2][]byte{key, value})
		}
		slices.SortStableFunc(expected, func(left, right [2][]byte) int { return bytes.Compare(left[0], right[0]) })
		require.NoError(t, sorter.ScanRecords(func(key, value []byte) error {
			require.True(t, bytes.Equal(expected[0][0], key) && bytes.Equal(expected[0][1], value), "maxBytes %d", maxBytes)
			expected = expected[1:]
			return nil
		}))
		require.Empty(t, expected)
		require.Equal(t, maxBytes < 1<<30, directory.file != nil)
		sorter.Close()
		require.Nil(t, directory.file)
	}
}

func TestSorterReportsADamagedFile(t *testing.T) {
	directory := new(memoryDirectory)
	sorter := NewSorter(directory, 1)
	defer sorter.Close()
	for _, key := range []string{"first", "second"} {
		require.NoError(t, sorter.AddRecord([]byte(key), nil))
	}
	_, err := directory.file.WriteAt([]byte("x"), 4)
	require.NoError(t, err)
	require.ErrorContains(t, sorter.ScanRecords(func(key, _ []byte) error { return fmt.Errorf("unexpected key %s", key) }), "checksum mismatch")
}
