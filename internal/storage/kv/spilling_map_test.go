package kv

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/extsort"
)

func newBlockFile(t *testing.T) *extsort.File {
	database, err := Open(Options{Directory: "store", FileSystem: vfs.NewMem(), Logger: slog.Default(), CacheBytes: 1 << 20}, nil)
	require.NoError(t, err)
	require.NoError(t, database.RecoverStaging())
	file := (&extsort.File{Directory: database}).Retain()
	t.Cleanup(func() {
		file.Release()
		require.NoError(t, database.Close())
	})
	return file
}

func getMapKey(target Space, key []byte) string { return string(target.GetKey(key)) }

func TestSpillingMapAndItsCopiesMatchGoMaps(t *testing.T) {
	const spaceCount = 3
	random, file := rand.New(rand.NewPCG(1, 2)), newBlockFile(t)
	drawKey := func() []byte { return []byte{byte(random.IntN(24)), byte(random.IntN(24))}[:1+random.IntN(2)] }
	drawBound := func() []byte { return [][]byte{nil, drawKey(), drawKey()}[random.IntN(3)] }
	actual, expected := NewSpillingMap(file, 100<<10), map[string][]byte{}
	savedActual, savedExpected := actual.Copy(), maps.Clone(expected)
	for step := range 4000 {
		target, key := Space{KindRow, uint64(random.IntN(spaceCount))}, drawKey()
		expectedValue, isExpected := expected[getMapKey(target, key)]
		value, found := actual.Get(target, key)
		require.Equal(t, isExpected, found)
		require.Equal(t, expectedValue, value)

		value = [][]byte{nil, {}, bytes.Repeat([]byte{byte(step)}, random.IntN(3000))}[random.IntN(3)]
		actual.Set(target, key, value)
		expected[getMapKey(target, key)] = value
		require.NoError(t, actual.LimitMemory())
		switch {
		case step%500 == 200:
			savedActual, savedExpected = actual.Copy(), maps.Clone(expected)
		case step%1000 == 499:
			actual, expected = savedActual.Copy(), maps.Clone(savedExpected)
		case step%20 == 0:
			requireEqualRange(t, expected, actual, target, KeyRange{drawBound(), drawBound(), random.IntN(2) == 0})
		}
	}
	require.Greater(t, len(actual.spaces[0].runs), 5)
	require.Greater(t, len(actual.spaces[0].runs[0].LastKeys), 1)
	require.Equal(t, []Space{{KindRow, 0}, {KindRow, 1}, {KindRow, 2}}, actual.ListSpaces(KindRow))
	iterated := map[string][]byte{}
	for _, target := range actual.ListSpaces(KindRow) {
		var previousKey []byte
		for key, value := range actual.Iterate(target) {
			require.Less(t, previousKey, key)
			iterated[getMapKey(target, key)], previousKey = value, key
		}
	}
	require.Equal(t, expected, iterated)
	require.NoError(t, file.Err())
}

func requireEqualRange(t *testing.T, expected map[string][]byte, actual *SpillingMap, target Space, keys KeyRange) {
	expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(fullKey string) bool {
		return fullKey[:SpacePrefixLength] != getMapKey(target, nil) || fullKey < getMapKey(target, keys.Lower) || keys.Upper != nil && fullKey >= getMapKey(target, keys.Upper)
	})
	if keys.Reverse {
		slices.Reverse(expectedKeys)
	}
	for _, fullKey := range expectedKeys {
		key, found := actual.FindFirstKey(target, keys)
		require.True(t, found)
		require.Equal(t, fullKey, getMapKey(target, key))
		keys.SkipThrough(key)
	}
	_, found := actual.FindFirstKey(target, keys)
	require.False(t, found)
}

func TestDamagedBlockOfASpillingMapIsReported(t *testing.T) {
	file, key := newBlockFile(t), []byte("key")
	entries := NewSpillingMap(file, 0)
	entries.Set(LocalSpace, key, []byte("value"))
	require.NoError(t, entries.LimitMemory())
	stored, err := file.Directory.(*DB).Options.FileSystem.OpenReadWrite("store/staging/1.blocks", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer stored.Close()
	_, err = stored.WriteAt([]byte("?"), 8)
	require.NoError(t, err)
	_, found := entries.Get(LocalSpace, key)
	require.False(t, found)
	require.ErrorContains(t, file.Err(), "checksum mismatch")
}

func TestSpillingMapsOfADatabaseShareALimit(t *testing.T) {
	const maxBytes, mapCount, entryCount = 64 << 10, 40, 40
	database, value := newBlockFile(t).Directory.(*DB), make([]byte, 1<<10)
	var files []*extsort.File
	heldBytes := 0
	for range mapCount {
		file := (&extsort.File{Directory: database}).Retain()
		entries := NewSpillingMap(file, maxBytes)
		for index := range entryCount {
			entries.Set(Space{KindRow, 1}, []byte{byte(index)}, value)
			require.NoError(t, entries.LimitMemory())
		}
		stored, _ := entries.Get(Space{KindRow, 1}, []byte{0})
		require.Equal(t, value, stored)
		files, heldBytes = append(files, file), heldBytes+entries.recentBytes
	}
	require.LessOrEqual(t, heldBytes, maxBytes*sharedLimitFactor+mapCount*maxBytes/pressureLimitDivisor)
	for _, file := range files {
		file.Release()
	}
	require.Zero(t, database.writeSetBytes.Load())
}
