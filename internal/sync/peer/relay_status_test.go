package peer

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/membership"
)

// addServer joins and starts a node that advertises its address, which n then knows.
func (n *testNode) addServer(name string) *testNode {
	server := n.addMember(name)
	server.start(Options{AdvertisedAddress: "self"})
	waitUntil(n.t, name+" is ready", server.isReady)
	server.syncWith(n)
	return server
}

func TestLaptopFallsBackWhileItsServerPassesOnNothing(t *testing.T) {
	t.Parallel()
	for _, isRevoked := range []bool{false, true} {
		var fileSystem storetest.FillableDisk
		founder, clinic := createFounder(t, "founder"), newTestNode(t, "clinic", fileSystem.Configure)
		district := founder.addServer("district")
		require.NoError(t, clinic.join(founder.invite(membership.InviteOptions{Name: "clinic"}), founder.address))
		laptop := founder.addMember("laptop")
		clinic.start(Options{Peers: []string{district.address}})
		laptop.start(Options{Peers: []string{clinic.address}})
		waitForConvergence(district, clinic, laptop)
		if fileSystem.IsFull.Store(!isRevoked); isRevoked {
			clinic.stop()
			founder.revoke("clinic")
			founder.syncWith(district)
			laptop.stop()
			clinic.start(Options{Peers: []string{district.address}})
			laptop.start(Options{Peers: []string{clinic.address}})
		}
		waitUntil(t, "a link to the district", func() bool { return slices.Contains(laptop.listLinkedMembers(), "district") })
		district.writeNotes(1)
		waitForConvergence(district, laptop)
		if fileSystem.IsFull.Store(false); !isRevoked {
			waitUntil(t, "the return to the clinic", func() bool { return slices.Equal(laptop.listLinkedMembers(), []string{"clinic"}) })
		}
	}
}

func TestLaptopWithoutASubstituteReportsItsServersFault(t *testing.T) {
	t.Parallel()
	var fileSystem storetest.FillableDisk
	clinic := createFounder(t, "clinic", fileSystem.Configure)
	laptop := clinic.addMember("laptop")
	laptop.start(Options{Peers: []string{clinic.address}})
	for _, isFull := range []bool{true, false} {
		fileSystem.IsFull.Store(isFull)
		waitUntil(t, "the problem changes", func() bool { return (laptop.network.GetSyncStatus().Problem != nil) == isFull })
	}
}

func TestReferredLaptopLeavesOneThatHasNoServer(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	district, proxy := founder.addServer("district"), startProxy(t, founder.address)
	first, second := founder.addMember("first"), founder.addMember("second")
	proxy.cutConnectionCount.Store(math.MaxInt64)
	for _, laptop := range []*testNode{first, second} {
		laptop.isReachable = true
		laptop.start(Options{Peers: []string{proxy.address}})
		district.writeNotes(1)
		waitForConvergence(district, laptop)
	}
	waitUntil(t, "the referral", func() bool { return slices.Equal(second.listLinkedMembers(), []string{"first"}) })
	founder.revoke("first")
	founder.syncWith(district)
	waitUntil(t, "the end of the first laptop's link", func() bool { return !slices.Contains(district.listLinkedMembers(), "first") })
	district.writeNotes(1)
	waitForConvergence(district, second)
}
