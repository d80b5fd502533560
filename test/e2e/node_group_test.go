package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/history"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/bench/client"
)

// nodeGroup is a list of running nodes on which a scenario expects one outcome.
type nodeGroup []testNode

// startDisconnectedNodes returns running nodes that hold the result of script and do not sync by themselves.
// The first is the administrator.
func startDisconnectedNodes(t *testing.T, script string, names ...string) nodeGroup {
	first := newCluster(t).initNode(names[0]).start()
	first.runSQL(script)
	return first.addMembers(names[1:]...)
}

// addMembers joins and starts a node for each name, and returns n followed by them, with equal commit sets.
func (n testNode) addMembers(names ...string) nodeGroup {
	group := nodeGroup{n}
	for _, name := range names {
		group = append(group, n.joinNode(name, n).start())
	}
	group.syncAll()
	return group
}

// syncAll gives each node the commits of all, through the first.
func (g nodeGroup) syncAll() {
	g[0].t.Helper()
	for range 2 {
		for _, member := range g[1:] {
			_, err := member.GetClient().SyncWith(member.ctx, g[0].SyncAddress)
			require.NoError(member.t, err, "sync of %s with %s", member.Name, g[0].Name)
		}
	}
}

// requireRows requires that query returns expectedRows, in any order, on each node. See queryRows.
func (g nodeGroup) requireRows(query string, expectedRows ...string) {
	g[0].t.Helper()
	expectedRows = slices.Sorted(slices.Values(expectedRows))
	for _, member := range g {
		rows := member.queryRows(query)
		// Only the rows from the first difference on are reported, because there can be 100,000.
		index := 0
		for index < min(len(rows), len(expectedRows)) && rows[index] == expectedRows[index] {
			index++
		}
		const maxReportedRowCount = 10
		require.Equal(member.t,
			strings.Join(expectedRows[index:min(index+maxReportedRowCount, len(expectedRows))], "\n"),
			strings.Join(rows[index:min(index+maxReportedRowCount, len(rows))], "\n"),
			"%s on %s: %d rows, expected %d", query, member.Name, len(rows), len(expectedRows))
	}
}

// requireConflicts requires that each node lists exactly expectedConflicts, each as "kind table [key]" or
// "update table [key] column", with equal IDs, details and digests, and that each node passes verify.
func (g nodeGroup) requireConflicts(expectedConflicts ...string) {
	g[0].t.Helper()
	g.requireRows("SELECT CONCAT_WS(' ', kind, table_name, CAST(row_key AS CHAR), column_name) FROM mesh_conflicts", expectedConflicts...)
	const detailQuery = "SELECT id, detail FROM mesh_conflicts"
	g[1:].requireRowsOf(g[0], detailQuery)
	expectedDigest := g[0].getDigest()
	for _, member := range g {
		require.Equal(member.t, expectedDigest, member.getDigest(), "digests of %s and %s", g[0].Name, member.Name)
		require.EqualValues(member.t, len(expectedConflicts), member.getStatus().OpenConflicts)
		require.Empty(member.t, runJSON[store.VerifyReport](member, "verify").Problems)
	}
}

// requireRowsOf requires that query returns on each node what it returns on source.
func (g nodeGroup) requireRowsOf(source testNode, query string) {
	source.t.Helper()
	if len(g) > 0 {
		g.requireRows(query, source.queryRows(query)...)
	}
}

// queryRows runs query over the MySQL protocol, and returns its rows sorted, each as "1|a|" with NULL empty.
func (n testNode) queryRows(query string) (rows []string) {
	n.t.Helper()
	pool := n.openSQL("main")
	defer pool.Close()
	require.NoError(n.t, client.ScanRows(n.ctx, pool, query, func(row []string) error {
		rows = append(rows, strings.Join(row, "|"))
		return nil
	}), "on %s", n.Name)
	slices.Sort(rows)
	return rows
}

// formatRange formats each ID from first until end, which format can use several times as %[1]d.
func formatRange(format string, first, end int) (lines []string) {
	for id := first; id < end; id++ {
		lines = append(lines, fmt.Sprintf(format, id))
	}
	return lines
}

// importRows loads CSV records, the first of which is the header, and returns the commit.
func (n testNode) importRows(table, header string, records []string) string {
	n.t.Helper()
	path := n.writeFile(table+".csv", header+"\n"+strings.Join(records, "\n"))
	return runJSON[history.CommitResult](n, "import", table, path).Commit.String()
}

// revertCommit reverts over HTTP.
func (n testNode) revertCommit(id string) (result history.RevertResult) {
	n.t.Helper()
	require.NoError(n.t, n.GetClient().Call(n.ctx, http.MethodPost, "/revert", map[string]string{"commit": id}, &result))
	return result
}

// collectAll runs gc with an age of zero.
func (n testNode) collectAll() store.CollectionResult {
	n.t.Helper()
	return runJSON[store.CollectionResult](n, "gc", "--older-than", "0s")
}

// restartWith restarts the node with serve flags and no peers.
func (n testNode) restartWith(flags ...string) {
	n.t.Helper()
	n.stop()
	require.NoError(n.t, n.Start(n.ctx, cluster.ServeOptions{Flags: flags}))
}

// killAndStart crashes the node and serves its directory again, with no peers.
func (n testNode) killAndStart() {
	n.t.Helper()
	require.NoError(n.t, n.Kill())
	n.start()
}

// findConflict returns the ID of the one open conflict that satisfies an SQL condition.
func (n testNode) findConflict(condition string) string {
	n.t.Helper()
	ids := n.queryRows("SELECT id FROM mesh_conflicts WHERE " + condition)
	require.Len(n.t, ids, 1, condition)
	return ids[0]
}
