package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/feed"
)

const pastSchema = `CREATE TABLE p (id INT PRIMARY KEY, name VARCHAR(9));
	CREATE TABLE v (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE ON UPDATE CASCADE);
	CREATE VIEW counts (who, total) AS SELECT name, COUNT(*) FROM p JOIN v ON v.p = p.id GROUP BY name;
	INSERT INTO p VALUES (1, 'a'), (2, 'b'); INSERT INTO v VALUES (10, 1), (11, 1), (20, 2)`

func TestAsOfShowsEarlierRowsAndSchema(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, pastSchema)
	id := clinic.commitSQL("INSERT INTO v VALUES (12, 1)")
	arrival := clinic.runSQL("SELECT arrival_time FROM mesh_commits WHERE id = '" + id + "'")
	clinic.runSQL(`DELETE FROM p WHERE id = 1; UPDATE p SET id = 3, name = 'c'; DROP VIEW counts; RENAME TABLE v TO visits;
		ALTER TABLE p RENAME COLUMN name TO label; CREATE USER ada IDENTIFIED BY 'secret'; GRANT SELECT ON main.p TO ada;
		CREATE TABLE v (id INT PRIMARY KEY); GRANT SELECT ON main.v TO ada`)
	clinic.killAndStart()
	database := clinic.openSQL("main")
	for query, expected := range map[string]string{
		"SELECT COUNT(*) FROM p AS OF ?": "2",
		"SELECT GROUP_CONCAT(name, v.id ORDER BY v.id) FROM p AS OF ? JOIN v AS OF ? ON v.p = p.id WHERE p.id = 1": "a10,a11,a12",
		"SELECT total FROM counts AS OF ? WHERE who = 'a'":                                                         "3",
		"SELECT (SELECT MAX(id) FROM main.v AS OF ? old WHERE old.p < p.id) FROM p":                                "20",
		"SELECT CONCAT(name, label) FROM p AS OF ? old JOIN p ON p.id = old.id + 1":                                "bc",
	} {
		for _, point := range []string{id, arrival} {
			var literal, prepared string
			assert.NoError(t, database.QueryRowContext(t.Context(), strings.ReplaceAll(query, "?", "'"+point+"'")).Scan(&literal), query)
			assert.NoError(t, database.QueryRowContext(t.Context(), query, []any{point, point}[:strings.Count(query, "?")]...).Scan(&prepared), query)
			assert.Equal(t, []string{expected, expected}, []string{literal, prepared}, query)
		}
	}
	asOf := " AS OF '" + id + "' "
	for query, expected := range map[string]string{
		"SELECT * FROM p AS OF '2999-01-01'": "its clock reads", "SELECT * FROM p AS OF '2001-01-01'": "no longer has", "SELECT * FROM p AS OF 'x'": "expected a commit ID",
		"SELECT * FROM visits" + asOf: "no stored table", "UPDATE p" + asOf + "SET name = 'x'": "cannot be changed", "CREATE VIEW w AS SELECT * FROM p" + asOf: "definition of a view",
		"CREATE TRIGGER t BEFORE INSERT ON v FOR EACH ROW SET NEW.id = (SELECT MAX(id) FROM p" + asOf + ")": "trigger or routine",
		"CREATE PROCEDURE r() SELECT * FROM p" + asOf:                                                       "trigger or routine",
	} {
		_, err := database.ExecContext(t.Context(), query)
		assert.ErrorContains(t, err, expected, query)
	}
	ada := clinic.logIn("ada", "secret")
	assert.NoError(t, ada.Call(t.Context(), "POST", "/query", map[string]string{"sql": "SELECT * FROM p" + asOf}, nil))
	assert.ErrorContains(t, ada.Call(t.Context(), "POST", "/query", map[string]string{"sql": "SELECT * FROM v" + asOf}, nil), "denied")
	assert.Equal(t, "b", clinic.runSQL("UPDATE p JOIN p"+asOf+"old ON old.id = 2 SET p.label = old.name; SELECT label FROM p"))
	assert.Equal(t, "4", clinic.runSQL("CREATE TABLE copy AS SELECT * FROM v"+asOf+"; SELECT COUNT(*) FROM copy"))
	assert.Equal(t, "2", clinic.runSQL("SET @c = '"+id+"'; PREPARE s FROM 'SELECT COUNT(*) FROM p AS OF ?'; EXECUTE s USING @c"))
	assert.Equal(t, "4|-05:00", clinic.runSQL("SET time_zone = '-05:00'; SELECT COUNT(*), @@time_zone FROM copy AS /* present */ OF NOW(6)"))
	laptop.syncWith(clinic)
	clinic.collectAll()
	clinic.requireFailure("gc has removed", "sql", "SELECT * FROM p"+asOf)
}

// readChanges reads the feed in pages of one change.
func (n testNode) readChanges(cursor string) (changes []string, next string) {
	page := feed.Page{Cursor: cursor, HasMore: true}
	for page.HasMore {
		page.Changes = nil
		require.NoError(n.t, n.GetClient().Call(n.ctx, "GET", "/changes?limit=1&cursor="+page.Cursor, nil, &page))
		for _, change := range page.Changes {
			changes = append(changes, fmt.Sprintf("%s%s %s %s %t", change.Table, change.Key, change.Before, change.After, change.IsEvicted))
		}
	}
	return changes, page.Cursor
}

