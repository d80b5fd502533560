package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSchemaChangeIsOneCommitWithoutRows(t *testing.T) {
	session, _ := newSessionPair(t, clinicTables)
	for _, statement := range []string{
		"CREATE TABLE notes (id INT PRIMARY KEY, visit_id INT UNIQUE, KEY (visit_id, id), CHECK (id > 0), FOREIGN KEY (visit_id) REFERENCES visits (id))",
		"ALTER TABLE patients ADD COLUMN ward INT NOT NULL DEFAULT 7 AFTER id, ADD INDEX (ward), ADD CHECK (ward > 0), ADD seen DATETIME DEFAULT CURRENT_TIMESTAMP",
		"ALTER TABLE patients RENAME COLUMN age TO years, MODIFY number VARCHAR(20), DROP COLUMN note, RENAME TO people",
	} {
		session.execute("SELECT COUNT(*) INTO @count FROM mesh_commits;" + statement)
		session.requireRows("SELECT kind, row_count, (SELECT COUNT(*) FROM mesh_commits) - @count FROM mesh_commits WHERE id = mesh_last_commit()", "schema 0 1")
	}
	session.requireRows("SELECT id, ward, years, seen IS NULL FROM people WHERE ward = 7", "1 7 30 0", "2 7 40 0")
}

func TestSchemaChangeThatRowsBreakChangesNothing(t *testing.T) {
	session, _ := newSessionPair(t, clinicTables+"; UPDATE patients SET age = 30")
	before := session.execute("SHOW CREATE TABLE patients")
	for clause, number := range map[string]int{
		"ADD UNIQUE (age)": 1062, "ADD CHECK (age > 50)": 3819, "MODIFY note TEXT NOT NULL": 1048, "MODIFY number INT": 1265,
		"ADD FOREIGN KEY (age) REFERENCES visits (id)": 1452, "ADD FOREIGN KEY (age) REFERENCES missing (id)": 1146, "DROP COLUMN missing": 1054,
	} {
		session.requireError("ALTER TABLE patients ADD COLUMN added INT, "+clause, number)
	}
	session.requireRows("SHOW CREATE TABLE patients", before...)
}

func TestSchemaChangeCommitsOpenTransaction(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.requireRows("BEGIN; DELETE FROM t WHERE id > 1; CREATE TABLE other (id INT); ROLLBACK; SELECT id FROM t", "1")
}

func TestUnreplicableStatementsAreRefusedByName(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+"; CREATE TABLE twin LIKE t")
	for statement, phrase := range map[string]string{
		"ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (u)":       "changing the primary key",
		"ALTER TABLE t MODIFY id VARCHAR(9)":                        "changing the primary key",
		"ALTER TABLE t ADD token CHAR(36) DEFAULT (UUID())":         "default differs between rows",
		"RENAME TABLE t TO old, twin TO t":                          "another table once had the name",
		"CREATE TABLE d (p POINT NOT NULL SRID 0, SPATIAL KEY (p))": "SPATIAL",
		"CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DELETE FROM t":   "event",
		"CREATE DATABASE `main@x`":                                  "mesh_branch",
	} {
		require.Contains(t, session.requireError(statement, 1235).Message, phrase)
	}
	session.requireRows("ALTER TABLE twin DROP PRIMARY KEY, ADD PRIMARY KEY (n, id); SELECT column_name FROM information_schema.key_column_usage WHERE table_name = 'twin' AND constraint_name = 'PRIMARY'", "n", "id")
}

func TestShowCreateTableRoundTrips(t *testing.T) {
	session, _ := newSessionPair(t, clinicTables+`; CREATE TABLE original (
		id INT UNSIGNED AUTO_INCREMENT, kind ENUM('a', 'it''s') NOT NULL DEFAULT 'a', name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci DEFAULT 'o''\\k' COMMENT 'mesh:group=g',
		price DECIMAL(8,2) DEFAULT 1.5, total DECIMAL(9,2) AS (price * 2) STORED, body TEXT, patient_id INT,
		changed TIMESTAMP(3) NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3), token CHAR(36) DEFAULT (UUID()),
		PRIMARY KEY (id, kind), UNIQUE KEY by_name (name), KEY by_body (body(8)), CONSTRAINT positive CHECK (price > 0 AND name <> 'x'),
		CONSTRAINT of_patient FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE SET NULL) COMMENT 'Prices'`)
	shown := session.execute("SHOW CREATE TABLE original")
	session.requireRows("DROP TABLE original;"+strings.TrimPrefix(shown[0], "original ")+"; SHOW CREATE TABLE original", shown...)
	session.requireRows("INSERT INTO original () VALUES (); SELECT kind, name, total, LENGTH(token) FROM original", `a o'\k 3.00 36`)
}

