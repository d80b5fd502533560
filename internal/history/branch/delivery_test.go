package branch

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
)

// newSyncedPair returns two nodes with the tables of ddl and the rows that write inserts.
func newSyncedPair(t *testing.T, ddl string, write func(*storetest.Writer)) (node, laptop *storetest.Node) {
	node, laptop = storetest.NewNode(t, "clinic"), storetest.NewNode(t, "laptop")
	node.ChangeSchema(ddl)
	node.Write(write)
	ht.Sync(t, node, laptop)
	return node, laptop
}

func deleteRow(node *storetest.Node, table string, key any) causal.Dot {
	return node.Write(func(w *storetest.Writer) { w.Remove(table, key) })
}

// runWithAndWithoutRefresh calls run twice. Its refresh refreshes the branch "work" in one of the calls.
func runWithAndWithoutRefresh(t *testing.T, name string, run func(t *testing.T, refresh func(testManager))) {
	t.Run(name, func(t *testing.T) { run(t, func(testManager) {}) })
	t.Run(name+",refreshed", func(t *testing.T) { run(t, func(manager testManager) { manager.refresh("work") }) })
}

func deleteDuplicateOnBranch(t *testing.T, manager testManager, name, key string) {
	manager.create(name)
	manager.useBranch(name, func(branch *storetest.Node) {
		conflicts := ht.ListConflicts(t, branch)
		index := slices.IndexFunc(conflicts, func(open conflict.Conflict) bool { return string(open.Key) == key })
		_, err := conflict.Resolve(ctx, branch.Store, conflicts[index].ID, conflict.Request{Action: conflict.ActionDelete})
		require.NoError(t, err)
	})
}

func TestMergedResolutionConflictsWithRemovalOfKeptRow(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*testing.T, *storetest.Node){
		"deletion":    func(_ *testing.T, node *storetest.Node) { deleteRow(node, "patients", 1) },
		"replacement": func(_ *testing.T, node *storetest.Node) { ht.Replace(node, "patients", 1, "other") },
		"opposite resolution": func(t *testing.T, node *storetest.Node) {
			_, err := conflict.Resolve(ctx, node.Store, ht.ListConflicts(t, node)[slices.IndexFunc(ht.ListConflicts(t, node),
				func(open conflict.Conflict) bool { return string(open.Key) == "[1]" })].ID, conflict.Request{Action: conflict.ActionDelete})
			require.NoError(t, err)
		},
	} {
		for _, isOffline := range []bool{false, true} {
			runWithAndWithoutRefresh(t, fmt.Sprintf("%s,isOffline=%t", name, isOffline), func(t *testing.T, refresh func(testManager)) {
				node, laptop := storetest.NewNode(t, "clinic"), storetest.NewNode(t, "laptop")
				node.ChangeSchema("CREATE TABLE patients (id INT PRIMARY KEY, record VARCHAR(9), UNIQUE KEY one_record (record))")
				ht.Sync(t, node, laptop)
				ht.Insert(node, "patients", 1, "A")
				ht.Insert(laptop, "patients", 2, "A")
				ht.Sync(t, node, laptop)
				manager := openTestManager(t, node)
				deleteDuplicateOnBranch(t, manager, "work", "[2]")
				if remove(t, laptop); !isOffline {
					ht.Sync(t, node, laptop)
				}
				refresh(manager)
				manager.merge("work")
				ht.Sync(t, node, laptop)
				require.Contains(t, laptop.DescribeConflicts(), "delete patients 1")
			})
		}
	}
}

