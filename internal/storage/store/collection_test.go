package store_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const day = 24 * time.Hour

// newWard returns a node with patientCount patients. Each has one visit with one order, under the same ID.
func newWard(t *testing.T, name string, patientCount int, configure ...func(*store.Options)) *storetest.Node {
	node := storetest.NewNode(t, name, configure...)
	node.ChangeSchema(wardSchema)
	node.Write(func(w *storetest.Writer) {
		for id := range patientCount {
			w.Insert("patients", id, fmt.Sprint("secret name ", id), id)
			w.Insert("visits", id, id, "note")
			w.Insert("orders", fmt.Sprint("rx", id), id, 1)
		}
	})
	return node
}

// newReplica returns a node that has made a first copy of source.
func newReplica(t *testing.T, name string, source *storetest.Node, configure ...func(*store.Options)) *storetest.Node {
	node := storetest.NewNode(t, name, configure...)
	node.PullSnapshot(source)
	return node
}

// deletePatients deletes the patients from first up to end, with their visits and orders.
func deletePatients(node *storetest.Node, first, end int) causal.Dot {
	return node.Write(func(w *storetest.Writer) {
		for id := first; id < end; id++ {
			w.Remove("patients", id)
			w.Remove("visits", id)
			w.Remove("orders", fmt.Sprint("rx", id))
		}
	})
}

func confirmAll(t *testing.T, node *storetest.Node) {
	require.NoError(t, node.Confirm(node.GetCoverage()))
}

// inspectRow calls inspect with a stored row and its whole history.
func inspectRow(t *testing.T, node *storetest.Node, tableName string, primaryKey any, inspect func(*merge.Record, []merge.Supersession)) {
	reader := node.BeginWriter()
	defer reader.Rollback()
	key, rows := reader.EncodeKey(tableName, primaryKey), reader.GetView().NewRowReader(reader.GetTable(tableName).ID)
	defer rows.Close()
	row, err := rows.GetRow(key)
	require.NoError(t, err)
	history, err := rows.GetHistory(key, row)
	require.NoError(t, err)
	inspect(row, history)
}

// describeTombstone returns a deleted row's last values, or "collected".
func describeTombstone(t *testing.T, node *storetest.Node, tableName string, primaryKey any) (description string) {
	inspectRow(t, node, tableName, primaryKey, func(row *merge.Record, history []merge.Supersession) {
		require.True(t, row.HasDeletion())
		timeline := merge.NewTimeline(row, history)
		tombstone := timeline.GetRowTombstone(node.GetTable(tableName), 0)
		if description = "collected"; tombstone.IsComplete {
			var fields []string
			for _, version := range tombstone.Last.Versions {
				fields = append(fields, fmt.Sprint(version.Value.ToJSON()))
			}
			description = strings.Join(fields, "|")
		}
	})
	return description
}

func getCommitError(node *storetest.Node, dot causal.Dot) error {
	view := node.AcquireView()
	defer view.Release()
	_, err := view.GetCommit(dot)
	return err
}

func TestCollectionLeavesSmallMarkersAndChangesNothingShown(t *testing.T) {
	clinic := newWard(t, "clinic", 10)
	clinic.Write(func(w *storetest.Writer) { w.Update("patients", 9, "name", "changed") })
	deletion := deletePatients(clinic, 0, 4)
	confirmAll(t, clinic)
	digest, versions := clinic.GetDigest(), describeVersions(t, clinic)
	oldView := clinic.AcquireView()
	defer oldView.Release()

	require.Equal(t, store.CollectionResult{TombstonesCollected: 12, CommitsPruned: 4}, clinic.CollectAll())
	require.Equal(t, digest, clinic.GetDigest())
	require.Equal(t, versions, describeVersions(t, clinic))
	require.Equal(t, store.TableCounts{Rows: 18}, clinic.GetTotalCounts())
	require.ErrorIs(t, getCommitError(clinic, deletion), commitlog.ErrPruned)
	inspectRow(t, clinic, "patients", 0, func(row *merge.Record, history []merge.Supersession) {
		require.Empty(t, history)
		row.Versions[0].Dot.Sequence = 30_000_000
		require.LessOrEqual(t, len(row.Append(nil))-len(new(merge.Record).Append(nil)), 16)
	})
	require.Zero(t, clinic.CollectAll())

	report, err := oldView.Verify(context.Background(), nil)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.EqualValues(t, 4, report.CommitCount)

	_, err = clinic.CollectGarbage(context.Background(), -time.Second)
	require.ErrorContains(t, err, "must not be negative")
}

