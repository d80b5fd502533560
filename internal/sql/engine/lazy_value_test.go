package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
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
	for _, statement := range []string{
		"SELECT COUNT(*) FROM photos WHERE caption > ''", "SELECT image FROM photos WHERE caption = 'w'", "SELECT id FROM photos FOR UPDATE",
		"SELECT caption FROM photos JOIN visits v ON v.id = visit_id ORDER BY 1", "SELECT id FROM visits v WHERE EXISTS (SELECT 1 FROM photos WHERE visit_id = v.id)",
		"DELETE FROM photos", "DELETE FROM photos ORDER BY caption LIMIT 2", "DELETE FROM visits", "UPDATE visits SET id = id + 5",
		"DELETE p FROM photos p JOIN visits v ON v.id = visit_id", "UPDATE photos JOIN visits v ON v.id = visit_id SET caption = v.id",
		"UPDATE photos SET caption = 'new'", "UPDATE photos SET image = REPEAT('z', 20000), notes = NULL", "UPDATE photos SET id = id + 10",
		"REPLACE INTO photos (id) VALUES (71)", "INSERT IGNORE INTO photos (id) VALUES (71)",
		"INSERT INTO photos (id) VALUES (71) ON DUPLICATE KEY UPDATE caption = 'new'",
		"INSERT INTO photos (id, image) VALUES (71, 'new') ON DUPLICATE KEY UPDATE image = VALUES(image)",
	} {
		if _, err := peer.root.run("BEGIN; " + statement); err != nil {
			t.Errorf("%s: %v", statement, err)
		}
		peer.root.execute("ROLLBACK")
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

func TestCollectionKeepsTheLazyValuesOfBranches(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	writer.root.execute("DELETE FROM photos WHERE id = 73; CALL mesh_branch('draft'); DELETE FROM photos WHERE id = 72")
	writer.syncWith(peer)
	files := writer.node.GetValues()
	pins, _ := files.ListPins(0)
	for _, pin := range pins {
		require.NoError(t, files.SetConfirmed(pin, true))
	}
	view := peer.node.AcquireView()
	defer view.Release()
	require.NoError(t, writer.node.Confirm(view.SelectCommits()))
	_, err := writer.node.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	keys, err := files.List()
	require.NoError(t, err)
	require.Len(t, keys, 4)
	writer.root.requireRows("SELECT SUM(LENGTH(image)) FROM `main/draft`.photos", "90005")
}
