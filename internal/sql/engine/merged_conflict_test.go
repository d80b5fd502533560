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
