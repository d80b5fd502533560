package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const peopleSchema = `CREATE TABLE people (id INT PRIMARY KEY, name TEXT, phone VARCHAR(20), note TEXT);
	CREATE TABLE visits (id INT PRIMARY KEY, person INT, FOREIGN KEY (person) REFERENCES people (id))`

func TestConsolePreviewNamesTheRowsOfARenumberedMerge(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(peopleSchema + `; INSERT INTO people (id, name) VALUES (2, 'Ann'), (9, 'Zed');
		SET mesh_message = 'Join two people'; BEGIN; DELETE FROM people WHERE id = 2; UPDATE people SET id = 2 WHERE id = 9; COMMIT`)
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Join two people")
	b.clickElement("button", "Revert")
	b.requireText("dialog", "Restores 1 row of people people #2 (Ann)", "Updates 1 row of people people #2 (Zed)")
}

func TestConsolePreviewNamesTheRowThatARestoreHides(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, peopleSchema+"; INSERT INTO people (id, name) VALUES (1, 'Ann')")
	laptop.runSQL("UPDATE people SET phone = '111'")
	clinic.runSQL("DELETE FROM people; INSERT INTO people (id, name) VALUES (1, 'Zed')")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Restore the row")
	b.requireText("dialog", "people #1 (Zed): it becomes hidden", "Restores 1 row of people people #1 (Ann)")
}

func TestConsolePreviewListsTheValuesThatAMergeRemoves(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(peopleSchema + `; INSERT INTO people (id, name) VALUES (1, 'Ann'); CALL mesh_branch('trial');
		UPDATE people SET phone = '555-0100 ext. 12', note = 'allergic'`)
	clinic.runSQL("USE `main@trial`; ALTER TABLE people MODIFY phone VARCHAR(8), DROP note")
	b := clinic.openConsoleAsRoot()
	b.openSection("Branches")
	b.clickElement("main a", "trial")
	b.clickElement("button", "Merge")
	b.requireText("dialog", "These values leave the tables", "people #1: phone 555-0100 ext. 12", "people #1: note allergic", "does not fit the changed schema")
}

func TestConsoleOffersNoMoveOfAWriteWhoseAuthorSawBothInserts(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, peopleSchema)
	clinic.runSQL("INSERT INTO people (id, name) VALUES (3, 'Dana')")
	laptop.runSQL("INSERT INTO people (id, name) VALUES (3, 'Eve')")
	laptop.syncWith(clinic)
	laptop.runSQL("INSERT INTO visits VALUES (1, 3); UPDATE people SET phone = '111'")
	version := clinic.runSQL("SELECT detail->>'$.versions[1].id' FROM mesh_conflicts")
	clinic.runCommand("resolve", clinic.findConflict("TRUE"), "separate", version, "4")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireText(".conflict[data-kind=update]", "saw this row and #4 as one")
	b.requireText(".conflict[data-kind=foreign_key]", "and #4 as one", "Keep it with people #3")
	b.requireCount(".conflict[data-kind=update] .actions button", 2)
	b.requireCount(".conflict[data-kind=foreign_key] .actions button", 2)
}

func TestConsoleDeletesABranchWhoseCommitsCancelOut(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(peopleSchema + "; INSERT INTO people (id, name) VALUES (1, 'Ann'); CALL mesh_branch('trial')")
	clinic.runSQL("USE `main@trial`; UPDATE people SET name = 'Bo'; UPDATE people SET name = 'Ann'")
	b := clinic.openConsoleAsRoot()
	b.openSection("Branches")
	b.clickElement("main a", "trial")
	b.clickElement("button", "Delete")
	b.confirmDialog("no unmerged changes")
	require.NotContains(t, clinic.runCommand("branch", "list"), "trial")
}

func TestConsoleLeavesTheEmptiedLastPageOfAReviewList(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(peopleSchema + `; INSERT INTO people (id, name) VALUES (1, 'Ann');
		SET mesh_message = 'Rename Ann'; UPDATE people SET name = 'Bo'`)
	clinic.runSQL("INSERT INTO visits" + numberedRows + "SELECT n, 1 FROM numbers WHERE n <= 21")
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Rename Ann")
	b.clickElement("button", "Revert")
	b.confirmDialog("21 newer rows to review")
	b.clickElement(".review .pagination a", "Next")
	b.requireText(".review", "21–21 of 21")
	b.clickElement(".review button", "Mark as reviewed")
	b.confirmDialog()
	b.requireText(".review", "20 newer rows to review", "visits #1 refers")
}
