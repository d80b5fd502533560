package engine

import (
	"bytes"
	"context"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/storage/valuestore"
)

// newPhotoNodes returns a writer of six lazy values, and a peer that has only their references.
func newPhotoNodes(t *testing.T) (writer, peer *testNode) {
	writer = startEngine(t, storetest.NewNode(t, founderName))
	writer.root.execute(`CREATE DATABASE IF NOT EXISTS main; USE main; CREATE TABLE visits (id INT PRIMARY KEY); INSERT INTO visits VALUES (1), (2);
		CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB, notes LONGTEXT, caption VARCHAR(40), visit_id INT,
			FOREIGN KEY (visit_id) REFERENCES visits (id) ON DELETE CASCADE ON UPDATE CASCADE);
		CALL mesh_set_policy('photos', 'image', 'lazy'); CALL mesh_set_policy('photos', 'notes', 'lazy');
		INSERT INTO photos VALUES (71, REPEAT('a', 70000), REPEAT('é', 9000), 'x', 1), (72, REPEAT('b', 20000), REPEAT('n', 20000), 'y', 1),
			(73, REPEAT('c', 20000), REPEAT('o', 20000), 'z', 2), (74, 'small', NULL, 'w', 2)`)
	return writer, writer.newPeer()
}

func TestStatementsThatNeedNoLazyValue(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	peer.root.execute("CREATE TRIGGER stamp BEFORE UPDATE ON photos FOR EACH ROW SET NEW.caption = UPPER(NEW.caption)")
	peer.root.execute("CREATE VIEW captions AS SELECT * FROM photos; CREATE PROCEDURE rename_photo(n INT) UPDATE photos SET caption = 'new' WHERE id = n")
	for _, statement := range []string{
		"SELECT COUNT(*) FROM photos WHERE caption > ''", "SELECT image FROM photos WHERE caption = 'w'", "SELECT id FROM photos FOR UPDATE",
		"SELECT caption FROM photos JOIN visits v ON v.id = visit_id ORDER BY 1", "SELECT id FROM visits v WHERE EXISTS (SELECT 1 FROM photos WHERE visit_id = v.id)",
		"DELETE FROM photos", "DELETE FROM photos ORDER BY caption LIMIT 2", "DELETE FROM visits", "UPDATE visits SET id = id + 5",
		"DELETE p FROM photos p JOIN visits v ON v.id = visit_id", "UPDATE photos JOIN visits v ON v.id = visit_id SET caption = v.id",
		"UPDATE photos SET caption = 'new'", "UPDATE photos SET image = REPEAT('z', 20000), notes = NULL", "UPDATE photos SET id = id + 10",
		"UPDATE photos SET caption = 'new' WHERE id = 71", "DELETE FROM photos WHERE id = 71", "UPDATE captions SET caption = 'new'", "CALL rename_photo(71)",
		"SELECT caption FROM (SELECT * FROM photos) p", "SELECT caption FROM captions", "SELECT COUNT(*) FROM captions",
		"WITH w AS (SELECT * FROM photos) SELECT id FROM w ORDER BY caption", "SELECT EXISTS (SELECT 1 FROM photos WHERE id = 71)",
		"SELECT id FROM photos WHERE image IS NOT NULL", "UPDATE photos SET caption = 'new' WHERE notes IS NULL",
		"SELECT caption FROM visits v JOIN captions c ON c.visit_id = v.id", "SELECT id FROM visits v WHERE NOT EXISTS (SELECT * FROM photos WHERE visit_id = v.id)",
		"INSERT INTO visits SELECT id FROM photos", "DELETE FROM photos WHERE visit_id IN (SELECT id FROM visits)",
		"DELETE FROM visits WHERE EXISTS (SELECT 1 FROM photos WHERE visit_id = visits.id)", "SELECT id FROM photos UNION SELECT id FROM visits",
		"SELECT caption, ROW_NUMBER() OVER (ORDER BY id) FROM photos", "SELECT visit_id, COUNT(*) FROM photos GROUP BY 1 HAVING MAX(id) > 0",
		"SELECT id FROM visits WHERE id IN (SELECT visit_id FROM photos)", "SELECT (SELECT COUNT(*) FROM photos WHERE visit_id = v.id) FROM visits v",
		"ANALYZE TABLE photos",
		"REPLACE INTO photos (id) VALUES (71)", "INSERT IGNORE INTO photos (id) VALUES (71)",
		"INSERT INTO photos (id) VALUES (71) ON DUPLICATE KEY UPDATE caption = 'new'",
		"INSERT INTO photos (id, image) VALUES (71, 'new') ON DUPLICATE KEY UPDATE image = VALUES(image)",
		"INSERT INTO photos (id, image) VALUES (71, 'new') AS added ON DUPLICATE KEY UPDATE image = added.image",
		"INSERT INTO photos (id, image) SELECT 71, 'new' ON DUPLICATE KEY UPDATE image = VALUES(image)",
	} {
		for range 3 { // a later execution can reuse the plan
			if _, err := peer.root.run("BEGIN; " + statement); err != nil {
				t.Errorf("%s: %v", statement, err)
			}
			peer.root.execute("ROLLBACK")
		}
	}
	peer.root.requireRows("SELECT COUNT(*) FROM mesh_missing_values", "6")
	peer.root.execute("UPDATE photos SET id = 81, caption = 'new' WHERE id = 71; INSERT INTO photos (id) VALUES (81) ON DUPLICATE KEY UPDATE caption = 'last'")
	writer.syncWith(peer)
	writer.root.requireRows("SELECT caption, image = REPEAT('a', 70000), CHAR_LENGTH(notes) FROM photos WHERE id = 81", "LAST 1 9000")
	writer.root.requireRows("SELECT COUNT(*) FROM mesh_missing_values", "0")
	storetest.RequireConverged(writer.node, peer.node)
}

