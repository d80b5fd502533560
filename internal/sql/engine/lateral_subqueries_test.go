package engine

import "testing"

func TestLateralTableInSubqueryReadsThroughDerivedTables(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE c (id INT PRIMARY KEY); CREATE TABLE p (id INT PRIMARY KEY, c_id INT, KEY (c_id));
		CREATE TABLE r (id INT PRIMARY KEY, p_id INT, n INT, KEY (p_id)); CREATE VIEW latest AS SELECT MAX(id) AS id FROM r GROUP BY p_id;
		INSERT INTO c VALUES (1), (2); INSERT INTO p VALUES (10, 1), (11, 1), (12, 2);
		INSERT INTO r VALUES (1, 10, 120), (2, 10, 170), (3, 11, 110), (4, 12, 180), (5, 12, 100)`)
	for _, lateral := range []string{
		"SELECT SUM(n) AS n FROM (SELECT n FROM r WHERE p_id = p.id ORDER BY id DESC LIMIT 1) recent",
		"SELECT n FROM r JOIN (SELECT MAX(id) AS id FROM r GROUP BY p_id) last ON last.id = r.id WHERE p_id = p.id",
		"SELECT n FROM r JOIN latest ON latest.id = r.id WHERE p_id = p.id",
	} {
		source := " FROM p, LATERAL (" + lateral + ") l WHERE p.c_id = c.id"
		root.requireRows("SELECT (SELECT SUM(l.n)"+source+") FROM c ORDER BY id", "280", "100")
		root.requireRows("SELECT id FROM c WHERE EXISTS (SELECT 1"+source+" AND l.n = 170) OR id = 0", "1")
	}
}
