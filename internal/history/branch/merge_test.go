package branch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/schema/schematest"
	"meshdb/internal/storage/store/storetest"
)

func newBranch(t *testing.T) (clinic, laptop *storetest.Node, manager testManager) {
	clinic, laptop = ht.NewClinic(t)
	manager = openTestManager(t, clinic)
	manager.create("work")
	return clinic, laptop, manager
}

func TestMergeTwiceWithEditsOnBothSides(t *testing.T) {
	clinic, laptop, manager := newBranch(t)
	require.Zero(t, manager.merge("work"))
	manager.setPhone("work", 1, "draft")
	manager.setPhone("work", 1, "first")
	manager.setPhone("work", 2, "undone")
	manager.setPhone("work", 2, "222")
	ht.Update(clinic, "patients", 1, "name", "Eve")

	changes, err := manager.Diff(ctx, "work", history.ChangeFilter{})
	require.NoError(t, err)
	require.Equal(t, 1, changes.RowCount)
	require.Equal(t, []history.ColumnChange{{Column: "phone", Before: []byte(`"111"`), After: []byte(`"first"`)}}, changes.Rows[0].Columns)
	preview, err := manager.Merge(ctx, "work", history.CommitOptions{DryRun: true})
	require.NoError(t, err)
	require.Equal(t, history.CommitResult{RowCount: 2, DryRun: true, Preview: preview.Preview}, preview, "an undone change is a write")
	require.Equal(t, 2, manager.merge("work").RowCount)
	require.Equal(t, []string{"1|Eve|first|A", "2|Ben|222|B"}, clinic.ListRows("patients"))
	require.Zero(t, manager.merge("work"))

	ht.Sync(t, clinic, laptop)
	ht.Update(laptop, "visits", 10, "note", "offline")
	clinic.CollectAll()
	manager.useBranch("work", func(branch *storetest.Node) {
		branch.Write(func(w *storetest.Writer) {
			w.Update("patients", 1, "phone", "second")
			w.Update("patients", 1, "name", "Ann")
			w.Update("patients", 2, "phone", "second")
			w.Update("visits", 10, "note", "branch")
		})
	})
	require.Equal(t, 1, manager.merge("work").ConflictCount)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"1|Eve|second|A", "2|Ben|second|B"}, laptop.ListRows("patients"))
	require.Equal(t, []string{"update patients [1]: name=Eve name=Ann", "update visits [10]: note=offline note=branch"},
		ht.DescribeConflicts(t, laptop))
}

func TestMergeOverlapsAndItsRevert(t *testing.T) {
	clinic, laptop, manager := newBranch(t)
	manager.useBranch("work", func(branch *storetest.Node) {
		branch.Write(ht.DeletePatient)
		ht.Update(branch, "visits", 20, "note", "branch")
		ht.Insert(branch, "patients", 3, "Cy", "branch", nil)
		ht.Insert(branch, "patients", 4, "Di", "branch", nil)
		ht.Insert(branch, "patients", 5, "Ed", "branch", nil)
	})
	ht.Insert(clinic, "prescriptions", 101, 10, "codeine", 30)
	ht.Insert(clinic, "patients", 3, "Cy", "node", nil)
	ht.Insert(clinic, "patients", 4, "Di", "node", nil)
	clinic.Write(func(w *storetest.Writer) {
		w.Remove("visits", 20)
		w.Remove("patients", 4)
	})
	ht.Sync(t, clinic, laptop)
	require.NotZero(t, clinic.CollectAll().TombstonesCollected)
	before := ht.ListAllRows(clinic)

	result := manager.merge("work")
	require.Equal(t, []string{
		"delete patients 1", "delete patients 4", "delete prescriptions 100", "delete tags 1|Asthma", "delete visits 10", "delete visits 20",
		"update patients 3", "update referrals 1",
	}, clinic.DescribeConflicts())
	require.Equal(t, []string{"1|Ada|111|A", "2|Ben|222|B", "3|Cy|node|NULL", "5|Ed|branch|NULL"}, clinic.ListRows("patients"))
	require.Equal(t, []string{"100|10|aspirin|500", "101|10|codeine|30"}, clinic.ListRows("prescriptions"))
	ht.Sync(t, clinic, laptop)
	ht.Revert(t, laptop, result.Commit)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, before, ht.ListAllRows(clinic))
	require.Empty(t, clinic.DescribeConflicts())
	require.Zero(t, manager.merge("work"))
}

