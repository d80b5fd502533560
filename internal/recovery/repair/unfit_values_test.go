package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store/storetest"
)

func TestValueOfALostTypeOpensAConflict(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		columns, retype, laterChange string
		values                       []any
		// expectedRow is shown once the retype is repeated.
		expectedRow string
	}{
		"number to text": {"id INT PRIMARY KEY, dose INT", "dose VARCHAR(20)", "", []any{1, "5 mg"}, "1|5 mg"},
		"indexed label":  {"id INT PRIMARY KEY, dose ENUM('low'), KEY (dose)", "dose ENUM('low','high')", "", []any{1, "high"}, "1|high"},
		"second retype":  {"id INT PRIMARY KEY, dose INT", "dose VARCHAR(9)", "MODIFY dose VARCHAR(20)", []any{1, "5 mg"}, "1|5 mg"},
		"later comment":  {"id INT PRIMARY KEY, dose INT", "dose VARCHAR(9)", "MODIFY dose VARCHAR(9) COMMENT 'text'", []any{1, "5 mg"}, "1|5 mg"},
		"integer key":    {"id INT PRIMARY KEY, dose INT", "id BIGINT", "", []any{5_000_000_000, 1}, "5000000000|1"},
		"binary key":     {"id VARBINARY(2) PRIMARY KEY, dose INT", "id VARBINARY(9)", "", []any{"abc", 1}, "0x616263|1"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE doses (" + testCase.columns + ")")
			f.laptop.Pull(f.server)
			f.insertNotes(2000, 10, "spacing")
			padding := strings.Repeat("x", 400)
			f.laptop.ChangeSchema("ALTER TABLE doses MODIFY " + testCase.retype + "; CREATE TABLE padding (id INT PRIMARY KEY COMMENT '" + padding + "damaged_record" + padding + "')")
			f.insertNotes(2010, 10, "spacing")
			historytest.Insert(f.laptop, "doses", testCase.values...)
			if testCase.laterChange != "" {
				f.laptop.ChangeSchema("ALTER TABLE doses " + testCase.laterChange)
			}
			disk := damagetest.CloneDisk(f.laptop.Disk)
			damageLog(t, disk, damagetest.ZeroSector, "damaged_record")
			report, err := repairDisk(t, disk, f.server)
			require.NoError(t, err)
			require.NotEmpty(t, report.Lost)
			repaired := storetest.OpenNode(t, "repaired", disk)
			storetest.Sync(f.server, repaired)
			storetest.RequireConverged(f.server, repaired)
			countRowConflicts := func(node *storetest.Node) int64 {
				view := node.AcquireView()
				defer view.Release()
				return view.GetTableCounts(node.GetTable("doses").ID).Conflicts
			}
			require.EqualValues(t, 1, countRowConflicts(f.server))

			f.server.ChangeSchema("ALTER TABLE doses MODIFY " + testCase.retype)
			require.Equal(t, []string{testCase.expectedRow}, f.server.ListRows("doses"))
			require.Zero(t, countRowConflicts(f.server))
		})
	}
}
