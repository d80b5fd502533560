package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const leftSnapshotSchema = wardSchema + `; INSERT INTO log VALUES (1, 0), (2, 0); CREATE TABLE note (id INT PRIMARY KEY, log_id INT, FOREIGN KEY (log_id) REFERENCES log (id));
	CREATE TRIGGER count_beds AFTER INSERT ON setting FOR EACH ROW UPDATE ward SET n = count_beds() WHERE id = 1`

const changeLogAndBeds, storeBedCount = "UPDATE log SET n = 1 WHERE id = 1; INSERT INTO log VALUES (3, 0);" + addBed, "UPDATE ward SET n = (" + countBeds + ") WHERE id = 1"

func TestWriteReadsLatestRowsAfterAnOutdatedQuery(t *testing.T) {
	for _, write := range []string{
		storeBedCount, "INSERT INTO setting VALUES (1)", "UPDATE ward JOIN bed ON ward.id = ward_id SET ward.n = bed.id",
		"REPLACE INTO ward SELECT 1, COUNT(*) FROM bed WHERE ward_id = 1",
	} {
		first, second := newSessionPair(t, leftSnapshotSchema)
		first.execute("BEGIN; SELECT SUM(n) FROM log")
		second.execute(changeLogAndBeds)
		first.requireRows(write+"; SELECT n FROM ward WHERE id = 1", "1")
		second.execute("INSERT INTO log VALUES (4, 0)")
		first.requireRows("INSERT INTO log VALUES (9, 0); UPDATE log SET n = 7 WHERE id = 2; INSERT INTO note VALUES (1, 2); SELECT n FROM log WHERE id = 2", "7")
		first.execute(storeBedCount + "; COMMIT")
		second.requireRows("SELECT n FROM ward WHERE id = 1", "1")
	}
}

func TestTransactionUsesNoRowThatChangedSinceTheSnapshotThatItLeft(t *testing.T) {
	for _, statement := range []string{
		"SELECT SUM(n) FROM log", "SELECT COUNT(*) FROM log", countBeds, "SELECT count_beds()", "SET @n = (" + countBeds + ")", "CALL remember((" + countBeds + "), 0)",
		"SELECT id FROM bed ORDER BY id LIMIT 1", "SET sql_select_limit = 1; SELECT id FROM bed", "SELECT COUNT(*) FROM mesh_commits", "SELECT n FROM log WHERE id = 1 FOR UPDATE",
		"SELECT id FROM log FOR UPDATE SKIP LOCKED", "CREATE TEMPORARY TABLE copied AS SELECT * FROM log", "UPDATE log SET n = 5 WHERE id = 1", "DELETE FROM log",
		"DELETE FROM log WHERE id IN (SELECT id + 1 FROM ward)", "UPDATE log JOIN ward USING (id) SET log.n = 5", "INSERT IGNORE INTO log VALUES (3, 1)", "INSERT INTO note VALUES (1, 3)",
		"INSERT INTO note SELECT COUNT(*), NULL FROM log",
	} {
		first, second := newSessionPair(t, leftSnapshotSchema)
		first.execute("BEGIN; SELECT SUM(n) FROM log")
		second.execute(changeLogAndBeds)
		first.execute(storeBedCount)
		_, err := first.run(statement)
		require.ErrorContains(t, err, "errno 1213", statement)
		first.requireRows("COMMIT; SELECT n FROM ward WHERE id = 1", "0")
	}
}
