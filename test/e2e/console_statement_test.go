package e2e

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// These tests check what the console states of commits, collisions and rows against what the node did.

func TestConsolePreviewsAValueThatAPolicyDoesNotApply(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(`CREATE TABLE patients (id INT PRIMARY KEY, phone TEXT, score INT, note TEXT, changed TIMESTAMP(6) DEFAULT NOW(6) ON UPDATE NOW(6));
		CALL mesh_set_policy('patients', 'phone', 'latest'); CALL mesh_set_policy('patients', 'score', 'max');
		INSERT INTO patients (id, score) VALUES (1, 0), (2, 0), (3, 0); CALL mesh_branch('trial');
		UPDATE patients SET phone = 'earlier', score = 5 WHERE id = 1; UPDATE patients SET phone = 'equal', score = 5, note = 'main' WHERE id = 2`)
	clinic.runSQL(`UPDATE patients SET phone = 'later', score = 3 WHERE id = 1; UPDATE patients SET phone = 'equal', score = 9, note = 'trial' WHERE id = 2;
		UPDATE patients SET phone = 'applied' WHERE id = 3`, "--branch", "trial")
	require.Contains(t, clinic.runCommand("merge", "trial", "--dry-run"), `phone: "earlier" stays, in place of "later" (latest)`)
	b := clinic.openConsoleAsRoot()
	b.openSection("Branches")
	b.clickElement("main a", "trial")
	b.clickElement("button", "Merge into main")
	b.confirmDialog("Does not apply 2 values", "patients #1: phone later. The policy latest keeps earlier.", "patients #1: score 3. The policy max keeps 5.", "Opens 1 conflict")
	require.Equal(t, "earlier|5; equal|9; applied|0", clinic.runSQL("SELECT phone, score FROM patients ORDER BY id"))
	b.clickElement("a", "View the commit")
	b.requireText("tr", "patients #1", "later Not applied")
	b.requireText("tr", "patients #2", "trial Became a conflict")
	require.Equal(t, 1, pollPage[int](b, "() => document.body.innerText.split('Became a conflict').length - 1"))
	shown := clinic.runCommand("show", clinic.runSQL("SELECT id FROM mesh_commits WHERE kind = 'merge'"))
	require.Equal(t, 1, strings.Count(shown, "opened a conflict"), shown)
}

// startCollision returns a node on which two inserts of patient 3 collide, as do their visits 100.
func startCollision(t *testing.T) testNode {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE people (id INT PRIMARY KEY, name TEXT, phone TEXT, note TEXT);
		CREATE TABLE visits (id INT PRIMARY KEY, person INT, drug TEXT, FOREIGN KEY (person) REFERENCES people (id))`)
	laptop.runSQL("INSERT INTO people VALUES (3, 'Dana', '111', NULL); INSERT INTO visits VALUES (100, 3, 'insulin'), (101, 3, 'aspirin')")
	clinic.runSQL("INSERT INTO people VALUES (3, 'Eve', '222', NULL); INSERT INTO visits VALUES (100, 3, 'none')")
	laptop.syncWith(clinic)
	return clinic
}

func TestConsoleDescribesASeparation(t *testing.T) {
	t.Parallel()
	for movedName, keptName := range map[string]string{"Dana": "Eve", "Eve": "Dana"} {
		t.Run(movedName, func(t *testing.T) {
			clinic := startCollision(t)
			b := clinic.openConsoleAsRoot()
			b.requireText(".side", "Dana", "With 1 row of visits", "Shares 1 row of visits")
			const condition = "table_name = 'people' AND column_name = 'name'"
			version := clinic.runSQL("SELECT IF(detail->>'$.versions[0].value' = '" + movedName + "', detail->>'$.versions[0].id', detail->>'$.versions[1].id') FROM mesh_conflicts WHERE " + condition)
			clinic.runCommand("resolve", clinic.findConflict(condition), "separate", version, "4")
			b.openSection("History")
			b.clickElement("main a", "Resolve conflict")
			b.requireText("tr", "people #4 Made a separate row", movedName)
			b.requireText("tr", "people #3 Values moved to a separate row name "+movedName)
			require.NotContains(t, pollPage[string](b, "() => document.querySelector('main').innerText"), "not recorded")
			shown := clinic.runCommand("show", clinic.runSQL("SELECT id FROM mesh_commits WHERE kind = 'resolution'"))
			require.NotContains(t, shown, `discarded "`)
			require.NotContains(t, shown, keptName)
		})
	}
}

