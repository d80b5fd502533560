package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
)

// scopeSchema has patients 1 and 2 in the scope "east", and 3 and 4 in "west".
const scopeSchema = `
CREATE TABLE patients (id INT PRIMARY KEY, clinic INT NOT NULL, chart VARCHAR(20) UNIQUE, note VARBINARY(200));
CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT NOT NULL, note LONGBLOB, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE);
INSERT INTO patients VALUES (1, 1, 'c1', 'a'), (2, 1, 'c2', 'b'), (3, 2, 'c3', 'c'), (4, 2, 'c4', 'd');
INSERT INTO visits VALUES (10, 1, 'v'), (20, 2, 'v'), (30, 3, 'v'), (40, 4, 'v');
CALL mesh_set_scope_root('patients', 'clinic');
CALL mesh_set_scope('east', '[1]');
CALL mesh_set_scope('west', '[2]')`

const listVisits = "SELECT id, CAST(note AS CHAR) FROM visits ORDER BY id"

// newScopedCluster returns two running servers that are administrators.
func newScopedCluster(t *testing.T) (c *testCluster, east, west testNode) {
	c = newCluster(t)
	east = c.initNode("east").startServer()
	east.runSQL(scopeSchema)
	west = c.joinWithFlags("west", east, "--admin").startServer()
	c.requireConverged(east, west)
	return c, east, west
}

// startServer serves the node with --advertise.
func (n testNode) startServer(flags ...string) testNode {
	n.t.Helper()
	require.NoError(n.t, n.Start(n.ctx, cluster.ServeOptions{Advertise: true, Flags: flags}))
	return n
}

// joinWithFlags is joinNode with flags for the invite command.
func (c *testCluster) joinWithFlags(name string, administrator testNode, flags ...string) testNode {
	c.t.Helper()
	joined := c.addNode(name)
	invitation, err := administrator.CreateInvitation(c.ctx, name, flags...)
	require.NoError(c.t, err)
	require.NoError(c.t, joined.Join(c.ctx, invitation, administrator.SyncAddress))
	return joined
}

func (c *testCluster) joinScoped(name, scope string, administrator testNode) testNode {
	c.t.Helper()
	return c.joinWithFlags(name, administrator, "--scope", scope)
}

// requireScopeOf requires that the scoped node shows what the running server does for its scope.
func (n testNode) requireScopeOf(server testNode) {
	n.t.Helper()
	actual := runJSON[struct {
		api.Status
		Digest api.Digest
	}](n, "status", "--digest")
	var expected api.Digest
	require.NoError(n.t, server.GetClient().Call(n.ctx, http.MethodGet, "/digest?scope="+actual.Scope.Name, nil, &expected))
	require.Equal(n.t, expected, actual.Digest)
	require.Zero(n.t, actual.UnconfirmedCommitCount)
	n.runCommand("verify")
}

func (n testNode) waitForRows(query, expected string) {
	n.t.Helper()
	require.NoError(n.t, cluster.WaitUntil(n.ctx, func() error {
		if actual := n.runSQL(query); actual != expected {
			return fmt.Errorf("%s shows %q, expected %q", n.Name, actual, expected)
		}
		return nil
	}))
}
