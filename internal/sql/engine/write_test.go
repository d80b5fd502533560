package engine

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

const clinicTables = `
	CREATE TABLE patients (id INT PRIMARY KEY, number VARCHAR(5) UNIQUE, age INT NOT NULL, note TEXT, CHECK (age >= 0));
	CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id));
	INSERT INTO patients VALUES (1, 'a', 30, NULL), (2, 'b', 40, NULL);
	INSERT INTO visits VALUES (1, 1, NULL)`

func TestErrorsHaveMySQLCodes(t *testing.T) {
	session, _ := newSessionPair(t, clinicTables)
	for statement, number := range map[string]int{
		"INSERT INTO patients VALUES (1, 'c', 1, NULL)":                                                 1062,
		"UPDATE patients SET number = 'a' WHERE id = 2":                                                 1062,
		"DELETE FROM patients WHERE id = 1":                                                             1451,
		"UPDATE patients SET id = 7 WHERE id = 1":                                                       1451,
		"INSERT INTO visits VALUES (2, 9, NULL)":                                                        1452,
		"UPDATE patients SET age = -1":                                                                  3819,
		"UPDATE patients SET age = NULL":                                                                1048,
		"INSERT INTO patients (id) VALUES (3)":                                                          1364,
		"INSERT INTO patients VALUES (3, 'too long', 1, NULL)":                                          1406,
		"UPDATE patients SET age = 99999999999":                                                         1264,
		"INSERT INTO patients VALUES (1, 'a', 1, NULL) ON DUPLICATE KEY UPDATE age = age * 99999999999": 1264,
		"SELECT missing FROM patients":                                                                  1054,
		"SELECT * FROM missing":                                                                         1146,
		"SELEC 1":                                                                                       1064,
		"USE `main@missing`":                                                                            1049,
		"CREATE TABLE patients (id INT)":                                                                1050,
		"CREATE TABLE mesh_commits (id INT)":                                                            1050,
		"TRUNCATE patients":                                                                             1701,
		"DROP TABLE patients":                                                                           3730,
	} {
		session.requireError(statement, number)
	}
	require.Equal(t, "Duplicate entry 'a' for key 'patients.number'",
		session.requireError("INSERT INTO patients VALUES (3, 'a', 1, NULL)", 1062).Message)
}

func TestUpdateChangesCaseUnderInsensitiveCollation(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE people (id VARCHAR(9) PRIMARY KEY, name VARCHAR(9), KEY (name)) COLLATE utf8mb4_0900_ai_ci;
		CREATE TABLE fixes (name VARCHAR(9)) COLLATE utf8mb4_0900_ai_ci; INSERT INTO people VALUES ('a', 'jose'); INSERT INTO fixes VALUES ('JOSÉ')`)
	for statement, expected := range map[string]string{
		"UPDATE people SET name = 'Jose'":                                           "a Jose",
		"UPDATE people SET name = 'José' WHERE name = 'JOSE'":                       "a José",
		"UPDATE people p SET p.id = 'A' WHERE p.id = 'A'":                           "A jose",
		"UPDATE people p JOIN fixes f ON f.name = p.name SET p.name = f.name":       "a JOSÉ",
		"UPDATE people SET name = 'joSe' WHERE name IN (SELECT name FROM fixes)":    "a joSe",
		"INSERT INTO people VALUES ('A', '') ON DUPLICATE KEY UPDATE name = 'JOSE'": "a JOSE",
	} {
		session.requireRows("BEGIN;"+statement+"; SELECT * FROM people", expected)
		session.execute("ROLLBACK")
	}
}

func TestStatementDoesNotReadItsOwnWrites(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+"; CREATE INDEX by_n ON t (n)")
	for statement, expected := range map[string]string{
		"UPDATE t SET n = n + 10 WHERE n IN (10, 20, 30)":                                     "20,30,40",
		"UPDATE t a CROSS JOIN t b SET b.n = b.n + 1":                                         "11,21,31",
		"UPDATE t SET n = (SELECT SUM(n) FROM t other WHERE other.id <= t.id)":                "10,30,60",
		"DELETE a FROM t a JOIN t b ON a.id = b.id + 1":                                       "10",
		"INSERT INTO t SELECT id + 3, n, NULL FROM t UNION ALL SELECT id + 9, 0, NULL FROM t": "10,20,30,10,20,30,0,0,0",
	} {
		session.requireRows("BEGIN;"+statement+"; SELECT GROUP_CONCAT(n ORDER BY id) FROM t", expected)
		session.execute("ROLLBACK")
	}
}

func TestTableWithoutPrimaryKeyKeepsEqualRowsApart(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE log (n INT); INSERT INTO log VALUES (1), (1), (1), (2)")
	peer := node.newPeer()
	node.root.requireRows("UPDATE log SET n = 5 WHERE n = 1 LIMIT 1; DELETE FROM log WHERE n = 1 LIMIT 1; SELECT * FROM log", "5", "1", "2")
	peer.root.execute("INSERT INTO log VALUES (2)")
	node.syncWith(peer)
	peer.root.requireRows("SELECT * FROM log a NATURAL JOIN log b ORDER BY n", "1", "2", "2", "2", "2", "5")
	require.NotContains(t, peer.root.execute("SHOW CREATE TABLE log")[0], "row_id")
}

func insertAndGetID(t *testing.T, session testSession, statement string) uint64 {
	result, err := session.Execute(context.Background(), statement, RowHandler{})
	require.NoError(t, err)
	return result.LastInsertID
}

func TestLastInsertIDIsThatOfTheNamedTable(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, u INT UNIQUE); CREATE TABLE audit (id BIGINT AUTO_INCREMENT PRIMARY KEY);
		CREATE TRIGGER record AFTER INSERT ON t FOR EACH ROW INSERT INTO audit VALUES ()`)
	for u, statement := range []string{
		"INSERT INTO t (u) VALUES (0), (10)", "REPLACE INTO t (u) VALUES (1)", "INSERT INTO t SELECT NULL, 2",
		"INSERT IGNORE INTO t (u) VALUES (0), (3)", "INSERT INTO t (u) VALUES (0), (4) ON DUPLICATE KEY UPDATE u = u",
	} {
		id := strconv.FormatUint(insertAndGetID(t, session, statement), 10)
		session.requireRows(fmt.Sprintf("SELECT id, LAST_INSERT_ID() FROM t WHERE u = %d", u), id+" "+id)
	}
}

