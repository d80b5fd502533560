package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Only visit 3 has a patient and a doctor of the same clinic.
const sameClinicTables = `CREATE TABLE clinics (id INT PRIMARY KEY); INSERT INTO clinics VALUES (0), (1), (2), (3), (4);
	CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, KEY (clinic));
	INSERT INTO patients VALUES (0, 2), (1, 3), (2, 0), (3, 0), (4, 3), (5, 1), (6, 0), (7, 1), (8, 3), (9, 2), (10, 1), (11, 4), (12, 1), (13, 4),
		(14, 4), (15, 3), (16, 2), (17, 3), (18, 0), (19, 3);
	CREATE TABLE doctors (id INT PRIMARY KEY, clinic INT, KEY (clinic)); INSERT INTO doctors VALUES (0, 4), (1, 2);
	CREATE TABLE visits (id INT PRIMARY KEY, patient INT, doctor INT, fee INT, KEY (patient), KEY (doctor));
	INSERT INTO visits VALUES (0, 13, 1, 900), (1, 6, 1, 10), (2, 8, 1, 20), (3, 14, 0, 30);
	CREATE VIEW totals AS SELECT patient, SUM(fee) AS total FROM visits GROUP BY patient`

func TestCyclicJoinKeepsEveryCondition(t *testing.T) {
	session := newTestNode(t).root
	session.execute(sameClinicTables)
	for _, join := range []string{
		"clinics k JOIN patients p ON p.clinic = k.id JOIN doctors d ON d.clinic = k.id JOIN visits v ON v.patient = p.id AND v.doctor = d.id",
		"clinics k JOIN patients p ON p.clinic = k.id JOIN doctors d ON d.clinic = k.id JOIN visits v ON v.doctor = d.id AND v.patient - p.id = 0",
	} {
		for query, expected := range map[string][]string{
			"SELECT v.id, p.id FROM " + join:                                                        {"3 14"},
			"SELECT * FROM (SELECT v.id FROM " + join + ") x":                                       {"3"},
			"SELECT (SELECT COUNT(*) FROM " + join + ")":                                            {"1"},
			"SELECT o.id, v.id FROM doctors o LEFT JOIN (" + join + ") ON d.id = o.id ORDER BY 1":   {"0 3", "1 NULL"},
			"SELECT id FROM doctors o WHERE EXISTS (SELECT 1 FROM " + join + " WHERE d.id = o.id)":  {"0"},
			"SELECT id FROM doctors WHERE id NOT IN (SELECT d.id FROM " + join + ")":                {"1"},
			"BEGIN; UPDATE " + join + " SET p.clinic = 9; SELECT id FROM patients WHERE clinic = 9": {"14"},
			"BEGIN; DELETE v FROM " + join + "; SELECT id FROM visits ORDER BY id":                  {"0", "1", "2"},
		} {
			assert.Equal(t, expected, session.execute(query), query)
			session.execute("ROLLBACK")
		}
		assert.Contains(t, strings.Join(session.execute("EXPLAIN PLAN SELECT v.id FROM "+join), "\n"), "IndexedTableAccess")
	}
	session.requireRows(`SELECT v.id FROM clinics k, patients p, doctors d, visits v
		WHERE p.clinic = k.id AND d.clinic = k.id AND v.patient = p.id AND v.doctor = d.id`, "3")
}

func TestJoinAfterLeftJoinKeepsEveryCondition(t *testing.T) {
	session := newTestNode(t).root
	session.execute(sameClinicTables)
	const leftJoin = "SELECT p.id FROM patients p LEFT JOIN clinics k ON k.id = p.clinic "
	for join, expected := range map[string][]string{
		"JOIN totals t ON t.patient = p.id AND t.total > 500":                                                      {"13"},
		"JOIN (SELECT patient, RANK() OVER (ORDER BY fee) AS n FROM visits) z ON z.patient = p.id AND z.n = 1":     {"6"},
		"JOIN visits v ON v.patient = p.id AND @unset = 1":                                                         nil,
		"JOIN visits v ON v.patient = p.id AND v.fee > COALESCE(k.id, 0) * 100":                                    {"6", "13"},
		"JOIN totals t ON t.patient = p.id AND t.total > 25 LEFT JOIN doctors d ON d.clinic = k.id WHERE d.id = 0": {"13", "14"},
	} {
		assert.Equal(t, expected, session.execute(leftJoin+join+" ORDER BY 1"), join)
	}
}

func TestJoinConditionIsEvaluatedOnce(t *testing.T) {
	session := newTestNode(t).root
	session.execute(sameClinicTables)
	plan := session.execute(`EXPLAIN PLAN SELECT p.id FROM patients p LEFT JOIN clinics k ON k.id = p.clinic
		JOIN visits v ON v.patient = p.id AND COALESCE(k.id, 0) < v.fee * RAND()`)
	assert.Equal(t, 1, strings.Count(strings.ToLower(strings.Join(plan, "\n")), "coalesce("), plan)
}

func TestWhereOfCrossJoinFiltersTheResult(t *testing.T) {
	session := newTestNode(t).root
	session.execute(sameClinicTables)
	for clauses, expected := range map[string]string{
		"doctors d CROSS JOIN visits v RIGHT JOIN clinics k ON k.id = d.clinic WHERE v.doctor = d.id":                "4",
		"clinics k LEFT JOIN (doctors d, visits v) ON k.id = d.clinic WHERE v.doctor = d.id":                         "4",
		"clinics k LEFT JOIN (doctors d, visits v) ON k.id = d.clinic WHERE v.doctor = d.id OR k.id = 0":             "5",
		"clinics k LEFT JOIN (doctors d, visits v) ON k.id = d.clinic WHERE (v.doctor = d.id) IS NULL":               "3",
		"doctors d, visits v, clinics k WHERE v.doctor = d.id OR k.id = 0":                                           "24",
		"doctors d, visits v, clinics k WHERE v.doctor = d.id OR EXISTS (SELECT 1 FROM doctors WHERE clinic = k.id)": "28",
	} {
		assert.Equal(t, []string{expected}, session.execute("SELECT COUNT(*) FROM "+clauses), clauses)
	}
}

func TestCommaJoinOfWorkingTableUsesIndex(t *testing.T) {
	session := newTestNode(t).root
	session.execute(sameClinicTables)
	for _, clauses := range []string{
		"x, patients p WHERE p.id = x.n",
		"patients p, x y WHERE y.n = p.id",
		"patients p, X, patients q WHERE p.id = N AND q.id = X.n",
	} {
		query := "WITH RECURSIVE x (n) AS (SELECT 1 UNION ALL SELECT p.id + 1 FROM " + clauses + " AND n < 3) SELECT n FROM x"
		session.requireRows(query, "1", "2", "3")
		plan := strings.Join(session.execute("EXPLAIN PLAN "+query), "\n")
		assert.Contains(t, plan, "IndexedTableAccess", clauses)
		assert.NotContains(t, plan, "Cross", clauses)
	}
}

func TestConditionOnWorkingTableStaysAboveOtherJoins(t *testing.T) {
	session := newTestNode(t).root
	session.execute(sameClinicTables)
	for _, table := range []string{"x", "x y"} {
		session.requireRows("WITH RECURSIVE x (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM doctors d, visits v, "+table+
			" WHERE (v.doctor = d.id OR n = 1) AND n < 3) SELECT n, COUNT(*) FROM x GROUP BY n ORDER BY n", "1 1", "2 8", "3 32")
	}
}