func TestCreateTableAsSelect(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	const creation = "CREATE TABLE IF NOT EXISTS twin (serial INT AUTO_INCREMENT PRIMARY KEY, origin CHAR(1) DEFAULT 't') AS SELECT n + 1, u FROM t WHERE id < 3;"
	session.requireRows(creation+creation+"SELECT serial > 0, origin, `n + 1`, u FROM twin", "1 t 11 1", "1 t 21 2")
}

func TestStoredObjectsReplicate(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable + `; CREATE VIEW total AS SELECT SUM(n) FROM t; CREATE TRIGGER doubling BEFORE INSERT ON t FOR EACH ROW SET NEW.n = NEW.n * 2;
		CREATE PROCEDURE add_row(added INT) INSERT INTO t VALUES (added, added, added)`)
	node.newPeer().root.requireRows("TRUNCATE t; CALL add_row(4); SELECT * FROM total", "8")
}

func TestConvertToCharacterSetChangesColumns(t *testing.T) {
	session := newBinaryTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) UNIQUE, data BLOB); INSERT INTO t VALUES (1, 'ada', 'x'), (2, 'Ada', 'x')")
	session.requireRows("ALTER TABLE t COLLATE utf8mb4_0900_ai_ci; SELECT id FROM t WHERE name = 'ADA'")
	const conversion = "ALTER TABLE t CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci"
	session.requireError(conversion, 1062)
	session.requireRows("DELETE FROM t WHERE id = 2; "+conversion+"; SELECT id, data = 'X' FROM t WHERE name = 'ADA'", "1 0")
}

func TestCreateTableSelectCopiesTheDefaultOfEachSelectedColumn(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE source (id INT PRIMARY KEY, a INT DEFAULT 1, b VARCHAR(9) DEFAULT 'x', c INT DEFAULT 5, d INT DEFAULT (a + 1));
		CREATE TABLE other (id INT PRIMARY KEY, e INT DEFAULT 9); CREATE VIEW narrow AS SELECT id, c, b FROM source`)
	for query, expected := range map[string]string{
		"id, c FROM source":                          "7 5",
		"id, b AS renamed, c + 1 AS a FROM source":   "7 x NULL",
		"* FROM source WHERE 0":                      "7 1 x 5 2",
		"id, d FROM source":                          "7 NULL",
		"id, c AS a, d FROM source":                  "7 5 NULL",
		"id, e, c FROM source JOIN other USING (id)": "7 9 5",
		"* FROM (SELECT id, c FROM source UNION SELECT id, b FROM source) AS mixed": "7 NULL",
		"id, b FROM narrow": "7 x",
	} {
		session.requireRows("CREATE TABLE created (PRIMARY KEY (id)) SELECT "+query+"; INSERT INTO created (id) VALUES (7); SELECT * FROM created", expected)
		session.execute("SHOW CREATE TABLE created; DROP TABLE created")
	}
}

func TestChangedColumnCanBeDeclaredUniqueAgain(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, email VARCHAR(50) UNIQUE, code INT);
		ALTER TABLE t MODIFY email VARCHAR(99) UNIQUE; ALTER TABLE t CHANGE code number INT UNIQUE KEY; INSERT INTO t VALUES (1, 'a', 1)`)
	session.requireRows("SELECT GROUP_CONCAT(index_name ORDER BY index_name) FROM information_schema.statistics WHERE table_name = 't'", "email,email_2,number,PRIMARY")
	session.requireError("INSERT INTO t VALUES (2, 'b', 1)", 1062)
	session.execute("CREATE TABLE u (k INT); ALTER TABLE u ADD serial_number BIGINT AUTO_INCREMENT UNIQUE, MODIFY k BIGINT UNIQUE, ADD INDEX (k, serial_number)")
	session.requireRows("SELECT non_unique FROM information_schema.statistics WHERE table_name = 'u' AND index_name = 'k'", "0")
}

func TestColumnsTableShowsOnUpdate(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (a DATETIME ON UPDATE NOW(), b TIMESTAMP(3) DEFAULT NOW(3) ON UPDATE NOW(3))")
	session.requireRows("SELECT extra FROM information_schema.columns WHERE table_name = 't' ORDER BY column_name",
		"on update CURRENT_TIMESTAMP", "DEFAULT_GENERATED on update CURRENT_TIMESTAMP(3)")
}

func TestShownDefinitionKeepsABackslashInALabel(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (unit ENUM('a\\c') DEFAULT 'a\\c', flags SET('p\\q'))`)
	definition := strings.TrimPrefix(session.execute("SHOW CREATE TABLE t")[0], "t ")
	session.requireRows("DROP TABLE t; "+definition+"; INSERT INTO t (flags) VALUES (1); SELECT * FROM t", `a\c p\q`)
}

func TestViewWithALockingReadIsRefused(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY)")
	session.requireError("CREATE VIEW v AS SELECT * FROM t FOR UPDATE", 1235)
	session.requireError("CREATE VIEW v AS SELECT (SELECT MAX(id) FROM t LOCK IN SHARE MODE) AS highest", 1235)
}
