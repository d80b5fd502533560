package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runOnConnections runs steps of the form "NAME: SCRIPT", each on the connection with that name. The connection "peer" is of another node, which
// syncs before and after its step. It returns the node's first connection.
func runOnConnections(t *testing.T, steps ...string) testSession {
	node, peer := mergeScripts(t, doseSetup, "SELECT 1", "SELECT 1")
	sessions := map[string]testSession{"peer": peer.root}
	for _, step := range steps {
		name, script, _ := strings.Cut(step, ": ")
		if _, isOpen := sessions[name]; !isOpen {
			sessions[name] = node.openSession("root", "main")
		}
		node.syncWith(peer)
		sessions[name].execute(script)
		node.syncWith(peer)
	}
	return node.root
}

const (
	createAmounts = "admin: CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit TEXT, source INT)"
	insertAmount  = "INSERT INTO amounts VALUES ('D%d', %[1]d000, 'mg', 0)"
	readDoses     = "reader: SELECT * FROM rx"
	listFirstRow  = "SELECT kind FROM mesh_conflicts WHERE CAST(row_key AS CHAR) = '[1]'"
)

func formatAmountInserts(connection string, ids ...int) string {
	var statements []string
	for _, id := range ids {
		statements = append(statements, fmt.Sprintf(insertAmount, id))
	}
	return connection + ": " + strings.Join(statements, ";")
}

func TestDropListsTheEditThatACopyBySeveralConnectionsMissed(t *testing.T) {
	const addColumn, fillColumn = "admin: ALTER TABLE rx ADD mg INT", "writer: UPDATE rx SET mg = 50 WHERE id = 1; UPDATE rx SET mg = 60 WHERE id = 2"
	for name, test := range map[string]struct {
		steps             []string
		drop              string
		isKnownOnlyToNode bool
	}{
		"reader and writer":      {[]string{createAmounts, readDoses, formatAmountInserts("writer", 1, 2, 3)}, dropDoseTable, false},
		"read before creation":   {[]string{readDoses, createAmounts, formatAmountInserts("writer", 1, 2, 3)}, dropDoseTable, false},
		"writer for each row":    {[]string{createAmounts, readDoses, formatAmountInserts("a", 1), formatAmountInserts("b", 2), formatAmountInserts("c", 3)}, dropDoseTable, false},
		"busy node":              {[]string{createAmounts, readDoses, formatAmountInserts("writer", 1), "user: SELECT * FROM rx", formatAmountInserts("writer", 2, 3)}, dropDoseTable, false},
		"ranges":                 {[]string{createAmounts, readDoses + " WHERE id < 2", formatAmountInserts("writer", 1), readDoses + " WHERE id >= 2", formatAmountInserts("writer", 2, 3)}, dropDoseTable, false},
		"column":                 {[]string{addColumn, "reader: SELECT id, dose FROM rx", fillColumn}, dropDoseColumn, false},
		"cleared source":         {[]string{createAmounts, readDoses, formatAmountInserts("writer", 1, 2, 3)}, "TRUNCATE rx;" + dropDoseTable, false},
		"column into a table":    {[]string{createAmounts, readDoses, formatAmountInserts("writer", 1, 2, 3)}, dropDoseColumn, false},
		"target with rows":       {[]string{createAmounts, formatAmountInserts("admin", 8, 9), readDoses, formatAmountInserts("reader", 1, 2, 3)}, dropDoseTable, true},
		"one row for each":       {[]string{createAmounts, formatAmountInserts("admin", 8, 9), readDoses, formatAmountInserts("reader", 1, 2, 3)}, dropDoseTable, true},
		"table of one row":       {[]string{"admin: DELETE FROM rx WHERE id > 1", createAmounts, formatAmountInserts("admin", 8, 9), readDoses, formatAmountInserts("reader", 1)}, dropDoseTable, true},
		"one update for each":    {[]string{createAmounts, formatAmountInserts("admin", 1, 2, 3), readDoses, "reader: UPDATE amounts SET amount = 7"}, dropDoseTable, true},
		"each row, then a flag":  {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2, 3), "reader: UPDATE rx SET drug = 'copied'"}, dropDoseTable, true},
		"each row, then deleted": {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2, 3), "reader: DELETE FROM rx WHERE id > 1"}, dropDoseTable, true},
		"older target":           {[]string{createAmounts, formatAmountInserts("admin", 9), "admin: DROP TABLE rx;" + doseSetup, readDoses, formatAmountInserts("reader", 1, 2)}, "TRUNCATE rx;" + dropDoseTable, true},
		"updates of the target":  {[]string{createAmounts, formatAmountInserts("admin", 1, 2), readDoses, "reader: UPDATE amounts SET amount = 7"}, dropDoseColumn, true},
		"target, then a flag":    {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2), "reader: UPDATE rx SET drug = 'copied'"}, dropDoseTable, true},
		"target, then a backup":  {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2)}, "CREATE TABLE backup AS SELECT * FROM rx;" + dropDoseTable, true},
		"target, then deletions": {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2)}, "DELETE FROM rx WHERE id = 1; DELETE FROM rx WHERE id > 1;" + dropDoseTable, true},
		"lookup table":           {[]string{"admin: CREATE TABLE units (id INT PRIMARY KEY, name TEXT); INSERT INTO units VALUES (1, 'mg')", createAmounts, readDoses, "writer: SELECT * FROM units", formatAmountInserts("writer", 1, 2, 3)}, dropDoseTable, false},
		"few rows":               {[]string{createAmounts, readDoses + " WHERE drug = 'a'", formatAmountInserts("reader", 1)}, dropDoseTable, true},
		"few values":             {[]string{addColumn, readDoses, "reader: UPDATE rx SET mg = 50 WHERE id = 1"}, dropDoseColumn, true},
	} {
		for _, dropper := range []string{"reader", "admin", "peer"} {
			if test.isKnownOnlyToNode && dropper == "peer" || strings.Contains(name, "target") && dropper != "reader" {
				continue
			}
			t.Run(name+",dropper="+dropper, func(t *testing.T) {
				t.Parallel()
				drop := dropper + ": " + test.drop
				runOnConnections(t, append(test.steps[:len(test.steps):len(test.steps)], "user: "+editDose+"; SELECT * FROM rx", drop)...).requireRows(listDoseDetails, "[1] 1")
				runOnConnections(t, append(test.steps[:len(test.steps):len(test.steps)], drop)...).requireRows(listConflicts)
			})
		}
	}
}

