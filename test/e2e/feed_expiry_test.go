package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/feed"
)

func TestChangeFeedExpiresOnlyIfItHasPassedChangesThatBecomeReadable(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(pastSchema + "; CREATE USER ada IDENTIFIED BY 'secret'; GRANT SELECT ON main.p TO ada")
	ada, page := clinic.logIn("ada", "secret"), feed.Page{Cursor: clinic.runSQL("SELECT mesh_change_cursor()")}
	pollAfter := func(statements string) error {
		clinic.runSQL(statements)
		return ada.Call(t.Context(), "GET", "/changes?cursor="+page.Cursor, nil, &page)
	}
	require.NoError(t, pollAfter("UPDATE p SET name = 'x'"))
	require.NoError(t, pollAfter("REVOKE SELECT ON main.p FROM ada"))
	require.NoError(t, pollAfter("GRANT SELECT ON main.p TO ada"), "no change was omitted")

	require.NoError(t, pollAfter("DELETE FROM v"))
	require.NoError(t, pollAfter("GRANT INSERT ON main.v TO ada; CREATE TABLE other (id INT PRIMARY KEY); UPDATE p SET name = 'y'"))
	require.Len(t, page.Changes, 2)
	require.NoError(t, pollAfter("UPDATE p SET name = 'z'"))
	requireAPIError(t, 410, pollAfter("GRANT SELECT ON main.v TO ada"))
	require.NoError(t, ada.Call(t.Context(), "GET", "/changes?tables=p&cursor="+page.Cursor, nil, &page))
}

func TestChangeCursorNeedsOneSnapshot(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	const readCommitted = "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; "
	for _, start := range []string{readCommitted + "BEGIN", readCommitted + "SET autocommit = 0", "SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED; BEGIN"} {
		clinic.requireFailure("REPEATABLE READ", "sql", start+"; SELECT mesh_change_cursor()")
	}
	require.NotEmpty(t, clinic.runSQL(readCommitted+"SELECT mesh_change_cursor()"))
	require.NotEmpty(t, clinic.runSQL(readCommitted+"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; SET @c = mesh_change_cursor(); COMMIT; SELECT @c"))
}
