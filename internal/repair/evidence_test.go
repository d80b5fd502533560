package repair_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/causal"
	"meshdb/internal/damage"
	"meshdb/internal/damage/damagetest"
	"meshdb/internal/history"
	"meshdb/internal/history/historytest"
	"meshdb/internal/kv"
	"meshdb/internal/repair"
	"meshdb/internal/store"
	"meshdb/internal/store/storetest"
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
	for _, kind := range []damagetest.Kind{damagetest.FlipBit, damagetest.ZeroSector} {
		t.Run(string(kind), func(t *testing.T) {
			f := newFixture(t)
			expectedRows := f.laptop.ListRows("notes")
			require.NoError(t, f.laptop.GetDatabase().Set(kv.SemanticsKey, []byte{1}, pebble.Sync))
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
