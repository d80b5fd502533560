package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScopedRepairKeepsReadableValueIfLazyValueIsLost(t *testing.T) {
	c := newCluster(t)
	east := c.initNode("east").startServer()
	east.runSQL(scopeSchema + "; ALTER TABLE patients ADD portrait LONGBLOB COMMENT 'mesh:merge=lazy'; UPDATE patients SET portrait = REPEAT('a', 30000), note = 'first'")
	laptop := c.joinScoped("laptop", "east", east)
	east.stop()
	image := c.copyNode("image", east)
	east.startServer().runSQL("UPDATE patients SET portrait = REPEAT('b', 30000), note = 'held' WHERE id = 1")
	laptop.runCommand("prefetch", "--peer", east.SyncAddress)
	east.runSQL("UPDATE patients SET portrait = REPEAT('c', 30000), note = 'not held' WHERE id = 2")
	laptop.syncWith(east)
	east.replaceDirectory(image.Directory)
	east.startServer()

	report := laptop.runCommand("repair", "--peer", east.SyncAddress)
	require.NotContains(t, report, "No edit is lost")
	laptop.requireScopeOf(east)
	require.Equal(t, "1|b|held; 2|a|not held", east.runSQL("SELECT id, CAST(LEFT(portrait, 1) AS CHAR), CAST(note AS CHAR) FROM patients WHERE id <= 2 ORDER BY id"))
	require.Equal(t, "update patients [1] note; update patients [1] portrait; update patients [2] note; update patients [2] portrait", east.runSQL(listRowConflicts))
	east.runCommand("conflicts")
	laptop.syncWith(east)
}