func TestDropListsTheMissedWriteDespiteFurtherStepsOfTheMigration(t *testing.T) {
	copying := []string{"admin: INSERT INTO rx VALUES (4, 'd', 1), (5, 'e', 1)", createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2, 3, 4, 5)}
	for _, step := range []string{
		"UPDATE rx SET dose = 0 WHERE id = 3",
		"UPDATE rx SET dose = 0 WHERE id = 1; UPDATE rx SET dose = 2 WHERE id = 1",
		"INSERT INTO rx VALUES (7, 'g', 1)",
		"UPDATE rx SET id = 7 WHERE id = 3",
		"DELETE FROM rx WHERE id = 3",
		"DELETE FROM rx WHERE id < 3; DELETE FROM rx WHERE id < 9",
		"UPDATE rx SET dose = NULL; UPDATE rx SET dose = 2 WHERE id = 3",
		"DELETE FROM rx; INSERT INTO rx VALUES (7, 'g', 1), (8, 'h', 1), (9, 'i', 1)",
		"UPDATE rx SET dose = 0 WHERE id = 3; SET @last = mesh_last_commit(); CALL mesh_revert(@last)",
		"DELETE FROM rx WHERE id = 3; SET @last = mesh_last_commit(); CALL mesh_revert(@last)",
		"TRUNCATE rx; INSERT INTO rx VALUES (7, 'g', 1), (8, 'h', 1), (9, 'i', 1)",
		"SELECT COUNT(*) FROM rx WHERE dose > 0",
		"SELECT id FROM rx WHERE drug = 'x'; CREATE TABLE steps (id INT PRIMARY KEY); INSERT INTO steps VALUES (1)",
		"SELECT * FROM rx",
	} {
		for _, write := range []string{"", "user: " + editDose, "peer: " + editDose, "user: DELETE FROM rx WHERE id = 1"} {
			for _, drop := range []string{"reader: " + dropDoseTable, "admin: " + dropDoseTable, "reader: " + dropDoseColumn} {
				// Another connection's drop takes a repeated scan for that of a worker.
				if step == "SELECT * FROM rx" && strings.HasPrefix(drop, "admin") || (strings.Contains(write+step, "DELETE") || strings.Contains(step, "TRUNCATE")) && strings.HasSuffix(drop, dropDoseColumn) {
					continue
				}
				t.Run(step+","+write+","+drop, func(t *testing.T) {
					t.Parallel()
					if write == "" {
						runOnConnections(t, slices.Concat(copying, []string{"reader: " + step, drop})...).requireRows(listConflicts)
					} else {
						runOnConnections(t, slices.Concat(copying, []string{write, "reader: " + step, drop})...).requireRows(listFirstRow, "schema")
					}
				})
			}
		}
	}
}

