package e2e

import "testing"

func TestConsoleTimelineShowsNoConflictForARestoredValue(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ laptopScript, rowSelector, expectedValue string }{
		"edit":       {"UPDATE beds SET size = 5 WHERE id = 1", "tr:first-child a", "size 5"},
		"key update": {"UPDATE beds SET id = 9, size = 6 WHERE id = 1", "tr:last-child a", "size 6"},
	} {
		t.Run(name, func(t *testing.T) {
			clinic, laptop := startDisconnectedPair(t, bedSchema)
			clinic.runSQL("DELETE FROM beds WHERE id = 1")
			laptop.runSQL(test.laptopScript)
			laptop.syncWith(clinic)
			b := clinic.openConsoleAsRoot()
			b.clickElement(".conflict button", "Restore")
			b.confirmDialog()
			b.openSection("History")
			b.clickElement(".commit-row a", "Resolve a conflict")
			b.requireText("main", "Commit ID", "Resolve a conflict")
			b.requireCount("main .badge.warning", 0)
			b.openTable("beds")
			b.clickElement(test.rowSelector, "Timeline")
			b.requireText(".row-layout", "Resolve a conflict", test.expectedValue)
			b.requireCount("main .badge.warning", 0)
		})
	}
}

func TestConsoleNamesTheNewKeyOfARow(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(bedSchema + "; SET mesh_message = 'Renumber'; UPDATE beds SET id = id + 1 ORDER BY id DESC")
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Renumber")
	b.clickElement("td a", "beds #2")
	b.requireText("h1", "beds #2 (one)")
	b.requireText(".timeline-entry", "Renumber", "id 1 → 2")
	b.requireText(".timeline-entry", "label one")
}

func TestConsoleOpensTheTimelineOfEachKeyType(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	// 53 is the code of the character 5.
	clinic.runSQL(`CREATE TABLE flags (id BIT(8) PRIMARY KEY, label TEXT); INSERT INTO flags VALUES (5, 'five'), (53, 'other');
		CREATE TABLE masks (id BIT(64) PRIMARY KEY, label TEXT); INSERT INTO masks VALUES (18446744073709551615, 'full');
		CREATE TABLE mixed (a ENUM('2', '1'), b SET('2', '1'), c YEAR, d FLOAT, e TIME, f BINARY(2), label TEXT, PRIMARY KEY (a, b, c, d, e, f));
		INSERT INTO mixed VALUES ('1', '1', 0, 0.1, '-1:02:03', 0x01, 'all')`)
	b := clinic.openConsoleAsRoot()
	for table, expectedTitle := range map[string]string{"flags": "flags #5 (five)", "masks": "masks #18446744073709551615 (full)", "mixed": "(all)"} {
		b.openTable(table)
		b.clickElement("td a", "Timeline")
		b.requireText("h1", expectedTitle)
	}
	clinic.runSQL("SET mesh_message = 'Relabel'; UPDATE mixed SET label = 'each'")
	b.openSection("History")
	b.clickElement(".commit-row a", "Relabel")
	b.clickElement("td a", "mixed #")
	b.requireText("h1", "(each)")
}

func TestConsoleNamesTheCommitsOfEachBranch(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(bedSchema + "; CALL mesh_branch('first'); CALL mesh_branch('second');" +
		"DELETE FROM `main@first`.beds; INSERT INTO `main@second`.stays VALUES (1, 1)")
	b := clinic.openConsoleAsRoot()
	for branch, expectedTitle := range map[string]string{"first": "Deletion of 2 rows from beds", "second": "Addition of 1 row to stays"} {
		b.openSection("Branches")
		b.clickElement("main a", branch)
		b.clickElement("main a", "View its history")
		b.requireText(".commit-row", expectedTitle)
	}
}