func TestCollectionRemovesDeletedValuesFromTables(t *testing.T) {
	clinic := newWard(t, "clinic", 200, useMergeJobs)
	deletePatients(clinic, 0, 200)
	confirmAll(t, clinic)
	require.Contains(t, readSortedTables(t, clinic), "secret name")
	clinic.CollectAll()
	require.NotContains(t, readSortedTables(t, clinic), "secret name")
}

// readSortedTables returns the content of the node's live Pebble tables.
func readSortedTables(t *testing.T, node *storetest.Node) string {
	require.NoError(t, node.Backup(context.Background(), "copy"))
	defer func() { require.NoError(t, node.Disk.RemoveAll("copy")) }()
	names, err := node.Disk.List("copy")
	require.NoError(t, err)
	var content []byte
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			content = append(content, damagetest.ReadFile(t, node.Disk, "copy/"+name)...)
		}
	}
	return string(content)
}

func TestCollectionKeepsUnconfirmedCommitsAndTheirHistory(t *testing.T) {
	clinic := newWard(t, "clinic", 2)
	require.Zero(t, clinic.CollectAll(), "no other node holds any commit")
	deletePatients(clinic, 0, 1)
	confirmAll(t, clinic)
	unconfirmed := deletePatients(clinic, 1, 2)
	require.NoError(t, clinic.SealLog(context.Background(), 0))
	clinic.Restart()

	require.Equal(t, store.CollectionResult{TombstonesCollected: 3, CommitsPruned: 3}, clinic.CollectAll())
	require.NoError(t, getCommitError(clinic, unconfirmed))
	require.Equal(t, "collected", describeTombstone(t, clinic, "patients", 0))
	require.Equal(t, "secret name 1|1", describeTombstone(t, clinic, "patients", 1))
}

func TestCollectionKeepsWhatOpenConflictsNeed(t *testing.T) {
	clinic := newWard(t, "clinic", 5)
	clinic.Write(func(w *storetest.Writer) { w.Insert("visits", 100, 1, "second visit") })
	laptop := newReplica(t, "laptop", clinic)
	clinic.Write(func(w *storetest.Writer) { w.Remove("visits", 100) })
	deletePatients(clinic, 0, 5)
	laptop.Write(func(w *storetest.Writer) {
		w.Update("patients", 0, "name", "edited")
		w.Insert("orders", "late", 1, 2)
	})
	storetest.Sync(clinic, laptop)

	require.EqualValues(t, 10, clinic.CollectAll().TombstonesCollected)
	require.Equal(t, []string{"delete patients 0", "foreign_key orders late"}, clinic.DescribeConflicts())
	require.Equal(t, "secret name 0|0", describeTombstone(t, clinic, "patients", 0), "the row of the delete conflict")
	require.Equal(t, "0|1", describeTombstone(t, clinic, "orders", "rx0"), "a row that its deletion cascaded to")
	require.Equal(t, "1|note", describeTombstone(t, clinic, "visits", 1), "the missing parent")
	require.Equal(t, "secret name 1|1", describeTombstone(t, clinic, "patients", 1), "its ancestor")
	require.Equal(t, "collected", describeTombstone(t, clinic, "visits", 100), "a child that another commit deleted")
	storetest.RequireConverged(clinic, laptop)

	laptop.Write(func(w *storetest.Writer) { w.Remove("orders", "late") })
	storetest.Sync(clinic, laptop)
	require.EqualValues(t, 4, clinic.CollectAll().TombstonesCollected, "the closed conflict's rows, and its child")
}

