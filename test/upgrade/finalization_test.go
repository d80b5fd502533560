package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/peer"
	"meshdb/test/harness"
)

func (m member) waitForOutdatedMembers(expectedNames ...string) {
	m.t.Helper()
	require.NoError(m.t, cluster.WaitUntil(m.ctx, func() error {
		var names []string
		for _, outdated := range runJSON[api.UpgradeStatus](m, "upgrade", "status").OutdatedMembers {
			names = append(names, outdated.Name)
		}
		if fmt.Sprint(names) != fmt.Sprint(expectedNames) {
			return fmt.Errorf("%s lists the outdated members %v, expected %v", m.Name, names, expectedNames)
		}
		return nil
	}))
}

// waitForSyncStatus returns the first status of the running member that isExpected accepts.
func (m member) waitForSyncStatus(isExpected func(peer.SyncStatus) bool) (status peer.SyncStatus) {
	m.t.Helper()
	require.NoError(m.t, cluster.WaitUntil(m.ctx, func() error {
		if status = m.getStatus().Sync; !isExpected(status) {
			return fmt.Errorf("%s has the state %s and the problem %v", m.Name, status.State, status.Problem)
		}
		return nil
	}))
	return status
}

func isComplete(status peer.SyncStatus) bool {
	return status.State == peer.StateComplete && status.Problem == nil
}
func hasProblem(status peer.SyncStatus) bool { return status.Problem != nil }

func TestFinalizationWaitsForServersOnly(t *testing.T) {
	f := newFleet(t)
	first := f.createFounder("first", f.oldBinary)
	second, third := first.enrolMember("second", f.oldBinary).startServer(), first.enrolMember("third", f.oldBinary).startServer()
	laptop, island := first.enrolMember("laptop", f.oldBinary, "--scope", "east"), first.enrolMember("island", f.oldBinary)
	f.waitUntilConverged(first, second, third)
	first.upgradeBinary()
	first.waitForOutdatedMembers("island", "laptop", "second", "third")
	laptop.runSQL("UPDATE drugs SET name = 'edited'")
	laptop.syncWith(first)
	require.Contains(t, first.runCommand("upgrade", "status"), "The shared table main.drugs has updates by laptop")
	first.requireFailure("second, third; upgrade", "upgrade", "finalize")

	// The release of a laptop is reported by a server of either release, and by a bundle.
	laptop.upgradeBinary()
	laptop.syncWith(third)
	island.upgradeBinary()
	island.sendBundle(first)
	second.upgradeBinary()
	first.waitForOutdatedMembers("third")
	second.requireFailure("administrator", "upgrade", "finalize", "--force")

	away := first.enrolMember("away", f.oldBinary)
	third.upgradeBinary()
	first.waitForOutdatedMembers(away.Name)
	require.NotZero(t, runJSON[api.Finalization](first, "upgrade", "finalize").Commit)
	require.Zero(t, runJSON[api.Finalization](first, "upgrade", "finalize").Commit)
	f.waitUntilConverged(first, second, third)
	laptop.syncWith(second)
	first.sendBundle(island)
	for _, checked := range []member{first, second, third, laptop, island} {
		require.EqualValues(t, commit.LatestClusterVersion, checked.getStatus().ClusterVersion, checked.Name)
		checked.requireDigestOf(first)
	}
	first.waitForOutdatedMembers(away.Name)
	first.waitForSyncStatus(isComplete)
}

// runAfterFinalization is runOnMixedPairs for an old laptop whose server has finalized the upgrade, with the result of writeConcurrently.
func runAfterFinalization(t *testing.T, test func(t *testing.T, server, laptop member, laptopPhoto string)) {
	t.Parallel()
	for _, inviteFlags := range [][]string{nil, {"--scope", "east"}} {
		t.Run(fmt.Sprint("scoped=", inviteFlags != nil), func(t *testing.T) {
			f := newFleet(t)
			server := f.createFounder("server", f.oldBinary)
			laptop := server.enrolMember("laptop", f.oldBinary, inviteFlags...)
			server.upgradeBinary()
			server.runCommand("upgrade", "finalize")
			_, laptopPhoto := writeConcurrently(server, laptop)
			commitSet := laptop.getStatus().CommitSet
			test(t, server, laptop, laptopPhoto)
			require.Equal(t, commitSet, laptop.getStatus().CommitSet, "the laptop has received nothing")

			laptop.upgradeBinary()
			laptop.syncWith(server)
			requireConcurrentWrites(server, laptop)
			server.waitForOutdatedMembers()
		})
	}
}

func TestOldLaptopUploadsInOneSyncAfterFinalization(t *testing.T) {
	runAfterFinalization(t, func(t *testing.T, server, laptop member, laptopPhoto string) {
		laptop.requireFailure("server has all the commits of laptop, but the cluster is at version 6, so laptop receives no commits; upgrade meshdb on laptop", "sync", server.SyncAddress)
		server.requirePhoto(200, laptopPhoto)
		require.Zero(t, laptop.getStatus().UnconfirmedCommitCount)
		require.Nil(t, server.getStatus().Sync.Problem)
		laptop.requireFailure("upgrade meshdb on laptop", "sync", server.SyncAddress)
	})
}