func TestStatementsThatReadLazyValues(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	writer.root.execute("CREATE TRIGGER audit AFTER DELETE ON photos FOR EACH ROW SET @length = LENGTH(OLD.image)")
	writer.syncWith(peer)
	for statement, expected := range map[string]string{
		"SELECT LENGTH(image) FROM (SELECT * FROM photos WHERE id = 71) p":                                                              "70000",
		"DELETE FROM photos WHERE id = 71; SELECT @length":                                                                              "70000",
		"UPDATE photos SET caption = LEFT(notes, 2); SELECT caption FROM photos WHERE id = 71":                                          "éé",
		"UPDATE photos SET caption = 'q' WHERE notes LIKE 'é%'; SELECT id FROM photos WHERE caption = 'q'":                              "71",
		"INSERT INTO photos (id, image) SELECT 9, image FROM photos WHERE id = 71; SELECT LENGTH(image) FROM photos WHERE id = 9":       "70000",
		"INSERT INTO photos (id) VALUES (71) ON DUPLICATE KEY UPDATE caption = LENGTH(image); SELECT caption FROM photos WHERE id = 71": "70000",
	} {
		writer.root.requireRows("BEGIN; "+statement, expected)
		writer.root.execute("ROLLBACK")
		_, err := peer.root.run(statement)
		require.ErrorContains(t, err, "71", statement)
		require.ErrorContains(t, err, "lazy value", statement)
	}
}

func TestLazyPolicyAndSchemaChanges(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	for _, clause := range []string{"ADD KEY (notes(9))", "ADD FULLTEXT (notes)", "ADD CHECK (image <> '')", "ADD n INT AS (LENGTH(image))", "MODIFY image BLOB"} {
		_, err := writer.root.run("ALTER TABLE photos " + clause)
		require.Error(t, err, clause)
	}
	peer.root.requireRows("ALTER TABLE photos MODIFY image MEDIUMBLOB; SELECT policy FROM mesh_policies WHERE column_name = 'image'", "lazy")
	writer.root.execute("CREATE TABLE letters (id INT PRIMARY KEY, body LONGTEXT, n INT); INSERT INTO letters VALUES (1, REPEAT('l', 20000), 0)")
	writer.syncWith(peer)
	_, err := peer.root.run("ALTER TABLE letters ADD KEY (body(9)); CALL mesh_set_policy('letters', 'body', 'lazy')")
	require.ErrorContains(t, err, "policy lazy")
	writer.root.execute("CALL mesh_set_policy('letters', 'body', 'lazy'); UPDATE letters SET n = 1; UPDATE letters SET id = 2")
	writer.syncWith(peer)
	peer.root.requireRows("SELECT kind FROM mesh_conflicts", "schema")
	peer.root.requireRows("SELECT LENGTH(body) FROM letters", "20000")
	storetest.RequireConverged(writer.node, peer.node)
}

