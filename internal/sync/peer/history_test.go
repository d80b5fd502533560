package peer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

const pendingCommitCount = 40

// newLongAbsence returns a server, and two members that lack its updates of one row.
func newLongAbsence(t *testing.T, configure ...func(*store.Options)) (server, laptop, other *testNode) {
	server = createFounder(t, "server", append(configure, func(options *store.Options) { options.MinDeferredWeight = 5 })...)
	server.Write(func(w *storetest.Writer) { w.Insert("notes", "a", "") })
	other, laptop = server.addMember("other"), server.addMember("laptop")
	other.syncWith(server)
	for index := range pendingCommitCount {
		server.Write(func(w *storetest.Writer) { w.Update("notes", "a", "body", fmt.Sprint(index)) })
	}
	return server, laptop, other
}

// pullRows leaves the node as a link does that is cut after the rows.
func (n *testNode) pullRows(source *testNode) {
	_, err := n.ApplySnapshot(n.t.Context(), n.StageSnapshot(source.ExportRequested(snapshot.Request{Base: n.GetCoverage(), CanBackfill: true})))
	require.NoError(n.t, err)
	require.EqualValues(n.t, pendingCommitCount, n.GetGaps().CountCommits())
}

func TestSyncDeliversHistoryToEitherSide(t *testing.T) {
	server, laptop, other := newLongAbsence(t)
	laptop.pullRows(server)
	laptop.syncWith(server)
	other.pullRows(server)
	server.syncWith(other)
	require.Empty(t, append(laptop.GetGaps(), other.GetGaps()...))
	require.Empty(t, server.ListUnconfirmed())
	storetest.RequireConverged(server.Node, laptop.Node, other.Node)
}

func TestSyncThatWaitsForHistoryReceivesNoSnapshot(t *testing.T) {
	for waitsForHistory, expectedExportCount := range map[bool]int64{false: 1, true: 0} {
		var exportCount atomic.Int64
		server, laptop, _ := newLongAbsence(t, func(options *store.Options) {
			options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "export") {
					exportCount.Add(1)
				}
				return nil
			}))
		})
		exportCount.Store(0)
		traffic, err := laptop.network.SyncWithOptions(laptop.getContext(), server.address, SyncOptions{WaitsForHistory: waitsForHistory})
		require.NoError(t, err)
		require.EqualValues(t, pendingCommitCount, traffic.CommitsReceived)
		require.Equal(t, expectedExportCount, exportCount.Load())
		storetest.RequireConverged(server.Node, laptop.Node)
	}
}

func TestHistoryArrivesAfterSyncRowsReturns(t *testing.T) {
	server, laptop, _ := newLongAbsence(t)
	traffic, err := laptop.network.SyncRows(t.Context(), server.address)
	require.NoError(t, err)
	require.EqualValues(t, pendingCommitCount, traffic.CommitsReceived)
	storetest.RequireConverged(server.Node, laptop.Node)
	require.Eventually(t, func() bool { return len(laptop.GetGaps())+len(server.ListUnconfirmed()) == 0 }, testTimeout, pollInterval)
}

func TestPendingHistoryIsNotConfirmed(t *testing.T) {
	server, laptop, other := newLongAbsence(t)
	laptop.pullRows(server)
	var bundle bytes.Buffer
	_, err := laptop.network.WriteBundle(t.Context(), &bundle, "server")
	require.NoError(t, err)
	_, err = server.network.ApplyBundle(t.Context(), &bundle)
	require.NoError(t, err)
	require.EqualValues(t, pendingCommitCount, causal.CountCommits(server.ListUnconfirmed()))

	// Both ends of this link lack the history, so it stays pending.
	other.syncWith(laptop)
	require.NoError(t, other.AddUnconfirmed(server.ListUnconfirmed()[0]))
	other.syncWith(laptop)
	require.Equal(t, server.ListUnconfirmed(), other.ListUnconfirmed())

	laptop.syncWith(server)
	other.syncWith(laptop)
	require.Empty(t, other.GetGaps())
	require.Empty(t, append(server.ListUnconfirmed(), other.ListUnconfirmed()...))
}

