package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvitationGivesOnlyItsOwnScope(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "west", east)
	east.requireFailure("laptop is a member in the scope west", "invite", "--name", "laptop", "--scope", "east")

	first, err := east.CreateInvitation(c.ctx, "spare", "--scope", "west")
	require.NoError(t, err)
	_, err = east.CreateInvitation(c.ctx, "spare", "--scope", "east")
	require.NoError(t, err)
	spare := c.addNode("spare")
	require.NoError(t, spare.Join(c.ctx, first, east.SyncAddress))
	for _, scoped := range []testNode{laptop, spare} {
		scoped.syncWith(east)
		require.Equal(t, "30|v; 40|v", scoped.runSQL(listVisits))
	}

	// The other server knows only the previous assignment of the name.
	c.requireConverged(east, west)
	west.stop()
	east.runCommand("members", "revoke", "laptop")
	invitation, err := east.CreateInvitation(c.ctx, "laptop", "--scope", "east")
	require.NoError(t, err)
	east.stop()
	replacement := c.addNode("replacement")
	require.ErrorContains(t, replacement.Join(c.ctx, invitation, west.startServer().SyncAddress), "lacks the assignment of laptop")
}

func TestRevocationKeepsRestrictionsOfScopes(t *testing.T) {
	c, east, west := newScopedCluster(t)
	east.runSQL("CALL mesh_set_scope('east', '[1, 2]')")
	relay := c.joinNode("relay", east)
	c.requireConverged(east, west)
	east.stop()
	west.runSQL("CALL mesh_set_scope('east', '[1]')")
	relay.syncWith(west)
	west.stop()
	east.startServer().runCommand("members", "revoke", "west")
	relay.syncWith(east)
	require.Equal(t, "10|v; 20|v", c.joinScoped("laptop", "east", east).runSQL(listVisits))
	require.Contains(t, east.runCommand("scope", "list"), "Warning: the values of scope east were changed by an administrator that is revoked")
}
