package engine

import "testing"

// newSameNamedTables returns a session on the branch trial. The table patients is on it, on the node and in the database archive.
func newSameNamedTables(t *testing.T) testSession {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE patients (id INT PRIMARY KEY, risk INT); INSERT INTO patients VALUES (1, 1), (2, 2);
		CALL mesh_branch('trial'); CREATE DATABASE archive; CREATE TABLE archive.patients LIKE patients;
		INSERT INTO archive.patients SELECT * FROM patients`)
	return node.openSession(RootAccount, "main@trial")
}

func TestWriteChangesOnlyItsTarget(t *testing.T) {
	const trial, unchanged = "`main@trial`", "1:1,2:2"
	for _, test := range []struct{ statement, database, expected string }{
		{"UPDATE patients SET risk = 9 WHERE id IN (SELECT id FROM main.patients WHERE id < 2)", trial, "1:9,2:2"},
		{"UPDATE patients SET risk = 9 WHERE EXISTS (SELECT 1 FROM main.patients o WHERE o.id = patients.id + 1)", trial, "1:9,2:2"},
		{"UPDATE patients SET risk = 9 WHERE id NOT IN (SELECT id FROM main.patients WHERE id < 2)", trial, "1:1,2:9"},
		{"UPDATE archive.patients SET risk = 9 WHERE id IN (SELECT id FROM patients WHERE id < 2)", "archive", "1:9,2:2"},
		{"UPDATE patients JOIN main.patients o ON o.id = patients.id + 1 SET patients.risk = o.risk", trial, "1:2,2:2"},
		{"UPDATE main.patients o JOIN patients ON o.id = patients.id + 1 SET patients.risk = o.risk", trial, "1:2,2:2"},
		{"UPDATE patients P JOIN main.patients ON P.id = patients.id + 1 SET P.risk = 7", trial, "1:1,2:7"},
		{"UPDATE patients a, patients b SET a.risk = b.risk, b.risk = a.risk WHERE a.id = 1 AND b.id = 2", trial, "1:2,2:1"},
		{"DELETE patients FROM main.patients o JOIN patients ON o.id = patients.id + 1", trial, "2:2"},
		{"DELETE P FROM main.patients P JOIN patients ON P.id = patients.id + 1", "main", "1:1"},
		{"DELETE archive.patients FROM patients o JOIN archive.patients ON o.id = 1 AND patients.id = 2", "archive", "1:1"},
		{"DELETE FROM patients WHERE id IN (SELECT id FROM main.patients WHERE id < 2)", trial, "2:2"},
	} {
		t.Run(test.statement, func(t *testing.T) {
			session := newSameNamedTables(t)
			session.execute(test.statement)
			for _, database := range []string{trial, "main", "archive"} {
				expected := unchanged
				if database == test.database {
					expected = test.expected
				}
				session.requireRows("SELECT GROUP_CONCAT(id, ':', risk ORDER BY id) FROM "+database+".patients", expected)
			}
		})
	}
}

func TestDeleteRefusesTargetThatItDoesNotRead(t *testing.T) {
	session := newSameNamedTables(t)
	session.requireError("DELETE main.patients FROM patients JOIN archive.patients o USING (id)", 1109)
	session.requireError("DELETE patients FROM patients p JOIN archive.patients o USING (id)", 1109)
	session.requireRows("SELECT COUNT(*) FROM patients", "2")
}

func TestJoinedUpdateDerivesValuesForEachTable(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE patients (id INT PRIMARY KEY, status CHAR(1) DEFAULT 'p', total INT AS (id * 2),
			updated_at DATETIME(3) DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP(3));
		CREATE TABLE visits (id INT PRIMARY KEY, status CHAR(1) DEFAULT 'v', total INT DEFAULT (id + 5),
			updated_at DATETIME DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP);
		CREATE TABLE audit (id INT PRIMARY KEY);
		CREATE TRIGGER audited AFTER UPDATE ON patients FOR EACH ROW INSERT IGNORE INTO audit VALUES (NEW.total);
		INSERT INTO patients (id) VALUES (1); INSERT INTO visits (id, status, total) VALUES (1, 'x', 0)`)
	const query = `SELECT p.status, YEAR(p.updated_at) <> 2020, v.status, v.total, YEAR(v.updated_at) <> 2020, (SELECT COUNT(*) FROM audit)
		FROM patients p, visits v`
	root.requireRows("UPDATE patients p JOIN visits v ON v.id = p.id SET v.status = DEFAULT, v.total = DEFAULT;"+query, "p 0 v 6 1 0")
	root.requireRows("UPDATE patients p JOIN visits v ON v.id = p.id SET v.total = 10, v.updated_at = '2020-02-02', p.status = 'q';"+query, "q 1 v 10 0 1")
	root.requireError("UPDATE visits v JOIN patients p ON v.id = p.id SET p.total = 10", 3105)
}

