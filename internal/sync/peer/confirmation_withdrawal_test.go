package peer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
)

// sendBundle writes a bundle for recipient, applies it there, and returns it.
func (n *testNode) sendBundle(recipient *testNode) []byte {
	n.t.Helper()
	file, _ := n.writeBundle(recipient.name)
	recipient.applyBundle(file)
	return file
}

func TestCommitThatItsOnlyHolderLostIsUnconfirmed(t *testing.T) {
	t.Parallel()
	for name, reportLoss := range map[string]func(office, site *testNode){
		"bundle": func(office, site *testNode) { office.sendBundle(site) },
		"cut link": func(office, site *testNode) {
			proxy := startProxy(t, site.address)
			proxy.cutAfterBytes.Store(50_000)
			require.Error(t, office.trySync(proxy.address))
		},
		"revocation": func(_, site *testNode) { site.revoke("office") },
	} {
		for _, hasOtherHolder := range []bool{false, true} {
			site := createFounder(t, "site")
			office, other := site.addMember("office"), site.addMember("other")
			office.syncWith(site)
			backup, written := office.CopyDisk(), site.writeNote(200_000)
			isUnconfirmed := func() bool {
				unconfirmed := site.ListUnconfirmed()
				return len(unconfirmed) > 0 && unconfirmed[0].Contains(written)
			}
			if office.syncWith(site); hasOtherHolder {
				other.syncWith(site)
			}
			require.False(t, isUnconfirmed())
			office.stop()
			office.Restore(backup)
			office.start(Options{})
			if reportLoss(office, site); !hasOtherHolder {
				waitUntil(t, name+" withdraws the confirmation", isUnconfirmed)
			}
			site.stop()
			site.Restart()
			require.Equal(t, !hasOtherHolder, isUnconfirmed(), name)
			site.start(Options{})
			other.syncWith(site)
			require.Equal(t, []causal.Range(nil), site.ListUnconfirmed(), name)
		}
	}
}

func TestOldBundleWithdrawsNoConfirmation(t *testing.T) {
	t.Parallel()
	office := createFounder(t, "office")
	site := office.addMember("site")
	old := office.sendBundle(site)
	site.writeNotes(1)
	site.sendBundle(office)
	office.sendBundle(site)
	site.applyBundle(old)
	require.Empty(t, site.ListUnconfirmed())
}

func TestCopyOfANodeConfirmsNothing(t *testing.T) {
	t.Parallel()
	for name, transfer := range map[string]func(laptop, copied *testNode){
		"link": func(laptop, copied *testNode) { copied.syncWith(laptop) },
		"bundle": func(laptop, copied *testNode) {
			file, _ := laptop.writeBundle("server")
			copied.applyBundle(file)
		},
	} {
		laptop, copied := createFounder(t, "server").addMember("laptop"), newTestNode(t, "laptop")
		laptop.stop()
		copied.directory = laptop.directory
		copied.Restore(laptop.CopyDisk())
		laptop.start(Options{})
		copied.start(Options{})
		laptop.writeNotes(3)
		transfer(laptop, copied)
		for _, node := range []*testNode{laptop, copied} {
			node.stop()
			require.EqualValues(t, 3, causal.CountCommits(node.ListUnconfirmed()), name)
		}
	}
}

func TestTemporaryStoreIsNoReplica(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	laptop.start(Options{Peers: []string{server.address}, IsTemporary: true})
	written := server.writeNote(8)
	laptop.syncWith(server)
	require.True(t, laptop.GetGraph().Covers(written))
	require.NotEmpty(t, server.ListUnconfirmed())
	require.EqualValues(t, 1, server.getMember("laptop").CommitsBehind)
	server.network.step(func(time.Duration) {
		for link := range server.network.connections {
			assert.Empty(t, link.ListHolders(written))
		}
	})
}

