package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const wardSchema = `CREATE TABLE setting (id INT PRIMARY KEY); CREATE TABLE ward (id INT PRIMARY KEY, n INT); INSERT INTO ward VALUES (1, 0), (2, 0);
	CREATE TABLE bed (id INT PRIMARY KEY, ward_id INT, room INT, n INT, KEY (ward_id), KEY (room)); CREATE TABLE log (id INT PRIMARY KEY, n INT);
	INSERT INTO bed WITH RECURSIVE s (id) AS (SELECT 100 UNION ALL SELECT id + 1 FROM s WHERE id < 150) SELECT id, id, id, 0 FROM s;
	CREATE FUNCTION count_beds() RETURNS INT RETURN (SELECT COUNT(*) FROM bed WHERE ward_id = 1); CREATE VIEW ward_view AS SELECT * FROM ward WHERE n < 9;
	CREATE VIEW ward_total AS SELECT COUNT(*) AS total FROM ward; CREATE PROCEDURE remember(a INT, b INT) SET @n = a + b`

const lockWard, addBed, countBeds = "SELECT n FROM ward WHERE id = 1 FOR UPDATE;", "INSERT INTO bed VALUES (1, 1, 1, 0);", "SELECT COUNT(*) FROM bed WHERE ward_id = 1"

func TestQueryAfterLockSeesCommitOfPreviousHolder(t *testing.T) {
	for _, earlier := range []string{"", "INSERT INTO log VALUES (1, 0);", "SELECT n FROM ward WHERE id = 2 FOR UPDATE; SELECT 1;", "SELECT id FROM setting;"} {
		for _, count := range []string{countBeds, "SELECT count_beds()", "SET @n = (" + countBeds + "); SELECT @n", "CALL remember((" + countBeds + "), 0); SELECT @n"} {
			holder, waiter := newSessionPair(t, wardSchema)
			holder.execute("BEGIN;" + lockWard + addBed)
			finish := waiter.startWaiting("BEGIN;" + earlier + lockWard + count)
			holder.execute("COMMIT")
			require.Equal(t, []string{"1"}, finish(), earlier+count)
			holder.execute("INSERT INTO bed VALUES (2, 1, 1, 0)")
			waiter.requireRows(count, "1")
		}
	}
}

func TestSnapshotStartsAtFirstPlainRead(t *testing.T) {
	for begin, expected := range map[string]string{
		"BEGIN; INSERT INTO log VALUES (1, 0)": "1", "BEGIN; UPDATE ward SET n = 1 WHERE id = 2; SET @a = 1; SELECT 2": "1",
		"BEGIN; SELECT id FROM setting": "0", "START TRANSACTION WITH CONSISTENT SNAPSHOT": "0", "BEGIN; SELECT COUNT(*) FROM log": "0",
	} {
		first, second := newSessionPair(t, wardSchema)
		first.execute(begin)
		second.execute("BEGIN;" + lockWard + addBed + "COMMIT")
		first.requireRows(lockWard+countBeds, expected)
	}
}

func TestPlainReadFailsIfSnapshotCannotMove(t *testing.T) {
	for _, count := range []string{countBeds, "SET sql_select_limit = 1;" + countBeds, "SET @n = (" + countBeds + ")", "CALL remember((" + countBeds + "), 0)"} {
		first, second := newSessionPair(t, wardSchema)
		first.execute("BEGIN; INSERT INTO log VALUES (1, 0); SELECT (SELECT COUNT(*) FROM bed) FROM ward WHERE id = 2 FOR UPDATE")
		second.execute(addBed)
		first.requireRows("SELECT COUNT(*) FROM log", "1")
		first.requireError(count, 1213)
		first.requireRows("COMMIT; SELECT COUNT(*) FROM log", "0")
	}
}

func TestWriteReadsLatestRows(t *testing.T) {
	const storedCount = "SELECT n FROM ward WHERE id = 1"
	for write, check := range map[string]string{
		"UPDATE bed SET n = 1 WHERE ward_id IN (SELECT id FROM ward)":                                            "SELECT SUM(n) FROM bed",
		"UPDATE bed JOIN ward ON ward.id = bed.ward_id SET bed.n = 1":                                            "SELECT SUM(n) FROM bed",
		"UPDATE bed SET n = 1 WHERE ward_id = 1 OR room = 2":                                                     "SELECT SUM(n) FROM bed",
		"UPDATE ward SET n = (" + countBeds + ") WHERE id = 1":                                                   storedCount,
		"UPDATE ward_view SET n = count_beds() WHERE id = 1":                                                     storedCount,
		"INSERT INTO ward VALUES (1, 0) ON DUPLICATE KEY UPDATE n = (" + countBeds + ")":                         storedCount,
		"INSERT INTO log SELECT 1, COUNT(*) - 51 FROM bed":                                                       "SELECT n FROM log",
		"CREATE TEMPORARY TABLE copied AS SELECT id FROM bed WHERE id < 9 FOR UPDATE":                            "SELECT id FROM copied",
		"SET @n = (SELECT id FROM bed WHERE ward_id = 1 FOR UPDATE SKIP LOCKED)":                                 "SELECT @n",
		"SELECT id INTO @n FROM ward WHERE EXISTS (SELECT 1 FROM bed WHERE ward_id = ward.id) LIMIT 1 FOR SHARE": "SELECT @n",
	} {
		first, second := newSessionPair(t, wardSchema)
		first.execute("BEGIN; SELECT id FROM setting")
		second.execute(addBed)
		first.requireRows(write+";"+check, "1")

		first, second = newSessionPair(t, wardSchema)
		first.execute("BEGIN;" + countBeds)
		second.execute(addBed)
		first.requireError(write, 1213)
		first.requireError("SELECT id FROM copied", 1146)
	}
}