func TestRevertNeedsTheLazyValuesThatItWrites(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	_, err := peer.root.run("DELETE FROM photos WHERE id = 71; SET @deletion = mesh_last_commit(); CALL mesh_revert(@deletion)")
	require.ErrorContains(t, err, "lazy value")
	peer.root.execute("CALL mesh_revert(@deletion, '--allow-missing-values')")
	writer.syncWith(peer)
	writer.root.requireRows("SELECT LENGTH(image) FROM photos WHERE id = 71", "70000")
}

// confirmValues does for the node's pins what a server's answers do.
func (n *testNode) confirmValues(t *testing.T) {
	pins, _ := n.node.GetValues().ListPins(0)
	for _, pin := range pins {
		require.NoError(t, n.node.GetValues().Confirm(pin, "server"))
	}
}

// collectValues runs a collection after peer has confirmed all commits, and returns the number of values that remain.
func (n *testNode) collectValues(t *testing.T, peer *testNode) int {
	n.syncWith(peer)
	view := peer.node.AcquireView()
	defer view.Release()
	require.NoError(t, n.node.Confirm(view.SelectCommits()))
	_, err := n.node.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	keys, err := n.node.GetValues().List()
	require.NoError(t, err)
	return len(keys)
}

func TestCollectionKeepsTheLazyValuesOfBranches(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	writer.root.execute("DELETE FROM photos WHERE id = 73")
	require.Equal(t, 6, writer.collectValues(t, peer), "the values are unconfirmed")
	writer.confirmValues(t)
	require.Equal(t, 4, writer.collectValues(t, peer))
	writer.root.execute("DELETE FROM photos WHERE id = 71; SET @deletion = mesh_last_commit(); CALL mesh_branch('draft'); DELETE FROM photos WHERE id = 72")
	require.Equal(t, 4, writer.collectValues(t, peer), "the branch shows row 72, and has row 71 in its history")
	writer.root.requireRows("SELECT SUM(LENGTH(image)) FROM `main@draft`.photos", "20005")
	writer.root.execute("CALL mesh_branch_delete('draft')")
	require.Zero(t, writer.collectValues(t, peer))
}

func TestCollectionKeepsTheLazyValuesOfOpenViews(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	writer.confirmValues(t)
	reader := writer.openSession("root", "main")
	reader.requireRows("BEGIN; SELECT COUNT(*) FROM photos", "4")
	writer.root.execute("DELETE FROM photos")
	require.Equal(t, 6, writer.collectValues(t, peer))
	reader.requireRows("SELECT SUM(LENGTH(image)) FROM photos", "110005")
	reader.execute("COMMIT")
	require.Zero(t, writer.collectValues(t, peer))
}

func TestCollectionKeepsTheLazyValuesOfRetainedCommits(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	require.Equal(t, 6, writer.collectValues(t, peer))
	writer.root.execute("UPDATE photos SET image = REPEAT('d', 20000) WHERE id = 74")
	writer.confirmValues(t)
	applyUnconfirmed := func(target, source *testNode) {
		_, err := target.node.Apply(t.Context(), source.node.ReadMissing(target.node.GetCoverage()))
		require.NoError(t, err)
	}
	applyUnconfirmed(peer, writer)
	peer.root.execute("UPDATE photos SET image = NULL WHERE id = 74")
	applyUnconfirmed(writer, peer)
	// The peer's update expires. The writer's does not, since nothing has confirmed it.
	_, err := writer.node.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	require.True(t, writer.node.GetValues().Has(valuestore.ComputeKey(bytes.Repeat([]byte("d"), 20000))))
	require.Equal(t, 6, writer.collectValues(t, peer))
}

