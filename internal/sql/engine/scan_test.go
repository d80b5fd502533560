package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"
)

// newScanSession returns a session with the database main and a copy of it, plain, that has no indexes. The tables are
// large enough for the planner to prefer indexes, and for scans to read ahead.
func newScanSession(t *testing.T) testSession {
	session, _ := newSessionPair(t, `CREATE TABLE numbers (i INT PRIMARY KEY);
		INSERT INTO numbers WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 59) SELECT a.i * 60 + b.i FROM n a, n b;
		CREATE TABLE patients (id INT PRIMARY KEY, number VARCHAR(9) NOT NULL UNIQUE, ward INT, referrer INT, KEY (referrer));
		CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, ward INT NOT NULL, began DATE, note TEXT, KEY (ward, began),
			FOREIGN KEY (patient_id) REFERENCES patients (id));
		CREATE TABLE doses (visit_id INT, serial INT, amount DOUBLE, PRIMARY KEY (visit_id, serial));
		INSERT INTO patients SELECT i, CONCAT('p', i), i % 3, NULLIF(i % 50, 0) FROM numbers WHERE i < 300;
		INSERT INTO visits SELECT i, NULLIF(i * 7 % 250, 14), i % 3, IF(i % 11 = 0, NULL, '2024-01-01' + INTERVAL i * 13 % 400 DAY),
			CONCAT('note ', i % 17) FROM numbers;
		INSERT INTO doses SELECT i DIV 2 * 3, i % 2, i % 9 FROM numbers WHERE i < 1200; CREATE DATABASE plain`)
	for table, columns := range map[string]string{
		"patients": "id INT, number VARCHAR(9), ward INT, referrer INT", "doses": "visit_id INT, serial INT, amount DOUBLE",
		"visits": "id INT, patient_id INT, ward INT, began DATE, note TEXT",
	} {
		session.execute(fmt.Sprintf("CREATE TABLE plain.%s (%s); INSERT INTO plain.%[1]s SELECT * FROM %[1]s", table, columns))
	}
	return session
}