func TestCollectionTrimsArchivedHistory(t *testing.T) {
	clinic := newWard(t, "clinic", 1)
	for index := range 60 {
		if index == 40 {
			confirmAll(t, clinic)
		}
		clinic.Write(func(w *storetest.Writer) {
			w.Update("patients", 0, "name", fmt.Sprint(strings.Repeat("x", 100), index))
		})
	}
	for _, expectedCount := range []int{20, 0} {
		clinic.CollectAll()
		inspectRow(t, clinic, "patients", 0, func(row *merge.Record, history []merge.Supersession) {
			require.Len(t, history, expectedCount)
			require.Equal(t, expectedCount > 0, row.History.HasArchive)
		})
		confirmAll(t, clinic)
	}
	require.Zero(t, clinic.GetTotalCounts().Histories)
	clinic.GetDigest()
}

// fakeClocks is a wall clock and a monotonic clock that a test moves separately.
type fakeClocks struct{ wall, uptime atomic.Int64 }

func (c *fakeClocks) configure(options *store.Options) {
	options.Now = func() time.Time { return time.Unix(1_800_000_000, c.wall.Load()) }
	options.GetUptime = func() time.Duration { return time.Duration(c.uptime.Load()) }
}

func TestAgeCountsRunningTimeSinceLocalArrival(t *testing.T) {
	var clocks fakeClocks
	origin := newWard(t, "origin", 2, func(options *store.Options) { options.Now = func() time.Time { return time.Unix(0, 0) } })
	clinic := newReplica(t, "clinic", origin, clocks.configure)
	countPruned := func() int64 {
		result, err := clinic.CollectGarbage(context.Background(), 30*day)
		require.NoError(t, err)
		return result.CommitsPruned
	}
	require.Zero(t, countPruned(), "the commits were written decades ago, but have just arrived")

	clocks.wall.Add(int64(3650 * day))
	clocks.uptime.Add(int64(20 * day))
	deletePatients(origin, 0, 1)
	clinic.Pull(origin)
	require.Zero(t, countPruned())

	clocks.wall.Add(int64(3650 * day))
	clocks.uptime.Store(int64(1000 * day))
	clinic.Restart()
	clocks.uptime.Add(int64(9 * day))
	require.Zero(t, countPruned(), "neither clock counts while the store is closed")

	clocks.wall.Store(int64(-3650 * day))
	clocks.uptime.Add(int64(day))
	require.EqualValues(t, 2, countPruned())
	require.EqualValues(t, 3, clinic.GetTotalCounts().Tombstones)
	clocks.uptime.Add(int64(20 * day))
	require.EqualValues(t, 1, countPruned())
	require.Zero(t, clinic.GetTotalCounts().Tombstones)
}

func TestThinnedArrivalsExpireLateButNeverEarly(t *testing.T) {
	var clocks fakeClocks
	clinic := newWard(t, "clinic", 1, clocks.configure)
	const hourCount = 1000
	for hour := range hourCount {
		clinic.Write(func(w *storetest.Writer) { w.Update("patients", 0, "number", 1+hour) })
		require.NoError(t, clinic.RecordArrivals())
		clocks.uptime.Add(int64(time.Hour))
	}
	confirmAll(t, clinic)
	prunedCount := int64(-2) // the schema and the insert
	for _, hours := range []int64{900, 500, 100, 10} {
		result, err := clinic.CollectGarbage(context.Background(), time.Duration(hours)*time.Hour)
		require.NoError(t, err)
		prunedCount += result.CommitsPruned
		require.LessOrEqual(t, prunedCount, hourCount-hours+1)
		require.GreaterOrEqual(t, prunedCount, hourCount-hours-hours/16)
	}
}

func TestCollectorCollectsInTheBackground(t *testing.T) {
	t.Parallel()
	clinic := newWard(t, "clinic", 1, func(options *store.Options) { options.DisableBackgroundWork = false })
	deletePatients(clinic, 0, 1)
	confirmAll(t, clinic)
	ctx, cancel := context.WithCancel(context.Background())
	var collector sync.WaitGroup
	defer collector.Wait()
	defer cancel()
	collector.Go(func() { clinic.RunCollector(ctx, time.Millisecond) })
	require.Eventually(t, func() bool { return clinic.GetTotalCounts().Tombstones == 0 }, time.Minute, 10*time.Millisecond)
}
