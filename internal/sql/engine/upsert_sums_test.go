package engine

import (
	"regexp"
	"slices"
	"testing"
)

// A total must not be added to the other node's equal total. Increments add up once the cell has been assigned; before that, only plain ones do.
func TestUpsertOfAddedSumColumnAddsOnlyIncrements(t *testing.T) {
	const (
		inserted = " ON DUPLICATE KEY UPDATE stock.quantity = VALUES(quantity)"
		joined   = " FROM deliveries d JOIN stock s ON s.id = d.stock_id"
		totals   = "(SELECT s.id, SUM(d.amount) AS quantity" + joined + " GROUP BY s.id) totals"
	)
	isPlainIncrement := regexp.MustCompile(`UPDATE quantity = (quantity \+ VALUES|CAST)`)
	for query, expected := range map[string]string{
		"SELECT * FROM " + totals + " ON DUPLICATE KEY UPDATE quantity = totals.quantity": "5",
		"SELECT * FROM " + totals + inserted:                                              "5",
		"SELECT * FROM totals_view" + inserted:                                            "5",
		"SELECT * FROM (SELECT stock_id, amount AS quantity FROM deliveries WHERE stock_id IN (SELECT id FROM stock)) e" + inserted: "5",
		"SELECT id, amount FROM (SELECT s.id, d.amount, s.quantity" + joined + ") e WHERE quantity = 0" + inserted:                  "5",
		"SELECT s.id + 0 * s.quantity, d.amount" + joined + inserted:                                                                "5",
		"SELECT stock_id, amount * (EXISTS (SELECT quantity FROM stock)) FROM deliveries" + inserted:                                "5",
		"SELECT id, quantity AS n FROM stock WHERE quantity > 0 UNION SELECT stock_id, amount FROM deliveries" + inserted:           "5",
		"SELECT s.id, d.amount + s.quantity" + joined + inserted:                                                                    "10",
		"SELECT s.id, d.amount + s.quantity AS n" + joined + " ON DUPLICATE KEY UPDATE stock.quantity = n":                          "10",
		"SELECT s.id, d.amount" + joined + " ON DUPLICATE KEY UPDATE stock.quantity = s.quantity + d.amount":                        "10",
		"SELECT s.id, SUM(d.amount) + MAX(s.quantity)" + joined + " GROUP BY s.id ORDER BY 1 LIMIT 9" + inserted:                    "10",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = quantity + VALUES(quantity)":                    "10",
		"SELECT stock_id, amount + (SELECT quantity FROM stock s WHERE s.id = d.stock_id) FROM deliveries d" + inserted:             "10",
		"WITH c (a, b) AS (SELECT id, quantity FROM stock) SELECT a, b + 5 FROM c" + inserted:                                       "10",
		"SELECT id, quantity FROM stock s ON DUPLICATE KEY UPDATE stock.quantity = VALUES(quantity) + 5":                            "10",
		"SELECT * FROM (SELECT s.id, s.quantity + d.amount AS n" + joined + ") e ON DUPLICATE KEY UPDATE quantity = e.n":            "10",
		"SELECT id, quantity + 5 FROM stock WHERE id = 1 UNION ALL SELECT id, quantity + 1 FROM stock WHERE id = 2" + inserted:      "10",

		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = IF(quantity = 0, VALUES(quantity), quantity)":       "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = GREATEST(quantity, VALUES(quantity))":               "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = COALESCE(NULLIF(quantity, 0), amount)":              "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = CASE quantity WHEN 0 THEN amount ELSE quantity END": "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = IF(amount > 0, 5, quantity)":                        "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = amount * (quantity = 0)":                            "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = amount * (NOT quantity)":                            "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = amount * (quantity IN (0, 1))":                      "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = amount * (quantity BETWEEN 0 AND 1)":                "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = amount * (1 - SIGN(quantity))":                      "5",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = IFNULL(quantity, 0) + amount":                       "10",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = COALESCE(quantity, 0.0) + amount":                   "10",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = GREATEST(quantity + amount, 0)":                     "10",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = IF(amount > 0, quantity + amount, quantity)":        "10",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = quantity + IF(quantity < 9, amount, 0)":             "10",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = ROUND(quantity + amount / 1)":                       "10",
		"SELECT stock_id, amount FROM deliveries ON DUPLICATE KEY UPDATE quantity = CAST(quantity AS SIGNED) + amount":                  "10",
		"SELECT * FROM (SELECT s.id, IF(s.quantity = 0, SUM(d.amount), 0) AS n" + joined + " GROUP BY s.id) e" + inserted:               "5",
		"SELECT s.id, SUM(d.amount) OVER (PARTITION BY s.id ORDER BY s.quantity)" + joined + inserted:                                   "5",
		"SELECT s.id, 4 + COUNT(s.quantity)" + joined + " GROUP BY s.id" + inserted:                                                     "5",
		"SELECT s.id, SUM(d.amount) + ANY_VALUE(s.quantity)" + joined + " GROUP BY s.id" + inserted:                                     "10",
	} {
		t.Run(query, func(t *testing.T) {
			for _, isInitialized := range slices.Compact([]bool{false, expected == "10"}) {
				node := newTestNode(t)
				node.root.execute("CREATE TABLE stock (id INT PRIMARY KEY); CREATE TABLE deliveries (stock_id INT, amount INT); INSERT INTO stock VALUES (1); " +
					"INSERT INTO deliveries VALUES (1, 5); ALTER TABLE stock ADD note INT, ADD quantity INT NOT NULL DEFAULT 0; CALL mesh_set_policy('stock', 'quantity', 'sum'); " +
					"CREATE VIEW totals_view AS SELECT * FROM " + totals)
				if isInitialized {
					node.root.execute("UPDATE stock SET quantity = 0")
				}
				peer := node.newPeer()
				node.root.execute("INSERT INTO stock (id, quantity) " + query)
				peer.root.execute("INSERT INTO stock (id, quantity) " + query)
				if node.syncWith(peer); isInitialized || isPlainIncrement.MatchString(query) {
					node.root.requireRows("SELECT quantity, (SELECT COUNT(*) FROM mesh_conflicts) FROM stock", "10 0")
				} else {
					node.root.requireRows("SELECT quantity, (SELECT COUNT(*) FROM mesh_conflicts) FROM stock", "5 1")
				}
			}
		})
	}
}

