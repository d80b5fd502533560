package valuestore

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// openFailingStore returns a store whose operations of kind fail with *fault, unless that is nil.
func openFailingStore(fileSystem vfs.FS, kind errorfs.OpKind, fault *error) *Store {
	return openStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind {
			return *fault
		}
		return nil
	})))
}

func requireContent(t *testing.T, store *Store, seed byte) {
	t.Helper()
	content, err := store.Read(ComputeKey(makeContent(seed)))
	require.NoError(t, err)
	require.Equal(t, makeContent(seed), content)
}

func TestReadErrorKeepsTheFile(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileStat, errorfs.OpFileRead} {
		for _, injected := range []error{syscall.EIO, syscall.ENOMEM, syscall.EMFILE} {
			var fault error
			store := openFailingStore(vfs.NewMem(), kind, &fault)
			key := putValue(t, store, 1, true)
			fault = injected
			_, err := store.Read(key)
			require.ErrorIs(t, err, injected)
			require.Empty(t, store.ListLost())
			fault = nil
			requireContent(t, store, 1)
			require.True(t, store.Has(key))
		}
	}
}

func TestUnreadableValueIsReportedReplacedAndRecovered(t *testing.T) {
	var fault error
	store := openFailingStore(vfs.NewMem(), errorfs.OpFileRead, &fault)
	replaced, recovered := putValue(t, store, 1, true), putValue(t, store, 2, true)
	fault = syscall.EIO
	result, err := store.Verify(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, result.Damaged.Count)
	require.False(t, store.Has(replaced))
	putValue(t, store, 1, false)
	require.Equal(t, []Key{recovered}, store.ListLost())
	require.NoError(t, store.RemoveLostPins())
	require.EqualValues(t, 1, store.GetUnconfirmed().Count)

	fault = nil
	result, err = store.Verify(t.Context())
	require.NoError(t, err)
	require.Equal(t, ScanResult{Intact: Totals{2, 2000}}, result)
	requireContent(t, store, 2)
	require.EqualValues(t, 2, store.GetUnconfirmed().Count)
}

func TestValueIsNotHeldUntilItsNameIsDurable(t *testing.T) {
	var fault error
	store := openFailingStore(vfs.NewMem(), errorfs.OpOpenDir, &fault)
	putValue(t, store, 1, false)
	fault = syscall.EIO
	key, err := store.NewLease().Put(makeContent(2))
	require.ErrorIs(t, err, syscall.EIO)
	require.False(t, store.Has(key))
}