func TestStatementReadsLatestRowsAfterWait(t *testing.T) {
	for _, begin := range []string{"", "BEGIN;", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN;"} {
		for _, write := range []string{
			"INSERT INTO setting VALUES (1)", "UPDATE ward SET n = (" + countBeds + ") WHERE id = 1",
			"UPDATE ward JOIN (SELECT COUNT(*) AS total FROM bed WHERE ward_id = 1) d SET n = total WHERE id = 1",
		} {
			holder, waiter := newSessionPair(t, wardSchema+"; CREATE TRIGGER store_count AFTER INSERT ON setting FOR EACH ROW UPDATE ward SET n = count_beds() WHERE id = 1")
			holder.execute("UPDATE ward SET n = 5; BEGIN;" + lockWard + addBed)
			finish := waiter.startWaiting(begin + write + "; SELECT n FROM ward WHERE id = 1")
			holder.execute("COMMIT")
			require.Equal(t, []string{"1"}, finish(), begin+write)
		}
	}
}

func TestDisjunctionLocksItsRanges(t *testing.T) {
	for _, search := range []string{"SELECT id FROM bed WHERE ward_id = 1 OR room = 2 FOR UPDATE", "DELETE FROM bed WHERE ward_id = 1 OR room = 2"} {
		holder, other := newSessionPair(t, wardSchema)
		holder.execute("BEGIN;" + search)
		other.execute("SET innodb_lock_wait_timeout = 0; INSERT INTO bed VALUES (3, 3, 3, 0)")
		other.requireError("INSERT INTO bed VALUES (1, 1, 9, 0)", 1205)
		other.requireError("INSERT INTO bed VALUES (1, 9, 2, 0)", 1205)
	}
}

func TestLockingClauseCoversItsOwnTables(t *testing.T) {
	for statement, locksWard := range map[string]bool{
		"SELECT n FROM ward_view FOR UPDATE OF ward_view": true, "SELECT n FROM ward_view v FOR UPDATE SKIP LOCKED": true,
		"WITH c AS (SELECT * FROM ward) SELECT n FROM c FOR UPDATE OF c": true, "SELECT total FROM ward_total FOR SHARE": true,
		"SELECT n FROM (SELECT * FROM ward) d FOR UPDATE OF d SKIP LOCKED": true, "SELECT n FROM ward UNION SELECT n FROM log FOR UPDATE": true,
		"SELECT SUBSTRING('abc', (SELECT n FROM ward WHERE id = 1 FOR UPDATE))":                                               true,
		"CREATE TEMPORARY TABLE copied AS SELECT * FROM ward FOR UPDATE":                                                      true,
		"CALL remember((SELECT n FROM ward WHERE id = 1 FOR UPDATE), 1)":                                                      true,
		"PREPARE p FROM 'CALL remember((SELECT n FROM ward WHERE id = ? FOR UPDATE), ?)'; SET @a = 1; EXECUTE p USING @a, @a": true,
		"SELECT b.n FROM ward a JOIN ward b ON a.id = 1 AND b.id = 2 FOR UPDATE OF b":                                         false,
		"SELECT n FROM bed WHERE id = 100 AND EXISTS (SELECT 1 FROM ward) FOR UPDATE":                                         false,
		"SELECT n FROM ward WHERE id < (SELECT id FROM bed WHERE id = 100 FOR UPDATE)":                                        false,
	} {
		holder, other := newSessionPair(t, wardSchema)
		holder.execute("BEGIN;" + statement)
		_, err := other.run("SELECT n FROM ward WHERE id = 1 FOR UPDATE NOWAIT")
		require.Equal(t, locksWard, err != nil, "%s: %v", statement, err)
	}
}

