package engine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var undoSeedCount = flag.Int("undo-seeds", 2, "the number of random scripts in TestHistoryReturnsToEachState")

const undoSchema = `
CREATE TABLE p (id INT PRIMARY KEY, a INT, b VARCHAR(9), u INT UNIQUE);
CREATE TABLE c (id INT PRIMARY KEY, parent INT, x INT COMMENT 'mesh:group=g', y INT COMMENT 'mesh:group=g',
	FOREIGN KEY (parent) REFERENCES p (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE n (id INT PRIMARY KEY, parent INT, z INT, FOREIGN KEY (parent) REFERENCES p (id) ON DELETE SET NULL);
CREATE TABLE k (v INT, w INT);
INSERT INTO p VALUES (1, 1, '1', 1), (2, 2, '2', 2); INSERT INTO c VALUES (1, 1, 1, 1); INSERT INTO n VALUES (1, 1, 1); INSERT INTO k VALUES (1, 1)`

// On one node nothing is concurrent, so reverts in reverse order, and a merge, must be exact and open no conflict.
func TestHistoryReturnsToEachState(t *testing.T) {
	scripts := []string{
		"ALTER TABLE p DROP COLUMN b; DELETE FROM p",
		"INSERT INTO p VALUES (4, 1, '4', 3); ALTER TABLE p DROP COLUMN b; DELETE FROM p",
		"UPDATE p SET b = NULL; ALTER TABLE p DROP COLUMN b",
		"ALTER TABLE c ADD e INT; UPDATE c SET e = 4; ALTER TABLE c DROP COLUMN e",
		"DELETE FROM n; DROP TABLE n",
		"DELETE FROM p; INSERT INTO p VALUES (1, 2, NULL, 1); ALTER TABLE p DROP COLUMN u",
		"INSERT INTO c VALUES (3, NULL, 2, 2); ALTER TABLE c DROP COLUMN x; UPDATE c SET y = 1",
		"ALTER TABLE n DROP COLUMN z; UPDATE n SET id = 4; DELETE FROM n",
		"ALTER TABLE c DROP COLUMN y; UPDATE c SET id = 3; UPDATE c SET id = 2",
		"ALTER TABLE c MODIFY y VARCHAR(9); UPDATE c SET y = NULL; DELETE FROM p",
	}
	for seed := range *undoSeedCount {
		scripts = append(scripts, generateScript(t, rand.New(rand.NewPCG(uint64(seed), 0))))
	}
	for index, script := range scripts {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			t.Log(script)
			statements := strings.Split(script, "; ")
			checkReverts(t, statements)
			checkMerges(t, statements)
		})
	}
}

func newUndoSession(t *testing.T) testSession {
	session := newTestNode(t).root
	session.execute(undoSchema)
	return session
}

func (s testSession) listColumns(table string) (names []string) {
	for _, description := range s.execute("SHOW COLUMNS FROM " + table) {
		names = append(names, description[:strings.IndexAny(description, " |")])
	}
	return names
}

// dumpState returns the columns and rows of each table, and the conflicts, in an order that depends on nothing else.
func (s testSession) dumpState() []string {
	state := s.execute("SELECT kind, table_name, row_key FROM mesh_conflicts")
	for _, table := range s.execute("SHOW TABLES") {
		columns := strings.Join(slices.Sorted(slices.Values(s.listColumns(table))), ", ")
		state = append(state, table+": "+columns)
		state = append(state, s.execute(fmt.Sprintf("SELECT '%s', %s FROM %[1]s", table, columns))...)
	}
	slices.Sort(state)
	return state
}

func (s testSession) getLastCommit() string { return s.execute("SELECT mesh_last_commit()")[0] }

// revertTo reverts commits, requires the state expected, and returns the revert.
func (s testSession) revertTo(expected []string, commits ...string) string {
	s.t.Helper()
	s.execute("CALL mesh_revert('" + strings.Join(commits, "', '") + "')")
	require.Equal(s.t, expected, s.dumpState())
	return s.getLastCommit()
}

