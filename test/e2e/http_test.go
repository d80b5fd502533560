package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

// sendRequest makes a request without the Go client, and returns the status and the JSON object.
func (n testNode) sendRequest(token, method, path, body string) (status int, object map[string]any) {
	n.t.Helper()
	request, err := http.NewRequestWithContext(n.ctx, method, n.GetURL()+path, strings.NewReader(body))
	require.NoError(n.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	require.NoError(n.t, json.NewDecoder(response.Body).Decode(&object), "%s %s", method, path)
	if response.StatusCode >= http.StatusBadRequest {
		require.NotEmpty(n.t, object["error"].(map[string]any)["code"])
		require.NotEmpty(n.t, object["error"].(map[string]any)["message"])
	}
	return response.StatusCode, object
}

// requireResponse requires a status, and the named members in the response, which it returns.
func (n testNode) requireResponse(expectedStatus int, method, path, body string, members ...string) map[string]any {
	n.t.Helper()
	status, object := n.sendRequest(n.GetToken(), method, "/api/v1"+path, body)
	require.Equal(n.t, expectedStatus, status, "%s %s: %v", method, path, object)
	for _, member := range members {
		require.Contains(n.t, object, member)
	}
	return object
}

func requireAPIError(t *testing.T, expectedStatus int, err error) {
	t.Helper()
	var failure *api.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expectedStatus, failure.Status, failure.Message)
}

func TestHTTPContract(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	clinic.runSQL(patientSchema)
	laptop := nodes.joinNode("laptop", clinic).start()
	clinic.runSQL("DELETE FROM patients WHERE id = 2")
	laptop.runSQL("UPDATE patients SET phone = '555-0102' WHERE id = 2")

	laptop.requireResponse(200, "POST", "/sync", `{"peer": "`+clinic.SyncAddress+`"}`,
		"commits_sent", "commits_received", "bytes_sent", "bytes_received")
	status := laptop.requireResponse(200, "GET", "/status", "", "node", "commit_count", "commit_set", "tombstones",
		"bytes_sent", "bytes_received", "commits_received", "duplicate_commits_received")
	require.EqualValues(t, 1, status["open_conflicts"])
	digest := clinic.requireResponse(200, "GET", "/digest", "", "tables", "conflicts")
	require.Equal(t, status["commit_set"], digest["commit_set"])

	resolvePath := "/conflicts/" + laptop.runSQL("SELECT id FROM mesh_conflicts") + "/resolve"
	laptop.requireResponse(409, "POST", resolvePath, `{"action": "choose", "version": "1-1"}`)
	laptop.requireResponse(200, "POST", resolvePath, `{"action": "restore"}`, "commit")
	laptop.requireResponse(404, "POST", resolvePath, `{"action": "restore"}`)

	mistake := `{"commit": "` + laptop.commitSQL("UPDATE patients SET label = 'Mistake'") + `"`
	laptop.requireResponse(400, "POST", "/revert", mistake+`, "dryrun": true}`)
	require.EqualValues(t, 3, laptop.requireResponse(200, "POST", "/revert", mistake+`, "dry_run": true}`)["row_count"])
	laptop.requireResponse(200, "POST", "/revert", mistake+"}", "commit", "row_count", "conflict_count")
	laptop.requireResponse(409, "POST", "/revert", mistake+"}")

	require.Equal(t, "study", laptop.requireResponse(200, "POST", "/branches", `{"name": "study"}`)["name"])
	_, err := laptop.openSQL("main@study").Exec("DELETE FROM patients WHERE id = 3")
	require.NoError(t, err)
	laptop.requireResponse(200, "POST", "/branches/study/merge", "", "commit", "row_count", "conflict_count")
	laptop.requireResponse(404, "POST", "/branches/absent/merge", "{}")
	laptop.requireResponse(200, "POST", "/gc", `{"older_than": "30d"}`, "tombstones_collected", "commits_pruned")
}

func TestHTTPErrorsHaveOneShape(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.requireResponse(404, "GET", "/absent", "")
	clinic.requireResponse(405, "DELETE", "/status", "")
	clinic.requireResponse(405, "GET", "/sync", "")
	for _, body := range []string{"{", "[]", `{"older_than": 30}`, `{"older_than": "soon"}`, `{"older_than": "-1d"}`, "{} {}"} {
		clinic.requireResponse(400, "POST", "/gc", body)
	}
	clinic.requireResponse(400, "POST", "/revert", "")
	clinic.requireResponse(400, "POST", "/sync", "{}")
	clinic.requireResponse(400, "POST", "/branches", `{"name": "../outside"}`)
	clinic.requireResponse(400, "POST", "/conflicts/resolve", `{"action": "delete"}`)
	clinic.requireResponse(400, "POST", "/query", `{"sql": "SELEC 1"}`)
	clinic.requireResponse(400, "POST", "/query", `{"sql": "CREATE TABLE drafts (id INT PRIMARY KEY); BEGIN; INSERT INTO drafts VALUES (1)"}`)
	require.Equal(t, "0", clinic.runSQL("SELECT COUNT(*) FROM drafts"))
	clinic.requireResponse(413, "POST", "/query", `{"sql": "`+strings.Repeat(" ", 4<<20)+`"}`)
	clinic.requireResponse(502, "POST", "/sync", `{"peer": "`+clinic.addNode("stopped").SyncAddress+`"}`)
}

