package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

const sharedAccountSchema = `CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, phone TEXT, code INT UNIQUE);
	CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE);
	INSERT INTO patients (id, name) VALUES (1, 'Solberg'), (2, 'Hagen'), (3, 'Lund'), (4, 'Berg'); INSERT INTO visits VALUES (1, 1, NULL);
	CREATE USER app; GRANT SELECT, INSERT, UPDATE, DELETE ON main.* TO app; GRANT EXECUTE ON PROCEDURE main.mesh_resolve_own TO app`

// newAuthoredConflicts runs appScript as the account app, and concurrently peerScript as root on a peer. It returns the session of app.
func newAuthoredConflicts(t *testing.T, appScript, peerScript string) (node, peer *testNode, app testSession) {
	node = newTestNode(t)
	node.root.execute(sharedAccountSchema)
	peer, app = node.newPeer(), node.openSession("app", "main")
	app.execute(appScript)
	peer.root.execute(peerScript)
	node.syncWith(peer)
	return node, peer, app
}

const editsOfTwoUsers = `SET mesh_user = 'ann'; UPDATE patients SET phone = 'a' WHERE id = 1; DELETE FROM patients WHERE id = 4;
	SET mesh_user = 'bo'; UPDATE patients SET phone = 'b' WHERE id = 2; SET mesh_user = ''; UPDATE patients SET phone = 'c' WHERE id = 3`

func selectKeysByAuthor(condition string) string {
	return "SELECT row_key FROM mesh_conflicts WHERE id IN (SELECT id FROM mesh_conflict_authors WHERE " + condition + ") ORDER BY CAST(row_key AS CHAR)"
}

func formatOwnResolution(condition, action string) string {
	return "SET @id = (SELECT id FROM mesh_conflicts WHERE " + condition + "); CALL mesh_resolve_own(@id, '" + action + "')"
}

func TestApplicationUserIsRecordedAndFiltered(t *testing.T) {
	node, peer, app := newAuthoredConflicts(t, editsOfTwoUsers, "UPDATE patients SET phone = 'peer'")
	peer.root.requireRows("SELECT author, user FROM mesh_commits WHERE author = 'app'", "app NULL", "app bo", "app ann", "app ann")
	peer.root.requireRows("SELECT COUNT(*) FROM mesh_commits WHERE user = 'ann'", "2")
	for condition, expected := range map[string][]string{
		"user = 'ann'": {"[1]", "[4]"}, "user IN ('bo', 'nobody')": {"[2]"}, "author = 'app' AND user IS NULL": {"[3]"},
		"author = 'root' AND user = 'ann'": nil, "node = 'absent'": nil, "author = 'root'": {"[1]", "[2]", "[3]", "[4]"},
	} {
		peer.root.requireRows(selectKeysByAuthor(condition), expected...)
	}
	peer.root.requireRows("SELECT /*+ LOOKUP_JOIN(c,a) JOIN_ORDER(c,a) */ COUNT(*) FROM mesh_conflicts c JOIN mesh_conflict_authors a USING (id)", "8")
	app.requireError(`SET mesh_user = 'a\0b'`, 1231)
	app.requireError("SET mesh_user = '"+strings.Repeat("a", 256)+"'", 1231)

	node.root.requireError("CALL mesh_resolve_all('keep', '--user=')", 1210)
	node.root.execute("CALL mesh_resolve_all('keep', '--author=app', '--user=bo'); CALL mesh_resolve_all('keep', '--search=BERG peer')")
	node.root.requireRows("SELECT row_key FROM mesh_conflicts", "[3]")
}

func TestConditionsOnOtherSystemTablesDoNotReadTheLog(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE stock (id INT PRIMARY KEY, amount INT); CALL mesh_set_policy('stock', 'amount', 'max')")
	session.requireRows("SELECT column_name, policy FROM mesh_policies WHERE table_name = 'stock'", "amount max")
	session.requireRows("SELECT id FROM mesh_local_conflicts WHERE kind <> 'check'")
}

func TestOwnResolutionSelectsOnlyOwnConflicts(t *testing.T) {
	_, _, app := newAuthoredConflicts(t, editsOfTwoUsers+"; SET mesh_user = 'ann'", "UPDATE patients SET phone = 'peer'")
	app.requireError(formatOwnResolution("row_key->'$[0]' = 2", "keep"), 1227)
	app.requireError("CALL mesh_resolve_own('keep', '--user=bo')", 1227)
	app.requireError("CALL mesh_resolve_own('keep', '--author=root')", 1227)
	app.execute("CALL mesh_resolve_own('keep')")
	app.requireRows("SELECT row_key FROM mesh_conflicts", "[2]", "[3]")
	app.execute("SET mesh_user = ''; " + formatOwnResolution("row_key->'$[0]' = 2", "keep"))
	app.requireRows("SELECT row_key FROM mesh_conflicts", "[3]")
}

