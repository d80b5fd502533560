package peer

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

// replaceSouth makes another node join under the name of the second server, which is not revoked.
func (c *photoCluster) replaceSouth() *testNode {
	north := c.servers[0]
	c.servers[1].stop()
	north.start(Options{AdvertisedAddress: "self"})
	north.network.WaitUntilReady(north.getContext())
	replacement := north.addMember("south")
	_, err := replacement.network.AcceptLoss()
	require.NoError(c.t, err)
	north.restartAsCommand()
	replacement.restartAsCommand()
	c.servers[1] = replacement
	return replacement
}

func TestConfirmationsEndWhenTheirServerJoinsAgain(t *testing.T) {
	t.Parallel()
	for _, hearsOfItFirst := range []bool{true, false} {
		c := newPhotoCluster(t)
		c.laptop.putPhoto(1, 1)
		c.syncLaptop(c.servers[1])
		require.True(t, c.hasNothingOnlyHere())
		replacement := c.replaceSouth()
		if hearsOfItFirst {
			c.laptop.Pull(c.servers[0].Node)
			c.laptop.network.WithdrawEndedConfirmations()
			require.NotEmpty(t, c.laptop.ListUnconfirmed())
			require.EqualValues(t, 1, c.laptop.GetValues().GetUnconfirmed().Count)
		}
		c.syncLaptop(replacement)
		require.True(t, replacement.hasPhoto(1))
		c.laptop.network.WithdrawEndedConfirmations()
		c.syncLaptop(replacement)
		require.True(t, c.laptop.network.withdrawConfirmations())
		require.True(t, c.hasNothingOnlyHere())
	}
}

func TestConfirmationsEndWhenALaptopBecomesScoped(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	server.writeNotes(3)
	laptop.syncWith(server)
	laptop.stop()
	server.start(Options{})
	require.Empty(t, server.ListUnconfirmed())
	_, err := Enrol(t.Context(), vfs.Default, t.TempDir(), server.invite(membership.InviteOptions{Name: "laptop", IsScoped: true}), server.address)
	require.NoError(t, err)
	server.network.WithdrawEndedConfirmations()
	require.Equal(t, server.GetGraph().SelectAll().CountCommits(), causal.CountCommits(server.ListUnconfirmed()))
}

func TestServerCountsTheValuesOfARevokedWriter(t *testing.T) {
	t.Parallel()
	c := newPhotoCluster(t)
	north, south := c.servers[0], c.servers[1]
	c.laptop.putPhoto(1, 1)
	c.syncLaptop(north)
	north.revoke("laptop")
	north.network.WithdrawEndedConfirmations()
	require.EqualValues(t, 1, north.GetValues().GetUnconfirmed().Count)
	north.sendBundle(south)
	south.sendBundle(north)
	require.True(t, south.hasPhoto(1))
	north.sendBundle(south) // south counts the value too, until this answer
	require.Zero(t, north.GetValues().GetUnconfirmed().Count+south.GetValues().GetUnconfirmed().Count)
}

func TestSupersededBundleConfirmsNoValue(t *testing.T) {
	t.Parallel()
	c := newPhotoCluster(t)
	north := c.servers[0]
	backup := north.CopyDisk()
	c.laptop.putPhoto(1, 1)
	c.carryBundle(c.laptop, north)
	earlier, _ := north.writeBundle("laptop")
	c.restore(north, backup)
	c.carryBundle(north, c.laptop)
	c.applyInAnyOrder(c.laptop, earlier)
	require.EqualValues(t, 1, c.laptop.GetValues().GetUnconfirmed().Count)
}

func TestCollectionKeepsCommitsWhoseConfirmationIsWithdrawnJustBefore(t *testing.T) {
	t.Parallel()
	var server *testNode
	server = createFounder(t, "server", func(options *store.Options) {
		options.BeforeCollection = func() { require.True(t, server.network.withdrawConfirmations()) }
	})
	laptop := server.addMember("laptop")
	written := server.writeNote(8)
	server.syncWith(laptop)
	server.network.withdrawalMutex.Lock() // watchCommits waits for it
	defer server.network.withdrawalMutex.Unlock()
	server.revoke("laptop")
	_, err := server.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	view := server.AcquireView()
	defer view.Release()
	require.False(t, view.IsPruned(written))
}

func TestLateBundleOfAReplacedServerConfirmsNothing(t *testing.T) {
	t.Parallel()
	c := newPhotoCluster(t)
	c.laptop.putPhoto(1, 1)
	c.carryBundle(c.laptop, c.servers[1])
	late, _ := c.servers[1].writeBundle("laptop")
	replacement := c.replaceSouth()
	c.laptop.Pull(c.servers[0].Node)
	c.laptop.applyBundle(late)
	require.NotEmpty(t, c.laptop.ListUnconfirmed())
	require.EqualValues(t, 1, c.laptop.GetValues().GetUnconfirmed().Count)
	replacement.start(Options{AdvertisedAddress: "self"})
	replacement.network.WaitUntilReady(replacement.getContext())
	replacement.restartAsCommand()
	for range 2 { // the first round can have the base of the predecessor
		c.carryBundle(c.laptop, replacement)
		c.carryBundle(replacement, c.laptop)
	}
	require.Empty(t, c.laptop.ListUnconfirmed(), "the bundles of the replacement count")
	require.Zero(t, c.laptop.GetValues().GetUnconfirmed().Count)
	c.requireSafe(nil)
}