// TestQueriesReadTheContentOfLazyValues compares each result with that of a table without the policy.
func TestQueriesReadTheContentOfLazyValues(t *testing.T) {
	node := newTestNode(t)
	for _, database := range []string{"plain", "lazy"} {
		node.root.execute("CREATE DATABASE " + database + "; USE " + database + `;
			CREATE TABLE photos (site VARCHAR(9), id INT, image LONGBLOB, notes LONGTEXT, n INT, KEY (n), PRIMARY KEY (site, id));
			CREATE TABLE copies (id INT PRIMARY KEY, notes LONGTEXT, n INT, changed DATETIME ON UPDATE CURRENT_TIMESTAMP); CREATE VIEW v AS SELECT * FROM photos`)
		if database == "lazy" {
			node.root.execute("CALL mesh_set_policy('photos', 'image', 'lazy'); CALL mesh_set_policy('photos', 'notes', 'lazy'); CALL mesh_set_policy('copies', 'notes', 'lazy')")
		}
		node.root.execute(`INSERT INTO photos VALUES ('A', 1, REPEAT('a', 20000), REPEAT('é', 9000), 3), ('b', 2, REPEAT('b', 20001), REPEAT('E', 9000), 2),
			('c', 3, REPEAT('a', 20000), REPEAT('o', 20000), 1), ('d', 4, 'small', NULL, 0);
			INSERT INTO copies (id, notes, n) VALUES (1, REPEAT('é', 9000), 0), (2, REPEAT('x', 20000), 0)`)
		node.root.execute("CREATE FUNCTION get_length() RETURNS INT READS SQL DATA RETURN (SELECT MAX(LENGTH(image)) FROM photos)")
		node.root.execute("DELIMITER //\nCREATE PROCEDURE measure() BEGIN UPDATE photos SET n = 7; SELECT SUM(LENGTH(image)) INTO @length FROM photos; END//")
		node.root.execute("CREATE TRIGGER measure BEFORE UPDATE ON copies FOR EACH ROW SET @length = (SELECT SUM(LENGTH(image)) FROM photos)")
	}
	for _, script := range []string{
		"SELECT image FROM photos", "SELECT notes FROM photos WHERE n = 3", "SELECT * FROM photos ORDER BY n LIMIT 1, 2", "SELECT * FROM v ORDER BY n",
		"SELECT image AS a, LENGTH(notes) FROM photos ORDER BY a, n", "SELECT image FROM photos ORDER BY 1 DESC LIMIT 2", "SELECT DISTINCT image FROM photos ORDER BY 1",
		"SELECT image, COUNT(*) FROM photos GROUP BY 1 ORDER BY 1", "SELECT MAX(image), COUNT(DISTINCT image) FROM photos",
		"SELECT image AS a FROM photos HAVING a LIKE 'b%'", "SELECT image, ROW_NUMBER() OVER (ORDER BY n) FROM photos ORDER BY n",
		"SELECT p.*, c.* FROM photos p LEFT JOIN copies c ON c.id = p.id ORDER BY p.n", "SELECT id FROM photos WHERE notes IN (SELECT notes FROM copies)",
		"SELECT notes FROM photos JOIN copies USING (notes)", "SELECT (SELECT image FROM photos p WHERE p.id = c.id) FROM copies c",
		"SELECT notes FROM photos UNION SELECT notes FROM copies ORDER BY 1", "SELECT LENGTH(x) FROM (SELECT image FROM photos ORDER BY n LIMIT 3) d (x)",
		"WITH w AS (SELECT * FROM photos) SELECT a.image FROM w a JOIN w b ON a.image = b.image AND a.id < b.id",
		"SELECT image AS a FROM photos ORDER BY CONCAT(a, n) LIMIT 2", "SELECT image AS notes, notes AS image FROM photos ORDER BY notes, n LIMIT 2",
		"SELECT c.id, (SELECT image FROM photos p WHERE p.id >= c.id ORDER BY n LIMIT 1) FROM copies c ORDER BY 2, 1",
		"WITH w AS (SELECT image, n FROM photos ORDER BY n LIMIT 3) SELECT LENGTH(a.image), LENGTH(b.image) FROM w a JOIN w b ON a.n < b.n ORDER BY a.n, b.n",
		"SELECT p.image, l.* FROM photos p, LATERAL (SELECT LENGTH(p.image) AS size) l ORDER BY n LIMIT 3",
		"SELECT a.image, b.notes FROM photos a JOIN photos b ON a.n = b.id WHERE LENGTH(b.image) > a.n ORDER BY a.n LIMIT 2",
		"SELECT p.image FROM photos p JOIN copies c WHERE EXISTS (SELECT 1 FROM copies d WHERE d.notes = p.notes) ORDER BY p.n LIMIT 2",
		"SELECT image, get_length() FROM photos ORDER BY n", "SELECT image FROM photos ORDER BY n FOR UPDATE",
		"SELECT notes FROM photos ORDER BY n DESC LIMIT 1 INTO @notes; SELECT @notes", "SET @notes = (SELECT notes FROM photos WHERE id = 3); SELECT @notes",
		"UPDATE copies SET n = get_length(); SELECT n, @length FROM copies",
		"UPDATE copies c JOIN photos p USING (id) SET c.notes = p.image; SELECT notes FROM copies",
		"UPDATE copies c JOIN (SELECT * FROM photos) p USING (id) SET c.n = LENGTH(p.image); SELECT n FROM copies",
		"UPDATE copies c SET n = (SELECT COUNT(*) FROM photos p WHERE p.notes = c.notes); SELECT n FROM copies",
		"SELECT n, image IS NULL, notes IS NOT NULL FROM v WHERE image IS NOT NULL ORDER BY n", "SELECT image FROM v", "SELECT MD5(image), HEX(notes) FROM v",
		"SELECT MD5(notes) FROM (SELECT image, notes FROM photos) d (notes, image)", "SELECT MD5(x) FROM (SELECT image AS x FROM v) d",
		"SELECT image FROM v GROUP BY image ORDER BY 1", "SELECT DISTINCT image FROM v ORDER BY 1",
		"SELECT n, image, LAG(image) OVER (ORDER BY n) FROM v ORDER BY n", "SELECT notes, SUM(n) OVER (PARTITION BY image) FROM v ORDER BY n",
		"SELECT id, image FROM photos GROUP BY site, id ORDER BY id", "SELECT GROUP_CONCAT(n ORDER BY image, n), JSON_LENGTH(JSON_ARRAYAGG(notes)) FROM v",
		"SELECT MD5(v.image), c.id FROM copies c JOIN v USING (id) ORDER BY c.id", "SELECT c.id, v.image FROM copies c LEFT JOIN v ON v.n = c.id ORDER BY c.id",
		"WITH w AS (SELECT image FROM photos) SELECT COUNT(*) FROM w, (SELECT DISTINCT * FROM w) d",
		"SELECT (SELECT MD5(d.image)) FROM v d ORDER BY n", "SELECT id FROM v WHERE image = (SELECT image FROM v WHERE id = 3) ORDER BY id",
		"UPDATE copies SET notes = (SELECT notes FROM v WHERE id = 3) WHERE id IN (SELECT id FROM v); SELECT notes FROM copies",
		"UPDATE photos SET n = LENGTH(image) WHERE id IN (SELECT id FROM copies); SELECT n FROM photos",
		"INSERT INTO copies (id, notes) SELECT id + 5, notes FROM v ORDER BY n LIMIT 3; SELECT notes FROM copies",
		"CALL measure(); SELECT @length", "UPDATE v SET n = LENGTH(image); SELECT n FROM photos", "UPDATE photos SET image = notes, notes = n; SELECT * FROM photos",
		"DELETE FROM photos ORDER BY image, n LIMIT 1; SELECT id FROM photos",
		"DELETE FROM photos WHERE notes IN (SELECT notes FROM copies); SELECT id FROM photos",
		"REPLACE INTO copies (id, notes) SELECT id, notes FROM photos; SELECT notes FROM copies",
		"INSERT INTO copies (id, notes) SELECT id, notes FROM photos ON DUPLICATE KEY UPDATE n = LENGTH(copies.notes) + LENGTH(VALUES(notes)); SELECT n FROM copies",
		"INSERT INTO copies (id, notes) VALUES (1, 'x') ON DUPLICATE KEY UPDATE notes = CONCAT(notes, VALUES(notes)); SELECT notes FROM copies",
		"INSERT INTO copies (id, notes) VALUES (1, REPEAT('é', 9000)) ON DUPLICATE KEY UPDATE notes = VALUES(notes); SELECT ROW_COUNT(), changed FROM copies",
		"INSERT INTO copies (id, notes) VALUES (1, REPEAT('É', 9000)) ON DUPLICATE KEY UPDATE notes = VALUES(notes); SELECT ROW_COUNT(), changed IS NULL FROM copies",
		"UPDATE copies SET notes = REPEAT('é', 9000); SELECT ROW_COUNT(), changed IS NULL FROM copies",
		"CREATE TEMPORARY TABLE t AS SELECT image FROM photos; SELECT * FROM t ORDER BY 1",
		"CREATE TABLE u AS SELECT id, image FROM photos; SELECT * FROM u ORDER BY 1",
		"ALTER TABLE photos MODIFY notes MEDIUMTEXT FIRST, RENAME COLUMN image TO picture; SELECT * FROM photos",
	} {
		expected, err := node.root.run("USE plain; BEGIN; " + script)
		require.NoError(t, err, script)
		for range 2 { // the second execution can reuse the plan
			actual, err := node.root.run("ROLLBACK; DROP TEMPORARY TABLE IF EXISTS lazy.t; USE lazy; BEGIN; " + script)
			if node.root.execute("ROLLBACK"); err != nil || !reflect.DeepEqual(expected, actual) {
				t.Errorf("%s: expected %.80q, got %.80q and the error %v", script, expected, actual, err)
			}
			if strings.HasPrefix(script, "CREATE") || strings.HasPrefix(script, "ALTER") {
				break
			}
		}
	}
}

