// Package e2e tests the meshdb binary from outside: real processes, driven through commands, SQL and HTTP.
// This file is the harness that every scenario file shares.
package e2e

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/test/harness"
)

// testTimeout ends a test that hangs. No result depends on it.
const testTimeout = 20 * time.Minute

// binaryPath is the meshdb executable that TestMain builds.
var binaryPath string

func TestMain(m *testing.M) {
	harness.RunWithBinary(m, &binaryPath)
}

// testCluster is a cluster whose methods fail the test on an error. Its nodes are killed when the test ends.
type testCluster struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
}

// testNode is a node of a testCluster.
type testNode struct {
	*cluster.Node
	*testCluster
}

// newCluster returns an empty cluster, and marks the test as parallel.
func newCluster(t *testing.T) *testCluster {
	t.Parallel()
	ctx, nodes := harness.NewCluster(t, binaryPath, testTimeout)
	return &testCluster{Cluster: nodes, t: t, ctx: ctx}
}

// addNode returns a node whose directory does not exist yet.
func (c *testCluster) addNode(name string) testNode {
	added, err := c.AddNode(name)
	require.NoError(c.t, err)
	return testNode{added, c}
}

// initNode returns the cluster's first node, stopped.
func (c *testCluster) initNode(name string) testNode {
	created := c.addNode(name)
	require.NoError(c.t, created.Init(c.ctx))
	return created
}

// joinNode returns a stopped node that the running administrator has invited and given its data.
func (c *testCluster) joinNode(name string, administrator testNode) testNode {
	joined := c.addNode(name)
	require.NoError(c.t, joined.Enrol(c.ctx, administrator.Node, administrator.Node))
	return joined
}

// copyNode returns a stopped node whose directory is a file-by-file copy of source's.
func (c *testCluster) copyNode(name string, source testNode) testNode {
	copied := c.addNode(name)
	require.NoError(c.t, os.CopyFS(copied.Directory, os.DirFS(source.Directory)))
	return copied
}

// writeFile returns the path of a new temporary file.
func (c *testCluster) writeFile(name, content string) string {
	path := filepath.Join(c.t.TempDir(), name)
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// requireConverged waits until the running nodes have the same commits, and requires equal digests.
func (c *testCluster) requireConverged(nodes ...testNode) {
	c.t.Helper()
	members := make([]*cluster.Node, len(nodes))
	for index, member := range nodes {
		members[index] = member.Node
	}
	require.NoError(c.t, cluster.WaitUntilConverged(c.ctx, members...))
	expected := nodes[0].getDigest()
	for _, member := range nodes[1:] {
		require.Equal(c.t, expected, member.getDigest(), "digests of %s and %s", nodes[0].Name, member.Name)
	}
}

// start serves the node, syncing continuously with peers, and returns it.
func (n testNode) start(peers ...testNode) testNode {
	n.t.Helper()
	var options cluster.ServeOptions
	for _, other := range peers {
		options.Peers = append(options.Peers, other.SyncAddress)
	}
	require.NoError(n.t, n.Start(n.ctx, options))
	return n
}

func (n testNode) stop() {
	n.t.Helper()
	require.NoError(n.t, n.Stop(n.ctx))
}

// runCommand runs a command with --data, and returns its standard output.
func (n testNode) runCommand(arguments ...string) string {
	n.t.Helper()
	output, err := n.RunCommand(n.ctx, arguments...)
	require.NoError(n.t, err)
	return output
}

// requireFailure requires that a command fails with expectedText on standard error.
func (n testNode) requireFailure(expectedText string, arguments ...string) {
	n.t.Helper()
	_, err := n.RunCommand(n.ctx, arguments...)
	require.ErrorContains(n.t, err, expectedText)
}

// runJSON runs a command with --data and --json, and decodes its output.
func runJSON[Result any](n testNode, arguments ...string) (result Result) {
	n.t.Helper()
	require.NoError(n.t, json.Unmarshal([]byte(n.runCommand(append(arguments, "--json")...)), &result))
	return result
}

// runSQL runs a script with the sql command, so the node can be running or stopped. It returns the last
// statement's rows as "1|a; 2|NULL".
func (n testNode) runSQL(script string, flags ...string) string {
	n.t.Helper()
	output, err := n.Cluster.RunCommand(n.ctx, strings.NewReader(script), slices.Concat([]string{"sql", "--json"}, n.ListDirectoryFlags(), flags)...)
	require.NoError(n.t, err)
	output = strings.TrimSpace(output)
	decoder := json.NewDecoder(strings.NewReader(output[strings.LastIndexByte(output, '\n')+1:]))
	decoder.UseNumber()
	var result struct{ Rows [][]any }
	require.NoError(n.t, decoder.Decode(&result))
	var rows []string
	for _, row := range result.Rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			if cells[index] = fmt.Sprint(cell); cell == nil {
				cells[index] = "NULL"
			}
		}
		rows = append(rows, strings.Join(cells, "|"))
	}
	return strings.Join(rows, "; ")
}

// commitSQL runs a script and returns the ID of its last commit.
func (n testNode) commitSQL(script string) string {
	n.t.Helper()
	return n.runSQL(script + "; SELECT mesh_last_commit()")
}

// openSQL returns a pool of MySQL connections to a database of the node.
func (n testNode) openSQL(database string) *sql.DB {
	pool, err := n.OpenSQL(database)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { pool.Close() })
	return pool
}

func (n testNode) syncWith(other testNode) api.SyncResult {
	n.t.Helper()
	return runJSON[api.SyncResult](n, "sync", "--peer", other.SyncAddress)
}

func (n testNode) getStatus() api.Status {
	n.t.Helper()
	return runJSON[api.Status](n, "status")
}

// getDigest needs a running node.
func (n testNode) getDigest() api.Digest {
	n.t.Helper()
	digest, err := n.GetClient().GetDigest(n.ctx)
	require.NoError(n.t, err)
	return digest
}

// patientSchema is a small data set for tests that need no particular one.
const patientSchema = `
CREATE TABLE patients (id INT PRIMARY KEY, label VARCHAR(40) NOT NULL, phone VARCHAR(20));
CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT NOT NULL, drug VARCHAR(40),
  FOREIGN KEY (patient_id) REFERENCES patients (id));
INSERT INTO patients VALUES (1, 'Patient 1', '555-0101'), (2, 'Patient 2', NULL), (3, 'Patient 3', NULL)`
