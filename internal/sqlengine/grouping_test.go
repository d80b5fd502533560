package sqlengine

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
