package engine

import "testing"

func TestMergedComputedVersionIsMarkedAsShown(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE doses (id INT PRIMARY KEY, dose INT); INSERT INTO doses VALUES (1, 10)")
	peer := node.newPeer()
	node.root.execute("CALL mesh_branch('study'); UPDATE `main@study`.doses SET dose = dose * 2; CALL mesh_merge('study')")
	peer.root.execute("CALL mesh_branch('study'); UPDATE `main@study`.doses SET dose = dose * 3; CALL mesh_merge('study')")
	node.syncWith(peer)
	node.root.requireRows("SELECT detail->'$.versions[*].shown' FROM mesh_conflicts", "[true, false]")
}

func TestNumberIsComputedWhetherOrNotItWasRead(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE stock (id INT PRIMARY KEY, n INT, unread INT); INSERT INTO stock VALUES (1, 10, 10), (2, 10, 10)")
	peer := node.newPeer()
	for _, pooled := range []*testNode{node, peer} {
		pooled.openSession(RootAccount, "main").requireRows("SELECT n FROM stock WHERE id = 1", "10")
		pooled.root.execute("UPDATE stock SET n = 9, unread = 9 WHERE id = 1; UPDATE stock SET n = 5 WHERE unread = 10")
	}
	node.syncWith(peer)
	node.root.requireRows("SELECT CONCAT(row_key, column_name) FROM mesh_conflicts ORDER BY 1", "[1]n", "[1]unread", "[2]n")
}
