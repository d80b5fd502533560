package repair_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// damageLog damages the write-ahead log at the first occurrence of text.
func damageLog(t *testing.T, disk vfs.FS, kind damagetest.Kind, text string) {
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if offset := bytes.Index(damagetest.ReadFile(t, disk, path), []byte(text)); offset >= 0 && strings.HasSuffix(path, ".log") {
			damagetest.DamageAt(t, disk, path, kind, offset)
			return
		}
	}
	require.Failf(t, "missing text", "no log file holds %q", text)
}

func TestUpgradeOfDamagedRowsIsCorrectedOrRepairable(t *testing.T) {
	t.Parallel()
	for _, kind := range []damagetest.Kind{damagetest.FlipBit, damagetest.ZeroSector} {
		t.Run(string(kind), func(t *testing.T) {
			f := newFixture(t)
			expectedRows := f.laptop.ListRows("notes")
			require.NoError(t, f.laptop.GetDatabase().WriteDurably(kv.SemanticsKey, []byte{1}))
			disk := damagetest.CloneDisk(f.laptop.Disk)
			levels, err := f.laptop.GetDatabase().SSTables()
			require.NoError(t, err)
			tables := slices.Concat(levels...)
			index := slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return table.Smallest.UserKey[0] == kv.KindRow })
			damagetest.DamageAt(t, disk, "store/"+damage.GetTableName(tables[index]), kind, 100)

			opened, err := store.Open(getStoreOptions(disk))
			if kind == damagetest.FlipBit {
				require.NoError(t, err)
				require.Equal(t, expectedRows, storetest.WrapStore(t, opened).ListRows("notes"))
				require.NoError(t, opened.Close())
			} else {
				require.ErrorAs(t, err, new(damage.Finding))
			}
			f.repairAndCheckRows(t, disk, expectedRows, kind == damagetest.FlipBit)
		})
	}
}

func TestLostCommitsAreListedAfterAFailedStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damageLog(t, disk, damagetest.Truncate, "logged-update-11-")
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if damage.IsTable(path) {
			damagetest.DamageAt(t, disk, path, damagetest.Truncate, len(damagetest.ReadFile(t, disk, path))-1)
		}
	}
	_, err := store.Open(getStoreOptions(disk))
	require.ErrorIs(t, err, damage.ErrDamaged)

	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.True(t, isReportedMissing(report, f.writers["114"][1]))
	require.Contains(t, strings.Join(report.Problems, " "), ".log: ")
}

func TestLossOfAWholeEpochAdmitsUnknownLosses(t *testing.T) {
	f := newFixture(t)
	f.laptop.ChangeSchema("CREATE TABLE scratch (id INT PRIMARY KEY)")
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damageLog(t, disk, damagetest.Truncate, "logged-update-11-")
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.True(t, report.MayOmitLostCommits)
}

func TestCommitOfAnotherNodeIsNeverRewritten(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"offline", "peer"} {
		t.Run(mode, func(t *testing.T) {
			f := newFixture(t)
			stale := storetest.NewNode(t, "stale")
			stale.Pull(f.server)
			f.server.ChangeSchema("ALTER TABLE notes ADD COLUMN remark TEXT")
			f.laptop.Pull(f.server)
			f.server.Restart()
			obsolete := historytest.Update(f.server, "notes", 0, "remark", strings.Repeat("x", 600)+"obsolete"+strings.Repeat("x", 600))
			f.laptop.Pull(f.server)
			historytest.Update(f.laptop, "notes", 0, "body", "edit")
			historytest.Update(f.server, "notes", 0, "remark", "corrected")
			disk := damagetest.CloneDisk(f.laptop.Disk)
			damageLog(t, disk, damagetest.ZeroSector, "obsolete")

			for _, peer := range []*storetest.Node{nil, stale} {
				_, err := repairDisk(t, disk, peer)
				require.ErrorIs(t, err, repair.ErrNeedsPeer)
			}
			report, err := repair.Report{}, error(nil)
			if mode == "peer" {
				report, err = repairDisk(t, disk, f.server)
			} else {
				report, err = repairStore(t, repair.Options{Store: getStoreOptions(disk), KeptDirectory: "damaged/store", IsOffline: true})
				require.Equal(t, []repair.CommitRange{{First: obsolete, Last: obsolete}}, report.HeldElsewhere)
			}
			require.NoError(t, err)
			require.Empty(t, report.Lost)
			storetest.Sync(f.server, storetest.OpenNode(t, "repaired", disk))
			require.Contains(t, f.server.ListRows("notes"), "0|edit|corrected")
			require.Empty(t, f.server.DescribeConflicts())
		})
	}
}

