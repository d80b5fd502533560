package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const numberedRows = " WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 120) "

func TestConsoleRefusesToDeleteARowThatChangedAfterItsCard(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE patients (id INT PRIMARY KEY, code INT UNIQUE, allergy TEXT)")
	clinic.runSQL("INSERT INTO patients VALUES (1, 7, NULL)")
	laptop.runSQL("INSERT INTO patients VALUES (2, 7, NULL)")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement(".conflict input", "") // a selection keeps the page from reloading
	laptop.runSQL("UPDATE patients SET allergy = 'latex'")
	laptop.syncWith(clinic)
	b.requireText(".stale-notice", "This page is out of date.")
	b.clickElement(".side button", "Delete")
	b.requireText("dialog [role=alert]", "has changed since it was listed")
	require.Equal(t, "2", clinic.runSQL("SELECT COUNT(*) FROM patients"))
}

func TestConsoleRefusesToResolveAllAfterAThirdValue(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE stock (id INT PRIMARY KEY, amount INT); INSERT INTO stock"+numberedRows+"SELECT n, 0 FROM numbers")
	clinic.runSQL("UPDATE stock SET amount = 1")
	laptop.runSQL("UPDATE stock SET amount = 2")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement(".selection-toolbar label", "Select this page")
	b.clickElement("button", "Select all 120")
	laptop.runSQL("UPDATE stock SET amount = 3 WHERE id = 1")
	laptop.syncWith(clinic)
	b.requireText(".stale-notice", "This page is out of date.")
	b.clickElement("button", "Keep what is shown")
	b.requireText("dialog [role=alert]", "has changed since it was listed")
}

func TestConsoleRefusesAMergeWhosePreviewedUpdateBecameAConflict(t *testing.T) {
	clinic, _ := startDisconnectedPair(t, patientSchema)
	clinic.runSQL("CALL mesh_branch('trial'); UPDATE `main@trial`.patients SET phone = '111' WHERE id = 1")
	b := clinic.openConsoleAsRoot()
	b.openSection("Branches")
	b.clickElement("main a", "trial")
	b.clickElement("button", "Merge")
	b.requireText("dialog", "Updates 1 row of patients")
	clinic.runSQL("UPDATE patients SET phone = '222' WHERE id = 1")
	b.clickElement("dialog [type=submit]", "")
	b.requireText("dialog [role=alert]", "have changed since the preview")
}

func TestConsolePagesWithoutSkippingRows(t *testing.T) {
	clinic, _ := startDisconnectedPair(t, "CREATE TABLE beds (ward VARCHAR(9), id INT, label TEXT, PRIMARY KEY (ward, id)); INSERT INTO beds"+
		numberedRows+"SELECT CONCAT('w''', n DIV 20), n, CONCAT('<', n, '>') FROM numbers")
	b := clinic.openConsoleAsRoot()
	b.openTable("beds")
	b.requireText("tbody tr:last-child", "<50>")
	clinic.runSQL("DELETE FROM beds WHERE id = 1")
	b.clickElement(".pagination a", "Next")
	b.requireText("tbody tr:first-child", "<51>")
	clinic.runSQL("INSERT INTO beds VALUES ('a', 1, NULL), ('a', 2, NULL), ('a', 3, NULL)")
	b.clickElement(".pagination a", "Previous")
	b.requireText("tbody tr:last-child", "<50>")
	b.clickElement(".pagination a", "Previous")
	b.requireCount("tbody tr", 2)
}

