package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/migration"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// moveInFormat1 commits what format 1 wrote for giving the row at key the values newKey and name.
func moveInFormat1(t *testing.T, node *storetest.Node, key, newKey int, name string) {
	writer := node.BeginWriter()
	defer writer.Rollback()
	table := writer.GetTable("patients")
	rows := writer.GetView().NewRowReader(table.ID)
	defer rows.Close()
	stored, err := rows.GetRow(writer.EncodeKey("patients", key))
	require.NoError(t, err)
	deletion := commit.Operation{Table: table.ID, Key: writer.EncodeKey("patients", key), Writes: []commit.Write{{Priority: commit.Direct, Value: value.Null}}}
	for _, version := range stored.Versions {
		deletion.Supersedes = append(deletion.Supersedes, version.GetReference())
	}
	insert := commit.Operation{Table: table.ID, Key: writer.EncodeKey("patients", newKey)}
	merge.Intent{}.BuildInsert(&insert, table, []value.Value{value.FromInteger(int64(newKey)), value.FromText(name)})
	require.NoError(t, writer.AddOperations(commit.AppendOperation(commit.AppendOperation(nil, &deletion), &insert), 2))
	_, err = writer.Commit(t.Context(), store.CommitOptions{IsMarked: true})
	require.NoError(t, err)
}

func TestUnsentKeyUpdateOfFormat1ConflictsWithDeletion(t *testing.T) {
	for _, newName := range []string{"Ann", "Anna"} {
		for _, deletedKey := range []int{1, 2, 3} {
			t.Run(fmt.Sprint(newName, deletedKey), func(t *testing.T) {
				server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop")
				server.ChangeSchema("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))")
				server.Write(func(w *storetest.Writer) {
					for index, name := range []string{"Ann", "Bob", "Cy"} {
						w.Insert("patients", index+1, name)
					}
				})
				laptop.Pull(server)
				moveInFormat1(t, laptop, 1, 5, newName)
				laptop.Write(func(w *storetest.Writer) { w.Remove("patients", 2) })
				rows := laptop.ListRows("patients")
				require.NoError(t, laptop.SetLocal(migration.Format1KeyUpdatesKey, []byte{1}, true))
				require.NoError(t, RecordFormat1KeyUpdates(t.Context(), laptop.Store))
				require.Equal(t, rows, laptop.ListRows("patients"))
				require.Empty(t, laptop.ListConflicts())

				server.Write(func(w *storetest.Writer) { w.Remove("patients", deletedKey) })
				storetest.Sync(server, laptop)
				storetest.RequireConverged(server, laptop)
				require.Contains(t, server.ListRows("patients"), "5|"+newName)
				require.Equal(t, deletedKey == 1, len(server.ListConflicts()) == 1, "conflicts: %v", server.DescribeConflicts())
			})
		}
	}
}