func TestNothingWorksWithoutCredentials(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	for _, token := range []string{"", "wrong", clinic.GetToken()[1:]} {
		for _, request := range []string{"GET /api/v1/status", "POST /api/v1/query", "GET /api/v1/absent", "GET /metrics", "GET /debug/pprof/", "POST /health"} {
			method, path, _ := strings.Cut(request, " ")
			status, _ := clinic.sendRequest(token, method, path, "")
			require.Equal(t, http.StatusUnauthorized, status, request)
		}
		status, _ := clinic.sendRequest("", "POST", "/api/v1/login", `{"account": "root", "password": "`+token+`"}`)
		require.Equal(t, http.StatusUnauthorized, status)

		config := clinic.GetSQLConfig("main")
		config.Passwd = token
		require.ErrorContains(t, pingSQL(clinic, config), "Access denied")
	}
	status, _ := clinic.sendRequest("", "GET", "/health", "")
	require.Equal(t, http.StatusOK, status)
}

func (n testNode) logIn(account, password string) *api.Client {
	n.t.Helper()
	var login api.Login
	require.NoError(n.t, n.GetClient().Call(n.ctx, "POST", "/login", api.LoginRequest{Account: account, Password: password}, &login))
	return api.NewClient(n.GetURL(), login.Token, http.DefaultTransport)
}

func TestLoginHasItsAccountsPrivileges(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	insertion := clinic.commitSQL(patientSchema)
	clinic.runSQL("CREATE USER pharmacy IDENTIFIED BY 'first'; GRANT SELECT, INSERT ON main.prescriptions TO pharmacy")
	client := clinic.logIn("pharmacy", "first")
	call := func(method, path string, request any) error {
		return client.Call(nodes.ctx, method, path, request, nil)
	}

	var list api.TableList
	require.NoError(t, client.Call(nodes.ctx, "GET", "/tables", nil, &list))
	require.Len(t, list.Tables, 1)
	require.NoError(t, call("POST", "/query", api.QueryRequest{SQL: "INSERT INTO prescriptions VALUES (1, 1, 'metformin')"}))
	require.Equal(t, "pharmacy", runJSON[api.CommitList](clinic, "log").Commits[0].Author)

	requireAPIError(t, 403, call("POST", "/query", api.QueryRequest{SQL: "SELECT * FROM patients"}))
	requireAPIError(t, 403, call("POST", "/export", api.ExportRequest{Table: "patients"}))
	_, err := client.ImportCSV(nodes.ctx, api.ImportRequest{Table: "patients"}, strings.NewReader("unknown\n"))
	requireAPIError(t, 403, err)
	for _, path := range []string{"/commits", "/commits/" + insertion, "/history?table=patients&row_key=1", "/conflicts"} {
		requireAPIError(t, 403, call("GET", path, nil))
	}
	for _, path := range []string{"/revert", "/branches", "/conflicts/resolve", "/gc", "/backup", "/invitations", "/sync", "/members/clinic/bundle"} {
		requireAPIError(t, 403, call("POST", path, nil))
	}

	clinic.runSQL("GRANT SELECT ON main.* TO pharmacy; CALL mesh_branch('study')")
	require.NoError(t, call("GET", "/commits/"+insertion, nil))
	requireAPIError(t, 403, call("GET", "/commits?branch=study", nil))
	requireAPIError(t, 403, call("GET", "/branches/study/diff", nil))
	requireAPIError(t, 403, call("POST", "/revert", api.RevertRequest{Commit: insertion}))
	clinic.runSQL("GRANT EXECUTE ON PROCEDURE main.mesh_revert TO pharmacy")
	require.NoError(t, call("POST", "/revert", api.RevertRequest{Commit: insertion}))
	clinic.runSQL("CREATE DATABASE payroll; CREATE TABLE payroll.salaries (id INT PRIMARY KEY)")
	requireAPIError(t, 403, call("GET", "/commits", nil))

	clinic.runSQL("ALTER USER pharmacy IDENTIFIED BY 'second'")
	requireAPIError(t, 401, call("GET", "/status", nil))
	client = clinic.logIn("root", clinic.GetToken())
	require.NoError(t, call("POST", "/gc", nil))
	require.NoError(t, call("POST", "/logout", nil))
	requireAPIError(t, 401, call("GET", "/status", nil))
}

func TestFailedLoginsAreLimited(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	status := http.StatusUnauthorized
	for attempt := 0; attempt < 1000 && status == http.StatusUnauthorized; attempt++ {
		status, _ = clinic.sendRequest("", "POST", "/api/v1/login", `{"account": "root", "password": "mistyped"}`)
	}
	require.Equal(t, http.StatusTooManyRequests, status)
	require.Equal(t, "clinic", clinic.getStatus().Node, "a token still works")
}

func TestQueryEndpointLimitsRows(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	var response api.QueryResult
	request := api.QueryRequest{SQL: patientSchema + "; SELECT id, phone FROM patients ORDER BY id", Limit: 2}
	require.NoError(t, clinic.GetClient().Call(clinic.ctx, "POST", "/query", request, &response))
	last := response.Results[3]
	require.Equal(t, []api.Row{{new("1"), new("555-0101")}, {new("2"), nil}}, last.Rows)
	require.True(t, last.IsTruncated)
	require.EqualValues(t, 3, last.RowCount)
}

func TestSessionAcceptsABodyOfKnownLength(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	var body strings.Builder
	for _, statement := range []string{"SET @a = 1 / 0", "SET @b = 2"} {
		require.NoError(t, json.NewEncoder(&body).Encode(map[string][]byte{"sql": []byte(statement)}))
	}
	response, err := clinic.GetClient().Send(clinic.ctx, http.MethodPost, api.Prefix+"/session", strings.NewReader(body.String()))
	require.NoError(t, err)
	defer response.Body.Close()
	events, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, `{"summary":{"row_count":0,"warnings":["Division by 0"]}}`+"\n"+`{"summary":{"row_count":0}}`+"\n", string(events))
}

// readText returns the body of a GET request.
func (n testNode) readText(path string) (string, error) {
	response, err := n.GetClient().Send(n.ctx, http.MethodGet, path, nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}