func TestMergeRecordsKeyOnlyRowThatNodeHasToo(t *testing.T) {
	runWithAndWithoutRefresh(t, "links", func(t *testing.T, refresh func(testManager)) {
		node, laptop := newSyncedPair(t, "CREATE TABLE links (id INT PRIMARY KEY)", func(w *storetest.Writer) { w.Insert("links", 0) })
		manager := openTestManager(t, node)
		manager.create("work")
		var insertions []causal.Dot
		for id := 1; id <= 3; id++ {
			manager.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, "links", id) })
			insertions = append(insertions, ht.Insert(node, "links", id))
		}
		ht.Sync(t, node, laptop)
		refresh(manager)
		merged := manager.merge("work").Commit
		require.Empty(t, node.DescribeConflicts())

		revert := ht.Revert(t, node, merged).Commit
		ht.Revert(t, node, insertions[0])
		require.Equal(t, []string{"0", "2", "3"}, node.ListRows("links"), "a reverted merge does not keep the row")
		require.Empty(t, node.DescribeConflicts())

		ht.Revert(t, node, revert)
		ht.Revert(t, node, insertions[1])
		deleteRow(laptop, "links", 3)
		ht.Sync(t, node, laptop)
		require.Equal(t, []string{"0", "2"}, laptop.ListRows("links"))
		require.Equal(t, []string{"delete links 1", "delete links 2", "delete links 3"}, laptop.DescribeConflicts())
	})
}

func TestOutrankedReplacementShowsNoValueOnNodeRow(t *testing.T) {
	runWithAndWithoutRefresh(t, "beds", func(t *testing.T, refresh func(testManager)) {
		node, laptop := newSyncedPair(t, "CREATE TABLE beds (id INT PRIMARY KEY, patient VARCHAR(9), dose INT COMMENT 'mesh:merge=max')",
			func(w *storetest.Writer) { w.Insert("beds", 1, "Ada", 1) })
		node.ChangeSchema("ALTER TABLE beds ADD COLUMN ward INT DEFAULT 3; ALTER TABLE beds ADD COLUMN visits INT DEFAULT 0 COMMENT 'mesh:merge=max'")
		manager := openTestManager(t, node)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) { ht.Replace(branch, "beds", 1, "Ben", 9, 4, 5) })
		ht.Update(node, "beds", 1, "patient", "Eve")
		refresh(manager)
		manager.merge("work")
		ht.Sync(t, node, laptop)
		require.Equal(t, []string{"1|Eve|1|3|0"}, laptop.ListRows("beds"))
		require.ElementsMatch(t, []string{
			"delete beds [1]: patient=Eve dose=1", "unique beds [1]: patient=Ben dose=9 ward=4 visits=5",
		}, ht.DescribeConflicts(t, laptop))

		ht.Update(laptop, "beds", 1, "dose", 2)
		require.Equal(t, []string{"1|Eve|2|3|0"}, laptop.ListRows("beds"))
		for _, open := range ht.ListConflicts(t, laptop) {
			if open.Kind == "delete" {
				_, err := conflict.Resolve(ctx, laptop.Store, open.ID, conflict.Request{Action: conflict.ActionDelete})
				require.NoError(t, err)
			}
		}
		require.Equal(t, []string{"1|Ben|9|4|5"}, laptop.ListRows("beds"))
		require.Empty(t, laptop.DescribeConflicts())
	})
}

func TestMergedRestoreKeepsSurvivingEditShown(t *testing.T) {
	runWithAndWithoutRefresh(t, "visits", func(t *testing.T, refresh func(testManager)) {
		clinic, laptop := ht.NewClinic(t)
		deletion := deleteRow(clinic, "visits", 20)
		manager := openTestManager(t, clinic)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) { ht.Revert(t, branch, deletion) })
		ht.Update(laptop, "visits", 20, "note", "offline")
		ht.Sync(t, clinic, laptop)
		refresh(manager)
		manager.merge("work")
		require.Contains(t, clinic.ListRows("visits"), "20|2|offline")
		require.Equal(t, []string{"update visits [20]: note=offline note=fever"}, ht.DescribeConflicts(t, clinic))
	})
}

func TestMergedRestoreKeepsValueOfDroppedColumn(t *testing.T) {
	runWithAndWithoutRefresh(t, "visits", func(t *testing.T, refresh func(testManager)) {
		clinic, _ := ht.NewClinic(t)
		drop := clinic.ChangeSchema("ALTER TABLE visits DROP COLUMN note")
		deletion := deleteRow(clinic, "visits", 20)
		manager := openTestManager(t, clinic)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) { ht.Revert(t, branch, deletion) })
		refresh(manager)
		manager.merge("work")
		require.Empty(t, clinic.DescribeConflicts())
		ht.Revert(t, clinic, drop)
		require.Contains(t, clinic.ListRows("visits"), "20|2|fever")
	})
}

