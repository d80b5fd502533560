package e2e

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/test/harness"
)

func pingSQL(n testNode, config *mysql.Config) error {
	connector, err := mysql.NewConnector(config)
	require.NoError(n.t, err)
	connection, err := connector.Connect(n.ctx)
	if err != nil {
		return err
	}
	return connection.Close()
}

func TestKillUnderLoadLosesNoAcknowledgedEdit(t *testing.T) {
	const writerCount, killCount, editsPerRun = 8, 4, 300
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	clinic.runSQL("CREATE TABLE edits (id VARCHAR(20), part INT, PRIMARY KEY (id, part))")
	laptop := nodes.joinNode("laptop", clinic).start(clinic)

	var acknowledged []string
	for run := range killCount {
		pool, acknowledgements := clinic.openSQL("main"), make(chan string)
		var writers sync.WaitGroup
		for writer := range writerCount {
			writers.Go(func() {
				for sequence := 0; ; sequence++ {
					id := fmt.Sprintf("%d-%d-%d", run, writer, sequence)
					if _, err := pool.ExecContext(nodes.ctx, "INSERT INTO edits VALUES (?, 1), (?, 2)", id, id); err != nil {
						return
					}
					acknowledgements <- id
				}
			})
		}
		go func() { writers.Wait(); close(acknowledgements) }()
		editCount := 0
		for id := range acknowledgements {
			acknowledged = append(acknowledged, id)
			if editCount++; editCount == editsPerRun {
				require.NoError(t, clinic.Kill())
			}
		}
		require.GreaterOrEqual(t, editCount, editsPerRun, "the writers failed before the kill")
		// The laptop must not be able to return what the clinic's disk lost.
		require.NoError(t, laptop.Kill())
		clinic.start()
		require.Subset(t, strings.Split(clinic.runSQL("SELECT id FROM edits WHERE part = 1"), "; "), acknowledged)
		require.Empty(t, clinic.runSQL("SELECT id FROM edits GROUP BY id HAVING COUNT(*) <> 2"), "a commit is visible in part")
		laptop.start(clinic)
	}
	nodes.requireConverged(clinic, laptop)
	clinic.runCommand("verify")
}

func TestSignalShutsDownCleanlyDuringWork(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no SIGTERM")
	}
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema)
	transaction, err := clinic.openSQL("main").Begin()
	require.NoError(t, err)
	_, err = transaction.Exec("DELETE FROM patients WHERE id IN (1, 2)")
	require.NoError(t, err)
	session, err := clinic.GetClient().OpenSession(clinic.ctx, api.Target{})
	require.NoError(t, err)
	defer session.Close()
	for _, statement := range []string{"BEGIN", "DELETE FROM patients WHERE id = 3"} {
		_, err = session.Execute(statement, nil)
		require.NoError(t, err)
	}

	process, err := os.FindProcess(clinic.GetProcessID())
	require.NoError(t, err)
	require.NoError(t, process.Signal(syscall.SIGTERM))
	require.NoError(t, cluster.WaitUntil(clinic.ctx, func() error {
		if clinic.GetProcessID() != 0 {
			return fmt.Errorf("process %d is running", process.Pid)
		}
		return nil
	}))
	clinic.stop() // requires exit status 0
	require.Equal(t, "3", clinic.runSQL("SELECT COUNT(*) FROM patients"))
}

func TestConfigFileMetricsAndLogs(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	clinic.runSQL(patientSchema)
	_, err := clinic.readText("/debug/pprof/heap")
	requireAPIError(t, http.StatusNotFound, err)

	laptop := nodes.joinNode("laptop", clinic)
	laptop.requireFailure(`unknown key "peers"`, "serve", "--config", nodes.writeFile("typo.toml", `peers = []`))
	// The harness passes --sql-listen, which overrides the file.
	config := nodes.writeFile("meshdb.toml",
		fmt.Sprintf("peer = [%q]\njson = true\npprof = true\nlog-level = 'debug'\nsql-listen = 'invalid'\n", clinic.SyncAddress))
	require.NoError(t, laptop.Start(nodes.ctx, cluster.ServeOptions{Flags: []string{"--config", config}}))
	clinic.runSQL("INSERT INTO patients VALUES (4, 'Confidential', NULL)")
	nodes.requireConverged(clinic, laptop)

	metrics, err := laptop.readText("/metrics")
	require.NoError(t, err)
	require.Contains(t, metrics, "\nmeshdb_rows 4\n")
	metricsToken := strings.TrimSpace(laptop.runCommand("metrics-token"))
	for path, expected := range map[string]int{"/metrics": http.StatusOK, "/api/v1/status": http.StatusUnauthorized, "/debug/pprof/heap": http.StatusUnauthorized} {
		request, err := http.NewRequestWithContext(nodes.ctx, http.MethodGet, laptop.GetURL()+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+metricsToken)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, path)
	}
	_, err = laptop.readText("/debug/pprof/heap")
	require.NoError(t, err)

	for _, statement := range []string{"INSERT INTO patients VALUES ('Confidential', 'a', NULL)", "SELECT 'Confidential' FROM absent", "Confidential"} {
		_, err = laptop.openSQL("main").Exec(statement)
		require.Error(t, err)
		laptop.requireFailure("ERROR", "sql", statement)
	}
	laptop.stop()
	log, err := os.ReadFile(laptop.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "Confidential")
	require.NotContains(t, string(log), laptop.GetToken())
	for line := range strings.Lines(string(log)) {
		require.True(t, json.Valid([]byte(line)), "log line %q", line)
	}
}

func TestListenersBeyondLoopbackNeedTLS(t *testing.T) {
	clinic := newCluster(t).initNode("clinic")
	for _, flagName := range []string{"--sql-listen", "--http-listen"} {
		clinic.requireFailure("needs --tls-cert", "serve", "--sql-listen", clinic.SQLAddress, "--http-listen", clinic.HTTPAddress, flagName, ":0")
	}
}

func TestSQLAndHTTPOfferTLS(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic")
	flags, clientConfig := createCertificate(nodes)
	require.NoError(t, clinic.Launch(cluster.ServeOptions{Flags: flags}))
	client := api.NewClient("https://"+clinic.HTTPAddress, clinic.GetToken(), &http.Transport{TLSClientConfig: clientConfig})
	require.NoError(t, cluster.WaitUntil(nodes.ctx, func() error { return client.CheckHealth(nodes.ctx) }))

	require.Error(t, clinic.GetClient().CheckHealth(nodes.ctx), "plain HTTP")
	config := clinic.GetSQLConfig("main")
	config.TLS = clientConfig
	require.NoError(t, pingSQL(clinic, config))
	require.Equal(t, "1", clinic.runSQL("SELECT 1"), "commands reach the node although its certificate names another host")
}

// createCertificate returns the serve flags of a self-signed certificate, and a configuration that trusts it.
func createCertificate(nodes *testCluster) ([]string, *tls.Config) {
	certificate := harness.CreateCertificate(nodes.t, "clinic.example")
	return certificate.ServeFlags, certificate.ClientConfig
}

func TestPausedPeerDelaysNoWrite(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot pause a process")
	}
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	laptop := nodes.joinNode("laptop", clinic).start(clinic)
	nodes.requireConverged(clinic, laptop)
	require.NoError(t, laptop.Pause())
	clinic.runSQL(patientSchema)
	require.NoError(t, laptop.Resume())
	nodes.requireConverged(clinic, laptop)
	require.NoError(t, laptop.Restart(nodes.ctx))
	require.Equal(t, "3", laptop.runSQL("SELECT COUNT(*) FROM patients"))
}
