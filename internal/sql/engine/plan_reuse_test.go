package engine

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sql/backend"
)

// warmUpCount is the number of executions after which a statement has a cached plan, if it can have one.
const warmUpCount = 8

// warmPlanCache plans text as warmUpCount executions would, and reports whether it then has a plan.
func (s testSession) warmPlanCache(ctx *sql.Context, text string) (hasPlan bool) {
	for range warmUpCount {
		if statement, _, err := s.parseStatement(ctx, text, false); err == nil {
			_, isQuery := statement.tree.(sqlparser.SelectStatement)
			s.transaction.Statement = backend.Statement{IsQuery: isQuery}
			root := s.state.plans.FindPlan(ctx, statement.reusable, s.engine.accounts.loadCount.Load())
			hasPlan = root != nil
		}
	}
	return hasPlan
}

func (s testSession) cachePlan(text string) (hasPlan bool) {
	require.NoError(s.t, s.runCommand(context.Background(), text, func(ctx *sql.Context) error {
		hasPlan = s.warmPlanCache(ctx, text)
		return nil
	}))
	return hasPlan
}

// requireCachedRows is requireRows for a statement that must run from the cache.
func (s testSession) requireCachedRows(text string, expected ...string) {
	s.t.Helper()
	require.True(s.t, s.cachePlan(text), text)
	s.requireRows(text, expected...)
}

