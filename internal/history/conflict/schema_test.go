package conflict_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

func TestWriteToDroppedTable(t *testing.T) {
	for _, action := range []conflict.Action{conflict.ActionKeep, conflict.ActionRestore, conflict.ActionDelete} {
		t.Run(string(action), func(t *testing.T) {
			clinic, laptop := ht.NewClinic(t)
			drop := clinic.ChangeSchema("DROP TABLE prescriptions")
			ht.Insert(laptop, "prescriptions", 101, 10, "codeine", 30)
			ht.Sync(t, clinic, laptop)
			require.Equal(t, []string{"schema prescriptions [101]: visit=10 drug=codeine dose=30"}, ht.DescribeConflicts(t, clinic))
			resolve(t, laptop, "schema", "prescriptions", action)
			ht.Sync(t, clinic, laptop)
			require.Empty(t, ht.ListConflicts(t, clinic))

			if action != conflict.ActionRestore {
				ht.Revert(t, clinic, drop)
			}
			expected := []string{"100|10|aspirin|500", "101|10|codeine|30"}
			if action == conflict.ActionDelete {
				expected = expected[:1]
			}
			require.Equal(t, expected, clinic.ListRows("prescriptions"))
		})
	}
}

func TestRestoreDroppedColumnInBulk(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.ChangeSchema("ALTER TABLE visits DROP COLUMN note")
	ht.Update(laptop, "visits", 10, "note", "first")
	ht.Update(laptop, "visits", 20, "note", "second")
	ht.Sync(t, clinic, laptop)
	result, err := conflict.ResolveAll(ctx, clinic.Store, conflict.Filter{Kind: "schema"}, conflict.Request{Action: conflict.ActionRestore})
	require.NoError(t, err)
	require.Equal(t, 2, result.ResolvedCount)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"10|1|first", "20|2|second"}, laptop.ListRows("visits"))
	require.Empty(t, ht.ListConflicts(t, laptop))
}

func TestUnfitValueIsKeptAsNullOrOverwritten(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.ChangeSchema("ALTER TABLE patients MODIFY phone INT")
	ht.Update(laptop, "patients", 1, "phone", "unknown")
	ht.Update(laptop, "patients", 2, "phone", "none")
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"schema patients [1]: phone=unknown", "schema patients [2]: phone=none"}, ht.DescribeConflicts(t, clinic))
	ht.Update(clinic, "patients", 2, "phone", 223)
	require.Contains(t, ht.DescribeConflicts(t, clinic), "update patients [2]: phone=223 phone=none")
	resolve(t, clinic, "update", "", conflict.ActionKeep)
	_, err := tryResolve(clinic, getConflict(t, clinic, "schema", ""), conflict.ActionRestore, "")
	require.ErrorIs(t, err, history.ErrRefused)
	result := resolve(t, clinic, "schema", "", conflict.ActionKeep)
	require.Equal(t, []string{"1|Ada|NULL|A", "2|Ben|223|B"}, clinic.ListRows("patients"))
	require.Empty(t, ht.ListConflicts(t, clinic))
	ht.Revert(t, clinic, result.Commit)
	require.Equal(t, []string{"schema patients [1]: phone=unknown"}, ht.DescribeConflicts(t, clinic))
}

func TestContradictorySchemaChangeIsDismissed(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.ChangeSchema("ALTER TABLE patients RENAME COLUMN phone TO mobile")
	laptop.ChangeSchema("ALTER TABLE patients RENAME COLUMN phone TO landline")
	ht.Sync(t, clinic, laptop)
	open := getConflict(t, clinic, "schema", "patients")
	require.Equal(t, "[]", string(open.Key))
	require.Contains(t, string(open.Detail), `"statement":"ALTER TABLE`)
	require.Equal(t, "schema", open.Commits[0].Kind)
	_, err := tryResolve(clinic, open, conflict.ActionDelete, "")
	require.ErrorIs(t, err, history.ErrRefused)
	resolve(t, clinic, "schema", "", conflict.ActionKeep)
	ht.Sync(t, clinic, laptop)
	require.Empty(t, ht.ListConflicts(t, laptop))
}

func TestClearingADroppedColumnIsAConflictAndOmittingItIsNot(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.ChangeSchema("ALTER TABLE patients DROP COLUMN phone")
	ht.Update(laptop, "patients", 1, "phone", nil)
	ht.Insert(laptop, "patients", 3, "Cy", nil, "C")
	ht.Sync(t, clinic, laptop)
	require.Equal(t, "[1]", string(getConflict(t, clinic, "schema", "patients").Key))
	result := resolve(t, clinic, "schema", "patients", conflict.ActionKeep)
	require.Empty(t, ht.ListConflicts(t, clinic))
	ht.Revert(t, clinic, result.Commit)
	require.Len(t, ht.ListConflicts(t, clinic), 1)
}

func TestDeletionFromADroppedTableIsAConflict(t *testing.T) {
	for _, action := range []conflict.Action{conflict.ActionKeep, conflict.ActionRestore, conflict.ActionDelete} {
		t.Run(string(action), func(t *testing.T) {
			clinic, laptop := ht.NewClinic(t)
			drop := clinic.ChangeSchema("DROP TABLE prescriptions")
			laptop.Write(func(w *storetest.Writer) { w.Remove("prescriptions", 100) })
			ht.Sync(t, clinic, laptop)
			require.Contains(t, string(getConflict(t, clinic, "schema", "prescriptions").Detail), `"deletions"`)
			laptop.CollectAll()
			resolve(t, laptop, "schema", "prescriptions", action)
			ht.Sync(t, clinic, laptop)
			require.Empty(t, ht.ListConflicts(t, clinic))
			if action != conflict.ActionRestore {
				ht.Revert(t, clinic, drop)
			}
			require.Empty(t, clinic.ListRows("prescriptions"))
			require.Empty(t, ht.ListConflicts(t, clinic))
		})
	}
}

func TestReturnedRowKeepsTheValuesOfDroppedColumns(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	drop := clinic.ChangeSchema("ALTER TABLE visits DROP COLUMN note")
	ht.Sync(t, clinic, laptop)
	deletion := clinic.Write(func(w *storetest.Writer) { w.Remove("visits", 20) })
	for range 3 {
		deletion = ht.Revert(t, clinic, deletion).Commit
	}
	clinic.Write(ht.DeletePatient)
	ht.Update(laptop, "patients", 1, "phone", "laptop")
	ht.Sync(t, clinic, laptop)
	resolve(t, laptop, "delete", "patients", conflict.ActionRestore)
	ht.Sync(t, clinic, laptop)
	require.Empty(t, ht.ListConflicts(t, clinic))
	ht.Revert(t, clinic, drop)
	require.Equal(t, []string{"10|1|cough", "20|2|fever"}, clinic.ListRows("visits"))
	require.Empty(t, ht.ListConflicts(t, clinic))
}
