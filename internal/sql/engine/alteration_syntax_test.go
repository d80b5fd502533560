package engine

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestAlterTableIfExists(t *testing.T) {
	root := newTestNode(t).root
	root.requireRows("ALTER TABLE IF EXISTS t ADD n INT; SHOW WARNINGS", "Warning 1146 table not found: t")
	root.requireRows(`CREATE TABLE t (id INT PRIMARY KEY); ALTER TABLE IF EXISTS t ENGINE = InnoDB;
		ALTER TABLE IF EXISTS main.t ADD COLUMN IF NOT EXISTS n INT DEFAULT (id + 1), ADD CHECK (n > 0), RENAME TO u;
		INSERT INTO u (id) VALUES (1); SELECT * FROM u`, "1 2")
	root.requireError("ALTER TABLE IF EXISTS u ADD FOREIGN KEY (n) REFERENCES t (id)", mysql.ERNoSuchTable)
}

func TestAlterViewKeepsSecurity(t *testing.T) {
	node := newTestNode(t)
	root := node.root
	root.requireError("ALTER VIEW v AS SELECT 1", mysql.ERNoSuchTable)
	root.requireRows(`CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (7); CREATE SQL SECURITY INVOKER VIEW v AS SELECT 1;
		ALTER ALGORITHM = MERGE VIEW v (number) AS SELECT * FROM t; SELECT number FROM v`, "7")
	require.Contains(t, root.execute("SHOW CREATE VIEW v")[0], "SQL SECURITY INVOKER")
	root.execute(`ALTER SQL SECURITY DEFINER VIEW v AS SELECT id FROM t;
		CREATE USER nurse; GRANT CREATE VIEW, DROP ON main.* TO nurse; GRANT SELECT ON main.v TO nurse`)
	nurse := node.openSession("nurse", "main")
	nurse.requireRows("SELECT * FROM v", "7")
	nurse.execute("ALTER VIEW v AS SELECT 2") // without SUPER, it cannot keep root as the definer
	require.Contains(t, root.execute("ALTER VIEW v AS SELECT 3; SHOW CREATE VIEW v")[0], "nurse")
}

func TestShowIndexListsImplicitIndexes(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE p (id INT PRIMARY KEY);
		CREATE TABLE c (a INT, b INT, n INT, KEY declared (n), CONSTRAINT named FOREIGN KEY (a) REFERENCES p (id),
			FOREIGN KEY (a) REFERENCES p (id), FOREIGN KEY (b) REFERENCES p (id), FOREIGN KEY (n) REFERENCES p (id))`)
	require.Len(t, root.execute("SHOW KEYS FROM c"), 3)
	require.Len(t, root.execute("SHOW INDEX FROM c WHERE CONCAT(Key_name, ' ', Column_name) IN ('named a', 'b b', 'declared n')"), 3)
	require.Len(t, root.execute("ALTER TABLE c ADD KEY wider (b, n); SHOW INDEX FROM c WHERE Column_name = 'b'"), 1)
}

func TestNodesDropAnImplicitIndexConcurrently(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, parent INT, CONSTRAINT to_parent FOREIGN KEY (parent) REFERENCES t (id))")
	peer := node.newPeer()
	node.syncWith(peer)
	for _, migrated := range []*testNode{node, peer} {
		migrated.root.execute("ALTER TABLE t DROP FOREIGN KEY to_parent; DROP INDEX to_parent ON t")
	}
	node.syncWith(peer)
	node.root.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "0")
	node.root.requireError("DROP INDEX to_parent ON t", 1091)
	node.root.execute("ALTER TABLE t ADD CONSTRAINT to_parent FOREIGN KEY (parent) REFERENCES t (id); ALTER TABLE t DROP FOREIGN KEY to_parent; DROP INDEX to_parent ON t")
}
