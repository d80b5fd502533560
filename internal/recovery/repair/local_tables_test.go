package repair_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func removeManifests(t *testing.T, disk *vfs.MemFS) {
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if strings.Contains(path, "MANIFEST") {
			require.NoError(t, disk.Remove(path))
		}
	}
}

func TestBackupAndRepairKeepLocalRows(t *testing.T) {
	f := newFixture(t)
	f.laptop.ChangeSchema("CREATE TABLE cache (id INT PRIMARY KEY, body LONGTEXT)")
	_, err := history.SetLocal(t.Context(), f.laptop.Store, "main", []string{"cache"}, history.CommitOptions{})
	require.NoError(t, err)
	f.laptop.Write(func(writer *storetest.Writer) {
		for id := range 300 {
			writer.Insert("cache", id, "first")
		}
	})
	f.laptop.Write(func(writer *storetest.Writer) {
		writer.Remove("cache", 1)
		writer.Update("cache", 2, "body", strings.Repeat("x", 20_000))
	})
	expected := f.laptop.ListRows("cache")
	require.Equal(t, expected, storetest.OpenNode(t, "restored", f.getBackupDisk(t)).ListRows("cache"))
	disk := f.getStoppedDisk()
	removeManifests(t, disk)
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.Empty(t, report.Rewritten)
	require.Empty(t, report.Lost)
	require.Equal(t, []string{"main.cache"}, report.SalvagedLocalTables)
	repaired := storetest.OpenNode(t, "repaired", disk)
	require.Equal(t, expected, repaired.ListRows("cache"))
	storetest.RequireConverged(f.laptop, repaired)
}

func TestRepairSalvagesLocalRowsOfARolledBackLog(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t)
		f.laptop.ChangeSchema("CREATE TABLE jobs (id INT PRIMARY KEY, body TEXT, note TEXT)")
		_, err := history.SetLocal(t.Context(), f.laptop.Store, "main", []string{"jobs"}, history.CommitOptions{})
		require.NoError(t, err)
		for id := range 20 {
			padding := strings.Repeat("x", 1000)
			f.laptop.Write(func(writer *storetest.Writer) {
				writer.Insert("jobs", id, fmt.Sprint(padding, "job-", id, "-", padding), "first")
			})
		}
		f.laptop.Write(func(writer *storetest.Writer) {
			for _, id := range []int{1, 3, 5, 10} {
				writer.Remove("jobs", id)
			}
			writer.Update("jobs", 2, "note", "second")
		})
		disk := damagetest.CloneDisk(f.laptop.Disk)
		damageLog(t, disk, damagetest.ZeroSector, "job-5-")
		if isRestarted {
			restarted := storetest.OpenNode(t, "restarted", disk)
			restarted.Write(func(writer *storetest.Writer) { writer.Update("jobs", 3, "body", "later") })
			f.laptop.Write(func(writer *storetest.Writer) { writer.Insert("jobs", 3, "later", "first") })
			for _, node := range []*storetest.Node{restarted, f.laptop} { // the discarded part of the log updates it
				node.Write(func(writer *storetest.Writer) { writer.Remove("jobs", 2) })
			}
			_, err := restarted.CollectGarbage(t.Context(), 0)
			require.NoError(t, err)
			disk = damagetest.CloneDisk(restarted.Disk)
		}
		report, err := repairDisk(t, disk, f.server)
		require.NoError(t, err)
		require.Equal(t, []string{"main.jobs"}, report.SalvagedLocalTables)
		require.Equal(t, f.laptop.ListRows("jobs"), storetest.OpenNode(t, "repaired", disk).ListRows("jobs"), "isRestarted=%v", isRestarted)
	}
}

func TestRepairReturnsNoLocalRowOfAnIngestedDeletion(t *testing.T) {
	for _, isCollected := range []bool{false, true} {
		f := newFixture(t)
		f.laptop.ChangeSchema("CREATE TABLE sessions (id INT PRIMARY KEY)")
		_, err := history.SetLocal(t.Context(), f.laptop.Store, "main", []string{"sessions"}, history.CommitOptions{})
		require.NoError(t, err)
		for id := range 10 {
			f.laptop.Write(func(writer *storetest.Writer) { writer.Insert("sessions", id) })
		}
		node := storetest.OpenNode(t, "ingesting", f.getStoppedDisk(), func(options *store.Options) { options.MaxBatchEntryCount, options.MaxGroupedRowCount = 1, 1 })
		node.Write(func(writer *storetest.Writer) {
			for id := range 8 {
				writer.Remove("sessions", id)
			}
		})
		node.Write(func(writer *storetest.Writer) {
			writer.Insert("sessions", 1)
			writer.Insert("sessions", 2)
		})
		if isCollected {
			_, err := node.CollectGarbage(t.Context(), 0)
			require.NoError(t, err)
		}
		markers := kv.NewPebbleCursor(node.GetDatabase(), kv.GetLocalDeletionSpace(node.GetTable("sessions").ID))
		require.Equal(t, !isCollected, markers.Seek(nil))
		require.NoError(t, markers.Close())
		disk := damagetest.CloneDisk(node.Disk)
		removeManifests(t, disk)
		_, err = repairDisk(t, disk, f.server)
		require.NoError(t, err)
		require.Equal(t, node.ListRows("sessions"), storetest.OpenNode(t, "repaired", disk).ListRows("sessions"), "isCollected=%v", isCollected)
	}
}

