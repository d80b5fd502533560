package conflict_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func tryResolve(node *storetest.Node, open conflict.Conflict, action conflict.Action, version string) (conflict.Result, error) {
	return conflict.Resolve(ctx, node.Store, open.ID, conflict.Request{Action: action, Version: version})
}

func resolve(t *testing.T, node *storetest.Node, kind, table string, action conflict.Action) conflict.Result {
	t.Helper()
	result, err := tryResolve(node, getConflict(t, node, kind, table), action, "")
	require.NoError(t, err)
	return result
}

func findVersion(t *testing.T, open conflict.Conflict, expected any) string {
	t.Helper()
	versions := ht.ListVersions(t, open)
	index := slices.IndexFunc(versions, func(version ht.Version) bool { return version.Value == expected })
	require.NotEqual(t, -1, index, "%v in %s", expected, open.Detail)
	return versions[index].ID
}

// Every action either closes a conflict, and then its revert reopens it, or is refused without a commit.
func TestEveryActionOnEveryKind(t *testing.T) {
	t.Parallel()
	allowed := map[string][]conflict.Action{
		"update": {"keep", "choose", "delete"}, "delete": {"keep", "restore", "delete"}, "foreign_key": {"restore", "delete"},
		"unique": {"delete"}, "check": {"delete"}, "schema": {"keep", "restore", "delete"},
	}
	for kind, actions := range allowed {
		for _, action := range []conflict.Action{"keep", "choose", "restore", "delete"} {
			t.Run(kind+"/"+string(action), func(t *testing.T) {
				clinic, laptop := ht.NewClinic(t)
				openEveryKind(t, clinic, laptop)
				if kind == "update" {
					clinic.Write(func(w *storetest.Writer) { w.Remove("invoices", 1) })
				}
				conflicts, rows, before := ht.ListConflicts(t, clinic), ht.ListAllRows(clinic), clinic.GetDigest()
				open := conflicts[slices.IndexFunc(conflicts, func(open conflict.Conflict) bool { return open.Kind == kind })]
				require.Equal(t, actions, open.Actions)
				version := ""
				if kind == "update" {
					version = findVersion(t, open, "clinic")
				}
				result, err := tryResolve(clinic, open, action, version)
				if !slices.Contains(actions, action) {
					require.ErrorIs(t, err, history.ErrRefused)
					require.Equal(t, before, clinic.GetDigest())
					return
				}
				require.NoError(t, err)
				ht.Sync(t, clinic, laptop)
				_, err = tryResolve(laptop, open, action, version)
				require.ErrorIs(t, err, history.ErrNotFound)

				ht.Revert(t, laptop, result.Commit)
				ht.Sync(t, clinic, laptop)
				require.Equal(t, rows, ht.ListAllRows(clinic))
				require.Contains(t, clinic.GetDigest().Conflicts, mustParseID(t, open.ID))
			})
		}
	}
}

func mustParseID(t *testing.T, id string) store.ConflictID {
	parsed, err := store.ParseConflictID(id)
	require.NoError(t, err)
	return parsed
}

func TestChooseTakesWholeGroupAndSurvivesRevert(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Update(clinic, "prescriptions", 100, "drug", "codeine")
	ht.Update(laptop, "prescriptions", 100, "dose", 250)
	ht.Sync(t, clinic, laptop)
	for drug, expected := range map[string]string{"codeine": "100|10|codeine|500", "aspirin": "100|10|aspirin|250"} {
		conflicts := ht.ListConflicts(t, clinic)
		require.Len(t, conflicts, 2)
		result, err := tryResolve(clinic, conflicts[0], conflict.ActionChoose, findVersion(t, conflicts[0], drug))
		require.NoError(t, err)
		require.Equal(t, []string{expected}, clinic.ListRows("prescriptions"))
		require.Empty(t, ht.ListConflicts(t, clinic))
		ht.Revert(t, clinic, result.Commit)
	}
	open := ht.ListConflicts(t, clinic)[0]
	_, err := tryResolve(clinic, open, conflict.ActionChoose, "")
	require.ErrorIs(t, err, history.ErrInvalidInput)
	_, err = tryResolve(clinic, open, conflict.ActionChoose, "0000000000000001-1")
	require.ErrorIs(t, err, history.ErrRefused)
	_, err = tryResolve(clinic, open, "merge", "")
	require.ErrorIs(t, err, history.ErrInvalidInput)
}

