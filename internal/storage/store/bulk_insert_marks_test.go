package store_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// Without their marks, the children of the moved ward would be orphans, and those of the other would count as having seen both of its inserts.
func TestImportMarksItsParents(t *testing.T) {
	t.Parallel()
	const bedCount = 6000
	for _, stepBytes := range []int{16 << 10, 16 << 20} {
		t.Run(fmt.Sprint("steps of ", stepBytes), func(t *testing.T) {
			configure := func(options *store.Options) { options.StepBytes, options.MaxGroupedRowCount = stepBytes, 100 }
			clinic, laptop := storetest.NewNode(t, "clinic", configure), storetest.NewNode(t, "laptop", configure)
			clinic.ChangeSchema("CREATE TABLE wards (id INT PRIMARY KEY, floor INT)")
			laptop.Pull(clinic)
			laptop.ChangeSchema("CREATE TABLE beds (id INT PRIMARY KEY, ward INT, FOREIGN KEY (ward) REFERENCES wards (id))")
			clinic.Pull(laptop)
			clinic.Write(func(writer *storetest.Writer) { writer.Insert("wards", 0, 1); writer.Insert("wards", 9, 1) })
			clinic.Write(func(writer *storetest.Writer) { moveRow(t, writer, "wards", 9, 1) })
			writer := clinic.BeginWriter()
			insert := writer.NewBulkInsert(writer.GetTable("beds"))
			for id := range int64(bedCount) {
				require.NoError(t, insert.Add(t.Context(), int(id), []value.Value{value.FromInteger(id), value.FromInteger(id % 2)}))
			}
			require.NoError(t, insert.Finish())
			defer insert.Close()
			_, err := writer.Finish()
			require.NoError(t, err)

			laptop.Write(func(writer *storetest.Writer) { writer.Insert("wards", 0, 2) })
			storetest.Sync(clinic, laptop)
			storetest.RequireConverged(clinic, laptop)
			require.Len(t, laptop.ListRows("beds"), bedCount)
			require.Len(t, laptop.ListConflicts(), 1+bedCount/2)
		})
	}
}