func TestUpdateTriggerSeesRowBesideSubqueryOnItsTable(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE doses (id INT PRIMARY KEY, patient INT, dose INT, status TEXT); CREATE TABLE audit (id INT, status TEXT);
		CREATE TRIGGER audited AFTER UPDATE ON doses FOR EACH ROW INSERT INTO audit VALUES (NEW.id, NEW.status);
		INSERT INTO doses VALUES (1, 1, 70, 'new'), (2, 1, 5, 'new'), (3, 2, 5, 'new');
		UPDATE doses SET status = 'in' WHERE patient IN (SELECT patient FROM doses d WHERE d.dose > 60);
		UPDATE doses SET status = 'exists' WHERE EXISTS (SELECT 1 FROM doses d WHERE d.patient < doses.patient)`)
	root.requireRows("SELECT * FROM audit ORDER BY id", "1 in", "2 in", "3 exists")
}

func TestJoinedDeleteFiresTriggersOncePerRow(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE patients (id INT PRIMARY KEY); CREATE TABLE visits (id INT PRIMARY KEY, patient INT);
		CREATE TRIGGER one BEFORE DELETE ON patients FOR EACH ROW SET @patients = @patients + 1;
		CREATE TRIGGER two BEFORE DELETE ON visits FOR EACH ROW SET @visits = @visits + 1;
		INSERT INTO patients VALUES (1), (2); INSERT INTO visits VALUES (1, 1), (2, 1)`)
	const join, counts = " FROM patients p LEFT JOIN visits v ON v.patient = p.id;", "SELECT ROW_COUNT(), @patients, @visits"
	root.requireRows("SET @patients = 0, @visits = 0; BEGIN; DELETE v"+join+counts, "2 0 2")
	root.requireRows("ROLLBACK; SET @visits = 0; DELETE p, v"+join+counts, "4 2 2")
}

func TestIgnoredUpsertKeepsOtherColumns(t *testing.T) {
	root := newTestNode(t).root
	root.execute(`CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, seen DATE, kind ENUM('a', 'b'), count INT, data JSON);
		INSERT INTO patients VALUES (1, 'Ann', '2024-01-01', 'a', 1, '[]')`)
	for _, assignment := range []string{
		"seen = 'unknown'", "kind = 'c'", "count = 'many'", "data = '{'", "count = 9223372036854775807 + count + 1", "count = (SELECT COUNT(*) FROM patients)",
	} {
		_, _ = root.run("INSERT IGNORE INTO patients (id) VALUES (1) ON DUPLICATE KEY UPDATE " + assignment) // some are refused
		root.requireRows("SELECT name, data FROM patients", "Ann []")
	}
	root.requireRows("SELECT seen FROM patients", "0000-00-00")
}

func TestJoinedUpdateReadsTheOldValuesOfLaterTables(t *testing.T) {
	session := newTestNode(t).root
	session.execute(deliveryTables + "; UPDATE stock AS s JOIN deliveries AS d USING (id) SET d.n = 0, s.n = s.n + d.n, d.spare = s.reserve, s.reserve = d.spare")
	session.requireRows("SELECT s.n, d.n, reserve, spare FROM stock AS s JOIN deliveries AS d USING (id) ORDER BY id", "10 0 100 7", "20 0 200 7")
}

func TestRightJoinUpdateStartsWithItsRightTable(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE invoices (id INT PRIMARY KEY, paid INT); CREATE TABLE credits (id INT PRIMARY KEY, amount INT);
		CREATE TABLE payers (id INT PRIMARY KEY); INSERT INTO invoices VALUES (1, 5); INSERT INTO credits VALUES (1, 70); INSERT INTO payers VALUES (1)`)
	for _, source := range []string{
		"invoices i LEFT JOIN credits c ON c.id = i.id", "credits c RIGHT JOIN invoices i ON c.id = i.id",
		"credits c RIGHT JOIN invoices i USING (id)", "credits c NATURAL RIGHT JOIN invoices i",
		"credits c JOIN payers p ON p.id = c.id RIGHT JOIN invoices i ON c.id = i.id",
		"credits c JOIN (SELECT a.id FROM payers a, payers b) p ON p.id = c.id RIGHT JOIN invoices i ON c.id = i.id",
		"payers p RIGHT JOIN (credits c RIGHT JOIN invoices i ON c.id = i.id) ON p.id = i.id",
	} {
		for assignments, expected := range map[string]string{"c.amount = 0, i.paid = c.amount": "70 0", "i.paid = 9, c.amount = i.paid": "9 9"} {
			session.requireRows("BEGIN; UPDATE "+source+" SET "+assignments+"; SELECT paid, amount FROM invoices, credits", expected)
			session.execute("ROLLBACK")
		}
	}
}

func TestJoinedUpdateReadsTheNewValuesOfTheFirstTable(t *testing.T) {
	session := newTestNode(t).root
	session.execute(deliveryTables + "; UPDATE deliveries AS d, stock AS s SET d.n = d.n + 1, s.n = d.n WHERE d.id = 1 AND s.id = 2")
	session.requireRows("SELECT n FROM stock WHERE id = 2", "11")
}
