package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	currentText = "VARCHAR(20) COLLATE utf8mb4_0900_ai_ci"
	legacyText  = currentText + " COMMENT 'mesh:collation_version=1'"
)

func TestEveryOperatorUsesCollationVersionOfColumn(t *testing.T) {
	for columnType, expected := range map[string]struct{ matchCount, groupCount string }{currentText: {"3", "2"}, legacyText: {"1", "4"}} {
		for _, index := range []string{"", ", KEY (name)", ", KEY (name(5), id)"} {
			session := newTestNode(t).root
			session.execute("CREATE TABLE t (id INT PRIMARY KEY, name " + columnType + index + ");" +
				"INSERT INTO t VALUES (1, 'Straße'), (2, 'STRASSE'), (3, 'S\u00adtrasse'), (4, 'Strasbourg')")
			for _, source := range []string{
				"t WHERE name = 'strasse'", "t WHERE name IN ('strasse', 'x')", "t WHERE name BETWEEN 'strasse' AND 'strasse'", "t WHERE CONCAT(name) = 'strasse'",
				"(SELECT COALESCE(name, '') n FROM t LIMIT 9) d WHERE n = 'strasse'", "t a JOIN t b USING (name) WHERE a.id = 2",
				"t WHERE name IN (SELECT name FROM t WHERE id = 2)", "t WHERE FIND_IN_SET(name, 'x,strasse')",
				"(SELECT name n FROM t) d WHERE n = 'strasse'", "(SELECT CONCAT(name) n, 'strasse' m FROM t) d WHERE n = m",
				"t WHERE (name, 1) IN (" + strings.Repeat("('x', 1), ", 300) + "('strasse', 1))",
			} {
				session.requireRows("SELECT COUNT(*) FROM "+source, expected.matchCount)
			}
			for _, query := range []string{
				"SELECT DISTINCT name FROM t", "SELECT 1 FROM t GROUP BY name", "SELECT name FROM t UNION SELECT 'strasse'",
				"SELECT DISTINCT RANK() OVER (ORDER BY name) FROM t", "WITH RECURSIVE r AS (SELECT name FROM t UNION SELECT name FROM r) SELECT * FROM r",
			} {
				session.requireRows("SELECT COUNT(*) FROM ("+query+") d", expected.groupCount)
			}
			session.requireRows("SELECT id FROM t WHERE name LIKE 'straß%'", "1")
			session.requireRows("SELECT id FROM t WHERE name LIKE 'stras%' ORDER BY id", "2", "4")
			session.requireRows("SELECT COUNT(*) FROM t WHERE name = 'strasse' COLLATE utf8mb4_0900_ai_ci", "3")
		}
	}
}

func TestMixedCollationVersionsCompareInCurrentOne(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE a (name " + legacyText + " PRIMARY KEY); CREATE TABLE b (name " + currentText + " PRIMARY KEY);" +
		"INSERT INTO a VALUES ('ß'), ('ss'), ('st'), ('x'); INSERT INTO b VALUES ('SS'), ('st'), ('y')")
	for _, tables := range []string{"a, b", "b, a"} {
		for _, method := range []string{"LOOKUP", "HASH", "MERGE", "INNER"} {
			for _, condition := range []string{"a.name = b.name", "b.name = a.name"} {
				session.requireRows("SELECT /*+ JOIN_ORDER("+tables+") "+method+"_JOIN("+tables+") */ COUNT(*) FROM a JOIN b ON "+condition, "3")
			}
		}
	}
	session.requireRows("SELECT COUNT(*) FROM a WHERE name IN (SELECT name FROM b)", "3")
	session.requireRows("SELECT COUNT(*) FROM b WHERE name IN (SELECT name FROM a)", "2")
	session.requireRows("SELECT COUNT(*) FROM b WHERE EXISTS (SELECT 1 FROM a WHERE a.name = b.name)", "2")
	session.requireRows("SELECT name FROM a WHERE name NOT IN (SELECT name FROM b)", "x")
	session.requireRows("SELECT (SELECT COUNT(*) FROM a WHERE a.name = b.name) FROM b ORDER BY name", "2", "1", "0")
	session.requireRows("SELECT COUNT(*) FROM a JOIN b USING (name) WHERE b.name = 'ss'", "2")
	session.requireRows("SELECT COUNT(*) FROM (SELECT name FROM a UNION SELECT name FROM b) d", "4")
}