func TestBundleFromBeforeALinkWithdrawsNoConfirmation(t *testing.T) {
	t.Parallel()
	for _, shouldRestart := range []bool{false, true} {
		office := createFounder(t, "office")
		site := office.addMember("site")
		old, _ := office.writeBundle("site")
		site.writeNotes(3)
		site.syncWith(office)
		// The estimate of the clock skew is off by the delay of the greeting.
		site.network.step(func(time.Duration) {
			known := site.network.contacts["office"]
			known.clockSkew, known.isUnsaved = 0, true
			site.network.contacts["office"] = known
		})
		if shouldRestart {
			site.start(Options{})
		}
		site.applyBundle(old)
		require.Empty(t, site.ListUnconfirmed())
	}
}

func TestSupersededBundleConfirmsNothing(t *testing.T) {
	t.Parallel()
	site := createFounder(t, "site")
	office := site.addMember("office")
	backup := office.CopyDisk()
	site.writeNotes(1)
	site.sendBundle(office)
	earlier, _ := office.writeBundle("site")
	office.stop()
	office.Restore(backup)
	office.start(Options{})
	office.sendBundle(site)
	site.applyBundle(earlier)
	require.Len(t, site.ListUnconfirmed(), 1)
	site.sendBundle(office)
	requireConverged(site, office)
}

func TestAnswerConfirmsAlthoughItsWritersClockWentBack(t *testing.T) {
	t.Parallel()
	site := createFounder(t, "site")
	office := site.addMember("office")
	site.syncWith(office)
	office.sendBundle(site)
	office.clockOffset.Store(int64(-8760 * time.Hour))
	for range 2 {
		site.writeNotes(1)
		site.sendBundle(office)
		office.sendBundle(site)
		require.Empty(t, site.ListUnconfirmed())
	}
}

func TestOnlyCopyOfARevokedMembersCommitIsUnconfirmed(t *testing.T) {
	t.Parallel()
	office := createFounder(t, "office")
	server, laptop := office.addMember("server"), office.addMember("laptop")
	written := laptop.writeNote(1)
	laptop.syncWith(server)
	office.revoke("laptop")
	office.sendBundle(server)
	waitUntil(t, "the commit is unconfirmed", func() bool {
		return slices.ContainsFunc(server.ListUnconfirmed(), func(commits causal.Range) bool { return commits.Contains(written) })
	})
	server.syncWith(office)
	require.Empty(t, server.ListUnconfirmed())
}

func TestConfirmationsEndWhenTheirServerIsReplacedUnderItsName(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		c := newPhotoCluster(t)
		north, south := c.servers[0], c.servers[1]
		ofSouth := south.Write(func(writer *storetest.Writer) { writer.Insert("photos", 2, nil) })
		c.laptop.putPhoto(1, 1)
		c.syncLaptop(south)
		require.True(t, c.hasNothingOnlyHere())
		c.destroySouth()
		north.start(Options{AdvertisedAddress: "self"})
		north.network.WaitUntilReady(north.getContext())
		replacement := north.addStoppedServer("south")
		north.restartAsCommand()
		replacement.Pull(north.Node)
		replacement.restartAsCommand()
		if c.servers = append(c.servers, replacement); isRestarted {
			c.laptop.stop()
			c.laptop.Pull(north.Node)
			c.laptop.restartAsCommand()
		} else {
			c.laptop.Pull(north.Node)
		}
		waitUntil(t, "the photo and the commits of both nodes are only here", func() bool {
			unconfirmed := c.laptop.ListUnconfirmed()
			return c.laptop.GetValues().GetUnconfirmed().Count == 1 && len(unconfirmed) > 1 &&
				slices.ContainsFunc(unconfirmed, func(commits causal.Range) bool { return commits.Contains(ofSouth) })
		})
		c.syncLaptop(replacement)
		c.laptop.restartAsCommand()
		require.True(t, c.laptop.network.withdrawConfirmations())
		require.True(t, c.hasNothingOnlyHere(), "the replacement's confirmations count")
		c.requireSafe(nil)
	}
}
