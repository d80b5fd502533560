package conflict_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

func TestRepeatedRestoresAddEachValueOnce(t *testing.T) {
	const restoreCount, valueCount = 10, 2
	clinic, laptop := ht.NewClinic(t)
	ht.Update(clinic, "patients", 2, "phone", "clinic")
	ht.Update(laptop, "patients", 2, "phone", "laptop")
	ht.Sync(t, clinic, laptop)
	for range restoreCount {
		clinic.Write(func(w *storetest.Writer) {
			w.Remove("visits", 20)
			w.Remove("patients", 2)
		})
		resolve(t, clinic, "delete", "patients", conflict.ActionRestore)
	}
	open := getConflict(t, clinic, "update", "patients")
	findVersion(t, open, "clinic")
	findVersion(t, open, "laptop")
	require.LessOrEqual(t, len(ht.ListVersions(t, open)), valueCount*(1+restoreCount))
}

func TestCollectionKeepsTheReferencesThatARestoreNeeds(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.Write(ht.DeletePatient)
	ht.Update(laptop, "patients", 1, "phone", "laptop")
	ht.Insert(clinic, "referrals", 2, 2)
	ht.Update(clinic, "referrals", 2, "patient", nil)
	ht.Sync(t, clinic, laptop)
	clinic.CollectAll()
	require.EqualValues(t, 1, ht.AcquireView(t, clinic).GetTableCounts(clinic.GetTable("referrals").ID).Histories)
	resolve(t, clinic, "delete", "patients", conflict.ActionRestore)
	require.Equal(t, []string{"1|1", "2|NULL"}, clinic.ListRows("referrals"))
}
