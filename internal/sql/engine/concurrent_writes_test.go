package engine

import (
	"testing"
)

const listConflicts = "SELECT kind, row_key, column_name FROM mesh_conflicts ORDER BY CAST(row_key AS CHAR), kind, column_name"

// mergeScripts runs setup on one node, and then left and right on two copies of it, which it syncs.
func mergeScripts(t *testing.T, setup, left, right string) (node, peer *testNode) {
	node = newTestNode(t)
	node.root.execute(setup)
	peer = node.newPeer()
	node.root.execute(left)
	peer.root.execute(right)
	node.syncWith(peer)
	return node, peer
}

func TestEqualWritesConflictOnlyIfComputed(t *testing.T) {
	t.Parallel()
	const setup = `CREATE TABLE t (id INT PRIMARY KEY, n INT, m VARCHAR(9), highest INT COMMENT 'mesh:merge=max'); INSERT INTO t VALUES (1, 10, 10, 1);
		CREATE TABLE u (id INT PRIMARY KEY, n INT); INSERT INTO u VALUES (1, 3);
		CREATE TABLE orders (id INT PRIMARY KEY, n INT);
		CREATE TRIGGER take_stock AFTER INSERT ON orders FOR EACH ROW UPDATE t SET n = n - NEW.n, m = 1 WHERE id = NEW.id;
		CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, n INT); INSERT INTO notes VALUES (1, 'a', 0);
		CREATE TABLE counters (id INT PRIMARY KEY, n INT, next_n INT AS (n + 1), note TEXT, is_active BOOLEAN); INSERT INTO counters (id, n) VALUES (1, 0);
DELIMITER //
		CREATE TRIGGER count_edits BEFORE UPDATE ON notes FOR EACH ROW BEGIN SET NEW.body = 'B'; IF TRUE THEN SET NEW.n = OLD.n + 1; END IF; END//
		CREATE PROCEDURE set_label(label TEXT) UPDATE t SET m = CONCAT(label, '!')//
		CREATE PROCEDURE save_label(label TEXT) INSERT INTO t (id, m) VALUES (1, label) ON DUPLICATE KEY UPDATE m = VALUES(m)//
		CREATE PROCEDURE take_one() BEGIN DECLARE stock INT; SELECT n INTO stock FROM t; SET @left = stock - 1; UPDATE t SET n = @left, m = 1; END//`
	conflicted := []string{"update [1] n"}
	for script, expected := range map[string][]string{
		"UPDATE t SET n = n - 1, m = 9 WHERE id = 1":                                                      conflicted,
		"UPDATE t AS a SET a.n = LAST_INSERT_ID(N + 1)":                                                   conflicted,
		"UPDATE t AS a SET a.n = a.n - 1 WHERE a.id = 1":                                                  conflicted,
		"UPDATE t a SET n = n - 1 WHERE id IN (1, 2)":                                                     conflicted,
		"UPDATE t a JOIN u b ON a.id = b.id SET a.n = a.n - b.n WHERE a.id = 1 AND b.id = 1":              conflicted,
		"UPDATE t a SET n = (SELECT a.n - 1) WHERE a.id = 1":                                              conflicted,
		"UPDATE t SET m = 10, n = m - 1":                                                                  conflicted,
		"UPDATE t JOIN u USING (id) SET t.n = t.n - u.n":                                                  conflicted,
		"UPDATE t a JOIN t b ON a.id = b.id SET a.n = b.n - 1":                                            conflicted,
		"UPDATE t JOIN (SELECT MAX(n) AS top FROM t) d SET n = d.top + 1":                                 conflicted,
		"UPDATE t SET n = (SELECT t.n - u.n FROM u)":                                                      conflicted,
		"UPDATE t SET n = (SELECT top + 1 FROM (SELECT MAX(n) AS top FROM t) d)":                          conflicted,
		"INSERT INTO t (id, n) VALUES (1, 1) ON DUPLICATE KEY UPDATE n = n + VALUES(n)":                   conflicted,
		"INSERT INTO t (id, n) VALUES (2, 1) ON DUPLICATE KEY UPDATE n = n + 1":                           {"update [2] n"},
		"REPLACE INTO u SELECT id, n - 1 FROM u":                                                          conflicted,
		"BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE; UPDATE t SET n = 9, m = 9; COMMIT":               conflicted,
		"BEGIN; SELECT id FROM t FOR UPDATE; SELECT n FROM t; UPDATE t SET n = 9; COMMIT":                 conflicted,
		"BEGIN; UPDATE t SET n = n - 1; UPDATE t SET id = 2; COMMIT":                                      {"update [2] n"},
		"SELECT n INTO @n FROM t; UPDATE t SET n = @n - 1":                                                conflicted,
		"SET @n = (SELECT n FROM t); UPDATE t SET n = @n - 1":                                             conflicted,
		"UPDATE t SET n = n - 1; UPDATE t SET id = 2":                                                     {"update [2] n"},
		"BEGIN; SELECT n FROM t; UPDATE t SET n = 9, m = 9; COMMIT":                                       conflicted,
		"SELECT * FROM t WHERE id = 1; UPDATE t SET n = 9, m = 10":                                        conflicted,
		"SELECT n FROM u; REPLACE INTO u VALUES (1, 2)":                                                   conflicted,
		"SELECT n FROM t; UPDATE t SET id = 2, n = 9":                                                     {"update [2] n"},
		"SELECT n INTO @n FROM t; UPDATE t SET n = (SELECT @n - 1)":                                       conflicted,
		"SELECT n INTO @n FROM u; REPLACE INTO u VALUES (1, @n - 1)":                                      conflicted,
		"SELECT n - 1 INTO @n FROM t; PREPARE s FROM 'UPDATE t SET n = ?'; EXECUTE s USING @n":            conflicted,
		"SELECT n INTO @n FROM u; INSERT INTO u VALUES (1, @n - 1) ON DUPLICATE KEY UPDATE n = VALUES(n)": conflicted,
		"SELECT next_n FROM counters; UPDATE counters SET n = 1":                                          conflicted,
		"UPDATE counters SET n = next_n":                                                                  conflicted,
		"SELECT next_n INTO @n FROM counters; UPDATE counters SET n = @n":                                 conflicted,
		"CALL take_one()":                  conflicted,
		"INSERT INTO orders VALUES (1, 2)": conflicted,
		"UPDATE notes SET body = 'b'":      conflicted,
		"UPDATE t SET n = n - 1; UPDATE t SET n = n - 2; UPDATE t SET n = n - 3; UPDATE t SET n = n - 4": conflicted,
		"UPDATE t SET n = 9":           conflicted,
		"REPLACE INTO u VALUES (1, 9)": conflicted,
		"BEGIN; DELETE FROM u; INSERT INTO u VALUES (1, 9), (2, 9); COMMIT":         conflicted,
		"INSERT INTO t (id, n) VALUES (1, 1) ON DUPLICATE KEY UPDATE n = VALUES(n)": conflicted,

		"UPDATE t SET m = CONCAT(m, 'x')":    {"update [1] m"},
		"UPDATE t SET m = (SELECT n FROM u)": {"update [1] m"},
		"SET @m = 9; UPDATE t SET m = @m":    {"update [1] m"},
		"CALL set_label('a')":                {"update [1] m"},
		"CALL save_label('a')":               {"update [1] m"},
		"INSERT INTO t (id, m) SELECT id, n FROM u ON DUPLICATE KEY UPDATE m = VALUES(m)": {"update [1] m"},

		"UPDATE t SET m = 'x', n = 10, highest = highest + 1 WHERE m = 10": nil,
		"UPDATE t SET id = 2": nil,
		"INSERT INTO u VALUES (2, 9); REPLACE INTO u VALUES (3, 9)":                                                       nil,
		"INSERT INTO t (id, m) VALUES (1, 1), (2, 1) ON DUPLICATE KEY UPDATE m = VALUES(m)":                               nil,
		"INSERT INTO t (id, m) VALUES (1, 1) AS given ON DUPLICATE KEY UPDATE m = given.m":                                nil,
		"SELECT * FROM counters; UPDATE counters SET note = 'a', is_active = TRUE":                                        nil,
		"BEGIN; UPDATE t SET highest = 2; SAVEPOINT s; UPDATE t SET m = m - 1; ROLLBACK TO s; UPDATE t SET m = 9; COMMIT": nil,
	} {
		t.Run(script, func(t *testing.T) {
			node, _ := mergeScripts(t, setup, script, script)
			node.root.requireRows(listConflicts, expected...)
		})
	}
}

