package scopesync_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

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
	afterVisit  = "CREATE TRIGGER on_visit AFTER INSERT ON visits FOR EACH ROW "
	insertVisit = "INSERT INTO visits VALUES (11, 1, 1, 'new')"
)

func TestWriteThatDependsOnOutsideRowsIsRefused(t *testing.T) {
	for _, scripts := range [][2]string{
		{afterVisit + "UPDATE drugs SET total = (SELECT COUNT(*) FROM visits WHERE drug = NEW.drug) WHERE id = NEW.drug", insertVisit},
		{afterVisit + "BEGIN DECLARE n INT; SELECT COUNT(*) INTO n FROM visits WHERE drug = NEW.drug; UPDATE drugs SET total = n; END", insertVisit},
		{afterVisit + "BEGIN DECLARE n INT; SET n = (SELECT COUNT(DISTINCT patient) FROM visits); UPDATE drugs SET total = n; END", insertVisit},
		{afterVisit + "BEGIN IF NOT EXISTS (SELECT 1 FROM visits WHERE drug = 2) THEN DELETE FROM drugs WHERE id = 2; END IF; END", insertVisit},
		{afterVisit + "INSERT INTO audit (note) SELECT COUNT(*) FROM patients", insertVisit},
		{"", "UPDATE drugs SET total = count_uses(id)"},
		{"", "CALL store_total()"},
		{"", "CALL set_total((SELECT COUNT(*) FROM visits))"},
		{"", "CALL get_total(@n);\nUPDATE drugs SET total = @n"},
		{"", "SET @n = count_uses(1);\nCALL set_total(@n)"},
		{"", "SET @n = count_uses(1);\nSET @m = @n + 1;\nINSERT INTO drugs VALUES (3, '', @m)"},
		{"", "UPDATE drugs JOIN uses ON drug = id SET total = use_count"},
		{"", "INSERT INTO drugs SELECT 3, 'all', COUNT(*) FROM patients"},
		{"", "INSERT INTO drugs VALUES (3, 'all', (SELECT MAX(id) FROM visits))"},
		{"", "INSERT INTO drugs VALUES (1, '', 0) ON DUPLICATE KEY UPDATE total = (SELECT COUNT(*) FROM visits)"},
		{"", "DELETE FROM drugs WHERE id NOT IN (SELECT drug FROM visits)"},
		{"", "DELETE FROM drugs WHERE NOT EXISTS (SELECT 1 FROM visits WHERE drug = drugs.id)"},
		{"", "DELETE drugs FROM drugs LEFT JOIN visits ON drug = drugs.id WHERE visits.id IS NULL"},
		{"", "UPDATE IGNORE drugs SET total = 1 WHERE id IN (SELECT id FROM (SELECT id FROM drugs EXCEPT SELECT drug FROM visits) unused)"},
		{"", "SET @n = (SELECT COUNT(*) FROM visits);\nUPDATE drugs SET total = @n"},
		{"", "SELECT COUNT(*) INTO @n FROM visits;\nUPDATE drugs SET total = @n"},
		{"", "CREATE TEMPORARY TABLE totals SELECT COUNT(*) AS n FROM visits;\nUPDATE drugs SET total = (SELECT n FROM totals)"},
		{"", "PREPARE counting FROM 'UPDATE drugs SET total = (SELECT COUNT(*) FROM visits WHERE drug = ?)';\nSET @drug = 1;\nEXECUTE counting USING @drug"},
		{"", "DELETE FROM referrals WHERE relative NOT IN (SELECT id FROM patients)"},
		{"", "UPDATE referrals LEFT JOIN patients p ON p.id = relative SET relative = NULL WHERE p.id IS NULL"},
		{"", "UPDATE referrals SET relative = NULL WHERE NOT EXISTS (SELECT 1 FROM patients WHERE id = relative)"},
		{"", "UPDATE patients SET total = 1 WHERE id NOT IN (SELECT relative FROM referrals)"},
		{"", "UPDATE patients SET total = count_visits(2) + 1"},
		{"", "INSERT INTO visits SELECT MAX(id) + 10, 1, 1, 'next' FROM visits"},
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
