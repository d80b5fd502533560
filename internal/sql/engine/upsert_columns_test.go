package engine

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
)

const deliveryTables = `CREATE TABLE deliveries (id INT PRIMARY KEY, n INT, spare INT); INSERT INTO deliveries VALUES (1, 10, 100), (2, 20, 200);
	CREATE TABLE returns (id INT PRIMARY KEY, spare INT); INSERT INTO returns VALUES (1, 3);
	CREATE TABLE stock (id INT PRIMARY KEY, n INT, reserve INT DEFAULT 7); INSERT INTO stock (id, n) VALUES (1, 0), (2, 0)`

func TestUpsertReadsColumnsThatItsSelectOmits(t *testing.T) {
	session := newTestNode(t).root
	session.execute(deliveryTables)
	const insert, update = "INSERT INTO stock (id, n) SELECT ", " ON DUPLICATE KEY UPDATE n = "
	for _, test := range []struct{ query, assigned, expected string }{
		{"id, n FROM deliveries", "spare", "100,200"},
		{"id, n FROM deliveries", "deliveries.spare + reserve + VALUES(n)", "117,227"},
		{"d.id, n FROM deliveries AS d LEFT JOIN returns AS r ON r.id = d.id", "d.spare - COALESCE(r.spare, 0)", "97,200"},
		{"id, n + 1 AS spare FROM deliveries ORDER BY 2 DESC LIMIT 1", "deliveries.spare", "0,200"},
		{"1, 5 FROM (SELECT spare * 2 AS doubled FROM deliveries) AS d", "stock.n + doubled", "600,0"},
		{"old.id, 0 FROM stock AS old", "old.reserve", "7,7"},
		{"DISTINCT id, n FROM deliveries", "reserve", "7,7"},
	} {
		for range 5 { // a plan is reused after a few executions
			session.requireRows("UPDATE stock SET n = 0; "+insert+test.query+update+test.assigned+"; SELECT GROUP_CONCAT(n ORDER BY id) FROM stock", test.expected)
		}
	}
	session.requireError(insert+"d.id, n FROM deliveries AS d JOIN returns AS r ON r.id = d.id"+update+"spare", mysql.ERNonUniq)
	session.requireError(insert+"id, n FROM deliveries"+update+"unknown_column", mysql.ERBadFieldError)
	session.requireError(insert+"DISTINCT id, n FROM deliveries"+update+"spare", mysql.ERNotSupportedYet)
}

func TestUpsertNeedsSelectForOmittedColumnOfItsTable(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(deliveryTables + `; CREATE USER clerk IDENTIFIED BY 'secret';
		GRANT SELECT ON main.deliveries TO clerk; GRANT INSERT, UPDATE ON main.stock TO clerk`)
	clerk := node.openSession("clerk", "main")
	clerk.execute("INSERT INTO stock (id, n) SELECT id, n FROM deliveries ON DUPLICATE KEY UPDATE n = spare")
	clerk.requireError("INSERT INTO stock (id, n) SELECT id, n FROM deliveries ON DUPLICATE KEY UPDATE n = reserve", 1142)
}

func TestUpsertReadsTheInsertedValueOfAQualifiedColumn(t *testing.T) {
	session := newTestNode(t).root
	session.execute(deliveryTables)
	const update = " ON DUPLICATE KEY UPDATE n = "
	for _, source := range []string{"(id, n) VALUES (1, 5)", "(id, n) VALUES (1, 5) AS new(a, b)", "SET id = 1, n = 5", "(id, n) SELECT 1, 5"} {
		insert := "INSERT INTO stock " + source + update
		session.requireRows("UPDATE stock SET n = 1; "+insert+"VALUES(stock.n) + VALUES(main.stock.n) + stock.n; SELECT n FROM stock WHERE id = 1", "11")
		session.requireError(insert+"VALUES(deliveries.n)", mysql.ERBadFieldError)
		session.requireError(insert+"(SELECT SUM(spare) FROM deliveries WHERE id = VALUES(id))", mysql.ERNotSupportedYet)
	}
}

func TestUpsertPrefersAColumnToAnAliasOfItsSelect(t *testing.T) {
	session := newTestNode(t).root
	session.execute(deliveryTables)
	const insert, update = "INSERT INTO stock (id, n) SELECT ", " ON DUPLICATE KEY UPDATE n = "
	for _, test := range []struct{ query, assigned, expected string }{
		{"id AS id, SUM(spare) AS n FROM deliveries GROUP BY id", "n + VALUES(n) + id", "102,203"},
		{"1, COUNT(*) AS n FROM deliveries", "n + VALUES(n)", "3,1"},
		{"id, n AS spare FROM deliveries", "spare", "100,200"},
		{"id, n AS reserve FROM deliveries", "reserve", "7,7"},
		{"DISTINCT id, spare AS spare FROM deliveries", "spare", "100,200"},
		{"id, n + 1 AS total FROM deliveries", "total", "11,21"},
		{"id, SUM(n) AS spare FROM deliveries GROUP BY id", "spare", "10,20"},
	} {
		for range 5 { // a plan is reused after a few executions
			session.requireRows("UPDATE stock SET n = 1; "+insert+test.query+update+test.assigned+"; SELECT GROUP_CONCAT(n ORDER BY id) FROM stock", test.expected)
		}
	}
	session.requireError(insert+"id, spare AS n FROM deliveries"+update+"n + 1", mysql.ERNonUniq)
}

func TestUpsertSubqueryReadsColumnsOfItsStatement(t *testing.T) {
	session := newTestNode(t).root
	session.execute(deliveryTables)
	for _, test := range []struct{ selected, subquery, expected string }{
		{"n AS spare", "SELECT spare + 1", "101"},
		{"n AS spare", "SELECT spare FROM returns", "3"},
		{"n AS reserve", "SELECT reserve + 1", "8"},
		{"0", "SELECT d.spare + spare FROM returns WHERE id = d.id", "103"},
	} {
		session.requireRows("INSERT INTO stock (id, n) SELECT id, "+test.selected+" FROM deliveries d ON DUPLICATE KEY UPDATE n = ("+
			test.subquery+"); SELECT n FROM stock WHERE id = 1", test.expected)
	}
}

func TestUpsertSubqueryNeedsSelectForColumnOfItsTable(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(deliveryTables + `; CREATE USER clerk IDENTIFIED BY 'secret';
		GRANT SELECT ON main.returns TO clerk; GRANT INSERT, UPDATE ON main.stock TO clerk`)
	clerk := node.openSession("clerk", "main")
	const upsert = "INSERT INTO stock (id, n) SELECT id, spare FROM returns ON DUPLICATE KEY UPDATE n = "
	clerk.execute(upsert + "(SELECT MAX(id) FROM returns)")
	for _, assigned := range []string{"n + 1", "(SELECT reserve)", "(SELECT n)", "(SELECT stock.n)", "(SELECT id FROM returns WHERE spare < reserve)"} {
		clerk.requireError(upsert+assigned, 1142)
	}
}