func TestComputedValuesPassThroughPrivateTablesAndFunctions(t *testing.T) {
	t.Parallel()
	const setup = `CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT); INSERT INTO t VALUES (1, 10, 'a');
		CREATE TABLE visits (id INT AUTO_INCREMENT PRIMARY KEY, fee INT); CREATE TABLE cache (id INT PRIMARY KEY, m INT) COMMENT 'mesh:local';
		CREATE FUNCTION count_visits() RETURNS INT RETURN (SELECT COUNT(*) FROM visits);
		CREATE FUNCTION sum_fees() RETURNS INT DETERMINISTIC RETURN 1 + (SELECT SUM(fee) FROM visits WHERE id > 0);
		CREATE FUNCTION call_count() RETURNS INT RETURN count_visits();
		CREATE FUNCTION get_fee() RETURNS INT RETURN (SELECT MAX(fee) FROM visits);
		CREATE FUNCTION get_body() RETURNS TEXT RETURN (SELECT body FROM t)`
	const addVisit, assignCopy = "INSERT INTO visits (fee) VALUES (3);", "; UPDATE t JOIN copied USING (id) SET n = m"
	const createCopy = "CREATE TEMPORARY TABLE copied AS SELECT "
	conflicted := []string{"update [1] n"}
	for script, expected := range map[string][]string{
		createCopy + "id, n - 1 AS m FROM t" + assignCopy:                                                   conflicted,
		createCopy + "n FROM t; UPDATE t SET n = (SELECT n - 1 FROM copied)":                                conflicted,
		createCopy + "n AS m FROM t; SELECT m INTO @m FROM copied; UPDATE t SET n = @m - 1":                 conflicted,
		createCopy + "1 AS id, 0 AS m; UPDATE copied SET m = (SELECT n - 1 FROM t)" + assignCopy:            conflicted,
		addVisit + createCopy + "1 AS id, COUNT(*) AS m FROM visits" + assignCopy:                           conflicted,
		"INSERT INTO cache SELECT id, n - 1 FROM t; UPDATE t JOIN cache USING (id) SET n = m":               conflicted,
		addVisit + "UPDATE t SET n = count_visits()":                                                        conflicted,
		addVisit + "UPDATE t SET n = sum_fees() WHERE id = 1":                                               conflicted,
		addVisit + "UPDATE t SET n = (SELECT call_count()), body = 'b'":                                     conflicted,
		addVisit + "SET @n = count_visits(); UPDATE t SET n = @n":                                           conflicted,
		addVisit + "INSERT INTO t (id, n) VALUES (1, count_visits()) ON DUPLICATE KEY UPDATE n = VALUES(n)": conflicted,
		"UPDATE t SET body = CONCAT(get_body(), 'b')":                                                       {"update [1] body"},

		createCopy + "id, 9 AS m FROM t" + assignCopy: conflicted,
		createCopy + "n FROM t; UPDATE t SET n = 9":   conflicted,
		"UPDATE t SET n = count_visits()":             conflicted,
		addVisit + "UPDATE t SET n = get_fee()":       conflicted,
	} {
		t.Run(script, func(t *testing.T) {
			node, _ := mergeScripts(t, setup, script, script)
			node.root.requireRows(listConflicts, expected...)
		})
	}
}

