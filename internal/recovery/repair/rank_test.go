package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/history/historytest"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestRewrittenCommitRanksAsItsOriginal(t *testing.T) {
	t.Parallel()
	setDose := func(node *storetest.Node, id int, dose string) {
		node.Write(func(writer *storetest.Writer) { writer.Update("doses", id, "dose", dose) })
	}
	for name, testCase := range map[string]struct {
		edit func(laptop *storetest.Node)
		// isReceived means that the server gets the edit before it corrects row 2.
		isReceived, hasPeer bool
	}{
		"received update": {edit: func(laptop *storetest.Node) { setDose(laptop, 2, "obsolete") }, isReceived: true},
		"received updates": {edit: func(laptop *storetest.Node) {
			setDose(laptop, 2, "first")
			setDose(laptop, 2, "obsolete")
		}, isReceived: true},
		"received insert": {edit: func(laptop *storetest.Node) {
			laptop.Write(func(writer *storetest.Writer) { writer.Remove("doses", 2) })
			historytest.Insert(laptop, "doses", 2, "obsolete")
		}, isReceived: true},
		"unsent update":             {edit: func(laptop *storetest.Node) { setDose(laptop, 2, "obsolete") }},
		"unsent update with a peer": {edit: func(laptop *storetest.Node) { setDose(laptop, 2, "obsolete") }, hasPeer: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose VARCHAR(2000))")
			historytest.Insert(f.server, "doses", 1, "")
			historytest.Insert(f.server, "doses", 2, "")
			f.laptop.Pull(f.server)
			f.insertNotes(2000+len(f.writers), 10, "spacing")
			setDose(f.laptop, 1, strings.Repeat("x", 600)+"damaged_record"+strings.Repeat("x", 600))
			f.insertNotes(2000+len(f.writers), 10, "spacing")
			testCase.edit(f.laptop)
			disk := damagetest.CloneDisk(f.laptop.Disk)
			if testCase.isReceived {
				f.server.Pull(f.laptop)
			}
			// The correction has the next clock after the laptop's, which is below that of any new commit there.
			view := f.laptop.AcquireView()
			correction := f.server.BeginWriter()
			correction.Update("doses", 2, "dose", "corrected")
			_, err := correction.Commit(t.Context(), store.CommitOptions{Clock: view.GetClock() + 1})
			view.Release()
			require.NoError(t, err)
			damageLog(t, disk, damagetest.ZeroSector, "damaged_record")
			var peer *storetest.Node
			if testCase.hasPeer {
				peer = f.server
			}
			report, err := repairDisk(t, disk, peer)
			require.NoError(t, err)
			require.NotEmpty(t, report.Rewritten)
			repaired := storetest.OpenNode(t, "repaired", disk)
			storetest.Sync(f.server, repaired)
			storetest.RequireConverged(f.server, repaired)
			require.Contains(t, repaired.ListRows("doses"), "2|corrected")
			require.Equal(t, []string{"update doses 2"}, repaired.DescribeConflicts())
		})
	}
}

