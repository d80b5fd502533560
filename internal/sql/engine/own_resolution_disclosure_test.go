package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOwnResolutionRefusalNamesNoKeyOfAnUnreadableTable(t *testing.T) {
	for name, test := range map[string]struct{ appScript, peerScript, laterPeerScript, action, key string }{
		"row":           {`UPDATE patients SET phone = 'a\nb' WHERE id = 3`, `UPDATE patients SET phone = 'c\nd' WHERE id = 3`, "", "combine", "[3]"},
		"later version": {"UPDATE patients SET phone = 'a' WHERE id = 3", "UPDATE patients SET phone = 'b' WHERE id = 3", "UPDATE patients SET phone = 'c' WHERE id = 3", "delete", "[3]"},
		"unique holder": {
			"UPDATE patients SET code = 7 WHERE id = 3; DELETE FROM patients WHERE id = 3; UPDATE patients SET code = 7 WHERE id = 4",
			"UPDATE patients SET phone = 'b' WHERE id = 3", "", "restore", "[4]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, peer, app := newAuthoredConflicts(t, test.appScript, test.peerScript)
			app.execute("SELECT id, detail FROM mesh_conflicts")
			if test.laterPeerScript != "" {
				peer.root.execute(test.laterPeerScript)
				node.syncWith(peer)
			}
			resolution := "CALL mesh_resolve_own('" + test.action + "')"
			_, err := app.run(resolution)
			require.ErrorContains(t, err, "patients "+test.key)

			node.root.execute("REVOKE SELECT ON main.* FROM app; GRANT SELECT ON main.visits TO app")
			_, err = app.run(resolution)
			require.ErrorContains(t, err, "patients")
			require.NotContains(t, err.Error(), test.key)
			app.requireError(resolution, 1105)
		})
	}
}

func TestOwnResolutionSearchesNoUnreadableTable(t *testing.T) {
	node, _, app := newAuthoredConflicts(t, "UPDATE patients SET phone = 'a' WHERE id = 3", "UPDATE patients SET phone = 'b' WHERE id = 3")
	node.root.execute("REVOKE SELECT ON main.* FROM app")
	app.execute("CALL mesh_resolve_own('keep', '--search=Lund')")
	node.root.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "1")
	node.root.execute("GRANT SELECT ON main.patients TO app")
	app.execute("CALL mesh_resolve_own('keep', '--search=Lund')")
	node.root.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "0")
}
