package store_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
)

func TestSchemaChangeAllocatesLinearlyInDroppedTables(t *testing.T) {
	const tableCount = 300
	node := storetest.NewNode(t, "clinic")
	changeTables := func(format string) {
		var statements []string
		for index := range tableCount {
			statements = append(statements, fmt.Sprintf(format, index))
		}
		node.ChangeSchema(strings.Join(statements, ";"))
	}
	// The minimum leaves out the allocations of background work.
	measureCreationBytes := func(prefix string) uint64 {
		minByteCount := ^uint64(0)
		for index := range 5 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			node.ChangeSchema(fmt.Sprintf("CREATE TABLE %s%d (id INT PRIMARY KEY)", prefix, index))
			runtime.ReadMemStats(&after)
			minByteCount = min(minByteCount, after.TotalAlloc-before.TotalAlloc)
		}
		return minByteCount
	}
	changeTables("CREATE TABLE scratch%d (id INT PRIMARY KEY)")
	liveByteCount := measureCreationBytes("before")
	changeTables("DROP TABLE scratch%d")
	require.Less(t, measureCreationBytes("after"), 2*liveByteCount)
}
