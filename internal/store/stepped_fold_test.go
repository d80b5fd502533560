package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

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
