package e2e

import (
	"bytes"
	"crypto/rand"
	"database/sql"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
)

func TestScopedLaptopJoinsEditsAndFollowsATransfer(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop, other := c.joinScoped("laptop", "east", east), c.joinScoped("other", "west", west)
	require.Equal(t, "10|v; 20|v", laptop.runSQL(listVisits))
	require.Contains(t, east.runCommand("members"), "scope east")
	require.Contains(t, laptop.runCommand("status"), "east, downloaded from east")

	laptop.runSQL("INSERT INTO visits VALUES (11, 1, 'new'), (21, 2, 'late')")
	east.runSQL("UPDATE patients SET clinic = 2 WHERE id = 2")
	c.requireConverged(east, west)
	require.EqualValues(t, 1, laptop.syncWith(east).CommitsSent)
	require.Equal(t, "10|v; 11|new", laptop.runSQL(listVisits))
	laptop.requireScopeOf(east)

	c.requireConverged(east, west)
	other.syncWith(west)
	require.Equal(t, "20|v; 21|late; 30|v; 40|v", other.runSQL(listVisits))
	other.requireScopeOf(west)

	laptop.start().runSQL("DELETE FROM visits WHERE id = 10")
	west.runSQL("CALL mesh_assign_scope('laptop', 'west')")
	west.syncWith(laptop)
	require.Equal(t, other.runSQL(listVisits), laptop.runSQL(listVisits))
	require.Equal(t, "0", west.runSQL("SELECT COUNT(*) FROM visits WHERE id = 10"))
	laptop.requireScopeOf(west)
}

func TestScopedLaptopSyncsContinuouslyAndFetchesARow(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east)
	laptop.requireFailure("needs a link to a server", "sql", "CALL mesh_fetch_row('patients', 'chart', 'c3')")
	laptop.start(east).runSQL("SET mesh_min_replicas = 2; INSERT INTO visits VALUES (11, 1, 'up')")
	require.Equal(t, "5", west.runSQL("SELECT COUNT(*) FROM visits"))
	west.runSQL("UPDATE visits SET note = 'down' WHERE id IN (20, 30)")
	laptop.waitForRows(listVisits, "10|v; 11|up; 20|down")

	require.Equal(t, "10|v; 11|up; 20|down; 30|down", laptop.runSQL("CALL mesh_fetch_row('patients', 'chart', 'c3'); "+listVisits))
	laptop.syncWith(east)
	laptop.requireScopeOf(east)
	pool := laptop.openSQL("main")
	for callNumber := 2; callNumber <= 21; callNumber++ {
		_, err := pool.ExecContext(c.ctx, "CALL mesh_fetch_row('patients', 'chart', 'absent')")
		require.Error(t, err)
		require.Equal(t, callNumber == 21, bytes.Contains([]byte(err.Error()), []byte("20 calls")), err)
	}

	east.stop()
	east.startServer("--clock-offset", "744h")
	laptop.waitForRows(listVisits, "10|v; 11|up; 20|down")
}

func TestScopedNodeRefusesTheRolesOfAFullNode(t *testing.T) {
	c, east, west := newScopedCluster(t)
	east.requireFailure(`unknown scope "north"`, "invite", "--name", "laptop", "--scope", "north")
	east.requireFailure("cannot have a scope", "invite", "--name", "laptop", "--scope", "east", "--admin")
	east.requireFailure("is a full node", "sql", "CALL mesh_assign_scope('west', 'east')")
	laptop := c.joinScoped("laptop", "east", east)
	require.ErrorContains(t, laptop.Start(c.ctx, cluster.ServeOptions{Advertise: true}), "cannot --advertise")
	require.NoError(t, laptop.Kill())
	laptop.requireFailure("between full and scoped", "join", "--peer", east.SyncAddress, "--invite", east.runCommand("invite", "--name", "laptop"))
	laptop.start()
	c.addNode("full").requireFailure("such as east", "join", "--peer", laptop.SyncAddress, "--invite", east.runCommand("invite", "--name", "full"))

	c.requireConverged(east, west)
	east.stop()
	unknown, invitation := c.addNode("unknown"), east.runCommand("invite", "--name", "unknown", "--scope", "east")
	unknown.requireFailure("lacks the assignment", "join", "--peer", west.SyncAddress, "--invite", invitation)
	east.syncWith(west)
	unknown.runCommand("join", "--peer", west.SyncAddress, "--invite", invitation)
	unknown.requireScopeOf(west)
}

// hasBytes reports whether any file of the node's directory contains searched.
func (n testNode) hasBytes(searched []byte) (isFound bool) {
	require.NoError(n.t, filepath.WalkDir(n.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		isFound = isFound || bytes.Contains(content, searched)
		return err
	}))
	return isFound
}