func TestCascadesReplicate(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE a (id INT PRIMARY KEY); INSERT INTO a VALUES (1), (2);
		CREATE TABLE b (id INT PRIMARY KEY, a INT, FOREIGN KEY (a) REFERENCES a (id) ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO b VALUES (1, 1), (2, 2);
		CREATE TABLE c (b INT, FOREIGN KEY (b) REFERENCES b (id) ON DELETE SET NULL); INSERT INTO c VALUES (1), (2);
		DELETE FROM a WHERE id = 1; UPDATE a SET id = 5`)
	node.newPeer().root.requireRows("SELECT c.b, b.a FROM c LEFT JOIN b ON b.id = c.b ORDER BY 1", "NULL NULL", "2 5")
}

func TestRoundingLeavesDecimalUnchanged(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (x DECIMAL(4,1), whole DECIMAL(4,1) CHECK (whole = FLOOR(whole)), up INT AS (CEIL(x)));
		INSERT INTO t (x) VALUES (1.5), (2.5)`)
	session.requireRows("SELECT x, FLOOR(x), CEIL(x), -x, x, up FROM t", "1.5 1 2 -1.5 1.5 2", "2.5 2 3 -2.5 2.5 3")
	session.requireRows("SELECT MIN(x), SUM(x), AVG(x) = 2, MAX(x) FROM t", "1.5 4.0 1 2.5")
	session.requireRows("SELECT SUM(up * 1000000) FROM t", "5000000")
	session.requireError("UPDATE t SET whole = x", 3819)
	session.requireRows("UPDATE t SET x = FLOOR(x); SELECT x FROM t", "1.0", "2.0")
}

func TestDeleteFromSeveralTablesCountsRows(t *testing.T) {
	runWithDriverOptions(t, func(t *testing.T, client driverClient) {
		client.node.root.execute(accountsTable + "; CREATE TABLE notes (t_id INT); INSERT INTO notes VALUES (1), (1), (1), (2), (9)")
		require.EqualValues(t, 6, client.execute("DELETE t, notes FROM t JOIN notes ON notes.t_id = t.id"))
		client.assertRows("6 3 9", "SELECT ROW_COUNT(), t.id, t_id FROM t, notes")
	})
}

func TestAddingTrailingSpacesToCharChangesNoRow(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE units (id INT PRIMARY KEY, name CHAR(4) COLLATE utf8mb4_general_ci); INSERT INTO units VALUES (1, 'mg')")
	session.requireRows("UPDATE units SET name = 'mg '; SELECT ROW_COUNT()", "0")
	session.requireRows("UPDATE units SET name = 'Mg '; SELECT ROW_COUNT(), name FROM units", "1 Mg")
}

