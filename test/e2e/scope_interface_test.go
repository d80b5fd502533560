package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const listPatients = "SELECT GROUP_CONCAT(id ORDER BY id) FROM patients"

func TestScopeCommandAndAPI(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	east.runSQL("CREATE TABLE drugs (id INT PRIMARY KEY); INSERT INTO drugs VALUES (1); CREATE USER ada IDENTIFIED BY 'secret'")
	commitCount := east.getStatus().CommitCount
	require.Regexp(t, `main.visits +owned by visits_ibfk_1 +rows in the scope: 4`, east.runCommand("scope", "set", "both", "[1, 2]", "--dry-run"))
	require.Equal(t, commitCount, east.getStatus().CommitCount)
	east.runCommand("scope", "set-root", "main.patients", "clinic")
	east.runCommand("scope", "set-table", "drugs", "shared", "-m", "Share the drugs")
	require.Contains(t, east.runCommand("log"), "Share the drugs")
	east.runCommand("scope", "set-accounts", "west", `["ada"]`)
	laptop := c.joinScoped("laptop", "east", east)
	east.runCommand("scope", "assign", "laptop", "west")
	east.runCommand("scope", "pin", "west", "patients", "chart", "c1")
	laptop.syncWith(east)
	require.Equal(t, "1,3,4|1", laptop.runSQL("SELECT ("+listPatients+"), id FROM drugs"))
	require.Contains(t, laptop.start(east).runCommand("scope", "fetch", "patients", "id", "2"), "in scope west")
	require.Equal(t, "1,2,3,4", laptop.runSQL(listPatients))
	require.Regexp(t, `east +\[1\] +- +all +-\nwest +\[2\] +laptop +ada +\[1\] \[2\]`, east.runCommand("scope"))
	require.NotContains(t, laptop.runCommand("scope", "list"), "east")

	laptop.requireFailure("needs a full node", "scope", "set", "west", "[1]")
	laptop.requireFailure("has none with that value", "scope", "fetch", "patients", "id", "9")
	east.requireFailure("expected a JSON array", "scope", "set", "west", "1,2")
	for _, refused := range []struct {
		status          int
		operation, body string
	}{
		{400, "set", `{"scope": "west"}`},
		{400, "set", `{"scope": "west", "values": ["x"]}`},
		{400, "set-accounts", `{"scope": "west"}`},
		{400, "set-accounts", `{"scope": "west", "accounts": ["ada", "Ada"]}`},
		{400, "set-table", `{"table_name": "visits", "rule": "absent"}`},
		{400, "pin", `{"scope": "west", "table_name": "patients", "column_name": "clinic", "value": "1"}`},
		{400, "fetch", `{"table_name": "patients", "column_name": "id", "value": "1", "dry_run": true}`},
		{400, "assign", `{"member": "west", "scope": "west", "dry_run": true}`},
		{404, "assign", `{"member": "absent", "scope": "west", "dry_run": true}`},
		{404, "assign", `{"member": "laptop", "scope": "absent"}`},
		{404, "set-root", `{"table_name": "patients", "column_name": "absent"}`},
		{404, "pin", `{"scope": "west", "table_name": "patients", "column_name": "id", "value": "9"}`},
	} {
		east.requireResponse(refused.status, "POST", "/scopes/"+refused.operation, refused.body)
	}

	token := east.requireResponse(200, "POST", "/login", `{"account": "ada", "password": "secret"}`)["token"].(string)
	for path, method := range map[string]string{"/scopes": "GET", "/scopes/set": "POST", "/scopes/pin": "POST", "/scopes/fetch": "POST"} {
		status, _ := east.sendRequest(token, method, "/api/v1"+path, "")
		require.Equal(t, 403, status, path)
	}
	east.runSQL("GRANT EXECUTE ON PROCEDURE main.mesh_fetch_row TO ada")
	_, description := east.sendRequest(token, "GET", "/api/v1/scopes", "")
	require.NotEmpty(t, description["root"])
	require.Empty(t, description["scopes"], "the pins name rows that the account cannot read")
}

func TestConsoleAdministersScopes(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east)
	b := east.openConsoleAsRoot()
	b.openSection("Scopes")
	b.requireText(".own-scope", "holds all data")
	b.typeText("set-scope", "outreach")
	b.typeText("set-values", "[2]\n")
	b.confirmDialog("visits The rows whose parent it holds, by visits_ibfk_1 2")
	b.requireText("tr", "outreach [2]")
	b.typeText("assign-member", "laptop")
	b.typeText("assign-scope", "outreach\n")
	b.confirmDialog("laptop, outreach")
	b.requireText("tr", "outreach [2] laptop")
	b.clickElement("tr:nth-child(2) button", "Pin a row")
	b.typeText("column_name", "chart")
	b.typeText("value", "c1\n")
	b.requireText(".pins", "outreach 1 east")
	b.saveScreenshot("scopes")
	b.openSection("Sync")
	b.requireText("tr", "laptop", "Scope outreach")
	laptop.syncWith(east)
	require.Equal(t, "1,3,4", laptop.runSQL(listPatients))
}

func TestConsoleFetchesVisitingPatient(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east).start(east)
	b := laptop.openConsoleAsRoot()
	b.requireText(".sidebar", "Holds only scope east")
	b.openSection("Scopes")
	b.requireText(".own-scope", "only scope east", "downloaded from east")
	b.clickElement("button", "Fetch a row of patients")
	b.typeText("column_name", "chart")
	b.typeText("value", "c9\n")
	b.requireText("dialog", "has none with that value")
	b.typeText("value", "c3\n")
	b.requireText(".pins", "east 3 laptop")
	b.saveScreenshot("own-scope")
	for _, section := range []string{"Conflicts", "History", "Branches", "Sync"} {
		b.openSection(section)
	}
	b.openTable("patients")
	b.requireText("main", "c3")
	require.Equal(t, "1,2,3", laptop.runSQL(listPatients))
}
