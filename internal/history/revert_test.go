package history_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

var ctx = context.Background()

func TestRevertMistakenPatientMerge(t *testing.T) {
	// With many later commits the dependent rows are found through the index, and otherwise through the log.
	for _, laterCommitCount := range []int{0, 100} {
		t.Run(fmt.Sprint(laterCommitCount), func(t *testing.T) {
			clinic, laptop := ht.NewClinic(t)
			mistake := clinic.Write(func(w *storetest.Writer) {
				w.Update("visits", 20, "patient", 1)
				w.Update("patients", 1, "name", "Ada Ben")
				w.Update("patients", 1, "phone", "222")
				w.Remove("patients", 2)
			})
			ht.Sync(t, clinic, laptop)
			newVisit := ht.Insert(clinic, "visits", 30, 1, "whose")
			ht.Update(clinic, "visits", 20, "note", "fever, resolved")
			for index := range laterCommitCount {
				ht.Update(clinic, "visits", 10, "note", fmt.Sprint(index))
			}
			ht.Update(clinic, "visits", 10, "note", "cough")
			ht.Update(laptop, "patients", 1, "phone", "333")

			before := clinic.GetDigest()
			preview, err := history.Revert(ctx, clinic.Store, []string{mistake.String()}, history.CommitOptions{DryRun: true})
			require.NoError(t, err)
			require.Equal(t, before, clinic.GetDigest())
			require.Equal(t, history.CommitResult{RowCount: 3, DryRun: true, Preview: preview.Preview}, preview.CommitResult)
			require.Equal(t, []history.DependentRow{{
				RowName:    history.RowName{Database: "main", Table: "visits", Key: []byte("[30]"), ID: "27-0"},
				Parent:     history.RowName{Database: "main", Table: "patients", Key: []byte("[1]"), ID: "0a-0"},
				ForeignKey: "visit_patient", Commit: newVisit,
			}}, preview.DependentRows)

			require.Equal(t, preview.DependentRows, ht.Revert(t, clinic, mistake).DependentRows)
			ht.Sync(t, clinic, laptop)
			require.Equal(t, []string{"1|Ada|333|A", "2|Ben|222|B"}, laptop.ListRows("patients"))
			require.Equal(t, []string{"10|1|cough", "20|2|fever, resolved", "30|1|whose"}, laptop.ListRows("visits"))
			require.Equal(t, []string{"update patients [1]: phone=333 phone=111"}, ht.DescribeConflicts(t, laptop))
		})
	}
}

// bulkRowCount spans several chunks of a plan.
const bulkRowCount = 5000

func writeBulk(node *storetest.Node, first, step int, write func(w *storetest.Writer, id int)) causal.Dot {
	return node.Write(func(w *storetest.Writer) {
		for id := 1000 + first; id < 1000+bulkRowCount; id += step {
			write(w, id)
		}
	})
}

func insertPatient(w *storetest.Writer, id int) { w.Insert("patients", id, "name", "old", nil) }

// requireBulkState requires the state of every bulk patient, which getExpected derives from the ID modulo 40.
func requireBulkState(t *testing.T, node *storetest.Node, getExpected func(remainder int) (row, conflict string)) {
	t.Helper()
	var rows, conflicts []string
	for id := 1000; id < 1000+bulkRowCount; id++ {
		row, conflict := getExpected(id % 40)
		if row != "" {
			rows = append(rows, fmt.Sprintf("%d|%s|NULL", id, row))
		}
		if conflict != "" {
			conflicts = append(conflicts, strings.Split(fmt.Sprintf(conflict, id), "; ")...)
		}
	}
	require.Equal(t, rows, node.ListRows("patients")[2:])
	require.ElementsMatch(t, conflicts, ht.DescribeConflicts(t, node))
}

func editPhone(phone string) func(*storetest.Writer, int) {
	return func(w *storetest.Writer, id int) { w.Update("patients", id, "phone", phone) }
}