func TestScopedDiskHoldsNoValueOfAnotherScope(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east)
	c.requireConverged(east, west)
	west.stop() // the laptop then carries the following commit
	inside, outside := make([]byte, 24), make([]byte, 24)
	_, _ = rand.Read(inside)
	_, _ = rand.Read(outside)
	east.runSQL(fmt.Sprintf("UPDATE visits SET note = IF(id = 10, X'%x', X'%x') WHERE id IN (10, 30)", inside, outside))
	laptop.syncWith(east)
	require.Positive(t, laptop.getStatus().Scope.SealedCommitCount)
	require.True(t, laptop.hasBytes(inside))
	require.False(t, laptop.hasBytes(outside))
}

func TestScopeAdmitsOnlyItsAccounts(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	east.runSQL(`CREATE USER ada IDENTIFIED BY 'ada-password', bob IDENTIFIED BY 'bob-password'; CREATE ROLE nurse;
		GRANT SELECT ON main.* TO nurse; GRANT nurse TO ada, bob`)
	laptop := c.joinScoped("laptop", "east", east).start()
	countVisits := func(user string) (visitCount int, _ error) {
		config := laptop.GetSQLConfig("main")
		config.User, config.Passwd = user, user+"-password"
		connector, err := mysql.NewConnector(config)
		require.NoError(t, err)
		pool := sql.OpenDB(connector)
		defer pool.Close()
		err = pool.QueryRowContext(c.ctx, "SELECT COUNT(*) FROM visits").Scan(&visitCount)
		return visitCount, err
	}
	_, err := countVisits("bob")
	require.NoError(t, err)

	east.runSQL(`CALL mesh_set_scope_accounts('east', '["ada"]')`)
	laptop.syncWith(east)
	visitCount, err := countVisits("ada")
	require.NoError(t, err)
	require.Equal(t, 2, visitCount)
	_, err = countVisits("bob")
	require.ErrorContains(t, err, "Access denied")
}

func TestScopedLaptopsOfOneScopeSyncWithEachOther(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	older, foreign := c.joinScoped("older", "east", east), c.joinScoped("foreign", "west", east)
	east.stop()
	east.startServer().runSQL("UPDATE visits SET note = 'server' WHERE id = 10")
	newer := c.joinScoped("newer", "east", east)
	for _, server := range c.ListNodes() {
		require.NoError(t, server.Stop(c.ctx))
	}
	older.runSQL("INSERT INTO visits VALUES (11, 1, 'older')")
	newer.start().runSQL("INSERT INTO visits VALUES (12, 1, 'newer')")
	older.syncWith(newer)
	for _, laptop := range []testNode{older, newer} {
		require.Equal(t, "10|server; 11|older; 12|newer; 20|v", laptop.runSQL(listVisits))
	}
	foreign.requireFailure("sync each with a server", "sync", "--peer", newer.SyncAddress)
	require.Equal(t, "30|v; 40|v", foreign.runSQL(listVisits))

	older.start(newer).runSQL("DELETE FROM visits WHERE id = 20")
	c.requireConverged(older, newer)
	older.stop()
	east.startServer()
	newer.syncWith(east)
	require.Equal(t, "10|server; 11|older; 12|newer; 30|v; 40|v", east.runSQL(listVisits))
	newer.requireScopeOf(east)
}

func TestScopedLaptopSyncsByBundles(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop, other := c.joinScoped("laptop", "east", east), c.joinScoped("other", "west", east)
	writeBundle := func(writer testNode, recipient string) string {
		path := filepath.Join(t.TempDir(), "bundle")
		writer.runCommand("bundle", "write", recipient, path)
		return path
	}
	laptop.runSQL("INSERT INTO visits VALUES (11, 1, 'up')")
	var paths []string
	for _, note := range []string{"first", "second"} {
		east.runSQL("UPDATE visits SET note = '" + note + "'")
		paths = append(paths, writeBundle(east, "laptop"))
	}
	for _, path := range append(paths, paths...) {
		laptop.runCommand("bundle", "apply", path)
	}
	require.Equal(t, "10|second; 11|up; 20|second", laptop.runSQL(listVisits))
	other.requireFailure("invalid bundle", "bundle", "apply", paths[0])
	laptop.requireFailure("invalid bundle", "bundle", "apply", writeBundle(east, "west"))

	east.runCommand("bundle", "apply", writeBundle(laptop, "east"))
	laptop.runCommand("bundle", "apply", writeBundle(east, "laptop"))
	laptop.requireScopeOf(east)
}