func TestRewrittenRevertNamesTheRewrittenCommit(t *testing.T) {
	f := newFixture(t)
	mistake := historytest.Update(f.laptop, "notes", 0, "body", "mistake")
	revert := historytest.Revert(t, f.laptop, mistake).Commit
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damageLog(t, disk, damagetest.ZeroSector, "logged-update-11-")
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	replacements := map[causal.Dot]causal.Dot{}
	for _, rewritten := range report.Rewritten {
		replacements[rewritten.Original] = rewritten.Commit
	}

	repaired := storetest.OpenNode(t, "repaired", disk)
	_, err = historytest.TryRevert(repaired, replacements[mistake])
	require.ErrorContains(t, err, "already reverted")
	review, err := history.GetReview(t.Context(), historytest.AcquireView(t, repaired), replacements[mistake].String(), history.Page{Limit: 1})
	require.NoError(t, err)
	require.Equal(t, replacements[revert], review.Commit)
}

func TestLostCommitOfAnotherNodeIsCounted(t *testing.T) {
	f := newFixture(t)
	historytest.Update(f.server, "notes", 0, "body", "received last")
	f.laptop.Pull(f.server)
	f.laptop.GetDatabase().SyncLog() // replaces the copy in the watermark
	for peer, expectedCount := range map[*storetest.Node]uint64{nil: 1, f.server: 0} {
		disk := damagetest.CloneDisk(f.laptop.Disk)
		damageLog(t, disk, damagetest.Truncate, "received last")
		report, err := repairDisk(t, disk, peer)
		require.NoError(t, err)
		require.Equal(t, expectedCount, report.UnnamedReceivedCommitCount)
		require.True(t, report.IsLossless())
	}
}

func TestWritesToALostColumnAreReported(t *testing.T) {
	f := newFixture(t)
	f.laptop.ChangeSchema("ALTER TABLE notes ADD COLUMN lost_column TEXT COMMENT '" + strings.Repeat("x", 600) + "'")
	f.laptop.ChangeSchema("CREATE TABLE spacing (id INT PRIMARY KEY COMMENT '" + strings.Repeat("y", 1000) + "')")
	update := historytest.Update(f.laptop, "notes", 0, "lost_column", "value")
	insertion := historytest.Insert(f.laptop, "notes", 9000, "body", "value")
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damageLog(t, disk, damagetest.ZeroSector, "lost_column")
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.Contains(t, report.Lost, repair.CommitRange{First: update, Last: update})
	require.True(t, isReportedMissing(report, insertion))
	require.Contains(t, storetest.OpenNode(t, "repaired", disk).ListRows("notes"), "9000|body")
}

func TestConfirmedCommitsAreNotRewrittenAfterACompaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.laptop.Restart()
	f.server.Pull(f.laptop)
	require.NoError(t, f.laptop.GetDatabase().Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	disk := f.getStoppedDisk()
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if strings.Contains(path, "MANIFEST") || strings.HasSuffix(path, ".log") {
			require.NoError(t, disk.Remove(path))
		}
	}
	report, err := repairStore(t, repair.Options{Store: getStoreOptions(disk), KeptDirectory: "damaged/store", IsOffline: true})
	require.NoError(t, err)
	require.Empty(t, report.Rewritten)
	require.Empty(t, report.Lost)
}

func TestCheckOfARunningStoreRepairsItsLog(t *testing.T) {
	directory := t.TempDir()
	options := store.Options{Directory: directory + "/store", Node: "laptop", Logger: slog.New(slog.DiscardHandler), DisableBackgroundWork: true}
	opened, err := store.Open(options)
	require.NoError(t, err)
	defer opened.Close()
	node := storetest.WrapStore(t, opened)
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	historytest.Insert(node, "notes", 1, "only in the log")
	require.NoError(t, opened.CheckFiles(t.Context()))
	require.Zero(t, opened.GetDamage().GetRepairCount())

	paths, err := filepath.Glob(options.Directory + "/*.log")
	require.NoError(t, err)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 8), int64(bytes.Index(damagetest.ReadFile(t, vfs.Default, paths[0]), []byte("only in the log"))))
	require.NoError(t, errors.Join(err, file.Close()))
	for range 2 {
		require.NoError(t, opened.CheckFiles(t.Context()))
		require.EqualValues(t, 1, opened.GetDamage().GetRepairCount())
	}

	// A checkpoint holds what a crash would leave.
	options.Directory = directory + "/checkpoint"
	_, err = opened.Checkpoint(t.Context(), options.Directory)
	require.NoError(t, err)
	recovered, err := store.Open(options)
	require.NoError(t, err)
	defer recovered.Close()
	require.Equal(t, []string{"1|only in the log"}, storetest.WrapStore(t, recovered).ListRows("notes"))
}

