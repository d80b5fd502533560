package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestsStayWithinTheirTarget(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0); CREATE DATABASE lab;" +
		"CREATE USER ada IDENTIFIED BY 'first'; GRANT SELECT ON `main@study`.* TO ada;\n" +
		"DELIMITER //\nCREATE FUNCTION take() RETURNS INT BEGIN UPDATE t SET n = n + 1; RETURN 1; END//\nCALL mesh_branch('study')//")
	for _, script := range []string{"CREATE DATABASE IF NOT EXISTS main; USE main; DROP TABLE t", "DROP DATABASE lab", "UPDATE main.t SET n = 1"} {
		clinic.requireFailure("1290", "sql", "--branch", "study", script)
		clinic.requireResponse(400, "POST", "/query", `{"branch": "study", "sql": "`+script+`"}`)
	}
	clinic.requireResponse(409, "POST", "/query", `{"read_only": true, "sql": "SELECT take()"}`)
	clinic.requireFailure("1792", "export", "--query", "SELECT take()")
	require.Equal(t, "0", clinic.runSQL("USE lab; SELECT n FROM main.t"))
	require.Equal(t, "1", clinic.runSQL("SELECT take(); SELECT n FROM t", "--branch", "study"))

	ada := clinic.logIn("ada", "first")
	for _, path := range strings.Fields("/digest /scopes") {
		requireAPIError(t, 403, ada.Call(clinic.ctx, "GET", path+"?branch=study", nil, nil))
	}
	require.NoError(t, ada.Call(clinic.ctx, "GET", "/commits?branch=study", nil, nil))
}
