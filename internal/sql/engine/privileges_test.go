package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrivilegesKeepAnAccountToItsHost(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER anywhere IDENTIFIED BY 'one'; CREATE USER desk@localhost IDENTIFIED BY 'two'")
	for account, isAllowedRemotely := range map[string]bool{"anywhere": true, "desk": false} {
		privileges, err := node.GetPrivileges(account)
		require.NoError(t, err)
		require.True(t, privileges.AllowsHost("127.0.0.1"))
		require.Equal(t, isAllowedRemotely, privileges.AllowsHost("192.0.2.1"), account)
	}
}
