package store_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

// writeEpochs inserts each of ids in a new epoch, and returns the last commit.
func writeEpochs(node *storetest.Node, ids ...int) (last causal.Dot) {
	for _, id := range ids {
		node.Restart()
		last = node.Write(func(writer *storetest.Writer) { writer.Insert("notes", id) })
	}
	return last
}

func TestPrunedEpochOfAClonedDiskContinuesOnlyWithItsOwnHistory(t *testing.T) {
	t.Parallel()
	original, server := storetest.NewNode(t, "laptop"), storetest.NewNode(t, "server")
	original.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)")
	shared := writeEpochs(original, 1, 2)
	clone := storetest.OpenNode(t, "laptop", original.CopyDisk(), func(options *store.Options) { options.Random = nil })
	writeEpochs(clone, 3, 4)
	server.Pull(clone)
	server.CollectAll()
	original.Write(func(writer *storetest.Writer) { writer.Insert("notes", 5) })

	byLog, bySnapshot := storetest.NewNode(t, "first"), storetest.NewNode(t, "second")
	byLog.PullSnapshot(server)
	bySnapshot.PullSnapshot(server)
	relayed := storetest.NewNode(t, "third")
	relayed.PullSnapshot(bySnapshot)
	record, _ := relayed.GetGraph().GetRecord(shared.Epoch)
	require.Equal(t, make([]byte, len(record.Hash)-causal.RunHashBytes), record.Hash[causal.RunHashBytes:], "the epoch must arrive in a run")

	late, err := original.ReadMissing(byLog.GetCoverage())[0].Decode(1)
	require.NoError(t, err)
	for index := range causal.RunHashBytes {
		var difference causal.Hash
		difference[index] = 1
		different := slices.Clone(late.Commits)
		different[0].Seal(different[0].PreviousHash.Xor(difference), commit.HashBody(different[0].Body))
		for _, receiver := range []*storetest.Node{server, byLog, relayed} {
			_, err = receiver.Apply(t.Context(), []commit.Batch{{Commits: different}})
			require.ErrorIs(t, err, commit.ErrHashMismatch, "index=%d", index)
		}
	}

	byLog.Pull(original)
	bySnapshot.PullSnapshot(original)
	original.Pull(clone)
	server.PullSnapshot(byLog)
	storetest.RequireConverged(original, server, byLog, bySnapshot)
	require.Len(t, server.ListRows("notes"), 5)
	require.Len(t, server.GetGraph().GetVector(), 2)
}

func TestRestoredDiskWritesWhileItJoinsItsOwnPrunedEpochs(t *testing.T) {
	t.Parallel()
	original, server := storetest.NewNode(t, "laptop"), storetest.NewNode(t, "server")
	original.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)")
	var restored *storetest.Node
	installCount := 0
	restored = storetest.OpenNode(t, "laptop", original.CopyDisk(), func(options *store.Options) {
		options.Random, options.BeforeInstall = nil, func() {
			installCount++
			restored.Write(func(writer *storetest.Writer) { writer.Insert("notes", 100+installCount) })
		}
	})
	writeEpochs(original, 1, 2, 3)
	server.Pull(original)
	server.CollectAll()

	restored.PullSnapshot(server)
	require.Equal(t, 2, installCount, "only the write that takes the path repeats the join")
	server.Pull(restored)
	storetest.RequireConverged(server, restored)
	require.Len(t, restored.ListRows("notes"), 5)
}

func TestUnreadableEpochRecordFailsExportsAndVerify(t *testing.T) {
	t.Parallel()
	server := storetest.NewNode(t, "server")
	first := server.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)")
	writeEpochs(server, 1, 2)
	storetest.Sync(server, storetest.NewNode(t, "laptop"))
	server.CollectAll()
	require.NoError(t, server.GetDatabase().Set(kv.EpochSpace.GetKey(kv.EncodeNumbers(uint64(first.Epoch))), []byte{0xff}, nil))
	writeEpochs(server, 3)

	exporter, err := server.NewSnapshotExporter(snapshot.Request{})
	require.NoError(t, err)
	defer exporter.Close()
	_, _, err = exporter.ReadChunk(t.Context(), 0)
	require.ErrorIs(t, err, kv.ErrCorrupt)
	view := server.AcquireView()
	defer view.Release()
	report, err := view.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.NotEmpty(t, report.Problems)
}
