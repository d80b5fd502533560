package engine

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store/storetest"
)

func TestFounderCountsAsMySQLDoes(t *testing.T) {
	root := newTestNode(t).root
	for _, keyType := range []string{"INT", "INT UNSIGNED", "BIGINT"} {
		root.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id " + keyType + " AUTO_INCREMENT PRIMARY KEY)")
		root.requireRows("INSERT INTO t VALUES (NULL), (3), (NULL), (NULL), (100), (0); SELECT GROUP_CONCAT(id), LAST_INSERT_ID() FROM t", "1,3,4,5,100,101 1")
		root.assertInsertID("INSERT INTO t VALUES ()", 102)
		root.execute("UPDATE t SET id = 200 WHERE id = 1; ALTER TABLE t AUTO_INCREMENT = 7")
		root.assertInsertID("INSERT INTO t VALUES ()", 201)
		root.execute("ALTER TABLE t AUTO_INCREMENT = 500; INSERT INTO t VALUES (2000000000)")
		root.assertInsertID("INSERT INTO t VALUES ()", 500)
	}
	root.execute(`CREATE TABLE dumped (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 40;
		CREATE TABLE altered (id INT PRIMARY KEY); INSERT INTO altered VALUES (8); ALTER TABLE altered MODIFY id INT AUTO_INCREMENT`)
	root.assertInsertID("INSERT INTO dumped VALUES ()", 40)
	root.assertInsertID("INSERT INTO altered VALUES ()", 9)
}

func TestMemberGeneratesIntKeysFromItsClaim(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY); CREATE TABLE u LIKE t")
	peer := node.newPeer().root
	peer.execute("CALL mesh_branch('w')")
	first := insertAndGetID(t, peer, "INSERT INTO `main@w`.t VALUES (), ()")
	require.True(t, first >= autoincrement.FounderRangeEnd && first < 1<<31, first)
	peer.assertInsertID("INSERT INTO u VALUES ()", first)

	// Explicit values do not move the cursor, which skips the keys that the node has or had, also on a branch.
	peer.execute(fmt.Sprintf("INSERT INTO t VALUES (%d), (%d), (%d), (7); DELETE FROM t WHERE id = %[2]d", first+2, first+3, first+1000))
	peer.assertInsertID("INSERT INTO `main@w`.t VALUES ()", first+4)
	peer.assertInsertID("INSERT INTO t VALUES ()", first+5)
	peer.execute("CREATE TABLE copied LIKE t; INSERT INTO copied SELECT * FROM t")
	peer.assertInsertID("INSERT INTO copied VALUES ()", first+1001)

	claims := peer.execute("SELECT id FROM mesh_commits WHERE kind = 'membership'")
	require.Len(t, claims, 1)
	_, err := peer.run("CALL mesh_revert('" + claims[0] + "')")
	require.ErrorContains(t, err, "cannot be reverted")
}

func TestMaximumPlusOneIsNoGeneratedBigintKey(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY)")
	peer := node.newPeer()
	peer.root.execute("INSERT INTO t VALUES (), ()")
	node.syncWith(peer)
	node.root.execute("INSERT INTO t SELECT MAX(id) + 1 FROM t")
	peer.root.execute("INSERT INTO t VALUES ()")
	node.syncWith(peer)
	node.root.requireRows("SELECT COUNT(*) FROM t WHERE id >= 1 << 40 AND id < 1 << 53", "4")
}

func TestKeyThatDiskImageRepeatsConflictsAtEqualValues(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, dose INT)")
	var image *testNode
	// The epochs of a store depend on the name of its test.
	t.Run("image", func(t *testing.T) {
		image = startEngine(t, storetest.NewNode(t, founderName))
		node.syncWith(image)
		for _, session := range []testSession{node.root, image.root} {
			session.execute("USE main; INSERT INTO t (dose) VALUES (5)")
			require.NoError(t, session.load("t", "dose", "5"))
			session.execute("CALL mesh_branch('w'); INSERT INTO `main@w`.t (dose) VALUES (5); CALL mesh_merge('w'); INSERT INTO t VALUES (9, 5)")
		}
		node.syncWith(image)
		node.root.requireRows("SELECT kind, row_key FROM mesh_conflicts ORDER BY 2", "update [1]", "update [2]", "update [3]")
	})
}

