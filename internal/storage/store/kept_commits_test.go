package store_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func renamePatient(node *storetest.Node, id int, name string) causal.Dot {
	return node.Write(func(w *storetest.Writer) { w.Update("patients", id, "name", name) })
}

func TestStateSyncKeepsTheCommitsThatItsReceiverHolds(t *testing.T) {
	t.Parallel()
	for name, skipHistory := range map[string]func(archive, server *storetest.Node, skipped causal.Dot){
		"pruned by the sender": func(archive, server *storetest.Node, _ causal.Dot) {
			confirmAll(t, server)
			server.CollectAll()
			archive.PullSnapshot(server)
		},
		"abandoned": func(archive, server *storetest.Node, skipped causal.Dot) {
			pullRows(t, archive, server)
			require.NoError(t, archive.AbandonHistory(t.Context(), causal.Coverage{skipped.Epoch: skipped.Sequence}))
		},
	} {
		server := newWard(t, "server", 4, deferEveryLog)
		archive := newReplica(t, "archive", server)
		var kept, skipped []causal.Dot
		for round := range 3 {
			kept = append(kept, renamePatient(server, round, "kept"))
			archive.Pull(server)
			skipped = append(skipped, renamePatient(server, 3, fmt.Sprint("skipped ", round)))
			skipHistory(archive, server, skipped[round])
		}
		// Small entries on both sides of the skipped commits fill a segment.
		for batch := range 2*commit.SegmentOperationCount/500 + 1 {
			server.Write(func(w *storetest.Writer) {
				for id := range 500 {
					w.Insert("patients", 1000+500*batch+id, "added", nil)
				}
			})
			archive.Pull(server)
		}
		require.NoError(t, archive.SealLog(t.Context(), 0))
		archive.Restart()
		storetest.RequireConverged(server, archive)
		view := archive.AcquireView()
		verified, err := view.Verify(t.Context(), nil)
		view.Release()
		require.NoError(t, err)
		require.Empty(t, verified.Problems)
		require.EqualValues(t, causal.CountCommits(archive.GetCoverage().ListMissing(nil))-int64(len(skipped)), verified.CommitCount, name)
		for round := range kept {
			require.NoError(t, getCommitError(archive, kept[round]), name)
			require.ErrorIs(t, getCommitError(archive, skipped[round]), commitlog.ErrPruned, name)
		}
		require.ErrorIs(t, archive.ReadSegments([]causal.Range{{Epoch: kept[0].Epoch, First: kept[0].Sequence, Last: kept[1].Sequence}}, nil), commitlog.ErrPruned)
		storetest.RequireConverged(server, newReplica(t, "laptop", archive))

		require.Equal(t, causal.CountCommits(archive.GetCoverage().ListMissing(nil))-int64(len(skipped)), archive.CollectAll().CommitsPruned, name)
		require.ErrorIs(t, getCommitError(archive, kept[2]), commitlog.ErrPruned, name)
	}
}

func TestRevertOfAKeptCommitSparesASkippedEdit(t *testing.T) {
	for editedID, expected := range []string{"0|skipped|0", "0|secret name 0|0"} {
		server := newWard(t, "server", 2)
		archive := newReplica(t, "archive", server)
		kept := renamePatient(server, 0, "kept")
		archive.Pull(server)
		renamePatient(server, editedID, "skipped")
		confirmAll(t, server)
		server.CollectAll()
		archive.PullSnapshot(server)
		renamePatient(server, 1, "later")
		archive.Pull(server)
		if _, err := history.Revert(t.Context(), archive.Store, []string{kept.String()}, history.CommitOptions{}); editedID == 0 && err != nil {
			require.ErrorIs(t, err, history.ErrRefused)
		} else {
			require.NoError(t, err)
		}
		require.Equal(t, expected, archive.ListRows("patients")[0])
	}
}