func TestChooseIsRefusedIfItBreaksConstraint(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Update(clinic, "patients", 1, "record", "X")
	ht.Update(laptop, "patients", 1, "record", "Y")
	ht.Sync(t, clinic, laptop)
	open := getConflict(t, clinic, "update", "")
	losing := ht.ListVersions(t, open)[1]
	ht.Update(clinic, "patients", 2, "record", losing.Value)
	_, err := tryResolve(clinic, open, conflict.ActionChoose, losing.ID)
	require.ErrorIs(t, err, history.ErrRefused)
	require.ErrorContains(t, err, "unique constraint of table patients")
}

func TestRestoreBringsBackAncestorsAndCascadesAfterCollection(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Insert(clinic, "visits", 11, 1, "deleted by itself")
	clinic.Write(func(w *storetest.Writer) { w.Remove("visits", 11) })
	expected := ht.ListAllRows(clinic)
	clinic.Write(ht.DeletePatient)
	ht.Insert(laptop, "prescriptions", 101, 10, "codeine", 30)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"foreign_key prescriptions [101]: visit=10"}, ht.DescribeConflicts(t, laptop))

	require.Equal(t, 5, resolve(t, laptop, "foreign_key", "", conflict.ActionRestore).RowCount)
	expected["prescriptions"] = append(expected["prescriptions"], "101|10|codeine|30")
	require.Equal(t, expected, ht.ListAllRows(laptop))

	require.NotZero(t, clinic.CollectAll().CommitsPruned)
	resolve(t, clinic, "foreign_key", "", conflict.ActionRestore)
	require.Equal(t, expected["visits"], clinic.ListRows("visits"))
	ht.Sync(t, clinic, laptop)
	require.Equal(t, expected, ht.ListAllRows(clinic))
	require.Empty(t, ht.ListConflicts(t, clinic), "equal concurrent resolutions agree")
}

func TestRestoreFindsParentByUniqueColumn(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.Write(ht.DeletePatient)
	ht.Insert(laptop, "invoices", 1, "A", 10, 0)
	ht.Sync(t, clinic, laptop)
	resolve(t, clinic, "foreign_key", "", conflict.ActionRestore)
	require.Equal(t, []string{"1|Ada|111|A", "2|Ben|222|B"}, clinic.ListRows("patients"))

	ht.Update(clinic, "patients", 2, "record", "renumbered")
	ht.Insert(laptop, "invoices", 2, "B", 10, 0)
	ht.Sync(t, clinic, laptop)
	resolve(t, clinic, "foreign_key", "", conflict.ActionRestore)
	require.Equal(t, []string{"1|A|10|0", "2|renumbered|10|0"}, clinic.ListRows("invoices"))
}

func TestRestoreIsRefusedOnlyWhereContentWasCollected(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	server := storetest.NewNode(t, "server")
	clinic.Write(ht.DeletePatient)
	ht.Sync(t, clinic, server)
	require.NotZero(t, clinic.CollectAll().TombstonesCollected)
	ht.Update(laptop, "patients", 1, "phone", "late")
	ht.Sync(t, server, clinic, laptop)

	_, err := tryResolve(clinic, getConflict(t, clinic, "delete", ""), conflict.ActionRestore, "")
	require.ErrorIs(t, err, history.ErrRefused)
	require.ErrorContains(t, err, "row patients [1] cannot be restored: gc removed")
	resolve(t, server, "delete", "", conflict.ActionRestore)
	ht.Sync(t, server, clinic, laptop)
	require.Equal(t, "1|Ada|late|A", clinic.ListRows("patients")[0])
	require.Empty(t, ht.ListConflicts(t, clinic))
}

