package repair_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// formatPadded returns a text in which a sector at marker damages no other log record.
func formatPadded(marker string) string {
	return strings.Repeat("x", 1000) + marker + strings.Repeat("x", 1000)
}

// requirePartialResult requires a refusal that contains expected and leaves the files, or a repair if expected is empty.
func requirePartialResult(t *testing.T, disk *vfs.MemFS, expected string) {
	paths := damagetest.ListFiles(t, disk, "store")
	replacement, err := repair.Prepare(t.Context(), getRepairOptions(t, disk, nil))
	if expected == "" {
		require.NoError(t, err)
		require.NoError(t, replacement.Discard())
		return
	}
	require.ErrorIs(t, err, repair.ErrPartialResult)
	require.ErrorContains(t, err, expected)
	require.Equal(t, paths, damagetest.ListFiles(t, disk, "store"))
	report, err := repairDisk(t, disk, nil)
	require.NoError(t, err)
	require.Contains(t, strings.Join(report.PartialResults, "\n"), expected)
}

func newNodeWithLocalTable(t *testing.T, configure ...func(*store.Options)) *storetest.Node {
	node := storetest.NewNode(t, "laptop", configure...)
	node.ChangeSchema("CREATE TABLE visits (id INT PRIMARY KEY, note TEXT)")
	node.ChangeSchema("CREATE TABLE jobs (id INT PRIMARY KEY, state TEXT)")
	_, err := history.SetLocal(t.Context(), node.Store, "main", []string{"jobs"}, history.CommitOptions{})
	require.NoError(t, err)
	return node
}

func TestRepairRefusesPartialResultsOfADestroyedLogRecord(t *testing.T) {
	t.Parallel()
	type write = func(*storetest.Writer)
	insertRow := func(table string, id int, text string) write {
		return func(writer *storetest.Writer) { writer.Insert(table, id, text) }
	}
	updateRow := func(table string, id int, column string, text any) write {
		return func(writer *storetest.Writer) { writer.Update(table, id, column, text) }
	}
	deleteRow := func(table string, id int) write { return func(writer *storetest.Writer) { writer.Remove(table, id) } }
	destroyed := formatPadded("DESTROYED")
	lostVisit, lostJob := insertRow("visits", 2, destroyed), updateRow("jobs", 1, "state", destroyed)
	lostVisits := func(writer *storetest.Writer) {
		lostVisit(writer)
		writer.Insert("visits", 3, "second")
	}
	for name, testCase := range map[string]struct {
		writes   []write
		expected string
	}{
		"later insert":             {[]write{lostVisit, insertRow("visits", 3, "new")}, ""},
		"later update":             {[]write{lostVisit, updateRow("visits", 1, "note", "new")}, ""},
		"deletion of a later row":  {[]write{lostVisit, insertRow("visits", 3, "new"), deleteRow("visits", 3)}, ""},
		"deletion before the loss": {[]write{deleteRow("visits", 1), lostVisit, insertRow("visits", 1, "new")}, ""},
		"deletion":                 {[]write{lostVisit, insertRow("visits", 3, "new"), deleteRow("visits", 1)}, "a lost commit can have copied"},
		"NULL":                     {[]write{lostVisit, updateRow("visits", 1, "note", nil)}, "a lost commit can have copied"},
		"only row of the commit":   {[]write{lostVisit, updateRow("visits", 2, "note", "new"), deleteRow("visits", 1)}, ""},
		"one row of two":           {[]write{lostVisits, updateRow("visits", 2, "note", "new")}, "can be a part of its transaction"},
		"both rows":                {[]write{lostVisits, updateRow("visits", 2, "note", "new"), deleteRow("visits", 3)}, ""},
		"later local write":        {[]write{lostVisit, insertRow("jobs", 2, "new")}, ""},
		"local update":             {[]write{lostJob, insertRow("jobs", 2, "new")}, "1 row of the node-local table main.jobs"},
		"last local write":         {[]write{lostJob}, "1 row of the node-local table main.jobs"},
		"local row written again":  {[]write{lostJob, updateRow("jobs", 1, "state", "new")}, ""},
		"local row deleted later":  {[]write{lostJob, deleteRow("jobs", 1)}, ""},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isRestarted=%v", name, isRestarted), func(t *testing.T) {
				node := newNodeWithLocalTable(t)
				node.Write(insertRow("visits", 1, "old"))
				node.Write(insertRow("jobs", 1, "old"))
				for _, write := range append(testCase.writes, insertRow("visits", 9, "last")) {
					node.Write(write)
				}
				disk := damagetest.CloneDisk(node.Disk)
				damageLog(t, disk, damagetest.ZeroSector, "DESTROYED")
				if isRestarted {
					disk = damagetest.CloneDisk(storetest.OpenNode(t, "restarted", disk).Disk)
				}
				requirePartialResult(t, disk, testCase.expected)
			})
		}
	}
}

// TestRepairShowsNoOutdatedLocalRowWithoutARefusal damages each file of a node whose local rows have states in several tables and the log.
func TestRepairShowsNoOutdatedLocalRowWithoutARefusal(t *testing.T) {
	t.Parallel()
	node := newNodeWithLocalTable(t, func(options *store.Options) { options.MaxBatchEntryCount, options.MaxGroupedRowCount = 100, 100 })
	random := rand.New(rand.NewPCG(1, 2))
	node.Write(func(writer *storetest.Writer) {
		for id := range 900 {
			writer.Insert("jobs", id, fmt.Sprint(random.Uint64(), random.Uint64()))
		}
	})
	for round := range 3 {
		node.Restart()
		for batch := range 6 {
			node.Write(func(writer *storetest.Writer) {
				for id := round*6 + batch; id < 900; id += 18 {
					if id%5 == 0 {
						writer.Remove("jobs", id)
					} else {
						writer.Update("jobs", id, "state", fmt.Sprint(random.Uint64(), random.Uint64()))
					}
				}
			})
		}
	}
	expectedRows, image, refusalCount := node.ListRows("jobs"), damagetest.CloneDisk(node.Disk), 0
	for _, path := range damagetest.ListFiles(t, image, "store") {
		for _, kind := range []damagetest.Kind{damagetest.ZeroSector, damagetest.ZeroSector, damagetest.Delete} {
			if !strings.HasSuffix(path, ".sst") && !strings.HasSuffix(path, ".log") || len(damagetest.ReadFile(t, image, path)) == 0 {
				continue
			}
			disk := damagetest.CloneDisk(image)
			damagetest.DamageRandomly(t, disk, path, kind, random)
			report, err := repairDisk(t, disk, node)
			require.NoError(t, err)
			if len(report.PartialResults) > 0 {
				refusalCount++
			} else {
				require.Subset(t, expectedRows, storetest.OpenNode(t, "repaired", disk).ListRows("jobs"), "path=%s kind=%s", path, kind)
			}
		}
	}
	require.Positive(t, refusalCount)
}