// recordFetches makes peer fetch from writer, and returns the first bytes of the fetched values.
func recordFetches(writer, peer *testNode, beforeFetch func()) *[]byte {
	var firstBytes []byte
	peer.node.SetValueFetcher(func(_ context.Context, missing store.LazyValue) error {
		beforeFetch()
		content, err := writer.node.GetValues().Read(missing.GetKey())
		if err == nil {
			lease := peer.node.GetValues().NewLease()
			defer lease.Release()
			firstBytes = append(firstBytes, content[0])
			_, err = lease.Put(content)
		}
		return err
	})
	return &firstBytes
}

func TestQueriesFetchOnlyTheLazyValuesThatTheyReturn(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	fetched := recordFetches(writer, peer, func() {})
	for query, expected := range map[string]string{
		"SELECT image FROM photos ORDER BY caption DESC LIMIT 1":                                                          "c",
		"SELECT * FROM photos ORDER BY caption LIMIT 2, 1":                                                                "bn",
		"SELECT image FROM photos LIMIT 1 OFFSET 2":                                                                       "c",
		"SELECT p.image AS p_image, id AS p_id FROM photos p ORDER BY CONCAT(caption, p_id) DESC LIMIT 1":                 "c",
		"SELECT LENGTH(image) FROM photos ORDER BY caption DESC LIMIT 1":                                                  "c",
		"SELECT image FROM photos p JOIN visits v ON p.visit_id + v.id = 4":                                               "c",
		"SELECT LENGTH(image) FROM photos p LEFT JOIN visits v ON v.id = visit_id WHERE COALESCE(v.id, 0) + p.id = 73":    "b",
		"SELECT p.* FROM photos p JOIN visits v ON v.id = visit_id ORDER BY v.id DESC, caption DESC LIMIT 1":              "co",
		"SELECT image FROM photos p WHERE EXISTS (SELECT 1 FROM visits WHERE id = visit_id + 0 AND id = 2)":               "c",
		"SELECT (SELECT image FROM photos WHERE visit_id = v.id ORDER BY caption DESC LIMIT 1) FROM visits v ORDER BY id": "bc",
		"SELECT * FROM (SELECT image FROM photos ORDER BY caption DESC LIMIT 1) d":                                        "c",
	} {
		*fetched = nil
		expectedRows, err := writer.root.run(query)
		require.NoError(t, err)
		peer.root.requireRows(query, expectedRows...)
		if string(*fetched) != expected {
			t.Errorf("%s: expected fetches of %q, got %q", query, expected, *fetched)
		}
		require.NoError(t, peer.node.GetValues().TrimCache(0))
	}
}

