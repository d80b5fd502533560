package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestJoinsOfFewRowsScanNoTable(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, number VARCHAR(9), ward INT, KEY (number), KEY a_ward (ward));
		CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, state INT, KEY a_state (state), FOREIGN KEY (patient_id) REFERENCES patients (id));
		CREATE TABLE prescriptions (id INT PRIMARY KEY, visit_id INT, FOREIGN KEY (visit_id) REFERENCES visits (id));
		INSERT INTO patients WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500) SELECT i, i, i % 3 FROM n;
		INSERT INTO visits SELECT a.id * 10 + b.id, a.id, 0 FROM patients a, patients b WHERE b.id < 4; INSERT INTO prescriptions SELECT id, id FROM visits`)
	const joins = "SELECT * FROM prescriptions r JOIN visits v ON v.id = r.visit_id JOIN patients p ON p.id = v.patient_id "
	for _, query := range []string{
		joins + "WHERE p.id = 7", joins + "WHERE p.number = '7'", joins + "WHERE r.id IN (71, 72)", joins + "WHERE v.patient_id = 7",
		"SELECT * FROM patients p LEFT JOIN visits v ON v.patient_id = p.id WHERE p.id = 7",
		"SELECT * FROM patients p WHERE p.id = 7 AND EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.id)",
		"SELECT * FROM patients p WHERE p.id = 7 AND NOT EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.id)",
		"SELECT * FROM prescriptions WHERE visit_id IN (SELECT id FROM visits WHERE patient_id = 7)",
		"SELECT (SELECT COUNT(*) FROM visits v WHERE v.patient_id = p.id) FROM patients p WHERE p.id = 7",
		"UPDATE visits v JOIN patients p ON p.id = v.patient_id SET v.state = 1 WHERE p.number = '7'",
		"DELETE FROM prescriptions WHERE visit_id IN (SELECT id FROM visits WHERE patient_id = 7)",
		"SELECT * FROM visits WHERE state = 0 AND patient_id = 7", "SELECT * FROM visits WHERE id NOT BETWEEN 12 AND 5000",
		"SELECT * FROM patients WHERE id = 7 AND id IN (SELECT patient_id FROM visits ORDER BY state)",
		"SELECT * FROM patients WHERE id = 7 OR number = '8'", joins + "WHERE p.id = 7 OR p.number = '8'",
	} {
		plan := strings.Join(session.execute("EXPLAIN PLAN "+query), "\n")
		assert.NotRegexp(t, `─ Table\s*\n|MergeJoin|index: \[visits.state`, plan, query)
	}
}

func TestListOfTextKeysScansNoTable(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE patients (id CHAR(4) PRIMARY KEY, chart VARCHAR(4) UNIQUE, age INT);
		CREATE TABLE addresses (patient CHAR(4), line INT, town TEXT, PRIMARY KEY (patient, line));
		INSERT INTO patients WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500) SELECT i, i, i FROM n;
		INSERT INTO addresses SELECT id, 1, 'a' FROM patients`)
	for _, query := range []string{
		"SELECT age FROM patients WHERE id IN ('7', '8')", "SELECT age FROM patients WHERE chart IN ('7', '8') AND age <> 0",
		"SELECT * FROM addresses WHERE patient IN ('7', '8')", "SELECT * FROM addresses WHERE patient IN ('7', '8') AND town <> ''",
	} {
		assert.Contains(t, strings.Join(session.execute("EXPLAIN PLAN "+query), "\n"), "IndexedTableAccess", query)
		assert.Len(t, session.execute(query), 2, query)
	}
}