func TestMergeRecordsRevertsOfBranch(t *testing.T) {
	runWithAndWithoutRefresh(t, "visits", func(t *testing.T, refresh func(testManager)) {
		clinic, laptop := ht.NewClinic(t)
		move, rename := ht.Update(clinic, "visits", 20, "patient", 1), ht.Update(clinic, "patients", 2, "name", "Bo")
		ht.Sync(t, clinic, laptop)
		ht.Insert(laptop, "visits", 30, 1, "newer")
		manager := openTestManager(t, clinic)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) {
			ht.Revert(t, branch, move)
			ht.Revert(t, branch, ht.Revert(t, branch, rename).Commit)
		})
		refresh(manager)
		merged := manager.merge("work").Commit
		ht.Sync(t, clinic, laptop)

		review, err := history.GetReview(ctx, ht.AcquireView(t, laptop), move.String(), history.Page{Limit: 10})
		require.NoError(t, err)
		require.Equal(t, merged, review.Commit)
		require.Equal(t, 1, review.DependentRowCount)
		_, err = ht.TryRevert(laptop, move)
		require.ErrorContains(t, err, "already reverted")
		ht.Revert(t, laptop, rename)
		ht.Revert(t, laptop, merged)
		ht.Revert(t, laptop, move)
		require.Contains(t, laptop.ListRows("visits"), "20|2|fever")
	})
}

// describeSchema returns the statements that create the live tables of node.
func describeSchema(t *testing.T, node *storetest.Node) (statements []string) {
	for _, table := range ht.AcquireView(t, node).GetCatalog().Tables {
		if table.Drop == nil {
			statements = append(statements, table.DatabaseName+": "+string(history.EncodeJSON(table.GetDefinition())))
		}
	}
	slices.Sort(statements)
	return statements
}

// TestMergeOmitsSchemaChangesThatCancelOut runs ddl on the node, and on a branch that then undoes it.
func TestMergeOmitsSchemaChangesThatCancelOut(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		ddl string
		// opposite is empty for a revert.
		opposite string
		// isIsolated is true if the pair is omitted even before the node has received ddl.
		isIsolated bool
	}{
		{"ALTER TABLE visits ADD UNIQUE one_note (note)", "ALTER TABLE visits RENAME INDEX one_note TO trial; ALTER TABLE visits DROP INDEX trial", true},
		{"ALTER TABLE visits ADD CONSTRAINT positive CHECK (id > 0)", "", true},
		{"ALTER TABLE referrals ADD CONSTRAINT trial FOREIGN KEY (id) REFERENCES patients (id)", "ALTER TABLE referrals DROP FOREIGN KEY trial", true},
		{"CREATE TABLE scratch (id INT PRIMARY KEY)", "ALTER TABLE scratch ADD COLUMN extra INT; DROP TABLE scratch", true},
		{"ALTER TABLE visits ADD COLUMN extra INT", "ALTER TABLE visits ADD UNIQUE trial (extra); ALTER TABLE visits DROP COLUMN extra", true},
		{"CREATE DATABASE lab; CREATE TABLE lab.results (id INT PRIMARY KEY)", "CREATE TABLE lab.extra (id INT PRIMARY KEY); DROP DATABASE lab", false},
		{"DROP TABLE tags", "", true},
		{"DROP DATABASE archive", "", true},
		{"ALTER TABLE patients DROP COLUMN phone", "", true},
		{"ALTER TABLE invoices DROP CHECK not_overpaid", "", false},
		{"ALTER TABLE visits DROP FOREIGN KEY visit_patient", "", false},
		{"ALTER TABLE visits MODIFY note VARCHAR(40) NOT NULL", "", true},
		{"ALTER TABLE visits MODIFY note VARCHAR(80)", "", false},
		{"ALTER TABLE visits RENAME COLUMN note TO remark", "ALTER TABLE visits RENAME COLUMN remark TO memo; ALTER TABLE visits RENAME COLUMN memo TO note", true},
		{"RENAME TABLE tags TO labels", "", true},
	} {
		for _, isOffline := range slices.Compact([]bool{false, test.isIsolated}) {
			runWithAndWithoutRefresh(t, fmt.Sprintf("%s,isOffline=%t", test.ddl, isOffline), func(t *testing.T, refresh func(testManager)) {
				clinic, laptop := ht.NewClinic(t)
				clinic.ChangeSchema("CREATE DATABASE archive; CREATE TABLE archive.letters (id INT PRIMARY KEY)")
				ht.Sync(t, clinic, laptop)
				manager := openTestManager(t, clinic)
				manager.create("work")
				manager.useBranch("work", func(branch *storetest.Node) {
					if trial := branch.ChangeSchema(test.ddl); test.opposite == "" {
						ht.Revert(t, branch, trial)
					} else {
						branch.ChangeSchema(test.opposite)
					}
					ht.Update(branch, "prescriptions", 100, "dose", 7)
				})
				if laptop.ChangeSchema(test.ddl); !isOffline {
					ht.Sync(t, clinic, laptop)
				}
				expected := describeSchema(t, laptop)
				ht.Update(clinic, "patients", 1, "name", "Eve") // the merge then replays after the laptop's statement
				refresh(manager)
				manager.merge("work")
				ht.Sync(t, clinic, laptop)
				require.Equal(t, strings.Join(expected, "\n"), strings.Join(describeSchema(t, clinic), "\n"))
				require.Equal(t, []string{"100|10|aspirin|7"}, laptop.ListRows("prescriptions"))
				require.Empty(t, ht.ListConflicts(t, clinic))
			})
		}
	}
}

