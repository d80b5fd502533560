// Package upgrade runs this build in one cluster with the binary of the previous release.
package upgrade

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/model/commit"
	"meshdb/test/harness"
)

// testTimeout ends a test that hangs. No result depends on it.
const testTimeout = 10 * time.Minute

// newBinary is the executable of this build.
var newBinary string

func TestMain(m *testing.M) { harness.RunWithBinary(m, &newBinary) }

// clinicSchema has patients 1 and 2 in the scope "east", and 3 and 4 in "west".
const clinicSchema = `
CREATE TABLE patients (id INT PRIMARY KEY, clinic INT NOT NULL, chart VARCHAR(20) UNIQUE, note VARCHAR(200), balance INT NOT NULL DEFAULT 0,
  status VARCHAR(20), CHECK (balance >= 0));
CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT NOT NULL, note VARCHAR(200), photo LONGBLOB,
  FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE);
CREATE TABLE drugs (id INT PRIMARY KEY, name VARCHAR(40));
CALL mesh_set_policy('visits', 'photo', 'lazy');
CALL mesh_set_policy('patients', 'balance', 'sum');
CALL mesh_set_policy('patients', 'status', 'latest');
INSERT INTO patients (id, clinic, chart) VALUES (1, 1, 'c1'), (2, 1, 'c2'), (3, 2, 'c3'), (4, 2, 'c4');
INSERT INTO visits (id, patient_id) VALUES (1, 1), (2, 2), (3, 3), (4, 4);
INSERT INTO drugs VALUES (1, 'aspirin');
CALL mesh_set_scope_root('patients', 'clinic');
CALL mesh_set_scope_table('drugs', 'shared');
CALL mesh_set_scope('east', '[1]');
CALL mesh_set_scope('west', '[2]')`

// fleet is a cluster whose methods fail the test on an error.
type fleet struct {
	t         *testing.T
	ctx       context.Context
	nodes     *cluster.Cluster
	oldBinary string
}

// member is a node of a fleet. Its commands work whether or not it is serving.
type member struct {
	*cluster.Node
	*fleet
}

// newFleet returns an empty fleet, and marks the test as parallel.
func newFleet(t *testing.T) *fleet {
	t.Parallel()
	oldBinary := harness.BuildRelease(t, commit.OldestClusterVersion)
	ctx, nodes := harness.NewCluster(t, newBinary, testTimeout)
	return &fleet{t, ctx, nodes, oldBinary}
}

func (f *fleet) addMember(name, binary string) member {
	added, err := f.nodes.AddNode(name)
	require.NoError(f.t, err)
	added.Binary = binary
	return member{added, f}
}

// createFounder returns the running first server of a cluster that binary has created, with clinicSchema.
func (f *fleet) createFounder(name, binary string) member {
	founder := f.addMember(name, binary)
	require.NoError(f.t, founder.Init(f.ctx))
	founder.startServer().runSQL(clinicSchema)
	return founder
}

// enrolMember returns a stopped member that the running administrator m has invited and given its data.
func (m member) enrolMember(name, binary string, inviteFlags ...string) member {
	m.t.Helper()
	joined := m.addMember(name, binary)
	require.NoError(m.t, joined.Enrol(m.ctx, m.Node, m.Node, inviteFlags...))
	return joined
}

func (m member) startServer() member {
	m.t.Helper()
	require.NoError(m.t, m.Start(m.ctx, cluster.ServeOptions{Advertise: true}))
	return m
}

func (m member) startLaptop(server member) member {
	m.t.Helper()
	require.NoError(m.t, m.Start(m.ctx, cluster.ServeOptions{Peers: []string{server.SyncAddress}}))
	return m
}

func (m member) stopProcess() {
	m.t.Helper()
	require.NoError(m.t, m.Stop(m.ctx))
}

// upgradeBinary gives the member this build, and restarts it if it was running.
func (m member) upgradeBinary() {
	m.t.Helper()
	wasRunning := m.GetProcessID() != 0
	m.stopProcess()
	if m.Binary = newBinary; wasRunning {
		require.NoError(m.t, m.Restart(m.ctx))
	}
}

func (m member) runCommand(arguments ...string) string {
	m.t.Helper()
	output, err := m.RunCommand(m.ctx, arguments...)
	require.NoError(m.t, err, m.Name)
	return output
}

