package store_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/history/feed"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/scopesync/scopetest"
)

// syncBlocker blocks one fsync of the write-ahead log.
type syncBlocker struct {
	isArmed          atomic.Bool
	blocked, resumed chan struct{}
	// isBlocking is set during that fsync, and hasOvertaken if a manifest or a log file was written meanwhile.
	isBlocking, hasOvertaken atomic.Bool
}

func newSyncBlocker() *syncBlocker {
	return &syncBlocker{blocked: make(chan struct{}), resumed: make(chan struct{})}
}

func (b *syncBlocker) configure(options *store.Options) {
	options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(step errorfs.Op) error {
		if step.Kind == errorfs.OpFileSyncData && strings.HasSuffix(step.Path, ".log") && b.isArmed.Swap(false) {
			b.isBlocking.Store(true)
			close(b.blocked)
			<-b.resumed
			b.isBlocking.Store(false)
		} else if step.Kind == errorfs.OpFileWrite && b.isBlocking.Load() && (strings.Contains(step.Path, "MANIFEST") || strings.HasSuffix(step.Path, ".log")) {
			b.hasOvertaken.Store(true)
		}
		return nil
	}))
}

// startBlockedCommit returns once the commit of write is in Pebble and waits for its fsync.
func (b *syncBlocker) startBlockedCommit(node *storetest.Node, group *errgroup.Group, write func(*storetest.Writer)) {
	b.isArmed.Store(true)
	group.Go(func() error {
		_, err := node.TryWrite(write)
		return err
	})
	<-b.blocked
}

func TestCommitsDuringAnFsyncStayInvisibleUntilDurable(t *testing.T) {
	blocker, admitted := newSyncBlocker(), make(chan struct{}, 1)
	node := newClinic(t, "clinic", blocker.configure, func(options *store.Options) {
		// A group commit reads the clock under the write lock.
		options.Now = func() time.Time {
			concurrent.Signal(admitted)
			return time.Now()
		}
	})
	rows, coverage := node.ListRows("patients"), node.GetCoverage()
	var group errgroup.Group
	blocker.startBlockedCommit(node, &group, func(w *storetest.Writer) { w.Insert("patients", 3, 103, "three") })
	<-admitted
	group.Go(func() error {
		_, err := node.TryWrite(func(w *storetest.Writer) { w.Insert("patients", 4, 104, "four") })
		return err
	})
	<-admitted
	group.Go(func() error {
		_, err := node.TryWrite(func(w *storetest.Writer) { w.Insert("patients", 5, 103, "duplicate") })
		require.ErrorAs(t, err, new(*store.ConstraintError))
		require.Contains(t, node.ListRows("patients"), "3|103|three", "a refusal must not precede the commit that caused it")
		return nil
	})
	<-admitted
	require.Equal(t, rows, node.ListRows("patients"))
	require.Equal(t, coverage, node.GetCoverage())

	close(blocker.resumed)
	require.NoError(t, group.Wait())
	node.CutPower()
	require.Equal(t, append(rows, "3|103|three", "4|104|four"), node.ListRows("patients"))
	require.Len(t, node.GetDigest().Heads, 1)
}

func TestMergeReplaysCommitThatWasUnsyncedAtItsStart(t *testing.T) {
	for name, maxBatchEntryCount := range map[string]int{"batch": 1000, "ingestion": 1} {
		t.Run(name, func(t *testing.T) {
			blocker, beforeInstall := newSyncBlocker(), func() {}
			clinic, laptop := newClinicAndLaptop(t, blocker.configure, func(options *store.Options) {
				options.MaxBatchEntryCount, options.BeforeInstall = maxBatchEntryCount, func() { beforeInstall() }
			})
			laptop.Write(func(w *storetest.Writer) { w.Update("patients", 1, "record_number", 201) })
			var group errgroup.Group
			blocker.startBlockedCommit(clinic, &group, func(w *storetest.Writer) { w.Update("patients", 1, "name", "local") })
			// The delay only gives a wrong implementation time to ingest.
			beforeInstall = func() { time.AfterFunc(50*time.Millisecond, func() { close(blocker.resumed) }) }
			_, err := clinic.Apply(context.Background(), laptop.ReadMissing(clinic.GetCoverage()))
			require.NoError(t, err)
			require.NoError(t, group.Wait())
			require.False(t, blocker.hasOvertaken.Load(), "an ingestion must not overtake the commit that it replayed")

			clinic.CutPower()
			require.Equal(t, []string{"1|201|local", "2|102|two"}, clinic.ListRows("patients"))
			storetest.Sync(clinic, laptop)
		})
	}
}

func TestDownloadSavesTheChangeOfAnUnsyncedCommit(t *testing.T) {
	blocker, beforeInstall := newSyncBlocker(), func() {}
	server := scopetest.NewServer(t, "server")
	server.Run(`CREATE DATABASE main;
USE main;
CREATE TABLE patients (id INT PRIMARY KEY, clinic_id INT, name TEXT);
INSERT INTO patients VALUES (1, 1, 'one'), (2, 1, 'two');
CALL mesh_set_scope_root('patients', 'clinic_id');
CALL mesh_set_scope('north', '[1]')`)
	laptop := scopetest.NewLaptop(server, "laptop", "north", blocker.configure, func(options *store.Options) {
		options.SaveChanges, options.BeforeInstall = feed.SaveChanges, func() { beforeInstall() }
	})
	readPage := func(cursor string) feed.Page {
		view := laptop.AcquireView()
		defer view.Release()
		page, err := feed.ReadPage(context.Background(), view, feed.Request{Cursor: cursor})
		require.NoError(t, err)
		return page
	}
	cursor := readPage(feed.PresentCursor).Cursor
	server.Run("UPDATE patients SET name = 'downloaded' WHERE id = 2")
	var group errgroup.Group
	beforeInstall = func() {
		blocker.startBlockedCommit(laptop.Node, &group, func(w *storetest.Writer) { w.Update("patients", 1, "name", "local") })
		// The delay only gives a wrong implementation time to read the unpublished commit.
		time.AfterFunc(50*time.Millisecond, func() { close(blocker.resumed) })
	}
	laptop.Download(server)
	require.NoError(t, group.Wait())

	var rows []string
	for _, change := range readPage(cursor).Changes {
		rows = append(rows, string(change.After))
	}
	require.Equal(t, []string{`{"id":1,"clinic_id":1,"name":"local"}`, `{"id":2,"clinic_id":1,"name":"downloaded"}`}, rows)
}

func TestCommitsContinueDuringTheFsyncsOfACheckpoint(t *testing.T) {
	var node *storetest.Node
	commitCount := 0
	node = newClinic(t, "clinic", func(options *store.Options) {
		options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(step errorfs.Op) error {
			if (step.Kind == errorfs.OpFileSync || step.Kind == errorfs.OpFileSyncData) && strings.HasPrefix(step.Path, "copies") {
				commitCount++
				node.Write(func(w *storetest.Writer) { w.Insert("patients", 10+commitCount, nil, "later") })
			}
			return nil
		}))
	})
	expected := node.GetDigest()
	_, err := node.Checkpoint(t.Context(), "copies/first")
	require.NoError(t, err)
	require.Greater(t, commitCount, 5)
	copied := storetest.OpenNode(t, "copy", node.CopyDisk(), func(options *store.Options) { options.Directory = "copies/first" })
	require.Equal(t, expected, copied.GetDigest())
	require.Empty(t, copied.GetDamage().ListFindings())
	require.Zero(t, copied.GetDamage().GetRepairCount())
}