// indexedQueries need neither a table scan nor a sort.
var indexedQueries = []string{
	"SELECT v.id, p.number FROM visits v JOIN patients p ON p.id = v.patient_id ORDER BY v.id DESC LIMIT 5",
	"SELECT v.id AS visit, p.number FROM visits v LEFT JOIN patients p ON p.id = v.patient_id ORDER BY visit LIMIT 3 OFFSET 1",
	"SELECT id FROM visits WHERE patient_id = 7 ORDER BY id DESC LIMIT 3",
	"SELECT id, began FROM visits WHERE ward = 1 ORDER BY began DESC, id DESC LIMIT 3",
	"SELECT id, began FROM visits WHERE ward = 1 ORDER BY began, id LIMIT 3",
	"SELECT v.id FROM patients p LEFT JOIN visits v ON v.patient_id = p.id WHERE v.id IN (2, 3)",
	"SELECT MIN(id), MAX(id), MIN(patient_id), MAX(v.patient_id) FROM visits v",
	"SELECT MIN(began), MAX(began) FROM visits WHERE ward = 2",
	"SELECT MIN(id), MAX(id) FROM visits WHERE patient_id = 299",
	"SELECT note FROM visits v WHERE v.id = (SELECT MAX(id) FROM patients)",
	"SELECT id FROM visits WHERE patient_id = 7 AND id > (SELECT AVG(id) FROM patients WHERE referrer = 3)",
	"SELECT id FROM patients WHERE id IN (7, 14, 50, 280) AND (ward = 9 OR id IN (SELECT patient_id FROM visits))",
	"SELECT id FROM patients WHERE id IN (7, 14, 50, 280) AND id NOT IN (SELECT patient_id FROM visits)",
	"SELECT id FROM patients WHERE id IN (7, 14, 50, 280) AND (referrer IN (SELECT patient_id FROM visits)) IS NULL",
	"SELECT id FROM patients WHERE id IN (7, 14, 50, 280) AND referrer NOT IN (SELECT id FROM visits WHERE id > 10)",
	"SELECT id FROM patients WHERE id IN (7, 14, 50, 280) AND referrer NOT IN (SELECT id FROM visits WHERE id < 0)",
	"SELECT id FROM patients WHERE number = 'p7' AND id IN (SELECT patient_id FROM visits v JOIN doses d ON d.visit_id = v.id WHERE amount > 3)",
	`SELECT id FROM patients p WHERE id IN (7, 14) AND EXISTS
		(SELECT 1 FROM visits v JOIN doses d ON d.visit_id = v.id WHERE v.patient_id = p.id AND d.amount > 3)`,
	`SELECT (SELECT COUNT(*) FROM doses d JOIN visits v ON d.visit_id = v.id WHERE v.patient_id = p.id AND d.amount > 3)
		FROM patients p WHERE id < 9`,
	"SELECT (SELECT COUNT(*) FROM visits v WHERE v.patient_id = p.referrer AND v.note > p.number AND v.id <> p.id) FROM patients p WHERE id < 9",
	"SELECT x.note FROM patients p JOIN (SELECT note, patient_id AS owner FROM visits WHERE id > 9) x ON x.owner = p.id WHERE p.number = 'p7'",
	`SELECT p.id, x.n FROM patients p LEFT JOIN (SELECT COUNT(*) AS n, patient_id FROM visits GROUP BY patient_id HAVING n > 1) x
		ON x.patient_id = p.id WHERE p.id IN (7, 14)`,
	`SELECT x.amount FROM (SELECT DISTINCT amount, patient_id FROM visits p JOIN doses d ON d.visit_id = p.id) x, patients p
		WHERE p.id = x.patient_id AND p.id = 21`,
	"SELECT * FROM (SELECT patient_id, id, RANK() OVER (PARTITION BY patient_id ORDER BY id) AS n FROM visits) x WHERE patient_id = 7 AND n < 3",
	"SELECT * FROM (SELECT patient_id, id FROM visits UNION ALL SELECT referrer, id FROM patients) x WHERE patient_id IN (7, 21)",
	"SELECT patient_id, COUNT(*) FROM visits GROUP BY patient_id HAVING patient_id = 7",
	`SELECT note FROM visits WHERE id IN (SELECT MAX(id) FROM visits WHERE patient_id = 7 GROUP BY ward)
		AND patient_id IN (SELECT MIN(id) FROM patients WHERE referrer = 7)`,
	"SELECT p.id, COUNT(v.id) FROM patients p LEFT JOIN visits v ON v.patient_id = p.id GROUP BY p.id ORDER BY p.id DESC LIMIT 60",
	`SELECT p.id, p.number, SUM(v.id) AS total FROM patients p JOIN visits v ON v.patient_id = p.id GROUP BY p.number, p.id
		HAVING total > 25000 ORDER BY p.id LIMIT 3`,
}

