package sim

import (
	"fmt"
	"testing"
)

// TestIntentHistories checks random SQL, resolutions, reverts, branch work, drops and erasures against package intent.
func TestIntentHistories(t *testing.T) {
	t.Parallel()
	expectedPaths := []string{
		"revert", "branch merge", "branch refresh", "drop", "erasure", "update by choose", "update by keep", "update by delete", "delete by keep",
		"delete by restore", "foreign_key by restore", "foreign_key by delete", "unique by delete", "schema by keep", "schema by restore",
	}
	runSeeds(t, 20, expectedPaths, func(t testing.TB, seed uint64) PathCounts {
		return runIntentHistory(t, seed)
	})
}

func runIntentHistory(t testing.TB, seed uint64) PathCounts {
	h := newIntentHistory(t, seed)
	return h.runWorkload(&statementGenerator{random: h.random})
}

// In these histories a resolution or an erasure reaches a hidden row through the conflict of its previous key.
func TestIntentHistoriesWithSuppressedRows(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1044, 1576, 5449, 5479} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runIntentHistory(t, seed) })
	}
}