func TestAliasedDeleteWithAntiJoin(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+"; CREATE TABLE u (id INT PRIMARY KEY, t_id INT); INSERT INTO u VALUES (7, 1), (8, 3)")
	const hasNoChild = "NOT EXISTS (SELECT 1 FROM u v WHERE v.t_id = a.id)"
	for statement, expected := range map[string]string{
		"DELETE a FROM t a WHERE " + hasNoChild:                                         "1,3/7,8",
		"DELETE a FROM t a WHERE a.id NOT IN (SELECT t_id FROM u WHERE id = 7)":         "1/7,8",
		"DELETE a FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE b.id = a.id + 1)":  "1,2/7,8",
		"DELETE b FROM t a JOIN t b ON b.id = a.id + 1 WHERE " + hasNoChild:             "1,2/7,8",
		"DELETE a, c FROM t a JOIN u c ON c.t_id = a.id + 1 WHERE " + hasNoChild:        "1,3/7",
		"DELETE t FROM t a JOIN t ON t.id = a.id - 1 WHERE " + hasNoChild:               "2,3/7,8",
		"DELETE t FROM t JOIN t a ON t.id = a.id - 1 WHERE " + hasNoChild:               "2,3/7,8",
		"DELETE u FROM t a JOIN t u ON u.id = a.id + 1 WHERE a.n > 0 AND " + hasNoChild: "1,2/7,8",
	} {
		session.requireRows("BEGIN;"+statement+"; SELECT CONCAT(GROUP_CONCAT(id ORDER BY id), '/', (SELECT GROUP_CONCAT(id ORDER BY id) FROM u)) FROM t", expected)
		session.execute("ROLLBACK")
	}
}

func TestUpdateReadsNullFromFalseLeftJoin(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE v (id INT PRIMARY KEY, clinic INT, minutes INT DEFAULT 30, fee INT); INSERT INTO v VALUES (1, 100, 200, 300); " +
		"CREATE TABLE p (id INT PRIMARY KEY, region INT, category INT, amount INT); INSERT INTO p VALUES (1, 5, 6, 7)")
	for _, source := range []string{
		"v LEFT JOIN (p JOIN p q ON 1 = 0) ON p.id = v.id",
		"v LEFT JOIN p ON p.id = v.id AND 1 = 0", "v LEFT JOIN p ON FALSE", "p RIGHT JOIN v ON NULL", "v LEFT JOIN (SELECT * FROM p) p ON (p.id = 1 AND 0) OR 0",
	} {
		session.requireRows("BEGIN; UPDATE "+source+" SET v.fee = COALESCE(p.amount, 0) WHERE p.amount IS NULL; SELECT fee FROM v", "0")
		session.execute("ROLLBACK")
	}
}

func TestRandomSampleIsDrawnOnce(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); " +
		"INSERT INTO t WITH RECURSIVE c (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM c WHERE id < 100) SELECT id, 0 FROM c")
	for range 10 {
		session.requireRows("UPDATE t SET n = 0; UPDATE t SET n = 1 WHERE id IN (SELECT id FROM (SELECT id FROM t ORDER BY RAND() LIMIT 5) AS sample); "+
			"SELECT SUM(n) FROM t", "5")
	}
}

func TestRandomTableIsComputedOnce(t *testing.T) {
	session := newTestNode(t).root
	const sample = "(SELECT id AS k FROM t ORDER BY RAND() LIMIT 20)"
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE VIEW sample AS SELECT k FROM " + sample + " AS d; " +
		"INSERT INTO t WITH RECURSIVE c (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM c WHERE id < 60) SELECT id, 0 FROM c")
	for script, expected := range map[string]string{
		"SELECT COUNT(*) FROM t WHERE id = (SELECT k FROM (SELECT id AS k FROM t ORDER BY RAND() LIMIT 1) AS d)":                                         "1",
		"SELECT COUNT(*) FROM t WHERE EXISTS (SELECT 1 FROM " + sample + " AS d WHERE d.k = t.id)":                                                       "20",
		"SELECT COUNT(*) FROM t WHERE NOT EXISTS (SELECT 1 FROM sample WHERE k = t.id)":                                                                  "40",
		"WITH d AS " + sample + " SELECT SUM(EXISTS (SELECT 1 FROM d WHERE d.k = t.id)) FROM t":                                                          "20",
		"SELECT COUNT(DISTINCT (SELECT CONCAT(k, t.n) FROM (SELECT UUID() AS k) AS d)) FROM t":                                                           "1",
		"SELECT COUNT(DISTINCT (SELECT k FROM (SELECT CONCAT(UUID(), t.n) AS k) AS d)) FROM t":                                                           "60",
		"SELECT COUNT(DISTINCT (SELECT (SELECT UUID()))) FROM t":                                                                                         "60",
		"BEGIN; UPDATE t SET n = 1 WHERE EXISTS (SELECT 1 FROM " + sample + " AS d WHERE d.k = t.id); SELECT SUM(n) INTO @n FROM t; ROLLBACK; SELECT @n": "20",
	} {
		for range 4 {
			session.requireRows(script, expected)
		}
	}
	session.execute("PREPARE draw FROM 'SELECT k FROM (SELECT UUID() AS k) AS d'")
	require.NotEqual(t, session.execute("EXECUTE draw"), session.execute("EXECUTE draw"))
}

