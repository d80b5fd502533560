package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/membership"
)

func TestRevocationCoversReadmissionsThatItsSignerMissed(t *testing.T) {
	t.Parallel()
	for readmissionCount := 1; readmissionCount <= 2; readmissionCount++ {
		founder := createFounder(t, "founder")
		laptop := founder.addMember("laptop")
		stale := founder.addAdministrator("stale")
		for range readmissionCount {
			founder.revoke("laptop")
			require.NoError(t, laptop.join(founder.invite(membership.InviteOptions{Name: "laptop"}), founder.address))
		}
		unused := founder.invite(membership.InviteOptions{Name: "laptop"})
		stale.clockOffset.Store(int64(-time.Minute))
		stale.revoke("laptop")
		stale.syncWith(founder)
		for _, administrator := range []*testNode{founder, stale} {
			requireRefusal(laptop, administrator, "were revoked")
			require.True(t, administrator.getMember("laptop").IsRevoked)
		}
		require.ErrorContains(t, newTestNode(t, "laptop").join(unused, founder.address), "were revoked")

		require.NoError(t, laptop.join(stale.invite(membership.InviteOptions{Name: "laptop"}), stale.address))
		view := laptop.AcquireView()
		records, err := view.ListSettings(commit.GetImmutablePrefix(membership.CategoryRevocation))
		view.Release()
		require.NoError(t, err)
		require.NotEmpty(t, records)
		for _, value := range records { // a repeated record does not count again
			laptop.commitUnchecked(commit.NewImmutableSetting(membership.CategoryRevocation, append(value, ' ')))
		}
		laptop.syncWith(founder)
		require.False(t, founder.getMember("laptop").IsRevoked)
	}
}

func TestRevokedAdministratorsUnreceivedRemovalsCount(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	for _, key := range []string{"grant/ada", "dropped/eve"} {
		require.NoError(t, founder.changeAccount(key, "1"))
	}
	server, laptop := founder.addAdministrator("server"), founder.addMember("laptop")
	for _, write := range [][2]string{{"grant/ada", ""}, {"dropped/bob", "1"}, {"grant/eve", "1"}, {"dropped/eve", ""}, {"grant-version/ada", "1"}, {"generation/eve", "1"}} {
		require.NoError(t, server.changeAccount(write[0], write[1]))
	}
	server.syncWith(laptop)
	founder.revoke("server")
	laptop.syncWith(founder)
	for _, node := range []*testNode{founder, laptop} {
		node.requireAccounts(map[string]string{"dropped/bob": "1", "dropped/eve": "1", "grant-version/ada": "1"})
	}
	require.NoError(t, founder.changeAccount("dropped/bob", ""))
	founder.requireAccounts(map[string]string{"dropped/eve": "1", "grant-version/ada": "1"})
}

func TestRevocationKeepsARemovalOfFormat2(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	server, laptop := founder.addAdministrator("server"), founder.addMember("laptop")
	change := accountChange{Order: 1, Writes: []accountWrite{{Key: "dropped/bob", Value: []byte("1")}, {Key: "grant/eve", Value: []byte("1")}}}
	server.commitUnchecked(membership.SignRecord(server.network.identity, membership.CategoryAccount, change))
	server.syncWith(laptop)
	founder.revoke("server")
	laptop.syncWith(founder)
	laptop.requireAccounts(map[string]string{"dropped/bob": "1"})
}