func TestUnreadableEpochRecordAdmitsNoLossIfEveryCommitIsNamed(t *testing.T) {
	f := newFixture(t)
	f.laptop.Restart()
	lost := historytest.Update(f.laptop, "notes", 0, "body", "first of its epoch")
	require.NoError(t, f.laptop.SetLocal("spacing", make([]byte, 1024), true))
	f.laptop.ChangeSchema("CREATE TABLE scratch (id INT PRIMARY KEY)")
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damageLog(t, disk, damagetest.ZeroSector, "first of its epoch")
	report, err := repairDisk(t, disk, nil)
	require.NoError(t, err)
	require.False(t, report.MayOmitLostCommits)
	require.True(t, isReportedMissing(report, lost))
}

func TestLostWatermarkAdmitsUnknownLossesAfterAFailedStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	disk := f.getStoppedDisk()
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if damage.IsTable(path) || path == "store/watermark" {
			require.NoError(t, disk.Remove(path))
		}
	}
	_, err := store.Open(getStoreOptions(disk))
	require.ErrorIs(t, err, damage.ErrDamaged)
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.True(t, report.MayOmitLostCommits)
}

func TestLatestLocalValueIsRestored(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, errors.Join(f.laptop.SetLocal("changed", []byte("old"), true), f.laptop.SetLocal("deleted", []byte("old"), true)))
	// The flush gives the old values a file with a higher number than the log that takes the new ones.
	require.NoError(t, f.laptop.GetDatabase().Flush())
	require.NoError(t, errors.Join(f.laptop.SetLocal("changed", []byte("new"), true), f.laptop.SetLocal("deleted", nil, true)))
	disk := damagetest.CloneDisk(f.laptop.Disk)
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if strings.Contains(path, "MANIFEST") {
			require.NoError(t, disk.Remove(path))
		}
	}
	_, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	values, err := storetest.OpenNode(t, "repaired", disk).ListLocal("")
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"changed": []byte("new")}, values)
}

func TestRewrittenCommitKeepsThePrivateOriginOfAValue(t *testing.T) {
	f := newFixture(t)
	table, origin := f.laptop.GetTable("notes"), causal.Dot{Epoch: 77, Sequence: 1}
	var key []byte
	f.laptop.Write(func(writer *storetest.Writer) {
		key = writer.EncodeKey("notes", 0)
		write := commit.Write{Column: table.Columns[1].ID, Priority: commit.Derived, Value: value.Null, Annotation: commit.Annotation{Origin: origin}}
		require.NoError(t, writer.AddOperations(commit.AppendOperation(nil, &commit.Operation{Table: table.ID, Key: key, Writes: []commit.Write{write}}), 1))
	})
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damageLog(t, disk, damagetest.ZeroSector, "logged-update-11-")
	_, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)

	rows := historytest.AcquireView(t, storetest.OpenNode(t, "repaired", disk)).NewRowReaders()
	defer rows.Close()
	row, err := rows.GetRow(table.ID, key)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(row.Versions, func(version merge.Version) bool { return version.Origin == origin }))
}

// copyKeySpaces returns a disk on which all that remains of node is one table file with the keys of kinds.
func copyKeySpaces(t *testing.T, node *storetest.Node, kinds ...byte) *vfs.MemFS {
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("store", 0o700))
	file, err := encryptiontest.EncryptIfEnabled(disk).Create("store/000010.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: node.GetDatabase().TableFormat()})
	entries, err := node.GetDatabase().NewIter(nil)
	require.NoError(t, err)
	for entries.First(); entries.Valid(); entries.Next() {
		if slices.Contains(kinds, entries.Key()[0]) {
			require.NoError(t, writer.Set(entries.Key(), entries.Value()))
		}
	}
	require.NoError(t, errors.Join(entries.Close(), writer.Close()))
	return disk
}

