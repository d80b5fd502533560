package e2e

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"meshdb/internal/demo"
)

// startDisconnectedPair returns two running nodes that hold the result of script and do not sync by themselves.
func startDisconnectedPair(t *testing.T, script string) (clinic, laptop testNode) {
	nodes := newCluster(t)
	clinic = nodes.initNode("clinic").start()
	clinic.runSQL(script)
	return clinic, nodes.joinNode("laptop", clinic).start()
}

func TestConsoleLogin(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + "; CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT ON main.patients TO nurse")
	b := clinic.openConsole()
	b.logIn("root", "incorrect")
	b.requireText("[role=alert]", "The account or the password is wrong.")
	b.saveScreenshot("login")

	b.logIn("nurse", "secret")
	b.requireText(".sidebar", "Logged in as nurse", "clinic")
	b.requireText("[role=alert]", "Your account lacks a privilege.")
	b.openSection("Tables")
	b.requireCount("tbody tr", 1)
	b.clickElement("td a", "patients")
	b.requireText("table", "Patient 3")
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
	b.runActions(chromedp.EmulateViewport(viewportWidth, 800))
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
	b.requireText("main", "Everything here is also saved elsewhere", "laptop-field Connected")
	b.saveScreenshot("sync-dark")
}

func TestConsoleResolvesEachConflictKind(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema+`;
		CREATE TABLE beds (id INT PRIMARY KEY, code VARCHAR(9) UNIQUE, low INT, high INT, CHECK (low < high));
		CREATE TABLE rooms (id INT PRIMARY KEY, note TEXT);
		INSERT INTO beds VALUES (1, 'A1', 1, 9); INSERT INTO rooms VALUES (1, NULL)`)
	clinic.runSQL(`UPDATE patients SET phone = '111' WHERE id = 1; DELETE FROM patients WHERE id IN (2, 3);
		INSERT INTO beds (id, code) VALUES (2, 'B1'); UPDATE beds SET low = 6 WHERE id = 1; ALTER TABLE rooms DROP COLUMN note`)
	laptop.runSQL(`UPDATE patients SET phone = '222' WHERE id IN (1, 2); INSERT INTO prescriptions VALUES (7, 3, 'amoxicillin');
		INSERT INTO beds (id, code) VALUES (3, 'B1'); UPDATE beds SET high = 4 WHERE id = 1; UPDATE rooms SET note = 'window'`)
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.requireCount(".conflict", 7)
	b.requireCount(".row-context:not(:empty)", 7)
	b.requireText("[data-kind=delete] .row-context", "Patient 2")
	b.runActions(chromedp.EmulateViewport(viewportWidth, 3*viewportHeight))
	b.saveScreenshot("kinds")
	b.runActions(chromedp.EmulateViewport(viewportWidth, viewportHeight))

	for _, step := range []struct {
		kind, explanation, action   string
		actionCount, remainingCount int
		query, expected             string
	}{
		{"update", "gave phone different values", "Use this value", 2, 6, "SELECT phone FROM patients WHERE id = 1", "111"},
		{
			"delete", "deleted while somebody else edited it", "Restore the row",
			2, 5, "SELECT label, phone FROM patients WHERE id = 2", "Patient 2|222",
		},
		{
			"foreign_key", "refers to patients #3, which was deleted", "Restore patients #3",
			2, 4, "SELECT label FROM patients WHERE id = 3", "Patient 3",
		},
		{"schema", "the column was dropped", "Undo the drop", 2, 3, "SELECT note FROM rooms WHERE id = 1", "window"},
		{"unique", "Another row has the same code", "Delete beds #", 2, 1, "SELECT COUNT(*) FROM beds WHERE code = 'B1'", "1"},
		{"check", "breaks the rule", "Delete beds #", 1, 0, "SELECT COUNT(*) FROM beds WHERE id = 1", "0"},
	} {
		card := fmt.Sprintf("[data-kind=%s]", step.kind)
		b.requireText(card, step.explanation)
		b.requireCount(card+" button", step.actionCount)
		b.clickElement(card+" button", step.action)
		b.confirmDialog(step.action, "This resolves 1 conflict")
		b.requireCount(".conflict", step.remainingCount)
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
	b.requireText("dialog", "This resolves 1 conflict")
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
	b.confirmDialog("This resolves 1 conflict")
	b.requireText(".pagination", "41–60 of 60")

	b.clickElement(".selection-toolbar label", "Select this page")
	b.saveScreenshot("selection")
	b.clickElement("button", "Keep what is shown")
	b.confirmDialog("This resolves 20 conflicts")
	b.requireText(".pagination", "21–40 of 40")

	b.openSection("History")
	b.clickElement(".commit-row a", "Count the stock")
	b.clickElement("a", "Its conflicts")
	b.clickElement(".selection-toolbar label", "Select this page")
	b.clickElement("button", "Select all 40")
	b.clickElement("button", "Use this commit’s values")
	b.confirmDialog("This resolves 40 conflicts")
	b.requireText("main", "No conflict matches")
	require.Equal(t, "1|40; 2|21", clinic.runSQL("SELECT amount, COUNT(*) FROM stock GROUP BY amount ORDER BY amount"))
	require.Equal(t, "3", clinic.runSQL("SELECT COUNT(*) FROM mesh_commits WHERE kind = 'resolution'"))

	b.openSection("Tables")
	b.clickElement("td a", "stock")
	b.clickElement(".pagination a", "Next")
	b.requireText(".pagination", "51–61 of 61")
	b.requireCount("tbody tr", 11)
	require.Len(t, strings.Fields(b.downloadFile("Download CSV", "stock.csv")), 1+61)
}

