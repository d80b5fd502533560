package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/sync/peer"
)

// editOnIsolatedServer leaves a stopped east with commits that the stopped west lacks, and a laptop whose tail depends on them.
func editOnIsolatedServer(c *testCluster, east, west testNode, beforeDownload func()) (laptop testNode) {
	laptop = c.joinScoped("laptop", "east", east)
	c.requireConverged(east, west)
	west.stop()
	east.runSQL("DELETE FROM visits WHERE id = 10; INSERT INTO visits VALUES (11, 1, 'server'), (31, 3, 'outside')")
	beforeDownload()
	laptop.syncWith(east)
	laptop.runSQL("INSERT INTO visits VALUES (12, 1, 'uploaded')")
	east.runSQL("UPDATE visits SET note = 'later' WHERE id = 20")
	laptop.syncWith(east)
	require.EqualValues(c.t, 4, laptop.getStatus().Scope.SealedCommitCount)
	laptop.runSQL("UPDATE visits SET note = 'laptop' WHERE id = 11")
	require.NoError(c.t, east.Kill())
	return laptop
}

const visitsAfterIsolation = "11|laptop; 12|uploaded; 20|later; 30|v; 31|outside; 40|v"

func TestScopedEditsOutlastADestroyedServer(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"commits", "rows", "bundle", "later server"} {
		t.Run(variant, func(t *testing.T) {
			c, east, west := newScopedCluster(t)
			full := c.joinNode("full", east)
			laptop := editOnIsolatedServer(c, east, west, func() {
				if variant == "rows" {
					full.syncWith(east)
					east.runCommand("gc", "--older-than", "0s")
				}
			})
			require.NoError(t, os.RemoveAll(east.Directory))
			receiver := west.startServer()
			west.runCommand("members", "revoke", "east")
			switch variant {
			case "later server":
				receiver = c.joinNode("replacement", west).startServer()
				c.requireConverged(west, receiver)
			case "bundle":
				path := filepath.Join(t.TempDir(), "bundle")
				laptop.runCommand("bundle", "write", "west", path)
				west.runCommand("bundle", "apply", path)
				require.Equal(t, visitsAfterIsolation, west.runSQL(listVisits))
			}
			laptop.syncWith(receiver)
			require.Equal(t, visitsAfterIsolation, receiver.runSQL(listVisits))
			require.Zero(t, receiver.getStatus().OpenConflicts)
			laptop.requireScopeOf(receiver)
			receiver.runCommand("verify")
		})
	}
}

func TestScopedLaptopReturnsTheCommitsOfARestoredServer(t *testing.T) {
	c, east, west := newScopedCluster(t)
	east.stop()
	image := c.copyNode("image", east)
	laptop := editOnIsolatedServer(c, east.startServer(), west, func() {})
	east.replaceDirectory(image.Directory)
	east.startServer()
	laptop.requireFailure("sync it with another server first", "sync", "--peer", east.SyncAddress)
	require.False(t, east.getStatus().IsReady, "it has learned that it lost commits")

	west.startServer().syncWith(east)
	laptop.syncWith(east)
	require.NoError(t, east.WaitUntilHealthy(c.ctx))
	require.Equal(t, visitsAfterIsolation, east.runSQL(listVisits))
	c.requireConverged(east, west)
	west.syncWith(east)
	laptop.syncWith(east)
	laptop.requireScopeOf(east)
	require.Zero(t, laptop.getStatus().Scope.SealedBytes)
}

func TestScopedLaptopOfAnIsolatedServerOnlyUploadsToASubstitute(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := editOnIsolatedServer(c, east, west, func() {})
	west.startServer().runSQL("INSERT INTO visits VALUES (13, 1, 'west')")
	startedAt := time.Now()
	laptop.start(east)
	west.waitForRows("SELECT CAST(note AS CHAR) FROM visits WHERE id = 11", "laptop")
	require.Contains(t, laptop.runCommand("status"), "only uploads to a substitute")
	require.Equal(t, "east", laptop.getStatus().Scope.LastDownloadFrom)
	status := laptop.getStatus().Sync
	require.Equal(t, []string{"interrupted", "upload_only"}, []string{status.State, status.Problem.Code})
	require.True(t, status.CompleteAsOf.Before(startedAt), "complete_as_of must not advance")
	require.NoError(t, cluster.WaitUntil(c.ctx, func() error {
		members := runJSON[struct{ Members []peer.Member }](west, "members", "list").Members
		if !slices.ContainsFunc(members, func(member peer.Member) bool { return member.Name == "laptop" && member.CommitsBehind > 0 }) {
			return errors.New("west lists the laptop as not behind")
		}
		return nil
	}))
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText(".sync-state", "Receiving: nothing")
	laptop.stop()
	status = laptop.getStatus().Sync
	require.Equal(t, []string{"interrupted", "upload_only"}, []string{status.State, status.Problem.Code}, "the ended link was not complete")
	laptop.syncWith(west)
	laptop.requireScopeOf(west)
	require.Nil(t, laptop.getStatus().Sync.Problem)
}

func TestDownloadByBundleEndsTheUploadOnlyProblem(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := editOnIsolatedServer(c, east, west, func() {})
	west.startServer()
	laptop.start(east)
	west.waitForRows("SELECT CAST(note AS CHAR) FROM visits WHERE id = 11", "laptop")
	laptop.stop()
	require.Equal(t, "upload_only", laptop.getStatus().Sync.Problem.Code)
	west.stop()
	laptop.start()
	for _, pair := range [][2]testNode{{laptop, west}, {west, laptop}} {
		path := filepath.Join(t.TempDir(), "bundle")
		pair[0].runCommand("bundle", "write", pair[1].Name, path)
		pair[1].runCommand("bundle", "apply", path)
	}
	require.Equal(t, "west", laptop.getStatus().Scope.LastDownloadFrom)
	if problem := laptop.getStatus().Sync.Problem; problem != nil {
		require.NotEqual(t, "upload_only", problem.Code)
	}
}

func TestRestoredAndClonedScopedLaptopsKeepAllEdits(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east)
	laptop.runSQL("INSERT INTO visits VALUES (11, 1, 'shared')")
	image, clone := c.copyNode("image", laptop), c.copyNode("clone", laptop)
	laptop.runSQL("DELETE FROM visits WHERE id = 10")
	clone.runSQL("INSERT INTO visits VALUES (12, 1, 'clone')")
	laptop.syncWith(east)
	clone.syncWith(east)
	clone.requireScopeOf(east)

	laptop.replaceDirectory(image.Directory)
	require.Equal(t, "11|shared; 12|clone; 20|v", laptop.start(east).runSQL(listVisits))
	laptop.stop()

	withoutOwnLoss := c.copyNode("second-image", laptop)
	east.runSQL("DELETE FROM visits WHERE id = 20")
	laptop.syncWith(east)
	laptop.replaceDirectory(withoutOwnLoss.Directory)
	require.Equal(t, "11|shared; 12|clone", laptop.start(east).runSQL(listVisits))
}
