package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

func TestConsoleResolvesEachConflictKind(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema+`;
		CREATE TABLE beds (id INT PRIMARY KEY, code VARCHAR(9) UNIQUE, low INT, high INT, CHECK (low < high));
		CREATE TABLE rooms (id INT PRIMARY KEY, note TEXT);
		INSERT INTO beds VALUES (1, 'A1', 1, 9); INSERT INTO rooms VALUES (1, NULL)`)
	clinic.runSQL(setDropCutoff + `UPDATE patients SET phone = '111' WHERE id = 1; DELETE FROM patients WHERE id IN (2, 3);
		INSERT INTO beds (id, code) VALUES (2, 'B1'); UPDATE beds SET low = 6 WHERE id = 1; ALTER TABLE rooms DROP COLUMN note`)
	laptop.runSQL(`UPDATE patients SET phone = '222' WHERE id IN (1, 2); INSERT INTO prescriptions VALUES (7, 3, 'amoxicillin');
		INSERT INTO beds (id, code) VALUES (3, 'B1'); UPDATE beds SET high = 4 WHERE id = 1; UPDATE rooms SET note = 'window'`)
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireCount(".conflict", 6) // the duplicates share a card
	b.requireText("[data-kind=check] .row-context", "code A1 low 6 high 4")
	b.requireText("[data-kind=delete] .row-context", "Patient 2")
	b.runActions(chromedp.EmulateViewport(viewportWidth, 3*viewportHeight))
	b.saveScreenshot("kinds")
	b.runActions(chromedp.EmulateViewport(viewportWidth, viewportHeight))

	openCount := 7
	for _, step := range []struct {
		kind, explanation, action              string
		actionCount, remainingCount, cardCount int
		query, expected                        string
	}{
		{"update", "gave phone different values", "Use this value", 2, 6, 5, "SELECT phone FROM patients WHERE id = 1", "111"},
		{
			"delete", "deleted while somebody else edited it", "Restore the row",
			2, 5, 4, "SELECT label, phone FROM patients WHERE id = 2", "Patient 2|222",
		},
		{
			"foreign_key", "refers to patients #3 (Patient 3), which was deleted", "Restore patients #3",
			2, 4, 3, "SELECT label FROM patients WHERE id = 3", "Patient 3",
		},
		{"schema", "the column was dropped", "Undo the drop", 2, 3, 2, "SELECT note FROM rooms WHERE id = 1", "window"},
		{"unique", "Another row has the same code", "Delete", 4, 1, 1, "SELECT COUNT(*) FROM beds WHERE code = 'B1'", "1"},
		{"check", "breaks the rule", "Delete beds #", 2, 0, 0, "SELECT COUNT(*) FROM beds WHERE id = 1", "0"},
	} {
		card := fmt.Sprintf("[data-kind=%s]", step.kind)
		b.requireText(card, step.explanation)
		b.requireCount(card+" button", step.actionCount)
		b.clickElement(card+" button", step.action)
		b.confirmDialog(step.action, fmt.Sprintf("Closes %d conflict", openCount-step.remainingCount))
		openCount = step.remainingCount
		b.requireCount(".conflict", step.cardCount)
		require.Equal(t, step.expected, clinic.runSQL(step.query), step.kind)
	}
	b.requireText("main", "No open conflicts")
}

