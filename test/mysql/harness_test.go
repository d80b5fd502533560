// Package mysql_test tests the meshdb binary against the MySQL ecosystem: it compares random SQL with a
// MariaDB server, runs real clients, and checks the stated limits.
package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/mariadb"
	"meshdb/test/harness"
)

// testTimeout ends a test that hangs. No result depends on it.
const testTimeout = 30 * time.Minute

// binaryCollation is that of the fixture's databases, because MariaDB 10.11 lacks meshdb's default.
const binaryCollation = "utf8mb4_0900_bin"

// defaultCollation is meshdb's default. MariaDB's equivalent has a later Unicode version, with the same order for the tested characters.
const defaultCollation, mariaDBDefaultCollation = "utf8mb4_0900_ai_ci", "utf8mb4_uca1400_nopad_ai_ci"

// binaryPath is the meshdb executable that TestMain builds.
var binaryPath string

func TestMain(m *testing.M) { harness.RunWithBinary(m, &binaryPath) }

// sqlServer is a meshdb node or a MariaDB server.
type sqlServer interface {
	GetSQLConfig(database string) *mysql.Config
}

// fixture is a cluster whose first node, clinic, is running.
type fixture struct {
	t      *testing.T
	ctx    context.Context
	nodes  *cluster.Cluster
	clinic *cluster.Node
}

// newFixture marks the test as parallel, and serves clinic with flags.
func newFixture(t *testing.T, flags ...string) *fixture {
	t.Parallel()
	ctx, nodes := harness.NewCluster(t, binaryPath, testTimeout)
	clinic, err := nodes.InitNode(ctx, "clinic")
	require.NoError(t, err)
	require.NoError(t, clinic.Launch(cluster.ServeOptions{Flags: flags}))
	f := &fixture{t, ctx, nodes, clinic}
	pool := f.openPool(clinic.GetSQLConfig("main"))
	require.NoError(t, cluster.WaitUntil(ctx, func() error { return pool.PingContext(ctx) }))
	_, err = pool.ExecContext(ctx, "ALTER DATABASE main COLLATE "+binaryCollation)
	require.NoError(t, errors.Join(err, pool.Close()))
	return f
}

// startLaptop returns a running member that syncs only in syncLaptop.
func (f *fixture) startLaptop() *cluster.Node {
	laptop, err := f.nodes.JoinNode(f.ctx, "laptop", f.clinic, f.clinic)
	require.NoError(f.t, err)
	require.NoError(f.t, laptop.Start(f.ctx, cluster.ServeOptions{}))
	return laptop
}

func (f *fixture) syncLaptop(laptop *cluster.Node) {
	_, err := laptop.RunCommand(f.ctx, "sync", "--peer", f.clinic.SyncAddress)
	require.NoError(f.t, err)
}

func (f *fixture) startMariaDB() *mariadb.Server {
	harness.RequireProgram(f.t, mariadb.ServerProgram)
	server, err := mariadb.Start(f.ctx, f.nodes, nil, "--innodb-log-file-size=8M", "--innodb-flush-log-at-trx-commit=0", "--debug-no-sync",
		// With the first, -1 NOT IN (a set of unsigned integers that holds NULL) is true. The second takes 'a ' for 'a' in LIKE.
		"--optimizer-switch=materialization=off,subquery_cache=off")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, server.Close()) })
	return server
}

func (f *fixture) openPool(config *mysql.Config) *sql.DB {
	connector, err := mysql.NewConnector(config)
	require.NoError(f.t, err)
	pool := sql.OpenDB(connector)
	f.t.Cleanup(func() { pool.Close() })
	return pool
}

// connect returns one connection of root to a database, which it creates if necessary.
func (f *fixture) connect(server sqlServer, database string) *session {
	pool := f.openPool(server.GetSQLConfig(""))
	connection, err := pool.Conn(f.ctx)
	require.NoError(f.t, err)
	connected := &session{f, pool, connection}
	f.t.Cleanup(connected.close)
	if _, isNode := server.(*cluster.Node); isNode {
		connected.execute("SET collation_server = " + binaryCollation + ", collation_connection = " + binaryCollation)
	}
	connected.execute("CREATE DATABASE IF NOT EXISTS "+database, "USE "+database)
	return connected
}