var scanningQueries = []string{
	"SELECT COUNT(*), SUM(id), MAX(note) FROM visits WHERE ward <> 1",
	"SELECT id, note FROM visits WHERE patient_id > 10 AND began < '2024-02-01'",
	"SELECT id, note FROM visits WHERE patient_id > 10 ORDER BY patient_id, id",
	"SELECT * FROM (SELECT patient_id, note FROM visits WHERE patient_id > 10) x WHERE note = 'note 3' ORDER BY patient_id",
	"SELECT x.id FROM patients p JOIN (SELECT id, patient_id FROM visits ORDER BY id LIMIT 500) x ON x.patient_id = p.id WHERE p.id = 7",
	"SELECT x.n FROM patients p JOIN (SELECT patient_id, COUNT(*) OVER () AS n FROM visits) x ON x.patient_id = p.id WHERE p.id = 7",
	"SELECT x.ward FROM patients p JOIN (SELECT ward, MAX(patient_id) AS m FROM visits GROUP BY ward) x ON x.m = p.id WHERE p.id = 249",
	`WITH x AS (SELECT id, patient_id FROM visits) SELECT a.id, b.id FROM patients p JOIN x a ON a.patient_id = p.id
		JOIN x b ON b.id = a.id + 1 WHERE p.id = 7`,
	"SELECT * FROM (SELECT patient_id, RANK() OVER (PARTITION BY ward ORDER BY id) AS n FROM visits) x WHERE patient_id = 7",
	"SELECT * FROM (SELECT patient_id FROM visits EXCEPT ALL SELECT id + 0 FROM patients) x WHERE patient_id = 7",
	"SELECT COUNT(*) FROM visits WHERE DATE(began) = '2024-01-14' OR YEAR(began) > 2024",
	"SELECT patient_id, MAX(note) FROM visits WHERE patient_id > 10 GROUP BY patient_id ORDER BY patient_id",
	"SELECT ward, began, id FROM visits WHERE ward >= 0",
	"SELECT * FROM visits ORDER BY began DESC, note, id LIMIT 40",
	"SELECT * FROM visits ORDER BY began, id DESC LIMIT 400",
	"SELECT id FROM patients WHERE id IN (SELECT patient_id FROM visits GROUP BY patient_id HAVING COUNT(*) > 14)",
	"SELECT p.id FROM patients p LEFT JOIN visits v ON v.patient_id = p.id WHERE v.id IS NULL",
	"SELECT p.id FROM patients p LEFT JOIN visits v ON v.patient_id = p.id WHERE v.began IS NULL",
	"SELECT p.id FROM patients p LEFT JOIN visits v ON v.patient_id = p.id WHERE v.ward = 1 OR p.id > 290",
	"SELECT id FROM patients p WHERE NOT EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.id AND v.note = 'note 3')",
	"SELECT (SELECT COUNT(*) FROM visits v WHERE v.patient_id = p.id AND v.ward = 1) FROM patients p WHERE id < 9",
}

func TestQueriesOfFewRowsNeitherScanNorSort(t *testing.T) {
	t.Parallel()
	session := newScanSession(t)
	for _, query := range indexedQueries {
		require.NotRegexp(t, `─ Table\s*\n|MergeJoin|TopN|Sort`, strings.Join(session.execute("EXPLAIN PLAN "+query), "\n"), query)
	}
}

func TestIndexedPlansMatchUnindexedPlans(t *testing.T) {
	t.Parallel()
	session := newScanSession(t)
	compareDatabases := func() {
		for _, query := range slices.Concat(indexedQueries, scanningQueries) {
			actual, expected := session.execute("USE main; "+query), session.execute("USE plain; "+query)
			if !strings.Contains(query, "ORDER BY") {
				slices.Sort(actual)
				slices.Sort(expected)
			}
			require.Equal(t, expected, actual, query)
		}
	}
	compareDatabases()
	session.execute("BEGIN")
	for _, databaseName := range []string{"main", "plain"} {
		session.execute("USE " + databaseName + `; DELETE FROM visits WHERE id % 5 = 0 OR patient_id IS NULL;
			UPDATE visits SET patient_id = patient_id + 7, ward = ward + 1 WHERE patient_id > 3 AND id % 3 = 0;
			INSERT INTO visits VALUES (9000, 299, 1, '2030-01-01', 'new')`)
	}
	compareDatabases()
}

func TestNestedNotInRespectsNull(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+"; CREATE TABLE picks (n INT); INSERT INTO picks VALUES (10), (NULL)")
	session.requireRows("SELECT id FROM t a WHERE id IN (SELECT id FROM t b WHERE b.n NOT IN (SELECT n FROM picks))")
}

func TestExistsOfAggregateIsAlwaysTrue(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.requireRows("SELECT COUNT(*) FROM t a WHERE EXISTS (SELECT MAX(n) FROM t b WHERE b.id = a.id + 100)", "3")
}

