package e2e

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
)

// startNurseConflicts opens 3,000 conflicts. The account nurse, which may resolve its own, has 25, and the application user Åse one.
func startNurseConflicts(t *testing.T) (clinic, laptop testNode) {
	clinic, laptop = startDisconnectedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, phone TEXT); INSERT INTO patients`+numberedRows+
		`SELECT 120 * (a.n - 1) + b.n, CONCAT('Patient ', 120 * (a.n - 1) + b.n), NULL FROM numbers a, numbers b WHERE a.n <= 25;
		CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT, UPDATE ON main.* TO nurse; GRANT EXECUTE ON PROCEDURE main.mesh_resolve_own TO nurse`)
	clinic.runSQL("UPDATE patients SET phone = 'home' WHERE id <> 7")
	clinic.runSQL("UPDATE patients SET phone = 'home' WHERE id = 7", "--as-user", "Åse")
	laptop.runSQL("UPDATE patients SET phone = 'work' WHERE id % 120 <> 0")
	require.NoError(t, laptop.executeAs("nurse", "secret", "UPDATE main.patients SET phone = 'mobile' WHERE id % 120 = 0"))
	laptop.syncWith(clinic)
	return clinic, laptop
}

func TestConflictsByAuthorOverHTTPAndCommands(t *testing.T) {
	clinic, laptop := startNurseConflicts(t)
	nurse := clinic.logIn("nurse", "secret")
	listConflicts := func(query string) (listing conflict.Listing) {
		require.NoError(t, nurse.Call(t.Context(), "GET", "/conflicts?"+query, nil, &listing))
		return listing
	}
	for query, expectedCount := range map[string]int{
		"author=nurse": 25, "author=nurse&node=laptop": 25, "author=nurse&node=clinic": 0, "node=clinic": 3000, "author=root&user=%C3%85se": 1, "author=absent": 0,
	} {
		require.Equal(t, expectedCount, listConflicts(query).ConflictCount, query)
	}
	require.JSONEq(t, "[3000]", string(listConflicts("author=nurse&offset=24").Conflicts[0].Key))
	for _, arguments := range [][]string{{"conflicts", "--user", "Åse"}, {"log", "--user", "Åse"}, {"history", "patients", "7"}} {
		require.Contains(t, laptop.runCommand(arguments...), "root (Åse)")
	}
	for query, expectedCount := range map[string]int{"user=%C3%85se": 1, "user=%C3%85se&table=patients&row_key=7": 1, "user=%C3%85se&author=nurse": 0, "user=absent": 0} {
		require.Len(t, laptop.requireResponse(http.StatusOK, "GET", "/commits?"+query, "")["commits"], expectedCount, query)
	}

	foreignID := listConflicts("limit=1").Conflicts[0].ID
	requireAPIError(t, http.StatusForbidden, nurse.Call(t.Context(), "POST", "/conflicts/"+foreignID+"/resolve", map[string]any{"action": "keep"}, nil))
	requireAPIError(t, http.StatusForbidden, nurse.Call(t.Context(), "POST", "/conflicts/resolve", map[string]any{"action": "keep", "ids": []string{foreignID}}, nil))
	var result conflict.Result
	require.NoError(t, nurse.Call(t.Context(), "POST", "/conflicts/resolve", map[string]any{"action": "keep", "all": true}, &result))
	require.Equal(t, 25, result.ResolvedCount)

	clinic.requireFailure("--user is empty", "resolve", "--table", "patients", "--user", "", "keep")
	clinic.requireFailure("without control characters", "sql", "--as-user", "a\nb", "SELECT 1")
	require.Contains(t, clinic.runCommand("resolve", "--user", "Åse", "--as-user", "50% clerk", "keep"), "It resolves 1 conflict.")
	require.Equal(t, "resolution", clinic.runSQL("SELECT kind FROM mesh_commits WHERE user = '50% clerk'"))

	laptop.syncWith(clinic)
	clinic.collectAll()
	require.Equal(t, 2974, listConflicts("author=root").UnattributedCount)
	require.Equal(t, 2974, listConflicts("node=laptop").ConflictCount)
	requireAPIError(t, http.StatusForbidden, nurse.Call(t.Context(), "POST", "/conflicts/"+foreignID+"/resolve", map[string]any{"action": "keep"}, nil))
}

func TestApplicationUserSurvivesScopesBranchesAndBundles(t *testing.T) {
	nodes, east, _ := newScopedCluster(t)
	scoped, remote := nodes.joinScoped("scoped", "east", east), nodes.joinWithFlags("remote", east)
	scoped.runSQL("SET mesh_user = 'ann'; UPDATE patients SET note = 'scoped' WHERE id = 1")
	east.runSQL("CALL mesh_branch('draft'); UPDATE `main@draft`.patients SET note = 'branch' WHERE id = 1")
	east.runCommand("merge", "draft", "--as-user", "bo")
	scoped.start().syncWith(east)
	bundlePath := filepath.Join(t.TempDir(), "bundle")
	east.runCommand("bundle", "write", "remote", bundlePath)
	remote.runCommand("bundle", "apply", bundlePath)
	for _, holder := range []testNode{east, remote} {
		require.Equal(t, "east|bo; scoped|ann", holder.runSQL("SELECT node, user FROM mesh_conflict_authors ORDER BY node"))
	}
	require.Equal(t, 1, runJSON[conflict.Listing](scoped, "conflicts", "--user", "ann").ConflictCount)
	require.Equal(t, 1, runJSON[conflict.Listing](scoped, "conflicts", "--user", "bo").UnattributedCount)
}

func TestOwnResolutionPreviewsNoKeyOfAnUnreadableTable(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, phone TEXT);
		CREATE TABLE diagnoses (patient_id INT, code VARCHAR(9), note TEXT, PRIMARY KEY (patient_id, code), FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE);
		INSERT INTO patients VALUES (1, '1'); INSERT INTO diagnoses VALUES (1, 'ICD:B20', ''); CREATE USER clerk IDENTIFIED BY 'secret';
		GRANT SELECT, UPDATE ON main.patients TO clerk; GRANT EXECUTE ON PROCEDURE main.mesh_resolve_own TO clerk`)
	require.NoError(t, clinic.executeAs("clerk", "secret", "UPDATE main.patients SET phone = '2'"))
	laptop.runSQL("UPDATE patients SET phone = '3'")
	laptop.syncWith(clinic)
	id, clerk := clinic.runSQL("SELECT id FROM mesh_conflicts"), clinic.logIn("clerk", "secret")
	for _, test := range []struct {
		path string
		body map[string]any
	}{{"/conflicts/" + id + "/resolve", map[string]any{}}, {"/conflicts/resolve", map[string]any{"all": true}}, {"/conflicts/resolve", map[string]any{"ids": []string{id}}}} {
		test.body["action"], test.body["dry_run"] = "delete", true
		var response json.RawMessage
		require.NoError(t, clinic.GetClient().Call(t.Context(), "POST", test.path, test.body, &response))
		require.Contains(t, string(response), "ICD:B20")
		require.NoError(t, clerk.Call(t.Context(), "POST", test.path, test.body, &response))
		require.NotContains(t, string(response), "ICD:B20")
		require.Contains(t, string(response), `"diagnoses"`)
		require.Contains(t, string(response), `"deleted_rows":[[1]]`)
	}
}

