package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected rows are those of MariaDB 10.11.
func TestFloatKeepsItsScale(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE doses (id INT PRIMARY KEY, amount FLOAT(5,2), total DOUBLE(8,3), whole FLOAT(12,0), plain FLOAT, note TEXT,
			label TEXT AS (CONCAT(amount, ' mg')), KEY (amount), CHECK (amount LIKE '%.__' AND amount <> 2.2));
		INSERT INTO doses (id, amount, total, whole, plain) VALUES (1, 1.1, 2.5, 12345678, 1.5);
		CREATE VIEW doubled AS SELECT amount * 2 AS amount FROM doses;
		CREATE TRIGGER annotate BEFORE UPDATE ON doses FOR EACH ROW SET NEW.note = CONCAT(OLD.total, '>', NEW.total)`)
	for script, expected := range map[string]string{
		"SELECT label, CONCAT(whole), CONCAT(plain), CAST(amount AS CHAR), LPAD(total, 7, 0) FROM doses":                "1.10 mg 12345678 1.5 1.10 002.500",
		"SELECT LENGTH(amount), amount LIKE '1.10', COALESCE(amount, 'none'), QUOTE(total) FROM doses":                  "4 1 1.10 '2.500'",
		"SELECT amount * 2, amount + total, amount / 2, -amount, IFNULL(amount, 0), total + plain FROM doses":           "2.20 3.600 0.550000 -1.10 1.10 4",
		"SELECT SUM(amount), CONCAT(AVG(amount)), GROUP_CONCAT(amount ORDER BY total) FROM doses":                       "1.10 1.100000 1.10",
		"SELECT CONCAT(SUM(amount) OVER ()), CONCAT((SELECT MAX(total) FROM doses)) FROM doses":                         "1.10 2.500",
		"SELECT amount IN (1.1), -amount = -1.1, amount * 3 = 3.3, amount = total - 1.4, amount * 3 > 3.3 FROM doses":   "1 1 1 1 0",
		"SELECT SUM(amount) AS n FROM doses HAVING n = 1.1":                                                             "1.10",
		"SELECT amount FROM doses WHERE (amount, id) = (1.1, 1) GROUP BY amount WITH ROLLUP LIMIT 1":                    "1.10",
		"SELECT CONCAT(amount) FROM doubled":                                                                            "2.20",
		"SELECT GROUP_CONCAT(n ORDER BY n) FROM (SELECT amount AS n FROM doses UNION ALL SELECT total FROM doses) AS d": "1.100,2.500",
		"SELECT amount = 1.1, 1.10 >= amount, amount > 1.1, amount = 1.101, amount = 1.1e0 FROM doses":                  "1 1 0 0 0",
		"SELECT id FROM doses WHERE amount = 1.1":                                                                       "1",
		"BEGIN; UPDATE doses SET total = 3; SELECT note FROM doses":                                                     "2.500>3.000",
	} {
		for range 5 { // a plan is reused after a few executions
			session.requireRows(script, expected)
			session.execute("ROLLBACK")
		}
	}
	session.requireError("UPDATE doses SET amount = 2.2", 3819)
}

// The expected rows are those of MariaDB 10.11.
func TestFloatsAreComparedToTheGreaterScale(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, d DOUBLE(9,2), f FLOAT(7,2), m DECIMAL(9,2), half DECIMAL(9,3), KEY (d), CHECK (d * 0.5 = half));
		INSERT INTO t VALUES (1, 2.25, 2.25, 2.25, 1.125), (2, 1.1, 1.1, 1.1, 0.55), (3, 2.21, 2.21, 2.21, 1.105), (4, NULL, NULL, NULL, NULL);
		CREATE VIEW v AS SELECT *, f * 3 AS triple, d * 0.5 AS product FROM t`)
	for condition, expected := range map[string]string{
		"d * 0.5 = 1.125": "1", "d * d = 5.0625": "1", "d * 0.5 = half": "1,2,3", "d * 0.5 = f * 0.5": "1,2,3", "d / 7 = m / 7": "1,2,3",
		"d = m / 7 * 7": "1,2,3", "d * 0.5 <=> half": "1,2,3,4", "(d * 0.5, id) <=> (half, id)": "1,2,3,4", "d * 0.5 < 1.125": "2,3",
		"triple = 3.3": "2", "triple = m * 3": "1,2,3", "product = half": "1,2,3", "NULLIF(f, 1.1) IS NULL": "2,4",
		"f IN (SELECT m FROM t)": "1,2,3", "m IN (SELECT f FROM t)": "1,2,3", "(d * 0.5, id) IN (SELECT half, id FROM t)": "1,2,3",
		"f NOT IN (SELECT m FROM t WHERE id = 2)": "1,3",
	} {
		for range 5 { // a plan is reused after a few executions
			session.requireRows("SELECT GROUP_CONCAT(id ORDER BY id) FROM v WHERE "+condition, expected)
		}
	}
	session.requireRows("SELECT ROUND(f), ROUND(f, 1), ROUND(f, 3), CONCAT(TRUNCATE(d, 2)), ROUND(d, id) FROM t WHERE id = 2", "1 1.1 1.100 1.10 1.10")
}

func TestJoinOnScaledProductUsesAnIndexOrHashTable(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE line (id INT PRIMARY KEY, price DOUBLE(9,2), exact DECIMAL(9,2), quantity INT);
		CREATE TABLE payment (id INT PRIMARY KEY, amount DOUBLE(9,2), KEY (amount));
		INSERT INTO line WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 90) SELECT i, i * 1.1, i * 1.1, 3 FROM n;
		INSERT INTO payment SELECT id, exact FROM line`)
	for _, source := range []string{
		"JOIN payment ON amount = price * quantity", "JOIN payment ON exact * quantity = amount", "JOIN payment ON amount * 2 = price * 6",
		"JOIN payment ON amount = price * 3.0", "WHERE EXISTS (SELECT 1 FROM payment WHERE amount = price * quantity)",
	} {
		session.requireRows("SELECT COUNT(*) FROM line "+source, "30")
		require.Regexp(t, "Hash|Lookup", strings.Join(session.execute("EXPLAIN PLAN SELECT COUNT(*) FROM line "+source), "\n"))
	}
}

func TestFloatAssignedToTextKeepsItsDigits(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, f FLOAT(7,2), note VARCHAR(10), copied TEXT AS (f)); INSERT INTO t (id, f) VALUES (1, 12345.67), (2, 1.1);
		UPDATE t SET note = f; INSERT INTO t (id, note) SELECT 3, f FROM t WHERE id = 1`)
	session.requireRows("SELECT note, copied FROM t ORDER BY id", "12345.67 12345.67", "1.1 1.1", "12345.67 NULL")
}
