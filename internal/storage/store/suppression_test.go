package store_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const movedRowCount = 200

// encodeFormat3Move returns the deletion and the insert by which format 3 added movedRowCount to the key of the bed id.
func encodeFormat3Move(writer *storetest.Writer, insert causal.Dot, id int) []byte {
	table, oldKey, newKey := writer.GetTable("beds"), writer.EncodeKey("beds", id), writer.EncodeKey("beds", id+movedRowCount)
	code, inserted, identity := table.GetColumn("code").ID, commit.VersionID{Dot: insert}, commit.GetDefaultIdentity(oldKey, 0)
	record := value.FromBytes(append([]byte{0}, newKey...))
	body := commit.AppendOperation(nil, &commit.Operation{
		Table: table.ID, Key: oldKey, Supersedes: []commit.Reference{{ID: inserted}, {Column: code, ID: inserted}},
		Writes: []commit.Write{{Priority: commit.Direct, Value: value.FromBytes(append(record, value.Null...))}},
	})
	marks := commit.NewMarks([]commit.Mark{{Identity: identity}, {Subject: legacymove.SourceSubject, Identity: identity}})
	return commit.AppendOperation(body, &commit.Operation{Table: table.ID, Key: newKey, Writes: []commit.Write{
		{Priority: commit.Direct, Value: value.FromInteger(0), Annotation: commit.Annotation{Marks: marks}},
		{Column: code, Priority: commit.Direct, Value: value.FromInteger(int64(id))},
	}})
}

// moveAndDeleteRows returns unsynced nodes. The laptop has given every row a new key as format 3 did, and the clinic has deleted every second row.
func moveAndDeleteRows(t *testing.T, configure func(*store.Options)) (clinic, laptop *storetest.Node) {
	clinic, laptop = storetest.NewNode(t, "clinic", configure), storetest.NewNode(t, "laptop", configure)
	clinic.ChangeSchema("CREATE TABLE beds (id INT PRIMARY KEY, code INT, UNIQUE (code))")
	insert := clinic.Write(func(writer *storetest.Writer) {
		for id := range movedRowCount {
			writer.Insert("beds", id, id)
		}
	})
	storetest.Sync(clinic, laptop)
	laptop.Write(func(writer *storetest.Writer) {
		for id := range movedRowCount {
			require.NoError(t, writer.AddOperations(encodeFormat3Move(writer, insert, id), 2))
		}
	})
	clinic.Write(func(writer *storetest.Writer) {
		for id := 0; id < movedRowCount; id += 2 {
			writer.Remove("beds", id)
		}
	})
	return clinic, laptop
}

func TestDeletionHidesMovedRowOnEveryMergePath(t *testing.T) {
	t.Parallel()
	for _, stepBytes := range []int{1 << 10, 1 << 20} {
		for name, pull := range map[string]func(target, source *storetest.Node){
			"log":        (*storetest.Node).Pull,
			"state sync": func(target, source *storetest.Node) { target.PullSnapshot(source) },
		} {
			t.Run(fmt.Sprint(name, " in steps of ", stepBytes), func(t *testing.T) {
				configure := func(options *store.Options) { options.StepBytes, options.MaxBatchEntryCount = stepBytes, 8 }
				clinic, laptop := moveAndDeleteRows(t, configure)
				pull(clinic, laptop)
				pull(laptop, clinic)
				joined := storetest.NewNode(t, "joined", configure)
				pull(joined, clinic)
				joined.CutPower()
				require.EqualValues(t, movedRowCount, joined.GetTotalCounts().Suppressions)
				storetest.RequireConverged(clinic, laptop, joined)
				require.Len(t, joined.ListRows("beds"), movedRowCount/2)
				require.Len(t, joined.ListConflicts(), movedRowCount)
			})
		}
	}
}

func TestUpgradeHidesMovedRowThatWasDeleted(t *testing.T) {
	t.Parallel()
	clinic, laptop := moveAndDeleteRows(t, func(*store.Options) {})
	storetest.Sync(clinic, laptop)
	view, database, table := clinic.AcquireView(), clinic.GetDatabase(), clinic.GetTable("beds")
	require.NoError(t, view.ScanRows(table.ID, func(key []byte, row *merge.Record) error {
		row.IsSuppressed = false
		return database.Set(kv.GetRowSpace(table.ID).GetKey(key), row.Append(nil), pebble.NoSync)
	}))
	view.Release()
	require.NoError(t, database.Set(kv.SemanticsKey, []byte{2}, pebble.Sync))
	clinic.Restart()
	storetest.RequireConverged(clinic, laptop)
	require.Len(t, clinic.ListRows("beds"), movedRowCount/2)
}

func TestOrdinaryDeleteConflictsNeedNoSuppressionPass(t *testing.T) {
	t.Parallel()
	clinic, laptop := storetest.NewNode(t, "clinic"), storetest.NewNode(t, "laptop")
	clinic.ChangeSchema("CREATE TABLE beds (id INT PRIMARY KEY, code INT)")
	clinic.Write(func(writer *storetest.Writer) { writer.Insert("beds", 1, 1) })
	storetest.Sync(clinic, laptop)
	clinic.Write(func(writer *storetest.Writer) { writer.Remove("beds", 1) })
	laptop.Write(func(writer *storetest.Writer) { writer.Update("beds", 1, "code", 2) })
	storetest.Sync(clinic, laptop)
	require.Len(t, clinic.ListConflicts(), 1)
	require.Zero(t, clinic.GetTotalCounts().Suppressions)
}

func TestCommitFailsIfSuppressionOfItsRowChanged(t *testing.T) {
	t.Parallel()
	t.Run("locked row is hidden", func(t *testing.T) {
		clinic, laptop := moveAndDeleteRows(t, func(*store.Options) {})
		writer := laptop.BeginWriter()
		require.NoError(t, writer.Lock(writer.GetTable("beds").ID, writer.EncodeKey("beds", movedRowCount)))
		writer.Insert("beds", -1, -1)
		laptop.Pull(clinic)
		_, err := writer.Finish()
		require.ErrorIs(t, err, store.ErrSerialization)
	})
	t.Run("row of an inserted key is shown", func(t *testing.T) {
		clinic, laptop := moveAndDeleteRows(t, func(*store.Options) {})
		view := historytest.AcquireView(t, clinic)
		clinic.Pull(laptop)
		writer := clinic.BeginWriter()
		writer.Insert("beds", movedRowCount, -1)
		historytest.Revert(t, clinic, view.GetHeads()[0])
		_, err := writer.Finish()
		require.ErrorIs(t, err, store.ErrSerialization)
	})
}