func TestConsoleChoosesAColumnGroupAsAWhole(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE orders (id INT PRIMARY KEY,
		drug VARCHAR(20) COMMENT 'mesh:group=order', dose INT COMMENT 'mesh:group=order'); INSERT INTO orders VALUES (1, 'metformin', 500)`)
	clinic.runSQL("UPDATE orders SET drug = 'gliclazide'")
	laptop.runSQL("UPDATE orders SET dose = 850")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireText(".side.shown", "dose 850 drug metformin")
	b.clickElement("button", "Use this value")
	b.confirmDialog("dose 500 drug gliclazide")
	b.requireText("main", "No open conflicts")
	require.Equal(t, "gliclazide|500", clinic.runSQL("SELECT drug, dose FROM orders"))
}

func TestConsoleRefusesToResolveAChangedConflict(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	clinic.runSQL("UPDATE patients SET phone = '111' WHERE id = 1")
	laptop.runSQL("UPDATE patients SET phone = '222' WHERE id = 1")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Use this value")
	b.requireText("dialog", "Closes 1 conflict")
	b.saveScreenshot("resolve")
	clinic.runSQL("UPDATE patients SET phone = '333' WHERE id = 1")
	b.clickElement("dialog button", "Resolve")
	b.requireText("dialog [role=alert]", "has changed since it was listed")
	b.runActions(chromedp.KeyEvent(kb.Escape))
	b.requireCount("dialog", 0)
	require.Equal(t, "333", clinic.runSQL("SELECT phone FROM patients WHERE id = 1"))
}

func TestConsolePagesAndResolvesInBulk(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE stock (id INT PRIMARY KEY, amount INT);
		INSERT INTO stock WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 61) SELECT n, 0 FROM numbers`)
	clinic.runSQL("SET mesh_message = 'Count the stock'; UPDATE stock SET amount = 1")
	laptop.runSQL("UPDATE stock SET amount = 2")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireText(".pagination", "1–20 of 61")
	b.clickElement(".pagination a", "Last")
	b.requireText(".pagination", "61–61 of 61")
	b.clickElement(".conflict input", "")
	b.clickElement("button", "Keep what is shown")
	b.confirmDialog("Closes 1 conflict")
	b.requireText(".pagination", "41–60 of 60")

	b.clickElement(".selection-toolbar label", "Select this page")
	b.saveScreenshot("selection")
	b.clickElement("button", "Keep what is shown")
	b.confirmDialog("Closes 20 conflicts")
	b.requireText(".pagination", "21–40 of 40")

	b.openSection("History")
	b.clickElement(".commit-row a", "Count the stock")
	b.clickElement("a", "Its conflicts")
	b.clickElement(".selection-toolbar label", "Select this page")
	b.clickElement("button", "Select all 40")
	b.clickElement("button", "Use this commit’s values")
	b.confirmDialog("Closes 40 conflicts")
	b.requireText("main", "No conflict matches")
	require.Equal(t, "1|40; 2|21", clinic.runSQL("SELECT amount, COUNT(*) FROM stock GROUP BY amount ORDER BY amount"))
	require.Equal(t, "3", clinic.runSQL("SELECT COUNT(*) FROM mesh_commits WHERE kind = 'resolution'"))

	b.openTable("stock")
	b.clickElement(".pagination a", "Next")
	b.requireText(".pagination", "51–61 of 61")
	b.requireCount("tbody tr", 11)
	require.Len(t, strings.Fields(b.downloadFile("Download CSV", "stock.csv")), 1+61)
}

func TestConsoleShowsConflictsAsTheyArrive(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema+"; INSERT INTO prescriptions VALUES (1, 2, NULL), (2, 3, NULL)")
	addConflict := func(id int) {
		clinic.runSQL(fmt.Sprint("UPDATE prescriptions SET drug = 'metformin' WHERE id = ", id))
		laptop.runSQL(fmt.Sprint("UPDATE prescriptions SET drug = 'insulin' WHERE id = ", id))
		laptop.syncWith(clinic)
	}
	b := clinic.openConsoleAsRoot()
	b.requireText("main", "No open conflicts")
	addConflict(1)
	b.requireText(".conflict", "prescriptions #1 (insulin)", "patients #2 (Patient 2)", "Edit of 1 row in prescriptions")

	b.clickElement(".conflict input", "")
	addConflict(2)
	b.requireText(".stale-notice", "This page is out of date.")
	b.requireCount(".conflict input:checked", 1)
	b.saveScreenshot("stale")
	b.clickElement("button", "Show the latest")
	b.requireCount(".conflict", 2)
	b.requireCount(".stale-notice:empty", 1)

	b.clickElement(".conflict h2 a", "prescriptions #2")
	b.requireText("main", "This row has 1 open conflict.", "patients #3 (Patient 3)")
	b.requireCount(".conflict", 1)
	b.saveScreenshot("row-conflict")
	b.clickElement("button", "Use this value")
	b.confirmDialog()
	b.requireText("h1", "prescriptions #2 (metformin)")
	b.requireCount(".conflict", 0)
}