func TestRevertFetchesLazyValuesWithoutTheMergeLock(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	fetched := recordFetches(writer, peer, func() {
		writer.root.execute("INSERT INTO visits SELECT MAX(id) + 1 FROM visits")
		peer.node.Pull(writer.node)
	})
	peer.root.execute("DELETE FROM photos WHERE id = 72; SET @deletion = mesh_last_commit(); CALL mesh_revert(@deletion)")
	require.Equal(t, "bn", string(*fetched))
	require.EqualValues(t, 2, peer.node.GetValues().GetUnconfirmed().Count)
}

func TestResolutionsOfLazyValues(t *testing.T) {
	const body = "REPEAT('a line of the letter\n', 1000)"
	for action, expected := range map[string]string{
		"'keep'":    "CONCAT(" + body + ", 'last')",
		"'combine'": "CONCAT('first\n', " + body + ", 'last')",
		"'choose', (SELECT detail->>'$.versions[1].id' FROM mesh_conflicts)": "CONCAT('first\n', " + body + ")",
	} {
		writer, peer := newPhotoNodes(t)
		writer.root.execute("UPDATE photos SET notes = " + body + " WHERE id = 74")
		writer.syncWith(peer)
		writer.root.execute("UPDATE photos SET notes = CONCAT('first\n', notes) WHERE id = 74")
		peer.root.execute("UPDATE photos SET notes = CONCAT(" + body + ", 'last') WHERE id = 74")
		writer.syncWith(peer)
		resolve := "CALL mesh_resolve((SELECT id FROM mesh_conflicts), " + action + ")"
		if action != "'keep'" {
			_, err := peer.root.run(resolve)
			require.ErrorContains(t, err, "row [74] of table photos: the lazy value", action)
		}
		recordFetches(writer, peer, func() {})
		peer.root.execute(resolve)
		peer.root.requireRows("SELECT notes = BINARY "+expected+", (SELECT COUNT(*) FROM mesh_conflicts) FROM photos WHERE id = 74", "1 0")
	}
}

func TestEarlierStatesHaveLazyValues(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	commits, err := writer.root.run("SELECT mesh_last_commit()")
	require.NoError(t, err)
	writer.root.execute("UPDATE photos SET image = NULL, id = 81 WHERE id = 71; DELETE FROM photos WHERE id = 73; ALTER TABLE photos DROP notes")
	writer.syncWith(peer)
	earlier := " FROM photos AS OF '" + commits[0] + "'"
	peer.root.requireRows("SELECT COUNT(caption)"+earlier, "4")
	_, err = peer.root.run("SELECT image" + earlier)
	require.ErrorContains(t, err, "row [71] of table photos: the lazy value")
	fetched := recordFetches(writer, peer, func() {})
	peer.root.requireRows("SELECT LENGTH(image)"+earlier+" ORDER BY caption DESC LIMIT 1", "20000")
	require.Equal(t, "c", string(*fetched))
	peer.root.requireRows("SELECT SUM(LENGTH(image)), SUM(CHAR_LENGTH(notes))"+earlier, "110005 49000")
}
