package engine

import "testing"

func TestTriggersLoadOnlyTheLazyValuesThatTheyRead(t *testing.T) {
	_, peer := newPhotoNodes(t) // which holds no value
	peer.root.execute(`CREATE TABLE image_notes (id INT);
		CREATE TRIGGER audit AFTER UPDATE ON photos FOR EACH ROW INSERT INTO image_notes SELECT NEW.id WHERE NEW.caption <> 'image';
		CREATE TRIGGER clear BEFORE UPDATE ON photos FOR EACH ROW SET NEW.notes = NULL`)
	peer.root.requireRows("UPDATE photos SET caption = 'new' WHERE id = 71; SELECT * FROM image_notes", "71")
}

func TestConditionsOnAnExistingRowReadItsLazyValues(t *testing.T) {
	writer, _ := newPhotoNodes(t)
	writer.root.execute(`CREATE TABLE alerts (id INT); CREATE VIEW open_photos AS SELECT * FROM photos WHERE notes NOT LIKE 'nn%';
		CREATE TRIGGER alert AFTER UPDATE ON photos FOR EACH ROW INSERT INTO alerts SELECT MAX(OLD.id) FROM visits HAVING OLD.image LIKE 'cc%'`)
	writer.root.requireError("REPLACE INTO open_photos (id) VALUES (72)", 1062)
	writer.root.requireError("INSERT INTO open_photos (id) VALUES (72) ON DUPLICATE KEY UPDATE caption = 'new'", 1062)
	writer.root.requireRows("INSERT INTO open_photos (id) VALUES (71), (73) ON DUPLICATE KEY UPDATE caption = 'new'; SELECT * FROM alerts", "73")
}

func TestUpsertOfEqualLazyValueKeepsTheUpdateTime(t *testing.T) {
	writer, _ := newPhotoNodes(t)
	writer.root.execute("ALTER TABLE photos ADD changed_at TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP")
	const upsert, result = "INSERT INTO photos (id) VALUES (72) ON DUPLICATE KEY UPDATE ", "; SELECT ROW_COUNT(), changed_at IS NULL FROM photos WHERE id = 72"
	writer.root.requireRows(upsert+"image = REPEAT('b', 20000), notes = REPEAT('n', 20000)"+result, "0 1")
	writer.root.requireRows(upsert+"notes = REPEAT('N', 20000)"+result, "2 0")
}
