package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

func TestRemovalsOutlastRevocationOfInviter(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	require.NoError(t, founder.changeAccount("grant/ada", "all"))
	server, laptop := founder.addAdministrator("server"), founder.addMember("laptop")
	invited := server.addAdministrator("invited")
	for key, value := range map[string]string{"grant/ada": "", "dropped/bob": "1", "grant/eve": "all"} {
		require.NoError(t, invited.changeAccount(key, value))
	}
	invited.syncWith(laptop)
	_, err := founder.network.Revoke(t.Context(), "server", "root")
	require.NoError(t, err)
	laptop.syncWith(founder)
	for _, node := range []*testNode{founder, laptop} {
		node.requireAccounts(map[string]string{"dropped/bob": "1"})
	}
}

func (n *testNode) changeCatalog(change schema.Change) {
	transaction, err := n.BeginSerial(n.t.Context())
	require.NoError(n.t, err)
	require.NoError(n.t, transaction.ChangeSchema(change))
	_, err = transaction.Commit(n.t.Context(), store.CommitOptions{})
	require.NoError(n.t, err)
}

func (n *testNode) listCatalogConflicts() []schema.Conflict {
	view := n.AcquireView()
	defer view.Release()
	return view.GetCatalog().Conflicts
}

func TestVoidPasswordChangeOpensOneConflict(t *testing.T) {
	founder, north, south := createPasswordCluster(t)
	const account = "'ada'@'%'"
	founder.changeCatalog(schema.SetCredentials(account))
	server := founder.addAdministrator("server")
	requireConflictCount := func(expected int) {
		for _, administrator := range []*testNode{founder, server} {
			administrator.confirmPasswords()
		}
		requirePasswordAfterSync(t, "first", founder, server, north, south)
		for _, node := range []*testNode{founder, server, north, south} {
			require.Len(t, node.listCatalogConflicts(), expected, node.name)
		}
	}
	north.changePassword("first")
	late := south.newPasswordChange(adaKey, "initial", "third")
	south.changePassword("second")
	north.syncWith(founder)
	founder.confirmPasswords()
	require.Empty(t, founder.listCatalogConflicts())
	server.syncWith(founder)
	south.syncWith(server)
	south.syncWith(founder)
	requireConflictCount(1)

	founder.changeCatalog(schema.SetCredentials(account))
	requireConflictCount(0)
	south.commitPasswordChange(late)
	south.syncWith(founder)
	requireConflictCount(1)
}
