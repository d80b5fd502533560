package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

// listDescendingMembers returns the members of an ENUM or SET whose texts sort in the reverse order of their ordinals.
func listDescendingMembers(memberCount int) string {
	members := make([]string, memberCount)
	for index := range members {
		members[index] = fmt.Sprintf("'%d'", 999-index)
	}
	return strings.Join(members, ", ")
}

func TestConsolePagesEachKeyTypeWithoutSkippingRows(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	console := clinic.openConsoleAsRoot()
	// values is a select list that ascends with n. The first page ends at n = 50.
	for _, test := range []struct{ table, columns, values string }{
		{"keyless", "a INT", "7"},
		{"enums", "a ENUM(" + listDescendingMembers(120) + ") PRIMARY KEY", "n"},
		{"sets", "a SET(" + listDescendingMembers(64) + ") PRIMARY KEY", "(1 << 63) | n"},
		{"bits", "a BIT(64) PRIMARY KEY", "(1 << 63) | n"},
		{"floats", "a FLOAT PRIMARY KEY", "n / 500"},
		{"scaled_floats", "a FLOAT(7, 3) PRIMARY KEY", "n / 500"},
		{"doubles", "a DOUBLE PRIMARY KEY", "1 + n * POW(2, -52)"},
		{"years", "a YEAR, b INT, PRIMARY KEY (a, b)", "IF(n < 70, 0, 1999), n"},
		{"empty_bytes", "a VARBINARY(2), b INT, PRIMARY KEY (a, b)", "IF(n < 70, X'', X'01'), n"},
		{"composite", "a ENUM('z', 'y', 'x'), b FLOAT, c BIT(8), PRIMARY KEY (a, b, c)", "1 + n DIV 45, (n DIV 8) / 10, n"},
	} {
		t.Run(test.table, func(t *testing.T) {
			b := browser{t, console.ctx}
			clinic.runSQL(fmt.Sprintf("CREATE TABLE %s (label TEXT, %s); INSERT INTO %[1]s %[3]s SELECT CONCAT('<', n, '>'), %[4]s FROM numbers",
				test.table, test.columns, numberedRows, test.values))
			requirePage := func(firstLabel, lastLabel string, rowCount int) {
				t.Helper()
				b.requireText("tbody tr:first-child", firstLabel)
				b.requireText("tbody tr:last-child", lastLabel)
				b.requireCount("tbody tr", rowCount)
			}
			b.openTable(test.table)
			requirePage("<1>", "<50>", 50)
			require.Regexp(t, `^(Actions)?labela(bc?)?$`, pollPage[string](b, "() => document.querySelector('thead').textContent"))
			clinic.runSQL("DELETE FROM " + test.table + " WHERE label IN ('<1>', '<2>', '<50>')")
			b.clickElement(".pagination a", "Next")
			requirePage("<51>", "<100>", 50)
			clinic.runSQL("DELETE FROM " + test.table + " WHERE label = '<3>'")
			b.clickElement(".pagination a", "Next")
			requirePage("<101>", "<120>", 20)
			b.clickElement(".pagination a", "Previous")
			requirePage("<51>", "<100>", 50)
			b.clickElement(".pagination a", "Previous")
			requirePage("<4>", "<49>", 46)
		})
	}
}

func TestConsolePagesMatchesOfEqualRowsOnABranch(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE doses (drug TEXT); ALTER TABLE doses ADD amount INT, ADD INDEX (amount); INSERT INTO doses" + numberedRows +
		"SELECT IF(n <= 110, 'aspirin', 'other'), 5 FROM numbers; CALL mesh_branch('trial');" +
		"CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT ON *.* TO nurse")
	b := clinic.openConsole()
	b.logIn("nurse", "secret")
	b.requireText("body", "Logged in as nurse")
	pollPage[string](b, "() => (location.hash = '#/table?database=main&name=doses&branch=trial')")
	b.requireText("main", "on branch trial")
	b.typeText("search", "aspirin\n")
	b.requireText(".pagination", "Matches 1–50")
	clinic.runSQL("DELETE FROM `main@trial`.doses LIMIT 7")
	b.clickElement(".pagination a", "Next")
	b.requireText(".pagination", "Matches 44–93")
	b.clickElement(".pagination a", "Next")
	b.requireText(".pagination", "Matches 94–103")
	require.Equal(t, "\ufeffdrug,amount\r\n"+strings.Repeat("aspirin,5\r\n", 103), b.downloadFile("Download CSV", "doses-matches.csv"))
}

func TestConsoleSearchFindsBitsAndBytesAsShown(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(`CREATE TABLE devices (label VARCHAR(9) PRIMARY KEY, flags BIT(8), code VARBINARY(4));
		INSERT INTO devices VALUES ('pump', 255, 0xff41), ('scale', 53, 'word'), ('probe', 7, NULL), ('lamp', 55, NULL)`)
	b := clinic.openConsoleAsRoot()
	b.openTable("devices")
	// Consecutive searches find different rows. 55 is the code of the character 7.
	for _, test := range [][2]string{{"255", "pump"}, {"53", "scale"}, {"7", "probe"}} {
		b.typeText("search", test[0]+"\n")
		b.requireText("tbody tr:only-child", test[1])
	}
	b.selectOption("column", "code")
	b.requireText("tbody tr:only-child", "scale")
	for _, test := range [][2]string{{"0xff41", "pump"}, {"word", "scale"}} {
		b.typeText("search", test[0]+"\n")
		b.requireText("tbody tr:only-child", test[1])
	}
}

func TestConsoleCorrectsARowOfEachKeyType(t *testing.T) {
	t.Parallel()
	for keyType, keys := range map[string][2]string{"FLOAT": {"0.1", "0.2"}, "YEAR": {"0", "2001"}, "VARBINARY(2)": {"X''", "X'01'"}} {
		t.Run(keyType, func(t *testing.T) {
			clinic, laptop := startDisconnectedPair(t, "CREATE TABLE beds (a "+keyType+", b INT, size ENUM('small', 'large', '7') UNIQUE, PRIMARY KEY (a, b));"+
				"INSERT INTO beds VALUES ("+keys[1]+", 1, NULL)")
			clinic.runSQL("INSERT INTO beds VALUES (" + keys[0] + ", 1, 'small')")
			laptop.runSQL("INSERT INTO beds VALUES (" + keys[0] + ", 2, 'small')")
			laptop.syncWith(clinic)
			b := clinic.openConsoleAsRoot()
			b.clickElement("button", "Correct")
			b.typeText("value0", "2\n")
			b.requireText("dialog [role=alert]", "size must be a member of")
			b.typeText("value0", "7\n")
			b.requireText("main", "No open conflicts")
			require.Equal(t, "NULL; small; 7", clinic.runSQL("SELECT size FROM beds ORDER BY size"))
		})
	}
}

func TestQueryEndpointShowsHiddenKeysOnlyOnRequest(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE doses (amount INT); INSERT INTO doses VALUES (5), (5)")
	var response api.QueryResult
	request := api.QueryRequest{SQL: "SELECT * FROM doses", ShowsHiddenKeys: true}
	requireAPIError(t, 400, clinic.GetClient().Call(clinic.ctx, "POST", "/query", request, &response))
	request.IsReadOnly = true
	require.NoError(t, clinic.GetClient().Call(clinic.ctx, "POST", "/query", request, &response))
	require.Equal(t, "mesh_row_id", response.Results[0].Columns[1].Name)
	require.NotEqual(t, response.Results[0].Rows[0], response.Results[0].Rows[1])
	require.Equal(t, "5; 5", clinic.runSQL("SELECT * FROM doses"))
}