func TestMergeKeepsSchemaChangesThatOthersDependOn(t *testing.T) {
	clinic, _, manager := newBranch(t)
	var expected []string
	manager.useBranch("work", func(branch *storetest.Node) {
		drop := branch.ChangeSchema("ALTER TABLE patients DROP COLUMN phone")
		branch.ChangeSchema("ALTER TABLE patients ADD COLUMN phone INT; ALTER TABLE patients RENAME COLUMN phone TO extension")
		ht.Revert(t, branch, drop)
		branch.ChangeSchema("RENAME TABLE tags TO labels; CREATE TABLE tags (id INT PRIMARY KEY); DROP TABLE tags")
		branch.ChangeSchema("ALTER TABLE visits ADD UNIQUE trial (note); ALTER TABLE visits DROP INDEX trial; ALTER TABLE visits ADD UNIQUE trial (note)")
		expected = describeSchema(t, branch)
	})
	manager.merge("work")
	require.Equal(t, expected, describeSchema(t, clinic))
	require.Empty(t, ht.ListConflicts(t, clinic))
}

func TestRevertKeepsMergedEditShown(t *testing.T) {
	for _, comment := range []string{"", "mesh:merge=max", "mesh:group=dosage"} {
		for _, isOffline := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s,isOffline=%t", comment, isOffline), func(t *testing.T) {
				node, laptop := newSyncedPair(t, fmt.Sprintf("CREATE TABLE orders (id INT PRIMARY KEY, dose INT COMMENT '%s')", comment),
					func(w *storetest.Writer) { w.Insert("orders", 1, 50) })
				mistake := ht.Update(node, "orders", 1, "dose", 99)
				ht.Sync(t, node, laptop)
				manager := openTestManager(t, laptop)
				manager.create("work")
				manager.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "orders", 1, "dose", 20) })
				if manager.merge("work"); !isOffline {
					ht.Sync(t, node, laptop)
				}
				ht.Insert(node, "orders", 2, 0) // the revert then has the later clock
				ht.Revert(t, node, mistake)
				ht.Sync(t, node, laptop)
				require.Equal(t, []string{"1|20", "2|0"}, laptop.ListRows("orders"))
			})
		}
	}
}

func TestRevertOfMergeKeepsEqualValueOfLaterMergeShown(t *testing.T) {
	clinic, _, manager := newBranch(t)
	manager.create("other")
	manager.setPhone("work", 1, "new")
	manager.setPhone("other", 1, "new")
	first, second := manager.merge("work").Commit, manager.merge("other").Commit
	ht.Revert(t, clinic, first)
	require.Equal(t, []string{"update patients [1]: phone=new phone=111"}, ht.DescribeConflicts(t, clinic))
	require.Contains(t, clinic.ListRows("patients"), "1|Ada|new|A")
	ht.Revert(t, clinic, second)
	require.Contains(t, clinic.ListRows("patients"), "1|Ada|111|A")
	require.Empty(t, clinic.DescribeConflicts())
}