func TestRevertBulkUpdateKeepsLaterEdits(t *testing.T) {
	t.Parallel()
	clinic, laptop := ht.NewClinic(t)
	writeBulk(clinic, 0, 1, insertPatient)
	mistake := writeBulk(clinic, 0, 1, editPhone("wrong"))
	ht.Sync(t, clinic, laptop)
	writeBulk(clinic, 0, 40, editPhone("clinic"))
	writeBulk(laptop, 1, 40, editPhone("laptop"))
	writeBulk(laptop, 2, 40, func(w *storetest.Writer, id int) { w.Update("patients", id, "name", "renamed") })
	result := ht.Revert(t, clinic, mistake)
	require.Equal(t, []int{bulkRowCount, bulkRowCount / 40}, []int{result.RowCount, result.ConflictCount})
	ht.Sync(t, clinic, laptop)
	requireBulkState(t, laptop, func(remainder int) (string, string) {
		switch remainder {
		case 0:
			return "name|clinic", "update patients [%d]: phone=clinic phone=old"
		case 1:
			return "name|laptop", "update patients [%d]: phone=laptop phone=old"
		case 2:
			return "renamed|old", ""
		}
		return "name|old", ""
	})
}

func TestRevertBulkInsertKeepsLaterEdits(t *testing.T) {
	t.Parallel()
	clinic, laptop := ht.NewClinic(t)
	mistake := writeBulk(clinic, 0, 1, insertPatient)
	ht.Sync(t, clinic, laptop)
	writeBulk(clinic, 0, 40, editPhone("clinic"))
	writeBulk(laptop, 1, 40, editPhone("laptop"))
	writeBulk(clinic, 2, 40, func(w *storetest.Writer, id int) { w.Insert("visits", id, id, "later") })
	require.Equal(t, bulkRowCount/40, ht.Revert(t, clinic, mistake).DependentRowCount)
	ht.Sync(t, clinic, laptop)
	requireBulkState(t, laptop, func(remainder int) (string, string) {
		switch remainder {
		case 0:
			return "name|clinic", "delete patients [%d]: name=name phone=clinic record=<nil>"
		case 1:
			return "", "delete patients [%d]: phone=laptop"
		case 2:
			return "name|old", "delete patients [%d]: name=name phone=old record=<nil>"
		}
		return "", ""
	})
}

func TestRevertBulkCascadingDeleteKeepsLaterEdits(t *testing.T) {
	t.Parallel()
	clinic, laptop := ht.NewClinic(t)
	writeBulk(clinic, 0, 1, func(w *storetest.Writer, id int) {
		insertPatient(w, id)
		w.Insert("visits", id, id, "note")
	})
	ht.Sync(t, clinic, laptop)
	visits := clinic.ListRows("visits")
	mistake := writeBulk(clinic, 0, 1, func(w *storetest.Writer, id int) {
		w.Remove("patients", id)
		w.Remove("visits", id)
	})
	writeBulk(clinic, 0, 40, func(w *storetest.Writer, id int) { w.Insert("patients", id, "name", "again", nil) })
	writeBulk(laptop, 1, 40, editPhone("early"))
	clinic.Pull(laptop)
	writeBulk(laptop, 2, 40, editPhone("late"))
	ht.Revert(t, clinic, mistake)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, visits, laptop.ListRows("visits"))
	requireBulkState(t, laptop, func(remainder int) (string, string) {
		if remainder > 2 {
			return "name|old", ""
		} else if remainder == 0 {
			// The patient and her visit return to a key that another patient has by now.
			return "name|again", "unique patients [%d]: name=name phone=old record=<nil>; foreign_key visits [%[1]d]: patient=%[1]d"
		}
		phone := []string{"early", "late"}[remainder-1]
		return "name|" + phone, "update patients [%d]: phone=" + phone + " phone=old"
	})
}

