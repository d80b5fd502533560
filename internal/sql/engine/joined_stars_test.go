package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const joinedTables = "CREATE TABLE patients (id INT PRIMARY KEY); CREATE TABLE doses (Amount INT, id INT PRIMARY KEY); CREATE TABLE copies (amount INT, id INT); " +
	"INSERT INTO patients VALUES (1); INSERT INTO doses VALUES (7, 1)"

func TestJoinedStarKeepsTheOrderInEachKindOfStatement(t *testing.T) {
	const (
		query  = "SELECT doses.* FROM patients JOIN doses USING (id)"
		insert = "INSERT INTO copies " + query
	)
	for name, script := range map[string]string{
		"insert":     insert,
		"plan cache": strings.Repeat("DELETE FROM copies; "+insert+" WHERE id = 1; ", 5),
		"prepare":    "PREPARE s FROM '" + insert + " WHERE id = ? LIMIT ?'; SET @id = 1; EXECUTE s USING @id, @id",
		"create":     "DROP TABLE copies; CREATE TABLE copies AS " + query,
		"view write": "CREATE VIEW v AS SELECT * FROM copies; INSERT INTO v " + query,
		"upsert":     insert + " ON DUPLICATE KEY UPDATE copies.amount = (SELECT 1)",
		"procedure":  "CREATE PROCEDURE p(n INT) " + insert + " WHERE id = n; CALL p(1)",
		"trigger":    "CREATE TABLE t (n INT); CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW " + insert + " WHERE id = NEW.n; INSERT INTO t VALUES (4), (3), (2), (1)",
		"into":       query + " INTO @amount, @id; INSERT INTO copies VALUES (@amount, @id)",
		"locking":    "BEGIN; " + query + " FOR UPDATE OF doses; " + insert + " FOR UPDATE; COMMIT",
		"as of":      "INSERT INTO copies SELECT doses.* FROM patients JOIN doses AS OF NOW(6) USING (id)",
		"branch":     "CALL mesh_branch('trial'); INSERT INTO copies SELECT `main@trial`.doses.* FROM patients JOIN `main@trial`.doses USING (id)",
	} {
		t.Run(name, func(t *testing.T) {
			newTestNode(t).root.requireRows(joinedTables+"; "+script+"; SELECT * FROM copies", "7 1")
		})
	}
}

func TestJoinedStarTakesAliasThatEqualsTableOfOtherDatabase(t *testing.T) {
	newTestNode(t).root.requireRows(joinedTables+"; CREATE DATABASE archive; CREATE TABLE archive.d (id INT, n INT); INSERT INTO archive.d VALUES (1, 9); "+
		"SELECT * FROM archive.d JOIN (SELECT * FROM doses) d USING (id)", "1 9 7")
}

func TestPreparedJoinedStarKeepsTheOrder(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(joinedTables)
	statement, err := node.connect(node.listen(), RootAccount, testPassword, "").Prepare("SELECT doses.* FROM patients JOIN doses USING (id) WHERE id = ?")
	require.NoError(t, err)
	defer statement.Close()
	for range 5 {
		var amount, id int
		require.NoError(t, statement.QueryRow(1).Scan(&amount, &id))
		require.Equal(t, []int{7, 1}, []int{amount, id})
	}
}

func TestPreparedNaturalJoinFollowsTheSchema(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows(joinedTables+"; PREPARE s FROM 'SELECT COUNT(*) FROM patients NATURAL JOIN doses'; EXECUTE s", "1")
	session.requireRows("ALTER TABLE patients ADD amount INT DEFAULT 8; EXECUTE s", "0")
}

// The reference is a view of the query, whose text has ON and no star. Its columns get new names, since a star can repeat one.
func TestRandomJoinedStarsEqualTheirViews(t *testing.T) {
	session, random, comparedCount := newTestNode(t).root, rand.New(rand.NewPCG(1, 2)), 0
	session.execute("CREATE TABLE a (x INT, Id INT, k INT); CREATE TABLE b (k INT, y INT, id INT); CREATE TABLE c (z INT, K INT); CREATE TABLE d (u INT, id INT); " +
		"INSERT INTO a VALUES (10, 1, 2), (11, 3, 2); INSERT INTO b VALUES (2, 20, 1), (4, 21, 5); INSERT INTO c VALUES (30, 2), (31, 6); INSERT INTO d VALUES (40, 1), (41, 5)")
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for range 300 {
		from := pick("a", "b") + " t0"
		for index := range 1 + random.IntN(3) {
			table := fmt.Sprint(pick("a", "b", "c", "d", "(SELECT * FROM a)"), " t", index+1)
			from += fmt.Sprintf(pick(" JOIN %s USING (id)", " LEFT JOIN %s USING (K)", " RIGHT JOIN %s USING (k)", " JOIN %s USING (k, id)", " NATURAL JOIN %s", " NATURAL RIGHT JOIN %s", " JOIN %s ON TRUE"), table)
		}
		query := "SELECT " + pick("*", "*", "t0.*", "t1.*", "t1.*, t0.*") + " FROM " + from
		if actual, err := session.run(query); err == nil && len(actual) > 0 {
			var names []string
			for index := range strings.Fields(actual[0]) {
				names = append(names, fmt.Sprint("c", index))
			}
			if _, err := session.run("CREATE OR REPLACE VIEW v (" + strings.Join(names, ", ") + ") AS " + query); err != nil {
				require.Fail(t, "only the view is refused", "%s: %v", query, err)
			}
			require.ElementsMatch(t, session.execute("SELECT * FROM v"), actual, query)
			comparedCount++
		}
	}
	require.Greater(t, comparedCount, 100)
}
