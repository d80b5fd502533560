package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATruncatedQueryListsOnlyTheConflictsThatItReturns(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "north", "south", "laptop")
	north := group[0]
	for _, member := range group {
		member.runSQL("UPDATE patients SET phone = CONCAT('" + member.Name + "', id) WHERE id < 3")
	}
	group[:2].syncAll()
	firstID, secondID := north.findConflict("row_key = JSON_ARRAY(1)"), north.findConflict("row_key = JSON_ARRAY(2)")
	group.syncAll()
	north.requireResponse(200, "POST", "/query", `{"sql": "SELECT id, detail FROM mesh_conflicts ORDER BY row_key->>'$[0]'", "limit": 1}`)
	north.requireResponse(200, "POST", "/conflicts/"+firstID+"/resolve", `{"action": "keep"}`)
	north.requireResponse(409, "POST", "/conflicts/"+secondID+"/resolve", `{"action": "keep"}`)
}

func TestConsoleReportsDurableChangesThatHaveNoCommit(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE outbox (id INT PRIMARY KEY); CALL mesh_set_local('outbox'); CALL mesh_branch('trial')")
	b := clinic.openConsoleAsRoot()
	b.openSection("Query")
	for _, test := range []struct{ script, expectedMessage string }{
		{"INSERT outbox VALUE (1); SELECT x", "committed up to statement 1 stays"},
		{"BEGIN; INSERT outbox VALUE (2); COMMIT; SELECT x", "committed up to statement 3 stays"},
		{"BEGIN; INSERT outbox VALUE (3); SELECT x", "Nothing was committed"},
		{"SELECT 1; CALL mesh_branch_delete('trial', '--force'); SELECT x", "committed up to statement 2 stays"},
	} {
		b.runQuery(test.script)
		b.confirmDialog("Run this on main?")
		b.requireText("[role=alert]", test.expectedMessage)
	}
	require.Equal(t, "1; 2", clinic.runSQL("SELECT * FROM outbox"))
}
