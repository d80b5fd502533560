package engine

import (
	"strings"
	"testing"
)

func TestRecursiveJoinHasOneResultInEachTableOrder(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE staff (id INT PRIMARY KEY, manager_id INT, team_id INT); CREATE TABLE teams (id INT PRIMARY KEY, leader_id INT);
		INSERT INTO staff VALUES (1, NULL, 1), (2, 1, 1), (3, 2, 2), (4, NULL, 3), (5, NULL, 4), (6, 5, 4);
		INSERT INTO teams VALUES (1, 1), (2, 1), (3, 3), (4, 5)`)
	for _, test := range []struct{ table, condition, expected string }{
		{"(SELECT 0 AS includes_all) o", "s.manager_id = n OR includes_all = 1", "1 2 3"},
		{"(SELECT 3) o", "s.manager_id = n", "1 2 3"},
		{"teams t", "t.leader_id = n AND (s.manager_id = n OR s.team_id = t.id)", "1 2 3 4"},
	} {
		for _, workingTable := range []string{"x", "x y"} {
			for _, order := range []string{"A, B, C", "A, C, B", "B, A, C", "B, C, A", "C, A, B", "C, B, A"} {
				tables := strings.NewReplacer("A", workingTable, "B", "staff s", "C", test.table).Replace(order)
				for _, prefix := range []string{"SELECT 1", "SELECT 1 UNION SELECT s.id FROM x, staff s WHERE s.id = n"} {
					session.requireRows("WITH RECURSIVE x (n) AS ("+prefix+" UNION SELECT s.id FROM "+tables+" WHERE "+test.condition+
						") SELECT n FROM x ORDER BY n", strings.Fields(test.expected)...)
				}
			}
		}
	}
}

func TestCrossJoinReadsWorkingTableInEachIteration(t *testing.T) {
	newTestNode(t).root.requireRows(`WITH RECURSIVE bounds AS (SELECT 4 AS maximum),
		x (n) AS (SELECT 1 UNION SELECT n + 1 FROM bounds, x WHERE n + 1 <= maximum) SELECT n FROM x ORDER BY n`, "1", "2", "3", "4")
}
