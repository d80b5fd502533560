package engine

import (
	"fmt"
	"strings"
	"testing"

	"meshdb/internal/storage/store/storetest"
)

func TestChildOfManyEqualInsertsReplicates(t *testing.T) {
	const keyCount, laptopCount = 15, 70 // a write has 1,050 marks
	var columns, foreignKeys, codes []string
	for index := range keyCount {
		columns, codes = append(columns, fmt.Sprint("code_", index)), append(codes, fmt.Sprint(index))
		foreignKeys = append(foreignKeys, fmt.Sprintf("FOREIGN KEY (code_%d) REFERENCES codes (id)", index))
	}
	node, names := newTestNode(t), strings.Join(columns, ", ")
	definition := fmt.Sprintf("%s INT, %s", strings.Join(columns, " INT, "), strings.Join(foreignKeys, ", "))
	node.root.execute(fmt.Sprintf(`CREATE TABLE codes (id INT PRIMARY KEY); CREATE TABLE keyed (%[1]s, PRIMARY KEY (%[2]s));
		CREATE TABLE indexed (id INT PRIMARY KEY, %[1]s, KEY (%[2]s))`, definition, names))
	node.root.execute("INSERT INTO codes VALUES (" + strings.Join(codes, "), (") + "); DELETE FROM codes")
	empty, peer := node.newPeer(), node.newPeer()
	for index := range laptopCount {
		laptop := storetest.NewNode(t, fmt.Sprint("laptop-", index))
		laptop.Pull(empty.node)
		laptop.Write(func(writer *storetest.Writer) {
			for code := range keyCount {
				writer.Insert("codes", code)
			}
		})
		node.node.Pull(laptop)
	}
	node.root.execute(fmt.Sprintf("INSERT INTO keyed VALUES (%[1]s); INSERT INTO indexed VALUES (1, %[1]s)", strings.Join(codes, ", ")))
	node.syncWith(peer)
	storetest.RequireConverged(node.node, peer.node)
	peer.root.requireRows("SELECT (SELECT COUNT(*) FROM keyed) + (SELECT COUNT(*) FROM indexed), COUNT(*) FROM mesh_conflicts", "2 0")
}
