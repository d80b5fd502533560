package sim

import (
	"math/bits"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// TestCopyMigrationOrders runs the three steps of a copy migration on two nodes, in each of their 20 orders.
func TestCopyMigrationOrders(t *testing.T) {
	t.Parallel()
	const deleteAll = "DELETE FROM t;"
	for _, test := range []struct {
		name, deletion string
		// filters end each node's copy, and cleanups precede its drop.
		filters, cleanups [2]string
		expectedKeys      string
	}{
		{name: "deleted row", deletion: "DELETE FROM t WHERE id = 1", expectedKeys: "2"},
		{name: "deleted row, both move", deletion: "DELETE FROM t WHERE id = 1", cleanups: [2]string{deleteAll, deleteAll}, expectedKeys: "2"},
		{name: "both move", cleanups: [2]string{deleteAll, deleteAll}, expectedKeys: "1,2"},
		{name: "one moves", cleanups: [2]string{"TRUNCATE t;"}, expectedKeys: "1,2"},
		{name: "each moves a part", filters: [2]string{"WHERE id = 1", "WHERE id = 2"}, cleanups: [2]string{deleteAll, deleteAll}, expectedKeys: "1,2"},
		{name: "one has nothing to move", filters: [2]string{"WHERE id = 3"}, cleanups: [2]string{deleteAll, deleteAll}, expectedKeys: "1,2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			// Bit i of order is the node of step i.
			for order := range uint(1 << 6) {
				if bits.OnesCount(order) != 3 {
					continue
				}
				s := newScenario(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{{Key: "nodes", Vals: []string{"clinic", "laptop"}}}})
				runStep := func(n *node, script string) {
					s.now += time.Second
					s.runSQL(n, script)
					n.checkState()
				}
				runStep(s.nodes[0], "CREATE TABLE t (id INT PRIMARY KEY, body TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b')")
				syncNodes(s.nodes)
				runStep(s.nodes[0], test.deletion)
				var stepCounts [2]int
				for step := range 6 {
					index := order >> step & 1
					steps := []string{"CREATE TABLE n LIKE t", "INSERT INTO n SELECT * FROM t " + test.filters[index], test.cleanups[index] + "DROP TABLE t"}
					runStep(s.nodes[index], steps[stepCounts[index]])
					stepCounts[index]++
				}
				syncNodes(s.nodes)
				for _, n := range s.nodes {
					runStep(n, "SELECT GROUP_CONCAT(id ORDER BY id) FROM n")
				}
				require.Equal(t, []string{test.expectedKeys, test.expectedKeys}, strings.Fields(s.output.String()), "order=%06b", order)
			}
		})
	}
}
