package engine

import (
	"testing"
)

func TestAggregatesMixWithVariablesAndFunctionsWithoutArguments(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, visited_on DATE); SET @offset = 10;
		INSERT INTO visits VALUES (1, 1, CURDATE() - INTERVAL 400 DAY), (2, 1, CURDATE() - INTERVAL 250 DAY), (3, 2, CURDATE())`)
	session.requireRows("SELECT patient_id, DATEDIFF(CURDATE(), MAX(visited_on)) DIV 100 FROM visits GROUP BY patient_id ORDER BY MAX(id) + @offset", "1 2", "2 0")
	session.requireRows("SELECT MAX(id) + @offset, FLOOR(COUNT(*) * PI()), SUM(visited_on <= NOW()), @@autocommit FROM visits", "13 9 3 1")
	session.requireRows("SELECT * FROM (SELECT COUNT(*) + @offset AS total FROM visits) AS totals", "13")
	session.requireError("SELECT DATEDIFF(CURDATE(), visited_on), COUNT(*) FROM visits", 1140)
}

func TestSumIsExactInEveryExpression(t *testing.T) {
	runWithDriverOptions(t, func(_ *testing.T, client driverClient) {
		client.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, fee DECIMAL(20,2))")
		client.execute("INSERT INTO t VALUES (9007199254740993, 123456789012345678.01), (2, 0.02)")
		client.assertRows("9007199254740995 9007199254740996 123456789012345678.04 61728394506172839.015000",
			"SELECT SUM(id), SUM(id) + 1, SUM(fee) + 0.01, AVG(fee) FROM t WHERE id > ?", 0)
		client.assertRows("246913578024691356.06 123456789012345678.03 123456789012345678.0 0",
			"SELECT total * 2, COALESCE(total, 0), ROUND(total, 1), total = 123456789012345678.02 FROM (SELECT SUM(fee) total FROM t) totals")
		client.assertRows("1|9007199254740994", "SELECT SUM(id) OVER (ORDER BY id) - ? FROM t ORDER BY id", 1)
		client.assertRows("0 NULL 1 1", "SELECT COALESCE(SUM(id), 0), SUM(fee), SUM(id) IS NULL, COUNT(*) + 1 FROM t WHERE id = ?", 0)
		client.assertRows("1 0.67", "SELECT SUM(id > 2), ROUND(SUM(DISTINCT 2) / 3, 2) FROM t")
		client.execute("CREATE TABLE totals AS SELECT SUM(fee) total FROM t")
		client.assertRows("123456789012345678.03", "SELECT total FROM totals")
	})
}

func TestHavingPrecedesWindowFunctions(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
	session.requireRows("SELECT id, COUNT(*) OVER () FROM t HAVING id > 1", "2 2", "3 2")
	session.requireError("SELECT id, ROW_NUMBER() OVER (ORDER BY id) AS n FROM t HAVING n > 1", 1111)
	session.requireRows("SELECT id, n FROM (SELECT id, COUNT(*) OVER () AS n FROM t) AS counted HAVING id > 2", "3 3")
	session.requireRows("SELECT id, COUNT(*) OVER () FROM (SELECT id FROM t HAVING id > 2) AS filtered", "3 1")
}
