package mysql_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// triggeringWrites are statements of each kind on the table t, with rows that they change and rows that they do not.
var triggeringWrites = []string{
	"INSERT INTO t VALUES (1, 5, 'a'), (2, 6, 'b'), (3, 7, 'c'), (4, '8', 4)",
	"INSERT IGNORE INTO t SELECT id + 3, n, 'd' FROM w ORDER BY id",
	"INSERT INTO t VALUES (1, 5, 'a'), (2, 0, 'b'), (6, 9, 'e') ON DUPLICATE KEY UPDATE n = VALUES(n)",
	"REPLACE INTO t VALUES (6, 1, 'f'), (7, 2, 'g')",
	"UPDATE t SET n = 7 WHERE id < 5 ORDER BY id",
	"UPDATE w JOIN t x ON x.id >= w.id AND x.id = 2 SET x.n = x.n + 1",
	"UPDATE w LEFT JOIN t ON t.id = w.id + 6 SET t.s = 'g'",
	"DELETE FROM t WHERE id > 2 ORDER BY id",
	"DELETE t FROM t JOIN w ON t.id < w.id",
	"DELETE FROM t",
}

// requireSameTriggerEffects creates the tables t, u and w and then triggers, and compares the effects of triggeringWrites.
func requireSameTriggerEffects(reference, tested *session, triggers ...string) {
	for _, side := range []*session{reference, tested} {
		side.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, s VARCHAR(10) COLLATE utf8mb4_general_ci)", "CREATE TABLE u (id INT PRIMARY KEY, n INT)",
			"CREATE TABLE w LIKE u", "INSERT INTO u VALUES (1, 10), (2, 20)", "INSERT INTO w VALUES (1, 100), (2, 200)", "SET @trace = ''")
		side.execute(triggers...)
		defer side.execute("DROP TABLE t, u, w")
	}
	pair := sessionPair{reference: reference, tested: tested}
	for _, write := range triggeringWrites {
		// MariaDB's row count of a REPLACE of an equal row depends on the table.
		difference := pair.findDifference(statement{text: write, isWrite: !strings.HasPrefix(write, "REPLACE")}) +
			pair.findDifference(statement{text: "SELECT id, n, HEX(s) FROM t UNION ALL SELECT id, n, 'u' FROM u"}) +
			pair.findDifference(statement{text: "SELECT @trace"}) + pair.findDifference(statement{text: "SET @trace = ''"})
		if !assert.Empty(tested.t, difference, "%s\n%s", triggers[0], write) {
			return
		}
	}
}

func TestTriggersMatchMariaDB(t *testing.T) {
	f := newFixture(t)
	reference, tested := f.connect(f.startMariaDB(), "main"), f.connect(f.clinic, "main")
	requireSameOutcomes(reference, tested, []string{"CREATE PROCEDURE add_half(INOUT n INT) SET n = n * 1.5"}, true)
	bodies, err := os.ReadFile("testdata/trigger_bodies.sql")
	require.NoError(t, err)
	for body := range strings.Lines(string(bodies)) {
		requireSameTriggerEffects(reference, tested,
			"CREATE TRIGGER inserting BEFORE INSERT ON t FOR EACH ROW "+body, "CREATE TRIGGER updating BEFORE UPDATE ON t FOR EACH ROW "+body)
	}
	var tracers []string
	for event, fields := range map[string]string{"INSERT": "NEW.id, NEW.n", "UPDATE": "OLD.id, OLD.n, NEW.n", "DELETE": "OLD.id, OLD.n"} {
		for _, time := range []string{"BEFORE", "AFTER"} {
			for index, order := range []string{"", "PRECEDES " + time + event + "0", "FOLLOWS " + time + event + "1", ""} {
				tracers = append(tracers, fmt.Sprintf("CREATE TRIGGER %s%s%d %[1]s %[2]s ON t FOR EACH ROW %[4]s SET @trace = CONCAT_WS(' ', @trace, '%.1[1]s%.1[2]s%[3]d', %[5]s)",
					time, event, index, order, fields))
			}
		}
	}
	requireSameTriggerEffects(reference, tested, tracers...)
}
