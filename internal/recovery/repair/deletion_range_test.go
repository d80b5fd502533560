package repair_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store/storetest"
)

// The server gives the deleted row's key to reuseCount further rows, with or without having received the original deletion.
func TestSalvagedDeletionHidesOnlyConcurrentRows(t *testing.T) {
	t.Parallel()
	for _, hasOriginal := range []bool{false, true} {
		for _, reuseCount := range []int{0, 1, 2, 3} {
			t.Run(fmt.Sprint(hasOriginal, reuseCount), func(t *testing.T) {
				f := newFixture(t)
				f.server.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose VARCHAR(2000))")
				historytest.Insert(f.server, "doses", 1, "")
				historytest.Insert(f.server, "doses", 2, "first")
				f.laptop.Pull(f.server)
				f.insertNotes(2000+len(f.writers), 10, "spacing")
				historytest.Update(f.laptop, "doses", 1, "dose", strings.Repeat("x", 600)+"damaged_record"+strings.Repeat("x", 600))
				f.insertNotes(2000+len(f.writers), 10, "spacing")
				f.laptop.Write(func(writer *storetest.Writer) { writer.Remove("doses", 2) })
				disk := damagetest.CloneDisk(f.laptop.Disk)
				if hasOriginal {
					f.server.Pull(f.laptop)
				}
				for index := range reuseCount {
					if index > 0 || !hasOriginal {
						f.server.Write(func(writer *storetest.Writer) { writer.Remove("doses", 2) })
					}
					historytest.Insert(f.server, "doses", 2, fmt.Sprint("reused ", index))
				}
				damageLog(t, disk, damagetest.ZeroSector, "damaged_record")
				_, err := repairDisk(t, disk, nil)
				require.NoError(t, err)

				repaired := storetest.OpenNode(t, "repaired", disk)
				storetest.Sync(f.server, repaired)
				storetest.RequireConverged(f.server, repaired)
				expectedRows, expectedConflicts := []string{}, []string(nil)
				if reuseCount > 0 && hasOriginal {
					expectedRows = []string{fmt.Sprint("2|reused ", reuseCount-1)}
				} else if reuseCount > 0 {
					expectedConflicts = []string{"delete doses 2"}
				}
				require.Equal(t, expectedRows, repaired.ListRows("doses")[1:])
				require.Equal(t, expectedConflicts, repaired.DescribeConflicts())

				if len(expectedRows) == 0 { // the original arrives after the repaired node has reused the key
					historytest.Insert(repaired, "doses", 2, "later")
					repaired.Pull(f.laptop)
					require.Equal(t, []string{"2|later"}, repaired.ListRows("doses")[1:])
				}
			})
		}
	}
}
