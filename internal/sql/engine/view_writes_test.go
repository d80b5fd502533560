package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const clinicView = `CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, clinic INT, n INT); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0);
	CREATE VIEW own AS SELECT * FROM t WHERE clinic = 1 WITH CHECK OPTION`

func TestViewLimitsAccountToItsRows(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(clinicView + `; CREATE SQL SECURITY INVOKER VIEW invoked AS SELECT * FROM t; CREATE USER ada IDENTIFIED BY 'a'; CREATE USER bo IDENTIFIED BY 'b';
		GRANT UPDATE, INSERT ON own TO ada; GRANT ALL ON invoked TO ada; GRANT SELECT, CREATE VIEW ON main.* TO bo; GRANT ALL ON main.copied TO bo`)
	ada, bo := node.openSession("ada", "main"), node.openSession("bo", "main")
	ada.requireRows("UPDATE own SET n = 5; INSERT INTO own (clinic) VALUES (1); SELECT LAST_INSERT_ID()", "3")
	ada.requireError("UPDATE own SET clinic = 2", 1369)
	for _, denied := range []string{
		"UPDATE t SET n = 1", "UPDATE own SET n = n + 1", "UPDATE own SET n = 1 WHERE id = 1", "DELETE FROM own", "REPLACE INTO own VALUES (2, 1, 0)",
		"UPDATE invoked SET n = 1", "INSERT INTO invoked () VALUES ()",
	} {
		ada.requireError(denied, 1142)
	}
	bo.execute("CREATE VIEW copied AS SELECT * FROM own")
	for _, denied := range []string{"UPDATE copied SET n = 1", "DELETE FROM copied", "INSERT INTO copied (clinic) VALUES (1)"} {
		bo.requireError(denied, 1142)
	}
	node.root.requireRows("SELECT * FROM t", "1 1 5", "2 2 0", "3 1 NULL")
}

func TestRepeatedViewWriteFollowsNewDefinition(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(clinicView)
	prepared, err := node.connect(node.listen(), RootAccount, testPassword, "").Prepare("UPDATE own SET n = n + ? WHERE id > ?")
	require.NoError(t, err)
	for range 2 {
		for range 10 {
			node.root.execute("UPDATE own SET n = n + 1 WHERE id > 0")
			_, err := prepared.Exec(2, 0)
			require.NoError(t, err)
		}
		node.root.execute("CREATE OR REPLACE VIEW own AS SELECT * FROM t WHERE clinic = 2")
	}
	node.root.requireRows("SELECT n FROM t", "30", "30")
}

func TestViewWriteOnBranchMergesAndReverts(t *testing.T) {
	root := newTestNode(t).root
	root.requireRows(clinicView+"; CALL mesh_branch('trial'); UPDATE `main@trial`.own SET n = 1; SELECT n FROM t", "0", "0")
	root.requireError("UPDATE `main@trial`.own SET clinic = 2", 1369)
	root.requireRows("CALL mesh_merge('trial'); SELECT n FROM t", "1", "0")
	root.requireRows("DELETE FROM own; CALL mesh_revert(mesh_last_commit()); SELECT n FROM t", "1", "0")
}

func TestViewOfBranchCannotChangeTheNode(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE VIEW q AS SELECT * FROM main.t; CREATE VIEW nested AS SELECT * FROM q;" +
		"CREATE VIEW plain AS SELECT * FROM t; CALL mesh_branch('b'); USE `main@b`")
	const bothTables = "; SELECT id FROM main.t UNION ALL SELECT id FROM t"
	session.requireRows("UPDATE nested SET id = 2"+bothTables, "1", "2")
	session.requireRows("DELETE FROM q; INSERT INTO q VALUES (3)"+bothTables, "1", "3")
	session.requireRows("DELETE FROM plain"+bothTables, "1")
	session.requireError("CALL mesh_branch('c'); CREATE VIEW outside AS SELECT * FROM `main@c`.t; DELETE FROM outside", 1290)
}
