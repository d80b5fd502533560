package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/changeset"
	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

func deferEveryLog(options *store.Options) { options.MinDeferredWeight = 1 }

func exportRows(node, source *storetest.Node) [][]byte {
	return source.ExportRequested(snapshot.Request{
		Base: node.GetCoverage(), CanBackfill: true, NeedsFullKeys: node.NeedsFullKeys(),
		Parts: node.ListSnapshotParts(snapshot.Sender{Coverage: source.GetCoverage(), HasPendingHistory: len(source.GetGaps()) > 0}),
	})
}

func pullRows(t *testing.T, node, source *storetest.Node) {
	err := joinChunks(node, exportRows(node, source))
	if errors.Is(err, snapshot.ErrKeyMismatch) {
		err = joinChunks(node, exportRows(node, source))
	}
	require.NoError(t, err)
}

// readGap returns a segment for each commit in the first gap of node.
func readGap(t *testing.T, node, source *storetest.Node) (segments []*commit.Segment) {
	view := source.AcquireView()
	defer view.Release()
	commits, err := view.ReadCommits(t.Context(), node.GetGaps()[0].ListRanges())
	require.NoError(t, err)
	for single := range slices.Chunk(commits, 1) {
		segments = append(segments, commit.EncodeSegment(single))
	}
	return segments
}

// describeRowHistories lists the effect of each commit on each row.
func describeRowHistories(t *testing.T, node *storetest.Node) (lines []string) {
	view := node.AcquireView()
	defer view.Release()
	rows := view.NewRowReaders()
	defer rows.Close()
	for _, table := range derive.ListTables(view.GetCatalog()) {
		require.NoError(t, view.ScanRows(table.ID, func(key []byte, _ *merge.Record) error {
			timeline, err := changeset.ReadTimeline(rows.GetReader(table.ID), key)
			for _, effect := range timeline.ListEffects() {
				lines = append(lines, fmt.Sprintf("%s %x %v %v %v", table.Name, key, effect.Stamp, effect.Superseded.Versions, effect.Written.Versions))
			}
			return err
		}))
	}
	return append(lines, fmt.Sprint(view.GetTotalCounts()))
}

// newPendingLaptop returns a laptop that has the rows of the clinic's updates, and not their history.
func newPendingLaptop(t *testing.T, configure ...func(*store.Options)) (clinic, laptop *storetest.Node, updates []causal.Dot) {
	clinic, laptop = newWard(t, "clinic", 4, deferEveryLog), storetest.NewNode(t, "laptop", configure...)
	laptop.Pull(clinic)
	laptop.Write(func(w *storetest.Writer) { w.Update("patients", 0, "name", "unsent") })
	for index := range 12 {
		updates = append(updates, clinic.Write(func(w *storetest.Writer) {
			for id := range 3 {
				w.Update("patients", id, "name", fmt.Sprint("name ", index))
			}
		}))
	}
	deletePatients(clinic, 0, 1)
	require.True(t, clinic.PrefersSnapshot(t.Context(), clinic.GetCoverage().ListMissing(laptop.GetCoverage())))
	pullRows(t, laptop, clinic)
	require.EqualValues(t, 13, laptop.GetGaps().SelectLackingRowHistory().CountCommits())
	return clinic, laptop, updates
}

func TestInsertsTravelAsCommitsOrKeepTheirRowHistory(t *testing.T) {
	clinic, laptop := newWard(t, "clinic", 40, deferEveryLog), storetest.NewNode(t, "laptop")
	require.False(t, clinic.PrefersSnapshot(t.Context(), clinic.GetCoverage().ListMissing(nil)))
	pullRows(t, laptop, clinic)
	require.False(t, laptop.GetGaps()[0].LacksRowHistory)
	require.NoError(t, laptop.Backfill(t.Context(), readGap(t, laptop, clinic)))
	require.Empty(t, laptop.GetGaps())
	storetest.RequireConverged(clinic, laptop)
}

