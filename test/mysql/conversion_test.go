package mysql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// connectWithSamples returns sessions of MariaDB and meshdb with the same table of assorted types.
func (f *fixture) connectWithSamples() (reference, tested *session) {
	reference, tested = f.connect(f.startMariaDB(), "main"), f.connect(f.clinic, "main")
	for _, side := range []*session{reference, tested} {
		side.execute(`CREATE TABLE t (id INT PRIMARY KEY, flag INT, fee DECIMAL(8,2), ratio DOUBLE, name VARCHAR(10), day DATE, taken DATETIME(3),
			elapsed TIME, big BIGINT, huge BIGINT UNSIGNED, tags SET('a','b','c'), urgency ENUM('low','high'))`,
			`INSERT INTO t VALUES (1, 1, 1.25, 2.5, '', '2024-01-31', '2024-01-31 10:30:00.5', '100:30:00', 9223372036854775807, 18446744073709551615, 'a,c', 'high'),
			(2, 0, -0.01, -0.5, 'Éa b', '1600-02-29', NULL, '-01:00:01', 9007199254740993, 1, 'b', 'low'),
			(3, 0, 0.01, 0, 'abA', NULL, NULL, NULL, -5, 0, '', NULL)`)
	}
	return reference, tested
}

// The texts are compared as they are, so that the scale of each result counts.
func TestComputedValuesMatchMariaDB(t *testing.T) {
	reference, tested := newFixture(t).connectWithSamples()
	for _, selected := range []string{
		"AVG(flag), AVG(fee), AVG(big), AVG(huge), AVG(DISTINCT flag), AVG(-flag), AVG(id > 1), CONCAT(AVG(flag))",
		"AVG(flag) * 100, ROUND(AVG(flag), 6), (AVG(flag)) / 2, AVG(flag) = 0.3333, ROUND(STD(flag), 4)",
		"AVG(flag) OVER (ORDER BY id), 3 * AVG(flag) OVER (ORDER BY id)",
		"SUM((id - id + 1) / 3), AVG((id - id + 1) / 3), SUM(fee / 7), SUM(2 * ((id - id + 1) / 3)), SUM(id / flag), SUM(fee / 7 / 3), SUM(ratio / 2)",
		"ROUND(1 / 3, 6), TRUNCATE(2 / 3, 4), ROUND(12495 / 100000, 2), FLOOR(99999 / 100000)",
		"ROUND(fee, 1), ROUND(fee, 4), ROUND(fee, -1), ROUND(ratio), TRUNCATE(fee, 1), FLOOR(fee), CEIL(fee), SIGN(fee), CAST(fee AS DECIMAL), fee",
		"huge + 0, huge DIV 2, big - 1, 200 - 201, 9223372036854775808 - 1, -big",
		"day + 0, elapsed + 0, CAST(day AS SIGNED), DATEDIFF(day, '2024-03-01'), HOUR(elapsed), SECOND(elapsed), TIME_TO_SEC(elapsed)",
		"CONCAT_WS('|', day, taken, tags, urgency, elapsed), CAST(day AS CHAR), day LIKE '%31', LENGTH(urgency), SUBSTRING(taken, 12), UPPER(tags)",
		"COALESCE(urgency, 'none'), IF(flag, day, 'none'), CASE day WHEN '2024-1-31' THEN tags ELSE '' END, tags = 'c,a'",
		"GREATEST(day, '2000-01-01'), LEAST(day, taken), IFNULL(fee, 0), COALESCE(flag, 2.25), id % 0.5, WEEK('1969-12-31', 3)",
		"day + INTERVAL 1 MONTH, day - INTERVAL 1 HOUR, taken + INTERVAL 1 DAY, INTERVAL 5 MICROSECOND + taken, '2024-01-31' + INTERVAL 1 DAY",
		"DATE_ADD(taken, INTERVAL 1 DAY), COALESCE(day, taken), DATE_FORMAT('2005-01-02', '%y %%y'), TIME_FORMAT(elapsed, '%H:%i %T')",
		"CAST(name AS CHAR(2)), CAST(fee * 1000 AS DECIMAL(3,1)), CAST(day AS DECIMAL), big & 255, huge | 1, big ^ 1, big >> 1, flag << 63",
		"LOWER(CONVERT(x'41c389' USING utf8mb4)), CONVERT(fee USING utf8mb4), CONVERT(urgency USING utf8mb4)",
		"LPAD(name, 6, 'éx'), RPAD(name, 3, 'x'), INSERT(name, 2, 1, 'é'), LOCATE('A', name), LOCATE('b', name, 3), FIND_IN_SET(name, 'aba,abA')",
		"(flag DIV 200) - (id BETWEEN 0 AND 2), 200 DIV -3, (200 DIV fee) - 70000, fee DIV 200 - 1, big DIV 200, huge DIV 1, id DIV flag, (7 DIV id) / 3",
		"SUM(CONCAT(id, 'abc')), AVG(CONCAT(id, '.5x')), SUM(DISTINCT CONCAT(flag + 1, name)), SUM(name)", "SUM(CONCAT(id, 'abc')) OVER (ORDER BY id)",
		"FORMAT(big, 0), FORMAT(huge, 2), FORMAT(-123456 * fee, 1), FORMAT(ratio + 1000, 0), FORMAT(12345678901234567890.125, 2), FORMAT(1234.5, -1)",
		"FORMAT('1234.567x', 2), FORMAT(1234.5, 2, 'de_DE'), FORMAT(1234.5, 2, NULL), FORMAT(1 / 3, 6)",
		"EXTRACT(WEEK FROM day), EXTRACT(WEEK FROM '2024-01-01'), EXTRACT(WEEK FROM '2024-12-31'), EXTRACT(DAY FROM day)",
		"CAST(ratio AS SIGNED), CAST(2.5e0 AS UNSIGNED), CAST(huge AS SIGNED), CAST(2.5 AS SIGNED), CAST(1e30 AS SIGNED), CAST(big AS UNSIGNED)",
		"GROUP_CONCAT(name), GROUP_CONCAT(id, day ORDER BY id DESC SEPARATOR '+'), GROUP_CONCAT(DISTINCT flag, 'x' ORDER BY flag), MAX(tags)",
	} {
		query := "SELECT " + selected + " FROM t ORDER BY id"
		assert.Equal(t, reference.queryText(query), tested.queryText(query), query)
	}
	requireSameOutcomes(reference, tested, []string{
		"SELECT big + 1 FROM t", "SELECT big * -2 FROM t", "SELECT -big - 2 FROM t", "SELECT huge + 1 FROM t", "SELECT huge - 1 FROM t", "SELECT -huge FROM t",
		"SELECT huge DIV -1 FROM t", "SELECT huge DIV 2 - 1 FROM t",
	}, false)
	// MariaDB accepts such a day here, and MySQL does not.
	assert.Equal(t, "NULL|2024-03-02", tested.queryText("SELECT STR_TO_DATE('31/02/2024', '%d/%m/%Y'), STR_TO_DATE('2 March 2024', '%e %M %Y')"))
}