func TestOptimisticLockingConflictsOnEqualNumbers(t *testing.T) {
	const setup = `CREATE TABLE t (id INT PRIMARY KEY, code CHAR(2) UNIQUE, n INT, version INT, is_active BOOLEAN, KEY (version, code));
		INSERT INTO t VALUES (1, 'a', 10, 3, FALSE); CREATE TABLE u (id INT PRIMARY KEY, n INT); INSERT INTO u VALUES (1, 10)`
	for script, expected := range map[string][]string{
		"UPDATE t SET n = 9 WHERE id = 1 AND n = 10":                                                  {"update [1] n"},
		"UPDATE t AS a SET a.n = 9 WHERE a.code = 'a' AND a.n >= 10":                                  {"update [1] n"},
		"UPDATE t SET n = 9, version = 4 WHERE id = 1 AND version = 3":                                {"update [1] n", "update [1] version"},
		"UPDATE t SET version = 4 WHERE version = 3 AND code = 'a'":                                   {"update [1] version"},
		"UPDATE t JOIN u ON t.id = u.id AND t.n = u.n SET t.n = 9":                                    {"update [1] n"},
		"PREPARE s FROM 'UPDATE t SET n = ? WHERE id = 1 AND n = 10'; SET @n = 9; EXECUTE s USING @n": {"update [1] n"},
		"UPDATE t SET n = 9 WHERE id = 1":                                                             {"update [1] n"},
		"UPDATE t SET version = 4 WHERE code = 'a'":                                                   {"update [1] version"},
		"UPDATE t SET is_active = TRUE WHERE id = 1 AND is_active = FALSE":                            nil,
		"UPDATE t JOIN u USING (id) SET t.n = 9 WHERE u.n = 10":                                       {"update [1] n"},
	} {
		t.Run(script, func(t *testing.T) {
			node, _ := mergeScripts(t, setup, script, script)
			node.root.requireRows(listConflicts, expected...)
		})
	}
}