func TestConsoleSearchesHistoryAndReverts(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + `; INSERT INTO prescriptions VALUES (1, 2, 'metformin');
		SET mesh_message = 'Merge two patients'; BEGIN; UPDATE prescriptions SET patient_id = 1;
		UPDATE patients SET label = 'Patient 1 and 2' WHERE id = 1; DELETE FROM patients WHERE id = 2; COMMIT;
		SET mesh_message = ''; INSERT INTO prescriptions VALUES (2, 1, 'salbutamol');` +
		strings.Repeat("UPDATE patients SET phone = COALESCE(phone, 0) + 1 WHERE id = 3;", 60))
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.requireCount(".commit-row", 50)
	b.clickElement(".pagination a", "Older")
	b.requireCount(".commit-row", int(clinic.getStatus().CommitCount)-50)

	for _, search := range []struct {
		query         string
		expectedCount int
	}{
		{"author=nobody", 0}, {"node=clinic&table=patients&row_key=2", 2}, {"until=2000-01-01T00:00", 0}, {"since=2000-01-01T00:00&message=MERGE", 1},
	} {
		pollPage[string](b, "(query) => location.hash = '#/history?' + query", search.query)
		b.requireCount(".commit-row", search.expectedCount)
	}
	b.clickElement("a", "Clear")
	b.requireCount(".commit-row", 50)
	b.typeText("row_key", "2\n")
	b.requireText("[role=alert]", "A row key needs a table")
	b.selectOption("table", "patients")
	b.requireCount(".commit-row", 2)

	b.clickElement(".commit-row a", "Merge two patients")
	b.requireText("table", "prescriptions #1 Changed patient_id 2 → 1", "patients #2 Deleted")
	b.clickElement("button", "Revert")
	b.requireText("dialog", "3 rows will change")
	b.saveScreenshot("revert")
	require.Equal(t, "2", clinic.runSQL("SELECT COUNT(*) FROM patients"), "the preview must not commit")
	b.confirmDialog("1 newer row to review", "prescriptions #2 refers to patients #1")
	b.requireText("main", "This commit has been reverted.", "prescriptions #2 refers to patients #1")
	require.Equal(t, "1|2; 2|1", clinic.runSQL("SELECT id, patient_id FROM prescriptions ORDER BY id"))
}