func TestRevertKeepsMergedValueThatHadLostHidden(t *testing.T) {
	clinic, laptop, manager := newBranch(t)
	manager.setPhone("work", 1, "merged")
	manager.merge("work")
	edit := ht.Update(laptop, "patients", 1, "phone", "direct")
	ht.Sync(t, clinic, laptop)
	ht.Revert(t, clinic, edit)
	require.Equal(t, []string{"update patients [1]: phone=111 phone=merged"}, ht.DescribeConflicts(t, clinic))
}

func TestRestoreShowsEditThatMergeOrRevertMadeToDeletedRow(t *testing.T) {
	t.Parallel()
	for _, isRevert := range []bool{false, true} {
		for _, isEditedSince := range []bool{false, true} {
			runWithAndWithoutRefresh(t, fmt.Sprintf("isRevert=%t,isEditedSince=%t", isRevert, isEditedSince), func(t *testing.T, refresh func(testManager)) {
				clinic, laptop := ht.NewClinic(t)
				mistake := ht.Update(clinic, "visits", 20, "note", "mistake")
				manager := openTestManager(t, clinic)
				manager.create("work")
				manager.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "visits", 20, "note", "fever") })
				var expected []string
				if isEditedSince {
					ht.Update(clinic, "visits", 20, "note", "unseen")
					expected = []string{"update visits [20]: note=fever note=unseen"} // a restore repeats the edit
				}
				deleteRow(clinic, "visits", 20)
				if refresh(manager); isRevert {
					ht.Revert(t, clinic, mistake)
				} else {
					manager.merge("work")
				}
				ht.Sync(t, clinic, laptop)
				require.NoError(t, resolveFirstConflict(t, laptop, conflict.ActionRestore))
				require.Contains(t, laptop.ListRows("visits"), "20|2|fever")
				require.Equal(t, expected, ht.DescribeConflicts(t, laptop))
			})
		}
	}
}

func TestMergedForeignKeyKeepsChildOfReplacedParentInConflict(t *testing.T) {
	runWithAndWithoutRefresh(t, "visits", func(t *testing.T, refresh func(testManager)) {
		node, laptop := newSyncedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(9));
			CREATE TABLE visits (id INT PRIMARY KEY, patient INT, CONSTRAINT owner FOREIGN KEY (patient) REFERENCES patients (id))`,
			func(w *storetest.Writer) { w.Insert("patients", 1, "Ada") })
		manager := openTestManager(t, node)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) {
			branch.ChangeSchema("ALTER TABLE visits DROP FOREIGN KEY owner")
			branch.ChangeSchema("ALTER TABLE visits ADD CONSTRAINT owner FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE")
		})
		ht.Replace(node, "patients", 1, "Ben")
		ht.Insert(laptop, "visits", 7, 1)
		ht.Sync(t, node, laptop)
		refresh(manager)
		merged := manager.merge("work").Commit
		ht.Sync(t, node, laptop)
		require.Equal(t, []string{"foreign_key visits 7"}, laptop.DescribeConflicts())
		ht.Revert(t, laptop, merged)
		require.Equal(t, []string{"foreign_key visits 7"}, laptop.DescribeConflicts())
	})
}

func TestScratchObjectsNeedNoMerge(t *testing.T) {
	clinic, _, manager := newBranch(t)
	const addition = "ALTER TABLE visits ADD COLUMN extra INT"
	addAndDropColumn := func(branch *storetest.Node) { branch.ChangeSchema(addition + "; ALTER TABLE visits DROP COLUMN extra") }
	manager.create("trial")
	manager.useBranch("trial", addAndDropColumn)
	require.NoError(t, manager.Delete(t.Context(), "trial", false))

	manager.useBranch("work", addAndDropColumn)
	_, err := manager.Refresh(t.Context(), "work")
	require.NoError(t, err)
	manager.useBranch("work", func(branch *storetest.Node) { branch.ChangeSchema(addition) })
	clinic.ChangeSchema(addition)
	expected := describeSchema(t, clinic)
	manager.merge("work")
	require.Equal(t, expected, describeSchema(t, clinic))
}