func TestTriggerComputesThroughVariablesAndCalls(t *testing.T) {
	for body, expected := range map[string][]string{
		"DECLARE previous INT; SET previous = OLD.n; SET NEW.n = previous + 1": {"update [1] n"},
		"SET @previous = NEW.n; SET NEW.n = @previous + 1":                     {"update [1] n"},
		"SET NEW.n = (SELECT n + 1 FROM t WHERE id = OLD.id)":                  {"update [1] n"},
		"CALL increment(NEW.n)":                                                {"update [1] n"},
		"SET NEW.m = OLD.n; SET NEW.n = NEW.m + 1":                             {"update [1] n"},
		"SET NEW.n = 5": nil,
	} {
		t.Run(body, func(t *testing.T) {
			setup := `CREATE TABLE t (id INT PRIMARY KEY, n TEXT, m TEXT); INSERT INTO t VALUES (1, 0, 0);
				CREATE PROCEDURE increment(INOUT n INT) SET n = n + 1;
DELIMITER //
				CREATE TRIGGER counts BEFORE UPDATE ON t FOR EACH ROW BEGIN ` + body + "; END//"
			node, _ := mergeScripts(t, setup, "UPDATE t SET m = 1", "UPDATE t SET m = 1")
			node.root.requireRows(listConflicts, expected...)
		})
	}
}

func TestRowsOfOneUpdateKeepSeparateComputedColumns(t *testing.T) {
	const script = `BEGIN; UPDATE t SET n = n + 1, m = 5; UPDATE t SET m = m + 1 WHERE id = 1;
		SAVEPOINT s; UPDATE t SET m = m + 1 WHERE id = 2; DELETE FROM t WHERE id = 3; ROLLBACK TO s; COMMIT`
	node, _ := mergeScripts(t, "CREATE TABLE t (id INT PRIMARY KEY, n TEXT, m TEXT); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0)", script, script)
	node.root.requireRows(listConflicts, "update [1] m", "update [1] n", "update [2] n", "update [3] n")
}

const patientsSetup = "CREATE TABLE p (id INT PRIMARY KEY, name TEXT, allergy TEXT); INSERT INTO p VALUES (1, 'Ada', NULL), (2, 'Bob', NULL)"

