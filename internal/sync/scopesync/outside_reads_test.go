package scopesync_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/scopesync/scopetest"
)

// newClinicWithTotals adds columns for totals, referrals, and routines that read the visits.
func newClinicWithTotals(t *testing.T, script string) (server, laptop *scopetest.Node) {
	server, laptop = newClinic(t)
	server.Run(referralSchema + `;
ALTER TABLE drugs ADD total INT DEFAULT 0;
ALTER TABLE patients ADD total INT DEFAULT 0;
INSERT INTO drugs (id, name) VALUES (2, 'iron');
INSERT INTO visits VALUES (21, 2, 2, 'secret');
CREATE VIEW uses AS SELECT drug, COUNT(*) AS use_count FROM visits GROUP BY drug;
CREATE FUNCTION count_uses(counted INT) RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM visits WHERE drug = counted);
CREATE FUNCTION count_visits(counted INT) RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM visits WHERE patient = counted);
CREATE PROCEDURE set_total(n INT) UPDATE drugs SET total = n;
CREATE PROCEDURE get_total(OUT n INT) SELECT COUNT(*) INTO n FROM visits;
CREATE PROCEDURE store_total() BEGIN DECLARE n INT; SELECT COUNT(*) INTO n FROM visits; UPDATE drugs SET total = n; END`)
	if script != "" {
		server.Run(script)
	}
	laptop.Sync(server)
	return server, laptop
}

const (
	afterVisit     = "CREATE TRIGGER on_visit AFTER INSERT ON visits FOR EACH ROW "
	countVisits    = "SET @n = (SELECT COUNT(*) FROM visits);\n"
	addOne         = "SET n = n + 1"
	storeCount     = "UPDATE drugs SET total = n + 1"
	callLoop       = "CALL loop_rows()"
	storeFoundRows = ";\nSET @n = FOUND_ROWS();\nUPDATE drugs SET total = @n + 1"
	copyVisits     = "CREATE TEMPORARY TABLE copied (id INT);\nINSERT INTO copied SELECT id FROM visits"
	copyTotal      = ";\nCREATE TRIGGER copy_total AFTER UPDATE ON patients FOR EACH ROW UPDATE drugs SET total = NEW.total + 1"
	lowerStock     = ";\n" + afterVisit + "UPDATE drugs SET total = total - 1 WHERE id = NEW.drug"
	storeInPatient = "UPDATE patients SET total = n + 1"
	countCopy      = ";\nUPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM copied)"
	createWorkList = "CREATE TEMPORARY TABLE work (id INT PRIMARY KEY, patient INT) SELECT id, patient FROM visits WHERE note = 'cough';\n"
	createStaged   = "CREATE TEMPORARY TABLE staged (v INT);\n"
	indexVisits    = "CREATE INDEX by_note ON visits (note)"
	insertVisit    = "INSERT INTO visits VALUES (11, 1, 1, 'new')"
)

// defineCursorLoop returns a procedure loop_rows that runs loopBody for each value v of query, and then finalStatement.
func defineCursorLoop(query, loopBody, finalStatement string) string {
	return "CREATE PROCEDURE loop_rows() BEGIN DECLARE is_done, v, n INT DEFAULT 0; DECLARE c CURSOR FOR " + query +
		"; DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_done = 1; OPEN c; scan: LOOP SET is_done = FALSE; FETCH c INTO v; IF is_done THEN LEAVE scan; END IF; " +
		loopBody + "; END LOOP; CLOSE c; " + finalStatement + "; END"
}

// defineProcedure returns a procedure loop_rows with the variable n, which is 0 at the start of body.
func defineProcedure(body string) string {
	return "CREATE PROCEDURE loop_rows() BEGIN DECLARE n INT DEFAULT 0; " + body + "; END"
}