func TestRestoreKeepsDeletedEditThatSurvivorHadNotSeen(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Update(clinic, "patients", 1, "phone", "before deletion")
	clinic.Write(ht.DeletePatient)
	ht.Update(laptop, "patients", 1, "phone", "late")
	ht.Sync(t, clinic, laptop)
	resolve(t, clinic, "delete", "", conflict.ActionRestore)
	require.Equal(t, []string{"update patients [1]: phone=late phone=late phone=before deletion"}, ht.DescribeConflicts(t, clinic))
}

func TestOppositeConcurrentResolutionsLoseNothing(t *testing.T) {
	t.Run("keep and restore", func(t *testing.T) {
		clinic, laptop := ht.NewClinic(t)
		expected := ht.ListAllRows(clinic)
		clinic.Write(ht.DeletePatient)
		ht.Update(laptop, "patients", 1, "phone", "late")
		ht.Sync(t, clinic, laptop)
		resolve(t, clinic, "delete", "", conflict.ActionKeep)
		resolve(t, laptop, "delete", "", conflict.ActionRestore)
		ht.Sync(t, clinic, laptop)
		require.Contains(t, ht.DescribeConflicts(t, clinic), "delete patients [1]: name=Ada phone=late record=A")
		resolve(t, clinic, "delete", "patients", conflict.ActionRestore)
		expected["patients"][0] = "1|Ada|late|A"
		require.Equal(t, expected, ht.ListAllRows(clinic))
		require.Empty(t, ht.ListConflicts(t, clinic))
	})
	t.Run("delete child and restore parent", func(t *testing.T) {
		clinic, laptop := ht.NewClinic(t)
		expected := ht.ListAllRows(clinic)
		clinic.Write(ht.DeletePatient)
		ht.Insert(laptop, "prescriptions", 101, 10, "codeine", 30)
		ht.Sync(t, clinic, laptop)
		deletion := resolve(t, clinic, "foreign_key", "", conflict.ActionDelete)
		resolve(t, laptop, "foreign_key", "", conflict.ActionRestore)
		ht.Sync(t, clinic, laptop)
		require.Equal(t, expected, ht.ListAllRows(clinic))
		ht.Revert(t, laptop, deletion.Commit)
		require.Contains(t, laptop.ListRows("prescriptions"), "101|10|codeine|30")
	})
	t.Run("choose", func(t *testing.T) {
		clinic, laptop := ht.NewClinic(t)
		ht.Update(clinic, "patients", 1, "phone", "clinic")
		ht.Update(laptop, "patients", 1, "phone", "laptop")
		ht.Sync(t, clinic, laptop)
		open := getConflict(t, clinic, "update", "")
		for chosen, node := range map[string]*storetest.Node{"clinic": clinic, "laptop": laptop} {
			_, err := tryResolve(node, open, conflict.ActionChoose, findVersion(t, open, chosen))
			require.NoError(t, err)
		}
		ht.Sync(t, clinic, laptop)
		require.Len(t, ht.ListVersions(t, getConflict(t, clinic, "update", "")), 2)
	})
}

func TestDeleteFollowsReferentialActions(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.Insert(clinic, "invoices", 1, "A", 10, 0)
	ht.Update(clinic, "patients", 1, "phone", "clinic")
	ht.Update(laptop, "patients", 1, "phone", "laptop")
	ht.Sync(t, clinic, laptop)
	_, err := tryResolve(clinic, getConflict(t, clinic, "update", ""), conflict.ActionDelete, "")
	require.ErrorIs(t, err, history.ErrRefused)
	require.ErrorContains(t, err, "invoice_record")

	clinic.Write(func(w *storetest.Writer) { w.Remove("invoices", 1) })
	resolve(t, clinic, "update", "", conflict.ActionDelete)
	require.Equal(t, map[string][]string{
		"patients": {"2|Ben|222|B"}, "visits": {"20|2|fever"}, "prescriptions": nil, "referrals": {"1|NULL"}, "invoices": nil, "tags": nil,
	}, ht.ListAllRows(clinic))
	require.Empty(t, ht.ListConflicts(t, clinic))
}