func TestDropListsTheEditThatAnUpsertOfTheSameTableMissed(t *testing.T) {
	for _, statements := range []string{
		"INSERT INTO rx (id, mg) SELECT id, dose * 1000 FROM rx AS old ON DUPLICATE KEY UPDATE mg = VALUES(mg)",
		"INSERT INTO rx (id, mg) SELECT * FROM (SELECT id, dose * 1000 AS n FROM rx) AS new ON DUPLICATE KEY UPDATE mg = new.n",
		"INSERT INTO rx (id) SELECT id FROM rx AS old ON DUPLICATE KEY UPDATE mg = rx.dose * 1000",
		"INSERT INTO rx (id) SELECT id FROM rx AS old ON DUPLICATE KEY UPDATE mg = old.dose * 1000",
		"REPLACE INTO rx SELECT id, drug, dose, dose * 1000 FROM rx",
		"REPLACE INTO rx SELECT * FROM (SELECT id, drug, dose, dose AS mg FROM rx) AS old",
		"REPLACE INTO rx SELECT id, drug, dose, dose * 1000 FROM rx WHERE id < 2; REPLACE INTO rx SELECT id, drug, dose, dose * 1000 FROM rx WHERE id >= 2",
	} {
		t.Run(statements, func(t *testing.T) {
			t.Parallel()
			copying := "admin: ALTER TABLE rx ADD mg INT;" + statements
			runOnConnections(t, copying, "user: "+editDose, "peer: "+dropDoseColumn).requireRows(listSchemaConflict, "[1]")
			runOnConnections(t, copying, "peer: "+dropDoseColumn).requireRows(listConflicts)
			runOnConnections(t, copying, "user: UPDATE rx SET drug = 'x'", "admin: ALTER TABLE rx DROP drug").requireRows(listConflicts)
			runOnConnections(t, copying, "user: "+editDose, "admin: "+statements, "peer: "+dropDoseColumn).requireRows(listConflicts)
		})
	}
}

func TestReplaceOfOtherRowsDoesNotRepeatAColumnCopy(t *testing.T) {
	for _, query := range []string{
		"SELECT 0, 'total', SUM(dose), SUM(mg) FROM rx",
		"SELECT id + 10, drug, dose, dose * 1000 FROM rx",
		"SELECT 3, 'c', 1, (SELECT MAX(dose) FROM rx)",
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			runOnConnections(t, "admin: ALTER TABLE rx ADD mg INT; UPDATE rx SET mg = dose * 1000", "peer: "+editDose, "admin: REPLACE INTO rx "+query+";"+dropDoseColumn).
				requireRows(listFirstRow, "schema")
		})
	}
}

func TestReplaceOfAColumnByItselfIsNoCopy(t *testing.T) {
	for _, query := range []string{"SELECT * FROM rx WHERE id = 2", "SELECT * FROM rx", "SELECT * FROM (SELECT * FROM rx WHERE id = 2) AS old"} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			runOnConnections(t, "admin: ALTER TABLE rx ADD mg INT; REPLACE INTO rx "+query, "user: "+editDose, "admin: "+dropDoseColumn).requireRows(listConflicts)
		})
	}
}