func TestStalePeerDoesNotMakeCommitsWithoutAnEpochRecordUnsent(t *testing.T) {
	for _, isEpochKnownToPeer := range []bool{true, false} {
		t.Run(fmt.Sprintf("peer knows the epoch %t", isEpochKnownToPeer), func(t *testing.T) {
			server, stale, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "stale"), storetest.NewNode(t, "laptop")
			server.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
			if stale.Pull(server); !isEpochKnownToPeer {
				server.Restart()
			}
			historytest.Insert(server, "notes", 1, "obsolete")
			laptop.Pull(server)
			laptop.CollectAll()
			historytest.Update(server, "notes", 1, "body", "corrected")

			disk := copyKeySpaces(t, laptop, kv.KindRow)
			report, err := repairDisk(t, disk, stale)
			if !isEpochKnownToPeer {
				require.ErrorIs(t, err, repair.ErrNeedsPeer)
				report, err = repairDisk(t, disk, server)
			}
			require.NoError(t, err)
			require.Empty(t, report.Rewritten)
			require.Empty(t, report.Lost)
		})
	}
}

func TestLostEndOfALogWithoutWatermarkAdmitsUnknownLosses(t *testing.T) {
	f := newFixture(t)
	disk := damagetest.CloneDisk(f.laptop.Disk)
	require.NoError(t, disk.Remove("store/watermark"))
	damageLog(t, disk, damagetest.ZeroSector, "logged-update-11-")
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.True(t, report.MayOmitLostCommits)
}

func TestSecondRepairReportsTheUnsentCommitsThatTheFirstRestored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	disk := f.getStoppedDisk()
	removeFiles := func(isRemoved func(path string) bool) {
		for _, path := range damagetest.ListFiles(t, disk, "store") {
			if isRemoved(path) {
				require.NoError(t, disk.Remove(path))
			}
		}
	}
	removeFiles(func(path string) bool { return strings.Contains(path, "MANIFEST") })
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.True(t, report.IsLossless())
	require.Empty(t, report.Rewritten)

	require.NoError(t, disk.RemoveAll("damaged"))
	removeFiles(func(path string) bool { return damage.IsTable(path) || strings.HasSuffix(path, ".log") })
	report, err = repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.False(t, report.IsLossless())
}

func TestCheckOfARunningStoreRestoresItsManifest(t *testing.T) {
	directory := t.TempDir()
	opened, err := store.Open(store.Options{Directory: directory + "/store", Node: "laptop", Logger: slog.New(slog.DiscardHandler), DisableBackgroundWork: true})
	require.NoError(t, err)
	defer opened.Close()
	overwriteStart := func(pattern string) {
		paths, err := filepath.Glob(directory + pattern)
		require.NoError(t, err)
		file, err := os.OpenFile(slices.Max(paths), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damaged"), 8)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	overwriteStart("/store/MANIFEST-*")
	require.NoError(t, opened.CheckFiles(t.Context()))
	require.EqualValues(t, 1, opened.GetDamage().GetRepairCount())
	_, err = opened.Checkpoint(t.Context(), directory+"/checkpoint")
	require.NoError(t, err)

	overwriteStart("/store/?*MANIFEST-*")
	require.NoError(t, opened.CheckFiles(t.Context()))
	require.EqualValues(t, 2, opened.GetDamage().GetRepairCount())

	overwriteStart("/store/MANIFEST-*")
	overwriteStart("/store/?*MANIFEST-*")
	require.ErrorIs(t, opened.CheckFiles(t.Context()), damage.ErrDamaged)
	require.Len(t, opened.GetDamage().ListFindings(), 1)
}

func TestPrunedCommitsThatThePeerLacksAreNotTakenForSent(t *testing.T) {
	server, peer, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "peer"), storetest.NewNode(t, "laptop")
	server.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	laptop.Pull(server)
	peer.Pull(server)
	historytest.Insert(laptop, "notes", 1, "pruned")
	server.Pull(laptop)
	laptop.CollectAll()
	disk := copyKeySpaces(t, laptop, kv.KindRow, kv.EpochSpace.Kind)
	_, err := repairDisk(t, disk, peer)
	require.ErrorIs(t, err, repair.ErrNeedsPeer)

	report, err := repairStore(t, repair.Options{
		Store: getStoreOptions(disk), KeptDirectory: "damaged/store", IsOffline: true,
		Sync: func(target *store.Store) error { storetest.WrapStore(t, target).CatchUp(peer); return nil },
	})
	require.NoError(t, err)
	require.Len(t, report.Rewritten, 1)
}

func TestUnconfirmedCommitOfARevokedMemberIsSalvaged(t *testing.T) {
	revoked, laptop := storetest.NewNode(t, "revoked"), storetest.NewNode(t, "laptop")
	laptop.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	revoked.Pull(laptop)
	peer := storetest.NewNode(t, "peer")
	peer.Pull(laptop)
	written := historytest.Insert(revoked, "notes", 1, "only here")
	laptop.Pull(revoked)
	require.NoError(t, laptop.AddUnconfirmed(causal.Range{Epoch: written.Epoch, First: written.Sequence, Last: written.Sequence}))
	report, err := repairDisk(t, copyKeySpaces(t, laptop, kv.KindRow, kv.EpochSpace.Kind, kv.UnconfirmedSpace.Kind), peer)
	require.NoError(t, err)
	require.Len(t, report.Rewritten, 1)
	require.Empty(t, report.HeldElsewhere)
}

func TestTableThatIsTruncatedWhileOpenFailsItsReads(t *testing.T) {
	options := store.Options{Directory: t.TempDir() + "/store", Node: "laptop", Logger: slog.New(slog.DiscardHandler), DisableBackgroundWork: true}
	opened, err := store.Open(options)
	require.NoError(t, err)
	defer opened.Close()
	database := opened.GetDatabase()
	for number := range 4000 {
		require.NoError(t, opened.SetLocal(fmt.Sprintf("test/%04d", number), []byte(rand.Text()+rand.Text()), false))
	}
	require.NoError(t, database.Flush())
	_, err = opened.GetLocal("test/0000") // opens the table
	require.NoError(t, err)
	paths, err := filepath.Glob(options.Directory + "/*.sst")
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 1000))
	}
	_, err = opened.GetLocal("test/3000")
	require.ErrorIs(t, err, damage.ErrDamaged)
	require.NotEmpty(t, opened.GetDamage().ListFindings())
}

