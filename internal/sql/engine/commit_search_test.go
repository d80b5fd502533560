package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// TestCommitSearchEqualsFullScan compares each query with the same query on a copy of mesh_commits.
func TestCommitSearchEqualsFullScan(t *testing.T) {
	start := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	now := start
	node := startEngine(t, storetest.NewNode(t, "clinic", func(options *store.Options) { options.Now = func() time.Time { return now } }))
	node.root.execute("CREATE DATABASE IF NOT EXISTS main; USE main; CREATE TABLE t (id INT PRIMARY KEY)")
	for index := range 40 {
		// The wall clock jumps both ways and repeats, and every third commit is heavy enough for a summary.
		now = start.Add(time.Duration(1+index*7%30) * time.Second)
		w := node.node.BeginWriter()
		for row := range []int{1, 1, 600}[index%3] {
			w.Insert("t", 1000*index+row)
		}
		_, err := w.Commit(t.Context(), store.CommitOptions{Author: []string{"ada", "Ada", "bo", ""}[index%4]})
		require.NoError(t, err)
	}
	node.root.execute(`CREATE TABLE copied (
		id VARCHAR(255) PRIMARY KEY, node VARCHAR(255), author VARCHAR(255), time DATETIME(3), kind VARCHAR(255), row_count BIGINT) COLLATE utf8mb4_0900_bin`)
	node.root.execute("BEGIN; INSERT INTO copied SELECT id, node, author, time, kind, row_count FROM mesh_commits")

	for _, clauses := range []string{
		"WHERE author = 'ada' ORDER BY id",
		"WHERE author = 'bo' ORDER BY id",
		"WHERE author = 'ADA' COLLATE utf8mb4_0900_ai_ci ORDER BY id",
		"WHERE author = '' ORDER BY time DESC, id LIMIT 2",
		"WHERE kind = 'other' OR node = 'clinic' ORDER BY id",
		"WHERE kind = 'other'",
		"WHERE kind = 'schema' AND node = 'clinic' ORDER BY id",
		"WHERE time > '2020-01-01 00:00:08' AND time <= '2020-01-01 00:00:15' ORDER BY id",
		"WHERE time >= '2020-01-01 00:00:08' AND time < '2020-01-01 00:00:15.0001' ORDER BY id",
		"WHERE time BETWEEN '2020-01-01 00:00:08' AND '2020-01-01 00:00:15' ORDER BY time DESC, id LIMIT 3",
		"WHERE time > NOW() - INTERVAL 5 SECOND ORDER BY id",
		"WHERE '2020-01-01 00:00:08' > c.time ORDER BY time DESC, id LIMIT 1",
		"WHERE row_count = 1 ORDER BY time DESC, id LIMIT 3",
		"WHERE author = 'bo' ORDER BY time, id LIMIT 2",
		"ORDER BY time DESC, id LIMIT 1",
		"ORDER BY time DESC, id LIMIT 3 OFFSET 7",
		"ORDER BY time, id DESC LIMIT 5",
		"ORDER BY author, id LIMIT 2",
		"WHERE EXISTS (SELECT 1 FROM mesh_commits later WHERE c.author = 'bo' AND later.kind = 'schema') ORDER BY id",
		"WHERE time = (SELECT time FROM mesh_commits other WHERE other.author = c.author ORDER BY time DESC LIMIT 1) ORDER BY id",
	} {
		query := "SELECT id, time FROM %s c " + clauses
		require.Equal(t, node.root.execute(fmt.Sprintf(query, "copied")), node.root.execute(fmt.Sprintf(query, "mesh_commits")), clauses)
	}
}
