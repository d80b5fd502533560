package store_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

func deriveUUID(table string, index int) string {
	hash := sha256.Sum256(fmt.Append(nil, table, index))
	return fmt.Sprintf("%x-%x-%x-%x-%x", hash[:4], hash[4:6], hash[6:8], hash[8:10], hash[10:16])
}

func useMediumSteps(options *store.Options) { options.StepBytes = 64 << 10 }

// newHierarchy returns a node with four levels of tables, a self-reference and a cycle.
func newHierarchy(t *testing.T, name string) *storetest.Node {
	node := storetest.NewNode(t, name, useMediumSteps, deferEveryLog)
	node.ChangeSchema(`CREATE TABLE level0 (id CHAR(36) PRIMARY KEY, parent CHAR(36), FOREIGN KEY (parent) REFERENCES level0 (id));
		CREATE TABLE level1 (id CHAR(36) PRIMARY KEY, parent CHAR(36), FOREIGN KEY (parent) REFERENCES level0 (id));
		CREATE TABLE level2 (id CHAR(36) PRIMARY KEY, parent CHAR(36), FOREIGN KEY (parent) REFERENCES level1 (id));
		CREATE TABLE level3 (id CHAR(36) PRIMARY KEY, parent CHAR(36), FOREIGN KEY (parent) REFERENCES level2 (id));
		ALTER TABLE level0 ADD FOREIGN KEY (parent) REFERENCES level2 (id)`)
	return node
}

func insertHierarchyRows(node *storetest.Node, first, end int) {
	node.Write(func(w *storetest.Writer) {
		for index := first; index < end; index++ {
			var parent any
			for level := range 4 {
				table := fmt.Sprint("level", level)
				w.Insert(table, deriveUUID(table, index), parent)
				parent = deriveUUID(table, index)
			}
		}
	})
}

func TestForeignKeysTravelAsRanksAcrossParts(t *testing.T) {
	t.Parallel()
	first, second := newHierarchy(t, "first"), storetest.NewNode(t, "second", useMediumSteps, deferEveryLog)
	insertHierarchyRows(first, 0, 300)
	second.Pull(first)
	insertHierarchyRows(second, 300, 320)
	whole := exportRows(storetest.NewNode(t, "empty"), first)
	withFullKeys := first.ExportRequested(snapshot.Request{CanBackfill: true, NeedsFullKeys: true})
	require.Less(t, len(slices.Concat(whole...)), len(slices.Concat(withFullKeys...))*3/4)

	for chunkCount := 1; chunkCount < len(whole); chunkCount += 2 {
		laptop := storetest.NewNode(t, "laptop")
		laptop.StageSnapshot(whole[:chunkCount])
		require.NoError(t, joinChunks(laptop, exportRows(laptop, second)))
		require.Equal(t, second.GetDigest(), laptop.GetDigest())
	}
}

func TestRanksCountOnlySharedParentsOrAreRefused(t *testing.T) {
	t.Parallel()
	for _, isDeletionCollected := range []bool{false, true} {
		clinic, laptop := newHierarchy(t, "clinic"), storetest.NewNode(t, "laptop")
		insertHierarchyRows(clinic, 0, 20)
		clinic.Write(func(w *storetest.Writer) { w.Insert("level0", deriveUUID("childless", 0), nil) })
		laptop.Pull(clinic)
		insertHierarchyRows(clinic, 20, 100)
		laptop.Write(func(w *storetest.Writer) {
			w.Insert("level0", deriveUUID("unsent", 0), nil)
			w.Remove("level0", deriveUUID("childless", 0))
		})
		exchangeRowsAfterDeletion(t, clinic, laptop, isDeletionCollected)
		require.Equal(t, clinic.GetDigest(), laptop.GetDigest())
	}
}