func TestFirstCopyKeepsRowHistoryIfTheReceiverWaitsForIt(t *testing.T) {
	clinic, _, _ := newPendingLaptop(t)
	shared, err := clinic.NewSnapshotExporter(snapshot.Request{CanBackfill: true})
	require.NoError(t, err)
	defer shared.Close()
	for _, waitsForHistory := range []bool{false, true} {
		tablet := storetest.NewNode(t, "tablet")
		require.NoError(t, joinChunks(tablet, clinic.ExportRequested(snapshot.Request{CanBackfill: true, WaitsForHistory: waitsForHistory})))
		require.Equal(t, !waitsForHistory, tablet.GetGaps()[0].LacksRowHistory)
		require.NoError(t, tablet.Backfill(t.Context(), readGap(t, tablet, clinic)))
		require.Equal(t, describeRowHistories(t, clinic), describeRowHistories(t, tablet))
	}
}

func TestRequestsThatNeedPendingHistoryAreRefused(t *testing.T) {
	clinic, laptop, updates := newPendingLaptop(t)
	runRequests := func() []error {
		view := laptop.AcquireView()
		defer view.Release()
		_, revertErr := history.Revert(t.Context(), laptop.Store, []string{updates[11].String()}, history.CommitOptions{})
		_, showErr := history.GetCommit(view, updates[11].String())
		_, logErr := history.ListCommits(t.Context(), view, history.LogFilter{})
		_, rowErr := historytest.GetRowHistory(view, "patients", "1")
		_, err := historytest.GetRowHistory(view, "patients", "3")
		require.NoError(t, err, "no pending commit changed this row")
		return []error{revertErr, showErr, logErr, rowErr}
	}
	segments := readGap(t, laptop, clinic)
	for part := range slices.Chunk(segments, 7) {
		for _, err := range runRequests() {
			require.ErrorIs(t, err, commitlog.ErrHistoryPending)
		}
		laptop.CollectAll()
		require.NoError(t, laptop.Backfill(t.Context(), part))
	}
	require.Equal(t, make([]error, 4), runRequests())
	require.Contains(t, laptop.ListRows("patients")[0], "name 10")
}

func TestBackfillRefusesCommitsOutsideTheHashChain(t *testing.T) {
	clinic, laptop, _ := newPendingLaptop(t)
	segments := readGap(t, laptop, clinic)
	require.ErrorIs(t, laptop.Backfill(t.Context(), segments[1:]), commit.ErrInvalidSegment)
	for _, index := range []int{0, len(segments) - 1} {
		altered, err := segments[index].Decode()
		require.NoError(t, err)
		altered[0].Author = "other"
		altered[0].Seal(altered[0].PreviousHash, commit.HashBody(altered[0].Body))
		offered := slices.Clone(segments)
		offered[index] = commit.EncodeSegment(altered)
		require.ErrorIs(t, laptop.Backfill(t.Context(), offered), commit.ErrHashMismatch)
	}
	require.EqualValues(t, len(segments), laptop.GetGaps().CountCommits())
}

func TestCollectionAbandonsHistoryThatNeverArrives(t *testing.T) {
	var uptime time.Duration
	_, laptop, updates := newPendingLaptop(t, func(options *store.Options) { options.GetUptime = func() time.Duration { return uptime } })
	expected := laptop.GetDigest()
	laptop.CollectAll()
	require.ErrorIs(t, getCommitError(laptop, updates[0]), commitlog.ErrHistoryPending)
	uptime = 100 * 24 * time.Hour
	laptop.CollectAll()
	require.ErrorIs(t, getCommitError(laptop, updates[0]), commitlog.ErrPruned)
	require.Empty(t, laptop.GetGaps())
	require.Equal(t, expected, laptop.GetDigest())
}

func TestSealingDoesNotCombineAcrossAGap(t *testing.T) {
	clinic, laptop, _ := newPendingLaptop(t)
	for _, rowCount := range []int{1, commit.SegmentOperationCount / 2} {
		clinic.Write(func(w *storetest.Writer) {
			for index := range rowCount {
				w.Insert("patients", 100*rowCount+index, "added", 100*rowCount+index)
			}
		})
		laptop.Pull(clinic)
	}
	require.NoError(t, laptop.SealLog(t.Context(), 0))
	require.NoError(t, laptop.Backfill(t.Context(), readGap(t, laptop, clinic)))
	reader := storetest.NewNode(t, "reader")
	reader.Pull(laptop)
	storetest.RequireConverged(laptop, reader)
}

