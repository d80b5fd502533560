package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleLogsInAfterTheFailuresOfAnotherAccount(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE USER nurse IDENTIFIED BY 'secret', clerk IDENTIFIED BY 'secret'")
	b := clinic.openConsole()
	b.requireText("h1", "Log in to meshdb")
	status := http.StatusUnauthorized
	for attempt := 0; attempt < 1000 && status == http.StatusUnauthorized; attempt++ {
		status, _ = clinic.sendRequest("", "POST", "/api/v1/login", `{"account": "clerk", "password": "mistyped"}`)
	}
	require.Equal(t, http.StatusTooManyRequests, status)
	b.logIn("nurse", "secret")
	b.requireText(".sidebar", "Logged in as nurse")
}

func TestConsoleReturnsTypedSQLOnlyToTheAccountWhoseLoginExpired(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE USER nurse IDENTIFIED BY 'secret'")
	b := clinic.openConsoleAsRoot()
	expireLogin := func() {
		clinic.sendRequest(pollPage[string](b, "() => sessionStorage.getItem('meshdb-token')"), "POST", "/api/v1/logout", "")
		b.requireText(".login", "get back the SQL that you typed")
		require.NotContains(t, pollPage[string](b, "() => JSON.stringify(sessionStorage) + document.documentElement.outerHTML"), "Solberg")
	}
	const readEditor = "() => document.querySelector('textarea').value"
	b.openSection("Query")
	b.typeText("sql", "SELECT 'Solberg'")
	expireLogin()
	b.logIn("root", clinic.GetToken())
	require.Equal(t, "SELECT 'Solberg'", pollPage[string](b, readEditor))
	require.NotContains(t, pollPage[string](b, "() => JSON.stringify(sessionStorage)"), "Solberg")
	expireLogin()
	b.logIn("nurse", "secret")
	b.openSection("Query")
	require.Empty(t, pollPage[string](b, readEditor))
}

func TestConsoleQueryLinkLeavesADeletedBranch(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CALL mesh_branch('first'); CALL mesh_branch('second')")
	b := clinic.openConsoleAsRoot()
	b.openSection("Query")
	b.selectOption("branch", "first")
	b.requireText("main", "SQL on branch first")
	b.openSection("Branches")
	b.clickElement("main a", "first")
	b.clickElement("button", "Delete")
	b.confirmDialog()
	b.openSection("Query")
	b.requireText("main", "SQL on main")

	b.selectOption("branch", "second")
	b.requireText("main", "SQL on branch second")
	clinic.runSQL("CALL mesh_branch_delete('second')")
	b.openSection("Query")
	b.requireText(".notice", "Branch second was deleted")
	b.openSection("Query")
	b.requireText("main", "SQL on main")
}
