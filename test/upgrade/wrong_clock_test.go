package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
)

// At cluster version 5 a write keeps the rank of its commit, so both releases show the earlier write, in a conflict.
func TestFutureClockOpensAConflictInAMixedCluster(t *testing.T) {
	f := newFleet(t)
	server := f.createFounder("server", f.oldBinary)
	server.stopProcess()
	require.NoError(t, server.Start(f.ctx, cluster.ServeOptions{Flags: []string{"--clock-offset=8760h"}}))
	server.runSQL("CREATE TABLE beds (id INT PRIMARY KEY, name TEXT COMMENT 'mesh:merge=latest'); INSERT INTO beds VALUES (1, '')")
	server.stopProcess()
	server.startServer()
	first, second := server.enrolMember("first", newBinary), server.enrolMember("second", newBinary)
	first.runSQL("UPDATE beds SET name = 'a'; UPDATE beds SET name = 'b'; UPDATE beds SET name = 'earlier'")
	second.runSQL("UPDATE beds SET name = 'later'")
	for _, laptop := range []member{first, second, first} {
		laptop.syncWith(server)
	}
	server.waitForRows("earlier", "SELECT name FROM beds")
	server.waitForRows("update", "SELECT kind FROM mesh_conflicts WHERE table_name = 'beds'")
	first.requireDigestOf(server)
}
