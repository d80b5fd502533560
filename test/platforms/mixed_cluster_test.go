package platforms

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/test/harness"
)

// rowCount is enough for a merge to ingest table files. The expressions would show a fused multiply-add.
const (
	rowCount = 20_000
	schema   = `CREATE TABLE samples (id INT PRIMARY KEY, x DOUBLE, y DOUBLE AS (x * x - x / 3e0) STORED,
		z DOUBLE AS (x * 0.1e0 + SQRT(x)) VIRTUAL, KEY (z), CHECK (x * x - x * x = 0));
		CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, body VARCHAR(40) COLLATE utf8mb4_0900_ai_ci, KEY (body))`
)

type testNode struct {
	*cluster.Node
	t   *testing.T
	ctx context.Context
}

func (n testNode) runCommand(arguments ...string) string {
	n.t.Helper()
	output, err := n.RunCommand(n.ctx, arguments...)
	require.NoError(n.t, err, n.Name)
	return output
}

// queryValue returns the last value that statements print.
func (n testNode) queryValue(statements string) string {
	n.t.Helper()
	fields := strings.Fields(n.runCommand("sql", statements))
	return fields[len(fields)-1]
}

func (n testNode) getDigest() string {
	var status struct{ Digest json.RawMessage }
	require.NoError(n.t, json.Unmarshal([]byte(n.runCommand("status", "--digest", "--json")), &status))
	require.NotEmpty(n.t, status.Digest)
	return string(status.Digest)
}

func (n testNode) syncAndCompare(peer testNode) {
	n.t.Helper()
	n.runCommand("sync", "--peer", peer.SyncAddress)
	require.Equal(n.t, peer.getDigest(), n.getDigest(), n.Name)
}

func (n testNode) startProcess() {
	n.t.Helper()
	require.NoError(n.t, n.Start(n.ctx, cluster.ServeOptions{}))
}

func TestMixedCluster(t *testing.T) {
	windowsNodes := newEmulatedCluster(t, "windows", "amd64", setUpWine(t)...)
	armNodes := newEmulatedCluster(t, "linux", "arm64", harness.RequireProgram(t, "qemu-aarch64"))
	ctx, nativeNodes := harness.NewCluster(t, binaryPath, testTimeout)
	founder, err := nativeNodes.InitNode(ctx, "native")
	require.NoError(t, err)
	native := testNode{founder, t, ctx}
	native.startProcess()
	rows := make([]string, rowCount)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, %f)", id, float64(id)/7.3)
	}
	script := schema + "; INSERT INTO samples (id, x) VALUES " + strings.Join(rows, ",")
	_, err = nativeNodes.RunCommand(ctx, strings.NewReader(script), "sql", "--data", native.Directory)
	require.NoError(t, err)

	var members []testNode
	for name, nodes := range map[string]*cluster.Cluster{"windows": windowsNodes, "arm64": armNodes} {
		joined, err := nodes.JoinNode(ctx, name, founder, founder)
		require.NoError(t, err)
		member := testNode{joined, t, ctx}
		member.startProcess()
		for _, check := range []func(member, native testNode){checkConcurrentEdits, checkBranchAndRevert, checkBundle, checkBackupAndCrash, checkRepair} {
			check(member, native)
			member.syncAndCompare(native)
		}
		if members = append(members, member); nodes == windowsNodes {
			checkService(member, native, nodes)
		}
	}
	members[0].syncAndCompare(members[1])
}

func checkConcurrentEdits(member, native testNode) {
	native.runCommand("sql", "UPDATE samples SET x = x + 1")
	member.runCommand("sql", "UPDATE samples SET x = x + 2 WHERE id < 100")
	member.syncAndCompare(native)
	require.Equal(member.t, "100", member.queryValue("SELECT COUNT(*) FROM mesh_conflicts"))
}

func checkBranchAndRevert(member, _ testNode) {
	const countZeros = "SELECT COUNT(*) FROM samples WHERE x = 0"
	member.runCommand("branch", "create", "study")
	member.runCommand("sql", "--branch", "study", "UPDATE samples SET x = 0 WHERE id BETWEEN 1000 AND 1999")
	member.runCommand("branch", "refresh", "study")
	member.runCommand("merge", "study")
	require.Equal(member.t, "1000", member.queryValue(countZeros))
	member.runCommand("revert", member.queryValue("SELECT id FROM mesh_commits WHERE kind = 'merge' AND node = '"+member.Name+"'"))
	require.Equal(member.t, "0", member.queryValue(countZeros))
	member.runCommand("branch", "delete", "study")
}

func checkBundle(member, native testNode) {
	path := filepath.Join(member.t.TempDir(), "edits.bundle")
	member.runCommand("sql", "INSERT INTO notes (body) VALUES ('Straße')")
	member.runCommand("bundle", "write", native.Name, path)
	native.runCommand("bundle", "apply", path)
	require.Equal(member.t, member.getDigest(), native.getDigest())
}

func checkBackupAndCrash(member, _ testNode) {
	const insertNote = "INSERT INTO notes (body) VALUES ('unsent'); SELECT LAST_INSERT_ID()"
	backup := filepath.Join(member.t.TempDir(), "backup")
	member.runCommand("backup", backup)
	runProgram(member.t, nil, binaryPath, "verify", "--data", backup)
	earlierID := member.queryValue(insertNote)
	require.NoError(member.t, member.Kill())
	member.startProcess()
	laterID := member.queryValue(insertNote)
	require.Equal(member.t, "2", member.queryValue(fmt.Sprintf("SELECT COUNT(*) FROM notes WHERE id BETWEEN %s AND %s", earlierID, laterID)))
	member.runCommand("gc", "--older-than", "1s")
}

// checkService uses the service manager of the test's own wine prefix.
func checkService(member, native testNode, nodes *cluster.Cluster) {
	t := member.t
	require.NoError(t, member.Stop(member.ctx))
	member.runCommand("service", "install", "--sync-listen", member.SyncAddress, "--sql-listen", member.SQLAddress, "--http-listen", member.HTTPAddress)
	native.runCommand("sql", "INSERT INTO notes (body) VALUES ('for the service')")
	native.syncAndCompare(member)
	_, err := nodes.RunCommand(member.ctx, nil, "service", "uninstall")
	require.NoError(t, err)
	member.startProcess()
}

func checkRepair(member, native testNode) {
	t := member.t
	require.NoError(t, member.Stop(member.ctx))
	paths, err := filepath.Glob(filepath.Join(member.Directory, "store", "*.sst"))
	require.NoError(t, err)
	getSize := func(path string) int { return len(damagetest.ReadFile(t, vfs.Default, path)) }
	largest := slices.MaxFunc(paths, func(left, right string) int { return getSize(left) - getSize(right) })
	damagetest.DamageAt(t, vfs.Default, largest, damagetest.ZeroSector, getSize(largest)/2)
	member.runCommand("repair", "--peer", native.SyncAddress)
	require.DirExists(t, filepath.Join(member.Directory, "damaged"))
	member.startProcess()
	member.runCommand("verify")
}