func newReuseNode(t *testing.T) *testNode {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE wards (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, INDEX (name));
		CREATE TABLE beds (id INT PRIMARY KEY, ward INT, code VARCHAR(4), fee DECIMAL(5,2), since DATETIME, weight FLOAT,
			state ENUM('free', 'used'), UNIQUE (code), INDEX (ward, since), INDEX (fee));
		CREATE VIEW used_beds AS SELECT b.id, w.name, fee * 2 AS deposit FROM beds b JOIN wards w ON w.id = b.ward WHERE state = 'used';
		INSERT INTO wards VALUES (1, 'East'), (2, 'west'), (3, NULL);
		INSERT INTO beds VALUES (1, 1, 'a', 1.5, '2024-01-01', 1.1, 'free'), (2, 1, 'b', 2, '2024-01-01 10:00:00', 2, 'used'),
			(3, 2, '1', 2.25, '2024-03-01', NULL, 'used'), (4, NULL, NULL, NULL, NULL, 0, NULL), (0, 3, '', 0, '2023-12-31', 1.5, 'free')`)
	return node
}

// Each placeholder takes the literals of its list, first in their order and then at random.
func TestCachedPlansMatchFreshPlans(t *testing.T) {
	t.Parallel()
	literals := map[string][]string{
		"$int":  {"1", "2", "0", "3", "7", "02", "'2'", "'2x'", "1.5", "2.0", "-1", "NULL", "2147483648", "99999999999999999999"},
		"$text": {"'a'", "'b'", "''", "'EAST'", "'west'", "'a '", "'1'", "1", "0", "'much too long'", `'it''s'`, `'\a'`, "NULL"},
		"$fee":  {"1.5", "2.25", "1.50", "2", "1.499", "2.251", "1000", "'2.0'", "15e-1"},
		"$time": {"'2024-01-01'", "'2024-01-01 10:00:00'", "'2024-03-01 00:00:00.4'", "'2024-1-1'", "'2023-12-31 23:59:59'", "20240101"},
		"$enum": {"'free'", "'used'", "'USED'", "'other'", "1", "''"},
	}
	for _, template := range []string{
		"SELECT * FROM beds WHERE id = $int",
		"SELECT id, 7, 'x' FROM beds WHERE code = $text OR id = $int ORDER BY 1",
		"SELECT id FROM beds WHERE id IN ($int, $int, $int) ORDER BY id DESC",
		"SELECT id FROM beds WHERE code NOT IN ($text, $text) AND NOT id < $int ORDER BY id",
		"SELECT id FROM beds WHERE fee BETWEEN $fee AND $fee ORDER BY fee DESC LIMIT 2",
		"SELECT id FROM beds WHERE ward IN ($int, $int) AND since >= $time ORDER BY id",
		"SELECT id FROM beds WHERE ward = $int AND since < $time ORDER BY ward DESC, since DESC",
		"SELECT id FROM beds WHERE state = $enum AND weight <> $fee ORDER BY id",
		"SELECT id FROM wards WHERE name IN ($text, $text) ORDER BY id",
		"SELECT id FROM wards WHERE name > $text ORDER BY id",
		"SELECT w.id, COUNT(*), SUM(fee) FROM wards w LEFT JOIN beds b ON b.ward = w.id AND b.id <> $int WHERE w.id >= $int GROUP BY w.id ORDER BY 1",
		"SELECT /*+ HASH_JOIN(w, b) JOIN_ORDER(w, b) */ b.id, w.name FROM wards w JOIN beds b ON b.ward = w.id WHERE b.id > $int ORDER BY 1",
		"SELECT id FROM wards w WHERE EXISTS (SELECT 1 FROM beds b WHERE b.ward = w.id AND b.fee > $fee) AND id > $int ORDER BY id",
		"SELECT id FROM wards w WHERE 0 < (SELECT COUNT(*) FROM beds b WHERE b.ward = w.id AND w.id = $int) ORDER BY id",
		"SELECT id FROM beds WHERE id = $int /* = 'a' */ -- 5",
		"SELECT * FROM used_beds WHERE id = $int",
		"SELECT id FROM used_beds WHERE deposit > $fee OR name = $text ORDER BY id",
		"SELECT MAX(total) FROM (SELECT COUNT(*) AS total FROM beds WHERE id > $int GROUP BY ward) totals WHERE total >= $int",
		"UPDATE beds SET code = $text, fee = $fee, since = $time, state = $enum WHERE id = $int",
		"INSERT INTO beds (id, ward, weight) VALUES ($int, $int, $fee) ON DUPLICATE KEY UPDATE code = $text",
		"REPLACE INTO wards VALUES (1, $text), (5, $fee)",
		"DELETE FROM beds WHERE ward = $int",
	} {
		t.Run(template, func(t *testing.T) {
			t.Parallel()
			compareWithFreshPlans(t, template, literals)
		})
	}
}

func compareWithFreshPlans(t *testing.T, template string, literals map[string][]string) {
	node, random := newReuseNode(t), rand.New(rand.NewPCG(1, 0))
	for round := range 80 {
		text := template
		for _, name := range slices.Sorted(maps.Keys(literals)) {
			choices := literals[name]
			for index := 0; strings.Contains(text, name); index++ {
				choice := index
				if round > 0 {
					choice = random.IntN(3 + (len(choices)-3)*random.IntN(2))
				}
				text = strings.Replace(text, name, choices[choice], 1)
			}
		}
		if round == 0 {
			node.root.cachePlan(text) // fixes the arguments that cannot be parameters
			assert.True(t, node.root.cachePlan(text), text)
		}
		fresh := node.openSession(RootAccount, "main")
		assert.Equal(t, fresh.describeOutcome(text), node.root.describeOutcome(text), text)
		fresh.Close()
	}
}

// describeOutcome returns the result, warnings and effect of a statement, which it rolls back.
func (s testSession) describeOutcome(text string) string {
	s.execute("BEGIN")
	defer s.execute("ROLLBACK")
	var rows []string
	var columns []Column
	result, err := s.Execute(context.Background(), text, RowHandler{
		HandleColumns: func(described []Column) error { columns = described; return nil },
		HandleRow:     func(row []sqltypes.Value) error { rows = append(rows, fmt.Sprint(row)); return nil },
	})
	return fmt.Sprint(columns, rows, result, err, s.execute("TABLE beds"), s.execute("TABLE wards"))
}

func TestCachedPlanFollowsSchemaChanges(t *testing.T) {
	t.Parallel()
	node := newReuseNode(t)
	session, peer := node.openSession(RootAccount, "main"), node.newPeer()
	const query, insert = "SELECT * FROM wards WHERE id = 1", "INSERT INTO wards (id) VALUES (8)"
	session.requireCachedRows(query, "1 East")
	node.root.execute("ALTER TABLE wards ADD floor INT DEFAULT 2")
	session.requireRows(query, "1 East 2")

	session.requireCachedRows(query, "1 East 2")
	peer.root.execute("ALTER TABLE wards DROP name")
	node.syncWith(peer)
	session.requireRows(query, "1 2")

	require.True(t, session.cachePlan(insert))
	node.root.execute("CREATE TRIGGER raise BEFORE INSERT ON wards FOR EACH ROW SET NEW.floor = 9")
	session.requireRows(insert+"; SELECT floor FROM wards WHERE id = 8", "9")

	session.requireCachedRows(query, "1 2")
	node.root.execute("DROP TABLE wards; CREATE VIEW wards AS SELECT 1 AS id")
	session.requireRows(query, "1")

	node.root.execute("DROP VIEW wards; CREATE VIEW wards AS SELECT id, code FROM beds")
	session.requireCachedRows(query, "1 a")
	node.root.execute("CREATE OR REPLACE VIEW wards AS SELECT id, fee FROM beds")
	session.requireRows(query, "1 1.50")
}

func TestCachedPlanReadsSnapshotOfItsTransaction(t *testing.T) {
	t.Parallel()
	node := newReuseNode(t)
	session := node.openSession(RootAccount, "main")
	const query = "SELECT /*+ HASH_JOIN(b, w) JOIN_ORDER(b, w) */ w.name FROM beds b JOIN wards w ON w.id = b.ward WHERE b.id = 1"
	session.requireCachedRows(query, "East")
	session.requireRows("BEGIN; "+query, "East")
	node.root.execute("UPDATE wards SET name = 'North' WHERE id = 1; ALTER TABLE beds ADD floor INT")
	session.requireRows(query, "East")
	session.requireRows("COMMIT; "+query, "North")
	session.requireCachedRows(query, "North")
	session.requireRows("BEGIN; UPDATE wards SET name = 'South' WHERE id = 1; "+query, "South")
	session.requireRows("ROLLBACK; "+query, "North")
	require.True(t, session.cachePlan("DELETE FROM beds WHERE id = 1"))
	session.requireError("START TRANSACTION READ ONLY; DELETE FROM beds WHERE id = 1", 1792)
}

func TestCachedPlanFollowsDatabaseAndBranch(t *testing.T) {
	t.Parallel()
	session := newReuseNode(t).root
	const query, branchQuery = "SELECT name FROM wards WHERE id = 1", "SELECT name FROM `main@trial`.wards WHERE id = 1"
	session.execute("CALL mesh_branch('trial'); UPDATE `main@trial`.wards SET name = 'Trial'")
	session.requireCachedRows(query, "East")
	session.requireRows("USE `main@trial`; "+query, "Trial")
	session.execute("USE main")
	session.requireCachedRows(branchQuery, "Trial")
	session.execute("CALL mesh_branch_delete('trial', '--force')")
	session.requireError(branchQuery, mysql.ERBadDb)
	session.requireRows("CALL mesh_branch('trial'); "+branchQuery, "East")
}

func TestCachedPlanFollowsPrivileges(t *testing.T) {
	t.Parallel()
	node := newReuseNode(t)
	node.root.execute("CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT ON main.wards TO nurse; GRANT SELECT ON main.beds TO nurse")
	const query = "SELECT name FROM wards WHERE id = ?"
	session, pool := node.openSession("nurse", "main"), node.connect(node.listen(), "nurse", "secret", "")
	pool.SetMaxOpenConns(1)
	prepared, err := pool.Prepare(query)
	require.NoError(t, err)
	defer prepared.Close()
	var name string
	for range warmUpCount {
		require.NoError(t, prepared.QueryRow(2).Scan(&name))
	}
	require.NoError(t, prepared.QueryRow(1).Scan(&name))
	require.Equal(t, "East", name)
	session.requireCachedRows("SELECT name FROM wards WHERE id = 1", "East")
	node.root.execute("REVOKE SELECT ON main.wards FROM nurse")
	for range warmUpCount {
		_, err := session.run("SELECT name FROM wards WHERE id = 1")
		require.ErrorContains(t, err, "denied")
		require.ErrorContains(t, prepared.QueryRow(1).Scan(&name), "denied")
	}
}

func TestPreparingAgainChecksSchemaAndPrivileges(t *testing.T) {
	t.Parallel()
	node := newReuseNode(t)
	node.root.execute("CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT ON main.* TO nurse; GRANT INSERT ON main.* TO nurse")
	pool := node.connect(node.listen(), "nurse", "secret", "")
	pool.SetMaxOpenConns(1)
	prepare := func() error {
		prepared, err := pool.Prepare("SELECT name FROM wards WHERE id = ?")
		if err != nil {
			return err
		}
		return prepared.Close()
	}
	for _, test := range []struct{ change, expectedError, undo string }{
		{"ALTER TABLE wards RENAME COLUMN name TO title", "name", "ALTER TABLE wards RENAME COLUMN title TO name"},
		{"REVOKE SELECT ON main.* FROM nurse", "denied", "GRANT SELECT ON main.* TO nurse"},
	} {
		for range warmUpCount {
			require.NoError(t, prepare())
		}
		node.root.execute(test.change)
		require.ErrorContains(t, prepare(), test.expectedError)
		node.root.execute(test.undo)
	}
}

func TestCachedPlanFollowsSessionVariables(t *testing.T) {
	t.Parallel()
	session := newReuseNode(t).root
	const query = `SELECT "name" FROM wards WHERE id <= 2 ORDER BY id`
	session.requireCachedRows(query, "name", "name")
	session.requireRows("SET sql_mode = 'ANSI_QUOTES'; "+query, "East", "west")
	session.requireCachedRows(query, "East", "west")
	session.requireRows("SET sql_select_limit = 1; "+query, "East")
}

func TestCachedPlanFollowsBrokenConstraints(t *testing.T) {
	t.Parallel()
	node := newReuseNode(t)
	peer := node.newPeer()
	const query = "SELECT b.id FROM wards w JOIN beds b ON b.code = w.name WHERE w.id = 9 ORDER BY b.id"
	node.root.execute("INSERT INTO beds (id, code) VALUES (8, 'x'); INSERT INTO wards VALUES (9, 'x')")
	node.root.requireCachedRows(query, "8")
	node.root.requireCachedRows("SELECT DISTINCT code FROM beds WHERE code = 'x'", "x")
	peer.root.execute("INSERT INTO beds (id, code) VALUES (9, 'x')")
	node.syncWith(peer)
	node.root.requireRows(query, "8", "9")
	node.root.requireCachedRows("SELECT DISTINCT code FROM beds WHERE code = 'x'", "x")
}

func TestCachedInsertGeneratesNewValues(t *testing.T) {
	t.Parallel()
	session := newTestNode(t).root
	session.execute("CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, tag CHAR(36), made DATETIME(6) DEFAULT NOW(6))")
	const insert = "INSERT INTO notes (id, tag) VALUES (0, UUID())"
	require.True(t, session.cachePlan(insert))
	for range 3 {
		session.execute(insert)
		session.requireRows("SELECT MAX(id) = LAST_INSERT_ID() FROM notes", "1")
	}
	session.requireRows("SELECT COUNT(DISTINCT id), COUNT(DISTINCT tag) FROM notes", "3 3")
}

func TestPlansWithHiddenInputsAreNotCached(t *testing.T) {
	t.Parallel()
	session := newReuseNode(t).root
	session.execute("ALTER TABLE beds ADD INDEX (state); ALTER TABLE wards ADD floor INT, ADD INDEX (floor)")
	for _, text := range []string{
		"SELECT id FROM beds WHERE since < NOW()",
		"SELECT id FROM beds WHERE id = @chosen",
		"SELECT id FROM beds WHERE id = LAST_INSERT_ID()",
		"SELECT id FROM beds WHERE code = DATABASE()",
		"SELECT id FROM beds WHERE id = @@auto_increment_offset",
		"SELECT COUNT(*) FROM beds",
		"SELECT (SELECT COUNT(*) FROM wards), id FROM beds WHERE id = 1",
		"SELECT id FROM beds WHERE id = (SELECT MAX(id) FROM wards WHERE id < 3)",
		"SELECT * FROM wards LEFT JOIN (SELECT ward FROM beds LIMIT 1) chosen ON id > ward",
		"SELECT id FROM wards WHERE floor = 1 AND name = 'East'", // the rows decide between two indexes
		"SELECT kind FROM mesh_conflicts WHERE table_name = 'beds'",
	} {
		require.False(t, session.cachePlan(text), text)
		session.execute(text)
	}
}

func TestCachedPlanFollowsTimeZone(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	session := node.openSession(RootAccount, "main")
	session.execute(`CREATE TABLE doses (id INT PRIMARY KEY, given TIMESTAMP, INDEX (given)); INSERT INTO doses VALUES (1, '2024-01-01 10:00:00')`)
	const query, update = "SELECT MAX(given) FROM doses WHERE given > '2024-01-01 09:00:00'", "UPDATE doses SET given = '2024-01-01 12:00:00' WHERE id = 1"
	session.cachePlan(query)
	session.requireRows("SET time_zone = '+01:00'; "+query, "2024-01-01 11:00:00")
	session.cachePlan(query)
	require.True(t, session.cachePlan(update))
	session.requireRows("SET @@time_zone = '-02:00'; "+query, "NULL")
	session.execute(update)
	node.root.requireRows(query, "2024-01-01 14:00:00")
}
