package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

func TestLoginStaysEndedWhenItsPasswordReturns(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	const password = " USER ada IDENTIFIED WITH mysql_native_password BY 'first'"
	clinic.runSQL("CREATE" + password)
	for _, script := range []string{"ALTER USER ada IDENTIFIED BY 'second'; ALTER" + password, "DROP USER ada; CREATE" + password} {
		client := clinic.logIn("ada", "first")
		require.NoError(t, client.Call(clinic.ctx, "GET", "/status", nil, nil))
		clinic.runSQL(script)
		requireAPIError(t, 401, client.Call(clinic.ctx, "GET", "/status", nil, nil))
	}
}

func TestSessionEndsWithItsLogin(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE t (id INT); CREATE USER ada IDENTIFIED BY 'first'; GRANT INSERT ON main.t TO ada")
	for _, endLogin := range []func(*api.Client){
		func(client *api.Client) { require.NoError(t, client.Call(clinic.ctx, "POST", "/logout", nil, nil)) },
		func(*api.Client) { clinic.runSQL("ALTER USER ada IDENTIFIED BY 'second'") },
	} {
		client := clinic.logIn("ada", "first")
		body, statements := io.Pipe()
		response, err := client.Send(clinic.ctx, http.MethodPost, api.Prefix+"/session", body)
		require.NoError(t, err)
		endLogin(client)
		require.NoError(t, json.NewEncoder(statements).Encode(map[string][]byte{"sql": []byte("INSERT INTO t VALUES (1)")}))
		require.NoError(t, statements.Close())
		events, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(events), "unauthorized")
		require.Empty(t, clinic.runSQL("SELECT * FROM t"))
	}
}

func TestSuperReadsNoHistory(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE USER ada IDENTIFIED BY 'first'; GRANT SUPER ON *.* TO ada")
	client := clinic.logIn("ada", "first")
	requireAPIError(t, 403, client.Call(clinic.ctx, "GET", "/commits", nil, nil))
	require.NoError(t, client.Call(clinic.ctx, "POST", "/gc", nil, nil))
}

func TestRevocationReachesMembersNamedWithDots(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	for _, name := range []string{".", "..", "a.b"} {
		clinic.requireFailure(`unknown member "`+name+`"`, "members", "revoke", name)
	}
}