func TestOwnResolutionReturnsNoRowOfAnUnreadableTable(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE diagnoses (code VARCHAR(9) PRIMARY KEY, name TEXT, note TEXT); CREATE USER clerk IDENTIFIED BY 'secret';
		GRANT INSERT ON main.diagnoses TO clerk; GRANT EXECUTE ON PROCEDURE main.mesh_resolve_own TO clerk`)
	require.NoError(t, clinic.executeAs("clerk", "secret", "INSERT INTO main.diagnoses (code, name) VALUES ('ICD:B20', 'a')"))
	laptop.runSQL("INSERT INTO diagnoses (code, name) VALUES ('ICD:B20', 'b')")
	laptop.syncWith(clinic)
	clinic.runSQL("UPDATE diagnoses SET note = 'positive'")
	const source = " FROM mesh_conflicts WHERE column_name = 'name'"
	id, version := clinic.runSQL("SELECT id"+source), clinic.runSQL("SELECT detail->>'$.versions[0].id'"+source)
	clerk := clinic.logIn("clerk", "secret")
	requireOmitted := func(path string, body map[string]any, text string) {
		var response json.RawMessage
		require.NoError(t, clinic.GetClient().Call(t.Context(), "POST", path, body, &response))
		require.Contains(t, string(response), text)
		require.NoError(t, clerk.Call(t.Context(), "POST", path, body, &response))
		require.NotContains(t, string(response), text)
	}
	requireOmitted("/conflicts/"+id+"/resolve", map[string]any{"action": "separate", "version": version, "key": []string{"other"}, "dry_run": true}, "positive")

	laptop.runSQL("UPDATE diagnoses SET name = 'c'")
	laptop.syncWith(clinic)
	requireOmitted("/conflicts/resolve", map[string]any{"action": "delete", "all": true, "skip_changed": true}, "ICD:B20")
}