func TestCrashAtAnyStepOfJoinAndBackfillLosesNoHistory(t *testing.T) {
	t.Parallel()
	var images crashImages
	clinic, laptop, _ := newPendingLaptop(t, images.configure, func(options *store.Options) { options.MaxBatchEntryCount = 1 })
	for index := range 8 {
		clinic.Write(func(w *storetest.Writer) { w.Update("patients", 1, "name", fmt.Sprint("later ", index)) })
	}
	clinic.Pull(laptop)
	catchUp := func(t *testing.T, node *storetest.Node) {
		for pullRows(t, node, clinic); len(node.GetGaps()) > 0; {
			segments := readGap(t, node, clinic)
			require.NoError(t, node.Backfill(t.Context(), segments[:min(8, len(segments))]))
		}
	}
	expected := describeRowHistories(t, clinic)
	for index, disk := range images.record(func() { catchUp(t, laptop) }) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			recovered := storetest.OpenNode(t, "laptop", disk)
			catchUp(t, recovered)
			require.Equal(t, clinic.GetDigest(), recovered.GetDigest())
			require.Equal(t, expected, describeRowHistories(t, recovered))
		})
	}
}

// backfill gives node the next commitCount commits of its first gap.
func (f *retentionFleet) backfill(node *storetest.Node, commitCount int) {
	if gaps := node.GetGaps(); len(gaps) > 0 {
		pending := slices.DeleteFunc(slices.Clone(f.archive), func(archived commit.Commit) bool { return !gaps[0].Contains(archived.Dot) })
		require.NoError(f.t, node.Backfill(context.Background(), []*commit.Segment{commit.EncodeSegment(pending[:min(commitCount, len(pending))])}))
	}
}

func (f *retentionFleet) runDeferredStep(collects bool) {
	f.uptime += time.Minute
	order := f.random.Perm(len(f.nodes))
	node, other := f.nodes[order[0]], f.nodes[order[1]]
	write := func() { f.writeRows(node) }
	switch choice := f.random.IntN(100); {
	case choice < 80:
		f.writeRows(node)
	case choice < 88:
		// Each interrupted part comes from any node, and the fleet writes in between.
		for range f.random.IntN(4) {
			chunks := exportRows(node, f.nodes[order[1+f.random.IntN(3)/2]])
			node.StageSnapshot(chunks[:f.random.IntN(len(chunks))])
			f.writeRows(other)
			f.writeRows(node)
		}
		f.writeDuringInstall = write
		pullRows(f.t, node, other)
		f.writeDuringInstall = nil
	case choice < 96:
		f.writeDuringInstall = write
		f.backfill(node, 1+f.random.IntN(40))
		f.writeDuringInstall = nil
	case choice < 97:
		node.CutPower()
	case collects:
		require.NoError(f.t, node.Confirm(node.GetCoverage()))
		_, err := node.CollectGarbage(context.Background(), time.Duration(f.random.IntN(3))*15*time.Minute)
		require.NoError(f.t, err)
	}
}

func TestBackfillRebuildsTheHistoryOfRandomFleets(t *testing.T) {
	t.Parallel()
	seeds := slices.Compact(slices.Sorted(slices.Values(append(listFleetSeeds(), 32, 39, 53, 55)))) // these have failed
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			fleet, collects := newRetentionFleet(t, uint64(seed)), seed%2 == 0
			for range 250 {
				fleet.runDeferredStep(collects)
			}
			for _, node := range fleet.nodes {
				node.GetDigest()
				for len(node.GetGaps()) > 0 {
					fleet.backfill(node, 30)
				}
				if fleet.requireMatchesReference(node); !collects {
					reference := storetest.NewNode(t, "reference")
					reference.Pull(node)
					require.Equal(t, describeRowHistories(t, reference), describeRowHistories(t, node))
				}
			}
		})
	}
}
