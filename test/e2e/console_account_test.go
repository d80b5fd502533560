package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestConsoleLogin(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + "; CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT ON main.patients TO nurse")
	b := clinic.openConsole()
	b.logIn("root", "incorrect")
	b.requireText("[role=alert]", "The account or the password is wrong.")
	b.saveScreenshot("login")

	b.logIn("nurse", "secret")
	b.requireText(".sidebar", "Logged in as nurse", "clinic")
	b.requireText("h1", "Tables")
	b.requireCount("[role=alert], [data-section=conflicts], [data-section=history]", 0)
	b.requireCount("tbody tr", 1)
	b.clickElement("td a", "patients")
	b.requireText("table", "Patient 3")
	b.requireCount("main a[href]", 0) // the timeline and the history need every table
	b.openSection("Sync")

	b.runActions(chromedp.Reload())
	b.requireText("h1", "Sync")
	b.clickElement("button", "Log out")
	b.requireText("h1", "Log in to meshdb")
	require.Zero(t, pollPage[int](b, "() => sessionStorage.length"))

	b.logIn("nurse", "secret")
	b.requireText(".sidebar", "Logged in as nurse")
	clinic.runSQL("DROP USER nurse")
	b.requireText("h1", "Log in to meshdb")
}

func TestConsoleLogsOutWhileTheNodeIsPaused(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE patients (name VARCHAR(40) PRIMARY KEY); INSERT INTO patients VALUES ('Solberg'), ('Hagen')")
	b := clinic.openConsoleAsRoot()
	b.openTable("patients")
	b.typeText("search", "Solberg\n")
	b.requireCount("tbody tr", 1)
	b.runActions(chromedp.Reload())
	b.requireCount("tbody tr", 1)
	b.clickElement("td a", "Timeline")
	b.requireText("h1", "Solberg")
	token := pollPage[string](b, "() => sessionStorage.getItem('meshdb-token')")

	require.NoError(t, clinic.Pause())
	b.clickElement("button", "Log out")
	b.requireText("h1", "Log in to meshdb")
	pollPage[bool](b, "() => navigation.back().finished.then(() => true)")
	require.Zero(t, pollPage[int](b, "() => sessionStorage.length"))
	remains := pollPage[string](b, "() => navigation.entries().map(({url}) => url).join() + document.documentElement.outerHTML")
	require.Contains(t, remains, "name=patients")
	require.NotContains(t, remains, "Solberg")

	require.NoError(t, clinic.Resume())
	require.NoError(t, b.waitUntil(func() error {
		if status, _ := clinic.sendRequest(token, "GET", "/api/v1/status", ""); status != http.StatusUnauthorized {
			return fmt.Errorf("the token of the ended login gets status %d", status)
		}
		return nil
	}))
	b.logIn("root", clinic.GetToken())
	b.requireText("main", "This address belongs to another login")
}

func TestConsoleResolvesWithOnlyMeshResolve(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema+"; CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT ON main.* TO nurse")
	clinic.runSQL("UPDATE patients SET phone = '111'")
	laptop.runSQL("UPDATE patients SET phone = '222'")
	laptop.syncWith(clinic)
	b := clinic.openConsole()
	b.logIn("nurse", "secret")
	b.clickElement("main a", "Everybody’s")
	b.requireText("main", "your account needs EXECUTE ON PROCEDURE main.mesh_resolve")
	b.requireCount(".conflict :is(button, input)", 0)

	clinic.runSQL("GRANT EXECUTE ON PROCEDURE main.mesh_resolve TO nurse")
	b.runActions(chromedp.Reload())
	b.clickElement("button", "Use this value")
	b.confirmDialog()
	b.requireCount(".conflict", 2)
	token := pollPage[string](b, "() => sessionStorage.getItem('meshdb-token')")
	status, _ := clinic.sendRequest(token, "POST", "/api/v1/conflicts/resolve", `{"action": "keep", "all": true}`)
	require.Equal(t, http.StatusForbidden, status)
	b.clickElement(".selection-toolbar label", "Select all")
	b.clickElement("button", "Keep what is shown")
	b.confirmDialog()
	b.requireText("main", "No open conflicts")
}

func TestConsoleOpensAnAnalystsOwnBranch(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + `; CREATE USER analyst, nurse; ALTER USER analyst IDENTIFIED BY 'secret'; ALTER USER nurse IDENTIFIED BY 'secret';
		GRANT SELECT ON main.* TO analyst; GRANT SELECT ON main.patients TO nurse; GRANT EXECUTE ON PROCEDURE main.mesh_branch TO analyst, nurse`)
	b := clinic.openConsole()
	for account, tableCount := range map[string]int{"analyst": 2, "nurse": 1} {
		b.logIn(account, "secret")
		b.openSection("Branches")
		b.clickElement("button", "New branch")
		b.typeText("name", account+"-study")
		b.confirmDialog()
		b.requireText("h1", "Branch "+account+"-study")
		b.requireCount(".page-header button", 0)
		b.clickElement("a", "Browse its tables")
		b.requireCount("tbody tr", tableCount)
		b.clickElement("td a", "patients")
		b.requireText("main", "3 rows on branch "+account, "Patient 3")
		b.clickElement("button", "Log out")
	}
}
