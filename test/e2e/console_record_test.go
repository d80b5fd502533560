package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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

func TestConsoleWorksThroughAReviewList(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(recordSchema + "; SET mesh_message = 'Combine'; UPDATE visits SET patient_id = 420")
	clinic.runSQL("INSERT INTO visits VALUES (6, 420, 'sprain'), (7, 420, 'wheeze')")
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.clickElement(".commit-row a", "Combine")
	b.clickElement("button", "Revert")
	b.confirmDialog("2 newer rows to review")
	b.requireText(".review", "visits #6 (sprain) refers to patients #420 (Ann)", "root on clinic")
	b.clickElement(".review button", "Move")
	b.typeText("value0", "5\n")
	b.requireText("dialog", "Nothing was saved: patients has no row with this key", "patients #5: this row is deleted, or does not exist")
	b.typeText("value0", "396420")
	b.confirmDialog("To patients #396420 (Bea)")
	b.requireText(".review", "1 newer row to review", "visits #7 (wheeze)")
	b.saveScreenshot("review")
	b.clickElement(".review button", "Mark as reviewed")
	b.confirmDialog("visits #7 (wheeze) stays with patients #420 (Ann)")
	b.requireCount(".review", 0)
	b.openSection("History")
	b.clickElement(".commit-row a", "Mark visits #7 as reviewed")
	b.clickElement("button", "Revert")
	b.confirmDialog()
	b.openSection("History")
	b.clickElement(".commit-row a", "Combine")
	b.requireText(".review", "1 newer row to review", "visits #7 (wheeze)")
	b.openTable("visits")
	b.requireText("tbody tr", "6 396420 sprain")
}

func TestConsoleRequestsShowNoValueOfAnUnreadableTable(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(recordSchema + `; CREATE USER analyst IDENTIFIED BY 'secret'; GRANT SELECT ON main.visits TO analyst;
		GRANT EXECUTE ON PROCEDURE main.mesh_merge TO analyst; GRANT EXECUTE ON PROCEDURE main.mesh_revert TO analyst`)
	clinic.runSQL("CALL mesh_branch('draft'); UPDATE `main@draft`.patients SET phone = 'drafted'; GRANT SELECT ON `main@draft`.* TO analyst")
	edit := clinic.commitSQL("UPDATE patients SET name = 'Cleo' WHERE id = 420")
	b := clinic.openConsole()
	b.logIn("analyst", "secret")
	b.requireText("h1", "Tables")
	sendRequest := func(method, path string, body any) string {
		return pollPage[string](b, `async (method, path, body) => (await import('/console/assets/api.js'))
			.callAPI(method, path, {body: body ?? undefined}).then(JSON.stringify, (error) => 'status ' + error.status)`, method, path, body)
	}
	require.Equal(t, "status 403", sendRequest("GET", "/related-rows?table=visits&row_key=1", nil))
	require.Equal(t, "status 403", sendRequest("GET", "/history?table=patients&row_key=420", nil))
	require.Equal(t, "status 403", sendRequest("POST", "/commits/"+edit+"/review", map[string]any{}))
	for path, body := range map[string]map[string]any{"/branches/draft/merge": {"dry_run": true}, "/revert": {"dry_run": true, "commit": edit}} {
		preview := sendRequest("POST", path, body)
		require.Contains(t, preview, "updated_count")
		require.NotContains(t, preview, "updated_rows")
	}
	require.Equal(t, "status 400", sendRequest("POST", "/revert?branch=draft", map[string]any{"dry_run": true, "commit": edit}))
}

// showRecordAsOf submits the date picker of a row's page.
func (b browser) showRecordAsOf(pastTime time.Time) {
	b.t.Helper()
	pollPage[bool](b, `(unixMillis) => {
		document.querySelector('main:not([aria-busy=true]) [name=as_of]').valueAsNumber = unixMillis - new Date(unixMillis).getTimezoneOffset() * 60000;
		return true;
	}`, pastTime.UnixMilli())
	b.clickElement(".past-record button", "Show")
}

func TestConsoleShowsAPastRecord(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(recordSchema + "; ALTER TABLE visits ADD photo LONGBLOB; CALL mesh_set_policy('visits', 'photo', 'lazy')")
	b := clinic.openConsoleAsRoot()
	pastTime := time.Now()
	b.openTable("patients")
	clinic.runSQL(`DELETE FROM visits WHERE id = 2; UPDATE visits SET patient_id = 396420 WHERE id = 3; UPDATE patients SET name = 'Cleo' WHERE id = 420;
		ALTER TABLE visits ADD room INT; CREATE TABLE labs (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))`)
	b.openTable("patients")
	b.clickElement("td a", "Timeline")
	b.requireText("h1", "Cleo")
	b.requireText(".related-rows", "(fever) Deleted")
	b.showRecordAsOf(pastTime)
	b.requireText(".past-record", "420 Ann", "2 420 fever", "3 420 rash", "aspirin", "Not loaded here: photo")
	b.requireCount(".past-record tbody tr", 7)
	b.saveScreenshot("past")
	b.showRecordAsOf(pastTime.Add(48 * time.Hour))
	b.requireText(".past-record", "The rows of patients cannot be shown for that time: the state of this node at that time is unknown")
	b.saveScreenshot("future")
	b.clickElement(".past-record a", "Hide")
	b.requireCount(".past-record .card", 0)
}