func TestOwnResolutionDecidesNoConflictOfAnotherAuthor(t *testing.T) {
	_, _, app := newAuthoredConflicts(t, `SET mesh_user = 'bo'; UPDATE visits SET note = 'b'; UPDATE patients SET name = 'b' WHERE id = 2;
		SET mesh_user = 'ann'; UPDATE patients SET phone = 'a' WHERE id < 3; INSERT INTO patients (id, code) VALUES (5, 7)`,
		"UPDATE visits SET note = 'peer'; UPDATE patients SET name = 'peer', phone = 'peer'; INSERT INTO patients (id, code) VALUES (6, 7)")
	for _, condition := range []string{"column_name = 'phone' AND row_key->'$[0]' = 1", "column_name = 'phone' AND row_key->'$[0]' = 2"} {
		app.requireError(formatOwnResolution(condition, "delete"), 1227)
		app.execute(formatOwnResolution(condition, "keep"))
	}
	app.requireError(formatOwnResolution("row_key->'$[0]' = 6", "delete"), 1227)
	app.execute(formatOwnResolution("row_key->'$[0]' = 5", "delete"))
	app.requireRows("SELECT column_name FROM mesh_conflicts ORDER BY 1", "name", "note")
}

func TestOwnResolutionDoesNotChangeTheSchema(t *testing.T) {
	_, _, app := newAuthoredConflicts(t, "UPDATE visits SET note = 'a'", "ALTER TABLE visits DROP COLUMN note")
	app.requireError("CALL mesh_resolve_own('restore')", 1227)
}

func TestResolutionByAuthorRefusesAValueThatArrivedAfterTheListing(t *testing.T) {
	node, peer, app := newAuthoredConflicts(t, "SELECT 1", "SELECT 1")
	app.execute(editsOfTwoUsers + "; SET mesh_user = 'bo'")
	peer.root.execute("UPDATE patients SET phone = 'peer'")
	node.node.Pull(peer.node) // the peer's next write must not replace bo's, which can have the later clock
	app.requireRows("SELECT COUNT(*) FROM mesh_conflict_authors WHERE user = 'bo'", "1")
	app.execute("SELECT id, detail FROM mesh_conflicts WHERE id IN (SELECT id FROM mesh_conflict_authors WHERE user = 'bo')")
	peer.root.execute("UPDATE patients SET phone = 'third'")
	node.syncWith(peer)
	app.requireError("CALL mesh_resolve_own('keep')", 1105)
}

// BenchmarkConflictQueries reads all of 100,000 conflicts, and one user's 20, over the MySQL protocol.
func BenchmarkConflictQueries(b *testing.B) {
	node := newTestNode(b)
	node.root.execute(`CREATE TABLE stock (id INT PRIMARY KEY, amount INT); INSERT INTO stock WITH RECURSIVE numbers (n) AS
		(SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n < 499) SELECT 500 * a.n + b.n, 0 FROM numbers a, numbers b WHERE a.n < 200`)
	peer := node.newPeer()
	node.root.execute("UPDATE stock SET amount = 1")
	peer.root.execute("UPDATE stock SET amount = 2 WHERE id >= 20; SET mesh_user = 'clerk'; UPDATE stock SET amount = 2 WHERE id < 20")
	node.syncWith(peer)
	client := node.connect(node.listen(), RootAccount, testPassword, "")
	for name, query := range map[string]string{"All": "SELECT * FROM mesh_conflicts", "Own": selectKeysByAuthor("user = 'clerk'")} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := client.ExecContext(b.Context(), query)
				require.NoError(b, err)
			}
		})
	}
}

func TestBackfillDoesNotWidenAResolutionByAuthorInSQL(t *testing.T) {
	for _, listing := range []string{selectKeysByAuthor("author = 'app'"), "SELECT id FROM mesh_conflict_authors WHERE author LIKE 'app'"} {
		clinic := startEngine(t, storetest.NewNode(t, founderName, func(options *store.Options) { options.MinDeferredWeight = 1 }))
		clinic.root.execute("CREATE DATABASE IF NOT EXISTS main; USE main;" + sharedAccountSchema)
		laptop := clinic.newPeer()
		laptop.root.execute("UPDATE patients SET phone = 'laptop' WHERE id = 1")
		clinic.openSession("app", "main").execute(strings.Repeat("UPDATE patients SET phone = UUID();", 36))
		_, err := laptop.node.ApplySnapshot(t.Context(), laptop.node.StageSnapshot(clinic.node.ExportRequested(snapshot.Request{Base: laptop.node.GetCoverage(), CanBackfill: true})))
		require.NoError(t, err)
		laptop.root.execute("SELECT * FROM mesh_conflicts")
		require.Empty(t, laptop.root.execute(listing))

		view := clinic.node.AcquireView()
		commits, err := view.ReadCommits(t.Context(), laptop.node.GetGaps().ListRanges())
		view.Release()
		require.NoError(t, err)
		require.NoError(t, laptop.node.Backfill(t.Context(), []*commit.Segment{commit.EncodeSegment(commits)}))
		laptop.openSession("root", "main").execute(listing) // another client's listing does not count

		const resolution = "CALL mesh_resolve_all('keep', '--author=app', '--table=patients')"
		_, err = laptop.root.run(resolution)
		require.ErrorContains(t, err, "1 match, expected 0")
		require.Len(t, laptop.root.execute(listing), 1)
		laptop.root.requireRows(resolution+"; SELECT COUNT(*) FROM mesh_conflicts", "0")
	}
}
