package peer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
)

func TestEnrolmentThroughFullDiskNamesCause(t *testing.T) {
	var fileSystem storetest.FillableDisk
	server, laptop := createFounder(t, "server", fileSystem.Configure), newTestNode(t, "laptop")
	invitation := server.invite(membership.InviteOptions{Name: "laptop"})
	fileSystem.IsFull.Store(true)
	err := laptop.join(invitation, server.address)
	require.ErrorContains(t, err, disk.ErrFull.Error())
	require.NotErrorIs(t, err, membership.ErrRefused)
	fileSystem.IsFull.Store(false)
	require.NoError(t, laptop.join(invitation, server.address))
}

func TestJoinCanBeRepeatedAfterACrashAtEachWriteOfItsEnrolment(t *testing.T) {
	var recorder historytest.CrashRecorder
	server := createFounder(t, "server", recorder.Configure)
	invitation := server.invite(membership.InviteOptions{Name: "laptop"})
	enrol := func() {
		_, err := Enrol(t.Context(), vfs.Default, t.TempDir(), invitation, server.address)
		require.NoError(t, err)
	}
	for _, disk := range recorder.Record(server.Node, enrol) {
		server.stop()
		server.Restore(disk)
		server.start(Options{})
		enrol()
	}
}

func TestMemberWithIncompleteDataEnrolsNobody(t *testing.T) {
	t.Parallel()
	founder, clinic, laptop := createFounder(t, "founder"), newTestNode(t, "clinic"), newTestNode(t, "laptop")
	_, err := Enrol(t.Context(), vfs.Default, clinic.directory, founder.invite(membership.InviteOptions{Name: "clinic"}), founder.address)
	require.NoError(t, err)
	clinic.start(Options{})
	invitation := founder.invite(membership.InviteOptions{Name: "laptop"})
	require.ErrorContains(t, laptop.join(invitation, clinic.address), "the first copy of clinic is incomplete")
	require.Empty(t, clinic.GetCoverage())

	clinic.syncWith(founder)
	clinic.stop()
	require.NoError(t, readiness.RecordLostCommits(clinic.Store, "it started from a backup"))
	clinic.start(Options{})
	require.ErrorContains(t, laptop.join(invitation, clinic.address), "has lost commits")
	clinic.syncWith(founder)
	require.NoError(t, laptop.join(invitation, clinic.address))
	requireConverged(clinic, laptop)
}

// loseAdmission enrols node through member, as a join does whose reply is lost.
func loseAdmission(node, member *testNode, invitation string) {
	err := os.WriteFile(filepath.Join(node.directory, membership.JoinSeedFileName), []byte("the secret of "+node.name), 0o600)
	require.NoError(node.t, err)
	copied := node.t.TempDir()
	require.NoError(node.t, os.CopyFS(copied, os.DirFS(node.directory)))
	_, err = Enrol(node.t.Context(), vfs.Default, copied, invitation, member.address)
	require.NoError(node.t, err)
}

func TestCutJoinKeepsItsKeyForAnyMember(t *testing.T) {
	t.Parallel()
	for _, hasHeardOfEnrolment := range []bool{false, true} {
		north, laptop := createFounder(t, "north"), newTestNode(t, "laptop")
		south, proxy, invitation := north.addMember("south"), startProxy(t, north.address), north.invite(membership.InviteOptions{Name: "laptop"})
		north.clockOffset.Store(int64(time.Hour))
		proxy.cutAfterBytes.Store(1)
		require.Error(t, laptop.join(invitation, proxy.address))
		require.FileExists(t, filepath.Join(laptop.directory, membership.JoinSeedFileName))
		if loseAdmission(laptop, north, invitation); hasHeardOfEnrolment {
			south.syncWith(north)
		}
		require.NoError(t, laptop.join(invitation, south.address))
		require.NoFileExists(t, filepath.Join(laptop.directory, membership.JoinSeedFileName))
		south.syncWith(north)
		laptop.syncWith(north)
		laptop.syncWith(south)
	}
}

func TestJoinThatFinishedThroughAnotherMemberCannotStartOver(t *testing.T) {
	t.Parallel()
	for name, finishJoin := range map[string]func(laptop, north, south *testNode, invitation string){
		"repeated join": func(laptop, _, south *testNode, invitation string) {
			require.NoError(t, laptop.join(invitation, south.address))
		},
		"commit": func(laptop, _, south *testNode, _ string) {
			laptop.start(Options{})
			laptop.syncWith(south)
			laptop.writeNote(8)
			laptop.syncWith(south)
		},
		"contact report": func(laptop, north, south *testNode, _ string) {
			laptop.start(Options{})
			laptop.syncWith(south)
			waitUntil(t, "the laptop has confirmed its copy to south", func() bool {
				members, err := south.network.ListMembers()
				return err == nil && members[0].CommitsBehind == 0
			})
			south.start(Options{Peers: []string{north.address}})
			waitUntil(t, "north has a report on the laptop", func() bool {
				north.network.mutex.Lock()
				defer north.network.mutex.Unlock()
				report := north.network.reports.newest[reportKey{"south", "laptop"}]
				return report != nil && report.CommitCount == uint64(laptop.GetGraph().SelectAll().CountCommits())
			})
		},
	} {
		north, laptop := createFounder(t, "north"), newTestNode(t, "laptop")
		south, invitation := north.addMember("south"), north.invite(membership.InviteOptions{Name: "laptop"})
		_, err := Enrol(t.Context(), vfs.Default, laptop.directory, invitation, north.address)
		require.NoError(t, err)
		south.syncWith(north)
		finishJoin(laptop, north, south, invitation)
		south.syncWith(north)
		require.ErrorContains(t, newTestNode(t, "laptop").join(invitation, north.address), "already used", name)
		laptop.syncWith(north)
	}
}

func TestCutReadmissionLeavesANodeReady(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	laptop := founder.addMember("laptop")
	founder.writeNote(8)
	_, err := Enrol(t.Context(), vfs.Default, laptop.directory, founder.invite(membership.InviteOptions{Name: "laptop"}), founder.address)
	require.NoError(t, err)
	laptop.start(Options{})
	waitUntil(t, "the laptop is ready", laptop.isReady)
}

func TestRestartReportsAConfirmationThatWasStoredWithoutItsReport(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	expectedCount := uint64(laptop.GetGraph().SelectAll().CountCommits())
	isReported := func() bool {
		server.network.mutex.Lock()
		defer server.network.mutex.Unlock()
		report := server.network.reports.newest[reportKey{"server", "laptop"}]
		return report != nil && report.CommitCount == expectedCount
	}
	waitUntil(t, "the server reports the first copy", isReported)
	server.stop()
	reports := server.network.reports.listAfter(0)
	reports[0].CommitCount = 0
	require.NoError(t, localstate.Save(server.Store, reportsKey, reports))
	server.start(Options{})
	waitUntil(t, "the restarted server reports the first copy", isReported)
}

func TestIdentityOfALaterJoinKeepsTheFirstCopyComplete(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	laptop.stop()
	server.writeNotes(1)
	replacement := server.addMember("laptop")
	replacement.stop()
	laptop.directory = replacement.directory
	laptop.start(Options{})
	require.True(t, laptop.network.hasFirstCopy())

	empty := newTestNode(t, "laptop")
	empty.directory = replacement.directory
	empty.start(Options{})
	require.False(t, empty.network.hasFirstCopy())
}
