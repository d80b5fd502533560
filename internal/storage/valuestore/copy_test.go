package valuestore_test

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/valuestore"
)

// observedFS calls beforeCreate before it creates a file.
type observedFS struct {
	vfs.FS
	beforeCreate func()
}

func (o observedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	o.beforeCreate()
	return o.FS.Create(name, category)
}

func TestCopyHasNoPinOfAValueWrittenDuringIt(t *testing.T) {
	source := valuestore.Open(valuestore.Options{FileSystem: vfs.NewMem(), Directory: "values"})
	putValue := func(content string) error {
		lease := source.NewLease()
		defer lease.Release()
		key, err := lease.Put([]byte(content))
		if err != nil {
			return err
		}
		return lease.Pin(key)
	}
	require.NoError(t, putValue("before"))
	putLaterValue := sync.OnceValue(func() error { return putValue("during") })
	options := valuestore.Options{FileSystem: observedFS{vfs.NewMem(), func() { _ = putLaterValue() }}, Directory: "values"}
	result, err := source.CopyTo(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, putLaterValue())
	require.EqualValues(t, 1, result.Intact.Count)

	copied := valuestore.Open(options)
	_, err = copied.Verify(t.Context())
	require.NoError(t, err)
	require.Empty(t, copied.ListLost())
	require.EqualValues(t, 1, copied.GetUnconfirmed().Count)
}
