package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBundlesDoNotProlongAReportedLink(t *testing.T) {
	t.Parallel()
	for name, exchange := range map[string]func(clinic, office *testNode){
		"bundle":        func(clinic, office *testNode) { clinic.sendBundle(office) },
		"one-shot sync": func(clinic, office *testNode) { office.syncWith(clinic) },
	} {
		clinic := createFounder(t, "clinic")
		office, laptop := clinic.addMember("office"), clinic.addMember("laptop")
		office.start(Options{Peers: []string{clinic.address}})
		laptop.start(Options{Peers: []string{clinic.address}})
		waitForConvergence(clinic, office, laptop)
		waitUntil(t, "the report of the open link", func() bool {
			first, second := office.getMember("laptop"), office.getMember("laptop")
			return second.LastContact.After(first.LastContact) && second.CommitsBehind == 0
		})
		office.start(Options{})
		laptop.stop()
		stoppedAt := time.Now()
		office.clockOffset.Store(int64(time.Hour))
		clinic.writeNotes(20)
		exchange(clinic, office)
		require.False(t, office.getMember("laptop").LastContact.After(stoppedAt), name)
		require.EqualValues(t, 20, office.getMember("laptop").CommitsBehind, name)
	}
}

func TestContactOfAClockThatWasAheadIsCorrected(t *testing.T) {
	t.Parallel()
	office := createFounder(t, "office")
	laptop := office.addMember("laptop")
	office.clockOffset.Store(int64(8760 * time.Hour))
	laptop.syncWith(office)
	office.stop()
	office.clockOffset.Store(0)
	office.start(Options{})
	require.WithinDuration(t, time.Now(), office.getMember("laptop").LastContact, testTimeout)
}

func TestServerWhoseContactsAreLaptopsIsListedAsCurrent(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	server := founder.addServer("server")
	first, second := founder.addMember("first"), founder.addMember("second")
	founder.stop()
	first.start(Options{Peers: []string{server.address}})
	second.start(Options{Peers: []string{first.address}})
	server.writeNotes(20)
	waitForConvergence(server, first, second)
	waitUntil(t, "the server's contact", func() bool {
		listed := second.getMember("server")
		return listed.LastContactWith == "first" && listed.CommitsBehind == 0
	})
}

func TestRestoredServerPublishesItsAddressAgain(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	server := founder.addServer("server")
	backup := server.CopyDisk()
	server.start(Options{AdvertisedAddress: founder.address})
	waitUntil(t, "ready", server.isReady)
	server.syncWith(founder)
	server.stop()
	server.Restore(backup)
	server.start(Options{AdvertisedAddress: "self"})
	waitUntil(t, "ready", server.isReady)
	server.syncWith(founder)
	waitUntil(t, "the current address", func() bool { return server.getMember("server").Address == server.address })
}