func TestSearchByArrivalCountsTheCommitsThatItCannotList(t *testing.T) {
	laptop := newWard(t, "laptop", 2)
	server := newReplica(t, "server", laptop)
	deletePatients(laptop, 0, 1)
	deletePatients(laptop, 1, 2)
	confirmAll(t, laptop)
	laptop.CollectAll()
	server.PullSnapshot(laptop)
	view := server.AcquireView()
	defer view.Release()
	for node, expected := range map[string]uint64{"laptop": 2, "": 2, "server": 0} {
		commitCount, err := history.CountUnlistedArrivals(view, history.LogFilter{Node: node, Since: time.Unix(1, 0), IncludesArrivals: true})
		require.NoError(t, err)
		require.Equal(t, expected, commitCount, node)
	}
}

func TestReviewOfAKeptCommitListsRowsOnBothSidesOfASkippedOne(t *testing.T) {
	server := newWard(t, "server", 1)
	archive := newReplica(t, "archive", server)
	addVisit := func(id int) causal.Dot {
		return server.Write(func(w *storetest.Writer) { w.Insert("visits", id, 0, "note") })
	}
	kept := renamePatient(server, 0, "kept")
	addVisit(1)
	archive.Pull(server)
	addVisit(2)
	confirmAll(t, server)
	server.CollectAll()
	archive.PullSnapshot(server)
	last := addVisit(3)
	archive.Pull(server)

	view := archive.AcquireView()
	defer view.Release()
	_, err := history.DiffCommits(t.Context(), view, kept.String(), last.String(), history.ChangeFilter{})
	require.ErrorIs(t, err, history.ErrRefused)
	result, err := history.Revert(t.Context(), archive.Store, []string{kept.String()}, history.CommitOptions{})
	require.NoError(t, err)
	require.Len(t, result.DependentRows, 3)
}

func TestDiffOfAKeptCommitIsRefusedIfASkippedOneSupersededIt(t *testing.T) {
	for name, test := range map[string]struct {
		edit        func(w *storetest.Writer)
		expectedErr error
	}{
		"same cell":    {func(w *storetest.Writer) { w.Update("patients", 0, "name", "skipped") }, history.ErrRefused},
		"deletion":     {func(w *storetest.Writer) { w.Remove("visits", 0); w.Remove("orders", "rx0"); w.Remove("patients", 0) }, nil},
		"another cell": {func(w *storetest.Writer) { w.Update("patients", 0, "number", 7) }, nil},
		"another row":  {func(w *storetest.Writer) { w.Update("patients", 1, "name", "skipped") }, nil},
	} {
		server := newWard(t, "server", 2)
		archive := newReplica(t, "archive", server)
		from, to := renamePatient(server, 0, "first"), renamePatient(server, 0, "second")
		archive.Pull(server)
		server.Write(test.edit)
		confirmAll(t, server)
		server.CollectAll()
		archive.PullSnapshot(server)
		view := archive.AcquireView()
		changes, err := history.DiffCommits(t.Context(), view, from.String(), to.String(), history.ChangeFilter{Page: history.Page{Limit: 10}})
		view.Release()
		if require.ErrorIs(t, err, test.expectedErr, name); err == nil {
			require.Len(t, changes.Rows[0].Columns, 1, name)
			require.JSONEq(t, `"first"`, string(changes.Rows[0].Columns[0].Before))
			require.JSONEq(t, `"second"`, string(changes.Rows[0].Columns[0].After))
		}
	}
}

func TestRowHistoryHasTheValuesThatASkippedCommitSuperseded(t *testing.T) {
	server := newWard(t, "server", 2)
	archive := newReplica(t, "archive", server)
	renamePatient(server, 0, "first")
	kept := renamePatient(server, 0, "second")
	archive.Pull(server)
	before, err := historytest.GetRowHistory(historytest.AcquireView(t, archive), "patients", "0")
	require.NoError(t, err)
	require.Equal(t, kept, before.Events[0].Commit.ID)
	renamePatient(server, 0, "skipped")
	server.Write(func(w *storetest.Writer) { w.Update("patients", 0, "number", 7) })
	confirmAll(t, server)
	server.CollectAll()
	archive.PullSnapshot(server)
	after, err := historytest.GetRowHistory(historytest.AcquireView(t, archive), "patients", "0")
	require.NoError(t, err)
	require.Equal(t, before.Events, after.Events[2:])
}

