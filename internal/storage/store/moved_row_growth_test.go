package store_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func insertAndMoveBed(t *testing.T, node *storetest.Node, id int) {
	node.Write(func(writer *storetest.Writer) { writer.Insert("beds", 0, id%3) })
	node.Write(func(writer *storetest.Writer) { moveRow(t, writer, "beds", 0, id) })
}

// The test is not parallel, because it counts the allocations of the process.
func TestCommitIsLinearInTheRowsOfItsBirthKey(t *testing.T) {
	node := storetest.NewNode(t, "clinic")
	node.ChangeSchema("CREATE TABLE beds (id INT PRIMARY KEY, ward INT, KEY (ward))")
	const rowCount = 160
	var allocationCounts [rowCount + 1]uint64
	for id := 1; id <= rowCount; id++ {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		insertAndMoveBed(t, node, id)
		runtime.ReadMemStats(&after)
		allocationCounts[id] = after.TotalAlloc - before.TotalAlloc
	}
	// The minimum of several commits omits the allocations of background work.
	getMinimum := func(id int) uint64 { return min(allocationCounts[id], allocationCounts[id-1], allocationCounts[id-2]) }
	require.Less(t, getMinimum(rowCount), 7*getMinimum(rowCount/4))

	node.Write(func(writer *storetest.Writer) {
		writer.Update("beds", 7, "ward", 9)
		writer.Remove("beds", 8)
	})
	reader := node.BeginWriter()
	requireEqualScans(t, reader, rowCount+1)
	reader.Rollback()
	require.Len(t, node.ListRows("beds"), rowCount-1)
	storetest.RequireConverged(node)
}

func TestSteppedFoldSpillsForwardingsOfTablesThatShareAFile(t *testing.T) {
	t.Parallel()
	for _, stepBytes := range []int{1 << 8, 1 << 11, 1 << 13} {
		source := storetest.NewNode(t, "source")
		var names []string
		for index := range 6 {
			names = append(names, fmt.Sprint("table", index))
			source.ChangeSchema("CREATE TABLE " + names[index] + " (id INT PRIMARY KEY, ward INT, KEY (ward))")
		}
		for index, name := range names {
			// Only the large tables have moved rows, and only every second of their rows has moved.
			rowCount := []int{1500, 3}[index%2]
			source.Write(func(writer *storetest.Writer) {
				for id := range rowCount {
					writer.Insert(name, 2*id, id%5)
				}
			})
			source.Write(func(writer *storetest.Writer) {
				for id := 4; id < rowCount; id += 2 {
					moveRow(t, writer, name, 2*id, 2*(rowCount-id)+1)
				}
			})
		}
		setStepBytes := func(options *store.Options) { options.StepBytes, options.MaxBatchEntryCount = stepBytes, 8 }
		copied, merged := storetest.NewNode(t, "copied", setStepBytes), storetest.NewNode(t, "merged", setStepBytes)
		copied.PullSnapshot(source)
		merged.Pull(source)
		copied.CutPower()
		storetest.RequireConverged(source, copied, merged)
	}
}
