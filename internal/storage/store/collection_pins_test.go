package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// pinnedWard is a clinic that has deleted its patients, and a laptop that has seen none of the deletions.
type pinnedWard struct {
	clinic, laptop *storetest.Node
	updateCount    int
	// beforeUpdate, unless it is nil, runs before each update of the clinic's pins.
	beforeUpdate func()
}

func newPinnedWard(t *testing.T, patientCount, deletedCount int) *pinnedWard {
	ward := new(pinnedWard)
	ward.clinic = newWard(t, "clinic", patientCount, func(options *store.Options) {
		options.BeforePinUpdate = func() {
			if ward.updateCount++; ward.beforeUpdate != nil {
				ward.beforeUpdate()
			}
		}
	})
	ward.laptop = newReplica(t, "laptop", ward.clinic)
	deletePatients(ward.clinic, 0, deletedCount)
	confirmAll(t, ward.clinic)
	return ward
}

// openConflict merges the laptop's edit of a deleted patient into the clinic.
func (w *pinnedWard) openConflict(patientID int) {
	w.laptop.Write(func(writer *storetest.Writer) { writer.Update("patients", patientID, "name", "edited") })
	w.clinic.Pull(w.laptop)
}

func TestCollectionComputesPinsOnlyIfTheirInputHasChanged(t *testing.T) {
	ward := newPinnedWard(t, 6, 3)
	ward.openConflict(0)
	ward.laptop.Write(func(w *storetest.Writer) { w.Insert("orders", "late", 1, 2) })
	ward.clinic.Pull(ward.laptop)
	requireCollection := func(expectedTombstoneCount, expectedUpdateCount int, reason string) {
		t.Helper()
		confirmAll(t, ward.clinic)
		ward.updateCount = 0
		require.EqualValues(t, expectedTombstoneCount, ward.clinic.CollectAll().TombstonesCollected, reason)
		require.Equal(t, expectedUpdateCount, ward.updateCount, reason)
		require.Equal(t, "0|note", describeTombstone(t, ward.clinic, "visits", 0), reason)
	}
	requireCollection(3, 1, "the first collection")
	for _, name := range []string{"second", "third"} {
		ward.clinic.Write(func(w *storetest.Writer) { w.Update("patients", 5, "name", name) })
		requireCollection(0, 0, "an expired update")
		require.EqualValues(t, 6, ward.clinic.GetTotalCounts().Histories, "only the pinned rows keep their history")
	}
	deletePatients(ward.clinic, 3, 4)
	requireCollection(3, 1, "an expired deletion")
	ward.clinic.Write(func(w *storetest.Writer) { w.Remove("orders", "late") })
	requireCollection(4, 1, "a closed conflict")
}

func TestCollectionWithoutExpiredDeletionsComputesNoPins(t *testing.T) {
	ward := newPinnedWard(t, 2, 0)
	ward.clinic.Write(func(w *storetest.Writer) { w.Update("visits", 1, "patient_id", 0) })
	confirmAll(t, ward.clinic)
	deletePatients(ward.clinic, 1, 2)
	ward.clinic.CollectAll()
	require.Zero(t, ward.updateCount)
}

// The merge would deadlock if the collection held the merge lock.
func TestMergeOpensConflictWhileCollectionComputesPins(t *testing.T) {
	ward := newPinnedWard(t, 3, 3)
	ward.beforeUpdate = func() {
		if ward.updateCount == 1 {
			ward.openConflict(1)
		}
	}
	require.EqualValues(t, 6, ward.clinic.CollectAll().TombstonesCollected)
	require.Equal(t, 2, ward.updateCount)
	require.Equal(t, "1|1", describeTombstone(t, ward.clinic, "orders", "rx1"))
}

func TestCollectionKeepsTombstonesWhileConflictsKeepOpening(t *testing.T) {
	const patientCount = 12
	ward := newPinnedWard(t, patientCount, patientCount)
	ward.beforeUpdate = func() { ward.openConflict(ward.updateCount) }
	require.Zero(t, ward.clinic.CollectAll().TombstonesCollected)
	conflictCount := ward.updateCount
	ward.beforeUpdate = nil
	require.EqualValues(t, 3*(patientCount-conflictCount), ward.clinic.CollectAll().TombstonesCollected)
}