// TestIndexScansMatchTableScans compares random conditions on indexed columns with an unindexed copy.
func TestIndexScansMatchTableScans(t *testing.T) {
	t.Parallel()
	const columns = "id INT, n TINYINT, d DECIMAL(4,1), s VARCHAR(3) COLLATE utf8mb4_0900_ai_ci, x TEXT, w DATETIME"
	session, _ := newSessionPair(t,
		"CREATE TABLE plain ("+columns+"); CREATE TABLE t ("+columns+", PRIMARY KEY (id), KEY (n, s), KEY (d), KEY (s, n), KEY (x(2)), KEY (w))")
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(choices []string) string { return choices[random.IntN(len(choices))] }
	stored := map[string][]string{
		"n": {"NULL", "-128", "0", "1", "2", "127"}, "d": {"NULL", "-1.5", "0", "1.5", "1.6"}, "s": {"NULL", "''", "'a'", "'A'", "'ab'", "'é'"},
		"x": {"NULL", "''", "'a'", "'ab'", "'abc'", "'abd'", "'b'"}, "w": {"NULL", "'2024-01-01'", "'2024-01-01 00:00:01'"},
	}
	unstorable := map[string][]string{
		"n": {"1.5", "300", "-300"}, "d": {"1.55", "1.54", "99999"}, "s": {"'abcd'", "'E'"}, "x": {"'abcd'"}, "w": {"'2024-01-01 00:00:00.6'"},
	}
	for id := range 120 {
		if id == 100 {
			session.execute("BEGIN") // the rest are read from the write set
		}
		row := fmt.Sprintf("VALUES (%d, %s, %s, %s, %s, %s)",
			id, pick(stored["n"]), pick(stored["d"]), pick(stored["s"]), pick(stored["x"]), pick(stored["w"]))
		session.execute("INSERT INTO t " + row + "; INSERT INTO plain " + row)
	}
	names := []string{"n", "d", "s", "x", "w"}
	generateCondition := func() string {
		name := pick(names)
		literals := slices.Concat(stored[name], unstorable[name])
		if random.IntN(5) == 0 {
			return fmt.Sprintf("%s IN (%s, %s)", name, pick(literals), pick(literals))
		}
		return name + pick([]string{" = ", " < ", " <= ", " > ", " >= ", " <> ", " <=> "}) + pick(literals)
	}
	for range 1500 {
		condition := fmt.Sprintf("%s %s (%s OR %s)", generateCondition(), pick([]string{"AND", "OR"}), generateCondition(), generateCondition())
		if random.IntN(2) == 0 {
			condition = generateCondition()
		}
		session.requireRows("SELECT id FROM t WHERE "+condition+" ORDER BY id + 0",
			session.execute("SELECT id FROM plain WHERE "+condition+" ORDER BY id")...)
		order := pick([]string{"n", "d", "x", "w"})
		query := fmt.Sprintf("SELECT %s FROM %%s WHERE %s ORDER BY %[1]s %[3]s", order, condition, pick([]string{"ASC", "DESC"}))
		session.requireRows(fmt.Sprintf(query, "t"), session.execute(fmt.Sprintf(query, "plain"))...)
	}
	for _, pair := range [][2]string{{"n", "n"}, {"n", "d"}, {"d", "n"}, {"s", "s"}, {"x", "x"}, {"w", "w"}} {
		query := fmt.Sprintf("SELECT /*+ %%s */ COUNT(*) FROM %%s v JOIN %%[2]s p ON p.%s = v.%s", pair[0], pair[1])
		for _, hint := range joinHints {
			session.requireRows(fmt.Sprintf(query, hint, "t"), session.execute(fmt.Sprintf(query, "INNER_JOIN(v,p)", "plain"))...)
		}
	}
}

func TestDeleteWithSubqueryRemovesEachRowOnce(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+`; CREATE TABLE picks (id INT, n INT, KEY (id)); INSERT INTO picks VALUES (1, 0), (1, 0), (3, 0), (2, 9);
		CREATE TABLE log (id INT); CREATE TRIGGER logging AFTER DELETE ON t FOR EACH ROW INSERT INTO log VALUES (OLD.id)`)
	session.requireRows("DELETE FROM t WHERE id IN (SELECT id FROM picks WHERE n = 0); SELECT ROW_COUNT(), id FROM t", "2 2")
	session.requireRows("SELECT id FROM log ORDER BY id", "1", "3")
	session.requireRows("DELETE FROM picks WHERE id IN (SELECT id FROM log) ORDER BY id LIMIT 1; SELECT id FROM picks", "1", "3", "2")
}

