package engine

import "testing"

func newSafeUpdateSession(t *testing.T) testSession {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE wards (id INT PRIMARY KEY, floor INT);
		CREATE TABLE beds (id INT PRIMARY KEY, ward INT, code VARCHAR(4), fee INT, INDEX (ward, fee), UNIQUE (code));
		INSERT INTO wards VALUES (1, 1), (2, 1); INSERT INTO beds VALUES (1, 1, 'a', 5), (2, 1, 'b', 6), (3, 2, 'c', 7), (4, 2, 'd', 7)`)
	return session
}

func TestSafeUpdatesRefuseTableScans(t *testing.T) {
	t.Parallel()
	session := newSafeUpdateSession(t)
	session.execute("CREATE TABLE notes (n INT); CREATE TRIGGER purge_beds AFTER INSERT ON notes FOR EACH ROW DELETE FROM beds")
	session.execute("CREATE PROCEDURE waive_fees() UPDATE beds SET fee = 0")
	session.cachePlan("DELETE FROM beds WHERE fee = 7")
	session.execute("SET sql_safe_updates = 1")
	for _, text := range []string{
		"DELETE FROM beds",
		"DELETE FROM beds ORDER BY id",
		"DELETE FROM beds WHERE 1 = 1",
		"DELETE b FROM beds b WHERE b.fee = 7",
		"DELETE FROM beds WHERE id = 1 OR fee = 7",
		"DELETE FROM beds WHERE id = id",
		"DELETE FROM beds WHERE fee IN (SELECT id FROM wards WHERE id = 1)",
		"DELETE FROM beds WHERE fee > (SELECT id FROM wards LIMIT 1)",
		"DELETE b FROM beds b JOIN (SELECT id FROM wards LIMIT 1) w ON b.fee > w.id",
		"DELETE w, b FROM wards w JOIN beds b ON b.fee > w.id WHERE w.id = 1",
		"UPDATE beds SET fee = 0",
		"UPDATE IGNORE beds b SET fee = 0 WHERE id + 0 = 1",
		"UPDATE wards w JOIN beds b ON b.fee > w.floor SET b.fee = 0 WHERE w.id = 1",
		"INSERT INTO notes VALUES (1)",
		"CALL waive_fees()",
		"PREPARE deletion FROM 'DELETE FROM beds'; EXECUTE deletion",
	} {
		session.requireError(text, 1175)
	}
	for range warmUpCount {
		session.requireError("DELETE FROM beds WHERE fee = 7", 1175)
	}
	session.requireRows("SELECT COUNT(*), SUM(fee) FROM beds", "4 25")
	session.requireRows("SET sql_safe_updates = 0; DELETE FROM beds; SELECT COUNT(*) FROM beds", "0")
}

func TestSafeUpdatesAllowKeysAndLimits(t *testing.T) {
	t.Parallel()
	session := newSafeUpdateSession(t)
	session.execute(`CREATE TABLE notes (bed INT); CREATE PROCEDURE waive_fee(bed INT) UPDATE beds SET fee = 0 WHERE id = bed;
		CREATE TRIGGER free_bed BEFORE INSERT ON notes FOR EACH ROW DELETE FROM beds WHERE id = NEW.bed;
		SET sql_safe_updates = 1, @bed = 2`)
	// As in MySQL, a join can scan a table of a few rows although it has an index.
	session.execute(`INSERT INTO beds (id, ward) WITH RECURSIVE numbers (n) AS (SELECT 10 UNION SELECT n + 1 FROM numbers WHERE n < 500)
		SELECT -n, n FROM numbers`)
	for text, expectedTotal := range map[string]string{
		"DELETE FROM beds WHERE id = 1":                                            "20",
		"DELETE FROM beds WHERE id = @bed":                                         "19",
		"DELETE FROM beds WHERE id > 0 AND fee = 7":                                "11",
		"DELETE FROM beds WHERE id = 1 OR code = 'b'":                              "14",
		"DELETE FROM beds WHERE code LIKE 'a%'":                                    "20",
		"DELETE FROM beds WHERE id = NULL":                                         "25",
		"DELETE FROM beds WHERE ward IS NULL":                                      "25",
		"DELETE FROM beds WHERE id = (SELECT MIN(floor) FROM wards)":               "20",
		"DELETE FROM beds WHERE id = 1 AND fee NOT IN (SELECT floor FROM wards)":   "20",
		"DELETE FROM beds WHERE fee = 7 LIMIT 1":                                   "18",
		"DELETE FROM beds ORDER BY fee DESC LIMIT 1":                               "18",
		"DELETE b FROM beds b JOIN wards w ON w.floor < b.fee WHERE b.id = 1":      "20",
		"DELETE b FROM wards w JOIN beds b ON b.ward = w.id WHERE w.id = 1":        "14",
		"UPDATE beds b SET fee = 0 WHERE b.ward IN (2, 3)":                         "11",
		"UPDATE beds SET fee = 0 ORDER BY id DESC LIMIT 1":                         "18",
		"UPDATE wards w JOIN beds b ON b.ward = w.id SET b.fee = 0 WHERE w.id = 1": "14",
		"INSERT INTO beds (id) VALUES (1) ON DUPLICATE KEY UPDATE fee = 0":         "20",
		"INSERT INTO notes VALUES (1)":                                             "20",
		"CALL waive_fee(1)":                                                        "20",
	} {
		session.requireRows("BEGIN; "+text+"; SELECT SUM(fee) FROM beds", expectedTotal)
		session.execute("ROLLBACK")
	}
	session.requireRows("TRUNCATE beds; SELECT COUNT(*) FROM beds", "0")
}

// The mariadb client's --safe-updates sets this variable too.
func TestSelectLimitAppliesOnlyToResultsOfClient(t *testing.T) {
	t.Parallel()
	session := newSafeUpdateSession(t)
	session.execute("CREATE PROCEDURE list_beds() SELECT id FROM beds ORDER BY id; SET sql_select_limit = 2")
	session.requireRows("CREATE TABLE copies AS SELECT fee FROM beds; SELECT COUNT(*) FROM copies", "4")
	session.requireRows("INSERT INTO copies SELECT fee FROM beds UNION SELECT 9; SELECT COUNT(*) FROM copies", "8")
	session.requireRows("CALL list_beds()", "1", "2", "3", "4")
	session.requireRows("SELECT DISTINCT fee FROM beds ORDER BY fee", "5", "6")
	session.requireRows("SELECT id FROM wards UNION SELECT id FROM beds ORDER BY 1 DESC", "4", "3")
	session.requireRows("SELECT id FROM beds ORDER BY id LIMIT 3", "1", "2", "3")
	session.requireRows("SET sql_select_limit = DEFAULT; SELECT id FROM beds ORDER BY id", "1", "2", "3", "4")
}
