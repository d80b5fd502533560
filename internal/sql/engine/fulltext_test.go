package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFulltextIndexReplicatesAndReverts(t *testing.T) {
	const search = "SELECT id FROM notes WHERE MATCH (body) AGAINST ('+STRASSE +is' IN BOOLEAN MODE)"
	clinic := newTestNode(t)
	clinic.root.execute("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	laptop := clinic.newPeer()
	laptop.root.execute("INSERT INTO notes VALUES (1, 'die Straße'), (2, 'Strassen')")
	clinic.root.execute("CALL mesh_branch('trial'); ALTER TABLE `main@trial`.notes ADD FULLTEXT words (body); CALL mesh_merge('trial')")
	clinic.syncWith(laptop)
	laptop.root.requireRows(search, "1")
	require.Contains(t, laptop.root.execute("SHOW CREATE TABLE notes")[0], "FULLTEXT KEY `words` (`body`)")
	clinic.root.requireError("DROP INDEX words ON notes; "+search, 1191)
	clinic.root.requireRows("CALL mesh_revert(mesh_last_commit()); "+search, "1")
	_, err := clinic.root.run("ALTER TABLE notes ADD FULLTEXT (id)")
	require.ErrorContains(t, err, "FULLTEXT")
}