func TestSkipLockedOmitsOnlyRowsOfItsOwnTables(t *testing.T) {
	holder, other := newSessionPair(t, wardSchema)
	holder.execute("BEGIN;" + lockWard)
	for _, query := range []string{
		"SELECT (SELECT COUNT(*) FROM ward) FROM bed WHERE id = 100", "SELECT total FROM bed JOIN ward_total WHERE id = 100",
		"SELECT COUNT(*) FROM bed JOIN (SELECT id FROM ward) d WHERE bed.id = 100", "SELECT 2 FROM bed WHERE id = 100 AND id - 99 IN (SELECT id FROM ward)",
		"WITH c AS (SELECT id FROM ward) SELECT COUNT(*) FROM bed, c WHERE bed.id = 100", "SELECT id FROM ward WHERE id > (SELECT MIN(id) FROM ward)",
		"SELECT id FROM ward_view", "SELECT COUNT(*) FROM ward UNION SELECT id FROM ward",
	} {
		other.requireRows(query+" FOR UPDATE SKIP LOCKED", "2")
	}
	other.requireError("SELECT total FROM ward_total FOR UPDATE SKIP LOCKED", 1235)
	other.requireError("SELECT n FROM (SELECT * FROM ward) d FOR UPDATE SKIP LOCKED", 1235)
	other.requireError("CREATE TABLE copied AS SELECT * FROM ward FOR UPDATE", 1235)
	other.execute("SET innodb_lock_wait_timeout = 0")
	for _, option := range []string{"SKIP LOCKED", "NOWAIT"} {
		other.requireError("UPDATE ward SET n = 1 WHERE id = (SELECT id - 99 FROM bed WHERE id = 100 FOR UPDATE "+option+")", 1205)
	}
}

func TestSearchLocksNoOtherTableOfItsName(t *testing.T) {
	holder, other := newSessionPair(t, wardSchema+"; CREATE DATABASE archive; CREATE TABLE archive.ward LIKE ward; INSERT INTO archive.ward SELECT * FROM ward; CALL mesh_branch('b')")
	other.execute("SET innodb_lock_wait_timeout = 0")
	for _, searched := range []string{"archive", "`main@b`"} {
		for _, statement := range []string{"USE main; BEGIN; DELETE FROM " + searched + ".ward", "USE " + searched + "; BEGIN; UPDATE ward SET n = 1"} {
			holder.execute(statement + " WHERE id > 0 AND id IN (SELECT id FROM main.ward WHERE id > 0)")
			if other.execute("SELECT n FROM ward FOR SHARE"); searched != "archive" { // within one store, the subquery has shared locks
				other.execute("UPDATE ward SET n = n + 1 WHERE id = 1; REPLACE INTO ward VALUES (3, 0)")
			}
			other.requireError("UPDATE "+searched+".ward SET n = 5 WHERE id = 1", 1205)
			holder.execute("ROLLBACK")
		}
	}
}

func TestWriteUsesLatestTriggersAndFunctions(t *testing.T) {
	const write = "INSERT INTO ward VALUES (3, count_beds()); SELECT n FROM ward WHERE id = 3"
	for _, change := range []string{
		"CREATE TRIGGER fill BEFORE INSERT ON ward FOR EACH ROW SET NEW.n = 7", "CREATE OR REPLACE FUNCTION count_beds() RETURNS INT RETURN 7",
	} {
		first, second := newSessionPair(t, wardSchema)
		first.execute("BEGIN; SELECT id FROM setting")
		second.execute(change)
		first.requireRows(write, "7")
	}
}

func TestFirstPlainReadSeesNoWorkUnderTableLock(t *testing.T) {
	first, second := newSessionPair(t, wardSchema)
	first.execute("BEGIN; INSERT INTO log VALUES (1, 0)")
	second.execute("LOCK TABLES bed WRITE;" + addBed)
	first.requireRows("SELECT COUNT(*) FROM ward", "2")
	first.requireError(countBeds, 1213)
}

func TestConsistentSnapshotCoversCurrentBranch(t *testing.T) {
	first, second := newSessionPair(t, wardSchema+"; CALL mesh_branch('b')")
	first.execute("USE `main@b`; START TRANSACTION WITH CONSISTENT SNAPSHOT")
	second.execute("DELETE FROM ward; DELETE FROM `main@b`.ward")
	first.requireRows("SELECT COUNT(*) FROM ward UNION ALL SELECT COUNT(*) FROM main.ward", "2", "2")
}

func TestBuiltInProcedureKeepsUncommittedTemporaryRows(t *testing.T) {
	session, _ := newSessionPair(t, wardSchema)
	session.execute("UPDATE ward SET n = 1; SET @mistake = mesh_last_commit(); SET autocommit = 0; CREATE TEMPORARY TABLE saved AS SELECT * FROM ward")
	for _, call := range []string{"CALL mesh_revert(@mistake, '--dry-run')", "CALL mesh_branch('b')"} {
		session.requireError(call, 1179)
	}
	session.requireRows("COMMIT; CALL mesh_revert(@mistake); SELECT SUM(n) FROM saved UNION ALL SELECT SUM(n) FROM ward", "2", "0")
}

