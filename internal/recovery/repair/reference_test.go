package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/historytest"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestSalvagedCommitKeepsTheParentsThatItsAuthorSaw(t *testing.T) {
	replaceParent := func(writer *storetest.Writer) {
		writer.Remove("patients", 1)
		writer.Insert("patients", 1, 7, "Bob")
	}
	insertChildren := func(writer *storetest.Writer) {
		writer.Insert("visits", 1, 1, nil)
		writer.Insert("visits", 2, nil, 7)
	}
	for name, writes := range map[string]struct{ salvaged, concurrent func(*storetest.Writer) }{
		"parent": {replaceParent, insertChildren}, "children": {insertChildren, replaceParent},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE patients (id INT PRIMARY KEY, number INT UNIQUE, name TEXT)")
			f.server.ChangeSchema(`CREATE TABLE visits (id INT PRIMARY KEY, patient INT, number INT,
				FOREIGN KEY (patient) REFERENCES patients (id), FOREIGN KEY (number) REFERENCES patients (number))`)
			f.server.Write(func(writer *storetest.Writer) { writer.Insert("patients", 1, 7, "Ann") })
			f.laptop.Pull(f.server)
			f.laptop.Write(writes.salvaged)
			f.server.Write(writes.concurrent)
			disk := damagetest.CloneDisk(f.laptop.Disk)
			damagetest.DamageText(t, disk, "store", damagetest.ZeroSector, "logged-update-11-")

			_, err := repairDisk(t, disk, f.server)
			require.NoError(t, err)
			repaired, err := store.Open(getStoreOptions(disk))
			require.NoError(t, err)
			defer repaired.Close()
			require.Equal(t, []string{"foreign_key visits 1", "foreign_key visits 2"}, storetest.WrapStore(t, repaired).DescribeConflicts())
		})
	}
}

func TestRewrittenRowsStayOnAReviewListOnlyIfTheirAuthorHadNotSeenTheRevert(t *testing.T) {
	for _, revertOrigin := range []string{"unseen", "received", "rewritten"} {
		t.Run(revertOrigin, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE visits (id INT PRIMARY KEY, note INT, FOREIGN KEY (note) REFERENCES notes (id))")
			mistake := historytest.Update(f.server, "notes", 0, "body", "mistake")
			f.laptop.Pull(f.server)
			historytest.Insert(f.laptop, "visits", 1, 0)
			historytest.Insert(f.laptop, "visits", 2, 0)
			expectedCount := 2
			switch revertOrigin {
			case "unseen":
				historytest.Revert(t, f.server, mistake)
				expectedCount = 4
			case "received":
				historytest.Revert(t, f.server, mistake)
				f.laptop.Pull(f.server)
			case "rewritten":
				historytest.Revert(t, f.laptop, mistake)
			}
			historytest.Insert(f.laptop, "visits", 3, 0)
			historytest.Insert(f.laptop, "visits", 4, 0)
			disk := damagetest.CloneDisk(f.laptop.Disk)
			damageLog(t, disk, damagetest.ZeroSector, "logged-update-11-")
			_, err := repairDisk(t, disk, f.server)
			require.NoError(t, err)

			view := historytest.AcquireView(t, storetest.OpenNode(t, "repaired", disk))
			review, err := history.GetReview(t.Context(), view, mistake.String(), history.Page{})
			require.NoError(t, err)
			require.Equal(t, expectedCount, review.DependentRowCount)
		})
	}
}
