package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// newRandomScenario returns two nodes that hold the result of script.
func newRandomScenario(t testing.TB, seed uint64, script string) *scenario {
	s := &scenario{cluster: newEmptyCluster(t, seed), command: new(datadriven.TestData)}
	for index := range 2 {
		s.addNode(fmt.Sprint("n", index), vfs.NewCrashableMem())
	}
	s.nodes[0].ChangeSchema("")
	require.Empty(t, s.queryText(s.nodes[0], script))
	syncNodes(s.nodes)
	return s
}

// queryText returns what runSQL prints.
func (s *scenario) queryText(n *node, script string) string {
	s.output.Reset()
	s.now += time.Millisecond
	s.runSQL(n, script)
	n.checkState()
	return s.output.String()
}

func (s *scenario) getLastCommit() causal.Dot { return s.commits[len(s.commits)-1].Dot }

// TestRestoreMatchesRevert requires that restoring each row which a transaction deleted gives the references that its revert gives.
func TestRestoreMatchesRevert(t *testing.T) {
	t.Parallel()
	runSeeds(t, 20, []string{"compared"}, func(t testing.TB, seed uint64) PathCounts {
		s := newRandomScenario(t, seed, "")
		const tableCount = 4
		var edits, queries string
		for table := range tableCount {
			definition, rows := "", [2]string{"1, 0", "2, 0"}
			for parent := range table {
				definition += fmt.Sprintf(", p%[1]d INT, FOREIGN KEY (p%[1]d) REFERENCES t%[1]d (id) ON DELETE %s", parent, chooseItem(s.random, "CASCADE", "SET NULL"))
				rows[0], rows[1] = rows[0]+", "+chooseItem(s.random, "1", "2"), rows[1]+", "+chooseItem(s.random, "1", "2", "NULL")
			}
			require.Empty(t, s.queryText(s.nodes[0], fmt.Sprintf("CREATE TABLE t%[1]d (id INT PRIMARY KEY, note INT%s); INSERT INTO t%[1]d VALUES (%[3]s), (%s)", table, definition, rows[0], rows[1])))
			edits, queries = edits+fmt.Sprintf("UPDATE t%d SET note = 1;", table), queries+fmt.Sprintf("SELECT * FROM t%d ORDER BY id;", table)
		}
		syncNodes(s.nodes)
		script := "BEGIN;"
		for range 1 + s.random.IntN(4) {
			script += fmt.Sprintf("DELETE FROM t%d WHERE id = %d;", s.random.IntN(tableCount), 1+s.random.IntN(2))
		}
		require.Empty(t, s.queryText(s.nodes[0], script+"COMMIT"))
		deletion := s.getLastCommit()
		require.Empty(t, s.queryText(s.nodes[1], edits))
		syncNodes(s.nodes)
		listDeletions := func() []conflict.Conflict {
			return slices.DeleteFunc(s.nodes[0].listConflicts(), func(open conflict.Conflict) bool { return open.Kind != "delete" })
		}
		for open := listDeletions(); len(open) > 0; open = listDeletions() {
			_, err := conflict.Resolve(context.Background(), s.nodes[0].Store, chooseItem(s.random, open...).ID, conflict.Request{Action: conflict.ActionRestore})
			require.NoError(t, err)
		}
		_, err := history.Revert(context.Background(), s.nodes[1].Store, []string{deletion.String()}, history.CommitOptions{})
		require.NoError(t, err)
		// A row that returns as a child shows its edit only in a conflict.
		ignoreNotes := func(n *node) string { return s.queryText(n, edits+queries) }
		require.Equal(t, ignoreNotes(s.nodes[1]), ignoreNotes(s.nodes[0]), script)
		return PathCounts{"compared": 1}
	})
}

// combineHistory edits one JSON document. Each edit adds a key of its own.
type combineHistory struct {
	*scenario
	keyCount int
	// addedKeys holds the keys that each commit added to what its node shows or holds, and revertedKeys those of the reverted commits.
	addedKeys    map[causal.Dot][]string
	revertedKeys map[string]bool
	hasBranch    map[*node]bool
}