func TestOldLaptopUploadsContinuouslyAfterFinalization(t *testing.T) {
	runAfterFinalization(t, func(t *testing.T, server, laptop member, laptopPhoto string) {
		current := server.enrolMember("current", newBinary).startLaptop(server)
		status := laptop.startLaptop(server).waitForSyncStatus(hasProblem)
		require.Contains(t, status.Problem.Message, "upgrade meshdb on laptop")
		current.waitForRows("1", "SELECT COUNT(*) FROM visits WHERE id = 200")
		current.requirePhoto(200, laptopPhoto)
		if laptop.getStatus().Scope != nil {
			laptop.requireFailure("upgrade meshdb on laptop", "sql", "CALL mesh_fetch_row('patients', 'id', 4)")
		}
		require.Positive(t, runJSON[api.UpgradeStatus](server, "upgrade", "status").OutdatedMembers[0].CommitsBehind)
		server.waitForSyncStatus(isComplete)
		require.NotEqual(t, peer.StateComplete, laptop.getStatus().Sync.State)
	})
}

func TestOldLaptopUploadsByBundleAfterFinalization(t *testing.T) {
	runAfterFinalization(t, func(t *testing.T, server, laptop member, laptopPhoto string) {
		laptop.sendBundle(server)
		server.requirePhoto(200, laptopPhoto)
		path := filepath.Join(t.TempDir(), "bundle")
		server.runCommand("bundle", "write", laptop.Name, path)
		laptop.requireFailure("upgrade meshdb", "bundle", "apply", path)
	})
}

func TestOldReleaseCannotJoinAFinalizedCluster(t *testing.T) {
	f := newFleet(t)
	server, laptop := f.createFounder("server", newBinary), f.addMember("laptop", f.oldBinary)
	invitation, err := server.CreateInvitation(f.ctx, laptop.Name)
	require.NoError(t, err)
	require.ErrorContains(t, laptop.Join(f.ctx, invitation, server.SyncAddress), "upgrade meshdb on laptop")
	laptop.upgradeBinary()
	require.NoError(t, laptop.Join(f.ctx, invitation, server.SyncAddress))
}

func TestForcedFinalizationIsIncompleteUntilTheLastServerIsUpgraded(t *testing.T) {
	f := newFleet(t)
	first := f.createFounder("first", f.oldBinary)
	second, old := first.enrolMember("second", newBinary).startServer(), first.enrolMember("old", f.oldBinary).startServer()
	first.upgradeBinary()
	f.waitUntilConverged(first, second, old)
	commitCount := old.getStatus().CommitCount
	first.runCommand("upgrade", "finalize", "--force")
	first.runSQL("UPDATE patients SET note = 'first' WHERE id = 1")
	photo := old.insertPhoto(100)
	for _, upgraded := range []member{first, second} {
		upgraded.waitForRows("1", "SELECT COUNT(*) FROM visits WHERE id = 100")
		upgraded.requirePhoto(100, photo)
		status := upgraded.waitForSyncStatus(func(status peer.SyncStatus) bool { return hasProblem(status) && status.State == peer.StateInterrupted })
		require.Equal(t, []string{peer.ProblemUpgradePeer, old.Name}, []string{status.Problem.Code, status.Problem.Member})
	}
	first.requireFailure("upgrade meshdb on old", "sync", old.SyncAddress)
	require.Contains(t, old.waitForSyncStatus(hasProblem).Problem.Message, "upgrade meshdb on old")
	require.Equal(t, commitCount+1, old.getStatus().CommitCount)

	old.upgradeBinary()
	f.waitUntilConverged(first, second, old)
	for _, server := range []member{first, second, old} {
		server.waitForSyncStatus(isComplete)
		server.requireDigestOf(first)
	}
}

func TestServerOfAnEarlierReleaseMakesSyncIncomplete(t *testing.T) {
	f := newFleet(t)
	earlierBinary := harness.BuildRelease(t, commit.OldestClusterVersion-1)
	first := f.addMember("first", earlierBinary)
	require.NoError(t, first.Init(f.ctx))
	second := first.startServer().enrolMember("second", earlierBinary).startServer()
	earlier := first.enrolMember("earlier", earlierBinary).startServer()
	f.waitUntilConverged(first, second, earlier)
	first.upgradeBinary()
	second.upgradeBinary()
	first.runSQL("CREATE TABLE notes (id INT PRIMARY KEY)")
	f.waitUntilConverged(first, second)
	for _, upgraded := range []member{first, second} {
		upgraded.waitForSyncStatus(func(status peer.SyncStatus) bool {
			return hasProblem(status) && status.Problem.Code == peer.ProblemUpgradePeer && status.Problem.Member == earlier.Name && status.State == peer.StateInterrupted
		})
	}
	earlier.upgradeBinary()
	first.waitForSyncStatus(isComplete)
	second.waitForSyncStatus(isComplete)
}
