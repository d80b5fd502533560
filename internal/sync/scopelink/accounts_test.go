package scopelink

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication/replicationtest"
)

func TestScopeAdmitsOnlyTheAccountsThatItsListMeant(t *testing.T) {
	t.Parallel()
	const ada, locum = `account/"ada"@"%"`, `account/"locum"@"%"`
	for _, isOfFormat4 := range []bool{false, true} {
		fleet, servers := newTestFleet(t, 1)
		server, laptop := servers[0], fleet.joinNode("laptop", 1)
		writeAccounts := func(values map[string]string) {
			var settings []commit.Setting
			for key, text := range values {
				settings = append(settings, commit.Setting{Key: key, Value: []byte(text)})
			}
			_, err := server.replica.Accounts.CommitAccountChange(t.Context(), server.Begin(), store.CommitOptions{Settings: settings})
			require.NoError(t, err)
		}
		requireHeld := func(warningCount int, expected ...string) {
			t.Helper()
			laptop.syncWith(server, replicationtest.Path{})
			held, err := laptop.replica.Accounts.ListAccountSettings()
			require.NoError(t, err)
			require.ElementsMatch(t, expected, slices.DeleteFunc(slices.Collect(maps.Keys(held)), func(key string) bool { return !strings.HasPrefix(key, "account/") }))
			definitions, err := server.replica.Authority.GetScopeDefinitions()
			require.NoError(t, err)
			require.Len(t, definitions.Disputes, warningCount)
		}
		list := scope.Change{Accounts: &scope.Accounts{Scope: "1", Names: []string{"ada", "locum"}}}
		writeAccounts(map[string]string{ada: "hash", "generation/" + locum: "A", locum + "A": "hash"})
		if isOfFormat4 {
			record := json.RawMessage(`{"clock":1,"accounts":{"scope":"1","names":["ada","locum"]}}`)
			_, err := server.replica.Members.CommitSettings(t.Context(), "root", "", membership.SignRecord(server.identity, membership.CategoryScope, record))
			require.NoError(t, err)
		} else {
			server.changeScope(list)
		}
		writeAccounts(map[string]string{ada: "hash of a new password"})
		requireHeld(0, ada, locum+"A")
		writeAccounts(map[string]string{"dropped/" + locum: "1", locum + "A": ""})
		requireHeld(0, ada)
		writeAccounts(map[string]string{"dropped/" + locum: "", "generation/" + locum: "rB", locum + "rB": "hash"})
		requireHeld(1, ada)
		server.changeScope(list)
		requireHeld(0, ada, locum+"rB")
	}
}
