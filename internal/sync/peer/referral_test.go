package peer

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// createScanServer returns a server with a lazy column.
func createScanServer(t *testing.T) *testNode {
	server := createFounder(t, "server")
	server.ChangeSchema("CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)")
	_, err := history.SetPolicy(t.Context(), server.Store, history.ColumnPolicy{Database: "main", Table: "scans", Column: "image", Policy: "lazy"}, history.CommitOptions{})
	require.NoError(t, err)
	server.start(Options{AdvertisedAddress: "self"})
	waitUntil(t, "ready", server.isReady)
	return server
}

// startReferredSite returns a server, and two laptops whose configured peer is down. referred syncs only through relay.
func startReferredSite(t *testing.T) (server, relay, referred *testNode) {
	server = createScanServer(t)
	relay, referred = server.addMember("laptop-1"), server.addMember("laptop-2")
	proxy := startProxy(t, server.address)
	proxy.cutConnectionCount.Store(math.MaxInt64)
	for _, laptop := range []*testNode{relay, referred} {
		laptop.isReachable = true
		laptop.start(Options{Peers: []string{proxy.address}})
		server.writeNotes(1)
		waitForConvergence(server, laptop)
	}
	waitUntil(t, "the referral", func() bool { return slices.Equal(referred.listLinkedMembers(), []string{relay.name}) })
	return server, relay, referred
}

func TestLinkOfAReferralAnswersStartupAndLossChecks(t *testing.T) {
	t.Parallel()
	_, relay, referred := startReferredSite(t)
	waitUntil(t, "the resolved attempts", func() (isResolved bool) {
		referred.network.step(func(time.Duration) {
			d := referred.network.dialers[relay.address]
			isResolved = d != nil && d.startupAttempts.isResolved && d.lossAttempts.isResolved
		})
		return isResolved
	})
	waitUntil(t, "ready", referred.isReady)
}

func TestLaptopLeavesARelayThatHasFallenBackAgain(t *testing.T) {
	t.Parallel()
	server, relay, referred := startReferredSite(t)
	relay.network.fallbackMillis.Add(time.Hour.Milliseconds())
	waitUntil(t, "the link to the server", func() bool { return slices.Contains(referred.listLinkedMembers(), server.name) })
}

func TestReferredLaptopUploadsLazyValues(t *testing.T) {
	t.Parallel()
	server, _, referred := startReferredSite(t)
	referred.Write(func(writer *storetest.Writer) { writer.Insert("scans", 1, bytes.Repeat([]byte{1}, 50_000)) })
	waitUntil(t, "the value on the server", func() bool {
		keys, err := server.GetValues().List()
		return err == nil && len(keys) == 1 && referred.GetValues().GetUnconfirmed().Count == 0
	})
}

func TestReferredLaptopFetchesLazyValues(t *testing.T) {
	t.Parallel()
	server, _, referred := startReferredSite(t)
	server.Write(func(writer *storetest.Writer) { writer.Insert("scans", 1, bytes.Repeat([]byte{1}, 50_000)) })
	waitForConvergence(server, referred)
	view := referred.AcquireView()
	defer view.Release()
	var values []store.LazyValue
	require.NoError(t, view.ScanLazyValues(t.Context(), func(lazy store.LazyValue) {
		lazy.RowKey = slices.Clone(lazy.RowKey)
		values = append(values, lazy)
	}))
	require.NotEmpty(t, values)
	require.NoError(t, referred.network.fetchValue(referred.getContext(), values[0]))
	require.True(t, referred.GetValues().Has(values[0].GetKey()))
}