func TestUpsertEvaluatesSubqueries(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE stock (id INT PRIMARY KEY, n INT); CREATE TABLE deliveries (id INT PRIMARY KEY, n INT); " +
		"INSERT INTO deliveries VALUES (1, 5), (2, 7)")
	for assigned, expected := range map[string][]string{
		"(SELECT SUM(n) FROM deliveries)":                                     {"12", "12", "30"},
		"(SELECT d.n FROM deliveries AS d WHERE d.id = stock.id) + VALUES(n)": {"15", "27", "30"},
		"(SELECT d.n FROM deliveries AS d WHERE d.id * 10 = new.n)":           {"5", "7", "30"},
		"id IN (SELECT id FROM deliveries WHERE n > 5)":                       {"0", "1", "30"},
		"EXISTS (SELECT 1 FROM deliveries AS d WHERE d.id > stock.id)":        {"1", "0", "30"},
	} {
		alias := ""
		if strings.Contains(assigned, "new.") {
			alias = " AS new"
		}
		for range 5 { // a plan is reused after a few executions
			session.requireRows("DELETE FROM stock; INSERT INTO stock VALUES (1, 0), (2, 0); INSERT INTO stock VALUES (1, 10), (2, 20), (3, 30)"+alias+
				" ON DUPLICATE KEY UPDATE n = "+assigned+"; SELECT n FROM stock ORDER BY id", expected...)
		}
	}
	session.requireError("INSERT INTO stock VALUES (1, 0) ON DUPLICATE KEY UPDATE n = (SELECT n FROM deliveries)", mysql.ERSubqueryNo1Row)
}

func TestUpdateTimeFollowsBeforeTriggers(t *testing.T) {
	for _, write := range []string{"UPDATE t SET n = %d", "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE n = %d"} {
		for _, test := range []struct {
			body, assignments string
			assignedNumber    int
			expected          string
		}{
			{"SET NEW.revision = OLD.revision + 1", "", 0, "0 1 1"},
			{"SET NEW.n = OLD.n", "", 5, "0 0 0"},
			{"SET NEW.revision = NEW.changed > OLD.changed", "", 5, "5 1 1"},
			{"SET NEW.revision = 7, NEW.changed = OLD.changed", "", 0, "0 7 0"},
			{"SET NEW.revision = 7", ", changed = changed", 0, "0 7 0"},
		} {
			session := newTestNode(t).root
			session.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, revision INT, changed DATETIME ON UPDATE CURRENT_TIMESTAMP); " +
				"INSERT INTO t VALUES (1, 0, 0, '2001-01-01'); CREATE TRIGGER revise BEFORE UPDATE ON t FOR EACH ROW " + test.body)
			session.requireRows(fmt.Sprintf(write, test.assignedNumber)+test.assignments+"; SELECT n, revision, changed > '2001-01-01' FROM t", test.expected)
		}
	}
}

func TestDefaultInsideExpressionIsRefused(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT DEFAULT 7); INSERT INTO t VALUES (1, 1, 1)")
	for _, statement := range []string{
		"UPDATE t SET a = (DEFAULT(b))", "UPDATE t SET a = COALESCE(DEFAULT(b), 0)", "INSERT INTO t (id, a) VALUES (2, (DEFAULT(b)))",
		"INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE a = (DEFAULT)", "SELECT DEFAULT(b) FROM t", "DELETE FROM t WHERE DEFAULT(b)",
	} {
		session.requireError(statement, mysql.ERNotSupportedYet)
	}
	session.requireRows("SET sql_mode = DEFAULT; UPDATE t SET b = DEFAULT(b); INSERT INTO t VALUES (2, DEFAULT, DEFAULT); SELECT * FROM t", "1 1 7", "2 NULL 7")
}
