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

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// The commit's log body and conflicts stay in memory, and its spilled history sorts between them.
func TestLargeCommitArchivesHistoryAndOpensConflicts(t *testing.T) {
	t.Parallel()
	const rowCount = 33_000 // the third step is the first to start after a spill of index changes
	node := storetest.NewNode(t, "clinic", useMergeJobs, func(options *store.Options) { options.StepBytes, options.WorkerCount = 64<<10, 1 })
	node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, priority INT, INDEX (priority), CHECK (priority < 1000))")
	node.Write(func(w *storetest.Writer) { w.Insert("notes", -1, strings.Repeat("archived ", 100), 0) })
	random := rand.New(rand.NewPCG(1, 0))
	writer := node.BeginWriter()
	writer.Insert("notes", -1, "short", 1000)
	for id := range rowCount {
		writer.Insert("notes", id, nil, random.IntN(1000))
	}
	_, err := writer.Commit(t.Context(), store.CommitOptions{AllowedConflicts: store.AllConstraintConflicts})
	require.NoError(t, err)
	require.Len(t, node.GetDigest().Conflicts, 1)
}

// Under Windows semantics an open file cannot be removed, so a leaked handle leaves its file behind too.
func TestMergeInStepsLeavesNoFileWhenCancelledAtAnyWrite(t *testing.T) {
	t.Parallel()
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

// A step holds all operations on a row, several times over, so one merge must not take a whole backlog of them.
func TestBacklogOfOneRowIsMergedInParts(t *testing.T) {
	t.Parallel()
	const editCount, bodyBytes = 18, 1 << 20
	mergeCount := 0
	clinic := storetest.OpenNode(t, "clinic", vfs.NewMem())
	laptop := storetest.OpenNode(t, "laptop", vfs.NewMem(), func(options *store.Options) {
		options.StepBytes, options.WorkerCount, options.BeforeInstall = 4*bodyBytes, 1, func() { mergeCount++ }
	})
	clinic.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body LONGTEXT)")
	laptop.Pull(clinic)
	var batches []commit.Batch
	for edit := range editCount {
		before := clinic.GetCoverage()
		clinic.Write(func(w *storetest.Writer) { w.Insert("notes", 1, fmt.Sprint(edit, strings.Repeat("x", bodyBytes))) })
		batches = append(batches, clinic.ReadMissing(before)...)
	}
	mergeCount = 0
	result, err := laptop.Apply(t.Context(), batches)
	require.NoError(t, err)
	require.Equal(t, commit.ApplyResult{AppliedCount: editCount}, result)
	require.Equal(t, 2, mergeCount)
	storetest.RequireConverged(clinic, laptop)
}

// The operations are small, but the rows that they rewrite are not.
func TestSmallUpdatesOfWideRowsAreFoldedInSteps(t *testing.T) {
	t.Parallel()
	const rowCount = 40
	var hasSpilled atomic.Bool
	configure := func(options *store.Options) {
		disk := options.FileSystem
		options.StepBytes, options.MaxGroupedRowCount = 64<<10, 1
		options.BeforeInstall = func() {
			stagedNames, err := disk.List("store/staging")
			hasSpilled.Store(err == nil && len(stagedNames) > 0)
		}
	}
	clinic, laptop := storetest.NewNode(t, "clinic", configure), storetest.NewNode(t, "laptop", configure)
	clinic.ChangeSchema("CREATE TABLE scans (id INT PRIMARY KEY, state INT, image LONGTEXT, INDEX (state))")
	for state := range 2 {
		clinic.Write(func(w *storetest.Writer) {
			for id := range rowCount {
				w.Insert("scans", id, state, strings.Repeat("x", 12<<10)) // too small to be stored apart
			}
		})
		require.True(t, hasSpilled.Load(), "the local commit of state %d", state)
		laptop.Pull(clinic)
		require.True(t, hasSpilled.Load(), "the merge of state %d", state)
	}
	storetest.RequireConverged(clinic, laptop)
}