func TestConsoleOffersNoSeparationAfterAValueWasChosen(t *testing.T) {
	clinic := startCollision(t)
	clinic.runCommand("resolve", clinic.findConflict("table_name = 'people' AND column_name = 'name'"), "keep")
	b := clinic.openConsoleAsRoot()
	b.requireText(".conflict", "people #3", "one value of name has since replaced both")
	require.NotContains(t, pollPage[string](b, "() => [...document.querySelectorAll('.conflict')].find((card) => card.innerText.startsWith('people')).innerText"), "separate row")
	open := clinic.requireResponse(200, "GET", "/conflicts/"+clinic.findConflict("table_name = 'people'"), "")
	require.Equal(t, []any{"keep", "choose", "delete"}, open["actions"])
}

func TestConsoleNamesTheCellsInWhichTheTableDiffersFromTheShownInsert(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE people (id INT PRIMARY KEY, name TEXT, age INT, score INT);
		CALL mesh_set_policy('people', 'age', 'max'); CALL mesh_set_policy('people', 'score', 'max')`)
	laptop.runSQL("INSERT INTO people VALUES (3, 'Dana', 70, 1)")
	clinic.runSQL("INSERT INTO people VALUES (3, 'Eve', 20, 9)")
	laptop.syncWith(clinic)
	expectedCell := map[string]string{"Dana": "score 9", "Eve": "age 70"}[clinic.runSQL("SELECT name FROM people")]
	clinic.openConsoleAsRoot().requireText(".side.shown", "In effect now", "But the table shows: "+expectedCell)
}

func TestConsolePromisesNoRevertOfADismissal(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE people (id INT PRIMARY KEY, note VARCHAR(5))")
	clinic.runSQL("ALTER TABLE people MODIFY note VARCHAR(10)")
	laptop.runSQL("ALTER TABLE people MODIFY note VARCHAR(20)")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement("button", "Dismiss")
	b.confirmDialog("cannot be reverted")
	clinic.requireFailure("cannot be", "revert", clinic.runSQL("SELECT id FROM mesh_commits WHERE kind = 'resolution'"))
}

func TestConsoleShowsATextInTheFormOfAReferenceAsText(t *testing.T) {
	text := "<lazy binary, 15000000 bytes, sha256 " + strings.Repeat("ab", 32) + ">"
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT); INSERT INTO notes VALUES (1, '" + text + "')")
	b := clinic.openConsoleAsRoot()
	b.openTable("notes")
	b.requireText("td", text)
	b.clickElement("td a", "Timeline")
	b.requireText(".row-layout > section", "Current values", text)
	b.requireText(".timeline-entry", text)
}

func TestConsoleReportsAnEvictedRow(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east).start()
	b := laptop.openConsoleAsRoot()
	b.openTable("patients")
	b.clickElement("td a", "Timeline")
	b.requireText("h1", "patients #1")
	east.runSQL("UPDATE patients SET clinic = 2 WHERE id = 1")
	laptop.syncWith(east)
	b.requireText("main", "This node does not hold this row")
}

func TestConsoleExplainsABranchWhoseCommitsCancelOut(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT); INSERT INTO notes VALUES (1, 'a'); CALL mesh_branch('trial')")
	clinic.runSQL("UPDATE notes SET body = 'b'; UPDATE notes SET body = 'a'", "--branch", "trial")
	b := clinic.openConsoleAsRoot()
	b.openSection("Branches")
	b.clickElement("main a", "trial")
	b.requireText("main", "Nothing to merge", "After its 2 unmerged commits")
}

func TestConsoleReportsAFetchThatAReloadStopped(t *testing.T) {
	c, east, _ := newValueCluster(t)
	laptop := c.joinWithFlags("laptop", east).start(east)
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	// The response never arrives, as during a long transfer.
	pollPage[bool](b, `() => {
		const send = fetch;
		return Boolean(window.fetch = (url, options) => (url.endsWith('/prefetch') ? new Promise(() => {}) : send(url, options)));
	}`)
	b.clickElement("button", "Fetch for offline use")
	b.clickElement("dialog [type=submit]", "")
	pollPage[bool](b, `() => { if (!document.body.innerText.includes('Fetching…')) throw new Error('the fetch has not started'); return true; }`)
	b.runActions(chromedp.Reload())
	b.requireText(".stopped-prefetch", "stopped before it was complete")
	b.clickElement("button", "Fetch for offline use")
	b.confirmDialog()
	b.requireText("main", "Fetched ")
	b.requireCount(".stopped-prefetch", 0)
}
