package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

func TestEndpointsRefuseInputsThatTheyDoNotTake(t *testing.T) {
	clinic, _ := startDisconnectedPair(t, patientSchema)
	change := clinic.commitSQL("CALL mesh_branch('trial'); UPDATE patients SET phone = '1' WHERE id = 1")
	before := clinic.getDigest()
	for path, body := range map[string]string{
		"/query?branch=trial":          `{"sql": "DELETE FROM patients"}`,
		"/revert?dry_run=true":         `{"commit": "` + change + `"}`,
		"/import?table=patients&brnch": "id\n9\n",
		"/members/laptop/revoke":       `{"dry_run": true}`,
		"/branches/trial/refresh":      `{"dry_run": true}`,
		"/query":                       "{\"sql\": \"UPDATE patients SET phone = 'Bj\xf8rn'\"}",
		"/query?":                      `{"sql": "UPDATE patients SET phone = '\ud800'"}`,
	} {
		clinic.requireResponse(http.StatusBadRequest, "POST", path, body)
	}
	response, err := clinic.GetClient().Send(clinic.ctx, http.MethodPost, api.Prefix+"/session", strings.NewReader(`{"statement": "eA=="}`))
	require.NoError(t, err)
	defer response.Body.Close()
	events, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(events), "unknown field")
	require.Equal(t, before, clinic.getDigest())
}

func TestQueryErrorNamesWhatItsFirstCallCommitted(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE t (id INT PRIMARY KEY);\nDELIMITER //\nCREATE PROCEDURE twice() BEGIN INSERT INTO t VALUES (1); INSERT INTO t VALUES (1); END//")
	failure := clinic.requireResponse(http.StatusBadRequest, "POST", "/query", `{"sql": "CALL twice()"}`)
	require.Contains(t, fmt.Sprint(failure), "stays in effect")
}

func TestCommandsIgnoreGlobalAutocommitAndSelectLimit(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE t (id INT PRIMARY KEY); SET GLOBAL autocommit = 0; SET GLOBAL sql_select_limit = 1")
	clinic.runSQL("INSERT INTO t VALUES (1), (2)")
	require.Equal(t, "1; 2", clinic.runSQL("SELECT id FROM t"))
}

func TestFailedExportResetsAnHTTP10Connection(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t" + numberedRows + "SELECT a.n * 1000 + b.n FROM numbers a, numbers b")
	socket, err := net.Dial("tcp", clinic.HTTPAddress)
	require.NoError(t, err)
	defer socket.Close()
	const body = `{"sql": "SELECT REPEAT('x', 99), IF(id < 120000, 0, 9223372036854775807) + id FROM t ORDER BY id"}`
	_, err = fmt.Fprintf(socket, "POST /api/v1/export HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", clinic.GetToken(), len(body), body)
	require.NoError(t, err)
	_, err = io.ReadAll(socket)
	require.ErrorContains(t, err, "connection reset")
}

func TestSessionFailsIfItsConnectionEndsBeforeTheResponse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			_, _ = socket.Read(make([]byte, 1))
			socket.Close()
		}
	}()
	_, err = api.NewClient("http://"+listener.Addr().String(), "token", &http.Transport{}).OpenSession(t.Context(), api.Target{})
	require.Error(t, err)
}
