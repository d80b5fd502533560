package store_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// BenchmarkDurableCommit inserts single rows with a foreign key, on the disk of the temporary directory and
// beside 80 other tables.
func BenchmarkDurableCommit(b *testing.B) {
	for _, clientCount := range []int{1, 32} {
		b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) {
			opened, err := store.Open(store.Options{Directory: b.TempDir(), Node: "server"})
			require.NoError(b, err)
			defer func() { require.NoError(b, opened.Close()) }()
			node := storetest.WrapStore(b, opened)
			node.ChangeSchema(clinicSchema)
			node.Write(func(w *storetest.Writer) { w.Insert("patients", 1, 101, "one") })
			for index := range 80 {
				name := fmt.Sprintf("other%d", index)
				node.ChangeSchema("CREATE TABLE " + name + " (id INT PRIMARY KEY)")
				node.Write(func(w *storetest.Writer) { w.Insert(name, 1) })
			}
			var lastID atomic.Int64
			var clients errgroup.Group
			b.ReportAllocs()
			b.ResetTimer()
			for range clientCount {
				clients.Go(func() (err error) {
					for id := int(lastID.Add(1)); id <= b.N && err == nil; id = int(lastID.Add(1)) {
						_, err = node.TryWrite(func(w *storetest.Writer) { w.Insert("prescriptions", id, 1, 1, 5) })
					}
					return err
				})
			}
			require.NoError(b, clients.Wait())
			b.StopTimer()
		})
	}
}
