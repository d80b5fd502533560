package valuestore

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openStore(fileSystem vfs.FS) *Store {
	return Open(Options{FileSystem: fileSystem, Directory: "/" + DirectoryName})
}

func makeContent(seed byte) []byte { return bytes.Repeat([]byte{seed}, 1000) }

func putValue(t *testing.T, store *Store, seed byte, isPinned bool) Key {
	lease := store.NewLease()
	defer lease.Release()
	key, err := lease.Put(makeContent(seed))
	require.NoError(t, err)
	if isPinned {
		require.NoError(t, lease.Pin(key))
	}
	return key
}

func requireKeys(t *testing.T, store *Store, expected ...Key) {
	t.Helper()
	keys, err := store.List()
	require.NoError(t, err)
	require.ElementsMatch(t, expected, keys)
}

func TestPinnedValueSurvivesPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	key := putValue(t, openStore(fileSystem), 1, true)
	store := openStore(fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	content, err := store.Read(key)
	require.NoError(t, err)
	require.Equal(t, makeContent(1), content)
	require.Equal(t, Totals{1, 1000}, store.GetUnconfirmed())
}

func TestDamagedValueCountsAsMissing(t *testing.T) {
	store := openStore(vfs.NewMem())
	key := putValue(t, store, 1, true)
	file, err := store.fileSystem.OpenReadWrite(store.getPath(key, ""), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{2}, 500)
	require.NoError(t, err)
	_, err = store.Read(key)
	require.ErrorIs(t, err, ErrHashMismatch)
	require.False(t, store.Has(key))
	require.ErrorIs(t, store.NewLease().Pin(key), ErrMissing)
	require.Equal(t, []Key{key}, store.ListLost())
	require.NoError(t, store.RemoveLostPins())
	require.Zero(t, store.GetUnconfirmed())
}

func TestAnswerAboutEarlierWriteConfirmsNothing(t *testing.T) {
	store := openStore(vfs.NewMem())
	putValue(t, store, 1, true)
	pins, changed := store.ListPins(0)
	putValue(t, store, 1, true)
	<-changed
	require.NoError(t, store.Confirm(pins[0], "server"))
	require.EqualValues(t, 1, store.GetUnconfirmed().Count)
	pins, _ = store.ListPins(pins[0].Number)
	require.NoError(t, store.Confirm(pins[0], "server"))
	require.Zero(t, openStore(store.fileSystem).GetUnconfirmed())
}

func TestPartialResumesAndRestartsAfterWrongBytes(t *testing.T) {
	fileSystem, key := vfs.NewMem(), ComputeKey(makeContent(1))
	appendBlock := func(expectedOffset int64, block []byte) *Partial {
		partial, err := openStore(fileSystem).OpenPartial(key, false)
		require.NoError(t, err)
		require.Equal(t, expectedOffset, partial.GetOffset())
		require.NoError(t, partial.Append(block))
		return partial
	}
	require.NoError(t, appendBlock(0, makeContent(2)[:400]).Close())
	require.ErrorIs(t, appendBlock(400, makeContent(1)[400:]).Finish(), ErrHashMismatch)
	require.NoError(t, appendBlock(0, makeContent(1)[:400]).Close())
	require.False(t, openStore(fileSystem).Has(key))
	require.NoError(t, appendBlock(400, makeContent(1)[400:]).Finish())
	require.True(t, openStore(fileSystem).Has(key))
}

func TestSweepKeepsMarkedUnconfirmedLeasedAndNewValues(t *testing.T) {
	store := openStore(vfs.NewMem())
	marked, unconfirmed, leased := putValue(t, store, 1, false), putValue(t, store, 2, true), putValue(t, store, 3, false)
	putValue(t, store, 4, false)
	lease := store.NewLease()
	lease.Add(leased)
	overlapping, err := store.BeginSweep()
	require.NoError(t, err)
	defer overlapping.Close()
	resume := store.SuspendRemovals()
	removed, err := overlapping.RemoveUnmarked(t.Context())
	require.NoError(t, err)
	require.Zero(t, removed)
	resume()
	removed, err = overlapping.RemoveUnmarked(t.Context())
	require.NoError(t, err)
	require.Zero(t, removed)

	sweep, err := store.BeginSweep()
	require.NoError(t, err)
	defer sweep.Close()
	lease.Release()
	sweep.Mark(marked)
	added := putValue(t, store, 5, false)

	removed, err = sweep.RemoveUnmarked(t.Context())
	require.NoError(t, err)
	require.Equal(t, Totals{1, 1000}, removed)
	requireKeys(t, store, marked, unconfirmed, leased, added)
}

func TestTrimCacheRemovesLeastRecentlyUsedExceptOnServer(t *testing.T) {
	store := openStore(vfs.NewMem())
	pinned, used := putValue(t, store, 1, true), putValue(t, store, 2, false)
	putValue(t, store, 3, false)
	require.NoError(t, store.TrimCache(2000))
	_, err := store.Read(used)
	require.NoError(t, err)
	require.NoError(t, store.TrimCache(1000))
	requireKeys(t, store, pinned, used)

	require.NoError(t, store.MarkAsServer())
	require.NoError(t, openStore(store.fileSystem).TrimCache(0))
	requireKeys(t, store, pinned, used)
}