func TestConsoleEditsAndMergesABranch(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema)
	b := clinic.openConsoleAsRoot()
	b.openSection("Branches")
	b.clickElement("button", "New branch")
	b.typeText("name", "not a name")
	b.clickElement("dialog button", "Create")
	b.requireText("dialog [role=alert]", "not a name")
	b.typeText("name", "cleanup")
	b.confirmDialog()

	b.clickElement("a", "Query or edit it")
	b.typeText("sql", "UPDATE patients SET phone = '555-0000'; SELECT * FROM patients")
	b.clickElement("button", "Run")
	b.requireText("main", "SQL on branch cleanup", "Done: 3 rows affected.", "Patient 3 555-0000")
	b.saveScreenshot("query")
	b.selectOption("branch", "")
	b.requireText("main", "SQL on main")
	b.typeText("sql", "UPDATE patients SET phone = '555-1111' WHERE id = 1")
	b.clickElement("button", "Run")
	b.confirmDialog("Run this on main?")
	b.requireText("main", "Done: 1 row affected.")
	b.typeText("sql", "SELECT missing FROM patients")
	b.clickElement("button", "Run")
	b.requireText("[role=alert]", "missing")
	b.openSection("Sync")
	b.requireText("main", "Unmerged branches are saved only on this node")

	b.clickElement("li a", "cleanup")
	b.requireText("main", "3 changed rows", "phone 555-0101 → 555-0000")
	b.saveScreenshot("branch")
	b.clickElement("button", "Delete")
	b.requireText("dialog", "3 changed rows will be lost.")
	b.clickElement("dialog button", "Cancel")
	b.clickElement("button", "Merge into main")
	b.confirmDialog("3 rows will change", "1 conflict will open.")
	b.requireText("main", "Nothing to merge")
	require.Equal(t, "555-1111; 555-0000; 555-0000", clinic.runSQL("SELECT phone FROM patients ORDER BY id"))

	b.clickElement("button", "Refresh")
	b.confirmDialog("Refresh cleanup from main?")
	b.clickElement("a", "Browse its tables")
	b.clickElement("td a", "patients")
	b.requireText("main", "3 rows on branch cleanup", "555-1111")
	b.saveScreenshot("table")
	b.openSection("Branches")
	b.clickElement("td a", "cleanup")
	b.clickElement("button", "Delete")
	b.confirmDialog("The branch has no unmerged changes.")
	b.requireText("main", "No branches")
}

func TestConsoleReportsUnsyncedCommits(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	laptop.syncWith(clinic)
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText("main", "Everything here is also saved elsewhere", "clinic Not connected just now")
	laptop.runSQL("SET mesh_message = 'Home visit'; UPDATE patients SET phone = '222' WHERE id = 1")
	b.requireText("main", "1 commit saved only on this node", "Home visit", "Has not confirmed 1 commit")
	b.requireText(".sidebar", "1 commit saved only here")
	b.saveScreenshot("sync")

	b.clickElement("button", "Sync now")
	b.typeText("peer", clinic.SyncAddress)
	b.confirmDialog()
	b.requireText("main", "Synced: 1 commit sent", "Everything here is also saved elsewhere")
	require.Equal(t, "222", clinic.runSQL("SELECT phone FROM patients WHERE id = 1"))

	laptop.stop()
	b.requireText("main", "The node does not respond, so its sync state is unknown.")
	b.clickElement(".sidebar nav a", "Tables")
	b.requireText("main", "This page could not be loaded", "Check that meshdb is running.")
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
	b.openSection("Tables")
	b.clickElement("td a", table)
	b.typeText("search", strings.ToUpper(text)+"\n")
	b.requireCount("tbody tr", 1)
	requireLiteralText("main", table, column, key, text, amount)
	b.clickElement("td a", "Timeline")
	requireLiteralText("main", rowName, message, author, text, amount, "18446744073709551615")
	b.openSection("Query")
	b.typeText("sql", "SELECT * FROM "+quotedTable)
	b.clickElement("button", "Run")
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