func TestConsoleNamesAMissingParentByItsUniqueValue(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, mrn INT UNIQUE); INSERT INTO patients VALUES (1, 2), (2, 7);
		CREATE TABLE visits (id INT PRIMARY KEY, mrn INT, FOREIGN KEY (mrn) REFERENCES patients (mrn))`)
	clinic.runSQL("DELETE FROM patients WHERE id = 1")
	laptop.runSQL("INSERT INTO visits VALUES (5, 2)")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Restore the row of patients for mrn 2")
	b.confirmDialog("Restores 1 row of patients patients #1")
}

func TestConsoleCorrectionStoresWhatWasTypedAndNamesChildren(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, mrn BIGINT, born DATE, fee DECIMAL(5, 1), UNIQUE (mrn, born, fee));
		CREATE TABLE labs (id INT PRIMARY KEY, mrn BIGINT, FOREIGN KEY (mrn) REFERENCES patients (mrn) ON UPDATE SET NULL);
		CREATE TABLE bills (id INT PRIMARY KEY, mrn BIGINT, FOREIGN KEY (mrn) REFERENCES patients (mrn) ON UPDATE CASCADE);
		CREATE TABLE scans (id INT PRIMARY KEY, mrn BIGINT, FOREIGN KEY (mrn) REFERENCES patients (mrn))`)
	clinic.runSQL("INSERT INTO patients VALUES (1, 7, '2020-01-01', 1)")
	laptop.runSQL("INSERT INTO patients VALUES (2, 7, '2020-01-01', 1)")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Correct")
	b.requireText("dialog", "If you change mrn, the rows of labs that refer to this row by it will lose that reference.",
		"bills that refer to this row by it will get the new value too", "scans that refer to this row by it must be corrected or deleted first")
	for _, step := range []struct{ field, refused, expectedError, accepted string }{
		{"value0", "12E4", "mrn must be a whole number", "8"},
		{"value1", "03/04/21", "born must be a date as YYYY-MM-DD", "2021-04-03"},
		{"value2", "1.25", "fee must be a number with at most 1 decimal places", "1.50"},
	} {
		b.typeText(step.field, step.refused+"\n")
		b.requireText("dialog [role=alert]", step.expectedError)
		b.typeText(step.field, step.accepted)
	}
	b.confirmDialog()
	require.Equal(t, "8|2021-04-03|1.5", clinic.runSQL("SELECT mrn, born, fee FROM patients WHERE id = 1"))
}

func TestConsoleRefusesToDeleteAChildThatChangedAfterItsCard(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	clinic.runSQL("DELETE FROM patients WHERE id = 1")
	laptop.runSQL("INSERT INTO prescriptions VALUES (1, 1, NULL)")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement(".conflict input", "")
	laptop.runSQL("SET foreign_key_checks = 0; UPDATE prescriptions SET drug = 'insulin'")
	laptop.syncWith(clinic)
	b.requireText(".stale-notice", "This page is out of date.")
	b.clickElement(".conflict button", "Delete")
	b.requireText("dialog [role=alert]", "has changed since it was listed")
	b.clickElement("dialog button", "Show the latest")
	b.requireText(".conflict", "drug insulin")
}

func TestConsoleReloadsACardAfterAThirdValue(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	colleague := clinic.joinNode("colleague", clinic).start()
	for _, writer := range []testNode{clinic, laptop, colleague} {
		writer.runSQL("UPDATE patients SET phone = '" + writer.Name + "' WHERE id = 1")
	}
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Use this value")
	b.requireText("dialog", "Closes 1 conflict")
	colleague.syncWith(clinic)
	b.clickElement("dialog [type=submit]", "")
	b.clickElement("dialog button", "Show the latest")
	b.requireCount(".side", 3)
	b.clickElement("button", "Use this value")
	b.confirmDialog()
	b.requireText("main", "No open conflicts")
}

func TestConsoleRefusesARevertWhosePreviewedUpdateBecameAConflict(t *testing.T) {
	clinic, _ := startDisconnectedPair(t, patientSchema+"; SET mesh_message = 'Set every phone'; UPDATE patients SET phone = '111'")
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Set every phone")
	b.clickElement("button", "Revert")
	b.requireText("dialog", "Updates 3 rows of patients")
	clinic.runSQL("UPDATE patients SET phone = '222' WHERE id = 1")
	b.clickElement("dialog [type=submit]", "")
	b.requireText("dialog [role=alert]", "have changed since the preview")
	b.clickElement("dialog button", "Preview again")
	b.confirmDialog("Updates 2 rows of patients", "Opens 1 conflict")
}

