package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestConsoleOpensOnOwnConflictsAndResolvesOnlyThose(t *testing.T) {
	clinic, laptop := startNurseConflicts(t)
	b := clinic.openConsole()
	b.logIn("nurse", "secret")
	b.requireText("main [aria-current]", "Mine")
	b.requireText(".pagination", "1–20 of 25")
	b.requireText(".conflict", "patients #120", "nurse on laptop")
	b.saveScreenshot("mine")

	b.clickElement("main a", "Everybody’s")
	b.requireText(".pagination", "1–20 of 3,000")
	b.requireCount(".conflict button, .conflict input:enabled", 0)
	b.typeText("page", "77\n")
	b.requireText(".pagination", "1,521–1,540 of 3,000")
	b.clickElement(".page-jump input", "")
	b.saveScreenshot("page-jump")
	b.typeText("user", "Åse\n")
	b.requireText(".pagination", "1–1 of 1")
	b.requireText(".conflict", "patients #7 ", "root (Åse) on clinic")
	b.typeText("user", "")
	b.typeText("search", "PATIENT 2999\n")
	b.requireText(".conflict", "patients #2999")
	b.requireCount(".conflict", 1)
	require.NotContains(t, pollPage[string](b, "() => navigation.entries().map(({url}) => url).join()"), "PATIENT")
	b.typeText("node", "absent\n")
	b.requireText("main", "No conflict matches these filters")

	b.openSection("Conflicts")
	b.clickElement(".selection-toolbar label", "Select this page")
	b.clickElement("button", "Select all 25")
	b.clickElement("button", "Keep what is shown")
	b.confirmDialog("Closes 25 conflicts")
	b.requireText("main", "No conflict is known to be yours", "List everybody’s 2,975 conflicts")
	laptop.syncWith(clinic)
	clinic.collectAll()
	b.openSection("Conflicts")
	b.requireText(".notice", "omits 2,975 conflicts whose authors this node does not know")
}

func TestConsoleCardButtonsStayInsideTheirSide(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "laptop-of-the-north", "laptop-of-the-south")
	for index, writer := range group {
		writer.runSQL(fmt.Sprintf("INSERT INTO patients VALUES (9, 'New patient', '555 010%d')", index), "--as-user", "district.nurse")
	}
	group[1].syncWith(group[0])
	group[2].syncWith(group[0])
	b := group[0].openConsoleAsRoot()
	b.requireCount(".side", 3)
	for _, width := range []int64{viewportWidth, 1440, 360} {
		b.runActions(chromedp.EmulateViewport(width, 2*viewportHeight))
		b.saveScreenshot(fmt.Sprint("width-", width))
		require.Empty(t, pollPage[[]string](b, `() => [...document.querySelectorAll('.side footer *')].filter((element) => {
			const inner = element.getBoundingClientRect(), outer = element.closest('.side').getBoundingClientRect();
			return inner.right > Math.min(outer.right, innerWidth) || element.scrollWidth > element.clientWidth;
		}).map((element) => element.innerText)`), width)
	}
}

func TestConsoleKeepsCardsInPlaceAndExplainsRefusals(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, code INT UNIQUE);
		CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id));
		INSERT INTO patients VALUES (1, 'Solberg', 1), (2, 'Hagen', 2), (3, 'Lund', 3); INSERT INTO visits VALUES (1, 2)`)
	clinic.runSQL("UPDATE patients SET code = 10 + id WHERE id < 3")
	laptop.runSQL("UPDATE patients SET code = 20 + id WHERE id < 3")
	laptop.syncWith(clinic)
	clinic.runSQL("SET @hidden = (SELECT 34 - code FROM patients WHERE id = 2); UPDATE patients SET code = @hidden WHERE id = 3")
	b := clinic.openConsoleAsRoot()
	b.requireCount(".conflict", 2)
	clinic.runCommand("resolve", "--search", "solberg", "keep")
	b.requireText(".stale-notice", "This page is out of date.")
	b.requireCount(".conflict", 2)
	b.clickElement("button", "Use this value")
	b.requireText("dialog [role=alert]", "Somebody else has settled a conflict that you selected")
	b.clickElement("dialog button", "Show the latest")
	b.requireCount(".conflict", 1)

	b.clickElement("button", "Use this value")
	b.requireText("dialog [role=alert]", "The row patients #3 (Lund) already has this code")
	b.saveScreenshot("duplicate-refusal")
	b.clickElement("dialog button", "Cancel")
	b.clickElement(".conflict input", "")
	b.clickElement("button", "Delete the rows")
	b.requireText("dialog [role=alert]", "A row of visits would be left without its row of patients")
}

func TestConsoleShowsADuplicateOnceAndRefusesInvisibleCorrections(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE patients (id INT PRIMARY KEY, number BIGINT, ward VARCHAR(9), UNIQUE (number, ward))")
	clinic.runSQL("INSERT INTO patients VALUES (1, 7, 'a b')")
	laptop.runSQL("INSERT INTO patients VALUES (2, 7, 'a b')")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireCount(".conflict", 1)
	b.clickElement(".conflict input", "")
	b.requireText(".selection-toolbar", "2 conflicts selected")
	b.clickElement("button", "Correct")
	for _, step := range []struct{ number, ward, expectedError string }{
		{"0123", "a b", "cannot keep a leading zero"}, {"7", "a b ", "must not start or end with a space"}, {"7", "a  b", "differs only in spaces"},
	} {
		b.typeText("value0", step.number)
		b.typeText("value1", step.ward+"\n")
		b.requireText("dialog [role=alert]", step.expectedError)
	}
	require.Equal(t, "2", clinic.runSQL("SELECT COUNT(*) FROM mesh_conflicts"))
}