// checkReverts undoes and redoes the statements one by one, and then all at once.
func checkReverts(t *testing.T, statements []string) {
	for _, isSingleRevert := range []bool{false, true} {
		session := newUndoSession(t)
		states, commits := [][]string{session.dumpState()}, []string(nil)
		for _, statement := range statements {
			session.execute(statement)
			states, commits = append(states, session.dumpState()), append(commits, session.getLastCommit())
		}
		if isSingleRevert {
			session.revertTo(states[len(commits)], session.revertTo(states[0], commits...))
			continue
		}
		for index := range slices.Backward(commits) {
			commits[index] = session.revertTo(states[index], commits[index])
		}
		for index, revert := range commits {
			session.revertTo(states[index+1], revert)
		}
	}
}

// checkMerges runs the statements on a branch, which it merges after the first third and at the end.
func checkMerges(t *testing.T, statements []string) {
	node := newUndoSession(t)
	node.execute("CALL mesh_branch('trial')")
	for _, part := range [][]string{statements[:len(statements)/3], statements[len(statements)/3:]} {
		before := node.dumpState()
		node.execute("USE `main@trial`; " + strings.Join(part, "; "))
		after, previousCommit := node.dumpState(), node.getLastCommit()
		node.execute("USE main; CALL mesh_merge('trial')")
		require.Equal(t, after, node.dumpState())
		if merge := node.getLastCommit(); merge != previousCommit && len(part) > len(statements)/3 {
			node.revertTo(after, node.revertTo(before, merge))
		}
	}
}

// generateScript returns random statements, each of which makes a commit when they run in order.
func generateScript(t *testing.T, random *rand.Rand) string {
	const statementCount = 14
	session := newUndoSession(t)
	var statements []string
	for attempt := 0; len(statements) < statementCount && len(session.execute("SHOW TABLES")) > 0; attempt++ {
		statement, previousCommit := generateStatement(session, random, fmt.Sprint("name", attempt)), session.getLastCommit()
		if _, err := session.run(statement); err == nil && session.getLastCommit() != previousCommit {
			statements = append(statements, statement)
		}
	}
	return strings.Join(statements, "; ")
}

func generateStatement(session testSession, random *rand.Rand, newName string) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	pickValue := func() string { return pick("1", "2", "3", "4", "NULL") }
	table := pick(session.execute("SHOW TABLES")...)
	columns := session.listColumns(table)
	var values []string
	for range columns {
		values = append(values, pickValue())
	}
	// Retyping the first column, which is the key, replaces the table, and reverts cannot reuse a table's name.
	retyped := pick(columns[min(1, len(columns)-1):]...)
	change := pick("ALTER TABLE {table} ADD {name} INT DEFAULT {value}", "ALTER TABLE {table} DROP COLUMN {column}", pick(
		"ALTER TABLE {table} RENAME COLUMN {column} TO {name}", "ALTER TABLE {table} MODIFY {retyped} VARCHAR(9)", "DROP TABLE {table}",
		"CREATE TABLE {name} (id INT PRIMARY KEY, q INT)", "RENAME TABLE {table} TO {name}", "CREATE UNIQUE INDEX {name} ON {table} ({column})"))
	write := pick("INSERT INTO {table} VALUES ({row})", "REPLACE INTO {table} VALUES ({row})", "UPDATE {table} SET {column} = {value}{filter}",
		"DELETE FROM {table}{filter}")
	return strings.NewReplacer("{table}", table, "{column}", pick(columns...), "{retyped}", retyped, "{name}", newName,
		"{value}", pickValue(),
		"{row}", strings.Join(values, ", "), "{filter}", pick("", " WHERE "+columns[0]+" = "+pickValue())).Replace(pick(write, write, write, change))
}