func TestConsoleNamesAMissingParentOfAReorderedReference(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE beds (ward INT, id INT, PRIMARY KEY (ward, id), UNIQUE (id, ward));
		INSERT INTO beds VALUES (1, 2), (2, 1);
		CREATE TABLE stays (id INT PRIMARY KEY, bed INT, ward INT, FOREIGN KEY (bed, ward) REFERENCES beds (id, ward))`)
	clinic.runSQL("DELETE FROM beds WHERE ward = 1")
	laptop.runSQL("INSERT INTO stays VALUES (5, 2, 1)")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Restore the row of beds for bed 2, ward 1")
	b.confirmDialog("Restores 1 row of beds beds #1, 2")
}

func TestConsolePagesFollowTheCurrentRowCount(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE beds (id INT PRIMARY KEY, label TEXT); INSERT INTO beds" + numberedRows + "SELECT n, CONCAT('<', n, '>') FROM numbers")
	b := clinic.openConsoleAsRoot()
	b.openTable("beds")
	for _, step := range []struct{ change, link, expectedRange, expectedLastRow string }{
		{"INSERT INTO beds SELECT id + 120, CONCAT('<', id + 120, '>') FROM beds", "Last", "191–240 of 240", "<240>"},
		{"DELETE FROM beds WHERE id <= 10", "Previous", "131–180 of 230", "<190>"},
		{"DELETE FROM beds WHERE id > 230", "First", "1–50 of 220", "<60>"},
		{"DELETE FROM beds WHERE id <= 20", "Next", "41–90 of 210", "<110>"},
		{"DELETE FROM beds WHERE id > 130", "Last", "61–110 of 110", "<130>"},
		{"DELETE FROM beds WHERE id > 120", "First", "1–50 of 100", "<70>"},
		{"DELETE FROM beds WHERE id > 60", "Next", "1–40 of 40", "<60>"},
	} {
		clinic.runSQL(step.change)
		b.clickElement(".pagination a", step.link)
		b.requireText(".pagination", step.expectedRange)
		b.requireText("tbody tr:last-child", step.expectedLastRow)
	}
	clinic.runSQL("INSERT INTO beds SELECT id + 40, CONCAT('<', id + 40, '>') FROM beds")
	b.typeText("search", "<\n")
	b.requireText(".pagination", "Matches 1–50")
	clinic.runSQL("DELETE FROM beds WHERE id <= 25")
	b.clickElement(".pagination a", "Next")
	b.requireText(".pagination", "Matches 46–75")
}

func TestConsoleLeavesOpenAChangedConflictOfAnotherPage(t *testing.T) {
	t.Parallel()
	for name, readsSecondPage := range map[string]bool{"counted": false, "read": true} {
		t.Run(name, func(t *testing.T) {
			group := startDisconnectedNodes(t, "CREATE TABLE stock (id INT PRIMARY KEY, amount TEXT); INSERT INTO stock"+numberedRows+
				"SELECT n, '' FROM numbers WHERE n <= 30", "clinic", "laptop", "tablet")
			clinic, tablet := group[0], group[2]
			tablet.runSQL("UPDATE stock SET amount = 'unseen' WHERE id = 25")
			for _, writer := range group[:2] {
				writer.runSQL("UPDATE stock SET amount = '" + writer.Name + "'")
			}
			group[:2].syncAll()
			b := clinic.openConsoleAsRoot()
			if readsSecondPage {
				b.clickElement(".pagination a", "Next")
				b.requireText(".pagination", "21–30")
				b.clickElement(".conflict input", "") // the page then polls without showing the result
			}
			if tablet.syncWith(clinic); readsSecondPage {
				b.requireText(".stale-notice", "This page is out of date.")
			}
			for range 2 {
				clinic.runCommand("conflicts", "--limit", "20")
				clinic.requireFailure("arrived later for stock [25]", "resolve", "--all", "keep")
			}
			b.openSection("Tables")
			b.openSection("Conflicts")
			b.clickElement(".selection-toolbar label", "Select this page")
			b.clickElement("button", "Select all 30")
			b.clickElement("button", "Keep what is shown")
			b.requireText("dialog .warning", "Leaves 1 conflict open", "stock #25")
			b.saveScreenshot("skipped")
			b.confirmDialog("Closes 29 conflicts")
			b.requireText(".conflict", "stock #25", "unseen")
			clinic.runCommand("resolve", "--all", "keep")
			group[:1].requireConflicts()
		})
	}
}