func TestCheckpointFollowsAStartThatHadNoLogToFlush(t *testing.T) {
	f := &fixture{laptop: storetest.NewNode(t, "laptop")}
	f.laptop.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	historytest.Insert(f.laptop, "notes", 1, "flushed")
	expectedRows, disk := f.laptop.ListRows("notes"), f.getStoppedDisk()
	// A kill between Pebble's new manifest and its new log leaves this.
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if strings.HasSuffix(path, ".log") {
			require.NoError(t, disk.Remove(path))
		}
	}
	options := getStoreOptions(disk)
	opened, err := store.Open(options)
	require.NoError(t, err)
	defer opened.Close()
	options.Directory = "checkpoint"
	_, err = opened.Checkpoint(t.Context(), options.Directory)
	require.NoError(t, err)
	copied, err := store.Open(options)
	require.NoError(t, err)
	defer copied.Close()
	require.Equal(t, expectedRows, storetest.WrapStore(t, copied).ListRows("notes"))
}

func TestDropAfterALostCopyIsNotRepeated(t *testing.T) {
	t.Parallel()
	padding := " COMMENT '" + strings.Repeat("x", 600) + "'"
	for name, testCase := range map[string]struct {
		lost, drop, creation string
		expectedRows         []string
	}{
		"table":              {"CREATE TABLE new_doses (lost_copy INT PRIMARY KEY" + padding + ")", "DROP TABLE doses", "", []string{"1|5"}},
		"column":             {"ALTER TABLE doses ADD COLUMN lost_copy INT" + padding, "ALTER TABLE doses DROP COLUMN dose", "", []string{"1|5"}},
		"database":           {"CREATE DATABASE archive; CREATE TABLE archive.doses (lost_copy INT PRIMARY KEY" + padding + ")", "DROP DATABASE main", "", []string{"1|5"}},
		"recreated database": {"CREATE DATABASE archive; CREATE TABLE archive.doses (lost_copy INT PRIMARY KEY" + padding + ")", "DROP DATABASE main", "CREATE TABLE doses (id INT PRIMARY KEY)", nil},
		"recreated table":    {"CREATE TABLE new_doses (lost_copy INT PRIMARY KEY" + padding + ")", "DROP TABLE doses", "CREATE TABLE doses (id INT PRIMARY KEY)", nil},
		"renamed column":     {"CREATE TABLE new_doses (lost_copy INT PRIMARY KEY" + padding + ")", "ALTER TABLE doses DROP COLUMN dose", "ALTER TABLE doses ADD COLUMN n INT DEFAULT 7; ALTER TABLE doses RENAME COLUMN n TO dose", []string{"1|7"}},
		"recreated column":   {"CREATE TABLE new_doses (lost_copy INT PRIMARY KEY" + padding + ")", "ALTER TABLE doses DROP COLUMN dose", "ALTER TABLE doses ADD COLUMN dose INT DEFAULT 7", []string{"1|7"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose INT)")
			historytest.Insert(f.server, "doses", 1, 5)
			f.laptop.Pull(f.server)
			f.laptop.ChangeSchema(testCase.lost)
			f.laptop.ChangeSchema("CREATE TABLE spacing (id INT PRIMARY KEY COMMENT '" + strings.Repeat("y", 1000) + "')")
			drop := f.laptop.ChangeSchema(testCase.drop)
			for statement := range strings.FieldsFuncSeq(testCase.creation, func(character rune) bool { return character == ';' }) {
				f.laptop.ChangeSchema(statement)
			}
			disk := damagetest.CloneDisk(f.laptop.Disk)
			damageLog(t, disk, damagetest.ZeroSector, "lost_copy")
			report, err := repairDisk(t, disk, f.server)
			require.NoError(t, err)
			require.Equal(t, testCase.creation == "", isReportedMissing(report, drop))
			storetest.Sync(f.server, storetest.OpenNode(t, "repaired", disk))
			require.ElementsMatch(t, testCase.expectedRows, f.server.ListRows("doses"))
			var expectedConflicts []string
			if testCase.creation != "" {
				expectedConflicts = []string{"schema doses 1"}
			}
			conflicts := f.server.DescribeConflicts()
			if name == "recreated database" {
				conflicts = slices.DeleteFunc(conflicts, func(conflict string) bool { return strings.HasPrefix(conflict, "schema notes ") })
			}
			require.Equal(t, expectedConflicts, conflicts)
		})
	}
}

