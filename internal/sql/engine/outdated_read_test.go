package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteThatFindsNoRowFailsInAnOutdatedRead(t *testing.T) {
	const setup = `CREATE TABLE pending (id INT PRIMARY KEY, state INT, KEY (state)); CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, source INT);
		CREATE TABLE one (id INT PRIMARY KEY); INSERT INTO one VALUES (1); INSERT INTO pending VALUES (1, 0), (2, 1), (3, 1), (4, 1)`
	for _, condition := range []string{"id = 1", "state = 0", "state + id = 1"} {
		for _, change := range []string{"DELETE FROM pending WHERE id = 1", "UPDATE pending SET id = 9, state = 2 WHERE id = 1"} {
			for _, statement := range []string{
				"DELETE FROM pending WHERE " + condition, "UPDATE pending SET state = 1 WHERE " + condition, "SELECT id FROM pending WHERE " + condition + " FOR UPDATE",
				"DELETE FROM pending WHERE id + 0 IN (SELECT id FROM one)", "DELETE pending FROM pending JOIN one USING (id)", "REPLACE INTO pending VALUES (1, 1)",
			} {
				first, second := newSessionPair(t, setup)
				first.execute("BEGIN; INSERT INTO ledger (source) SELECT id FROM pending WHERE " + condition)
				second.execute(change)
				_, err := first.run(statement + "; COMMIT")
				require.ErrorContains(t, err, "errno 1213", "%s; %s; %s", condition, change, statement)
				second.requireRows("SELECT COUNT(*) FROM ledger", "0")
			}
		}
	}
}

func TestInsertsRepeatAnOutdatedLookup(t *testing.T) {
	const lookup = "(SELECT n FROM ward WHERE id = 1)"
	for _, body := range []string{
		"SET NEW.n = " + lookup, "BEGIN IF " + lookup + " > 0 THEN SET NEW.n = 1; END IF; END", "SET NEW.n = look_up()", "INSERT INTO setting SELECT NEW.id FROM ward WHERE id = 1",
		"BEGIN DECLARE found INT; SELECT n INTO found FROM ward WHERE id = 1; SET NEW.n = found; END", "UPDATE bed SET n = " + lookup + " WHERE id = 100",
	} {
		first, second := newSessionPair(t, wardSchema+"; CREATE FUNCTION look_up() RETURNS INT RETURN "+lookup)
		first.execute("DELIMITER //\nCREATE TRIGGER fill BEFORE INSERT ON log FOR EACH ROW " + body + "//")
		first.execute("BEGIN")
		for _, id := range []string{"1", "2", "3"} {
			_, err := first.run("INSERT INTO log VALUES (" + id + ", 0)")
			require.NoError(t, err, body)
			second.execute("UPDATE ward SET n = n + 1 WHERE id = 1")
		}
		first.requireRows("COMMIT; SELECT COUNT(*) FROM log", "3")
	}
}