func TestConsoleCorrectsADuplicateBesideItsOtherRow(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE patients (id BIGINT PRIMARY KEY,
		code VARCHAR(20) COLLATE utf8mb4_general_ci UNIQUE, given_name TEXT, family_name TEXT)`)
	clinic.runSQL("INSERT INTO patients VALUES (9007199254740992, 'a1', 'Kari', 'Solberg'), (3, 'b1', 'Per', 'Lund')")
	laptop.runSQL("INSERT INTO patients VALUES (9007199254740993, 'A1', 'Ola', 'Hagen'), (4, 'b1', 'Liv', 'Dahl')")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireCount(".side", 4)
	b.requireText(".conflict", "#9007199254740992 (Kari Solberg)", "code a1", "#9007199254740993 (Ola Hagen)", "code A1")
	b.saveScreenshot("duplicate")
	b.clickElement(".side:nth-child(2) button", "Correct")
	b.typeText("value0", "B1\n")
	b.requireText("dialog [role=alert]", "The row patients #3 (Per Lund) already has this code")
	b.saveScreenshot("correction")
	b.typeText("value0", `a'2\`)
	b.confirmDialog("Correct patients #9007199254740993 (Ola Hagen)")
	b.requireCount(".conflict", 1)

	b.clickElement("button", "Correct")
	clinic.runSQL("UPDATE patients SET code = 'c1' WHERE id = 3")
	b.typeText("value0", "d1\n")
	b.requireText("dialog [role=alert]", "the row has changed since it was listed")
	require.Equal(t, `c1; b1; a1; a'2\`, clinic.runSQL("SELECT code FROM patients ORDER BY id"))
}

func TestConsolePreviewsEveryRowAndConflictOfADeletion(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema+`;
		CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE);
		INSERT INTO visits VALUES (1, 1, NULL)`)
	clinic.runSQL("UPDATE patients SET phone = '111' WHERE id = 1; UPDATE visits SET note = 'fever'")
	laptop.runSQL("UPDATE patients SET phone = '222' WHERE id = 1; UPDATE visits SET note = 'cough'")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.selectOption("table", "patients")
	b.requireCount(".conflict", 1)
	b.clickElement(".conflict input", "")
	b.clickElement("button", "Delete the rows")
	b.requireText("dialog", "Deletes 1 row of patients patients #1 (Patient 1)", "Deletes 1 row of visits visits #1 (cough)",
		"Closes 2 conflicts", "visits #1 (cough): different values of note")
	b.saveScreenshot("deletion")

	clinic.runSQL("INSERT INTO visits VALUES (2, 1, 'rash')")
	b.clickElement("dialog .destructive", "Delete 2 rows and resolve")
	b.requireCount("dialog [role=alert]", 1)
	b.saveScreenshot("stale-preview")
	require.Equal(t, "2", clinic.runSQL("SELECT COUNT(*) FROM visits"))
	b.clickElement("dialog button", "Preview again")
	b.confirmDialog("visits #2 (rash)", "Delete 3 rows and resolve")
	b.requireText(".toast", "2 conflicts closed.")
	require.Equal(t, "0", clinic.runSQL("SELECT COUNT(*) FROM visits"))
}

func TestConsoleExplainsConflictsOfKeysAndDecisions(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE drugs (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, stock INT);
		INSERT INTO drugs VALUES (1, 'insulin', 10), (2, 'metformin', 10), (3, 'warfarin', 10), (7, 'heparin', 10)`)
	clinic.runSQL(`UPDATE drugs SET stock = stock - 1 WHERE id = 1; REPLACE INTO drugs VALUES (2, 'digoxin', 5), (5, 'aspirin', 1);
		UPDATE drugs SET id = 4 WHERE id = 3; UPDATE drugs SET id = 8 WHERE id = 7`)
	laptop.runSQL("UPDATE drugs SET stock = stock - 1 WHERE id < 3; DELETE FROM drugs WHERE id = 3; INSERT INTO drugs VALUES (6, 'aspirin', 1)")
	laptop.runSQL("UPDATE drugs SET id = 9, name = 'heparin sodium' WHERE id = 7")
	laptop.syncWith(clinic)
	for id, resolver := range map[int]testNode{5: clinic, 6: laptop} {
		conflictID := resolver.runSQL(fmt.Sprintf("SELECT id FROM mesh_conflicts WHERE CAST(row_key AS CHAR) = '[%d]'", id))
		resolver.runSQL(fmt.Sprintf("CALL mesh_resolve('%s', 'delete')", conflictID))
	}
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireText(".conflict", "drugs #1 (insulin)", "calculated it from the earlier value")
	b.requireText(".conflict", "drugs #2 (metformin)", "deleted while somebody else edited it")
	b.requireText(".conflict", "drugs #4 (warfarin)", "Row deleted", "id 4")
	b.requireText(".conflict", "drugs #9 (heparin sodium)", "gave id different values")
	b.requireText(".conflict", "drugs #5 (aspirin)", "somebody else decided to keep it", "Row kept")
	b.runActions(chromedp.EmulateViewport(viewportWidth, 3*viewportHeight))
	b.saveScreenshot("keys")
	b.clickElement("[data-kind=delete] + [data-kind=delete] button", "Restore the row")
	b.confirmDialog("Restores 1 row of drugs drugs #4 (warfarin)")
	b.requireCount("[data-kind=delete]", 3)
	b.clickElement("[data-kind=delete] + [data-kind=delete] button", "Restore the row")
	b.confirmDialog("Restores 1 row of drugs drugs #5 (aspirin)")
	require.Equal(t, "1; 2; 4; 5; 9", clinic.runSQL("SELECT id FROM drugs ORDER BY id"))
}