func TestDropIsNotRepeatedForTheRenameOfALostCopysTarget(t *testing.T) {
	f := newFixture(t)
	f.server.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose INT, new_dose VARCHAR(2000))")
	historytest.Insert(f.server, "doses", 1, 5, nil)
	f.laptop.Pull(f.server)
	f.laptop.ChangeSchema("CREATE TABLE scratch (lost_copy INT PRIMARY KEY COMMENT '" + strings.Repeat("x", 600) + "')")
	f.laptop.ChangeSchema("CREATE TABLE spacing (id INT PRIMARY KEY COMMENT '" + strings.Repeat("y", 1000) + "')")
	drop := f.laptop.ChangeSchema("ALTER TABLE doses DROP COLUMN dose")
	f.laptop.ChangeSchema("ALTER TABLE doses RENAME COLUMN new_dose TO dose")
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damageLog(t, disk, damagetest.ZeroSector, "lost_copy")
	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.True(t, isReportedMissing(report, drop))
	storetest.Sync(f.server, storetest.OpenNode(t, "repaired", disk))
	require.Equal(t, []string{"1|5|NULL"}, f.server.ListRows("doses"))
	require.Empty(t, f.server.DescribeConflicts())
	view := f.server.AcquireView()
	defer view.Release()
	require.Len(t, view.GetCatalog().Conflicts, 1)
	require.Contains(t, view.GetCatalog().Conflicts[0].Statement, "new_dose")
}

func TestMissingLogOfABackupWithoutWatermarkIsReported(t *testing.T) {
	for _, hasLog := range []bool{true, false} {
		disk := newFixture(t).getBackupDisk(t)
		for _, path := range damagetest.ListFiles(t, disk, "store") {
			if strings.HasSuffix(path, "watermark") || !hasLog && strings.HasSuffix(path, ".log") {
				require.NoError(t, disk.Remove(path))
			}
		}
		opened, err := store.Open(getStoreOptions(disk))
		require.NoError(t, err)
		_, isRolledBack := opened.GetDamage().Find(damage.EffectRolledBack)
		require.NoError(t, opened.Close())
		require.Equal(t, !hasLog, isRolledBack)
		report, err := repairDisk(t, disk, nil)
		require.NoError(t, err)
		require.Equal(t, !hasLog, report.MayOmitLostCommits)
	}
}
