package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/commit"
	"meshdb/internal/node"
	"meshdb/internal/store"
)

func TestUnsignedAccountsCountOnlyUntilTheUpgrade(t *testing.T) {
	t.Parallel()
	directory := copyDirectory(t, firstFixtures, "clinic")
	clinic := startNode(t, directory, node.Open)
	grant := commit.Setting{Key: `grant/{"user":"nurse","host":"%","privilege":"SUPER"}`, Value: []byte{1}}
	_, err := clinic.Store.Begin().Commit(t.Context(), store.CommitOptions{Kind: commit.KindAccount, Settings: []commit.Setting{grant}})
	require.NoError(t, err)
	require.NoError(t, clinic.closeOnce())

	clinic = startNode(t, directory, node.Open)
	for _, member := range []*testNode{clinic, joinMember(clinic, t.TempDir(), "new-member")} {
		account, err := member.Engine.Authenticate("nurse", "test-password")
		require.NoError(t, err)
		require.False(t, account.IsAdministrator)
	}
}
