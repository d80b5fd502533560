package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
)

func TestRevokedLaptopReceivesNoCommitThatArrivesWithItsRevocation(t *testing.T) {
	t.Parallel()
	office := createFounder(t, "office")
	server := office.addMember("server")
	for index, bodyBytes := range []int{8, 8, 8, 100_000, 100_000, 2_000_000} {
		laptop := office.addMember(fmt.Sprint("laptop-", index))
		office.syncWith(server)
		laptop.start(Options{Peers: []string{server.address}})
		waitUntil(t, "the laptop's link", func() bool { return slices.Contains(server.listLinkedMembers(), laptop.name) })
		office.revoke(laptop.name)
		written := office.writeNote(bodyBytes)
		office.syncWith(server)
		laptop.waitForLog("were revoked")
		laptop.stop()
		require.False(t, laptop.GetGraph().Covers(written), "bodyBytes=%d", bodyBytes)
	}
}

func TestQueuedMessagesOfRevokedPeerAreDropped(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	server.addMember("laptop").start(Options{Peers: []string{server.address}})
	var linked *connection
	waitUntil(t, "the laptop's link", func() bool {
		server.network.step(func(time.Duration) {
			for _, c := range server.network.listFullPeersLocked() {
				if !c.isOneShot {
					linked = c
				}
			}
		})
		return linked != nil
	})
	messages := []replication.Message{&replication.Data{}, &replication.Block{}, &replication.ValueData{}, &replication.Close{}}
	require.Equal(t, messages, server.network.authorizeMessages(linked, slices.Clone(messages)))
	server.revoke("laptop")
	require.Equal(t, messages[3:], server.network.authorizeMessages(linked, slices.Clone(messages)))
}

func TestStartWithdrawsConfirmationsOfRevokedMember(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	written := server.writeNote(8)
	server.syncWith(laptop)
	server.stop()
	require.Empty(t, server.ListUnconfirmed())
	server.revoke("laptop") // the stopped network observes no commit, as after a crash
	server.Restart()
	server.start(Options{})
	require.True(t, slices.ContainsFunc(server.ListUnconfirmed(), func(commits causal.Range) bool { return commits.Contains(written) }))
}

func TestLatestConversionDecidesTheRole(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	for _, options := range []membership.InviteOptions{{IsScoped: true}, {}, {}, {IsScoped: true}, {IsAdministrator: true}, {IsScoped: true}, {}} {
		options.Name = "laptop"
		laptop := newTestNode(t, "laptop")
		_, err := Enrol(t.Context(), vfs.Default, laptop.directory, server.invite(options), server.address)
		require.NoError(t, err)
		members, err := server.network.members.GetRoster()
		require.NoError(t, err)
		require.Equal(t, options.IsScoped, members.IsScoped("laptop"), "options=%+v", options)
	}
	pendingInvitation := server.invite(membership.InviteOptions{Name: "laptop", IsScoped: true})
	server.revoke("laptop")
	_, err := Enrol(t.Context(), vfs.Default, t.TempDir(), pendingInvitation, server.address)
	require.ErrorContains(t, err, "revoked")
}

func TestLinkSendsNothingBetweenARevocationAndItsEnforcement(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	laptop.start(Options{Peers: []string{server.address}})
	server.writeNote(8)
	waitForConvergence(server, laptop)
	server.network.withdrawalMutex.Lock() // watchCommits waits for it before it enforces a roster
	defer server.network.withdrawalMutex.Unlock()
	server.revoke("laptop")
	written := server.writeNote(8)
	waitUntil(t, "the link ends or delivers the commit", func() bool {
		server.network.step(func(time.Duration) { server.network.machine.NotifyCommit() })
		return len(laptop.listLinkedMembers()) == 0 || laptop.GetGraph().Covers(written)
	})
	laptop.stop()
	require.False(t, laptop.GetGraph().Covers(written))
}