func TestGeneratedKeyIsNeverClamped(t *testing.T) {
	for _, test := range []struct{ keyType, referenceType string }{
		{"BIGINT", "INT"}, {"BIGINT", "INT UNSIGNED"}, {"BIGINT", "DECIMAL(10)"}, {"BIGINT", "VARCHAR(10)"}, {"BIGINT", "BIT(32)"},
		{"INT", "MEDIUMINT"}, {"TINYINT", "TINYINT"},
	} {
		node := newTestNode(t)
		node.root.execute(fmt.Sprintf(`CREATE TABLE p (id %s AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 300;
			CREATE TABLE c (n INT PRIMARY KEY, p %[2]s); INSERT INTO c VALUES (1, NULL);
			CREATE TABLE defaulted (wide BIGINT, p %[2]s DEFAULT (wide));
			CREATE TABLE assigned (wide BIGINT, p %[2]s); CREATE TRIGGER assign BEFORE INSERT ON assigned FOR EACH ROW SET NEW.p = NEW.wide;
			CREATE TABLE copied (wide BIGINT); CREATE TRIGGER copy AFTER INSERT ON copied FOR EACH ROW INSERT IGNORE INTO c VALUES (2, NEW.wide);
			CREATE PROCEDURE link(parent %[2]s) INSERT IGNORE INTO c VALUES (2, parent)`, test.keyType, test.referenceType))
		session := node.root
		if test.keyType != "TINYINT" {
			session = node.newPeer().root
		}
		key := strconv.FormatUint(insertAndGetID(t, session, "INSERT INTO p VALUES ()"), 10)
		for _, statement := range []string{
			"INSERT IGNORE INTO c VALUES (2, $key)", "INSERT IGNORE INTO c VALUES (2, 1), (3, '$key')", "INSERT IGNORE INTO c VALUES (2, $key.0)",
			"INSERT IGNORE INTO c SET n = 2, p = LAST_INSERT_ID()", "INSERT IGNORE INTO c SELECT 2, id FROM p",
			"INSERT IGNORE INTO c (p, n) SELECT id, 2 FROM p UNION SELECT id, 3 FROM p", "INSERT IGNORE INTO c SELECT 2, MAX(id) FROM p LIMIT 1",
			"INSERT IGNORE INTO c VALUES (1, 1) ON DUPLICATE KEY UPDATE p = $key", "REPLACE INTO c VALUES (1, $key)",
			"UPDATE IGNORE c SET p = $key", "UPDATE IGNORE c JOIN p SET c.p = p.id", "UPDATE IGNORE c SET p = (SELECT id FROM p)",
			"SET @key = $key; PREPARE s FROM 'INSERT IGNORE INTO c VALUES (2, ?)'; EXECUTE s USING @key", "CALL link($key)",
			"INSERT IGNORE INTO defaulted (wide) VALUES ($key)", "INSERT IGNORE INTO defaulted VALUES ($key, DEFAULT)",
			"INSERT IGNORE INTO assigned (wide) VALUES ($key)", "INSERT IGNORE INTO copied VALUES ($key)",
		} {
			statement = strings.ReplaceAll(statement, "$key", key)
			for _, script := range []string{"SET sql_mode = DEFAULT; " + statement, "SET sql_mode = ''; " + strings.ReplaceAll(statement, "IGNORE", "")} {
				_, err := session.run(script)
				stored := session.execute("SELECT p FROM c WHERE p IS NOT NULL UNION ALL SELECT p FROM defaulted UNION ALL SELECT p FROM assigned")
				if err == nil || len(stored) > 0 {
					t.Errorf("%v: %s: expected an error and no reference, got %v and %q", test, script, err, stored)
					session.execute("DELETE FROM c; INSERT INTO c VALUES (1, NULL); DELETE FROM defaulted; DELETE FROM assigned")
				}
			}
		}
		session.requireRows("CREATE TABLE small (n TINYINT); INSERT IGNORE INTO small VALUES (1000); SELECT n FROM small", "127")
	}
}

func TestChangelogRenumbersWidenedTable(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	require.NoError(t, err)
	const firstStatement = "CREATE TABLE patient_keys"
	_, script, _ := strings.Cut(string(changelog), firstStatement)
	script, _, _ = strings.Cut(script, "```")
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE patients (id BIGINT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40));
		CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, CONSTRAINT visit_patient FOREIGN KEY (patient_id) REFERENCES patients (id))`)
	peer := node.newPeer()
	peer.root.execute(`INSERT INTO patients VALUES (7, 'Aas'), (NULL, 'Berg'), (NULL, 'Dahle');
		INSERT INTO visits SELECT LENGTH(name), id FROM patients`)
	node.syncWith(peer)
	node.root.execute(firstStatement + script)
	node.syncWith(peer)
	peer.root.requireRows("SELECT v.id, p.id, name FROM visits v JOIN patients p ON p.id = patient_id ORDER BY 1", "3 7 Aas", "4 8 Berg", "5 9 Dahle")
	peer.root.requireRows("SELECT column_name FROM information_schema.columns WHERE table_name IN ('patients', 'visits') AND data_type = 'bigint'")
	peer.root.requireRows("SELECT * FROM mesh_conflicts")
	node.root.assertInsertID("INSERT INTO patients VALUES ()", 10)
}

func TestRepeatedGeneratedKeyIsACollisionUntilItIsResolved(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE tickets (id INT AUTO_INCREMENT PRIMARY KEY); CREATE TABLE doses (id INT AUTO_INCREMENT PRIMARY KEY, dose TEXT)")
	// The epochs of a store depend on the name of its test.
	t.Run("image", func(t *testing.T) {
		image := startEngine(t, storetest.NewNode(t, founderName))
		node.syncWith(image)
		for _, session := range []testSession{node.root, image.root} {
			session.execute("USE main; INSERT INTO tickets VALUES (); INSERT INTO doses (dose) VALUES (5); UPDATE doses SET dose = 6")
		}
		node.syncWith(image)
		node.root.requireRows(listConflicts, "update [1] id", "update [1] id")
		node.root.resolveConflict("table_name = 'doses'", "keep")
		node.root.execute("SELECT id, detail->>'$.versions[1].id' INTO @id, @chosen FROM mesh_conflicts")
		require.Regexp(t, ` \[\d+\]$`, node.root.execute("CALL mesh_resolve(@id, 'separate', @chosen, '--dry-run')")[0], "a generated key")
		require.Regexp(t, ` \[7\]$`, node.root.execute("CALL mesh_resolve(@id, 'separate', @chosen, '[7]')")[0])
		node.root.requireRows("SELECT id FROM tickets ORDER BY id", "1", "7")
		node.root.requireRows(listConflicts)
		node.syncWith(image)
	})
}
