package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/sim/workload"
)

func TestHistories(t *testing.T) {
	t.Parallel()
	expectedPaths := []string{
		"merge from a link", "state sync over a link into a node with data", "completed one-shot sync", "link timeout",
		"message lost in a cut", "partition", "pause", "power loss", "restored disk", "cloned disk", "empty disk", "clock skew",
		"fork of a node's history", "pruned commit", "collected tombstone", "local commit during an ingestion",
		"conflict opened by a revert", "conflict opened by a branch merge", "resolution of update by choose",
		"resolution of delete by restore", "schema conflict",
		"state sync over a link into an empty node", "state sync that continued an interrupted one", "rows sent in place of retained commits",
		"backfill of row history", "backfill of the log", "earlier state", "change in the feed", "encrypted disk",
		"maintenance of the lookup caches",
	}
	runSeeds(t, 16, expectedPaths, func(t testing.TB, seed uint64) PathCounts { return RunHistory(t, seed).Paths })
}

// In this history a node asks for a second snapshot within the announcement interval of its first.
func TestSecondStateSyncIsNotTheFirstAgain(t *testing.T) {
	t.Parallel()
	require.Greater(t, RunHistory(t, 5078).Paths["state sync over a link into a node with data"], 1)
}

func TestHistoryReplaysFromItsSeed(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, nil, func(t testing.TB, seed uint64) PathCounts {
		require.Equal(t, RunHistory(t, seed), RunHistory(t, seed))
		return nil
	})
}

// In this history an update of a collision demotes two copies of one group's write.
func TestUpdateKeepsOneOfEqualCopies(t *testing.T) {
	t.Parallel()
	RunHistory(t, 7000069)
}

// TestReferenceRegressions replays the histories of journal/bugs/differences-from-reference-model.md.
func TestReferenceRegressions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{13000065, 13000142, 13000337, 13000463, 32000203, 32000255, 32000320, 32000407} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { RunHistory(t, seed) })
	}
	for _, seed := range []uint64{13000026, 13000181, 13000199, 13000395, 13000439} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runWorkload(t, seed, workload.Policies) })
	}
}
