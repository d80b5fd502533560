package branch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

func BenchmarkLargeClinic(b *testing.B) {
	clinic := ht.NewLargeClinic(b)
	opened, err := OpenManager(clinic.Store, b.TempDir())
	require.NoError(b, err)
	defer opened.Close()
	manager, branchCount := testManager{opened, b}, 0
	generateName := func() string {
		branchCount++
		return fmt.Sprint("branch", branchCount)
	}
	b.Run("Create", func(b *testing.B) {
		ht.RunUnderLoad(b, clinic, func(int) func() {
			// Small commits fill the write-ahead log, which a checkpoint copies.
			for range 20 {
				ht.SetPhones(clinic, 500, generateName())
			}
			return func() { manager.create(generateName()) }
		})
	})
	b.Run("Merge", func(b *testing.B) {
		ht.RunUnderLoad(b, clinic, func(int) func() {
			name := generateName()
			manager.create(name)
			manager.useBranch(name, func(branch *storetest.Node) { ht.SetPhones(branch, ht.BulkRowCount, name) })
			ht.SetPhones(clinic, 5000, "node "+name)
			return func() { require.Equal(b, ht.BulkRowCount, manager.merge(name).RowCount) }
		})
	})
}
