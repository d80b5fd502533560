package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
)

const (
	stockSetup    = "CREATE TABLE stock (id INT PRIMARY KEY, amount INT, note INT); INSERT INTO stock (id) VALUES (1), (2), (3); CREATE TABLE log (id INT)"
	listFirstPage = "SELECT * FROM mesh_conflicts LIMIT 1"
)

func TestBulkResolutionRefusesALaterVersionOfAnUnshownConflict(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, first, later, action string
		isOfThirdNode              bool
	}{
		{"third value", "UPDATE stock SET amount = 1", "amount", "keep", true},
		{"replaced value", "UPDATE stock SET amount = 1", "amount", "keep", false},
		{"edit of a deleted row", "DELETE FROM stock", "note", "keep", true},
		{"edit of a row to delete", "UPDATE stock SET amount = 1", "note", "delete", true},
	} {
		for _, firstListing := range []string{listFirstPage, "SELECT * FROM mesh_conflicts", "CALL mesh_resolve_all('keep', '--dry-run')"} {
			t.Run(test.name+" after "+firstListing, func(t *testing.T) {
				node := newTestNode(t)
				node.root.execute(stockSetup)
				peer, writer := node.newPeer(), startEngine(t, storetest.NewNode(t, "tablet"))
				if node.syncWith(writer); !test.isOfThirdNode {
					writer = peer
				}
				node.root.execute(test.first)
				peer.root.execute("UPDATE stock SET amount = 2")
				node.syncWith(peer)
				node.root.execute(firstListing)
				writer.root.execute("UPDATE main.stock SET " + test.later + " = 777 WHERE id = 3")
				node.syncWith(writer)
				call := "CALL mesh_resolve_all('" + test.action + "'"
				for range 40 { // more than the records that a node keeps
					node.root.requireStaleListing(call + ")")
					node.root.execute("INSERT INTO log VALUES (1);" + listFirstPage)
					_, err := node.root.run(call + ", '--dry-run')")
					require.ErrorContains(t, err, "arrived later for stock [3]")
				}
				node.root.execute(call + ", '--skip-changed')")
				node.root.requireRows("SELECT row_key FROM mesh_conflicts", "[3]")
				node.root.execute(listFirstPage + ";" + call + ")")
				node.root.requireRows(listConflicts)
			})
		}
	}
}

func TestBulkResolutionAcceptsNewConflictsOnceTheyAreCounted(t *testing.T) {
	node, peer := mergeScripts(t, stockSetup, "UPDATE stock SET amount = 1 WHERE id = 1", "UPDATE stock SET amount = 2 WHERE id = 1")
	for amount := range 2 {
		node.root.execute(fmt.Sprint("UPDATE stock SET amount = 1", amount, " WHERE id > 1;", listFirstPage))
		peer.root.execute(fmt.Sprint("UPDATE stock SET amount = 2", amount, " WHERE id > 1"))
	}
	node.syncWith(peer)
	node.root.requireStaleListing("CALL mesh_resolve_all('keep')")
	node.root.requireStaleListing("CALL mesh_resolve_all('keep', '--table=log', '--dry-run'); CALL mesh_resolve_all('keep')")
	node.root.execute("CALL mesh_resolve_all('keep', '--dry-run'); CALL mesh_resolve_all('keep')")
	node.root.requireRows(listConflicts)
}

func TestBulkResolutionRefusesAReplacedVersionWithoutItsHistory(t *testing.T) {
	t.Parallel()
	const setAmounts, replaceAmount = "UPDATE stock SET amount = 2", "UPDATE stock SET amount = 777 WHERE id = 3"
	for _, test := range []struct{ kind, setup, first, second, later string }{
		{"update", "", "UPDATE stock SET amount = 1", setAmounts, replaceAmount},
		{"delete", "", "DELETE FROM stock", setAmounts, replaceAmount},
		{"schema", "", "ALTER TABLE stock DROP amount", setAmounts, replaceAmount},
		{
			"foreign_key", "; CREATE TABLE item (id INT PRIMARY KEY, stock INT, FOREIGN KEY (stock) REFERENCES stock (id))",
			"DELETE FROM stock", "INSERT INTO item VALUES (1, 1), (2, 1), (3, 1)", "UPDATE item SET stock = 2 WHERE id = 3",
		},
	} {
		for _, fault := range []string{"none", "gc", "state sync", "removed count"} {
			t.Run(test.kind+" with "+fault, func(t *testing.T) {
				node := newTestNode(t)
				node.root.execute(stockSetup + test.setup + "; CREATE TABLE other (id INT PRIMARY KEY, amount INT)")
				peer := node.newPeer()
				node.root.execute(listFirstPage + ";" + test.first)
				peer.root.execute(test.second)
				node.node.Pull(peer.node)
				node.root.execute(listFirstPage)
				if peer.root.execute(test.later); fault == "state sync" {
					peer.node.CollectAll()
					node.node.PullSnapshot(peer.node)
				}
				if node.node.Pull(peer.node); fault == "gc" {
					node.node.CollectAll()
				}
				for id := 0; id < 20 && fault == "removed count"; id++ {
					node.root.execute(fmt.Sprint("INSERT INTO other VALUES (", id, ", 1)"))
					peer.root.execute(fmt.Sprint("INSERT INTO other VALUES (", id, ", 2)"))
					node.node.Pull(peer.node)
					node.root.execute(listFirstPage)
				}
				call := "CALL mesh_resolve_all('keep', '--table=stock'"
				if test.kind == "foreign_key" {
					call = "CALL mesh_resolve_all('delete', '--table=item'"
				}
				node.root.requireStaleListing(listFirstPage + ";" + call + ")")
				node.root.execute(call + ", '--skip-changed', '--dry-run');" + call + ", '--skip-changed')")
				expectedKeys := []string{"[3]"}
				if test.kind == "schema" && fault == "removed count" { // inferSeen cannot tell that row 2 is unchanged
					expectedKeys = []string{"[2]", "[3]"}
				}
				node.root.requireRows("SELECT row_key FROM mesh_conflicts WHERE table_name <> 'other'", expectedKeys...)
			})
		}
	}
}

func TestBulkResolutionAcceptsCollectedConflictsAfterACompleteListing(t *testing.T) {
	node, peer := mergeScripts(t, stockSetup, "UPDATE stock SET amount = 1 WHERE id = 1", "UPDATE stock SET amount = 2 WHERE id = 1")
	node.root.execute("SELECT * FROM mesh_conflicts; UPDATE stock SET amount = 1 WHERE id > 1")
	peer.root.execute("UPDATE stock SET amount = 2 WHERE id > 1")
	node.syncWith(peer)
	node.node.CollectAll()
	node.root.execute(listFirstPage + "; CALL mesh_resolve_all('keep')")
	node.root.requireRows(listConflicts)
}
