package peer

import (
	"net"
	"testing"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// serveBackup starts a node with the identity of original and the commits of source, as a backup of that time has them.
func serveBackup(original, source *testNode, options Options) *testNode {
	original.t.Helper()
	original.stop()
	restored := newTestNode(original.t, original.name)
	restored.directory = original.directory
	restored.Pull(source.Node)
	require.NoError(original.t, readiness.RecordRestore(restored.Store, "it started from a backup"))
	restored.start(options)
	return restored
}

// addStoppedServer adds a member whose address n knows.
func (n *testNode) addStoppedServer(name string) *testNode {
	server := n.addMember(name)
	server.start(Options{AdvertisedAddress: "self"})
	server.network.WaitUntilReady(server.getContext())
	server.syncWith(n)
	server.stop()
	return server
}

func (n *testNode) waitUntilLossEnds() {
	n.t.Helper()
	waitUntil(n.t, "the loss ends", func() bool { return n.network.GetLoss() == nil })
}

func TestBackupWaitsForAWitness(t *testing.T) {
	t.Parallel()
	for transport, exchange := range map[string]func(restored, peer *testNode){
		"link":   func(restored, peer *testNode) { restored.syncWith(peer) },
		"bundle": func(restored, peer *testNode) { restored.sendBundle(peer); peer.sendBundle(restored) },
	} {
		t.Run("peers with parts of the later commits, by "+transport, func(t *testing.T) {
			clinic := createFounder(t, "clinic")
			holder, absent, stale := clinic.addMember("holder"), clinic.addMember("absent"), clinic.addMember("stale")
			lost := clinic.writeNote(1)
			holder.syncWith(clinic)
			later := clinic.writeNote(2)
			absent.syncWith(clinic)
			restored := serveBackup(clinic, stale, Options{})
			exchange(restored, stale)
			require.NotNil(t, restored.network.GetLoss())
			exchange(restored, holder)
			require.NotNil(t, restored.network.GetLoss())
			exchange(restored, absent)
			restored.waitUntilLossEnds()
			require.True(t, restored.GetGraph().Covers(lost) && restored.GetGraph().Covers(later))
		})
		t.Run("all members, across a restart, by "+transport, func(t *testing.T) {
			clinic := createFounder(t, "clinic")
			first, second := clinic.addMember("first"), clinic.addMember("second")
			restored := serveBackup(clinic, second, Options{})
			exchange(restored, first)
			require.NotNil(t, restored.network.GetLoss())
			restored.start(Options{})
			exchange(restored, second)
			restored.waitUntilLossEnds()
		})
	}
}

func TestBackupAsksEveryServerInReach(t *testing.T) {
	t.Parallel()
	clinic := createFounder(t, "clinic")
	names, servers := []string{"east", "north", "south", "west"}, map[string]*testNode{}
	for _, name := range names {
		servers[name] = clinic.addStoppedServer(name)
	}
	stale := clinic.addMember("stale")
	stale.stop()
	// The restored node would otherwise dial no server while its configured peer works.
	holder, early := servers["west"], clinic.writeNote(1)
	holder.Pull(clinic.Node)
	restored := serveBackup(clinic, stale, Options{})
	restored.stop()
	stale.Pull(clinic.Node)
	late := clinic.writeNote(2)
	holder.Pull(clinic.Node)
	holder.start(Options{AdvertisedAddress: "self"})
	restored.start(Options{Peers: []string{stale.address}})
	stale.start(Options{Peers: []string{restored.address}})
	restored.waitUntilLossEnds()
	require.True(t, restored.GetGraph().Covers(early) && restored.GetGraph().Covers(late))
}

func TestEmptiedServerWaitsForAServerThatHasLostNothing(t *testing.T) {
	t.Parallel()
	clinic, advertised := createFounder(t, "clinic"), Options{AdvertisedAddress: "self"}
	clinic.start(advertised)
	clinic.network.WaitUntilReady(clinic.getContext())
	holder, restored, stale := clinic.addStoppedServer("holder"), clinic.addStoppedServer("restored"), clinic.addMember("stale")
	stale.stop()
	lost := clinic.writeNote(1)
	holder.Pull(clinic.Node)
	clinic.stop()
	stale.start(Options{})
	emptied := newTestNode(t, "clinic")
	emptied.directory, emptied.address = clinic.directory, clinic.address
	emptied.start(advertised)
	require.NoError(t, readiness.RecordRestore(restored.Store, "it started from a backup"))
	restored.start(advertised)

	emptied.syncWith(stale)
	emptied.syncWith(restored)
	require.NotNil(t, emptied.network.GetLoss())
	require.NotNil(t, restored.network.GetLoss())
	holder.start(advertised)
	emptied.waitUntilLossEnds()
	restored.waitUntilLossEnds()
	require.True(t, emptied.GetGraph().Covers(lost))
}

func TestEndOfALossIsDurableOnceTheNodeIsReady(t *testing.T) {
	t.Parallel()
	clinic := createFounder(t, "clinic")
	clinic.stop()
	require.NoError(t, readiness.RecordRestore(clinic.Store, "it started from a backup"))
	clinic.start(Options{})
	clinic.network.WaitUntilReady(clinic.getContext())
	clinic.stop() // so that no background save follows
	clinic.network.readiness.Store(&readiness.State{HasAskedPeers: true})
	require.NoError(t, clinic.network.CheckReady(readiness.StoreCondition{}))
	clinic.CutPower()
	clinic.start(Options{})
	require.Nil(t, clinic.network.GetLoss())
}

func TestBackupDialsAgainAServerThatWasOutOfReach(t *testing.T) {
	t.Parallel()
	clinic := createFounder(t, "clinic")
	hub, witness := clinic.addStoppedServer("hub"), clinic.addMember("witness")
	witness.stop()
	restored := serveBackup(clinic, witness, Options{})
	restored.stop()
	clinic.writeNote(1)
	witness.Pull(clinic.Node)
	late := clinic.writeNote(2)
	hub.Pull(clinic.Node)
	restored.start(Options{})
	require.NoError(t, restored.network.waitUntil(restored.getContext(), func() bool {
		return restored.network.dialers[hub.address] != nil && restored.network.dialers[hub.address].startupAttempts.isResolved
	}))
	witness.startWithoutListener()
	hub.start(Options{AdvertisedAddress: "self"})
	restored.sendBundle(witness)
	witness.sendBundle(restored)
	restored.waitUntilLossEnds()
	require.True(t, restored.GetGraph().Covers(late))
}

// startWithoutListener runs the network as a command does, so that it dials nobody.
func (n *testNode) startWithoutListener() {
	n.t.Helper()
	n.stop()
	identity, err := membership.LoadIdentity(vfs.Default, n.directory)
	require.NoError(n.t, err)
	n.network, err = Start(Options{Store: n.Store, Identity: identity})
	require.NoError(n.t, err)
}

func TestAsOfRefusesEarlierTimesOnceAPeerReportsALoss(t *testing.T) {
	t.Parallel()
	server, laptop, lost := restoreOldDisk(t)
	beforeRestore := laptop.GetOptions().Now()
	laptop.start(Options{})
	laptop.syncWith(server)
	laptop.waitUntilLossEnds()
	laptop.stop()
	laptop.CutPower()
	view := laptop.AcquireView()
	defer view.Release()
	_, err := view.NewArrivalReader().FindStateAtTime(beforeRestore)
	require.ErrorContains(t, err, "has lost writes")
	_, err = view.NewArrivalReader().FindStateAtTime(laptop.GetOptions().Now())
	require.NoError(t, err)
	_, err = view.NewArrivalReader().FindStateOfCommit(lost)
	require.NoError(t, err)
}

func TestBackupWithASlowClockTakesNoEarlierBundleForALaterOne(t *testing.T) {
	t.Parallel()
	clinic := createFounder(t, "clinic")
	hub, stale := clinic.addStoppedServer("hub"), clinic.addMember("stale")
	stale.stop()
	hub.Pull(clinic.Node)
	hub.startWithoutListener()
	clinic.sendBundle(hub)
	earlier, _ := hub.writeBundle("clinic")
	lost := clinic.writeNote(1)
	hub.Pull(clinic.Node)
	clinic.stop()
	restored := newTestNode(t, "clinic")
	restored.directory = clinic.directory
	restored.Pull(stale.Node)
	restored.clockOffset.Store(int64(-time.Hour))
	require.NoError(t, readiness.RecordRestore(restored.Store, "it started from a backup"))
	restored.startWithoutListener()
	for range 2 { // the second time, the clock has passed that of the bundle which the hub had read
		restored.applyBundle(earlier)
		require.NotNil(t, restored.network.GetLoss())
		restored.clockOffset.Store(0)
	}
	restored.sendBundle(hub)
	hub.sendBundle(restored)
	require.Nil(t, restored.network.GetLoss())
	require.True(t, restored.GetGraph().Covers(lost))
}

func TestBundleOfARestoredPeerWithASlowClockWithdrawsItsConfirmations(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	backup := server.CopyDisk()
	laptop.writeNote(1)
	laptop.sendBundle(server)
	earlier := server.sendBundle(laptop)
	require.Empty(t, laptop.ListUnconfirmed())
	server.stop()
	server.Restore(backup)
	server.clockOffset.Store(int64(-time.Hour))
	server.startWithoutListener()
	server.writeNote(2)
	server.sendBundle(laptop)
	require.NotEmpty(t, laptop.ListUnconfirmed())
	laptop.applyBundle(earlier)
	require.NotEmpty(t, laptop.ListUnconfirmed())
	laptop.sendBundle(server)
	server.sendBundle(laptop)
	require.Empty(t, laptop.ListUnconfirmed())
	requireConverged(server, laptop)
}

func TestStartAfterACommandHasEndedTheWaitAsksEveryServer(t *testing.T) {
	t.Parallel()
	clinic := createFounder(t, "clinic")
	holder, witness, stale := clinic.addStoppedServer("holder"), clinic.addStoppedServer("witness"), clinic.addMember("stale")
	stale.stop()
	restored := serveBackup(clinic, stale, Options{})
	restored.startWithoutListener()
	witness.Pull(clinic.Node)
	lost := clinic.writeNote(1)
	holder.Pull(clinic.Node)
	witness.startWithoutListener()
	restored.sendBundle(witness)
	witness.sendBundle(restored)
	require.Nil(t, restored.network.GetLoss())

	// While its configured peer works, a node without an advertised address dials no server.
	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer unresponsive.Close()
	restored.start(Options{Peers: []string{unresponsive.Addr().String()}})
	restored.network.step(func(time.Duration) {
		require.Contains(t, restored.network.dialers, holder.address)
		require.Contains(t, restored.network.dialers, witness.address)
	})
	holder.start(Options{AdvertisedAddress: "self"})
	waitUntil(t, "the commit returns", func() bool { return restored.GetGraph().Covers(lost) })
}

func TestAcceptedLossIsNotRenewedAfterARestart(t *testing.T) {
	t.Parallel()
	_, laptop, lost := restoreOldDisk(t)
	require.NoError(t, readiness.RecordLostCommits(laptop.Store, "its files were damaged", lost))
	laptop.startWithoutListener()
	_, err := laptop.network.AcceptLoss()
	require.NoError(t, err)
	laptop.startWithoutListener()
	require.Equal(t, []causal.Dot{lost}, laptop.network.GetReadiness().AcceptedCommits)
}
