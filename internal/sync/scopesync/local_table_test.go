package scopesync_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync/scopetest"
)

const (
	createSessions = "CREATE TABLE sessions (id INT PRIMARY KEY, request_count INT, state MEDIUMTEXT, KEY (request_count)) COMMENT 'mesh:local'"
	selectSessions = "SELECT id, request_count, MD5(state) FROM sessions ORDER BY request_count, id"
)

// generateSessionWrite returns a write to one of three rows. A state of 20,000 bytes is stored apart from its row.
func generateSessionWrite(random *rand.Rand) string {
	id, state := random.IntN(3), fmt.Sprintf("REPEAT('%d', %d)", random.IntN(2), []int{1, 20000}[random.IntN(2)])
	return []string{
		fmt.Sprintf("REPLACE INTO sessions VALUES (%d, %d, %s)", id, random.IntN(2), state),
		fmt.Sprintf("UPDATE sessions SET state = %s WHERE id = %d", state, id),
		"UPDATE sessions SET request_count = request_count + 1",
		fmt.Sprintf("UPDATE IGNORE sessions SET id = %d WHERE id = %d", random.IntN(3), id),
		fmt.Sprintf("DELETE FROM sessions WHERE id = %d", id),
	}[random.IntN(5)]
}

// TestMergeJobsKeepConcurrentLocalTableWrites compares the table with that of a node which runs the same statements without any job.
func TestMergeJobsKeepConcurrentLocalTableWrites(t *testing.T) {
	type runJob func(server, node *scopetest.Node)
	fullJobs := map[string]runJob{
		"log sync":   func(server, node *scopetest.Node) { node.Pull(server.Node) },
		"state sync": func(server, node *scopetest.Node) { node.PullSnapshot(server.Node) },
		"index":      func(_, node *scopetest.Node) { node.ChangeSchema("CREATE INDEX by_name ON patients (name)") },
		"collection": func(server, node *scopetest.Node) { node.Pull(server.Node); node.CollectAll() },
	}
	scopedJobs := map[string]runJob{
		"download": func(server, node *scopetest.Node) { node.Sync(server) },
		"reassignment": func(server, node *scopetest.Node) {
			server.Run("CALL mesh_assign_scope('node', 'south')")
			node.Sync(server)
		},
	}
	for isScoped, jobs := range map[bool]map[string]runJob{false: fullJobs, true: scopedJobs} {
		for name, job := range jobs {
			for seed := range uint64(4) {
				t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
					t.Parallel()
					server, idle := newClinic(t)
					server.Run(createSessions)
					idle.Sync(server)
					beforeInstall, random, jobCount := func() {}, rand.New(rand.NewPCG(seed, 0)), 0
					configure := func(options *store.Options) {
						options.MaxBatchEntryCount, options.BeforeInstall = []int{1, 1000}[seed%2], func() { beforeInstall() }
					}
					var node *scopetest.Node
					if isScoped {
						node = scopetest.NewLaptop(server, "node", "north", configure)
					} else {
						node = scopetest.NewServer(t, "node", configure)
						node.Pull(server.Node)
					}
					node.Run("USE main")
					writeSessions := func() {
						for range 12 {
							statement := generateSessionWrite(random)
							node.Run(statement)
							idle.Run(statement)
						}
					}
					writeSessions()
					server.Run("UPDATE patients SET name = 'changed'")
					beforeInstall = func() { writeSessions(); jobCount++ }
					job(server, node)
					require.Positive(t, jobCount)
					require.Equal(t, idle.Run(selectSessions), node.Run(selectSessions))
					node.CutPower()
					require.Equal(t, idle.Run(selectSessions), node.Run(selectSessions))
					node.GetDigest() // verifies the indexes and counts
				})
			}
		}
	}
}

func TestReassignmentWaitsForCommitThatAlsoWritesLocalTable(t *testing.T) {
	server, _ := newClinic(t)
	server.Run(createSessions)
	beforeInstall := func() {}
	node := scopetest.NewLaptop(server, "node", "north", func(options *store.Options) { options.BeforeInstall = func() { beforeInstall() } })
	server.Run("CALL mesh_assign_scope('node', 'south')")
	beforeInstall = func() {
		node.Run("BEGIN;\nINSERT INTO sessions VALUES (1, 0, '');\nUPDATE patients SET name = 'Eve';\nCOMMIT")
	}
	_, err := node.Install(export(t, server, node.NewRequest()))
	require.ErrorIs(t, err, store.ErrTailRemains)
}
