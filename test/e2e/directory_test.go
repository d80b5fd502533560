package e2e

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
)

func TestCommandsNeverCreateADirectory(t *testing.T) {
	nodes := newCluster(t)
	missing := nodes.addNode("missing")
	for _, arguments := range [][]string{{"status"}, {"sql", "SELECT 1"}, {"serve"}, {"invite", "--name", "a"}, {"verify"}, {"gc"}} {
		missing.requireFailure("is not a meshdb data directory", arguments...)
	}
	missing.requireFailure("invalid member name", "init", "--name", "two words")
	missing.requireFailure("invitation", "join", "--invite", "damaged", "--peer", missing.SyncAddress)
	require.NoDirExists(t, missing.Directory)
}

func TestInitRefusesADirectoryWithContent(t *testing.T) {
	nodes := newCluster(t)
	nodes.initNode("clinic").requireFailure("already holds a meshdb node", "init", "--name", "other")
	_, err := nodes.RunCommand(nodes.ctx, nil, "init", "--name", "clinic", "--data", filepath.Dir(nodes.writeFile("letter.txt", "text")))
	require.ErrorContains(t, err, "is not empty")
}

func TestOnlyTheOwnerCanReadSecrets(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no file modes")
	}
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	backup := nodes.addNode("backup")
	clinic.runCommand("backup", backup.Directory)
	for _, member := range []testNode{clinic, nodes.joinNode("laptop", clinic), backup} {
		for name, expected := range map[string]fs.FileMode{".": 0o700, "token": 0o600, membership.IdentityFileName: 0o600} {
			info, err := os.Stat(filepath.Join(member.Directory, name))
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm(), "%s of %s", name, member.Name)
		}
		require.Regexp(t, `\A\w{26,}\z`, member.GetToken())
	}
}

func TestCopyOfAServedDirectoryNeverReachesTheOriginal(t *testing.T) {
	nodes := newCluster(t)
	original := nodes.initNode("clinic").start()
	original.runSQL(patientSchema)
	require.NoError(t, original.Kill())
	// The copy has the address and the token of the original, which then serves again.
	copied := nodes.copyNode("copy", original)
	original.start()

	var writers errgroup.Group
	for index := range 8 {
		writers.Go(func() error {
			_, err := copied.RunCommand(nodes.ctx, "sql", fmt.Sprintf("INSERT INTO prescriptions VALUES (%d, 1, NULL)", index))
			return err
		})
	}
	require.NoError(t, writers.Wait(), "commands on a stopped node wait for each other")
	require.Equal(t, "8", copied.runSQL("SELECT COUNT(*) FROM prescriptions"))
	require.Equal(t, "0", original.runSQL("SELECT COUNT(*) FROM prescriptions"))
}

func TestServedDirectoryRefusesASecondServer(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.requireFailure("already serving", "serve", "--sql-listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0", "--sync-listen", "127.0.0.1:0")
}

func TestDeletingTheTokenRotatesIt(t *testing.T) {
	clinic := newCluster(t).initNode("clinic")
	oldClient := clinic.GetClient()
	require.NoError(t, os.Remove(clinic.GetTokenPath()))
	clinic.start()
	_, err := oldClient.GetStatus(clinic.ctx)
	requireAPIError(t, http.StatusUnauthorized, err)
	require.NoError(t, clinic.openSQL("main").Ping())
}

func TestIncompleteFirstCopyAnswersNoSQL(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	clinic.runSQL(patientSchema)
	// An identity without data is what a join leaves when it is killed after enrolling.
	invitation, err := clinic.CreateInvitation(nodes.ctx, "laptop")
	require.NoError(t, err)
	laptop := nodes.addNode("laptop")
	require.NoError(t, os.Mkdir(laptop.Directory, 0o700))
	_, err = peer.Enrol(nodes.ctx, vfs.Default, laptop.Directory, invitation, clinic.SyncAddress)
	require.NoError(t, err)
	laptop.requireFailure("first copy is incomplete", "sql", "SELECT 1")
	resumed := nodes.copyNode("resumed", laptop)

	clinic.stop()
	require.NoError(t, laptop.Launch(cluster.ServeOptions{Peers: []string{clinic.SyncAddress}}))
	var status api.Status
	require.NoError(t, cluster.WaitUntil(nodes.ctx, func() (err error) {
		status, err = laptop.GetClient().GetStatus(nodes.ctx)
		return err
	}))
	require.False(t, status.IsReady)
	requireAPIError(t, http.StatusServiceUnavailable, laptop.GetClient().CheckHealth(nodes.ctx))
	require.ErrorContains(t, laptop.openSQL("main").Ping(), "first copy is incomplete")

	clinic.start()
	require.NoError(t, laptop.WaitUntilHealthy(nodes.ctx))
	require.Equal(t, "3", laptop.runSQL("SELECT COUNT(*) FROM patients"))

	laptop.stop()
	require.NoError(t, resumed.Join(nodes.ctx, invitation, clinic.SyncAddress))
	require.Equal(t, "3", resumed.runSQL("SELECT COUNT(*) FROM patients"))
}

