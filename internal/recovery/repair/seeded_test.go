package repair_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

var seedCount = flag.Int("seeds", 1, "the number of offsets at which TestDamageIsNeverSilent damages each file")

// TestDamageIsNeverSilent damages each file in each way. The store must have all rows or report the damage, and a
// repair must bring back every row whose commits it does not report as lost or incomplete.
func TestDamageIsNeverSilent(t *testing.T) {
	f := newFixture(t)
	expectedRows := f.laptop.ListRows("notes")
	images := map[string]*vfs.MemFS{"crashed": damagetest.CloneDisk(f.laptop.Disk), "backup": f.getBackupDisk(t), "stopped": f.getStoppedDisk()}
	for state, image := range images {
		for fileIndex, path := range damagetest.ListFiles(t, image, "store") {
			for kindIndex, kind := range damagetest.Kinds {
				for seed := range *seedCount {
					if kind == damagetest.Delete && seed > 0 || kind != damagetest.Delete && len(damagetest.ReadFile(t, image, path)) == 0 {
						break
					}
					t.Run(fmt.Sprintf("%s/%s/%s/seed=%d", state, path, kind, seed), func(t *testing.T) {
						t.Parallel()
						disk, random := damagetest.CloneDisk(image), rand.New(rand.NewPCG(uint64(seed), uint64(fileIndex*len(damagetest.Kinds)+kindIndex)))
						damagetest.DamageRandomly(t, disk, path, kind, random)
						if openAndCheckRows(t, disk, expectedRows) {
							return
						}
						isLogLost := state != "stopped" && kind != damagetest.FlipBit && strings.HasSuffix(path, ".log")
						require.True(t, isLogLost || strings.HasSuffix(path, ".sst"), "this damage must be repaired automatically")
						f.repairAndCheckRows(t, disk, expectedRows, kind == damagetest.FlipBit)
					})
				}
			}
		}
	}
}

// openAndCheckRows returns false if the store reports damage.
func openAndCheckRows(t *testing.T, disk *vfs.MemFS, expectedRows []string) (isComplete bool) {
	opened, err := store.Open(getStoreOptions(disk))
	if err != nil {
		require.ErrorIs(t, err, damage.ErrDamaged)
		return false
	}
	defer func() { require.NoError(t, opened.Close()) }()
	if err = opened.CheckFiles(t.Context()); len(opened.GetDamage().ListFindings()) > 0 {
		require.Error(t, opened.Backup(t.Context(), "refused"))
		return false
	}
	require.NoError(t, err)
	node := storetest.WrapStore(t, opened)
	node.GetDigest()
	require.Equal(t, expectedRows, node.ListRows("notes"))
	return true
}

func (f *fixture) repairAndCheckRows(t *testing.T, disk *vfs.MemFS, expectedRows []string, isLossless bool) {
	server := storetest.OpenNode(t, "server", f.server.CopyDisk())
	report, err := repairDisk(t, disk, nil)
	if errors.Is(err, repair.ErrNeedsPeer) {
		report, err = repairDisk(t, disk, server)
	}
	require.NoError(t, err)
	t.Logf("%v: restored %d, rewrote %d, lost %v", report.Problems, report.RestoredCommitCount, len(report.Rewritten), report.Lost)
	require.NotEmpty(t, damagetest.ListFiles(t, disk, report.KeptDirectory))
	require.False(t, isLossless && len(report.PartialResults) > 0, "partial_results=%v", report.PartialResults)

	repaired := storetest.OpenNode(t, "laptop", disk)
	require.NoError(t, repaired.CheckFiles(t.Context()))
	require.Empty(t, repaired.GetDamage().ListFindings())
	repaired.CatchUp(server)
	server.CatchUp(repaired)
	storetest.RequireConverged(server, repaired)
	expected, actual := indexRows(expectedRows), indexRows(server.ListRows("notes"))
	if len(report.PartialResults) == 0 {
		ingestedRowCount := len(slices.DeleteFunc(slices.Collect(maps.Values(actual)), func(body string) bool { return !strings.HasPrefix(body, "ingested") }))
		require.Contains(t, []int{0, 400}, ingestedRowCount, "a part of a transaction was committed without a refusal")
	}
	for key, writers := range f.writers {
		if !isLossless && slices.ContainsFunc(writers, func(dot causal.Dot) bool { return isReportedMissing(report, dot) }) {
			delete(expected, key)
			delete(actual, key)
		}
	}
	require.Equal(t, expected, actual)
}

func indexRows(rows []string) map[string]string {
	indexed := map[string]string{}
	for _, row := range rows {
		key, body, _ := strings.Cut(row, "|")
		indexed[key] = strings.TrimRight(body, "x")
	}
	return indexed
}

func isReportedMissing(report repair.Report, dot causal.Dot) bool {
	return slices.ContainsFunc(report.Lost, func(lost repair.CommitRange) bool {
		return lost.First.Compare(dot) <= 0 && dot.Compare(lost.Last) <= 0
	}) || slices.ContainsFunc(report.Rewritten, func(rewritten repair.RewrittenCommit) bool {
		return rewritten.Original == dot && !rewritten.IsComplete
	})
}
