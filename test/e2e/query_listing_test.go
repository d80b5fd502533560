package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

const conflictQuery = "SELECT id, detail FROM mesh_conflicts ORDER BY row_key->>'$[0]'"

// startWithUnlistedVersions returns a node with two conflicts, each of which has gained a version since listConflicts ran.
func startWithUnlistedVersions(t *testing.T, listConflicts func(testNode)) (_ testNode, firstID, secondID string) {
	group := startDisconnectedNodes(t, patientSchema, "north", "south", "laptop")
	north := group[0]
	for _, member := range group {
		member.runSQL("UPDATE patients SET phone = CONCAT('" + member.Name + "', id) WHERE id < 3")
	}
	group[:2].syncAll()
	firstID, secondID = north.findConflict("row_key = JSON_ARRAY(1)"), north.findConflict("row_key = JSON_ARRAY(2)")
	listConflicts(north)
	group.syncAll()
	return north, firstID, secondID
}

func TestAListingCountsOnlyIfItsResponseIsSent(t *testing.T) {
	north, firstID, secondID := startWithUnlistedVersions(t, func(testNode) {})
	sendQuery := func(expectedStatus int, statement string, limit int) {
		t.Helper()
		north.requireResponse(expectedStatus, "POST", "/query", fmt.Sprintf(`{"sql": %q, "limit": %d}`, statement, limit))
	}
	for _, definition := range []string{
		"PROCEDURE list_conflicts() " + conflictQuery,
		"PROCEDURE list_nested() BEGIN CALL list_conflicts(); SET @done = 1; END",
		"PROCEDURE list_and_fail() BEGIN " + conflictQuery + "; SIGNAL SQLSTATE '45000'; END",
		"FUNCTION get_one() RETURNS INT BEGIN DECLARE one INT; SELECT 1 INTO one; RETURN one; END",
	} {
		sendQuery(200, "DELIMITER //\nCREATE "+definition+"//", 0)
	}
	for _, statement := range []string{
		conflictQuery + "; SELECT absent_column",
		conflictQuery + "; BEGIN; UPDATE patients SET name = 'x' WHERE id = 3",
		conflictQuery + "; CALL mesh_resolve('" + firstID + "', 'keep')",
		"CALL list_conflicts(); SELECT absent_column",
		"CALL list_and_fail()",
	} {
		sendQuery(400, statement, 0)
		north.requireResponse(409, "POST", "/conflicts/"+firstID+"/resolve", `{"action": "keep"}`)
	}

	// The response exceeds the socket buffers, and the client closes the connection after its header.
	body := `{"sql": "SELECT id, detail, REPEAT('x', 16000000) FROM mesh_conflicts"}`
	request, err := http.NewRequestWithContext(t.Context(), "POST", north.GetURL()+"/api/v1/query", strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+north.GetToken())
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.Equal(t, 200, response.StatusCode)
	require.NoError(t, response.Body.Close())
	north.requireResponse(409, "POST", "/conflicts/"+firstID+"/resolve", `{"action": "keep"}`)

	sendQuery(200, "CALL list_conflicts()", 1)
	sendQuery(200, "CALL list_nested()", 1)
	north.requireResponse(200, "POST", "/conflicts/"+firstID+"/resolve", `{"action": "keep"}`)
	north.requireResponse(409, "POST", "/conflicts/"+secondID+"/resolve", `{"action": "keep"}`)
	sendQuery(200, "SELECT get_one(), id, REPEAT('x', 9000) FROM mesh_conflicts", 0)
	north.requireResponse(200, "POST", "/conflicts/"+secondID+"/resolve", `{"action": "keep"}`)
}

func TestQueriesOfALoginUseItsOwnListings(t *testing.T) {
	var login *api.Client
	sendQuery := func(client *api.Client, statement string) error {
		return client.Call(t.Context(), "POST", "/query", api.QueryRequest{SQL: statement}, new(api.QueryResult))
	}
	north, firstID, _ := startWithUnlistedVersions(t, func(north testNode) {
		north.runSQL("CREATE USER nurse IDENTIFIED BY 'secret'; GRANT ALL ON *.* TO nurse")
		login = north.logIn("nurse", "secret")
		require.NoError(t, sendQuery(login, conflictQuery))
	})
	require.NoError(t, sendQuery(north.logIn("nurse", "secret"), conflictQuery))
	resolution := "CALL mesh_resolve('" + firstID + "', 'keep')"
	require.ErrorContains(t, sendQuery(login, resolution), "has changed since it was listed")
	require.NoError(t, sendQuery(login, conflictQuery))
	require.NoError(t, sendQuery(login, resolution))
}

func TestATruncatedQueryListsOnlyTheConflictsThatItReturns(t *testing.T) {
	north, firstID, secondID := startWithUnlistedVersions(t, func(testNode) {})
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