func TestChangeFeedFollowsSyncAcrossARestart(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, pastSchema+"; CREATE USER ada IDENTIFIED BY 'secret'; GRANT SELECT ON main.p TO ada")
	start := clinic.runSQL("SELECT mesh_change_cursor()")
	ada, waited := clinic.logIn("ada", "secret"), make(chan error)
	var page feed.Page
	go func() { waited <- ada.Call(t.Context(), "GET", "/changes?wait=5m&cursor="+start, nil, &page) }()
	laptop.runSQL("UPDATE p SET id = 3 WHERE id = 2")
	laptop.syncWith(clinic)
	require.NoError(t, <-waited)
	require.Len(t, page.Changes, 2)
	require.ErrorContains(t, ada.Call(t.Context(), "GET", "/changes?tables=v&cursor=now", nil, nil), "needs SELECT")
	clinic.killAndStart()
	changes, end := clinic.readChanges(start)
	require.ElementsMatch(t, []string{
		`p[2] {"id":2,"name":"b"} null false`, `p[3] null {"id":3,"name":"b"} false`, `v[20] {"id":20,"p":2} {"id":20,"p":3} false`,
	}, changes)
	require.Equal(t, 4, strings.Count(strings.TrimSpace(clinic.runCommand("changes", "--cursor", start))+"\n", "\n"))
	laptop.requireResponse(410, "GET", "/changes?cursor="+start, "")
	clinic.requireResponse(400, "GET", "/changes?cursor=x", "")
	clinic.collectAll()
	clinic.requireResponse(410, "GET", "/changes?cursor="+start, "")
	changes, next := clinic.readChanges(end)
	require.Empty(t, changes)
	require.Equal(t, end, next)
	clinic.runSQL("CREATE USER bob IDENTIFIED BY 'secret'")
	_, next = clinic.readChanges(end)
	require.Equal(t, end, next)
}

func TestChangeFeedOfAScopeReportsEvictions(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east).start()
	start := laptop.runSQL("SELECT mesh_change_cursor()")
	id := laptop.commitSQL("DELETE FROM visits")
	east.runSQL("UPDATE patients SET clinic = 3 - clinic WHERE id IN (2, 3)")
	laptop.syncWith(east)
	changes, _ := laptop.readChanges(start)
	require.Len(t, changes, 5)
	for _, expected := range []string{`visits\[10\] \S+ null false`, `patients\[2\] \S+ null true`, `patients\[3\] null \S+ false`, `visits\[30\] null \S+ false`} {
		require.Regexp(t, expected, strings.Join(changes, "\n"))
	}
	laptop.requireFailure("no longer has", "sql", "SELECT * FROM visits AS OF '"+id+"'")
}

func TestChangeFeedExpiresWhenATableGetsAnUnreadableName(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(pastSchema + "; CREATE USER ada IDENTIFIED BY 'secret'; GRANT SELECT ON main.p TO ada; GRANT SELECT ON main.v TO ada")
	start, ada := clinic.runSQL("SELECT mesh_change_cursor()"), clinic.logIn("ada", "secret")
	clinic.runSQL("DELETE FROM p WHERE id = 2; RENAME TABLE v TO archive; CREATE TABLE v (id INT PRIMARY KEY)")
	var page feed.Page
	for _, tables := range []string{"", "tables=v", "tables=p&tables=v"} {
		requireAPIError(t, 410, ada.Call(t.Context(), "GET", "/changes?cursor="+start+"&"+tables, nil, &page))
	}
	require.NoError(t, ada.Call(t.Context(), "GET", "/changes?tables=p&cursor="+start, nil, &page))
	require.Len(t, page.Changes, 1)
	clinic.runSQL("DELETE FROM archive; INSERT INTO v VALUES (1)")
	require.NoError(t, ada.Call(t.Context(), "GET", "/changes?cursor="+page.Cursor, nil, &page))
	require.Len(t, page.Changes, 1)
	require.Equal(t, "v", page.Changes[0].Table)
}

func TestAsOfRefusesATimeAfterTheCorrectionOfAClock(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(pastSchema)
	earlier := clinic.runSQL("SELECT NOW(6)")
	arrival := clinic.runSQL("SELECT arrival_time FROM mesh_commits WHERE id = '" + clinic.commitSQL("INSERT INTO p VALUES (3, 'c')") + "'")
	clinic.restartWith("--clock-offset", "720h")
	clinic.runSQL("DELETE FROM p")
	clinic.restartWith("--clock-offset", "0s")
	corrected := clinic.runSQL("SELECT NOW(6)")
	for _, statement := range []string{"DO 0", "INSERT INTO p VALUES (4, 'd')"} {
		clinic.runSQL(statement)
		clinic.requireFailure("clock was set back", "sql", "SELECT * FROM p AS OF '"+corrected+"'")
		require.Equal(t, "2|3", clinic.runSQL("SELECT (SELECT COUNT(*) FROM p AS OF '"+earlier+"'), COUNT(*) FROM p AS OF '"+arrival+"'"))
	}
}
