package peer

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaptopsOfADeadServerShareOneLink(t *testing.T) {
	t.Parallel()
	clinic := createFounder(t, "clinic")
	district := clinic.addMember("district")
	district.start(Options{AdvertisedAddress: "self"})
	waitUntil(t, "ready", district.isReady)
	district.syncWith(clinic)
	laptops := []*testNode{clinic.addMember("laptop-1"), clinic.addMember("laptop-2"), clinic.addMember("laptop-3")}
	proxy := startProxy(t, clinic.address)
	proxy.cutConnectionCount.Store(math.MaxInt64)
	for _, laptop := range laptops {
		laptop.stop()
	}
	// A laptop with a lower name does not take over the link.
	for _, laptop := range slices.Backward(laptops) {
		laptop.isReachable = true
		laptop.start(Options{Peers: []string{proxy.address}})
		district.writeNotes(1)
		waitForConvergence(district, laptop)
		waitUntil(t, "the first laptop's link", func() bool { return slices.Equal(district.listLinkedMembers(), []string{"clinic", "laptop-3"}) })
	}
	for len(laptops) > 1 {
		var index int
		waitUntil(t, "one link to the district", func() bool {
			linked := district.listLinkedMembers()
			index = slices.IndexFunc(laptops, func(laptop *testNode) bool { return slices.Equal(linked, []string{"clinic", laptop.name}) })
			return index >= 0
		})
		district.writeNote(100_000)
		laptops[(index+1)%len(laptops)].writeNotes(1)
		waitForConvergence(append([]*testNode{district}, laptops...)...)
		laptops[index].stop()
		laptops = slices.Delete(laptops, index, index+1)
	}
	proxy.cutConnectionCount.Store(0)
	waitUntil(t, "the return to the clinic", func() bool { return slices.Equal(laptops[0].listLinkedMembers(), []string{"clinic"}) })
}

func TestAttemptThatLostItsPacketsIsNotAwaited(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop, proxy := server.addMember("laptop"), startProxy(t, server.address)
	proxy.silentConnectionCount.Store(2)
	laptop.writeNotes(1)
	laptop.start(Options{Peers: []string{proxy.address}})
	waitForConvergence(server, laptop)
	require.NotContains(t, laptop.log.String(), "sync link is down")
}