func TestDropAfterOrdinaryWorkOfSeveralConnectionsOpensNoConflict(t *testing.T) {
	const edit, dropTable, dropColumn = "user: " + editDose, "admin: " + dropDoseTable, "admin: " + dropDoseColumn
	const createNotes = "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT); INSERT INTO notes VALUES (1, 'a'), (2, 'b'), (3, 'c')"
	for name, steps := range map[string][]string{
		"lookups":           {createAmounts, readDoses + " WHERE id = 1", formatAmountInserts("writer", 1, 2, 3), edit, dropTable},
		"edit before read":  {createAmounts, edit, readDoses, formatAmountInserts("writer", 1, 2, 3), dropTable},
		"one row":           {createAmounts, readDoses, formatAmountInserts("writer", 1), edit, dropColumn},
		"requests":          {createAmounts, readDoses, formatAmountInserts("a", 1), readDoses, formatAmountInserts("b", 2), formatAmountInserts("c", 3), edit, dropColumn},
		"pooled connection": {createAmounts, readDoses, formatAmountInserts("user", 1), edit, formatAmountInserts("user", 2, 3), dropTable},
		"own edit":          {createAmounts, formatAmountInserts("admin", 9), "admin: SELECT * FROM rx;" + editDose, formatAmountInserts("admin", 1, 2), dropTable},
		"new database": {
			"admin: DROP TABLE rx; CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT, dose INT)", createAmounts, readDoses, formatAmountInserts("writer", 1),
			"user: INSERT INTO rx VALUES (1, 'a', 5), (2, 'b', 6); DELETE FROM rx WHERE id = 2", dropColumn,
		},
		"unrelated inserts": {createAmounts, formatAmountInserts("a", 9), readDoses, formatAmountInserts("reader", 1, 2, 3), edit, dropColumn},
		"fewer inserts":     {createAmounts, formatAmountInserts("a", 9), readDoses, formatAmountInserts("reader", 1, 2), edit, dropTable},
		"more inserts":      {createAmounts, formatAmountInserts("a", 9), readDoses, formatAmountInserts("reader", 1, 2, 3, 4), edit, dropTable},
		"worker rescans":    {createAmounts, formatAmountInserts("a", 9), readDoses, formatAmountInserts("reader", 1, 2, 3), edit, readDoses, dropTable},
		"grown table":       {createAmounts, formatAmountInserts("a", 9), readDoses, formatAmountInserts("reader", 1, 2, 3), "user: INSERT INTO rx (id) VALUES (4), (5), (6)", dropTable},
		"reads by key":      {readDoses, edit, "admin: ALTER TABLE rx ADD mg INT; SELECT dose FROM rx WHERE id = 1; UPDATE rx SET mg = 9 WHERE id = 1; UPDATE rx SET mg = 6 WHERE id = 2", dropColumn},
		"own later edit":    {createAmounts, formatAmountInserts("a", 9), readDoses, formatAmountInserts("reader", 1, 2), readDoses + ";" + editDose, dropTable},
		"own deletion":      {createAmounts, formatAmountInserts("a", 9), readDoses, formatAmountInserts("reader", 1, 2), "reader: DELETE FROM rx WHERE id = 1;" + dropDoseTable},
		"later statement":   {createAmounts, formatAmountInserts("a", 9), readDoses, edit, "reader: " + copyDoseTable, formatAmountInserts("reader", 1), "reader: " + dropDoseTable},
		"later scan":        {createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2), edit, readDoses, formatAmountInserts("reader", 3, 4), dropTable},
		"reload of a dump":  {"admin: " + createNotes, readDoses + "; SELECT * FROM notes", edit, "loader: DROP TABLE notes;" + createNotes + ";" + dropDoseTable},
		"load of a dump":    {"admin: " + createNotes, readDoses + "; SELECT * FROM notes", edit, "loader: CREATE DATABASE trial; USE trial;" + createNotes, dropTable},
		"other backfill":    {"admin: " + createNotes + "; ALTER TABLE notes ADD n INT", readDoses, "admin: SELECT * FROM notes; UPDATE notes SET n = 5 WHERE id = 1; UPDATE notes SET n = 6 WHERE id = 2", edit, dropColumn},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnConnections(t, steps...).requireRows(listConflicts)
		})
	}
}