func TestAlterConvertsCollationVersion(t *testing.T) {
	for _, clause := range []string{"MODIFY name " + currentText, "CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci"} {
		node := newTestNode(t)
		node.root.execute("CREATE TABLE t (id " + legacyText + " PRIMARY KEY, name " + legacyText + " UNIQUE, CHECK (name <> 'ae'));" +
			"INSERT INTO t VALUES ('ß', 'ß'), ('ss', 'ss')")
		laptop := node.newPeer()
		node.root.requireError("ALTER TABLE t "+clause, 1062)
		node.root.requireError("UPDATE t SET name = 'æ' WHERE id = 'ss'; ALTER TABLE t "+clause, 3819)
		node.root.execute("UPDATE t SET name = 'x' WHERE id = 'ss'; ALTER TABLE t " + clause + "; ALTER TABLE t MODIFY id VARCHAR(30) COLLATE utf8mb4_0900_ai_ci")
		laptop.root.execute("INSERT INTO t VALUES ('z', 's\u00ads')")
		node.syncWith(laptop)
		for _, session := range []testSession{node.root, laptop.root} {
			session.requireRows("SELECT id FROM t WHERE name = 'ss' ORDER BY id", "ß", "z")
			session.requireRows("SELECT DISTINCT kind FROM mesh_conflicts", "unique")
			session.requireRows("SELECT column_name FROM information_schema.columns WHERE column_comment LIKE '%mesh:collation_version=1'", "id")
		}
	}
}

func TestShownDefinitionKeepsCollationVersion(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (a " + currentText + " COMMENT 'mesh:group=g mesh:collation_version=1', b " + currentText + ", UNIQUE (b(3)))")
	shown := session.execute("SHOW CREATE TABLE t")
	require.Contains(t, shown[0], "UNIQUE KEY")
	session.requireRows("DROP TABLE t;"+strings.TrimPrefix(shown[0], "t ")+"; SHOW CREATE TABLE t", shown...)
	session.requireRows("INSERT INTO t VALUES ('ß', 'ß'); SELECT a = 'ss', b = 'ss' FROM t", "0 1")
}

func TestForeignKeyColumnsShareCollationVersion(t *testing.T) {
	const parent, reference = "CREATE TABLE p (id " + legacyText + " PRIMARY KEY);", "FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE"
	for _, script := range []string{
		parent + "CREATE TABLE c (p " + currentText + ", " + reference + ")",
		parent + "CREATE TABLE c (p " + currentText + "); ALTER TABLE c ADD " + reference,
		parent + "CREATE TABLE c (p " + currentText + " PRIMARY KEY); ALTER TABLE c ADD " + reference,
		parent + "CREATE TABLE c (n INT); ALTER TABLE c ADD p " + currentText + ", ADD " + reference,
		parent + "CREATE TABLE c (p " + legacyText + ", " + reference + "); ALTER TABLE c MODIFY p " + currentText + " NOT NULL",
		"SET foreign_key_checks = 0; CREATE TABLE c (p " + legacyText + ", " + reference + "); CREATE TABLE p (id " + currentText + " PRIMARY KEY); SET foreign_key_checks = 1",
	} {
		session := newTestNode(t).root
		session.execute(script + "; INSERT INTO p VALUES ('ß'), ('ss'), ('æ'); INSERT INTO c (p) VALUES ('ß'), ('SS')")
		session.requireError("INSERT INTO c (p) VALUES ('ae')", 1452)
		session.requireRows("DELETE FROM p WHERE id = 'ss'; SELECT p FROM c", "ß")
	}
}

func TestLocateFindsExpansionOfEqualLength(t *testing.T) {
	newTestNode(t).root.requireRows("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci; SELECT LOCATE('ss', 'Fuß'), LOCATE('ß', 'éssass', 3), LOCATE('s', 'ß')", "3 5 0")
}