func TestIncrementOfAnUnassignedSumCellIsADifference(t *testing.T) {
	for script, expected := range map[string]string{
		"UPDATE t SET n = n + 5": "110 0", "UPDATE t a SET a.n = a.n - id * 2.0 WHERE id = 1": "96 0", "CALL add_amount(5)": "110 0",
		"INSERT INTO t VALUES (1, 5) ON DUPLICATE KEY UPDATE n = n + VALUES(n)": "110 0",
		"UPDATE t SET n = n + (107 - n)":                                        "107 1", "UPDATE t SET n = -n + 107": "7 1", "UPDATE t SET n = (NOT n) + 7": "7 1", "UPDATE t SET n = n + (SELECT 107 - t.n)": "107 1", "UPDATE t SET n = 105": "105 1",
	} {
		for _, columnType := range []string{"INT", "BIGINT UNSIGNED", "DECIMAL(9, 0)"} {
			t.Run(columnType+","+script, func(t *testing.T) {
				node, _ := mergeScripts(t, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PROCEDURE add_amount(amount INT) UPDATE t SET n = n + amount;"+
					"ALTER TABLE t ADD n "+columnType+" NOT NULL DEFAULT 100 COMMENT 'mesh:merge=sum'", script, script)
				node.root.requireRows("SELECT n, (SELECT COUNT(*) FROM mesh_conflicts) FROM t", expected)
			})
		}
	}
}
