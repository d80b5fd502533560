package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// moveRow gives the row with the key oldID the key newID, unless there is no such row or another has that key.
func moveRow(t testing.TB, writer *storetest.Writer, tableName string, oldID, newID int) {
	table := writer.GetTable(tableName)
	values, oldErr := writer.Get(table, writer.EncodeKey(tableName, oldID))
	holder, newErr := writer.Get(table, writer.EncodeKey(tableName, newID))
	if require.NoError(t, errors.Join(oldErr, newErr)); values != nil && holder == nil {
		values[0] = value.FromInteger(int64(newID))
		require.NoError(t, writer.Move(table, writer.EncodeKey(tableName, oldID), values))
	}
}

// requireEqualScans requires that every way to read the table beds gives the same rows.
func requireEqualScans(t *testing.T, reader *storetest.Writer, keyCount int) {
	table := reader.GetTable("beds")
	ascending, descending := reader.ScanRows(table, table.Primary, store.KeyRange{}), reader.ScanRows(table, table.Primary, store.KeyRange{Reverse: true})
	slices.Reverse(descending)
	require.Equal(t, ascending, descending)
	require.ElementsMatch(t, ascending, reader.ScanRows(table, table.Indexes[0], store.KeyRange{}))
	var byPrefix []string
	for id := range keyCount {
		rows := reader.ScanRows(table, table.Primary, store.GetPrefixRange(reader.EncodeKey("beds", id)))
		values, err := reader.Get(table, reader.EncodeKey("beds", id))
		require.NoError(t, err)
		if require.Equal(t, values != nil, len(rows) == 1); values != nil {
			require.Equal(t, value.FromInteger(int64(id)), values[0])
		}
		byPrefix = append(byPrefix, rows...)
	}
	require.Equal(t, fmt.Sprint(ascending), fmt.Sprint(byPrefix))
}

func TestRandomKeyUpdatesOnEveryMergePath(t *testing.T) {
	t.Parallel()
	const keyCount = 60
	hiddenDuplicateCount, collidingCount := 0, int64(0)
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		var nodes []*storetest.Node
		for index, stepBytes := range []int{1 << 7, 1 << 10, 1 << 20} {
			nodes = append(nodes, storetest.NewNode(t, fmt.Sprint("node", index), func(options *store.Options) { options.StepBytes, options.MaxBatchEntryCount = stepBytes, 8 }))
		}
		nodes[0].ChangeSchema("CREATE TABLE beds (id INT PRIMARY KEY, ward INT, KEY (ward))")
		nodes[0].ChangeSchema("CREATE TABLE stays (id INT PRIMARY KEY, bed INT, FOREIGN KEY (bed) REFERENCES beds (id))")
		storetest.Sync(nodes...)
		for range 20 {
			node, peer := nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))]
			writer := node.BeginWriter()
			for range 40 {
				switch id := random.IntN(keyCount); random.IntN(8) {
				case 0:
					writer.Remove("beds", id)
				case 1:
					writer.Insert("stays", id, random.IntN(keyCount))
				case 2, 3, 4:
					moveRow(t, writer, "beds", id, random.IntN(keyCount))
				default:
					writer.Insert("beds", id, random.IntN(3))
				}
			}
			requireEqualScans(t, writer, keyCount)
			expected := writer.ScanRows(writer.GetTable("beds"), writer.GetTable("beds").Primary, store.KeyRange{})
			_, err := writer.Commit(t.Context(), store.CommitOptions{AllowedConflicts: store.AllConstraintConflicts})
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, expected, node.ListRows("beds"), "seed %d", seed)
			if random.IntN(3) == 0 && node != peer {
				node.PullSnapshot(peer)
			} else {
				node.Pull(peer)
			}
			storetest.RequireConverged(node)
		}
		storetest.Sync(nodes...)
		nodes[0].CutPower()
		storetest.RequireConverged(nodes...)
		collidingCount += nodes[0].GetTotalCounts().Colliding
		hiddenDuplicateCount += len(slices.DeleteFunc(nodes[0].ListConflicts(), func(open store.Conflict) bool { return !open.IsHiddenDuplicate() }))
	}
	require.Positive(t, hiddenDuplicateCount)
	require.Positive(t, collidingCount)
}

func newNodeWithMovedBed(t *testing.T) *storetest.Node {
	node := storetest.NewNode(t, "clinic")
	node.ChangeSchema("CREATE TABLE beds (id INT PRIMARY KEY, ward INT, KEY (ward))")
	node.Write(func(writer *storetest.Writer) { writer.Insert("beds", 1, 7) })
	node.Write(func(writer *storetest.Writer) { moveRow(t, writer, "beds", 1, 2) })
	return node
}

func TestRacesForMovedRowAndItsKey(t *testing.T) {
	t.Parallel()
	update := func(writer *storetest.Writer) { writer.Update("beds", 2, "ward", 8) }
	move := func(writer *storetest.Writer) { moveRow(t, writer, "beds", 2, 3) }
	insert := func(writer *storetest.Writer) { writer.Insert("beds", 3, 9) }
	lock := func(writer *storetest.Writer) {
		require.NoError(t, writer.Lock(writer.GetTable("beds").ID, writer.EncodeKey("beds", 2)))
	}
	for name, writes := range map[string][2]func(*storetest.Writer){
		"lock, update": {lock, update}, "update, key update": {update, move}, "key update, update": {move, update},
		"insert, key update": {insert, move}, "key update, insert": {move, insert},
	} {
		node := newNodeWithMovedBed(t)
		loser := node.BeginWriter()
		writes[0](loser)
		node.Write(writes[1])
		_, err := loser.Finish()
		require.ErrorIs(t, err, store.ErrSerialization, name)
	}
}

func TestVerifyFindsAndRebuildRestoresLostForwarding(t *testing.T) {
	t.Parallel()
	node := newNodeWithMovedBed(t)
	key := kv.GetRowSpace(node.GetTable("beds").ID).GetKey(value.AppendReversibleKey(nil, value.FromInteger(2)))
	require.NoError(t, node.GetDatabase().Delete(key, pebble.Sync))
	node.Restart()
	view := node.AcquireView()
	report, err := view.Verify(t.Context(), nil)
	view.Release()
	require.NoError(t, err)
	require.Contains(t, report.Problems, "table beds: the forwarding index differs from the keys of the rows")

	require.NoError(t, node.GetDatabase().Set(kv.SemanticsKey, []byte{3}, pebble.Sync))
	node.Restart()
	storetest.RequireConverged(node)
	require.Equal(t, []string{"2|7"}, node.ListRows("beds"))
}
