package e2e

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/demo"
)

// startDisconnectedPair returns two running nodes that hold the result of script and do not sync by themselves.
func startDisconnectedPair(t *testing.T, script string) (clinic, laptop testNode) {
	nodes := newCluster(t)
	clinic = nodes.initNode("clinic").start()
	clinic.runSQL(script)
	return clinic, nodes.joinNode("laptop", clinic).start()
}

func TestConsoleShowsTheDemo(t *testing.T) {
	nodes := newCluster(t)
	_, err := demo.Run(nodes.ctx, nodes.Cluster, io.Discard)
	require.NoError(t, err)
	clinic, laptop := testNode{nodes.ListNodes()[0], nodes}, testNode{nodes.ListNodes()[3], nodes}
	laptop.stop()
	laptop.runSQL("SET mesh_message = 'Prescribe on the ward'; INSERT INTO prescriptions VALUES (103, 9, 'amoxicillin', 500)")
	clinic.runSQL("SET mesh_message = 'Remove a patient who moved away'; DELETE FROM patients WHERE id = 9")
	laptop.start().syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireText(".row-context", "Patient 21")
	b.requireText(".row-context", "amoxicillin")
	b.requireText(".sidebar", "Conflicts 2")
	b.requireText(".side.shown", "555-0177", "Record a new phone number", "root on laptop-field")
	b.requireText(".side:not(.shown)", "555-0121", "root on clinic-south")
	b.runActions(chromedp.EmulateViewport(viewportWidth, 940))
	b.saveScreenshot("conflicts") // docs/images/console.png

	b.clickElement(".conflict h2 a", "patients #21")
	b.requireText(".timeline-entry", "Merge Patient 22 into Patient 21", "allergies no value → penicillin")
	b.saveScreenshot("row")
	b.openSection("History")
	b.requireCount(".commit-row", int(clinic.getStatus().CommitCount))
	b.saveScreenshot("history")

	b.clickElement("button", "Light / dark")
	b.clickElement(".commit-row a", "Merge Patient 22")
	b.requireText("main", "This commit has been reverted.", "patients #22 Deleted")
	b.saveScreenshot("commit-dark")
	b.openSection("Sync")
	b.requireText("main", "Sync complete as of", "is also saved on another node", "laptop-field Connected")
	b.saveScreenshot("sync-dark")
}

// Every name and value holds markup, and the key and the amount have more digits than a JavaScript number.
func TestConsoleShowsTextAndNumbersExactly(t *testing.T) {
	const (
		table, column, author = "<i>t`\"?#&", "<i>c</i>", "<i>a</i>"
		text, message         = `<i><img src=x onerror=alert(1)>"9007199254740993\`, "<i><script>alert(1)</script>"
		key, amount           = "9007199254740993", "12345678901234567890.123456789"
	)
	quotedTable := "`" + strings.ReplaceAll(table, "`", "``") + "`"
	clinic, laptop := startDisconnectedPair(t, fmt.Sprintf(
		"CREATE TABLE %s (id BIGINT PRIMARY KEY, `%s` TEXT, amount DECIMAL(30, 9), total BIGINT UNSIGNED);"+
			"INSERT INTO %[1]s VALUES (%[3]s, '', %[4]s, 18446744073709551615), (%[3]s - 1, '', 0, 0);"+
			"CREATE USER '%[5]s' IDENTIFIED BY 'secret'; GRANT ALL ON *.* TO '%[5]s'", quotedTable, column, key, amount, author))
	update := fmt.Sprintf("UPDATE %s SET `%s` = '%%s' WHERE id = %s", quotedTable, column, key)
	laptop.runSQL(fmt.Sprintf(update, strings.ReplaceAll(text, `\`, `\\`)))
	clinic.runSQL(fmt.Sprintf(update, "plain"))
	laptop.syncWith(clinic)

	b := clinic.openConsole()
	requireLiteralText := func(selector string, expected ...string) {
		t.Helper()
		b.requireText(selector, expected...)
		b.requireCount("body :is(i, script, [onerror])", 0)
	}
	b.logIn(author, "secret")
	b.clickElement("main a", "Everybody’s")
	rowName := table + " #" + key
	requireLiteralText("body", "Logged in as "+author, rowName, column, text, amount, "18446744073709551615")
	b.clickElement("button", "Use this value")
	b.typeText("message", message)
	requireLiteralText("dialog", rowName, text)
	b.confirmDialog()
	b.requireText("main", "No open conflicts")

	b.openSection("History")
	requireLiteralText(".commit-row", message, author+" on clinic")
	b.clickElement(".commit-row a", message)
	requireLiteralText("main", "Commit ID", message, author, rowName, column, text)
	b.openTable(table)
	b.typeText("search", strings.ToUpper(text)+"\n")
	b.requireCount("tbody tr", 1)
	requireLiteralText("main", table, column, key, text, amount)
	b.clickElement("td a", "Timeline")
	requireLiteralText("main", rowName, message, author, text, amount, "18446744073709551615")
	b.openSection("Query")
	b.runQuery("SELECT * FROM " + quotedTable)
	requireLiteralText("table", column, key, text, amount)
}

func TestConsoleGraphLayout(t *testing.T) {
	b := newCluster(t).initNode("clinic").start().openConsole()
	// A commit is "ID PARENT...". A row is "LANE CHILD_LANES PARENT_LANES PASSING_LANES".
	layOutGraph := func(commits ...string) []string {
		return pollPage[[]string](b, `async (commits) => (await import('/console/assets/views/commit-graph.js'))
			.layOutGraph(commits.map((text) => text.split(' ')).map(([id, ...parents]) => ({id, parents})))
			.map((row) => [row.lane, ...[row.childLanes, row.parentLanes, row.passingLanes].map((lanes) => JSON.stringify(lanes))].join(' '))`, commits)
	}
	require.Equal(t, []string{"0 [] [0,1] []", "1 [1] [1] [0]", "0 [0] [1] [1]", "1 [1] [] []"},
		layOutGraph("merge left right", "right base", "left base", "base"))

	var concurrent []string
	for index := range 640 {
		concurrent = append(concurrent, fmt.Sprintf("head%d parent%[1]d", index))
	}
	require.Equal(t, "11 [] [] [0,1,2,3,4,5,6,7,8,9,10]", layOutGraph(concurrent...)[639])
}
