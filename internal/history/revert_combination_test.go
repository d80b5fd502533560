package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// resolveConflictOfKind applies action to the first conflict of kind, and returns the resolution.
func resolveConflictOfKind(t *testing.T, node *storetest.Node, kind string, action conflict.Action) causal.Dot {
	conflicts := ht.ListConflicts(t, node)
	open := conflicts[slices.IndexFunc(conflicts, func(open conflict.Conflict) bool { return open.Kind == kind })]
	result, err := conflict.Resolve(t.Context(), node.Store, open.ID, conflict.Request{Action: action})
	require.NoError(t, err)
	return result.Commit
}

func TestRevertOfDeletionReopensSpellingConflict(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Insert(clinic, "tags", 2, "gout")
	ht.Insert(laptop, "tags", 2, "Gout")
	ht.Sync(t, clinic, laptop)
	conflicts := ht.DescribeConflicts(t, clinic)
	ht.Revert(t, clinic, resolveConflictOfKind(t, clinic, "update", conflict.ActionDelete))
	require.Equal(t, conflicts, ht.DescribeConflicts(t, clinic))
}

func TestRestoreIsWholeAfterRevertOfDeletedRowAndItsEdit(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	insertion := ht.Insert(clinic, "patients", 3, "Cy", "333", nil)
	ht.Sync(t, clinic, laptop)
	edit := ht.Update(laptop, "patients", 3, "phone", "offline")
	deletion := clinic.Write(func(w *storetest.Writer) { w.Remove("patients", 3) })
	clinic.Pull(laptop)
	ht.Insert(laptop, "visits", 30, 3, "offline")
	ht.Revert(t, clinic, insertion, edit)
	ht.Revert(t, clinic, deletion)
	resolveConflictOfKind(t, clinic, "delete", conflict.ActionKeep)
	ht.Sync(t, clinic, laptop)
	resolveConflictOfKind(t, clinic, "foreign_key", conflict.ActionRestore)
	require.Contains(t, clinic.ListRows("patients"), "3|Cy|333|NULL")
}

func TestRevertOfUpdateAndReplacementAfterConcurrentInserts(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Insert(clinic, "patients", 3, "first", "0", nil)
	ht.Sync(t, clinic, laptop)
	ht.Replace(clinic, "patients", 3, "Cy", "333", nil)
	ht.Replace(laptop, "patients", 3, "Di", "333", nil)
	ht.Sync(t, clinic, laptop)
	ht.Revert(t, clinic, resolveConflictOfKind(t, clinic, "update", conflict.ActionDelete))
	resolveConflictOfKind(t, clinic, "update", conflict.ActionKeep)
	expected := clinic.ListRows("patients")
	ht.Revert(t, clinic, ht.Update(clinic, "patients", 3, "phone", "mistake"), ht.Replace(clinic, "patients", 3, "Ed", "555", nil))
	require.Equal(t, expected, clinic.ListRows("patients"))
	require.Empty(t, clinic.DescribeConflicts())
}

func TestRevertOfSeveralCommitsKeepsResolutionThatChoseOneOfThem(t *testing.T) {
	stopClock := func(options *store.Options) { options.Now = func() time.Time { return time.Unix(1e9, 0) } }
	clinic, laptop := storetest.NewNode(t, "clinic", stopClock), storetest.NewNode(t, "laptop", stopClock)
	clinic.ChangeSchema("CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))")
	ht.Insert(clinic, "patients", 1, "base")
	ht.Sync(t, clinic, laptop)
	ht.Update(laptop, "patients", 1, "phone", "loser")
	ht.Insert(clinic, "patients", 2, "advances the clock")
	chosen := ht.Update(clinic, "patients", 1, "phone", "chosen")
	laptop.Pull(clinic)
	resolveConflictOfKind(t, laptop, "update", conflict.ActionKeep)
	ht.Insert(clinic, "patients", 3, "advances the clock")
	ht.Update(clinic, "patients", 1, "phone", "intermediate")
	ht.Sync(t, clinic, laptop)
	latest := ht.Update(clinic, "patients", 1, "phone", "latest")
	ht.Revert(t, clinic, chosen, latest)
	require.Len(t, ht.DescribeConflicts(t, clinic), 1)
	require.Contains(t, ht.DescribeConflicts(t, clinic)[0], "phone=chosen")
}