func TestWriteThatDependsOnOutsideRowsIsRefused(t *testing.T) {
	for _, scripts := range [][2]string{
		{afterVisit + "UPDATE drugs SET total = (SELECT COUNT(*) FROM visits WHERE drug = NEW.drug) WHERE id = NEW.drug", insertVisit},
		{afterVisit + "BEGIN DECLARE n INT; SELECT COUNT(*) INTO n FROM visits WHERE drug = NEW.drug; UPDATE drugs SET total = n; END", insertVisit},
		{afterVisit + "BEGIN DECLARE n INT; SET n = (SELECT COUNT(DISTINCT patient) FROM visits); UPDATE drugs SET total = n; END", insertVisit},
		{afterVisit + "BEGIN IF NOT EXISTS (SELECT 1 FROM visits WHERE drug = 2) THEN DELETE FROM drugs WHERE id = 2; END IF; END", insertVisit},
		{afterVisit + "INSERT INTO audit (note) SELECT COUNT(*) FROM patients", insertVisit},
		{"", "UPDATE drugs SET total = count_uses(id)"},
		{"", "UPDATE drugs SET total = 7 WHERE 100 > ALL (SELECT id FROM visits)"},
		{"", "INSERT INTO audit (note) SELECT COUNT(*) FROM visits GROUP BY patient WITH ROLLUP"},
		{"", "INSERT INTO audit (note) SELECT 1 FROM referrals r WHERE TRUE OR EXISTS (SELECT 1 FROM patients WHERE id = r.relative)"},
		{"", "CALL store_total()"},
		{"", "CALL set_total((SELECT COUNT(*) FROM visits))"},
		{"", "CALL set_total((SELECT COUNT(*) FROM visits FOR UPDATE))"},
		{"", "UPDATE drugs JOIN uses ON drug = id SET total = use_count"},
		{"", "INSERT INTO drugs SELECT 3, 'all', COUNT(*) FROM patients"},
		{"", "INSERT INTO drugs VALUES (3, 'all', (SELECT MAX(id) FROM visits))"},
		{"", "INSERT INTO drugs VALUES (1, '', 0) ON DUPLICATE KEY UPDATE total = (SELECT COUNT(*) FROM visits)"},
		{"", "DELETE FROM drugs WHERE id NOT IN (SELECT drug FROM visits)"},
		{"", "DELETE FROM drugs WHERE NOT EXISTS (SELECT 1 FROM visits WHERE drug = drugs.id)"},
		{"", "DELETE drugs FROM drugs LEFT JOIN visits ON drug = drugs.id WHERE visits.id IS NULL"},
		{"", "UPDATE IGNORE drugs SET total = 1 WHERE id IN (SELECT id FROM (SELECT id FROM drugs EXCEPT SELECT drug FROM visits) unused)"},
		{"", "PREPARE counting FROM 'UPDATE drugs SET total = (SELECT COUNT(*) FROM visits WHERE drug = ?)';\nSET @drug = 1;\nEXECUTE counting USING @drug"},
		{"", "UPDATE patients SET total = (SELECT COUNT(DISTINCT patient) FROM visits)"},
		{"", "UPDATE patients SET total = (SELECT MAX(id) FROM visits WHERE patient IS NOT NULL)"},
		{"", "UPDATE patients SET total = (SELECT COUNT(*) FROM visits WHERE patient = 1 OR note = 'secret')"},
		{"", "UPDATE patients SET total = (SELECT MAX(n) FROM (SELECT patient, COUNT(*) AS n FROM visits GROUP BY patient) counts)"},
		{"", "UPDATE visits SET note = (SELECT COUNT(*) FROM patients WHERE clinic = 2)"},
		{"", "UPDATE patients JOIN (SELECT patient, ROW_NUMBER() OVER (ORDER BY note DESC) AS n FROM visits) ranks ON patient = id SET total = n"},
		{"", "INSERT INTO visits SELECT MAX(v.id) + 1, 1, 1, '' FROM visits v JOIN patients p ON p.id = patient WHERE name IS NOT NULL"},
		{"", "INSERT INTO visits SELECT MAX(id) + 1, 1, 1, '' FROM (SELECT * FROM visits) copied"},
		{"", "INSERT INTO visits SELECT id + 1, 1, 1, '' FROM visits ORDER BY id DESC LIMIT 1"},
		{"", "INSERT INTO visits VALUES ((SELECT id + 1 FROM visits ORDER BY id DESC LIMIT 1), 1, 1, '')"},
		{"", "UPDATE patients JOIN (SELECT patient FROM visits ORDER BY note LIMIT 1 OFFSET 0) chosen SET total = patient + 1"},
		{"", "UPDATE patients SET total = (SELECT COUNT(*) FROM visits v JOIN allergies a ON a.patient = v.patient JOIN drugs d ON d.id = v.drug WHERE d.id = 1)"},
		{"ALTER TABLE visits ADD UNIQUE (drug, note)", "UPDATE patients SET total = (SELECT COUNT(DISTINCT patient) FROM visits WHERE drug = 1)"},
		{"CREATE VIEW renamed AS SELECT patient, drug AS id FROM visits", "UPDATE patients SET total = (SELECT COUNT(patient) FROM renamed WHERE id = 1)"},
		{"", "UPDATE patients SET total = (SELECT id FROM visits ORDER BY id LIMIT 1)"},
		{"", "DELETE FROM referrals WHERE relative NOT IN (SELECT id FROM patients)"},
		{"", "UPDATE referrals LEFT JOIN patients p ON p.id = relative SET relative = NULL WHERE p.id IS NULL"},
		{"", "UPDATE referrals SET relative = NULL WHERE NOT EXISTS (SELECT 1 FROM patients WHERE id = relative)"},
		{"", "UPDATE patients SET total = 1 WHERE id NOT IN (SELECT relative FROM referrals)"},
		{"", "UPDATE patients SET total = count_visits(2) + 1"},
		{"", "UPDATE patients SET total = (SELECT id FROM visits WHERE id > 5 ORDER BY id LIMIT 1)"},
		{"", "UPDATE patients SET total = (SELECT MIN(id) FROM visits WHERE id > 5)"},
		{"", "INSERT INTO drugs SELECT id, note, 0 FROM visits WHERE id BETWEEN 5 AND 50 ORDER BY id LIMIT 1"},
		{"CREATE VIEW first_visit AS SELECT id FROM visits WHERE id > 5 ORDER BY id LIMIT 1", "UPDATE drugs JOIN first_visit SET total = first_visit.id"},
		{"", "INSERT INTO visits SELECT MAX(id) + 10, 1, 1, 'next' FROM visits"},
		{defineProcedure("SELECT id INTO n FROM visits WHERE drug = 2; " + storeCount), callLoop},
		{defineProcedure("SELECT id INTO n FROM visits WHERE drug = 2; IF n = 0 THEN "+storeInPatient+"; END IF") + copyTotal, callLoop},
		{defineProcedure("DECLARE CONTINUE HANDLER FOR NOT FOUND SET n = 1; SELECT id INTO @v FROM visits WHERE drug = 2; " + storeCount), callLoop},
		{defineProcedure("SELECT drug INTO n FROM visits WHERE id = 21; " + storeCount), callLoop},
		{defineProcedure("SET n = COALESCE((SELECT drug FROM visits WHERE id = 21), 0); " + storeCount), callLoop},
		{"CREATE FUNCTION get_drug(v INT) RETURNS INT READS SQL DATA RETURN (SELECT drug FROM visits WHERE id = v)", "UPDATE drugs SET total = get_drug(21)"},
		{"", "UPDATE drugs SET total = (SELECT COUNT(*) FROM visits WHERE id = 10 OR drug = 2)"},
		{"", "UPDATE drugs SET total = (SELECT COUNT(*) FROM visits WHERE id = 21 OR patient = 1)"},
		{"", "UPDATE drugs SET total = (SELECT COUNT(*) FROM visits WHERE (patient, drug) IN ((1, 1), (2, 2)))"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE patient = 1 AND drug = 1 OR drug = 2)"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE patient = 1 AND drug = 1 OR patient = 2 AND drug = 2)"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE patient = 1 AND drug = 1 OR patient IN (1, 2) AND drug = 2)"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE patient = 1 AND drug = 1 OR patient >= 1 AND drug = 2)"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE patient = 1 AND drug = 1 OR NOT (patient = 1) AND drug = 2)"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE NOT (patient = 1 AND drug = 1 OR patient = 1 AND drug = 2))"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE (patient, drug) NOT IN ((1, 1), (1, 2)))"},
		{defineProcedure("SELECT id INTO n FROM visits FORCE INDEX (PRIMARY) WHERE id > 5 AND patient = 2; UPDATE drugs SET total = 1"), callLoop},
		{defineProcedure("SELECT id INTO n FROM visits WHERE patient = (SELECT id FROM patients WHERE chart = 'S2') AND drug = 2; " + storeCount), callLoop},
		{defineProcedure("SELECT drug INTO n FROM visits WHERE id = 21; INSERT INTO staged VALUES (n); UPDATE drugs SET total = (SELECT MAX(v) + 1 FROM staged)"), createStaged + callLoop},
		{defineProcedure("SELECT drug INTO n FROM visits WHERE patient = (SELECT id + 1 FROM patients WHERE chart = 'N1') AND drug = 2; " + storeCount), callLoop},
		{"", "UPDATE drugs SET total = (SELECT COUNT(*) FROM visits WHERE id = 10 OR patient = 1)"},
		{"", "UPDATE patients SET total = (SELECT drug FROM visits WHERE id = 21)"},
		{"", "UPDATE patients SET total = (SELECT id FROM patients WHERE name = 'secret name')"},
		{"", "UPDATE patients SET total = (SELECT COUNT(*) + 1 FROM referrals r JOIN patients p ON p.id = r.relative WHERE r.patient = 1)"},
		{"", "UPDATE patients SET total = (SELECT COUNT(*) + 1 FROM referrals r WHERE r.patient = 1 AND (SELECT clinic FROM patients WHERE id = r.relative) > 0)"},
		{"", "UPDATE patients SET total = (SELECT COUNT(*) FROM (SELECT patient FROM allergies UNION ALL SELECT relative FROM referrals) u WHERE patient = 1)"},
		{"", "UPDATE patients SET total = (WITH v AS (SELECT * FROM visits) SELECT COUNT(*) FROM v a JOIN v b WHERE a.patient = 1)"},
		{"", "UPDATE patients SET total = (WITH v AS (SELECT * FROM visits) SELECT COUNT(*) FROM v a JOIN v b WHERE b.patient = 1)"},
		{"", "DELETE a FROM allergies a LEFT JOIN referrals r ON r.relative = a.patient WHERE r.id IS NULL"},
		{"", "DELETE a FROM referrals r RIGHT JOIN allergies a ON r.relative = a.patient WHERE r.id IS NULL"},
		{"", "UPDATE visits v JOIN referrals r USING (patient) LEFT JOIN patients p ON p.id = r.relative SET v.note = p.name"},
		{"", "INSERT INTO audit (note) SELECT p.name FROM referrals r LEFT JOIN patients p ON p.id = r.relative"},
		{"", "REPLACE INTO drugs SELECT 2, '', id FROM visits UNION SELECT 2, '', 0 ORDER BY 3 DESC LIMIT 1"},
		{"", "INSERT INTO drugs SELECT 1, '', 1 FROM visits ON DUPLICATE KEY UPDATE total = total + 1"},
		{"", "INSERT INTO patients (total, id) SELECT id, 1 FROM visits ON DUPLICATE KEY UPDATE total = GREATEST(total, VALUES(total))"},
		{"CREATE TRIGGER copy_chart BEFORE UPDATE ON referrals FOR EACH ROW SET NEW.chart = IFNULL((SELECT chart FROM patients WHERE id = NEW.relative), 'N1')", "UPDATE referrals SET patient = 1"},
		{defineProcedure("SELECT relative INTO n FROM referrals; IF NOT EXISTS (SELECT 1 FROM patients WHERE id = n) THEN DELETE FROM referrals; END IF"), callLoop},
	} {
		server, laptop := newClinicWithTotals(t, scripts[0])
		statements := strings.Split(scripts[1], ";\n")
		for _, statement := range statements[:len(statements)-1] {
			laptop.Run(statement)
		}
		for range 2 { // the second run can reuse the plan
			_, err := laptop.TryRun(statements[len(statements)-1])
			assert.ErrorContains(t, err, "outside the scope needs a full node", scripts)
		}
		laptop.RequireScopeOf(server)
		laptop.Run("UPDATE drugs SET total = 7;\nUPDATE patients SET total = 7")
	}
}

