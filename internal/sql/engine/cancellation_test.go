package engine

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

// waitForFunction returns once a goroutine runs a function whose name ends in suffix.
func waitForFunction(t *testing.T, suffix string) {
	stacks := make([]byte, 16<<20)
	require.Eventually(t, func() bool { return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), suffix+"(") }, time.Minute, 10*time.Millisecond)
}

// Without cancellation, each of these evaluations takes minutes. The test is not parallel, so that no other runs one.
func TestKillEndsStoredExpressionInSchemaChangeAndImport(t *testing.T) {
	const slowMatch = "REPEAT(note, 800000) LIKE CONCAT('%', REPEAT(note, 400000), 'x')"
	for _, clause := range []string{"ADD CHECK (NOT " + slowMatch + ")", "ADD is_found INT AS (" + slowMatch + "), ADD KEY (is_found)", "ADD is_found INT AS (" + slowMatch + ") NOT NULL"} {
		for _, isImport := range []bool{false, true} {
			session, killer := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
			var statement sync.WaitGroup
			var err error
			if isImport {
				session.execute("ALTER TABLE t " + clause)
				statement.Go(func() { err = session.load("t", "id,note", "1,a") })
			} else {
				session.execute("INSERT INTO t VALUES (1, 'a')")
				statement.Go(func() { _, err = session.run("ALTER TABLE t " + clause) })
			}
			waitForFunction(t, "matchText")
			killer.execute(fmt.Sprint("KILL QUERY ", session.id))
			statement.Wait()
			require.ErrorContains(t, err, "errno 1317", clause)
			session.requireRows("SELECT COUNT(*) FROM t", map[bool]string{false: "1", true: "0"}[isImport])
			require.Equal(t, isImport, strings.Contains(session.execute("SHOW CREATE TABLE t")[0], "800000"))
		}
	}
}

func TestCancellationEndsComparisonOfIndexRanges(t *testing.T) {
	for columnType, keys := range map[string][]any{
		"DECIMAL(9, 2)": {1.5, 2.5}, "INT": {1, 2}, "DOUBLE": {1.5, 2.5}, "VARBINARY(9)": {"a", "b"}, "VARCHAR(9)": {"a", "b"}, "ENUM('a', 'b')": {"a", "b"},
		"DATE": {"2024-01-01", "2024-01-02"}, "TIME": {"01:00:00", "02:00:00"},
	} {
		node := newTestNode(t)
		node.root.execute("CREATE TABLE t (k " + columnType + " PRIMARY KEY)")
		require.NoError(t, node.root.runCommand(t.Context(), "", func(ctx *sql.Context) error {
			table, _, err := node.executor.Analyzer.Catalog.Table(ctx, "main", "t")
			require.NoError(t, err)
			indexes, err := table.(sql.IndexAddressable).GetIndexes(ctx)
			require.NoError(t, err)
			keyType := table.Schema(ctx)[0].Type
			ranges := sql.NewMySQLIndexBuilder(ctx, indexes[0]).In(ctx, "t.k", []sql.Type{keyType, keyType}, keys).Ranges(ctx)
			cancelled, cancel := context.WithCancel(ctx)
			cancel()
			_, err = sql.RemoveOverlappingRanges(cancelled, ranges...)
			require.ErrorIs(t, err, context.Canceled, columnType)
			return nil
		}))
	}
}