func TestDropTellsAUsersDeletionFromTheMigrations(t *testing.T) {
	const copying, drop = "copier: INSERT INTO rx VALUES (4, 'd', 1), (5, 'e', 1), (6, 'f', 1);" + copyDoseTable, "admin: " + dropDoseTable
	formatDeletions := func(connection string, conditions ...string) string {
		return connection + ": DELETE FROM rx " + strings.Join(conditions, "; DELETE FROM rx ")
	}
	rowByRow := []string{"WHERE id = 2", "WHERE id = 3", "WHERE id = 4", "WHERE id = 5", "WHERE id = 6"}
	for name, test := range map[string]struct{ steps, expected []string }{
		"row by row":          {[]string{formatDeletions("user", "WHERE id = 1"), formatDeletions("copier", rowByRow...)}, []string{"[1]"}},
		"other connection":    {[]string{formatDeletions("user", "WHERE id = 1"), formatDeletions("admin", rowByRow...)}, []string{"[1]"}},
		"user is last":        {[]string{formatDeletions("copier", rowByRow...), formatDeletions("user", "WHERE id = 1")}, []string{"[1]"}},
		"user edits the copy": {[]string{"user: UPDATE rx2 SET dose = 0 WHERE id = 5", formatDeletions("user", "WHERE id = 1"), formatDeletions("admin", "WHERE id < 4", "WHERE id < 9")}, []string{"[1]"}},
		"several rows":        {[]string{formatDeletions("user", "WHERE id IN (1, 2)"), formatDeletions("admin", "LIMIT 2", "LIMIT 2")}, []string{"[1]", "[2]"}},
		"batch of one row":    {[]string{formatDeletions("peer", "WHERE id = 1"), formatDeletions("copier", "WHERE id < 3", "WHERE id >= 3")}, []string{"[1]"}},
		"equal statements":    {[]string{formatDeletions("copier", "WHERE drug IN ('a')", "WHERE drug IN ('b', 'c', 'd')", "WHERE dose = 1")}, nil},
		"loop of commands":    {[]string{formatDeletions("user", "WHERE id = 1"), formatDeletions("a", "LIMIT 2"), formatDeletions("b", "LIMIT 2"), formatDeletions("c", "LIMIT 2")}, []string{"[1]"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnConnections(t, append(append([]string{copying}, test.steps...), drop)...).requireRows(listSchemaConflict, test.expected...)
		})
	}
}

func TestTriggerStaysWithTheTableThatItsAuthorMeant(t *testing.T) {
	const createTrigger = "CREATE TRIGGER scale BEFORE INSERT ON rx FOR EACH ROW SET NEW.dose = NEW.dose * 1000"
	const replace, insert = "RENAME TABLE rx TO old; CREATE TABLE rx LIKE old", "INSERT INTO rx VALUES (9, 'z', 2); SELECT dose FROM rx WHERE id = 9"
	const recreate = "DROP TABLE rx; CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT, dose INT)"
	for _, migration := range []string{replace, replace + "; DROP TABLE old", recreate} {
		for _, scripts := range [][2]string{{createTrigger, migration}, {migration, createTrigger}} {
			node, _ := mergeScripts(t, doseSetup, scripts[0], scripts[1])
			node.root.requireRows(insert, "2")
			node.root.requireRows("SELECT detail LIKE '%the trigger is inactive%' FROM mesh_conflicts", "1")
			node.root.execute("CALL mesh_resolve_all('keep'); DELETE FROM rx;" + createTrigger)
			node.root.requireRows(insert, "2000")
		}
		node, _ := mergeScripts(t, doseSetup, createTrigger, migration+";"+createTrigger)
		node.root.requireRows(insert, "2000")
	}
	for _, script := range []string{
		"DELETE FROM rx; ALTER TABLE rx DROP PRIMARY KEY, ADD PRIMARY KEY (id, dose)",
		"DROP TABLE rx; CALL mesh_revert(mesh_last_commit())",
		"CALL mesh_branch('b'); USE `main@b`;" + recreate + ";" + createTrigger + "; USE main; CALL mesh_merge('b')",
	} {
		session := newTestNode(t).root
		session.execute(doseSetup + ";" + createTrigger + ";" + script)
		session.requireRows(insert, "2000")
		require.Empty(t, session.execute(listConflicts))
	}
}

func TestBackfillFromWholeRowsListsNoInsertOfAnotherColumnsDefault(t *testing.T) {
	const setup, fill = "admin: ALTER TABLE rx ALTER dose SET DEFAULT 0; ALTER TABLE rx ADD salt TEXT", "; UPDATE rx SET salt = 'x' WHERE id = 1; UPDATE rx SET salt = 'y' WHERE id = 2"
	const writes = "admin: INSERT INTO rx (id) VALUES (4); INSERT INTO rx (id, dose) VALUES (5, 9); UPDATE rx SET dose = 0 WHERE id = 1"
	for _, dropper := range []string{"admin: ", "peer: "} {
		runOnConnections(t, setup, "admin: SELECT * FROM rx"+fill, "admin: INSERT INTO rx (id) VALUES (4)", dropper+dropDoseColumn).requireRows(listConflicts)
		runOnConnections(t, setup, "admin: SELECT * FROM rx"+fill, writes, dropper+dropDoseColumn).requireRows(listSchemaConflict, "[1]", "[5]")
		runOnConnections(t, setup, "admin: SELECT id, dose FROM rx"+fill, writes, dropper+dropDoseColumn).requireRows(listSchemaConflict, "[1]", "[4]", "[5]")
	}
}