func TestConditionsCompareAsInMySQL(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+`; CREATE TABLE names (id INT PRIMARY KEY, s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, KEY (s));
		INSERT INTO names VALUES (1, 'ada'), (2, 'Ada'), (3, 'bob')`)
	for query, expected := range map[string][]string{
		"SELECT /*+ LOOKUP_JOIN(v,p) */ p.id FROM (SELECT id + 0.5 AS x FROM t) v JOIN t p ON p.id = v.x":       nil,
		"SELECT (SELECT COUNT(*) FROM t p WHERE p.id = v.x) FROM (SELECT id + 0.5 AS x FROM t) v":               {"0", "0", "0"},
		"SELECT id FROM t WHERE id + 0 IN (3, 1.5)":                                                             {"3"},
		"SELECT id FROM names WHERE s IN ('ADA', 'eve')":                                                        {"1", "2"},
		"SELECT s NOT IN ('ADA', NULL) FROM names":                                                              {"0", "0", "NULL"},
		"SELECT id FROM names WHERE s = 'ADA'":                                                                  {"1", "2"},
		"SELECT id FROM names WHERE s <=> 'ADA'":                                                                {"1", "2"},
		"SELECT id FROM names WHERE s LIKE 'AD%'":                                                               {"1", "2"},
		`SELECT id FROM names WHERE CONCAT(s, '_x') LIKE 'bob\\_x'`:                                             {"3"},
		`SELECT id FROM t WHERE EXISTS (SELECT 1 FROM names WHERE id = t.id AND CONCAT(s, '%') LIKE 'bob\\%%')`: {"3"},
		`SELECT id FROM names WHERE CONCAT(s, '_x') LIKE 'bob\\_%'`:                                             {"3"},
		"SELECT id FROM names WHERE s BETWEEN 'ADA' AND 'ADB'":                                                  {"1", "2"},
		"SELECT (SELECT COUNT(*) FROM names WHERE t.id = 2) FROM t":                                             {"0", "3", "0"},
		"SELECT (SELECT COUNT(*) FROM names WHERE t.id > 2) FROM t":                                             {"0", "0", "3"},
		"SELECT (SELECT COUNT(*) FROM t b WHERE a.id = 2 AND b.id > 0) FROM t a":                                {"0", "3", "0"},
		"SELECT (SELECT COUNT(*) FROM t b JOIN names ON names.id = b.id WHERE a.id = 2) FROM t a":               {"0", "3", "0"},
		"SELECT id FROM t a WHERE 0 < (SELECT COUNT(*) FROM t b WHERE a.id = 2)":                                {"2"},
	} {
		assert.Equal(t, expected, session.execute(query), query)
	}
}

func TestTriggerLooksRowsUpByIndex(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable+`; CREATE TABLE payments (id INT PRIMARY KEY, t_id INT);
		CREATE TRIGGER paying AFTER INSERT ON payments FOR EACH ROW UPDATE t SET n = n + 1 WHERE id = NEW.t_id;
		CREATE TRIGGER bonus AFTER INSERT ON payments FOR EACH ROW UPDATE t SET n = n + 100 WHERE NEW.id = 2 AND n > 0`)
	session.requireRows("INSERT INTO payments VALUES (1, 3), (2, 3), (3, NULL); SELECT n FROM t", "110", "120", "132")

	// A scan would evaluate the first condition for each of the three rows.
	session.execute(`CREATE TABLE probes (t_id INT); SET @count = LAST_INSERT_ID(0);
		CREATE TRIGGER probing AFTER INSERT ON probes FOR EACH ROW DELETE FROM t WHERE LAST_INSERT_ID(LAST_INSERT_ID() + SIGN(n)) = 0 AND id = NEW.t_id;
		CREATE TRIGGER counting AFTER INSERT ON probes FOR EACH ROW SET @count = @count + LAST_INSERT_ID()`)
	session.requireRows("INSERT INTO probes VALUES (2), (3); SELECT @count, LAST_INSERT_ID()", "2 0")
}

// TestGroupByWithSubqueryDoesNotRace needs the race detector.
func TestGroupByWithSubqueryDoesNotRace(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.requireRows("SELECT a.id, SUM((SELECT MAX(n) FROM t WHERE t.id < b.id)) FROM t a JOIN t b ON b.n >= a.n GROUP BY a.id ORDER BY 1", "1 30", "2 30", "3 20")
}

func TestErrorInGroupByEndsStatement(t *testing.T) {
	session, _ := newSessionPair(t, accountsTable)
	session.requireError("SELECT SUM((SELECT n FROM t)) FROM t a, t b, t c, t d, t e, t f, t g GROUP BY a.id", 1242)
}

func TestNestedNotInKeepsNulls(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, NULL), (3, 7)`)
	session.requireRows("SELECT id FROM t WHERE id NOT IN (SELECT a.id FROM t a WHERE a.n NOT IN (SELECT b.n FROM t b WHERE b.id < 3)) ORDER BY id",
		"1", "2", "3")
	session.requireRows("SELECT id FROM t WHERE id IN (SELECT a.id FROM t a WHERE a.n NOT IN (SELECT b.id FROM t b))", "3")
}

func TestJoinToRangesSortsNothing(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE claims (id INT PRIMARY KEY, amount INT); CREATE TABLE bands (id INT PRIMARY KEY, low INT, high INT);
		INSERT INTO claims WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 499) SELECT i, i FROM n;
		INSERT INTO bands SELECT id, id * 10, id * 10 + 9 FROM claims WHERE id < 40`)
	const query = "SELECT COUNT(*) FROM claims JOIN bands ON amount BETWEEN low AND high"
	session.requireRows(query, "400")
	assert.NotRegexp(t, "Sort|RangeHeap", strings.Join(session.execute("EXPLAIN PLAN "+query), "\n"))
}