func TestRepairRefusesToOmitLocalRowsWhoseTableItLacks(t *testing.T) {
	server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop")
	server.ChangeSchema("CREATE TABLE outbox (id INT PRIMARY KEY, body TEXT)")
	server.ChangeSchema("CREATE TABLE unused (id INT PRIMARY KEY)")
	_, err := history.SetLocal(t.Context(), server.Store, "main", []string{"outbox", "unused"}, history.CommitOptions{})
	require.NoError(t, err)
	laptop.Pull(server)
	laptop.Write(func(writer *storetest.Writer) { writer.Insert("outbox", 1, "reminder") })
	laptop.CollectAll()
	laptop.Restart()
	disk, offlineDisk := damagetest.CloneDisk(laptop.Disk), damagetest.CloneDisk(laptop.Disk)
	removeManifests(t, disk)
	removeManifests(t, offlineDisk)

	_, err = repairDisk(t, disk, nil)
	require.ErrorIs(t, err, repair.ErrNeedsPeer)
	require.ErrorContains(t, err, "table main.outbox depend")

	report, err := repairStore(t, repair.Options{Store: getStoreOptions(offlineDisk), KeptDirectory: "damaged/store", IsOffline: true})
	require.NoError(t, err)
	require.Equal(t, []string{"main.outbox"}, report.LostLocalTables)
	require.False(t, report.IsLossless())

	report, err = repairDisk(t, disk, server)
	require.NoError(t, err)
	require.Empty(t, report.LostLocalTables)
	require.Equal(t, laptop.ListRows("outbox"), storetest.OpenNode(t, "repaired", disk).ListRows("outbox"))
}

func TestRepairOrdersLocalRowsWhateverTheClockHasDone(t *testing.T) {
	offset := time.Hour
	server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop", func(options *store.Options) {
		options.Now = func() time.Time { return time.Now().Add(offset) }
	})
	server.ChangeSchema("CREATE TABLE jobs (id INT PRIMARY KEY, state TEXT)")
	_, err := history.SetLocal(t.Context(), server.Store, "main", []string{"jobs"}, history.CommitOptions{})
	require.NoError(t, err)
	laptop.Pull(server)
	for id := range 5 {
		laptop.Write(func(writer *storetest.Writer) { writer.Insert("jobs", id, "pending") })
	}
	laptop.Write(func(writer *storetest.Writer) { writer.Remove("jobs", 3) })
	for _, state := range []string{"running", "done"} {
		offset -= time.Hour
		laptop.Restart()
		laptop.Write(func(writer *storetest.Writer) {
			writer.Update("jobs", 1, "state", state)
			writer.Remove("jobs", 2)
			writer.Remove("jobs", 4)
			writer.Insert("jobs", 3, state)
		})
		laptop.Write(func(writer *storetest.Writer) { writer.Insert("jobs", 4, state) })
	}
	disk := damagetest.CloneDisk(laptop.Disk)
	removeManifests(t, disk)
	_, err = repairDisk(t, disk, server)
	require.NoError(t, err)
	require.Equal(t, laptop.ListRows("jobs"), storetest.OpenNode(t, "repaired", disk).ListRows("jobs"))
}

func TestCopyLocalTablesReplacesAllRows(t *testing.T) {
	source, target := storetest.NewNode(t, "source"), storetest.NewNode(t, "target")
	source.ChangeSchema("CREATE TABLE drafts (id INT PRIMARY KEY, body LONGTEXT, score INT, UNIQUE KEY by_score (score))")
	_, err := history.SetLocal(t.Context(), source.Store, "main", []string{"drafts"}, history.CommitOptions{})
	require.NoError(t, err)
	target.Pull(source)
	source.Write(func(writer *storetest.Writer) {
		writer.Insert("drafts", 1, strings.Repeat("x", 20_000), 1)
		writer.Insert("drafts", 2, "second", 2)
	})
	target.Write(func(writer *storetest.Writer) {
		writer.Insert("drafts", 1, "written later", 2)
		writer.Insert("drafts", 3, "only in the target", 1)
	})
	require.NoError(t, target.CopyLocalTables(t.Context(), source.Store))
	require.Equal(t, source.ListRows("drafts"), target.ListRows("drafts"))
	storetest.RequireConverged(source, target)
}