// No check follows a total through variables, cursors or temporary tables. The rule of the written table stops it.
func TestTotalOfEarlierQueryCannotChangeSharedRow(t *testing.T) {
	for _, scripts := range [][2]string{
		{"", "CALL get_total(@n);\nUPDATE drugs SET total = @n"},
		{"", "SET @n = count_uses(1);\nCALL set_total(@n)"},
		{"", "SET @n = (SELECT COUNT(*) FROM visits);\nUPDATE drugs SET total = @n"},
		{"", "SELECT COUNT(*) INTO @n FROM visits;\nUPDATE drugs SET total = @n"},
		{"", "CREATE TEMPORARY TABLE totals SELECT COUNT(*) AS n FROM visits;\nUPDATE drugs SET total = (SELECT n FROM totals)"},
		{"", countVisits + "PREPARE writing FROM 'UPDATE drugs SET total = ?';\nEXECUTE writing USING @n"},
		{"", countVisits + "PREPARE calling FROM 'CALL set_total(?)';\nEXECUTE calling USING @N"},
		{"", countVisits + "PREPARE copying FROM 'SET @m = ?';\nEXECUTE copying USING @n;\nUPDATE drugs SET total = @m"},
		{"", countVisits + "SET @text = CONCAT('UPDATE drugs SET total = ', @n);\nUPDATE drugs SET name = LEFT(@text, 3)"},
		{"", countVisits + "DELETE FROM drugs WHERE id = @n + 1"},
		{"", countVisits + "CREATE TEMPORARY TABLE totals (n INT);\nINSERT INTO totals VALUES (@n);\nUPDATE drugs JOIN totals SET total = n"},
		{"CREATE PROCEDURE keep_total() SELECT COUNT(*) INTO @n FROM visits", "CALL keep_total();\nUPDATE drugs SET total = @n"},
		{"", "SELECT id INTO @n FROM visits ORDER BY note DESC LIMIT 1;\nUPDATE drugs SET total = @n"},
		{"", "SELECT LAST_INSERT_ID(COUNT(*)) FROM visits;\nUPDATE drugs SET total = LAST_INSERT_ID()"},
		{"", countVisits + "SELECT LAST_INSERT_ID(@n);\nSET @m = LAST_INSERT_ID();\nDELETE FROM drugs WHERE id = @m + 1"},
		{"", "SELECT LAST_INSERT_ID(COUNT(*)) FROM visits;\nDELETE FROM drugs WHERE id = LAST_INSERT_ID() + 1"},
		{"", "SELECT SQL_CALC_FOUND_ROWS id FROM visits LIMIT 1;\nUPDATE drugs SET total = FOUND_ROWS()"},
		{"", "SELECT id FROM visits WHERE drug = 1;\nSELECT FOUND_ROWS() INTO @n;\nUPDATE drugs SET total = @n"},
		{"", "SELECT id FROM patients;\nSET @n = FOUND_ROWS();\nUPDATE drugs SET total = @n"},
		{"", "SELECT id INTO @n FROM visits WHERE drug = 1 ORDER BY id LIMIT 1;\nUPDATE drugs SET total = @n"},
		{defineCursorLoop("SELECT id FROM visits", addOne, storeCount), callLoop},
		{defineCursorLoop("SELECT id FROM visits WHERE drug = 2", addOne, storeCount), callLoop},
		{defineCursorLoop("SELECT id FROM visits WHERE patient IN (1, 2)", addOne, storeCount), callLoop},
		{defineCursorLoop("SELECT id FROM visits WHERE id IN (10, 20)", addOne, "CALL set_total(n)"), callLoop},
		{defineCursorLoop("SELECT id FROM visits", addOne+"; "+storeCount, "SET n = 0"), callLoop},
		{defineCursorLoop("SELECT id FROM visits", addOne+"; CALL set_total(n)", "SET n = 0"), callLoop},
		{defineCursorLoop("SELECT id FROM visits", addOne, "SET @n = n"), callLoop + ";\nUPDATE drugs SET total = @n"},
		{defineCursorLoop("SELECT id FROM patients", addOne, storeCount) + ";\n" + afterVisit + callLoop, insertVisit},
		{defineCursorLoop("SELECT id FROM visits FORCE INDEX (PRIMARY) WHERE id > 5 AND patient IN (1, 2)", addOne, storeCount), callLoop},
		{defineCursorLoop("SELECT id FROM visits", "SET @n = @n + 1", "SET n = 0"), "SET @n = 0;\n" + callLoop + ";\nUPDATE drugs SET total = @n"},
		{defineCursorLoop("SELECT id FROM visits", addOne, "INSERT INTO copied VALUES (n)"), "CREATE TEMPORARY TABLE copied (n INT);\n" + callLoop + ";\nUPDATE drugs JOIN copied SET total = n"},
		{strings.Replace(defineCursorLoop("SELECT id FROM visits", addOne, "RETURN n"), "PROCEDURE loop_rows()", "FUNCTION loop_rows() RETURNS INT READS SQL DATA", 1), "UPDATE drugs SET total = loop_rows()"},
		{"CREATE INDEX by_clinic ON patients (clinic)", "SELECT id FROM patients WHERE clinic = 2" + storeFoundRows},
		{"", "SELECT id FROM visits WHERE patient IN (1, 2)" + storeFoundRows},
		{"", "SELECT id FROM visits WHERE id IN (10, 20)" + storeFoundRows},
		{"", "SELECT id FROM patients WHERE clinic = 2" + storeFoundRows},
		{"", "SELECT id FROM visits;\nSHOW WARNINGS" + storeFoundRows},
		{"", "SELECT count_visits(1) FROM visits" + storeFoundRows},
		{"CREATE PROCEDURE store_found() BEGIN DECLARE n INT; SELECT id FROM visits; SET n = 0; SET n = FOUND_ROWS(); " + storeCount + "; END", "CALL store_found()"},
		{"", copyVisits + ";\nSET @n = ROW_COUNT();\nUPDATE drugs SET total = @n"},
		{"", "CREATE TEMPORARY TABLE copied SELECT id FROM visits;\nSET @n = ROW_COUNT();\nUPDATE drugs SET total = @n + 5"},
		{"CREATE PROCEDURE store_copied() BEGIN INSERT INTO copied SELECT id FROM visits; IF 1 THEN UPDATE drugs SET total = ROW_COUNT(); END IF; END",
			copyVisits + ";\nCALL store_copied()"},
		{defineCursorLoop("SELECT b.id FROM visits a JOIN visits b ON b.drug >= a.drug WHERE a.patient = 1", addOne, storeCount), callLoop},
		{"", "SELECT COUNT(*) INTO @n FROM visits a JOIN visits b ON b.patient >= a.patient WHERE a.patient = 1;\nUPDATE drugs SET total = @n"},
		{defineProcedure("DECLARE c CURSOR FOR SELECT id FROM visits ORDER BY id DESC; OPEN c; FETCH c INTO n; " + storeCount), callLoop},
		{defineCursorLoop("SELECT id FROM visits ORDER BY id DESC", "LEAVE scan", "UPDATE patients SET total = v") + copyTotal, callLoop},
		{defineProcedure("SELECT drug INTO @n FROM visits WHERE id = 21"), callLoop + ";\nUPDATE drugs SET total = @n"},
		{"", "SELECT id INTO @n FROM visits WHERE drug = 2;\nUPDATE drugs SET total = @n"},
		{"", "SET @n = (SELECT drug FROM visits WHERE id = 21);\nUPDATE drugs SET total = @n"},
		{"", "CREATE TEMPORARY TABLE copied SELECT id * 10 AS id, 0 AS n FROM drugs;\nUPDATE copied JOIN visits ON visits.id >= copied.id SET n = 1;\nSET @n = ROW_COUNT();\nUPDATE drugs SET total = @n"},
		{"", "CREATE TEMPORARY TABLE copied SELECT id FROM drugs;\nDELETE copied FROM copied JOIN visits ON drug = copied.id;\nSET @n = ROW_COUNT();\nUPDATE drugs SET total = @n"},
		{"", createWorkList + "SELECT COUNT(*) INTO @n FROM work WHERE patient = 2;\nUPDATE drugs SET total = @n + 1"},
		{"", copyVisits + " WHERE id = 10 OR drug = 2" + countCopy},
		{defineCursorLoop("SELECT id FROM visits WHERE id = 10 OR drug = 2", addOne, storeCount), callLoop},
		{"CREATE PROCEDURE copy_value(INOUT n INT) SET n = n + 1", countVisits + "CALL copy_value(@n);\nUPDATE drugs SET total = @n"},
		{"", countVisits + "CALL set_total(@n + 1)"},
		{defineProcedure("SELECT id INTO n FROM visits WHERE drug = 2; INSERT INTO copied VALUES (n)"), "CREATE TEMPORARY TABLE copied (n INT);\n" + callLoop + ";\nUPDATE drugs JOIN copied SET total = n + 1"},
		{"", copyVisits + " FORCE INDEX (PRIMARY) WHERE id > 5 AND patient IN (1, 2)" + countCopy},
		{defineProcedure("IF NOT EXISTS (SELECT 1 FROM copied) THEN " + storeCount + "; END IF"), copyVisits + " WHERE drug = 2;\n" + callLoop},
		{defineProcedure("IF NOT EXISTS (SELECT 1 FROM copied WHERE id > 15) THEN " + storeCount + "; END IF"), copyVisits + ";\n" + callLoop},
		{"", copyVisits + ";\nSET @n = (SELECT id FROM copied ORDER BY id DESC LIMIT 1);\nUPDATE drugs SET total = @n"},
		{"", copyVisits + ";\nSET @n = 20 IN (SELECT id FROM copied);\nUPDATE drugs SET total = @n + 1"},
		{copyTotal[2:], createStaged + "INSERT INTO staged SELECT COUNT(*) FROM visits;\nUPDATE patients JOIN staged SET total = v"},
		{"", createStaged + "INSERT INTO staged SELECT COUNT(*) FROM visits;\nCREATE TEMPORARY TABLE copied SELECT v FROM staged;\nSELECT v INTO @n FROM copied;\nCALL set_total(@n)"},
		{"CREATE PROCEDURE add_total(INOUT n INT) " + storeCount, countVisits + "CALL add_total(@n)"},
		{"", "CREATE TEMPORARY TABLE unused SELECT id FROM drugs;\nDELETE unused FROM unused JOIN visits ON drug = unused.id;\nDELETE drugs FROM drugs JOIN unused USING (id)"},
		{"", "CREATE TEMPORARY TABLE unused SELECT id FROM drugs;\nDELETE FROM unused WHERE EXISTS (SELECT 1 FROM visits WHERE drug = unused.id);\nDELETE FROM drugs WHERE id IN (SELECT id FROM unused)"},
		{"", "CREATE TEMPORARY TABLE used SELECT id, 5 AS n FROM drugs;\nUPDATE used JOIN visits ON drug = used.id SET n = 1;\nSELECT n INTO @n FROM used WHERE id = 2;\nCALL set_total(@n)"},
		{"", "CREATE TEMPORARY TABLE used (id INT PRIMARY KEY, n INT);\nINSERT INTO used SELECT drug, 1 FROM visits ON DUPLICATE KEY UPDATE n = n + 1;\nUPDATE drugs JOIN used USING (id) SET total = n"},
		{"", copyVisits + countCopy},
		{"", copyVisits + " WHERE drug = 2" + countCopy},
		{"", "CREATE TEMPORARY TABLE copied SELECT id FROM visits" + countCopy},
		{"", "CREATE TEMPORARY TABLE first SELECT id FROM visits;\nCREATE TEMPORARY TABLE copied SELECT id FROM first" + countCopy},
		{"", "CREATE TEMPORARY TABLE first SELECT id FROM visits;\nALTER TABLE first ADD PRIMARY KEY (id);\nALTER TABLE first RENAME TO copied" + countCopy},
		{"CREATE TABLE copied (id INT PRIMARY KEY) COMMENT 'mesh:local'", "INSERT INTO copied SELECT id FROM visits" + countCopy},
		{"CREATE TABLE copied (id INT PRIMARY KEY) COMMENT 'mesh:local'", "INSERT INTO copied SELECT id FROM visits;\nSELECT COUNT(*) FROM copied INTO @n;\nCALL set_total(@n)"},
		{"", copyVisits + ";\nSELECT MAX(id) INTO @n FROM copied;\nUPDATE drugs SET total = @n"},
		{"", copyVisits + ";\nSELECT id FROM copied" + storeFoundRows},
		{"", "CREATE TEMPORARY TABLE used (drug INT PRIMARY KEY) SELECT drug FROM visits;\nDELETE FROM drugs WHERE NOT EXISTS (SELECT 1 FROM used WHERE drug = id)"},
		{copyTotal[2:], copyVisits + ";\nUPDATE patients SET total = (SELECT COUNT(*) FROM copied)"},
		{defineCursorLoop("SELECT id FROM copied", addOne, storeCount), copyVisits + ";\n" + callLoop},
		{defineCursorLoop("SELECT id FROM visits", "INSERT INTO copied VALUES (v)", "SET n = 0"), "CREATE TEMPORARY TABLE copied (id INT);\n" + callLoop + countCopy},
		{defineCursorLoop("SELECT id FROM visits", addOne, storeInPatient) + copyTotal, callLoop},
		{defineCursorLoop("SELECT id FROM visits", "SET n = 1", storeInPatient) + copyTotal, callLoop},
		{defineCursorLoop("SELECT id FROM visits", "SET n = 0", "UPDATE patients SET total = v") + copyTotal, callLoop},
		{defineCursorLoop("SELECT id FROM visits", addOne, "SET v = n * 2; UPDATE patients SET total = v") + copyTotal, callLoop},
		{defineCursorLoop("SELECT id FROM visits", addOne, "IF n < 2 THEN UPDATE patients SET total = 5; END IF") + copyTotal, callLoop},
		{defineCursorLoop("SELECT id FROM visits", addOne, "IF n < 2 THEN SET v = 5; END IF; UPDATE patients SET total = v") + copyTotal, callLoop},
		{defineCursorLoop("SELECT id FROM visits", "CALL add_one(n)", "CALL store(n)") + copyTotal +
			";\nCREATE PROCEDURE add_one(INOUT n INT) " + addOne + ";\nCREATE PROCEDURE store(n INT) " + storeInPatient, callLoop},
		{defineCursorLoop("SELECT id FROM visits", addOne, "SET v = store(n)") +
			";\nCREATE FUNCTION store(n INT) RETURNS INT MODIFIES SQL DATA BEGIN " + storeCount + "; RETURN 1; END", callLoop},
	} {
		server, laptop := newClinicWithTotals(t, strings.TrimPrefix(scripts[0]+";\nCALL mesh_set_scope_table('drugs', 'shared')", ";\n"))
		statements := strings.Split(scripts[1], ";\n")
		for _, statement := range statements[:len(statements)-1] {
			laptop.Run(statement)
		}
		_, err := laptop.TryRun(statements[len(statements)-1])
		assert.ErrorContains(t, err, "the shared table drugs, whose rule is not shared_writable, needs a full node", scripts)
		laptop.RequireScopeOf(server)
	}
}

