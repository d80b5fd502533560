package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runOnConnections runs steps of the form "NAME: SCRIPT", each on the connection with that name. The connection "peer" is of another node, which
// syncs before and after its step. Drops have their cutoff before the first step that reads or converts doses. It returns the node's first connection.
func runOnConnections(t *testing.T, steps ...string) testSession {
	node, peer := mergeScripts(t, doseSetup, "SELECT 1", "SELECT 1")
	sessions := map[string]testSession{"peer": peer.root}
	isCopying := false
	for _, step := range steps {
		name, script, _ := strings.Cut(step, ": ")
		if _, isOpen := sessions[name]; !isOpen {
			sessions[name] = node.openSession("root", "main")
		}
		node.syncWith(peer)
		if !isCopying && (strings.Contains(script, "SELECT") || strings.Contains(script, "SET mg")) {
			isCopying = true
			node.root.execute("SET GLOBAL mesh_drop_cutoff = 'now'")
			peer.root.execute("SET GLOBAL mesh_drop_cutoff = 'now'")
		}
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
		steps []string
		drop  string
	}{
		"reader and writer":      {[]string{createAmounts, readDoses, formatAmountInserts("writer", 1, 2, 3)}, dropDoseTable},
		"read before creation":   {[]string{readDoses, createAmounts, formatAmountInserts("writer", 1, 2, 3)}, dropDoseTable},
		"writer for each row":    {[]string{createAmounts, readDoses, formatAmountInserts("a", 1), formatAmountInserts("b", 2), formatAmountInserts("c", 3)}, dropDoseTable},
		"busy node":              {[]string{createAmounts, readDoses, formatAmountInserts("writer", 1), "user: SELECT * FROM rx", formatAmountInserts("writer", 2, 3)}, dropDoseTable},
		"ranges":                 {[]string{createAmounts, readDoses + " WHERE id < 2", formatAmountInserts("writer", 1), readDoses + " WHERE id >= 2", formatAmountInserts("writer", 2, 3)}, dropDoseTable},
		"column":                 {[]string{addColumn, "reader: SELECT id, dose FROM rx", fillColumn}, dropDoseColumn},
		"cleared source":         {[]string{createAmounts, readDoses, formatAmountInserts("writer", 1, 2, 3)}, "TRUNCATE rx;" + dropDoseTable},
		"column into a table":    {[]string{createAmounts, readDoses, formatAmountInserts("writer", 1, 2, 3)}, dropDoseColumn},
		"target with rows":       {[]string{createAmounts, formatAmountInserts("admin", 8, 9), readDoses, formatAmountInserts("reader", 1, 2, 3)}, dropDoseTable},
		"one row for each":       {[]string{createAmounts, formatAmountInserts("admin", 8, 9), readDoses, formatAmountInserts("reader", 1, 2, 3)}, dropDoseTable},
		"table of one row":       {[]string{"admin: DELETE FROM rx WHERE id > 1", createAmounts, formatAmountInserts("admin", 8, 9), readDoses, formatAmountInserts("reader", 1)}, dropDoseTable},
		"one update for each":    {[]string{createAmounts, formatAmountInserts("admin", 1, 2, 3), readDoses, "reader: UPDATE amounts SET amount = 7"}, dropDoseTable},
		"each row, then a flag":  {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2, 3), "reader: UPDATE rx SET drug = 'copied'"}, dropDoseTable},
		"each row, then deleted": {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2, 3), "reader: DELETE FROM rx WHERE id > 1"}, dropDoseTable},
		"older target":           {[]string{createAmounts, formatAmountInserts("admin", 9), "admin: DROP TABLE rx;" + doseSetup, readDoses, formatAmountInserts("reader", 1, 2)}, "TRUNCATE rx;" + dropDoseTable},
		"updates of the target":  {[]string{createAmounts, formatAmountInserts("admin", 1, 2), readDoses, "reader: UPDATE amounts SET amount = 7"}, dropDoseColumn},
		"target, then a flag":    {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2), "reader: UPDATE rx SET drug = 'copied'"}, dropDoseTable},
		"target, then a backup":  {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2)}, "CREATE TABLE backup AS SELECT * FROM rx;" + dropDoseTable},
		"target, then deletions": {[]string{createAmounts, formatAmountInserts("admin", 9), readDoses, formatAmountInserts("reader", 1, 2)}, "DELETE FROM rx WHERE id = 1; DELETE FROM rx WHERE id > 1;" + dropDoseTable},
		"lookup table":           {[]string{"admin: CREATE TABLE units (id INT PRIMARY KEY, name TEXT); INSERT INTO units VALUES (1, 'mg')", createAmounts, readDoses, "writer: SELECT * FROM units", formatAmountInserts("writer", 1, 2, 3)}, dropDoseTable},
		"few rows":               {[]string{createAmounts, readDoses + " WHERE drug = 'a'", formatAmountInserts("reader", 1)}, dropDoseTable},
		"few values":             {[]string{addColumn, readDoses, "reader: UPDATE rx SET mg = 50 WHERE id = 1"}, dropDoseColumn},
	} {
		for _, dropper := range []string{"reader", "admin", "peer"} {
			if (strings.HasPrefix(name, "each row, then") || name == "target, then a flag") && dropper != "reader" { // the reader changes the source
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
			for _, drop := range []string{"reader: " + dropDoseTable, "reader: " + dropDoseColumn} {
				if (strings.Contains(write+step, "DELETE") || strings.Contains(step, "TRUNCATE")) && strings.HasSuffix(drop, dropDoseColumn) {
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
			runOnConnections(t, copying, "user: "+editDose, "admin: "+dropDoseColumn).requireRows(listSchemaConflict, "[1]")
			runOnConnections(t, copying, "admin: "+dropDoseColumn).requireRows(listConflicts)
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

func TestDropTellsAUsersDeletionFromTheMigrations(t *testing.T) {
	const moreRows, drop = "admin: INSERT INTO rx VALUES (4, 'd', 1), (5, 'e', 1), (6, 'f', 1)", "admin: " + dropDoseTable
	formatDeletions := func(connection string, conditions ...string) string {
		return connection + ": DELETE FROM rx " + strings.Join(conditions, "; DELETE FROM rx ")
	}
	rowByRow := []string{"WHERE id = 2", "WHERE id = 3", "WHERE id = 4", "WHERE id = 5", "WHERE id = 6"}
	for name, test := range map[string]struct{ steps, expected []string }{
		"row by row":          {[]string{formatDeletions("user", "WHERE id = 1"), formatDeletions("admin", rowByRow...)}, []string{"[1]"}},
		"user is last":        {[]string{formatDeletions("admin", rowByRow...), formatDeletions("user", "WHERE id = 1")}, []string{"[1]"}},
		"user edits the copy": {[]string{"user: UPDATE rx2 SET dose = 0 WHERE id = 5", formatDeletions("user", "WHERE id = 1"), formatDeletions("admin", "WHERE id < 4", "WHERE id < 9")}, []string{"[1]"}},
		"several rows":        {[]string{formatDeletions("user", "WHERE id IN (1, 2)"), formatDeletions("admin", "LIMIT 2", "LIMIT 2")}, []string{"[1]", "[2]"}},
		"batch of one row":    {[]string{formatDeletions("peer", "WHERE id = 1"), formatDeletions("admin", "WHERE id < 3", "WHERE id >= 3")}, []string{"[1]"}},
		"equal statements":    {[]string{formatDeletions("admin", "WHERE drug IN ('a')", "WHERE drug IN ('b', 'c', 'd')", "WHERE dose = 1")}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnConnections(t, append(append([]string{moreRows, "admin: " + copyDoseTable}, test.steps...), drop)...).requireRows(listSchemaConflict, test.expected...)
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
