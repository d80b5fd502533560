package engine

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
)

func TestEngineWithoutForeignKeysOmitsInvalidOnes(t *testing.T) {
	const addInvalidKey = "ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES missing (id)"
	root := newTestNode(t).root
	root.execute(`CREATE TABLE parent (id INT PRIMARY KEY);
		CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (id) REFERENCES missing (id), FOREIGN KEY (parent_id) REFERENCES parent (id)) ENGINE=MyISAM;
		ALTER TABLE child ADD engine INT, COMMENT 'visits', CHARACTER SET latin1;
		ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent (missing)`)
	root.requireRows(addInvalidKey+"; SHOW WARNINGS",
		"Warning 1105 the foreign key is omitted, because missing (id) does not exist and the ENGINE of table child has no foreign keys in MySQL")
	root.execute("INSERT INTO child (id) VALUES (1)")
	root.requireError("INSERT INTO child (id, parent_id) VALUES (2, 7)", mysql.ErNoReferencedRow2)
	root.requireError("ALTER TABLE child ENGINE = InnoDB; "+addInvalidKey, mysql.ERNoSuchTable)
	root.execute("ALTER TABLE child DROP engine, ENGINE Aria; " + addInvalidKey)
}

func TestConcurrentCreationsWithDifferentEnginesDoNotConflict(t *testing.T) {
	node := newTestNode(t)
	peer := node.newPeer()
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY) ENGINE=MyISAM; INSERT INTO t VALUES (1)")
	peer.root.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (2)")
	node.syncWith(peer)
	node.root.requireRows("SELECT COUNT(*), (SELECT COUNT(*) FROM mesh_conflicts) FROM t", "2 0")
}
