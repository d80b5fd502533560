package engine

import (
	"fmt"
	"testing"
)

func TestFloatIndexMatchesTableScan(t *testing.T) {
	session := newTestNode(t).root
	const columns = "id INT PRIMARY KEY, dose FLOAT, weight FLOAT(6,2)"
	session.execute("CREATE TABLE plain (" + columns + "); CREATE TABLE indexed (" + columns + `, KEY (dose), KEY (weight, dose));
		INSERT INTO plain VALUES (1, 0.7, 0.7), (2, 1.1, 1.1), (3, 1, 1), (4, 16777216, 2), (5, NULL, NULL), (6, 0, 0), (7, -0.7, -0.7), (8, 1.1, 1);
		INSERT INTO indexed SELECT * FROM plain;
		CREATE TABLE bounds (id INT PRIMARY KEY, exact DOUBLE, single FLOAT); INSERT INTO bounds VALUES (1, 0.7, 0.7), (2, 1, 1.1), (3, 16777217, 1)`)
	compareResults := func(query string) {
		session.requireRows(fmt.Sprintf(query, "indexed"), session.execute(fmt.Sprintf(query, "plain"))...)
	}
	for _, column := range []string{"dose", "weight", "weight = 1 AND dose"} {
		for _, bound := range []string{"0.7", "1.1", "-0.7", "1", "7e-1", "'1.1'", "16777217", "1e-60", "1e60", "-1e60"} {
			for _, operator := range []string{"<", "<=", ">", ">=", "=", "<>", "BETWEEN -1 AND", "NOT BETWEEN 0.7 AND"} {
				compareResults("SELECT id FROM %s WHERE " + column + " " + operator + " " + bound + " ORDER BY id")
			}
			compareResults("SELECT id FROM %s WHERE " + column + " IN (0, " + bound + ") ORDER BY id")
			compareResults("SELECT id FROM %s WHERE " + column + " NOT IN (0, " + bound + ") ORDER BY id")
		}
		for _, key := range []string{"b.exact", "b.single", "b.id"} {
			compareResults("SELECT /*+ LOOKUP_JOIN(b, t) JOIN_ORDER(b, t) */ b.id, t.id FROM bounds b JOIN %s t ON " + column + " = " + key + " ORDER BY 1, 2")
		}
	}
	session.requireRows("SELECT id FROM indexed WHERE dose < 0.7 AND dose > 0 OR dose > 1.1 ORDER BY id", "1", "2", "4", "8")
}