func TestMergeSchemaChanges(t *testing.T) {
	clinic, laptop, manager := newBranch(t)
	before := ht.ListAllRows(clinic)
	manager.useBranch("work", func(branch *storetest.Node) {
		branch.ChangeSchema(`CREATE TABLE scores (patient INT PRIMARY KEY, score INT, FOREIGN KEY (patient) REFERENCES patients (id));
			CREATE TABLE scratch (id INT PRIMARY KEY); ALTER TABLE visits ADD COLUMN reviewed INT DEFAULT 0`)
		ht.Insert(branch, "scores", 1, 90)
		ht.Insert(branch, "scratch", 1)
		ht.Update(branch, "visits", 10, "reviewed", 1)
		branch.ChangeSchema("DROP TABLE scratch")
	})
	merged := manager.merge("work")
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"1|90"}, laptop.ListRows("scores"))
	require.Equal(t, []string{"10|1|cough|1", "20|2|fever|0"}, laptop.ListRows("visits"))
	require.Empty(t, ht.ListConflicts(t, laptop))

	revert := ht.Revert(t, laptop, merged.Commit).Commit
	require.Equal(t, before, ht.ListAllRows(laptop))
	require.Nil(t, schematest.GetTable(ht.AcquireView(t, laptop).GetCatalog(), "scores"))
	require.Empty(t, ht.ListConflicts(t, laptop))
	ht.Revert(t, laptop, revert)
	require.Equal(t, []string{"1|90"}, laptop.ListRows("scores"))
	require.Equal(t, []string{"10|1|cough|1", "20|2|fever|0"}, laptop.ListRows("visits"))

	ht.Insert(laptop, "scores", 2, 70)
	ht.Revert(t, laptop, merged.Commit)
	ht.Sync(t, clinic, laptop)
	require.Equal(t, []string{"2|70"}, clinic.ListRows("scores"), "a table with later rows is not dropped")
	require.Equal(t, before, ht.ListAllRows(clinic))
	require.Empty(t, ht.ListConflicts(t, clinic))
}

func TestMergeAcrossSchemaChangesOfNode(t *testing.T) {
	clinic, _, manager := newBranch(t)
	manager.useBranch("work", func(branch *storetest.Node) {
		branch.ChangeSchema("CREATE TABLE scores (patient INT PRIMARY KEY)")
		ht.Insert(branch, "scores", 1)
		ht.Insert(branch, "patients", 3, "Cy", "333", nil)
		ht.Update(branch, "visits", 10, "note", "branch")
	})
	clinic.ChangeSchema("ALTER TABLE patients RENAME COLUMN phone TO mobile; ALTER TABLE patients ADD COLUMN age INT DEFAULT 7; ALTER TABLE visits DROP COLUMN note")
	manager.merge("work")
	require.Contains(t, clinic.ListRows("patients"), "3|Cy|333|NULL|7")
	require.Equal(t, []string{"schema visits [10]: note=branch"}, ht.DescribeConflicts(t, clinic))

	ht.Insert(clinic, "scores", 2)
	manager.useBranch("work", func(branch *storetest.Node) { branch.ChangeSchema("DROP TABLE scores") })
	manager.merge("work")
	require.Equal(t, []string{"schema scores 2", "schema visits 10"}, clinic.DescribeConflicts(), "only the node's row is unseen by the drop")
}

func TestMergeOfTableWhoseNameIsTaken(t *testing.T) {
	clinic, _, manager := newBranch(t)
	manager.useBranch("work", func(branch *storetest.Node) {
		branch.ChangeSchema("CREATE TABLE scores (patient INT PRIMARY KEY)")
		ht.Insert(branch, "scores", 1)
	})
	clinic.ChangeSchema("CREATE TABLE scores (name VARCHAR(9) PRIMARY KEY)")
	result := manager.merge("work")
	require.Equal(t, []int{1, 1}, []int{result.RowCount, result.ConflictCount})
	require.Empty(t, clinic.ListRows("scores"))
	require.Equal(t, []string{"1"}, clinic.ListRows(ht.ListConflicts(t, clinic)[0].Table))
}