func TestRevertKeepsAncestorsOfEditedRow(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	insertion := clinic.Write(func(w *storetest.Writer) {
		w.Insert("patients", 3, "Cy", "333", "C")
		w.Insert("visits", 30, 3, "kept")
		w.Insert("visits", 31, 3, "deleted")
		w.Insert("prescriptions", 300, 30, "codeine", 30)
	})
	ht.Update(clinic, "prescriptions", 300, "dose", 15)
	result := ht.Revert(t, clinic, insertion)
	expected := []string{"delete patients 3", "delete prescriptions 300", "delete visits 30"}
	require.Equal(t, expected, clinic.DescribeConflicts())
	require.Equal(t, []string{"10|1|cough", "20|2|fever", "30|3|kept"}, clinic.ListRows("visits"))

	ht.Revert(t, clinic, result.Commit)
	require.Empty(t, clinic.DescribeConflicts())
	require.Len(t, clinic.ListRows("visits"), 4)
}

func TestRevertDeletesParentWhoseUniqueValueAnotherRowHolds(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	duplicate := ht.Insert(laptop, "patients", 4, "Cyrus", nil, "C")
	ht.Insert(clinic, "patients", 3, "Cy", nil, "C")
	ht.Insert(clinic, "invoices", 1, "C", 10, 0)
	ht.Sync(t, clinic, laptop)
	ht.Revert(t, clinic, duplicate)
	require.Len(t, clinic.ListRows("patients"), 3)
	require.Empty(t, clinic.DescribeConflicts())
}

func TestRevertChainAndRefusals(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	before := ht.ListAllRows(clinic)
	target := clinic.Write(func(w *storetest.Writer) {
		ht.DeletePatient(w)
		w.Update("patients", 2, "phone", "new")
		w.Insert("tags", 2, "Gout")
	})
	after := ht.ListAllRows(clinic)
	ht.Sync(t, clinic, laptop)
	first := ht.Revert(t, clinic, target).Commit
	ht.Revert(t, laptop, target)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, before, ht.ListAllRows(clinic))
	require.Empty(t, clinic.DescribeConflicts(), "two nodes reverted one commit")
	_, err := ht.TryRevert(laptop, target)
	require.ErrorIs(t, err, history.ErrRefused)
	require.ErrorContains(t, err, "already reverted")

	second := ht.Revert(t, laptop, first).Commit
	require.Equal(t, after, ht.ListAllRows(laptop))
	third := ht.Revert(t, laptop, second).Commit
	require.Equal(t, before, ht.ListAllRows(laptop))
	_, err = ht.TryRevert(laptop, target)
	require.ErrorIs(t, err, history.ErrRefused)
	ht.Revert(t, laptop, third)
	ht.Revert(t, laptop, target)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, before, ht.ListAllRows(clinic))
	require.Empty(t, clinic.DescribeConflicts())
}

func TestRevertTreatsEqualDirectValueAsEdit(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	target := ht.Update(clinic, "patients", 1, "phone", "same")
	ht.Update(clinic, "patients", 1, "phone", "other")
	ht.Update(clinic, "patients", 1, "phone", "same")
	revert := ht.Revert(t, clinic, target).Commit
	require.Equal(t, []string{"update patients [1]: phone=same phone=111"}, ht.DescribeConflicts(t, clinic))
	ht.Revert(t, clinic, revert)
	require.Empty(t, clinic.DescribeConflicts())
}

func TestRevertNeverMixesGroup(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	target := ht.Update(clinic, "prescriptions", 100, "drug", "codeine")
	ht.Update(clinic, "prescriptions", 100, "dose", 30)
	ht.Revert(t, clinic, ht.Update(clinic, "prescriptions", 100, "dose", 60))
	ht.Revert(t, clinic, target)
	require.Equal(t, []string{"100|10|codeine|30"}, clinic.ListRows("prescriptions"))
}