func TestStoredValuesMatchMariaDB(t *testing.T) {
	reference, tested := newFixture(t).connectWithSamples()
	for _, side := range []*session{reference, tested} {
		side.execute(`CREATE TABLE u (id INT PRIMARY KEY, note VARCHAR(30), urgency ENUM('high','low'), count BIGINT, elapsed TIME, fee DECIMAL(6,2),
			refund DECIMAL(6,2) AS (GREATEST(-fee, 0)), label VARCHAR(9) AS (CONCAT_WS('-', urgency, 'x')), level_text VARCHAR(9) AS (urgency),
			CHECK (fee <> 0.005), CHECK (fee + 1 > 0.005))`,
			"CREATE TRIGGER audit AFTER UPDATE ON t FOR EACH ROW INSERT INTO u (note, id) VALUES (NEW.urgency, NEW.id + 50)",
			"INSERT INTO u (id, fee) VALUES (1, 0.01), (2, -0.5), (3, 0.5)",
			"INSERT INTO u (note, urgency, id) SELECT day, urgency, id + 10 FROM t ORDER BY urgency",
			"INSERT INTO u (id, note) SELECT id + 20, elapsed FROM t",
			"INSERT INTO u (id, note) VALUES (30, (SELECT tags FROM t WHERE id = 1))",
			"UPDATE u JOIN t USING (id) SET note = t.tags, u.urgency = t.urgency",
			"UPDATE t SET flag = 2",
			"INSERT INTO u (id, urgency, count) VALUES (11, 'low', 9223372036854775807) ON DUPLICATE KEY UPDATE note = VALUES(urgency), count = VALUES(count)",
			`CREATE PROCEDURE copy_urgency() BEGIN DECLARE found VARCHAR(9); SELECT urgency INTO found FROM t WHERE fee <> 1.249 AND id = 1;
				INSERT INTO u (id, note) VALUES (60, found); END`,
			"CALL copy_urgency()",
			"SELECT tags INTO @tags FROM t WHERE id = 1", "SET @urgency = (SELECT urgency FROM t WHERE id = 1)",
			"CREATE TRIGGER mark BEFORE INSERT ON u FOR EACH ROW BEGIN IF CONCAT_WS('', NEW.urgency) = 'low' AND NEW.fee <> 0.499 THEN SET NEW.count = 1; END IF; END",
			"INSERT INTO u (id, note, urgency, fee) VALUES (61, CONCAT(@tags, @urgency), 'low', 0.5)")
		for _, refused := range []string{
			"INSERT INTO u (id, count) VALUES (40, '')", "UPDATE u SET count = ' '", "UPDATE u SET fee = ''",
			"INSERT INTO u (id, elapsed) VALUES (41, '900:00:00')", "UPDATE t SET big = big + 1",
			"INSERT INTO u (id) VALUES (11) ON DUPLICATE KEY UPDATE count = count + 1",
		} {
			assert.Error(t, side.getOutcome(statement{text: refused, isWrite: true}).err, refused)
		}
	}
	assert.Equal(t, reference.queryText("SELECT * FROM u ORDER BY id"), tested.queryText("SELECT * FROM u ORDER BY id"))
}