func TestKeyPassesToANewRow(t *testing.T) {
	const editAda, deleteAda = "UPDATE p SET allergy = 'nuts' WHERE name = 'Ada'", "DELETE FROM p WHERE id = 1"
	const moveAda, insertCy = "UPDATE p SET id = 6 WHERE id = 1", "; INSERT INTO p VALUES (1, 'Cy', NULL)"
	for _, test := range []struct {
		left, right, rows string
		conflicts         []string
	}{
		{"BEGIN; " + deleteAda + insertCy + "; COMMIT", editAda, "1 Cy,2 Bob", []string{"delete [1] NULL"}},
		{deleteAda + insertCy, editAda, "1 Cy,2 Bob", []string{"delete [1] NULL"}},
		{"REPLACE INTO p VALUES (1, 'Cy', 'nuts')", editAda, "1 Cy nuts,2 Bob", []string{"delete [1] NULL"}},
		{"UPDATE p SET id = id - 1 ORDER BY id", editAda, "0 Ada nuts,1 Bob", nil},
		{"BEGIN; " + moveAda + "; UPDATE p SET id = 1, name = 'Eda' WHERE id = 6; COMMIT", editAda, "1 Eda nuts,2 Bob", nil},
		{moveAda, editAda, "2 Bob,6 Ada nuts", nil},
		{moveAda, deleteAda, "2 Bob", []string{"delete [6] NULL"}},
		{moveAda, "UPDATE p SET id = 4 WHERE id = 1; UPDATE p SET id = 5 WHERE id = 4; UPDATE p SET id = 7 WHERE id = 5", "2 Bob,7 Ada", []string{"update [7] id"}},
		{
			"CALL mesh_branch('b'); USE `main@b`; " + moveAda + "; UPDATE p SET id = 7 WHERE id = 6; USE main; CALL mesh_merge('b')",
			moveAda, "2 Bob,6 Ada", []string{"update [6] id"},
		},
		{moveAda + insertCy, deleteAda + insertCy, "1 Cy,2 Bob", []string{"delete [6] NULL"}},
		{moveAda, "BEGIN; UPDATE p SET id = 5 WHERE id = 1; UPDATE p SET id = 6 WHERE id = 5; COMMIT", "2 Bob,6 Ada", nil},
		{"BEGIN; " + moveAda + "; DELETE FROM p WHERE id = 6; COMMIT", deleteAda, "2 Bob", nil},
	} {
		t.Run(test.left+" and "+test.right, func(t *testing.T) {
			node, _ := mergeScripts(t, patientsSetup, test.left, test.right)
			node.root.requireRows("SELECT GROUP_CONCAT(CONCAT_WS(' ', id, name, allergy) ORDER BY id) FROM p", test.rows)
			node.root.requireRows(listConflicts, test.conflicts...)
		})
	}
}

func TestEditOfPreviousRowIsHiddenInAnAddedColumn(t *testing.T) {
	node, _ := mergeScripts(t, patientsSetup, "REPLACE INTO p VALUES (1, 'Cy', NULL)", "ALTER TABLE p ADD weight INT; UPDATE p SET weight = 60")
	node.root.requireRows("SELECT name, weight FROM p ORDER BY id", "Cy NULL", "Bob 60")
	node.root.requireRows(listConflicts, "delete [1] NULL")
}

func TestGroupShowsOneWriteAgainstAnEditOfOneColumn(t *testing.T) {
	node, _ := mergeScripts(t, "CREATE TABLE r (id INT PRIMARY KEY, drug TEXT, dose INT, KEY (dose)); INSERT INTO r VALUES (1, 'paracetamol', 500)",
		"ALTER TABLE r MODIFY drug TEXT COMMENT 'mesh:group=d', MODIFY dose INT COMMENT 'mesh:group=d'; UPDATE r SET drug = 'morphine', dose = 5",
		"UPDATE r SET dose = 998; UPDATE r SET dose = 999; UPDATE r SET dose = 1000")
	node.root.requireRows("SELECT drug, dose FROM r WHERE dose = 5", "morphine 5")
	node.root.requireRows("SELECT dose FROM r", "5")
	node.root.requireRows(listConflicts, "update [1] dose")
}

