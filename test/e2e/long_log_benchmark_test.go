package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const (
	longLogCommitCount = 10_000_000
	longLogNodeCount   = 40
	// The commits are spread over 90 days.
	longLogInterval = 90 * 24 * time.Hour / longLogCommitCount
)

var longLogStart = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// getLongLogDot returns the ID of the commit at index. The nodes take turns.
func getLongLogDot(index int) causal.Dot {
	return causal.Dot{Epoch: causal.Epoch(1 + index%longLogNodeCount), Sequence: uint64(1 + index/longLogNodeCount)}
}

// buildLongLogCommit returns the unsealed commit at index, which inserts one row. Only the first writes to
// table audits, and has the author "auditor" and a message.
func buildLongLogCommit(index int, visits, audits *schema.Table) commit.Commit {
	wallTime := longLogStart.Add(time.Duration(index) * longLogInterval)
	built, table := commit.Commit{Header: commit.Header{
		Dot: getLongLogDot(index), Clock: causal.Clock(0).Advance(wallTime), UnixMillis: wallTime.UnixMilli(),
		Author: fmt.Sprint("nurse", index*7919%1000), OperationCount: 1,
	}}, visits
	if index < longLogNodeCount {
		built.Node = fmt.Sprint("clinic", index)
	}
	if index == 0 {
		built.Author, built.Message, table = "auditor", "yearly audit", audits
	} else {
		built.Parents = []causal.Dot{getLongLogDot(index - 1)}
	}
	values := []value.Value{value.FromInteger(int64(index)), value.FromText(fmt.Sprint("note ", index*7919%100_000))}
	operation := commit.Operation{Table: table.ID, Key: table.AppendKey(nil, table.Primary, values)}
	merge.Intent{}.BuildInsert(&operation, table, values)
	built.Body = commit.AppendOperation(nil, &operation)
	return built
}

// writeLongLog applies the commits to the store of a stopped node.
func writeLongLog(b *testing.B, node *cluster.Node) {
	opened, err := store.Open(store.Options{Directory: filepath.Join(node.Directory, "store"), Node: node.Name})
	require.NoError(b, err)
	defer func() { require.NoError(b, opened.Close()) }()
	wrapped := storetest.WrapStore(b, opened)
	visits, audits := wrapped.GetTable("visits"), wrapped.GetTable("audits")
	var hashes [longLogNodeCount]causal.Hash
	commits := make([]commit.Commit, 250_000)
	for first := 0; first < longLogCommitCount; first += len(commits) {
		for index := range commits {
			built, hash := buildLongLogCommit(first+index, visits, audits), &hashes[(first+index)%longLogNodeCount]
			built.Seal(*hash, commit.HashBody(built.Body))
			commits[index], *hash = built, built.Hash
		}
		_, err := opened.Apply(b.Context(), []commit.Batch{{Commits: commits}})
		require.NoError(b, err)
	}
}

// BenchmarkLongLog times commands over a log of 10,000,000 commits. MESHDB_BENCHMARK_DIRECTORY can name a
// directory that keeps the node for later runs.
func BenchmarkLongLog(b *testing.B) {
	ctx := b.Context()
	nodes, err := cluster.New(cluster.Options{Binary: binaryPath, Directory: cmp.Or(os.Getenv("MESHDB_BENCHMARK_DIRECTORY"), b.TempDir())})
	require.NoError(b, err)
	defer nodes.Close()
	node, err := nodes.AddNode("long-log")
	require.NoError(b, err)
	if _, err := os.Stat(node.Directory); err != nil {
		require.NoError(b, node.Init(ctx))
		_, err := node.RunCommand(ctx, "sql", "CREATE TABLE visits (id INT PRIMARY KEY, note TEXT) COLLATE=utf8mb4_0900_bin; CREATE TABLE audits LIKE visits")
		require.NoError(b, err)
		writeLongLog(b, node)
	}
	benchmarkCommand := func(name, expectedText string, arguments ...string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				output, err := node.RunCommand(ctx, arguments...)
				require.NoError(b, err)
				require.Contains(b, output, expectedText)
			}
		})
	}
	first, last := getLongLogDot(0).String(), getLongLogDot(longLogCommitCount-1).String()
	middle := getLongLogDot(longLogCommitCount / 2).String()
	benchmarkCommand("StartAndLog", last, "log")
	require.NoError(b, node.Start(ctx, cluster.ServeOptions{}))

	benchmarkCommand("Log", last, "log")
	benchmarkCommand("LogBefore", middle, "log", "--before", getLongLogDot(longLogCommitCount/2+1).String())
	benchmarkCommand("LogSince", last, "log", "--since", "2026-03-31 23:59:50")
	benchmarkCommand("LogUntil", first, "log", "--until", "2026-01-01 00:00:10")
	benchmarkCommand("LogNode", last, "log", "--node", fmt.Sprint("clinic", longLogNodeCount-1))
	benchmarkCommand("LogAuthor", first, "log", "--author", "auditor")
	benchmarkCommand("LogMessage", first, "log", "--message", "audit")
	benchmarkCommand("LogKind", "schema", "log", "--kind", "schema")
	benchmarkCommand("LogTable", first, "log", "--table", "audits")
	benchmarkCommand("LogRow", middle, "log", "--table", "visits", "--row", fmt.Sprint(longLogCommitCount/2))
	benchmarkCommand("Show", middle, "show", middle)
	benchmarkCommand("Revert", "1 row", "revert", "--dry-run", middle)

	for _, query := range [][3]string{
		{"SQLLimit", last, "LIMIT 10"},
		{"SQLByID", middle, "WHERE id = '" + middle + "'"},
		{"SQLByAuthor", first, "WHERE author = 'auditor'"},
		{"SQLByKind", "schema", "WHERE kind = 'schema'"},
		{"SQLByTime", middle, "WHERE time BETWEEN '2026-02-14 23:59:00' AND '2026-02-15 00:01:00'"},
		{"SQLLatest", last, "WHERE kind = 'write' ORDER BY time DESC LIMIT 10"},
	} {
		benchmarkCommand(query[0], query[1], "sql", "SELECT * FROM mesh_commits "+query[2])
	}
	benchmarkCommand("SQLCount", fmt.Sprint(longLogCommitCount), "sql", "SELECT COUNT(*) FROM mesh_commits WHERE row_count = 1")
}
