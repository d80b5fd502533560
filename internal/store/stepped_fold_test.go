package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/store"
	"meshdb/internal/store/storetest"
)

// The commit's log body and conflicts stay in memory, and its spilled history sorts between them.
func TestLargeCommitArchivesHistoryAndOpensConflicts(t *testing.T) {
	const rowCount = 40_000
	node := storetest.NewNode(t, "clinic", func(options *store.Options) { options.StepBytes, options.WorkerCount = 64<<10, 1 })
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, priority INT, INDEX (priority), CHECK (priority < 100))")
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 2 {
		writer := node.BeginWriter()
		for id := range rowCount {
			writer.Insert("notes", id, strings.Repeat(fmt.Sprint(round), 600), round*(100+random.IntN(1000)))
		}
		_, err := writer.Commit(t.Context(), store.CommitOptions{AllowedConflicts: store.AllConstraintConflicts})
		require.NoError(t, err)
	}
	require.Len(t, node.GetDigest().Conflicts, rowCount)
}

// Under Windows semantics an open file cannot be removed, so a leaked handle leaves its file behind too.
func TestMergeInStepsLeavesNoFileWhenCancelledAtAnyWrite(t *testing.T) {
	laptop := newClinic(t, "laptop")
	base := laptop.GetCoverage()
	baseBatches := laptop.ReadMissing(nil)
	laptop.Write(func(w *storetest.Writer) {
		for id := 10; id < 200; id++ {
			w.Insert("patients", id, 1000+id, "name")
			w.Insert("prescriptions", id, id, 1, 2)
		}
	})
	laptop.ChangeSchema("CREATE INDEX by_high ON prescriptions (high)")

	var remainingWriteCount atomic.Int64
	var cancel atomic.Pointer[context.CancelFunc]
	disk := vfs.NewCrashableMem()
	disk.UseWindowsSemantics(true)
	clinic := storetest.OpenNode(t, "clinic", disk, func(options *store.Options) {
		options.FileSystem = storetest.WatchWrites(disk, func(errorfs.Op) {
			if remainingWriteCount.Add(-1) == 0 {
				(*cancel.Load())()
			}
		})
		options.StepBytes = 4 << 10
	})
	_, err := clinic.Apply(t.Context(), baseBatches)
	require.NoError(t, err)
	before := clinic.GetDigest()
	for writeCount := int64(1); ; writeCount++ {
		ctx, cancelApply := context.WithCancel(t.Context())
		cancel.Store(&cancelApply)
		remainingWriteCount.Store(writeCount)
		_, err := clinic.Apply(ctx, laptop.ReadMissing(base))
		remainingWriteCount.Store(0)
		cancelApply()
		stagedNames, listErr := disk.List("store/staging")
		require.NoError(t, listErr)
		require.Empty(t, stagedNames, "cancelled at write %d", writeCount)
		if err == nil {
			require.Greater(t, writeCount, int64(20))
			break
		}
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, before, clinic.GetDigest())
	}
	storetest.RequireConverged(laptop, clinic)
}