func TestConsoleShowsPastDescendantsInTheSameTable(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(`CREATE TABLE notes (id INT PRIMARY KEY, title TEXT, parent_id INT, FOREIGN KEY (parent_id) REFERENCES notes (id));
		INSERT INTO notes VALUES (1, 'referral', NULL), (2, 'reply', 1), (3, 'addendum', 2), (4, 'unrelated', NULL); UPDATE notes SET parent_id = 3 WHERE id = 1`)
	b := clinic.openConsoleAsRoot()
	pastTime := time.Now()
	b.openTable("notes")
	clinic.runSQL("UPDATE notes SET title = 'changed'")
	b.clickElement("td a", "Timeline")
	b.requireText(".related-rows", "notes #2")
	b.showRecordAsOf(pastTime)
	b.requireText(".past-record", "1 referral 3", "2 reply 1", "3 addendum 2")
	b.requireCount(".past-record tbody tr", 3)
}

func TestConsoleFollowsARenamedKeyInAPastRecord(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(recordSchema)
	b := clinic.openConsoleAsRoot()
	pastTime := time.Now()
	b.openTable("patients")
	clinic.runSQL("ALTER TABLE visits RENAME COLUMN id TO number")
	b.clickElement("td a", "Timeline")
	b.requireText(".related-rows", "(cough) Current")
	b.showRecordAsOf(pastTime)
	b.requireText(".past-record", "1 420 cough", "1 1 codeine")
}

func TestConsoleShowsWhenACommitArrived(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, recordSchema)
	laptop.runSQL("SET mesh_message = 'Home visit'; UPDATE patients SET phone = '222' WHERE id = 420")
	clinic.restartWith("--clock-offset", "72h")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.openSection("History")
	b.requireText(".commit-row", "Home visit", "root on laptop · written ", " · arrived here ")
	b.openTable("patients")
	b.clickElement("td a", "Timeline")
	b.requireText(".timeline-entry", "Home visit", " · arrived here ")
	b.saveScreenshot("arrival")
	b.showRecordAsOf(time.Now().Add(24 * time.Hour))
	b.requireText(".past-record tbody tr", "420 Ann 1")
}

func TestConsoleShowsARecordOnAScopedNode(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east).start()
	mistake := east.commitSQL("UPDATE patients SET note = 'wrong' WHERE id = 1")
	insertion := east.commitSQL("INSERT INTO visits VALUES (11, 1, 'v')")
	east.runCommand("revert", mistake)
	east.runSQL(fmt.Sprintf("CALL mesh_mark_reviewed('%s', 'visits', '11', '%s')", mistake, insertion))
	east.runSQL("ALTER TABLE patients ADD name TEXT; UPDATE patients SET name = 'Ann' WHERE id = 1; INSERT INTO visits VALUES (12, 1, 'v')")
	laptop.syncWith(east)
	east.runSQL("UPDATE visits SET patient_id = 3 WHERE id = 12")
	laptop.syncWith(east)
	laptop.requireScopeOf(east)
	// A further download would replace the history of the deletion below.
	east.stop()
	west.stop()
	laptop.requireFailure("needs a full node", "mark-reviewed", mistake, "visits", "11", insertion)
	b := laptop.openConsoleAsRoot()
	pastTime := time.Now()
	b.openTable("visits")
	laptop.runSQL("DELETE FROM visits WHERE id = 10")
	b.openTable("patients")
	b.clickElement("td a", "Timeline")
	b.requireText("main", "patients #1 (Ann)", "only the history since its last sync")
	b.requireText(".related-rows", "visits #10 Deleted", "visits #11 Current")
	b.requireCount(".related-rows .badge", 2)
	b.clickElement("button", "Show one timeline")
	b.requireText(".combined-timeline .timeline-entry", "Deleted visits #10")
	b.showRecordAsOf(pastTime)
	b.requireCount(".past-record tbody tr", 3)
	b.saveScreenshot("scoped")
	b.openSection("History")
	b.typeText("search", "#1\n")
	b.requireText(".row-matches", "patients #1 (Ann)")
}