func TestTemporaryWriteReadsSnapshotOfQueries(t *testing.T) {
	for _, begin := range []string{"BEGIN;" + countBeds, "START TRANSACTION WITH CONSISTENT SNAPSHOT"} {
		first, second := newSessionPair(t, wardSchema)
		first.execute("CREATE TEMPORARY TABLE totals (id INT, total INT); INSERT INTO totals VALUES (1, 5);" + begin)
		second.execute(addBed)
		for _, write := range []string{
			"CREATE TEMPORARY TABLE copied AS SELECT id FROM bed", "INSERT INTO totals SELECT id, n FROM bed WHERE ward_id = 1",
			"UPDATE bed JOIN totals ON totals.id = ward_id SET total = 0", "DELETE x FROM totals x JOIN bed ON x.id = ward_id",
		} {
			first.requireRows(write+";"+countBeds+" UNION ALL SELECT total FROM totals", "0", "5")
		}
		first.requireError("UPDATE totals JOIN bed ON totals.id = ward_id SET bed.n = 1", 1213)
	}
	first, second := newSessionPair(t, wardSchema)
	first.execute("BEGIN; CREATE TEMPORARY TABLE earlier AS " + countBeds)
	second.execute(addBed)
	first.requireRows("CREATE TEMPORARY TABLE later AS "+countBeds+"; SELECT * FROM later UNION ALL "+countBeds, "0", "0")

	first, second = newSessionPair(t, wardSchema)
	first.execute("BEGIN; INSERT INTO log VALUES (1, 0)")
	second.execute(addBed)
	first.requireRows(lockWard+"CREATE TEMPORARY TABLE copied AS "+countBeds+"; SELECT * FROM copied", "1")
}

func TestChangedReadOfEarlierWriteKeepsTheSnapshot(t *testing.T) {
	for statement, expected := range map[string]string{
		"INSERT INTO setting VALUES (2); SELECT n FROM log WHERE id = 2": "0", "SELECT SUM(n) FROM ward": "1", "UPDATE ward SET n = 5 WHERE id = 2; SELECT SUM(n) FROM ward": "errno 1213",
		"SELECT 1 FROM log; UPDATE ward SET n = (SELECT n + 1 FROM log) WHERE id = 1": "errno 1213", "INSERT INTO setting VALUES (2); DELETE FROM ward": "errno 1213",
	} {
		node := newTestNode(t)
		first := node.root
		first.execute(wardSchema + "; CREATE TRIGGER look_up AFTER INSERT ON setting FOR EACH ROW INSERT INTO log SELECT NEW.id, n FROM ward WHERE id = 1")
		peer := node.newPeer()
		first.execute("BEGIN; INSERT INTO setting VALUES (1)")
		peer.root.execute("UPDATE ward SET n = 1 WHERE id = 1")
		node.syncWith(peer)
		if rows, err := first.run(statement + "; COMMIT"); strings.HasPrefix(expected, "errno") {
			require.ErrorContains(t, err, expected, statement)
		} else {
			require.NoError(t, err, rows)
			first.requireRows(statement[strings.LastIndex(statement, "SELECT"):], expected)
		}
	}
}

func TestUnusedObjectsDoNotMoveSnapshot(t *testing.T) {
	first, second := newSessionPair(t, wardSchema)
	first.execute("BEGIN;" + countBeds)
	second.execute(addBed + "CREATE VIEW constants AS SELECT 1; DROP FUNCTION count_beds; CREATE TRIGGER fill BEFORE INSERT ON log FOR EACH ROW SET NEW.n = 7")
	first.requireRows("UPDATE ward SET n = 1 WHERE id = 1;"+countBeds, "0")
}

func TestImportWithLookupTriggerKeepsItsSnapshot(t *testing.T) {
	importer, other := newSessionPair(t, wardSchema+"; CREATE TRIGGER look_up BEFORE INSERT ON log FOR EACH ROW SET NEW.n = (SELECT n FROM ward WHERE id = 1)")
	other.ignoreRowLocks()
	_, err := importer.LoadRows(t.Context(), "log", []string{"id"}, func(yield func(Record, error) bool) {
		for _, id := range []string{"1", "2", "3"} {
			if !yield(Record{Fields: []Field{{Text: id}}}, nil) {
				return
			}
			other.execute("UPDATE ward SET n = n + 1 WHERE id = 1")
		}
	})
	require.NoError(t, err)
	other.requireRows("SELECT COUNT(*), COUNT(DISTINCT n) FROM log", "3 1")
}