// The server has restored a patient and its visit, but not another patient that the same commit deleted.
func TestRepeatedDeletionYieldsToARestore(t *testing.T) {
	t.Parallel()
	for _, isOriginalReceived := range []bool{true, false} {
		f := newFixture(t)
		f.server.ChangeSchema("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(2000))")
		f.server.ChangeSchema("CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)")
		for id := 1; id <= 3; id++ {
			historytest.Insert(f.server, "patients", id, "first")
		}
		historytest.Insert(f.server, "visits", 1, 2)
		f.laptop.Pull(f.server)
		f.insertNotes(2000, 10, "spacing")
		historytest.Update(f.laptop, "patients", 1, "name", strings.Repeat("x", 600)+"damaged_record"+strings.Repeat("x", 600))
		f.insertNotes(2010, 10, "spacing")
		f.laptop.Write(func(writer *storetest.Writer) {
			writer.Remove("visits", 1)
			writer.Remove("patients", 2)
			writer.Remove("patients", 3)
		})
		disk := damagetest.CloneDisk(f.laptop.Disk)
		historytest.Update(f.server, "patients", 2, "name", "edited")
		expectedRows, expectedConflicts := []string{}, []string{"delete patients 2"}
		if isOriginalReceived {
			f.server.Pull(f.laptop)
			_, err := conflict.ResolveAll(t.Context(), f.server.Store, conflict.Filter{}, conflict.Request{Action: conflict.ActionRestore})
			require.NoError(t, err)
			expectedRows, expectedConflicts = []string{"2|edited again", "1|2"}, nil
			historytest.Update(f.server, "patients", 2, "name", "edited again")
		}
		damageLog(t, disk, damagetest.ZeroSector, "damaged_record")
		_, err := repairDisk(t, disk, nil)
		require.NoError(t, err)

		repaired := storetest.OpenNode(t, "repaired", disk)
		storetest.Sync(f.server, repaired)
		copies, err := repair.ListSalvagedCopies(repaired.Store)
		require.NoError(t, err)
		for _, expectsCommit := range []bool{isOriginalReceived, false} {
			isChanged, err := conflict.RestoreSalvagedDeletions(t.Context(), repaired.Store, copies)
			require.NoError(t, err)
			require.Equal(t, expectsCommit, isChanged)
		}
		storetest.Sync(f.server, repaired)
		storetest.RequireConverged(f.server, repaired)
		require.Equal(t, expectedRows, append(repaired.ListRows("patients")[1:], repaired.ListRows("visits")...))
		require.ElementsMatch(t, expectedConflicts, repaired.DescribeConflicts())
	}
}

// The server has received a commit that the laptop's repair makes again, and has changed its row since.
func TestRewrittenCommitYieldsToWhatFollowedItsOriginal(t *testing.T) {
	t.Parallel()
	update := func(writer *storetest.Writer) { writer.Update("doses", 2, "dose", "mistake") }
	deletion := func(writer *storetest.Writer) { writer.Remove("doses", 2) }
	for name, testCase := range map[string]struct {
		change func(*storetest.Writer)
		// reusesKey makes the server insert another row instead of reverting the change.
		reusesKey    bool
		expectedRows []string
	}{
		"reverted update":   {change: update, expectedRows: []string{"2|first"}},
		"reverted deletion": {change: deletion, expectedRows: []string{"2|first"}},
		"reverted insert":   {change: func(writer *storetest.Writer) { writer.Insert("doses", 3, "mistake") }, expectedRows: []string{"2|first"}},
		"reused key":        {change: deletion, reusesKey: true, expectedRows: []string{"2|second"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose VARCHAR(2000))")
			historytest.Insert(f.server, "doses", 1, "")
			historytest.Insert(f.server, "doses", 2, "first")
			f.laptop.Pull(f.server)
			f.insertNotes(2000+len(f.writers), 10, "spacing")
			historytest.Update(f.laptop, "doses", 1, "dose", strings.Repeat("x", 600)+"damaged_record"+strings.Repeat("x", 600))
			f.insertNotes(2000+len(f.writers), 10, "spacing")
			original := f.laptop.Write(testCase.change)
			disk := damagetest.CloneDisk(f.laptop.Disk)
			if f.server.Pull(f.laptop); testCase.reusesKey {
				historytest.Insert(f.server, "doses", 2, "second")
			} else {
				historytest.Revert(t, f.server, original)
			}
			damageLog(t, disk, damagetest.ZeroSector, "damaged_record")
			_, err := repairDisk(t, disk, nil)
			require.NoError(t, err)

			repaired := storetest.OpenNode(t, "repaired", disk)
			storetest.Sync(f.server, repaired)
			copies, err := repair.ListSalvagedCopies(repaired.Store)
			require.NoError(t, err)
			for _, expectsCommit := range []bool{!testCase.reusesKey, false} {
				isChanged, err := history.RevertSalvagedCopies(t.Context(), repaired.Store, copies)
				require.NoError(t, err)
				require.Equal(t, expectsCommit, isChanged)
			}
			storetest.Sync(f.server, repaired)
			storetest.RequireConverged(f.server, repaired)
			require.Equal(t, testCase.expectedRows, repaired.ListRows("doses")[1:])
			require.Empty(t, repaired.DescribeConflicts())
		})
	}
}