func TestRebuildOfTheLogIndexKeepsTheCommitsBeforeASkippedOne(t *testing.T) {
	t.Parallel()
	server := newWard(t, "server", 4, deferEveryLog)
	kept := renamePatient(server, 0, "kept")
	archive := newReplica(t, "archive", server)
	renamePatient(server, 1, "skipped")
	confirmAll(t, server)
	server.CollectAll()
	archive.PullSnapshot(server)
	for number := range 3000 { // their index fills whole blocks
		renamePatient(archive, 2, fmt.Sprint(number))
	}
	stopped := archive.Disk
	archive.Restore(damagetest.CloneDisk(stopped))
	rebuildCount := 0
	for _, path := range damagetest.ListFiles(t, stopped, "store") {
		size := len(damagetest.ReadFile(t, stopped, path))
		for offset := size - 1; offset > size*2/3 && damage.IsTable(path); offset -= 8 << 10 {
			disk := damagetest.CloneDisk(stopped)
			damagetest.DamageAt(t, disk, path, damagetest.ZeroSector, offset)
			opened, err := store.Open(store.Options{Directory: "store", Node: "archive", FileSystem: encryptiontest.EncryptIfEnabled(disk), Logger: slog.New(slog.DiscardHandler), DisableBackgroundWork: true})
			if err != nil {
				continue
			}
			if opened.CheckFiles(t.Context()) == nil && len(opened.GetDamage().ListFindings()) == 0 {
				rebuildCount++
				require.NoError(t, getCommitError(storetest.WrapStore(t, opened), kept))
			}
			require.NoError(t, opened.Close())
		}
	}
	require.Positive(t, rebuildCount)
}

func TestSnapshotThatWasJustJoinedCanBeJoinedAgain(t *testing.T) {
	server, laptop := newWard(t, "server", 4), storetest.NewNode(t, "laptop")
	id := laptop.StageSnapshot(server.ExportSnapshot(nil))
	for range 2 {
		_, err := laptop.ApplySnapshot(t.Context(), id)
		require.NoError(t, err)
	}
	storetest.RequireConverged(server, laptop)
}

func TestStateSyncThatSkipsACommitKeepsEarlierOnesPending(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		t.Run(fmt.Sprint("isAbandoned=", isAbandoned), func(t *testing.T) {
			clinic, laptop, updates := newPendingLaptop(t)
			pending, segments := laptop.GetGaps().ListRanges(), readGap(t, laptop, clinic)
			skipped, lastUpdate := renamePatient(clinic, 3, "skipped"), updates[len(updates)-1]
			confirmAll(t, clinic)
			clinic.CollectAll()
			pullRows(t, laptop, clinic)
			laptop.Restart()
			laptop.GetDigest() // it verifies the store
			require.Equal(t, pending, laptop.GetGaps().ListRanges())
			require.ErrorIs(t, getCommitError(laptop, lastUpdate), commitlog.ErrHistoryPending)
			if isAbandoned {
				require.NoError(t, laptop.AbandonHistory(t.Context(), causal.Coverage{pending[0].Epoch: pending[0].Last}))
				require.ErrorIs(t, getCommitError(laptop, lastUpdate), commitlog.ErrPruned)
			} else {
				require.NoError(t, laptop.Backfill(t.Context(), segments))
				historytest.Revert(t, laptop, lastUpdate)
				require.Contains(t, strings.Join(laptop.ListRows("patients"), " "), "2|name 10|")
			}
			require.Empty(t, laptop.GetGaps())
			require.ErrorIs(t, getCommitError(laptop, skipped), commitlog.ErrPruned)
			clinic.CatchUp(laptop)
			storetest.RequireConverged(clinic, laptop)
		})
	}
}