func TestStoredExpressionKeepsVersionOfNamedCollation(t *testing.T) {
	const columns = " (id INT PRIMARY KEY, city VARCHAR(9), is_equal INT AS ((city = 'ss' COLLATE utf8mb4_unicode_ci)), CHECK (city <> 'ae' COLLATE utf8mb4_0900_ai_ci))"
	node := newTestNode(t)
	node.node.ChangeSchema("CREATE TABLE earlier" + columns) // without NamesCurrentCollation, like format 3
	node.root.requireRows("INSERT INTO earlier (id, city) VALUES (1, 'ß'), (2, 'æ') RETURNING is_equal", "0", "0")
	node.root.requireRows("ALTER TABLE earlier RENAME COLUMN city TO town; SELECT is_equal FROM earlier", "0", "0")
	node.root.requireRows("CREATE TABLE t"+columns+"; INSERT INTO t (id, city) VALUES (1, 'ß'); SELECT is_equal FROM t", "1")
	node.root.requireError("INSERT INTO t (id, city) VALUES (2, 'æ')", 3819)

	node.root.execute("ALTER TABLE earlier ADD CONSTRAINT later CHECK (town <> 'oe' COLLATE utf8mb4_0900_ai_ci); ALTER TABLE earlier COMMENT 'towns'")
	shown := node.root.execute("SHOW CREATE TABLE earlier")[0]
	loaded := node.root.execute("CREATE DATABASE loaded; USE loaded;" + strings.TrimPrefix(shown, "earlier ") + "; SHOW CREATE TABLE earlier")[0]
	require.Contains(t, loaded, "COMMENT='towns mesh:collation_version=1&check=earlier_chk_1&generated=is_equal'")
	node.root.requireRows("INSERT INTO earlier (id, town) VALUES (1, 'ß'), (2, 'æ') RETURNING is_equal", "0", "0")
	node.root.requireError("INSERT INTO earlier (id, town) VALUES (3, 'œ')", 3819)
}

func TestMigrationUnderBothCollationVersionsOpensNoConflict(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, a VARCHAR(5))")
	laptop := node.newPeer()
	for columnType, session := range map[string]testSession{currentText: node.root, legacyText: laptop.root} {
		session.execute("ALTER TABLE t MODIFY a " + columnType + ", ADD b " + columnType + "; CREATE TABLE u (id INT PRIMARY KEY, c " + columnType + ")")
	}
	node.syncWith(laptop)
	node.root.requireRows("SELECT kind FROM mesh_conflicts")
	node.root.requireRows("SHOW CREATE TABLE t", laptop.root.execute("SHOW CREATE TABLE t")...)
}

func TestMovedListKeepsItsSingleElement(t *testing.T) {
	newBinaryTestNode(t).root.requireRows(`CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9)); INSERT INTO t VALUES (1, 'a'), (2, 'A');
		SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci; SELECT id FROM t JOIN (SELECT * FROM t) d USING (id) WHERE t.code IN ('a') AND d.code IN ('a')`, "1")
}

func TestCollationConversionKeepsConcurrentWidening(t *testing.T) {
	statements := []string{
		"ALTER TABLE t MODIFY a " + currentText + " DEFAULT (LEFT(UUID(), 9))",
		"ALTER TABLE t MODIFY a " + strings.Replace(legacyText, "20", "90", 1) + "; INSERT INTO t VALUES (1, REPEAT('ß', 40))",
	}
	for firstIndex := range statements {
		node := newTestNode(t)
		node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, a " + legacyText + ")")
		laptop := node.newPeer()
		node.root.execute(statements[firstIndex])
		laptop.root.execute("CREATE TABLE later (id INT);" + statements[1-firstIndex])
		node.syncWith(laptop)
		node.root.requireRows("SELECT a = REPEAT('ss', 40) FROM t", "1")
		node.root.requireRows("SELECT kind FROM mesh_conflicts")
	}
}

func TestChildOfConcurrentlyConvertedParentKeepsItsForeignKey(t *testing.T) {
	const reference = "FOREIGN KEY (chart) REFERENCES p (chart)"
	for _, addChild := range []string{
		"CREATE TABLE c (id INT PRIMARY KEY, chart " + legacyText + ", " + reference + ")",
		"CREATE TABLE c (id INT PRIMARY KEY, chart " + legacyText + "); ALTER TABLE c ADD " + reference,
	} {
		for _, isChildFirst := range []bool{true, false} {
			node := newTestNode(t)
			node.root.execute("CREATE TABLE p (id INT PRIMARY KEY, chart " + legacyText + " UNIQUE); INSERT INTO p VALUES (1, 'ß'), (2, 'b')")
			laptop := node.newPeer()
			if isChildFirst {
				node.root.execute("CREATE TABLE later (id INT); DROP TABLE later; CREATE TABLE later (id INT)")
			} else {
				laptop.root.execute("CREATE TABLE later (id INT); DROP TABLE later; CREATE TABLE later (id INT)")
			}
			laptop.root.execute(addChild + "; INSERT INTO c VALUES (1, 'ß')")
			node.root.execute("ALTER TABLE p MODIFY chart " + currentText)
			node.syncWith(laptop)
			for _, session := range []testSession{node.root, laptop.root} {
				session.requireRows("SELECT kind FROM mesh_conflicts")
				session.requireRows("SELECT id FROM c WHERE chart = 'ss'", "1")
				session.requireError("DELETE FROM p WHERE id = 1", 1451)
				session.requireError("INSERT INTO c VALUES (2, 'x')", 1452)
			}
		}
	}
}
