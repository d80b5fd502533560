package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// runQuery runs a script on the open Query page.
func (b browser) runQuery(script string) {
	b.t.Helper()
	b.typeText("sql", script)
	b.clickElement("button", "Run")
}

func TestConsoleKeepsBranchSQLOffMain(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + "; CALL mesh_branch('trial')")
	commitSet := clinic.getStatus().CommitSet
	b := clinic.openConsoleAsRoot()
	b.openSection("Query")
	b.selectOption("branch", "trial")
	b.requireText("main", "SQL on branch trial")
	b.runQuery("UPDATE main.patients SET phone = '1'")
	b.requireText("[role=alert]", "would change main", "only branch trial")
	b.runQuery("SELECT 'cleared'")
	b.requireText("main table", "cleared")
	b.runQuery("SET GLOBAL foreign_key_checks = 0")
	b.requireText("[role=alert]", "would change main", "only branch trial")
	require.Equal(t, "1", clinic.runSQL("SELECT @@GLOBAL.foreign_key_checks"))
	b.runQuery("USE main; DELETE FROM patients")
	b.requireText("[role=alert]", "would change main", "Nothing was committed.")
	b.saveScreenshot("confined")

	b.openSection("Tables")
	b.openSection("Query")
	b.requireText("main", "SQL on branch trial")
	const getEditorText = "() => document.querySelector('textarea').value"
	require.Equal(t, "USE main; DELETE FROM patients", pollPage[string](b, getEditorText))
	b.selectOption("branch", "")
	b.requireText("main", "SQL on main")
	require.Empty(t, pollPage[string](b, getEditorText))
	require.Equal(t, commitSet, clinic.getStatus().CommitSet)
}

func TestConsoleSaysWhatAFailedScriptLeft(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE t (id INT PRIMARY KEY)")
	b := clinic.openConsoleAsRoot()
	b.openSection("Query")
	for _, test := range []struct{ script, expectedMessage, expectedRows string }{
		{"BEGIN; INSERT t VALUE (1); INSERT t VALUE (1); COMMIT", "undid every change from statement 2 on. Nothing was committed.", ""},
		{"INSERT t VALUE (1); BEGIN; DELETE FROM t; SELECT x", "from statement 3 on. What was committed up to statement 1 stays", "1"},
		{"BEGIN; INSERT t VALUE (2); DROP TABLE x", "(statement 3, line 1). What was committed up to statement 3 stays", "1; 2"},
		{"BEGIN; DELETE FROM t", "no COMMIT or ROLLBACK. The transaction was rolled back", "1; 2"},
	} {
		b.runQuery(test.script)
		b.confirmDialog("Run this on main?")
		b.requireText("[role=alert]", test.expectedMessage)
		require.Equal(t, test.expectedRows, clinic.runSQL("SELECT * FROM t"))
	}
	b.runQuery("WITH x AS (SELECT 1 id) DELETE FROM t WHERE id IN (SELECT id FROM x)")
	b.requireText("dialog", "Run this on main?")
}

func TestConsoleDownloadsAnyQueryWithExactKeys(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE t (id BIGINT PRIMARY KEY); INSERT INTO t VALUES (7), (9007199254740991)")
	b := clinic.openConsoleAsRoot()
	for _, query := range []string{"WITH x AS (SELECT * FROM t) SELECT * FROM x", "-- a; b\nSELECT * FROM t WHERE ';' <> ''; # c", "/* a */ SELECT * FROM t"} {
		b.openSection("Query")
		b.runQuery(query)
		require.Equal(t, "\ufeffid\r\n7\r\n'9007199254740991\r\n", b.downloadFile("Download CSV", "query.csv"))
	}
}

func TestConsoleSearchFindsEverySpelling(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(`CREATE TABLE patients (id INT PRIMARY KEY, given_name TEXT, family_name VARCHAR(40) COLLATE utf8mb4_general_ci,
		town VARCHAR(20) CHARACTER SET latin1, born DATE, photo BLOB);` +
		"INSERT INTO patients VALUES (1, 'Kari', 'Solberg', 'Bodø', '1980-02-03', 0xff), (2, 'Ren\u00e9e', 'Weiß', NULL, NULL, NULL)," +
		"(3, 'Ire\u0300ne', 'Müller', NULL, NULL, NULL), (4, 'Kari', 'Hagen', NULL, NULL, NULL)")
	b := clinic.openConsoleAsRoot()
	b.openTable("patients")
	// Consecutive searches find different rows, so that none passes on the previous result.
	for _, test := range [][2]string{
		{"solberg ", "Solberg"}, {"Rene\u0301e", "Weiß"}, {"Ir\u00e8ne", "Müller"}, {"Kari Solberg", "Solberg"}, {"IRENE muller", "Müller"},
		{"weis", "Weiß"}, {"Hagen, Kari", "Hagen"}, {"BODØ 1980-02", "Solberg"},
	} {
		b.typeText("search", test[0]+"\n")
		b.requireText("tbody tr:only-child", test[1])
	}
	require.Equal(t, "\ufeffid,given_name,family_name,town,born,photo\r\n1,Kari,Solberg,Bodø,1980-02-03,0xff\r\n",
		b.downloadFile("Download CSV of the matches", "patients-matches.csv"))

	b.typeText("search", "Дал%\n")
	b.requireText("main", "No row contains")
	clinic.runSQL("INSERT INTO patients (id, given_name) VALUES (5, 'дал%'), (6, 'дал')")
	b.clickElement("button", "Search")
	b.requireText("tbody tr:only-child", "дал%")
}

func TestConsoleSaysThatADownloadRunsTheQueryAgain(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
	b := clinic.openConsoleAsRoot()
	b.openSection("Query")
	b.runQuery("SELECT * FROM t")
	b.requireCount("tbody tr", 1)
	clinic.runSQL("INSERT INTO t VALUES (2)")
	require.Equal(t, "\ufeffid\r\n1\r\n2\r\n", b.downloadFile("Download CSV (runs the query again)", "query.csv"))
}

func TestConsoleSearchFoldsCaseAndApostrophes(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(`CREATE TABLE patients (id INT PRIMARY KEY, name TEXT); INSERT INTO patients VALUES
		(1, 'Yılmaz'), (2, 'Strauß'), (3, 'O''Neil'), (4, 'Yildiz'), (5, 'Weiss'), (6, 'D’Arcy'), (7, 'İnce'), (8, 'Οδυσσέας')`)
	b := clinic.openConsoleAsRoot()
	b.openTable("patients")
	// Consecutive searches find different rows, so that none passes on the previous result.
	for _, test := range [][2]string{
		{"yilmaz", "Yılmaz"}, {"strauss", "Strauß"}, {"O’Neil", "O'Neil"}, {"yıldız", "Yildiz"}, {"Weiß", "Weiss"}, {"d'arcy", "D’Arcy"},
		{"Strauß", "Strauß"}, {"ince", "İnce"}, {"οδυσσεασ", "Οδυσσέας"}, {"İnce", "İnce"},
	} {
		b.typeText("search", test[0]+"\n")
		b.requireText("tbody tr:only-child", test[1])
	}
}