func TestRevertSeveralCommitsAsOne(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	expected := ht.ListAllRows(clinic)
	targets := []causal.Dot{
		ht.Update(clinic, "patients", 2, "phone", "first"), ht.Update(clinic, "patients", 2, "phone", "second"),
		ht.Insert(clinic, "tags", 1, "ASTHMA"), clinic.Write(ht.DeletePatient),
		ht.Insert(clinic, "patients", 1, "again", nil, nil), ht.Update(clinic, "patients", 1, "phone", "added"),
	}
	ht.Update(clinic, "patients", 2, "phone", "later")
	ht.Revert(t, clinic, append(targets, targets[0])...)
	expected["patients"][1] = "2|Ben|later|B"
	require.Equal(t, expected, ht.ListAllRows(clinic))
	require.Equal(t, []string{"update patients [2]: phone=later phone=222"}, ht.DescribeConflicts(t, clinic))
	_, err := ht.TryRevert(clinic, targets[3])
	require.ErrorIs(t, err, history.ErrRefused)
}

func TestRevertRecordsConstraintBreaks(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	target := ht.Update(clinic, "patients", 1, "record", "X")
	ht.Update(clinic, "patients", 2, "record", "A")
	require.Equal(t, 2, ht.Revert(t, clinic, target).ConflictCount)
	require.Equal(t, []string{"unique patients 1", "unique patients 2"}, clinic.DescribeConflicts())
}

func TestRevertSchemaCommits(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	expected := ht.ListAllRows(clinic)
	for _, ddl := range []string{"DROP TABLE prescriptions", "ALTER TABLE patients DROP COLUMN phone", "RENAME TABLE visits TO encounters"} {
		target := clinic.ChangeSchema(ddl)
		ht.Revert(t, clinic, ht.Revert(t, clinic, target).Commit)
		require.Empty(t, ht.ListConflicts(t, clinic))
		ht.Revert(t, clinic, target)
		require.Equal(t, expected, ht.ListAllRows(clinic), ddl)
	}
	restore := ht.Revert(t, clinic, clinic.ChangeSchema("DROP TABLE tags")).Commit
	tag := ht.Insert(clinic, "tags", 2, "Gout")
	_, err := ht.TryRevert(clinic, restore)
	require.ErrorIs(t, err, history.ErrRefused)
	ht.Revert(t, clinic, tag)

	addition := clinic.ChangeSchema("ALTER TABLE patients ADD COLUMN age INT DEFAULT 7")
	ht.Revert(t, clinic, ht.Update(clinic, "patients", 1, "age", 30))
	require.Equal(t, "1|Ada|111|A|7", clinic.ListRows("patients")[0])
	edit := ht.Update(clinic, "patients", 2, "age", 40)
	_, err = ht.TryRevert(clinic, addition)
	require.ErrorIs(t, err, history.ErrRefused)
	require.ErrorContains(t, err, "patients.age")
	ht.Revert(t, clinic, addition, edit)

	creation := clinic.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)")
	insertion := ht.Insert(clinic, "notes", 1)
	_, err = ht.TryRevert(clinic, creation)
	require.ErrorIs(t, err, history.ErrRefused)
	ht.Revert(t, clinic, ht.Revert(t, clinic, creation, insertion).Commit)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"1"}, laptop.ListRows("notes"))
	require.Equal(t, expected, ht.ListAllRows(laptop))
	require.Empty(t, ht.ListConflicts(t, laptop))
}

func TestRevertErrors(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	pruned := ht.Update(clinic, "patients", 1, "phone", "new")
	ht.Sync(t, clinic, laptop)
	clinic.CollectAll()
	account, err := clinic.Begin().Commit(ctx, store.CommitOptions{
		Kind: commit.KindAccount, Settings: []commit.Setting{{Key: "a", Value: []byte("b")}},
	})
	require.NoError(t, err)
	for id, expected := range map[string]error{
		"": history.ErrInvalidInput, "nonsense": history.ErrNotFound, "0000000000000001-1": history.ErrNotFound, "0-0": history.ErrNotFound,
		pruned.String(): history.ErrRefused, account.Commit.String(): history.ErrRefused,
	} {
		_, err := history.Revert(ctx, clinic.Store, []string{id}, history.CommitOptions{})
		require.ErrorIs(t, err, expected, id)
	}
	ht.Revert(t, laptop, pruned)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, "1|Ada|111|A", clinic.ListRows("patients")[0])
}