// TestCombineKeepsEveryEdit requires that the result of combine has each key of each version, unless a commit that added it was reverted.
func TestCombineKeepsEveryEdit(t *testing.T) {
	t.Parallel()
	runSeeds(t, 10, []string{"combined"}, func(t testing.TB, seed uint64) PathCounts {
		h := &combineHistory{
			scenario:  newRandomScenario(t, seed, "CREATE TABLE charts (id INT PRIMARY KEY, facts JSON); INSERT INTO charts VALUES (1, '{}')"),
			addedKeys: map[causal.Dot][]string{}, revertedKeys: map[string]bool{}, hasBranch: map[*node]bool{},
		}
		for range 40 {
			n := chooseItem(h.random, h.nodes...)
			before, commitCount := h.listShownKeys(n), len(h.commits)
			held := h.listHeldKeys(n)
			chooseItem(h.random, h.addKey, h.addKey, h.addKey, h.pullCommits, h.pullCommits, h.resolveUpdate, h.resolveUpdate, h.revertCommits, h.advanceBranch)(n)
			if n.checkState(); len(h.commits) > commitCount {
				isOld := func(keys []string) func(string) bool {
					return func(key string) bool { return slices.Contains(keys, key) }
				}
				h.addedKeys[h.getLastCommit()] = slices.Concat(slices.DeleteFunc(h.listShownKeys(n), isOld(before)), slices.DeleteFunc(h.listHeldKeys(n), isOld(slices.Concat(held, before))))
			}
		}
		return h.paths
	})
}

func (h *combineHistory) listKeys(document string) []string {
	var members map[string]int
	require.NoError(h.t, json.Unmarshal([]byte(document), &members), document)
	return slices.Sorted(maps.Keys(members))
}

func (h *combineHistory) listShownKeys(n *node) []string {
	return h.listKeys(h.queryText(n, "SELECT facts FROM charts"))
}

func (h *combineHistory) listHeldKeys(n *node) (keys []string) {
	for _, open := range n.listConflicts() {
		for _, version := range h.decodeDetail(open).Versions {
			var document string
			require.NoError(h.t, json.Unmarshal(version.Value, &document))
			keys = append(keys, h.listKeys(document)...)
		}
	}
	return keys
}

func (h *combineHistory) formatEdit(table string) string {
	h.keyCount++
	return fmt.Sprintf("UPDATE %s SET facts = JSON_SET(facts, '$.k%d', 1)", table, h.keyCount)
}

func (h *combineHistory) addKey(n *node) { require.Empty(h.t, h.queryText(n, h.formatEdit("charts"))) }

func (h *combineHistory) pullCommits(*node) { syncNodes(h.nodes) }

func (h *combineHistory) advanceBranch(n *node) {
	script := chooseItem(h.random, h.formatEdit("`main@work`.charts"), "CALL mesh_merge('work')", "CALL mesh_merge('work')", "CALL mesh_branch_refresh('work')")
	if !h.hasBranch[n] {
		script, h.hasBranch[n] = "CALL mesh_branch('work');"+h.formatEdit("`main@work`.charts"), true
	}
	require.NotContains(h.t, h.queryText(n, script), "error")
}

func (h *combineHistory) revertCommits(n *node) {
	held := slices.DeleteFunc(n.selectCommits(n.durable), func(made *commit.Commit) bool { _, isEdit := h.addedKeys[made.Dot]; return !isEdit })
	var ids, keys []string
	for _, index := range h.random.Perm(len(held))[:min(len(held), 1+h.random.IntN(2))] {
		ids, keys = append(ids, held[index].Dot.String()), append(keys, h.addedKeys[held[index].Dot]...)
	}
	if len(ids) == 0 {
		return
	} else if _, err := history.Revert(context.Background(), n.Store, ids, history.CommitOptions{}); !n.isRefusal(err) {
		for _, key := range keys {
			h.revertedKeys[key] = true
		}
	}
}

func (h *combineHistory) resolveUpdate(n *node) {
	open := n.listConflicts()
	if len(open) == 0 {
		return
	}
	request, held := conflict.Request{Action: conflict.ActionCombine}, h.listHeldKeys(n)
	if h.drawChance(30) {
		request = conflict.Request{Action: conflict.ActionChoose, Version: chooseItem(h.random, h.decodeDetail(open[0]).Versions...).ID}
	}
	if _, err := conflict.Resolve(context.Background(), n.Store, open[0].ID, request); n.isRefusal(err) || request.Action != conflict.ActionCombine {
		return
	}
	h.paths["combined"]++
	shown := h.listShownKeys(n)
	lost := slices.DeleteFunc(held, func(key string) bool { return h.revertedKeys[key] || slices.Contains(shown, key) })
	require.Empty(h.t, lost, "combine of %s gave %s", open[0].Detail, strings.Join(shown, ", "))
}
