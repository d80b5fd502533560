package mysql_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	paymentSchema = `CREATE TABLE orders (id INT PRIMARY KEY); CREATE TABLE paid (id INT PRIMARY KEY); CREATE TABLE counter (id INT PRIMARY KEY, n INT);
		CREATE TABLE pending (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE); CREATE TABLE log (id INT AUTO_INCREMENT PRIMARY KEY, n INT);
		CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, item INT, KEY (item)); INSERT INTO counter VALUES (1, 0);
		CREATE TABLE marker (id INT AUTO_INCREMENT PRIMARY KEY, item INT, KEY (item)); CREATE TABLE request (item INT);
		CREATE TRIGGER pay AFTER INSERT ON request FOR EACH ROW INSERT INTO ledger (item) SELECT NEW.item FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM marker WHERE item = NEW.item)`
	paymentRows = "DELETE FROM marker; DELETE FROM request; DELETE FROM ledger; DELETE FROM log; DELETE FROM paid; DELETE FROM orders; INSERT INTO orders VALUES (1), (2), (3); INSERT INTO pending SELECT id FROM orders"
	unpaidItem  = " FROM pending WHERE id = $a AND NOT EXISTS (SELECT 1 FROM paid WHERE paid.id = pending.id)"
)

// Each of paymentForms pays the item $a at most once, whichever of paymentFillers run in between.
var (
	paymentForms = [][]string{
		{"INSERT INTO ledger (item) SELECT id" + unpaidItem, "DELETE FROM orders WHERE id = $a"},
		{"INSERT INTO ledger (item) SELECT id" + unpaidItem, "DELETE FROM orders WHERE id IN (SELECT id FROM pending WHERE id = $a)"},
		{"INSERT INTO ledger (item) SELECT id" + unpaidItem, "INSERT IGNORE INTO paid VALUES ($a)"},
		{"INSERT INTO ledger (item) SELECT id" + unpaidItem, "INSERT INTO paid SELECT id" + unpaidItem},
		{"INSERT INTO ledger (item) SELECT $a FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM ledger WHERE item = $a)", "UPDATE counter SET n = n + 1"},
	}
	// The markers of markedForms have generated keys, so only the locks of the guard keep two transactions apart.
	markedForms = [][]string{
		{"INSERT INTO ledger (item) SELECT $a FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM marker WHERE item = $a)", "INSERT INTO marker (item) VALUES ($a)"},
		{"INSERT INTO ledger (item) SELECT orders.id FROM orders LEFT JOIN marker ON item = orders.id WHERE orders.id = $a AND item IS NULL", "INSERT INTO marker (item) VALUES ($a)"},
		{"INSERT INTO request VALUES ($a)", "INSERT INTO marker (item) VALUES ($a)"},
	}
	paymentFillers = []string{
		"SELECT COUNT(*) FROM log", "SELECT COUNT(*) FROM paid", "UPDATE counter SET n = n + 1", "INSERT INTO log (n) SELECT n FROM counter",
		"INSERT INTO log (n) SELECT COUNT(*) FROM paid", "INSERT INTO log (n) SELECT COUNT(*) FROM pending", "SELECT id FROM orders WHERE id = $a FOR UPDATE",
	}
)

func generatePayment(random *rand.Rand, form []string) []string {
	statements, item := []string{"BEGIN"}, fmt.Sprint(1+random.IntN(3))
	for _, statement := range append(slices.Clone(form), "COMMIT") {
		for random.IntN(3) == 0 {
			statements = append(statements, paymentFillers[random.IntN(len(paymentFillers))])
		}
		statements = append(statements, statement)
	}
	return strings.Split(strings.ReplaceAll(strings.Join(statements, ";"), "$a", item), ";")
}

// Each server runs the schedule alone, since InnoDB also locks neighbouring keys. MariaDB confirms the invariant.
func TestInterleavedPaymentsPayOnce(t *testing.T) {
	t.Parallel()
	t.Run("written rows", func(t *testing.T) { runPayments(t, paymentForms) })
	t.Run("markers", func(t *testing.T) { runPayments(t, markedForms) })
}

func runPayments(t *testing.T, forms [][]string) {
	f := newFixture(t)
	reference := f.startMariaDB()
	for name, connections := range map[string][]*session{
		"meshdb":  {f.connect(f.clinic, "payments"), f.connect(f.clinic, "payments"), f.connect(f.clinic, "payments")},
		"MariaDB": {f.connect(reference, "payments"), f.connect(reference, "payments"), f.connect(reference, "payments")},
	} {
		for _, connection := range connections {
			connection.execute("SET innodb_lock_wait_timeout = 0")
		}
		connections[0].runScript(paymentSchema)
		paidCount := 0
		for seed := *firstInterleavingSeed; seed < *firstInterleavingSeed+*interleavingSeedCount*2; seed++ {
			random, trace := rand.New(rand.NewPCG(seed, 0)), []string{fmt.Sprint(name, ", seed ", seed)}
			form, remaining := forms[seed%uint64(len(forms))], make([][]string, len(connections))
			connections[0].runScript(paymentRows)
			for range 60 {
				index := min(2, random.IntN(6)) // the last connection commits while the others stay open
				if len(remaining[index]) == 0 {
					remaining[index] = generatePayment(random, form)
				}
				results := connections[index].runScript(remaining[index][0])
				trace, remaining[index] = append(trace, fmt.Sprint(index, ": ", remaining[index][0], " ", results)), remaining[index][1:]
				if slices.Contains(results, "error 1205") || slices.Contains(results, "error 1213") {
					connections[index].execute("ROLLBACK")
					remaining[index] = nil
				}
			}
			for _, connection := range connections {
				connection.execute("ROLLBACK")
			}
			items := connections[0].runScript("SELECT item FROM ledger ORDER BY item")
			require.Equal(t, connections[0].runScript("SELECT DISTINCT item FROM ledger ORDER BY item"), items, strings.Join(trace, "\n"))
			if !slices.Equal(items, connections[0].runScript("SELECT item FROM ledger WHERE FALSE")) {
				paidCount++
			}
		}
		require.Greater(t, paidCount, int(*interleavingSeedCount), "too few seeds paid an item on %s", name)
	}
}