func TestSyncAbandonsOnlyTheHistoryThatThePeerHasPruned(t *testing.T) {
	server, laptop, _ := newLongAbsence(t)
	laptop.pullRows(server)
	pending := server.ListUnconfirmed()[0]
	require.NoError(t, server.Confirm(causal.Coverage{pending.Epoch: pending.First + 9}))
	server.CollectAll()
	laptop.syncWith(server)
	require.Empty(t, laptop.GetGaps())
	record, _ := laptop.GetGraph().GetRecord(pending.Epoch)
	require.Equal(t, pending.First+9, record.Pruned)
	storetest.RequireConverged(server.Node, laptop.Node)
}

func TestNodeThatDialsSendsItsHistoryWithItsRows(t *testing.T) {
	dialer, listener, _ := newLongAbsence(t)
	_, err := dialer.network.SyncRows(t.Context(), listener.address)
	require.NoError(t, err)
	require.Empty(t, listener.GetGaps())
	require.Empty(t, dialer.ListUnconfirmed())
}

func TestBundleDeliversPendingHistory(t *testing.T) {
	for _, testCase := range []struct {
		name                  string
		gapCount, prunedCount uint64
	}{{"one gap", 1, 0}, {"two gaps", 2, 0}, {"partly pruned", 1, 10}, {"wholly pruned", 1, pendingCommitCount}} {
		t.Run(testCase.name, func(t *testing.T) {
			server, hub, site := newLongAbsence(t)
			sendBundle := func(writer, recipient *testNode) []byte {
				file, _ := writer.writeBundle(recipient.network.identity.GetName())
				recipient.applyBundle(file)
				return file
			}
			pending := server.ListUnconfirmed()[0]
			for round := range testCase.gapCount {
				for index := range round * pendingCommitCount {
					server.Write(func(w *storetest.Writer) { w.Update("notes", "a", "body", fmt.Sprint("later ", index)) })
				}
				hub.pullRows(server)
				sendBundle(site, hub)
				sendBundle(hub, site)
				sendBundle(site, hub)
				if round == 0 {
					sendBundle(hub, site) // the hub lacks the history too
				}
				require.Len(t, site.GetGaps(), int(round)+1)
				if testCase.prunedCount > 0 {
					require.NoError(t, hub.AbandonHistory(t.Context(), causal.Coverage{pending.Epoch: pending.First + testCase.prunedCount - 1}))
				}
				hub.syncWith(server)
			}
			hub.writeNotes(2)
			site.applyBundle(sendBundle(hub, site))
			require.Empty(t, site.GetGaps())
			record, _ := site.GetGraph().GetRecord(pending.Epoch)
			require.Equal(t, testCase.prunedCount, max(record.Pruned+1, pending.First)-pending.First)
			storetest.RequireConverged(hub.Node, site.Node)

			sendBundle(site, hub)
			_, report := hub.writeBundle("other")
			require.Zero(t, report.CommitCount)
		})
	}
}

func TestBundleThatStartsInsideAGapLeavesItPending(t *testing.T) {
	server, laptop, other := newLongAbsence(t)
	pending := server.ListUnconfirmed()[0]
	require.NoError(t, server.ReadSegments([]causal.Range{{Epoch: pending.Epoch, First: pending.First, Last: pending.First + 4}},
		func(segment *commit.Segment) error {
			_, err := other.Apply(t.Context(), []commit.Batch{{Segment: segment}})
			return err
		}))
	file, _ := other.writeBundle("server")
	server.applyBundle(file)
	laptop.pullRows(server)
	file, report := server.writeBundle("other")
	require.EqualValues(t, pendingCommitCount-5, report.CommitCount)
	laptop.applyBundle(file)
	require.EqualValues(t, pendingCommitCount, laptop.GetGaps().CountCommits())
}

func TestSyncDeliversTheHistoryThatThePeerKeepsBeforeSkippedCommits(t *testing.T) {
	checkKeptHistoryDelivery(t, func(laptop, archive *testNode) { laptop.syncWith(archive) })
}

func TestBundlesDeliverTheHistoryThatTheirWriterKeepsBeforeSkippedCommits(t *testing.T) {
	checkKeptHistoryDelivery(t, func(laptop, archive *testNode) {
		for range 3 {
			laptop.sendBundle(archive)
			archive.sendBundle(laptop)
		}
	})
}