func (m member) requireFailure(expectedText string, arguments ...string) {
	m.t.Helper()
	_, err := m.RunCommand(m.ctx, arguments...)
	require.ErrorContains(m.t, err, expectedText, m.Name)
}

func runJSON[Result any](m member, arguments ...string) (result Result) {
	m.t.Helper()
	require.NoError(m.t, json.Unmarshal([]byte(m.runCommand(append(arguments, "--json")...)), &result))
	return result
}

// runSQL runs a script, and returns the last statement's rows as "1 a; 2 b".
func (m member) runSQL(format string, arguments ...any) string {
	m.t.Helper()
	output := strings.TrimSpace(m.runCommand("sql", "--json", fmt.Sprintf(format, arguments...)))
	decoder := json.NewDecoder(strings.NewReader(output[strings.LastIndexByte(output, '\n')+1:]))
	decoder.UseNumber()
	var result struct{ Rows [][]any }
	require.NoError(m.t, decoder.Decode(&result))
	var rows []string
	for _, row := range result.Rows {
		rows = append(rows, strings.TrimSpace(fmt.Sprintln(row...)))
	}
	return strings.Join(rows, "; ")
}

func (m member) waitForRows(expected, query string) {
	m.t.Helper()
	require.NoError(m.t, cluster.WaitUntil(m.ctx, func() error {
		if actual := m.runSQL("%s", query); actual != expected {
			return fmt.Errorf("%s shows %q, expected %q", m.Name, actual, expected)
		}
		return nil
	}))
}

// insertPhoto adds a visit of patient 1 with a lazy value, and returns the value's SHA-256 in hexadecimal.
func (m member) insertPhoto(visitID int) string {
	m.t.Helper()
	const repeatCount = 4000
	text := rand.Text()
	m.runSQL("INSERT INTO visits (id, patient_id, photo) VALUES (%d, 1, REPEAT('%s', %d))", visitID, text, repeatCount)
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Repeat(text, repeatCount))))
}

func (m member) requirePhoto(visitID int, expectedHash string) {
	m.t.Helper()
	require.Equal(m.t, expectedHash, m.runSQL("SELECT SHA2(photo, 256) FROM visits WHERE id = %d", visitID), m.Name)
}

func (m member) syncWith(server member) {
	m.t.Helper()
	m.runCommand("sync", server.SyncAddress)
}

func (m member) sendBundle(recipient member) {
	m.t.Helper()
	path := filepath.Join(m.t.TempDir(), "bundle")
	m.runCommand("bundle", "write", recipient.Name, path)
	recipient.runCommand("bundle", "apply", path)
}

func (m member) getStatus() api.Status {
	m.t.Helper()
	return runJSON[api.Status](m, "status")
}

// requireDigestOf requires that m has the commits, tables and conflicts of the running server, or of its scope there, and is intact.
func (m member) requireDigestOf(server member) {
	m.t.Helper()
	actual, scopeName := runJSON[struct {
		api.Status
		Digest api.Digest
	}](m, "status", "--digest"), ""
	if actual.Scope != nil {
		scopeName = actual.Scope.Name
	}
	expected, err := server.GetClient().GetScopeDigest(m.ctx, scopeName)
	require.NoError(m.t, err)
	require.Equal(m.t, expected, actual.Digest, "digests of %s and %s", server.Name, m.Name)
	m.runCommand("verify")
}

func (m member) readLog() string {
	log, err := os.ReadFile(m.LogPath)
	require.NoError(m.t, err)
	return string(log)
}

// waitUntilConverged waits until the running full members have the same commits.
func (f *fleet) waitUntilConverged(members ...member) {
	f.t.Helper()
	var nodes []*cluster.Node
	for _, waiting := range members {
		nodes = append(nodes, waiting.Node)
	}
	require.NoError(f.t, cluster.WaitUntilConverged(f.ctx, nodes...))
}

// openSQL returns a pool of connections of an account to the running member.
func (m member) openSQL(user, password string) *sql.DB {
	config := m.GetSQLConfig("")
	config.User, config.Passwd = user, password
	connector, err := mysql.NewConnector(config)
	require.NoError(m.t, err)
	pool := sql.OpenDB(connector)
	m.t.Cleanup(func() { pool.Close() })
	return pool
}
