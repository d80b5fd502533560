// Package compatibility tests this build against data directories, protocol messages and bundles that earlier
// builds wrote. testdata/README.md describes them.
package compatibility

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/sql/engine"
)

// testNode is an open data directory that accepts peers on loopback.
type testNode struct {
	*node.Node
	t         *testing.T
	address   string
	closeOnce func() error
}

func startNode(t *testing.T, directory string, open func(node.Options) (*node.Node, error)) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	opened, err := open(node.Options{Directory: directory, SyncListener: listener, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	started := &testNode{opened, t, listener.Addr().String(), sync.OnceValue(opened.Close)}
	t.Cleanup(func() { require.NoError(t, started.closeOnce()) })
	return started
}

// copyDirectory copies a member's data directory. As in a checkout, the files do not keep their modes.
func copyDirectory(t *testing.T, fixtures, member string) string {
	directory := filepath.Join(t.TempDir(), member)
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixtures, member))))
	return directory
}

func openCopy(t *testing.T, fixtures, member string) *testNode {
	return startNode(t, copyDirectory(t, fixtures, member), node.Open)
}

// execute runs a script as root, and returns a line for each row of its results.
func (n *testNode) execute(script string) string {
	n.t.Helper()
	require.NoError(n.t, n.WaitUntilReady(n.t.Context()))
	session, err := n.Engine.NewSession(engine.RootAccount, node.DefaultDatabase)
	require.NoError(n.t, err)
	defer session.Close()
	var lines []string
	handler := engine.RowHandler{HandleRow: func(row []sqltypes.Value) error {
		texts := make([]string, len(row))
		for index, value := range row {
			if texts[index] = value.ToString(); value.IsNull() {
				texts[index] = "NULL"
			}
		}
		lines = append(lines, strings.Join(texts, " | "))
		return nil
	}}
	for statement, err := range engine.SplitScript(strings.NewReader(script)) {
		require.NoError(n.t, err)
		_, err = session.Execute(n.t.Context(), statement.Text, handler)
		require.NoError(n.t, err, statement.Text)
	}
	return strings.Join(lines, "\n")
}

func (n *testNode) syncWith(peer *testNode) {
	n.t.Helper()
	_, err := n.Network.Sync(n.t.Context(), peer.address, nil)
	require.NoError(n.t, err)
}

func (n *testNode) describeQueries(queries ...string) string {
	var text strings.Builder
	for _, query := range queries {
		fmt.Fprintf(&text, "> %s\n%s\n\n", query, n.execute(query))
	}
	return text.String()
}

func (n *testNode) requireVerified() {
	view := n.Store.AcquireView()
	defer view.Release()
	report, err := view.Verify(n.t.Context(), func(int64, int64) {})
	require.NoError(n.t, err)
	require.Empty(n.t, report.Problems)
}

// describeAsWritten is describeReplicatedState with the commit set digest of the format of fixtures. That of formats 1 to 3 covers the
// whole hash of every epoch.
func (n *testNode) describeAsWritten(fixtures string) string {
	if isEarlier, _ := filepath.Match(formats1To3Pattern, fixtures); !isEarlier {
		return n.describeReplicatedState()
	}
	view := n.Store.AcquireView()
	defer view.Release()
	var digest causal.Hash
	for _, record := range view.NewGraph().ListRecords() {
		digest = digest.Xor(record.Hash)
	}
	return strings.Replace(n.describeReplicatedState(), fmt.Sprintf("%x", view.GetCommitSet()), fmt.Sprintf("%x", digest), 1)
}

// describeReplicatedState verifies the store, and returns what nodes with equal commits have in common.
func (n *testNode) describeReplicatedState() string {
	n.requireVerified()
	view := n.Store.AcquireView()
	defer view.Release()
	text := fmt.Sprintf("%d commits, with the digest %x\n\n", view.GetCommitCount(), view.GetCommitSet()) + n.describeQueries(
		"SELECT * FROM patients ORDER BY id",
		"SELECT * FROM visits ORDER BY id",
		"SELECT id FROM patients WHERE email = 'SHARED@example.org' ORDER BY id",
		"SELECT name, small, large, amount, ratio, day, moment, duration, HEX(content), document, color, ST_AsText(location) FROM samples ORDER BY name",
		"SELECT COUNT(*), SUM(pulse), SUM(CRC32(CONCAT_WS(',', id, pulse, taken_at, remark))) FROM readings",
		"SELECT * FROM counters",
		"SELECT * FROM visit_counts ORDER BY patient_id",
		"SHOW GRANTS FOR nurse",
		"SELECT id, kind, table_name, row_key, column_name, detail FROM mesh_conflicts ORDER BY id",
	)
	if n.execute("SHOW TABLES LIKE 'stock'") != "" { // the fixtures of format 1 lack these tables
		text += n.describeQueries(
			"SELECT id, quantity, LENGTH(leaflet), CRC32(leaflet) FROM stock ORDER BY id",
			"SELECT * FROM wards ORDER BY id",
			"SELECT * FROM beds ORDER BY id",
		)
	}
	return text
}

// describeLocalState returns the log, history, tombstones and branch of the clinic.
func (n *testNode) describeLocalState() string {
	view := n.Store.AcquireView()
	defer view.Release()
	text := n.describeQueries(
		"SELECT id, node, author, time, kind, message, parents, row_count FROM mesh_commits",
		"SELECT * FROM `main@trial`.patients ORDER BY id",
	)
	for _, row := range [][2]string{{"patients", "1"}, {"patients", "8"}, {"counters", "1"}} {
		rowHistory, err := historytest.GetRowHistory(view, row[0], row[1])
		require.NoError(n.t, err)
		text += fmt.Sprintf("> history of %s %s\n", row[0], row[1])
		for _, event := range rowHistory.Events {
			columns, err := json.Marshal(event.Columns)
			require.NoError(n.t, err)
			text += fmt.Sprintf("%s %s %s\n", event.Commit.ID, event.Action, columns)
		}
		text += "\n"
	}
	return text
}