func checkKeptHistoryDelivery(t *testing.T, transferHistory func(laptop, archive *testNode)) {
	for _, skippedIndexes := range [][]uint64{{pendingCommitCount - 1}, {10}, {0, 10, 11, 30}} {
		t.Run(fmt.Sprint(skippedIndexes), func(t *testing.T) {
			server, laptop, archive := newLongAbsence(t)
			pending := server.ListUnconfirmed()[0]
			getRange := func(index uint64) []causal.Range {
				return []causal.Range{{Epoch: pending.Epoch, First: pending.First + index, Last: pending.First + index}}
			}
			laptop.pullRows(server)
			archive.pullRows(server)
			for index := range uint64(pendingCommitCount) {
				if slices.Contains(skippedIndexes, index) {
					require.NoError(t, archive.AbandonHistory(t.Context(), causal.Coverage{pending.Epoch: pending.First + index}))
					continue
				}
				require.NoError(t, server.ReadSegments(getRange(index), func(segment *commit.Segment) error {
					return archive.network.replica.Backfill(t.Context(), []*commit.Segment{segment})
				}))
			}
			transferHistory(laptop, archive)
			require.Empty(t, laptop.GetGaps())
			for index := range uint64(pendingCommitCount) {
				err := laptop.ReadSegments(getRange(index), func(*commit.Segment) error { return nil })
				require.Equal(t, slices.Contains(skippedIndexes, index), err != nil, "index=%d err=%v", index, err)
			}
			storetest.RequireConverged(server.Node, laptop.Node)
		})
	}
}

func TestBundleDeliversTheHistoryThatPrecedesAGapOfItsWriter(t *testing.T) {
	server, hub, site := newLongAbsence(t)
	pending := server.ListUnconfirmed()[0]
	hub.pullRows(server)
	site.pullRows(server)
	pending.Last = pending.First + 9
	require.NoError(t, server.ReadSegments([]causal.Range{pending}, func(segment *commit.Segment) error {
		return hub.network.replica.Backfill(t.Context(), []*commit.Segment{segment})
	}))
	site.sendBundle(hub)
	hub.writeNotes(2)
	hub.sendBundle(site)
	require.EqualValues(t, pendingCommitCount-10, site.GetGaps().CountCommits())
	storetest.RequireConverged(hub.Node, site.Node)
}

func TestBundleFillsTheFirstGapWhileItsWriterLacksTheSecond(t *testing.T) {
	server, hub, site := newLongAbsence(t)
	hub.pullRows(server)
	site.pullRows(server)
	hub.syncWith(server)
	for index := range pendingCommitCount {
		server.Write(func(w *storetest.Writer) { w.Update("notes", "a", "body", fmt.Sprint("later ", index)) })
	}
	hub.pullRows(server)
	site.sendBundle(hub)
	hub.sendBundle(site)
	require.Len(t, site.GetGaps(), 2)

	site.sendBundle(hub)
	hub.sendBundle(site)
	require.Len(t, site.GetGaps(), 1)
	require.Equal(t, hub.GetGaps()[0].Ranges, site.GetGaps()[0].Ranges)

	hub.syncWith(server)
	site.sendBundle(hub)
	hub.sendBundle(site)
	require.Empty(t, site.GetGaps())
	storetest.RequireConverged(hub.Node, site.Node)
}

func TestBundleOmitsTheHistoryThatALinkHasDelivered(t *testing.T) {
	server, laptop, _ := newLongAbsence(t)
	laptop.pullRows(server)
	laptop.sendBundle(server)
	laptop.clockOffset.Add(int64(time.Minute))
	server.clockOffset.Add(int64(time.Minute))
	server.syncWith(laptop)
	server.start(Options{})
	server.writeNotes(1)
	_, report := server.writeBundle("laptop")
	require.EqualValues(t, 1, report.CommitCount)
}

func TestKeptHistoryIncludesTheFirstCommitOfTheCluster(t *testing.T) {
	server, _, archive := newLongAbsence(t)
	pending := server.ListUnconfirmed()[0]
	archive.pullRows(server)
	require.NoError(t, archive.AbandonHistory(t.Context(), causal.Coverage{pending.Epoch: pending.Last}))
	expectedCount := causal.CountCommits(archive.GetCoverage().ListMissing(nil)) - pendingCommitCount
	view := archive.AcquireView()
	defer view.Release()
	selected, skipped, err := view.SelectKept(archive.GetCoverage().ListMissing(nil))
	require.NoError(t, err)
	require.NotNil(t, skipped)
	require.Equal(t, []causal.Dot{{Epoch: pending.Epoch, Sequence: pending.Last}}, skipped.Dots)
	require.Equal(t, expectedCount, causal.CountCommits(selected))
}