func TestRevertKeepsLocalCommitThatLandsBeforeInstall(t *testing.T) {
	var races []func()
	clinic, _ := ht.NewClinic(t, func(options *store.Options) {
		options.MaxGroupedRowCount = 1
		options.BeforeInstall = func() {
			if len(races) > 0 {
				races[0]()
				races = races[1:]
			}
		}
	})
	target := clinic.Write(func(w *storetest.Writer) {
		w.Update("patients", 1, "phone", "wrong")
		for id := 3; id <= 5000; id++ {
			w.Insert("patients", id, "new", nil, nil)
		}
	})
	// The first attempt loses to an edit of a row that it would delete. During the second, such an edit loses.
	races = []func(){
		func() { ht.Update(clinic, "patients", 3, "phone", "racing") },
		func() {
			_, err := clinic.TryWrite(func(w *storetest.Writer) { w.Update("patients", 4, "phone", "racing") })
			require.ErrorIs(t, err, store.ErrSerialization)
			ht.Update(clinic, "patients", 1, "phone", "racing")
		},
	}
	ht.Revert(t, clinic, target)
	require.Empty(t, races)
	require.Equal(t, []string{"1|Ada|racing|A", "2|Ben|222|B", "3|new|racing|NULL"}, clinic.ListRows("patients"))
	require.Contains(t, ht.DescribeConflicts(t, clinic), "update patients [1]: phone=racing phone=111")
	ht.Insert(clinic, "patients", 4, "again", nil, nil)
	clinic.GetDigest()
}

func TestRevertIsAtomicUnderPowerLoss(t *testing.T) {
	t.Parallel()
	for name, maxRowCount := range map[string]int{"grouped": 512, "ingested": 1} {
		t.Run(name, func(t *testing.T) {
			var recorder ht.CrashRecorder
			clinic, _ := ht.NewClinic(t, recorder.Configure, func(options *store.Options) {
				options.MaxGroupedRowCount, options.MaxBatchEntryCount = maxRowCount, maxRowCount
			})
			reverted := ht.ListAllRows(clinic)
			target := clinic.Write(ht.DeletePatient)
			unreverted := ht.ListAllRows(clinic)
			disks := recorder.Record(clinic, func() { ht.Revert(t, clinic, target) })
			for index, disk := range disks {
				recovered := storetest.OpenNode(t, fmt.Sprint("recovered", index), disk)
				rows := ht.ListAllRows(recovered)
				if _, err := ht.TryRevert(recovered, target); err == nil {
					require.Equal(t, unreverted, rows)
					require.Less(t, index, len(disks)-1, "an acknowledged revert was lost")
				} else {
					require.ErrorContains(t, err, "already reverted")
					require.NotZero(t, index)
				}
				require.Equal(t, reverted, ht.ListAllRows(recovered))
				require.Empty(t, recovered.GetDigest().Conflicts)
			}
		})
	}
}

// Reverting an insert and the delete after it repeats the deletion, which must not hide a racing insert of the key.
func TestRevertKeepsInsertThatRacesWithRepeatedDeletion(t *testing.T) {
	race := func() {}
	clinic, _ := ht.NewClinic(t, func(options *store.Options) {
		options.MaxGroupedRowCount = 1
		options.BeforeInstall = func() { race() }
	})
	insertion := clinic.Write(func(w *storetest.Writer) {
		w.Insert("patients", 3, "first", nil, nil)
		w.Update("patients", 1, "phone", "wrong")
	})
	deletion := clinic.Write(func(w *storetest.Writer) { w.Remove("patients", 3) })
	race = func() {
		race = func() {}
		ht.Insert(clinic, "patients", 3, "racing", nil, nil)
	}
	ht.Revert(t, clinic, insertion, deletion)
	require.Contains(t, clinic.ListRows("patients"), "3|racing|NULL|NULL")
}
