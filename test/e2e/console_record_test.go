package e2e

import "testing"

const recordSchema = `CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, phone TEXT);
	CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, reason TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id));
	CREATE TABLE doses (visit_id INT, id INT, drug TEXT, PRIMARY KEY (visit_id, id), FOREIGN KEY (visit_id) REFERENCES visits (id) ON DELETE CASCADE);
	INSERT INTO patients VALUES (420, 'Ann', '1'), (396420, 'Bea', '2');
	INSERT INTO visits VALUES (1, 420, 'cough'), (2, 420, 'fever'), (3, 420, 'rash'), (4, 396420, 'burn'), (5, 396420, 'cut');
	INSERT INTO doses VALUES (1, 1, 'codeine'), (1, 2, 'honey'), (2, 1, 'aspirin'), (4, 1, 'aloe')`

func TestConsoleShowsRelatedRows(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(recordSchema + "; DELETE FROM visits WHERE id IN (2, 5); UPDATE visits SET patient_id = 396420 WHERE id = 3; UPDATE doses SET visit_id = 4 WHERE id = 2")
	b := clinic.openConsoleAsRoot()
	b.openTable("patients")
	b.clickElement("td a", "Timeline")
	b.requireText(".related-rows", "(cough) Current", "(fever) Deleted", "(rash) Moved away", "(codeine) Current", "(aspirin) Deleted", "(honey) Moved away")
	b.requireCount(".related-rows .badge", 6)
	b.clickElement("button", "Show one timeline")
	b.requireText(".combined-timeline .timeline-entry", "visits #3", "patient_id 420 → 396420")
	b.saveScreenshot("related")
	b.clickElement(".related-rows a", "visits #2")
	b.requireText(".related-rows", "(Ann) Parent", "(aspirin) Deleted")
}

func TestConsolePreviewsValuesAndOpenedConflicts(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(recordSchema + "; SET mesh_message = 'Reset'; UPDATE patients SET phone = '0'")
	clinic.runSQL("CALL mesh_branch('draft'); UPDATE `main@draft`.patients SET phone = '8'; UPDATE patients SET phone = '9' WHERE id = 420")
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Reset")
	b.clickElement("button", "Revert")
	b.requireText("dialog", "Updates 1 row of patients", "(Bea) phone 0 → 2", "Opens 1 conflict", "(Ann): different values of phone")
	b.saveScreenshot("preview")
	b.clickElement("dialog button", "Cancel")
	b.openSection("Branches")
	b.clickElement("main a", "draft")
	b.clickElement("button", "Merge")
	b.requireText("dialog", "(Bea) phone 0 → 8", "(Ann): different values of phone")
}

func TestConsoleSearchesKeysAndNames(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(recordSchema + "; DELETE FROM visits WHERE id = 2")
	b := clinic.openConsoleAsRoot()
	b.openTable("patients")
	b.typeText("search", "420\n")
	b.requireText("main", "Matches 1–2")
	b.selectOption("match", "exact")
	b.requireText("main", "Matches 1–1", "Ann")
	b.openSection("History")
	for _, test := range [][2]string{{"#420", "patients #420 (Ann)"}, {"visits #2", "visits #2 (fever)"}, {"bea", "patients #396420 (Bea)"}} {
		b.typeText("search", test[0]+"\n")
		b.requireText(".row-matches", test[1])
		b.requireCount(".row-matches a", 2)
	}
	b.clickElement("main a", "Its commits")
	b.requireCount(".commit-row", 1)
}

func TestConsoleMovesARowOfAReviewList(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(recordSchema + "; SET mesh_message = 'Combine'; UPDATE visits SET patient_id = 420")
	clinic.runSQL("INSERT INTO visits VALUES (6, 420, 'sprain')")
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Combine")
	b.clickElement("button", "Revert")
	b.confirmDialog("1 newer row to review")
	b.requireText(".review", "visits #6 (sprain) refers to patients #420 (Ann)", "root on clinic")
	b.clickElement(".review button", "Move")
	b.typeText("value0", "396420")
	b.confirmDialog("To patients #396420 (Bea)")
	b.requireCount(".review", 0)
	b.openTable("visits")
	b.requireText("tbody tr", "6 396420 sprain")
}