func TestVerifyFailsOnADamagedStore(t *testing.T) {
	clinic := newCluster(t).initNode("clinic")
	clinic.runSQL(patientSchema)
	// Opening the store again moves the rows from its log to a table file.
	clinic.runCommand("verify")
	paths, err := filepath.Glob(filepath.Join(clinic.Directory, "store", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		damagetest.DamageAt(t, vfs.Default, path, damagetest.MimicFlip, 10)
	}
	_, err = clinic.RunCommand(clinic.ctx, "verify")
	require.ErrorContains(t, err, "exit status 1")
	require.ErrorContains(t, err, "checksum")
}

func TestNodeThatLostItsStoreCopiesItAgain(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	clinic.runSQL(patientSchema)
	laptop := nodes.joinNode("laptop", clinic).start()
	clinic.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(clinic.Directory, "store")))
	clinic.requireFailure("first copy is incomplete", "sql", "SELECT 1")
	require.Equal(t, "3", clinic.start(laptop).runSQL("SELECT COUNT(*) FROM patients"))
}

func TestLostStoreIsReportedUntilRepairHasReadTheBranches(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, noteSchema)
	laptop.addNote("unsent")
	laptop.runCommand("branch", "create", "study")
	laptop.runSQL("INSERT INTO notes (body) VALUES ('branch')", "--branch", "study")
	laptop.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(laptop.Directory, "store")))
	laptop.requireFailure("meshdb repair", "verify")
	laptop.syncWith(clinic)
	laptop.addNote("later")
	laptop.requireFailure("meshdb repair", "verify")
	require.Contains(t, laptop.runCommand("repair", "--peer", clinic.SyncAddress), "other unsent commits may be lost")
	laptop.runCommand("verify")
	laptop.runCommand("merge", "study")
	laptop.syncWith(clinic)
	require.Equal(t, "branch; later; unsent", clinic.runSQL("SELECT body FROM notes ORDER BY body"))
}

func TestEmptiedBranchStoreIsReported(t *testing.T) {
	clinic := newCluster(t).initNode("clinic")
	clinic.runSQL(noteSchema)
	clinic.runCommand("branch", "create", "study")
	clinic.runSQL("INSERT INTO notes (body) VALUES ('branch')", "--branch", "study")
	stores, err := filepath.Glob(filepath.Join(clinic.Directory, "branches", "store-*"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(stores[0]))
	require.NoError(t, os.Mkdir(stores[0], 0o700))
	clinic.requireFailure("meshdb repair", "verify")
	clinic.requireFailure("meshdb repair", "merge", "study")
	require.Contains(t, clinic.runCommand("repair"), "other unsent commits may be lost")
	clinic.runCommand("verify")
}

func TestOutputFileNeverReplacesAFileOfANode(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	laptop := nodes.joinNode("laptop", clinic)
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(filepath.Join(clinic.Directory, "store"), link))
	for _, command := range [][]string{{"bundle", "write", "laptop"}, {"export", "--query", "SELECT 1"}} {
		for _, path := range []string{
			filepath.Join(clinic.Directory, membership.IdentityFileName), filepath.Join(clinic.Directory, "runtime.json"),
			filepath.Join(laptop.Directory, "token"), filepath.Join(laptop.Directory, "backup"), filepath.Join(link, "watermark"),
		} {
			clinic.requireFailure("is reserved for the files of a node", append(command, path)...)
		}
		clinic.runCommand(append(command, filepath.Join(clinic.Directory, "output"))...)
	}
}