func TestResolveAllIsOneCommit(t *testing.T) {
	clinic, laptop := ht.NewClinic(t, func(options *store.Options) { options.MaxGroupedRowCount = 8 })
	const rowCount = 50
	insertPatients := func(node *storetest.Node, firstID int, name string) string {
		return node.Write(func(w *storetest.Writer) {
			for index := range rowCount {
				w.Insert("patients", 100+index, name, name, nil)
				w.Insert("patients", firstID+index, name, name, fmt.Sprint("shared ", index))
			}
		}).String()
	}
	insertPatients(clinic, 1000, "clinic")
	laptopCommit := insertPatients(laptop, 2000, "laptop")
	ht.Sync(t, clinic, laptop)
	before := clinic.GetDigest()
	for _, refused := range []struct {
		filter conflict.Filter
		action conflict.Action
	}{{conflict.Filter{Table: "patients"}, conflict.ActionKeep}, {conflict.Filter{Kind: "unique"}, conflict.ActionDelete}} {
		_, err := conflict.ResolveAll(ctx, clinic.Store, refused.filter, conflict.Request{Action: refused.action})
		require.ErrorIs(t, err, history.ErrRefused)
	}
	updates, choose := conflict.Filter{Kind: "update", Commit: laptopCommit}, conflict.Request{Action: conflict.ActionChoose}
	choose.DryRun = true
	result, err := conflict.ResolveAll(ctx, clinic.Store, updates, choose)
	require.NoError(t, err)
	require.Equal(t, 2*rowCount, result.Preview.ClosedConflictCount)
	result.Preview = nil
	require.Equal(t, conflict.Result{CommitResult: history.CommitResult{RowCount: rowCount, DryRun: true}, ResolvedCount: 2 * rowCount}, result)
	require.Equal(t, before, clinic.GetDigest())

	choose.DryRun = false
	_, err = conflict.ResolveAll(ctx, clinic.Store, updates, choose)
	require.NoError(t, err)
	require.Contains(t, clinic.ListRows("patients"), "100|laptop|laptop|NULL")
	_, err = conflict.ResolveAll(ctx, clinic.Store, conflict.Filter{Commit: laptopCommit}, conflict.Request{Action: conflict.ActionDelete})
	require.NoError(t, err)
	require.Len(t, clinic.ListRows("patients"), 2+2*rowCount)
	require.Empty(t, ht.ListConflicts(t, clinic))

	result, err = conflict.ResolveAll(ctx, clinic.Store, conflict.Filter{}, conflict.Request{Action: conflict.ActionKeep})
	require.NoError(t, err)
	require.Zero(t, result)
}

func TestResolutionDoesNotDisplaceRacingWrite(t *testing.T) {
	var race func()
	clinic, laptop := ht.NewClinic(t, func(options *store.Options) {
		options.MaxGroupedRowCount = 1
		options.BeforeInstall = func() {
			if racing := race; racing != nil {
				race = nil
				racing()
			}
		}
	})
	for name, node := range map[string]*storetest.Node{"clinic": clinic, "laptop": laptop} {
		ht.Update(node, "patients", 1, "phone", name)
		ht.Update(node, "patients", 2, "phone", name)
	}
	ht.Sync(t, clinic, laptop)
	race = func() { ht.Update(clinic, "patients", 1, "phone", "racing") }
	_, err := conflict.ResolveAll(ctx, clinic.Store, conflict.Filter{}, conflict.Request{Action: conflict.ActionKeep})
	require.NoError(t, err)
	require.Nil(t, race)
	require.Equal(t, "1|Ada|racing|A", clinic.ListRows("patients")[0])
	require.Empty(t, ht.ListConflicts(t, clinic))
}