func TestRefreshKeepsUnmergedChanges(t *testing.T) {
	clinic, _, manager := newBranch(t)
	manager.setPhone("work", 1, "merged")
	manager.merge("work")
	manager.setPhone("work", 1, "unmerged")
	manager.setPhone("work", 2, "overlap")
	manager.useBranch("work", func(branch *storetest.Node) {
		branch.ChangeSchema("CREATE TABLE scores (patient INT PRIMARY KEY)")
		ht.Insert(branch, "scores", 1)
		branch.Write(func(w *storetest.Writer) { w.Remove("visits", 20) })
	})
	ht.Update(clinic, "patients", 2, "phone", "node")
	ht.Update(clinic, "patients", 1, "name", "Eve")
	ht.Update(clinic, "visits", 20, "note", "node")

	require.Equal(t, 1, manager.refresh("work").UnmergedCommitCount)
	require.Len(t, manager.listFiles(), 2)
	require.Equal(t, []string{"1|Eve|unmerged|A", "2|Ben|node|B"}, manager.listRows("work", "patients"))
	manager.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "patients", 1, "name", "Ann") })
	manager.merge("work")
	require.Equal(t, []string{"1|Ann|unmerged|A", "2|Ben|node|B"}, clinic.ListRows("patients"))
	require.Equal(t, []string{"1"}, clinic.ListRows("scores"))
	require.Equal(t, []string{"delete visits [20]: patient=2 note=node", "update patients [2]: phone=node phone=overlap"},
		ht.DescribeConflicts(t, clinic))
	require.Zero(t, manager.refresh("work").UnmergedCommitCount)
}

func TestMergeKeepsLosingValueHidden(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	ht.OpenUpdateConflicts(t, clinic, laptop)
	conflicts := clinic.DescribeConflicts()
	manager := openTestManager(t, clinic)
	manager.create("work")
	for dose := range 3 {
		var expected map[string][]string
		manager.useBranch("work", func(branch *storetest.Node) {
			ht.Update(branch, "prescriptions", 100, "dose", dose)
			ht.Update(branch, "visits", 20, "note", dose)
			expected = ht.ListAllRows(branch)
		})
		if dose == 2 {
			manager.refresh("work")
		}
		manager.merge("work")
		require.Equal(t, expected, ht.ListAllRows(clinic))
		require.Equal(t, conflicts, clinic.DescribeConflicts())
	}
}

func TestMergeRefusesEditsAfterItsPreview(t *testing.T) {
	_, _, manager := newBranch(t)
	manager.setPhone("work", 1, "previewed")
	dryRun, err := manager.Merge(ctx, "work", history.CommitOptions{DryRun: true})
	require.NoError(t, err)
	for index, phone := range []string{"later", "previewed", "previewed"} {
		manager.setPhone("work", 1, phone)
		_, err = manager.Merge(ctx, "work", history.CommitOptions{PreviewToken: dryRun.Preview.Token})
		require.ErrorIs(t, err, []error{history.ErrRefused, nil, history.ErrRefused}[index])
	}
}

func TestMergeKeepsEditOffReplacedRow(t *testing.T) {
	clinic, laptop, manager := newBranch(t)
	ht.Update(laptop, "visits", 20, "note", "offline")
	manager.useBranch("work", func(branch *storetest.Node) {
		ht.Replace(branch, "visits", 20, 1, "draft")
		ht.Replace(branch, "visits", 20, 1, "fever")
	})
	manager.merge("work")
	manager.useBranch("work", func(branch *storetest.Node) { ht.Update(branch, "visits", 20, "note", "second") })
	manager.merge("work")
	ht.Sync(t, clinic, laptop)
	require.Contains(t, laptop.ListRows("visits"), "20|1|second")
	require.Equal(t, []string{"delete visits [20]: note=offline"}, ht.DescribeConflicts(t, laptop))
}

func TestReviewListCoversBranchWorkFromBeforeTheRevert(t *testing.T) {
	for _, isRefreshed := range []bool{false, true} {
		clinic, _ := ht.NewClinic(t)
		mistake := ht.Update(clinic, "visits", 20, "patient", 1)
		manager := openTestManager(t, clinic)
		manager.create("work")
		manager.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, "visits", 30, 1, "before the revert") })
		revert := ht.Revert(t, clinic, mistake).Commit
		if isRefreshed {
			manager.refresh("work")
		}
		manager.merge("work")
		manager.refresh("work")
		manager.useBranch("work", func(branch *storetest.Node) { ht.Insert(branch, "visits", 31, 1, "after the revert") })
		manager.merge("work")
		review, err := history.GetReview(ctx, ht.AcquireView(t, clinic), revert.String(), history.Page{})
		require.NoError(t, err)
		require.Len(t, review.DependentRows, 1)
		require.Equal(t, "visits [30]", review.DependentRows[0].String())
	}
}
