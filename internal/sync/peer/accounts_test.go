package peer

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

func (n *testNode) changeAccount(key, value string) error {
	_, err := n.network.accounts.CommitAccountChange(n.t.Context(), n.Begin(), store.CommitOptions{Settings: []commit.Setting{{Key: key, Value: []byte(value)}}})
	return err
}

// commitUnchecked commits settings as a modified program could.
func (n *testNode) commitUnchecked(settings ...commit.Setting) {
	_, err := n.Begin().Commit(n.t.Context(), store.CommitOptions{Kind: commit.KindAccount, Settings: settings})
	require.NoError(n.t, err)
}

func (n *testNode) requireAccounts(expected map[string]string) {
	n.t.Helper()
	settings, err := n.network.accounts.ListAccountSettings()
	require.NoError(n.t, err)
	actual := map[string]string{}
	for key, value := range settings {
		actual[key] = string(value)
	}
	require.Equal(n.t, expected, actual, n.name)
}

func TestAccountChangesNeedAnAdministratorsSignature(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	laptop, retired := founder.addMember("laptop"), founder.addMember("retired")
	require.NoError(t, founder.changeAccount("account/ada", "hash"))
	require.NoError(t, founder.changeAccount("grant/ada", "all"))
	founder.clockOffset.Store(int64(-time.Hour))
	require.NoError(t, founder.changeAccount("grant/ada", ""))
	_, err := founder.network.Revoke(t.Context(), "retired", "root")
	require.NoError(t, err)
	laptop.syncWith(founder)
	require.ErrorIs(t, laptop.changeAccount("account/eve", "hash"), membership.ErrNotAdministrator)

	change := accountChange{Order: 1 << 60, Writes: []accountWrite{{Key: "account/eve", Value: []byte("hash")}}}
	laptop.commitUnchecked(
		commit.Setting{Key: "account/eve", Value: []byte("hash")},
		membership.SignRecord(laptop.network.identity, membership.CategoryAccount, change),
		replaceSigner(t, membership.SignRecord(laptop.network.identity, membership.CategoryAccount, change), founder.network.identity))
	view := founder.AcquireView()
	records, err := view.ListSettings("immutable/")
	view.Release()
	require.NoError(t, err)
	require.Len(t, records, 8) // with the key ranges of the two enrolments
	for key, value := range records {
		laptop.commitUnchecked(commit.Setting{Key: key}) // deletes the record
		if strings.HasPrefix(key, enrolmentCopyPrefix) || strings.HasPrefix(key, commit.GetImmutablePrefix("keys")) {
			continue
		}
		var signed struct{ Content accountChange }
		require.NoError(t, json.Unmarshal(value, &signed))
		if writes := signed.Content.Writes; len(writes) > 0 && len(writes[0].Value) > 0 {
			laptop.commitUnchecked(commit.NewImmutableSetting(membership.CategoryAccount, append(value, ' '))) // replays it
		}
	}
	laptop.syncWith(founder)
	for _, node := range []*testNode{founder, laptop, founder.addMember("new")} {
		node.requireAccounts(map[string]string{"account/ada": "hash"})
		require.ErrorContains(t, retired.trySync(node.address), "revoked")
	}
}

func TestRevokedAdministratorKeepsOnlyKnownAccountChanges(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	server, laptop := founder.addAdministrator("server"), founder.addMember("laptop")
	require.NoError(t, server.changeAccount("account/ada", "known"))
	server.syncWith(founder)
	_, err := founder.network.Revoke(t.Context(), "server", "root")
	require.NoError(t, err)

	require.NoError(t, server.changeAccount("account/ada", "unknown"))
	invited := server.addAdministrator("invited")
	require.NoError(t, invited.changeAccount("account/eve", "unknown"))
	invited.syncWith(laptop)
	laptop.requireAccounts(map[string]string{"account/ada": "unknown", "account/eve": "unknown"})
	laptop.syncWith(founder)
	for _, node := range []*testNode{founder, laptop} {
		node.requireAccounts(map[string]string{"account/ada": "known"})
	}
}

func TestInheritedAccountsOfTwoAdministratorsMerge(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	founder.commitUnchecked(commit.Setting{Key: "account/ada", Value: []byte("old")}, commit.Setting{Key: "grant/ada", Value: []byte("all")})
	server, laptop := founder.addAdministrator("server"), founder.addMember("laptop")
	server.commitUnchecked(commit.Setting{Key: "grant/ada"}, commit.Setting{Key: "account/bob", Value: []byte("old")})
	laptop.commitUnchecked(commit.Setting{Key: "account/eve", Value: []byte("old")})
	for _, node := range []*testNode{founder, server, laptop} {
		require.NoError(t, node.network.accounts.InheritAccounts(node.GetGraph().GetVector()))
	}
	laptop.requireAccounts(map[string]string{"account/ada": "old", "grant/ada": "all", "account/eve": "old"})

	require.NoError(t, server.changeAccount("account/ada", "new"))
	laptop.syncWith(server)
	laptop.syncWith(founder)
	server.syncWith(founder)
	for _, node := range []*testNode{founder, server, laptop} {
		node.requireAccounts(map[string]string{"account/ada": "new", "account/bob": "old"})
	}
}

func TestVoidedPasswordClosesNoConflict(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	retired, laptop := founder.addAdministrator("retired"), founder.addMember("laptop")
	setPasswords := func(node *testNode, accounts ...string) {
		for _, account := range accounts {
			transaction := node.Begin()
			require.NoError(t, transaction.ChangeSchema(schema.SetCredentials(account)))
			_, err := node.network.accounts.CommitAccountChange(t.Context(), transaction, store.CommitOptions{})
			require.NoError(t, err)
		}
	}
	requireConflictCount := func(expected int64) {
		t.Helper()
		laptop.syncWith(founder)
		for _, node := range []*testNode{founder, laptop} {
			view := node.AcquireView()
			conflictCount := view.GetTotalCounts().Conflicts
			view.Release()
			require.Equal(t, expected, conflictCount, node.name)
		}
	}
	setPasswords(founder, "ada", "bob")
	setPasswords(retired, "ada", "bob")
	retired.syncWith(founder)
	requireConflictCount(2)
	setPasswords(retired, "bob", "cyd")
	retired.syncWith(founder)
	_, err := founder.network.Revoke(t.Context(), "retired", "root")
	require.NoError(t, err)
	setPasswords(retired, "ada", "ada", "bob", "cyd")
	retired.syncWith(laptop)
	requireConflictCount(1)
	setPasswords(founder, "ada")
	requireConflictCount(0)
}