func TestWriteThatDependsOnlyOnTheScopeGivesFullNodesResult(t *testing.T) {
	const listTables = `SELECT CONCAT_WS(' ', id, total) FROM drugs UNION ALL SELECT CONCAT_WS(' ', id, name, total) FROM patients
UNION ALL SELECT CONCAT_WS(' ', id, patient, note) FROM visits UNION ALL SELECT note FROM audit UNION ALL SELECT id FROM referrals ORDER BY 1`
	for _, scripts := range [][2]string{
		{afterVisit + "UPDATE drugs SET total = total + 1 WHERE id = NEW.drug", "INSERT INTO visits SELECT 11, id, 1, 'new' FROM patients WHERE name = 'Ada'"},
		{afterVisit + "UPDATE patients SET total = (SELECT COUNT(*) FROM visits WHERE patient = NEW.patient) WHERE id = NEW.patient", insertVisit},
		{afterVisit + "INSERT INTO audit (note) VALUES ((SELECT name FROM patients WHERE id = NEW.patient))", insertVisit},
		{afterVisit + "INSERT INTO audit (note) SELECT COUNT(*) FROM results r JOIN visits v ON v.id = r.visit WHERE v.patient = NEW.patient", insertVisit},
		{afterVisit + "BEGIN IF NOT EXISTS (SELECT 1 FROM allergies a JOIN drugs d ON d.name = a.name WHERE a.patient = NEW.patient) THEN UPDATE drugs SET total = total + 1; END IF; END", insertVisit},
		{"CREATE TRIGGER on_deletion AFTER DELETE ON patients FOR EACH ROW INSERT INTO audit (note) SELECT COUNT(*) FROM visits WHERE patient = OLD.id",
			"INSERT INTO patients (id, clinic) VALUES (3, 1);\nDELETE FROM patients WHERE id = 3"},
		{afterVisit + "BEGIN DECLARE n INT; SELECT COUNT(*) INTO n FROM visits v JOIN allergies a ON a.patient = v.patient WHERE a.patient = NEW.patient AND v.drug = NEW.drug; " +
			"UPDATE drugs SET total = total + 1; END", insertVisit},
		{"CREATE PROCEDURE report() BEGIN SELECT COUNT(*) FROM visits; INSERT INTO audit (note) VALUES ('report'); END", "CALL report()"},
		{"", "SELECT COUNT(*) INTO @n FROM visits;\nSET @m = 2;\nUPDATE drugs SET total = @m;\nSET @n = 3;\nUPDATE drugs SET total = total + @n"},
		{"", countVisits + "SET @n = LENGTH('four');\nPREPARE writing FROM 'UPDATE drugs SET total = ?';\nEXECUTE writing USING @n"},
		{"", countVisits + "SELECT @n;\nSELECT id INTO @n FROM patients WHERE name = 'Ada';\nINSERT INTO visits VALUES (11, @n, 1, 'new')"},
		{"CREATE PROCEDURE report(p INT) SELECT p, COUNT(*) FROM visits", "SET @p = 1;\nCALL report(@p);\nINSERT INTO visits VALUES (11, @p, 1, 'new')"},
		{afterVisit + "INSERT INTO audit (note) VALUES (@user)", "SET @user = 'ada';\n" + countVisits + insertVisit},
		{"", "UPDATE visits SET note = (SELECT COUNT(*) FROM patients WHERE clinic = 1) WHERE patient = 1"},
		{"", "UPDATE patients SET total = (SELECT COUNT(*) FROM visits WHERE drug = 1 AND patient + 0 = 0 + patient AND patient = patients.id) WHERE clinic = 1"},
		{"", "UPDATE visits SET note = (SELECT COUNT(*) FROM patients p JOIN allergies a ON a.patient = p.id WHERE p.chart = 'N1') WHERE patient = 1"},
		{"", "UPDATE patients JOIN (SELECT p.id AS counted, COUNT(v.id) AS n FROM patients p LEFT JOIN visits v ON v.patient = p.id GROUP BY p.id) c ON counted = id SET total = n WHERE clinic = 1"},
		{"", "UPDATE patients JOIN (SELECT patient, ROW_NUMBER() OVER (PARTITION BY patient ORDER BY note) AS n FROM visits) ranks ON patient = id SET total = n WHERE clinic = 1"},
		{"CREATE VIEW renamed AS SELECT patient AS owner, note FROM visits",
			"UPDATE patients JOIN (SELECT owner, COUNT(*) AS n FROM renamed GROUP BY owner) counts ON owner = id SET total = n WHERE clinic = 1"},
		{"", "UPDATE patients JOIN (SELECT patient AS owner, COUNT(*) AS n FROM visits GROUP BY owner) counts ON owner = id SET total = n WHERE clinic = 1"},
		{"", "UPDATE patients SET total = (SELECT COUNT(*) FROM results r JOIN visits v ON v.id = r.visit WHERE v.patient = patients.id) WHERE clinic = 1"},
		{"", "UPDATE patients SET total = (SELECT COUNT(*) FROM results r JOIN visits v ON v.id = r.visit WHERE v.patient IN (1)) WHERE clinic = 1"},
		{"", "UPDATE visits SET note = (SELECT COUNT(*) FROM allergies WHERE patient IN (SELECT id FROM patients WHERE clinic IN (1))) WHERE patient = 1"},
		{"ALTER TABLE patients ADD mother INT, ADD FOREIGN KEY (mother) REFERENCES patients (id);\nUPDATE patients SET mother = 2 WHERE id = 1",
			"UPDATE patients p JOIN (SELECT q.id, COUNT(v.id) AS n FROM patients q LEFT JOIN visits v ON patient = q.id GROUP BY q.id) c ON c.id = p.id SET total = n WHERE clinic + 0 = 1"},
		{"", "UPDATE patients SET total = (SELECT id FROM visits WHERE patient = patients.id ORDER BY note DESC LIMIT 1) WHERE clinic = 1"},
		{"", "SELECT id INTO @v FROM visits WHERE patient = 1 ORDER BY id DESC LIMIT 1;\nUPDATE visits SET note = 'last' WHERE id = @v"},
		{"", "SELECT id INTO @p FROM patients WHERE name = 'Ada' LIMIT 1;\nINSERT INTO visits VALUES (11, @p, 1, 'new')"},
		{"", "DELETE FROM visits WHERE note = 'cough' ORDER BY drug DESC LIMIT 100"},
		{afterVisit + "DELETE FROM allergies WHERE name = 'latex' ORDER BY name DESC LIMIT 1", insertVisit},
		{"", "UPDATE patients SET total = count_visits(id) WHERE clinic = 1"},
		{"", "UPDATE patients JOIN (SELECT patient, COUNT(*) AS n FROM visits GROUP BY patient) counts ON patient = id SET total = n WHERE clinic = 1"},
		{"", "UPDATE patients SET total = 1 WHERE clinic = 1 AND id NOT IN (SELECT patient FROM allergies WHERE name = 'nuts')"},
		{"", "UPDATE visits SET note = 'found' WHERE patient = (SELECT id FROM patients WHERE name = 'Ada')"},
		{"", "UPDATE visits SET note = 'last' WHERE patient = 1 ORDER BY id DESC LIMIT 1"},
		{"", "DELETE FROM referrals WHERE id = 1 AND patient NOT IN (SELECT id FROM patients WHERE name = 'Eve')"},
		{"", "INSERT INTO visits SELECT 11, 1, 1, 'new' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM visits WHERE patient = 1 AND note = 'new')"},
		{"", "INSERT INTO patients (id, clinic, chart) SELECT 3, 1, 'N3' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM patients WHERE chart = 'N3')"},
		{"", "UPDATE drugs SET total = (SELECT COUNT(*) FROM patients WHERE id = 1)"},
		{"", "UPDATE drugs SET total = (SELECT drug FROM visits WHERE id = 10)"},
		{"", "SELECT LAST_INSERT_ID(COUNT(*)) FROM visits;\nINSERT INTO results (visit) VALUES (10);\nUPDATE drugs SET total = (LAST_INSERT_ID() > 0)"},
		{"", "SELECT COUNT(*) FROM visits;\nUPDATE drugs SET total = LAST_INSERT_ID(total + 1) WHERE id = 1;\nUPDATE patients SET total = LAST_INSERT_ID() WHERE id = 1"},
		{"", "SELECT LAST_INSERT_ID(COUNT(*)) FROM visits WHERE patient = 1;\nUPDATE drugs SET total = LAST_INSERT_ID()"},
		{"", "SELECT id FROM visits;\nSELECT id FROM visits WHERE patient = 1;\nUPDATE drugs SET total = FOUND_ROWS()"},
		{"", "SELECT id INTO @p FROM patients WHERE chart = 'N1';\nUPDATE drugs SET total = FOUND_ROWS()"},
		{"CREATE INDEX by_name ON patients (name)", "SELECT id INTO @p FROM patients WHERE name = 'Ada' LIMIT 1;\nINSERT INTO visits VALUES (11, @p, 1, 'new')"},
		{"", "SELECT id INTO @v FROM visits WHERE patient = 1 AND id > 5 ORDER BY id LIMIT 1;\nUPDATE visits SET note = 'first' WHERE id = @v"},
		{"", "INSERT INTO visits SELECT 11, patient, (SELECT id FROM drugs WHERE id > 0 ORDER BY id LIMIT 1), 'new' FROM allergies WHERE name = 'latex' LIMIT 1"},
		{"", "UPDATE visits SET note = 'oldest' WHERE id > 5 AND id < 15 ORDER BY id LIMIT 1"},
		{defineCursorLoop("SELECT id FROM visits WHERE patient = 1", addOne, storeCount), callLoop},
		{defineCursorLoop("SELECT id FROM visits WHERE drug = 1 AND patient = 1 ORDER BY note", addOne+"; "+storeCount, storeCount), callLoop},
		{defineCursorLoop("SELECT v.id FROM visits v JOIN patients p ON p.id = patient WHERE clinic = 1", addOne, storeCount), callLoop},
		{defineCursorLoop("SELECT id FROM visits FORCE INDEX (PRIMARY) WHERE id > 5 AND patient = 1", addOne, storeCount), callLoop},
		{afterVisit + strings.TrimPrefix(defineCursorLoop("SELECT id FROM visits WHERE id > 5 AND patient = NEW.patient", addOne, storeCount), "CREATE PROCEDURE loop_rows()"),
			insertVisit + ", (12, 1, 1, ''), (13, 1, 1, '')"},
		{defineCursorLoop("SELECT id FROM drugs", addOne, storeCount), "SELECT id FROM visits;\n" + callLoop},
		{defineCursorLoop("SELECT drug FROM visits WHERE note = 'cough'", "UPDATE drugs SET total = total + 1 WHERE id = v", "SET n = 0"), callLoop},
		{defineCursorLoop("SELECT id FROM patients WHERE name = 'Ada'", addOne+"; INSERT INTO visits VALUES (10 + n, v, 1, 'new')", "INSERT INTO visits VALUES (15, 1, 1, 'last')") +
			";\n" + afterVisit + "INSERT INTO audit (note) VALUES (NEW.note)", callLoop + ";\nUPDATE drugs SET total = 3"},
		{defineCursorLoop("SELECT id FROM patients WHERE name = 'Ada' UNION ALL SELECT id + 1 FROM patients WHERE name = 'Ada'",
			addOne+"; SET v = v + 10; IF NOT is_done THEN INSERT INTO visits VALUES (v, 1, 1, 'new'); END IF",
			"INSERT INTO audit (note) VALUES (n); INSERT INTO visits VALUES (15, 1, 1, 'last')") + lowerStock, callLoop},
		{defineCursorLoop("SELECT id FROM patients WHERE name = 'Ada' UNION ALL SELECT id + 1 FROM patients WHERE name = 'Ada'",
			"CALL get_key(v, n); INSERT INTO visits VALUES (n, 1, 1, 'new')", "SET n = 15; INSERT INTO visits VALUES (n, 1, 1, 'last')") +
			lowerStock + ";\nCREATE PROCEDURE get_key(v INT, OUT n INT) SET n = v + 10", callLoop},
		{defineCursorLoop("SELECT id FROM visits WHERE patient = 1", addOne, storeInPatient+" WHERE id = 1") + copyTotal, callLoop},
		{lowerStock[2:], createWorkList + "INSERT INTO visits SELECT id + 1, patient, 1, 'new' FROM work;\nINSERT INTO drugs SELECT id, 'listed', 0 FROM work"},
		{lowerStock[2:], createWorkList + "INSERT INTO visits SELECT 11, id, 1, 'new' FROM patients WHERE id IN (SELECT patient FROM work) OR name = 'none'"},
		{copyTotal[2:], createWorkList + "UPDATE patients SET total = (SELECT COUNT(*) FROM work WHERE patient = patients.id) WHERE id = 1"},
		{defineCursorLoop("SELECT id FROM work", "INSERT INTO visits VALUES (v + 1, 1, 1, 'new')", "SET n = 0") + lowerStock, createWorkList + callLoop},
		{"", createWorkList + "SELECT MIN(id) INTO @v FROM work;\nUPDATE visits SET note = 'first' WHERE id = @v;\nINSERT INTO audit (note) SELECT COUNT(*) FROM work"},
		{"", createWorkList + "UPDATE drugs SET total = (SELECT patient FROM work WHERE id = 10)"},
		{defineCursorLoop("SELECT r.id FROM results r JOIN visits v ON v.id = r.visit JOIN patients p ON p.id = v.patient WHERE v.patient = 1", addOne, storeCount), callLoop},
		{defineCursorLoop("SELECT b.id FROM visits a JOIN visits b ON b.patient = a.patient JOIN drugs d ON d.id = b.drug WHERE a.patient = 1", addOne, storeCount), callLoop},
		{defineCursorLoop("SELECT drug FROM visits WHERE note = 'cough' ORDER BY id", "UPDATE drugs SET total = total + 1 WHERE id = v", "SET n = 0"), callLoop},
		{defineProcedure("DECLARE is_done INT DEFAULT 0; DECLARE c CURSOR FOR SELECT id FROM visits WHERE note = 'cough' ORDER BY id; DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_done = 1; "+
			"OPEN c; FETCH c INTO n; WHILE NOT is_done DO INSERT INTO visits VALUES (n + 1, 1, 1, 'new'); FETCH c INTO n; END WHILE") + lowerStock, callLoop},
		{defineProcedure("DECLARE c CURSOR FOR SELECT id FROM visits WHERE patient = 1 ORDER BY id DESC; OPEN c; FETCH c INTO n; CLOSE c; " + storeCount), callLoop},
		{defineProcedure("SELECT id INTO n FROM patients WHERE chart = 'N3'; IF n = 0 THEN INSERT INTO patients (id, clinic, chart) VALUES (3, 1, 'N3'); SET n = 3; END IF; "+
			"INSERT INTO visits VALUES (11, n, 1, 'new'); UPDATE drugs SET total = total + 5") + lowerStock, callLoop},
		{defineProcedure("SELECT id INTO @p FROM patients WHERE chart = 'N3'; IF @p IS NULL THEN INSERT INTO patients (id, clinic, chart) VALUES (3, 1, 'N3'); SET @p = 3; END IF; "+
			"INSERT INTO visits VALUES (11, @p, 1, 'new')") + lowerStock, callLoop},
		{defineProcedure("SELECT id INTO n FROM patients WHERE name = 'Ada'; INSERT INTO visits VALUES (11, n, 1, 'new'); "+storeCount) + lowerStock, callLoop},
		{afterVisit + "BEGIN DECLARE n INT DEFAULT 0; SELECT id INTO n FROM visits WHERE patient = NEW.patient AND drug = 2; " + storeCount + "; END", insertVisit + ", (12, 1, 1, '')"},
		{lowerStock[2:], "SELECT id INTO @p FROM patients WHERE name = 'Ada';\nINSERT INTO visits VALUES (11, @p, 1, 'new')"},
		{"", createWorkList + "UPDATE visits JOIN work USING (id) SET note = 'listed';\nUPDATE drugs SET total = ROW_COUNT()"},
		{"CREATE TABLE jobs (job INT PRIMARY KEY, patient INT) COMMENT 'mesh:local';\n" + afterVisit + "BEGIN DECLARE n INT; SELECT job INTO n FROM jobs WHERE job = NEW.id; " +
			"SELECT job INTO n FROM jobs WHERE patient = NEW.patient AND job < 0; IF NOT EXISTS (SELECT 1 FROM jobs WHERE job = NEW.id) AND EXISTS (SELECT 1 FROM jobs WHERE patient = NEW.patient) " +
			"THEN UPDATE drugs SET total = total - 1; END IF; END", "INSERT INTO jobs SELECT id, patient FROM visits;\n" + insertVisit + ", (12, 1, 1, ''), (13, 1, 1, '')"},
		{"", "INSERT INTO patients (id, total) SELECT patient, 1 FROM visits WHERE note = 'cough' ON DUPLICATE KEY UPDATE total = total + 1"},
		{"", "DELETE FROM visits WHERE id IN (SELECT id FROM (SELECT id FROM visits WHERE note = 'cough' EXCEPT SELECT visit FROM results) unused)"},
		{"UPDATE referrals SET relative = 1", "UPDATE visits v JOIN referrals r USING (patient) LEFT JOIN patients p ON p.id = r.relative SET v.note = p.name WHERE v.id = 10"},
		{"", createWorkList + "DELETE FROM work WHERE id = 99;\nUPDATE drugs JOIN work SET total = 3"},
		{"", createWorkList + "DELETE visits FROM visits JOIN work USING (id);\nUPDATE drugs JOIN work SET total = 3"},
		{defineProcedure("SELECT id INTO n FROM visits WHERE patient = (SELECT patient FROM visits WHERE id = 10) AND drug = 2; UPDATE drugs SET total = 4"), callLoop},
		{"", copyVisits + " FORCE INDEX (PRIMARY) WHERE id > 5 AND patient = 1" + countCopy},
		{defineProcedure("WHILE EXISTS (SELECT 1 FROM work) DO "+insertVisit+"; DELETE FROM work; END WHILE") + lowerStock, createWorkList + callLoop},
		{"", createStaged + "CREATE TEMPORARY TABLE totals SELECT COUNT(*) AS n FROM visits;\nINSERT INTO staged VALUES (4);\nUPDATE drugs JOIN staged SET total = v"},
		{"", createStaged + "INSERT INTO staged SELECT COUNT(*) FROM visits;\nTRUNCATE staged;\nINSERT INTO staged VALUES (4);\nUPDATE drugs JOIN staged SET total = v"},
		{"CREATE PROCEDURE get_one(OUT n INT) SET n = 1", countVisits + "CALL get_one(@n);\nUPDATE drugs SET total = @n"},
		{defineProcedure("WHILE EXISTS (SELECT 1 FROM work) DO SELECT id INTO n FROM work LIMIT 1; INSERT INTO visits VALUES (n + 1, 1, 1, 'new'); DELETE FROM work WHERE id = n; END WHILE") + lowerStock,
			createWorkList + "INSERT INTO work VALUES (12, 1);\n" + callLoop},
		{"", createStaged + "INSERT INTO staged VALUES (1);\nUPDATE visits JOIN staged ON drug = v SET note = 'listed' WHERE note = 'cough';\nUPDATE drugs JOIN staged SET total = v"},
		{lowerStock[2:], createStaged + "INSERT INTO staged VALUES (11), (10);\nDELETE staged FROM staged JOIN visits ON id = v;\nINSERT INTO visits SELECT v, 1, 1, 'new' FROM staged"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE (patient, drug) IN ((1, 1), (1, 2)))"},
		{indexVisits, "UPDATE drugs SET total = (SELECT COUNT(*) + 1 FROM visits WHERE patient = 1 AND drug = 2 OR patient = 1 AND note = 'cough')"},
		{indexVisits, "INSERT INTO visits SELECT 11, 1, 1, 'new' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM visits WHERE (patient, drug) IN ((1, 2), (1, 3)))"},
		{"", copyVisits + " WHERE patient = 1" + countCopy},
		{"", copyVisits + ";\nTRUNCATE copied;\nINSERT INTO copied SELECT id FROM drugs" + countCopy},
		{"", createWorkList + "CREATE TEMPORARY TABLE copied SELECT id FROM drugs" + countCopy},
		{"", "SELECT id FROM visits WHERE id = 10" + storeFoundRows},
		{"CREATE INDEX by_clinic ON patients (clinic)", "SELECT id FROM patients WHERE clinic = 1" + storeFoundRows},
		{"", "SELECT SQL_CALC_FOUND_ROWS id FROM visits LIMIT 1;\nSELECT FOUND_ROWS();\nUPDATE drugs SET total = 3"},
		{"", "UPDATE visits SET note = 'new' WHERE note = 'cough';\nINSERT INTO audit (note) VALUES (ROW_COUNT())"},
		{"", copyVisits + " WHERE patient = 1;\nUPDATE drugs SET total = ROW_COUNT()"},
		{"", copyVisits + ";\n" + insertVisit + ";\nUPDATE drugs SET total = ROW_COUNT()"},
		{"", "BEGIN;\nSELECT COUNT(*) FROM visits;\nSET @n = (SELECT COUNT(*) FROM visits);\nUPDATE drugs SET total = 5;\nSET @id = 11;\nINSERT INTO visits VALUES (@id, 1, 1, '');\nCOMMIT"},
	} {
		server, laptop := newClinicWithTotals(t, scripts[0])
		full := scopetest.NewServer(t, "full")
		full.CatchUp(server.Node)
		full.Run(scripts[1])
		for statement := range strings.SplitSeq(scripts[1], ";\n") {
			_, err := laptop.TryRun(statement)
			assert.NoError(t, err, scripts)
		}
		laptop.Sync(server)
		assert.Equal(t, full.Run(listTables), server.Run(listTables), scripts)
	}
}

func TestCleanupOfOrphansSparesChildOfEvictedParent(t *testing.T) {
	const deleteOrphans = "DELETE FROM visits WHERE patient NOT IN (SELECT id FROM patients)"
	for change, isRefused := range map[string]bool{"UPDATE patients SET clinic = 2 WHERE id = 1": true, "DELETE FROM patients WHERE id = 1": false} {
		server, laptop := newClinic(t)
		laptop.Run(insertVisit)
		server.Run(change)
		if !isRefused {
			require.NoError(t, laptop.Upload(server))
		}
		laptop.Download(server)
		_, err := laptop.TryRun(deleteOrphans)
		assert.Equal(t, isRefused, err != nil, "%s: %v", change, err)
		laptop.Sync(server)
		assert.Equal(t, isRefused, len(server.Run("SELECT id FROM visits WHERE id = 11")) == 1, change)
	}
}
