package valuestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func getOnlyPin(t *testing.T, store *Store) Pin {
	t.Helper()
	pins, _ := store.ListPins(0)
	require.Len(t, pins, 1)
	return pins[0]
}

func TestPinsOfFormat4AreRead(t *testing.T) {
	for suffix, expected := range map[string]PinState{"": PinUnconfirmed, ".confirmed": PinConfirmed} {
		store := openStore(vfs.NewMem())
		key := putValue(t, store, 1, false)
		file, err := store.fileSystem.Create(store.getPinPath(key, suffix), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		store = openStore(store.fileSystem)
		pin := getOnlyPin(t, store)
		require.Equal(t, expected, pin.State)
		require.Equal(t, expected == PinConfirmed, pin.HasUnknownHolder())
		require.Zero(t, pin.GetWriteID())
		require.NoError(t, store.Confirm(pin, "north"))
		require.True(t, getOnlyPin(t, openStore(store.fileSystem)).IsConfirmedBy("north"))
	}
}

func TestWithdrawalIsDurableAndVoidsEarlierAnswers(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(fileSystem)
	putValue(t, store, 1, true)
	written := getOnlyPin(t, store)
	require.NoError(t, store.Confirm(written, "north"))
	require.NoError(t, store.syncPins())
	require.NoError(t, store.WithdrawAnswers(written))
	require.NoError(t, store.Confirm(written, "north"))
	for _, opened := range []*Store{store, openStore(fileSystem.CrashClone(vfs.CrashCloneCfg{}))} {
		require.Equal(t, PinUnconfirmed, getOnlyPin(t, opened).State)
		require.NotEqual(t, written.GetWriteID(), getOnlyPin(t, opened).GetWriteID())
	}
}

func TestValuesThatNoServerHoldsAreNeitherCachedNorSilentlyLost(t *testing.T) {
	store := openStore(vfs.NewMem())
	unneeded, ofBranch := putValue(t, store, 1, true), putValue(t, store, 2, false)
	lease := store.NewLease()
	require.NoError(t, lease.PinForBranch(ofBranch, unneeded))
	lease.Release()
	require.NoError(t, store.MarkUnneeded(getOnlyPin(t, store)))
	store = openStore(store.fileSystem)
	require.Equal(t, unneeded, getOnlyPin(t, store).Key)
	require.Zero(t, store.GetUnconfirmed())
	require.NoError(t, store.TrimCache(0))
	requireKeys(t, store, unneeded, ofBranch)
	for _, key := range []Key{unneeded, ofBranch} {
		require.NoError(t, store.fileSystem.Remove(store.getPath(key, "")))
	}
	_, err := store.Verify(t.Context())
	require.NoError(t, err)
	require.ElementsMatch(t, []Key{unneeded, ofBranch}, store.ListLost())
}