// TestFilterMatchesProjectedCondition relies on a select list being evaluated by go-mysql-server's own comparisons.
func TestFilterMatchesProjectedCondition(t *testing.T) {
	t.Parallel()
	session, _ := newSessionPair(t, `CREATE TABLE t (id INT PRIMARY KEY, n TINYINT, u BIGINT UNSIGNED, f DOUBLE, d DECIMAL(4,1), s TEXT, e DATE, w DATETIME(3));
		INSERT INTO t VALUES (1, -1, 0, -1, -1, '', '2024-01-01', '2024-01-01'), (2, 2, 2, 1.5, 1.5, 'é', '2024-01-02', '2024-01-01 00:00:00.5'),
			(3, 127, 18446744073709551615, 2, 2, 'z', '1999-12-31', '2025-01-01'), (4, NULL, NULL, NULL, NULL, NULL, NULL, NULL)`)
	for _, operands := range [][]string{
		{"n", "u", "f", "d", "id", "n + f", "COALESCE(d, n)", "(n > 0)", "-1", "2", "1.5", "1.55", "15e-1", "300", "18446744073709551615"},
		{"s", "LOWER(s)", "IF(id > 1, s, id)", "''", "'é'", "'a'", "'Z'"},
		{"e", "w", "DATE(w)", "e + INTERVAL 1 DAY", "'2024-01-01'", "'2024-01-01 00:00:00.5'", "'2024-01-01 12:00:00'"},
	} {
		for _, left := range operands {
			for _, right := range operands {
				for _, form := range []string{"%s = %s", "%s < %s", "NOT (%s <= %s)", "%s >= %s", "%s NOT IN (%s, " + operands[len(operands)-1] + ")"} {
					condition := fmt.Sprintf(form, left, right)
					var expected []string
					for _, row := range session.execute("SELECT id, " + condition + " FROM t") {
						if id, isTrue := strings.CutSuffix(row, " 1"); isTrue {
							expected = append(expected, id)
						}
					}
					session.requireRows("SELECT id FROM t WHERE "+condition, expected...)
				}
			}
		}
	}
}

func TestSumOfIntegersDoesNotOverflow(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (id INT PRIMARY KEY, n BIGINT);
		INSERT INTO t VALUES (1, 9223372036854775807), (2, 9223372036854775807), (3, 0), (4, -9223372036854775808), (5, -9223372036854775808)`)
	session.requireRows("SELECT SUM(n) FROM t GROUP BY n < 0", "18446744073709551614", "-18446744073709551616")
}

// Each statement fails or stops while a second goroutine reads ahead over the transaction's own writes.
func TestReadAheadEndsWithItsStatement(t *testing.T) {
	t.Parallel()
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, n TINYINT, k INT, INDEX (k));
		INSERT INTO t WITH RECURSIVE numbers (i) AS (SELECT 0 UNION SELECT i + 1 FROM numbers WHERE i < 69)
		SELECT 70 * a.i + b.i, 0, 70 * a.i + b.i FROM numbers a, numbers b;
		BEGIN; UPDATE t SET n = 1, k = k + 1 WHERE id % 2 = 1`)
	session.requireError("UPDATE t SET n = IF(id = 2000, 200, 5)", 1264)
	session.requireError("UPDATE t SET id = IF(k < 2000, id + 9000, 4899) WHERE k >= 0 ORDER BY k LIMIT 3000", 1062)
	session.requireRows("SELECT id FROM t WHERE k > 0 AND n = 1 ORDER BY k LIMIT 1 OFFSET 900", "1801")

	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	_, err := session.Execute(ctx, "SELECT REPEAT('x', 100), n FROM t", RowHandler{HandleRow: func([]sqltypes.Value) error {
		cancel()
		return nil
	}})
	require.ErrorContains(t, err, "1317")
	session.requireRows("COMMIT; SELECT COUNT(*), SUM(n), SUM(k - id) FROM t WHERE k >= 0", "4900 2450 2450")
}