func TestReferenceToAPassedKeyIsAConflict(t *testing.T) {
	const setup = patientsSetup + `;
		CREATE TABLE v (id INT PRIMARY KEY, patient INT, note TEXT, FOREIGN KEY (patient) REFERENCES p (id) ON UPDATE CASCADE);
		CREATE TABLE tags (patient INT, label INT, PRIMARY KEY (patient, label), FOREIGN KEY (patient) REFERENCES p (id))`
	const reference = "INSERT INTO v VALUES (7, 1, 0); INSERT INTO tags VALUES (1, 7)"
	const laterReference = "; INSERT INTO v VALUES (8, 1, 0); INSERT INTO tags VALUES (1, 8)"
	for _, passKey := range []string{
		"DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (1, 'Cy', NULL)" + laterReference,
		"BEGIN; REPLACE INTO p VALUES (1, 'Cy', NULL)" + laterReference + "; COMMIT",
		"INSERT INTO v VALUES (9, 2, 0); UPDATE p SET id = id - 1 ORDER BY id" + laterReference,
		"CALL mesh_branch('b'); USE `main@b`; REPLACE INTO p VALUES (1, 'Cy', NULL); CALL mesh_merge('b')" + laterReference + "; USE main; CALL mesh_merge('b')",
	} {
		t.Run(passKey, func(t *testing.T) {
			node, peer := mergeScripts(t, setup, passKey, reference)
			for _, session := range []testSession{node.root, peer.root} {
				session.execute("UPDATE v SET note = 1")
				session.requireRows(listConflicts, "foreign_key [1, 7] NULL", "foreign_key [7] NULL")
			}
			node.root.requireError("UPDATE v SET id = 70 WHERE id = 7", 1452)
			node.root.execute("CALL mesh_resolve_all('keep')")
			node.syncWith(peer)
			peer.root.requireRows(listConflicts)
			node.root.execute("CALL mesh_revert(mesh_last_commit())")
			node.root.requireRows(listConflicts, "foreign_key [1, 7] NULL", "foreign_key [7] NULL")
		})
	}
	t.Run("branch against its node", func(t *testing.T) {
		session := newTestNode(t).root
		session.execute(setup + "; CALL mesh_branch('b'); REPLACE INTO `main@b`.p VALUES (1, 'Cy', NULL);" + reference + "; CALL mesh_merge('b')")
		session.requireRows("SELECT name FROM p WHERE id = 1", "Ada")
		session.requireRows(listConflicts, "delete [1] NULL", "unique [1] NULL")
	})
	t.Run("revert", func(t *testing.T) {
		node, peer := mergeScripts(t, setup, "REPLACE INTO p VALUES (1, 'Cy', NULL)", reference)
		peer.root.execute(laterReference)
		node.root.execute("CALL mesh_revert(mesh_last_commit())")
		node.syncWith(peer)
		node.root.requireRows(listConflicts, "foreign_key [1, 8] NULL", "foreign_key [8] NULL")
	})
	t.Run("seen children and later foreign keys", func(t *testing.T) {
		session := newTestNode(t).root
		session.execute(setup + ";" + reference + "; SET foreign_key_checks = 0; REPLACE INTO p VALUES (1, 'Cy', NULL), (2, 'Di', NULL); SET foreign_key_checks = 1")
		session.execute("CREATE TABLE w (id INT PRIMARY KEY, patient INT); INSERT INTO w VALUES (1, 2); ALTER TABLE w ADD FOREIGN KEY (patient) REFERENCES p (id)")
		session.requireRows(listConflicts)
	})
}

func TestFirstAssignmentOfAnAddedCellWritesAVersion(t *testing.T) {
	const setup = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t ADD status TEXT, ADD label TEXT COMMENT 'mesh:merge=latest'"
	const edit, save = "UPDATE t SET status = 'stopped', label = 'kept'", "UPDATE t SET status = NULL, label = NULL"
	for _, scripts := range [][2]string{{edit, save}, {save, edit}} {
		node, _ := mergeScripts(t, setup, scripts[0], scripts[1])
		node.root.requireRows("SELECT status, label FROM t", "stopped kept")
		node.root.requireRows(listConflicts, "update [1] status")
		node, _ = mergeScripts(t, setup+";"+save, scripts[0], scripts[1])
		node.root.requireRows(listConflicts)
	}
	node, _ := mergeScripts(t, setup, save, save)
	node.root.requireRows(listConflicts)
}
