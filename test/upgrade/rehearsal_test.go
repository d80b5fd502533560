package upgrade

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/peer"
	"meshdb/test/harness"
)

// hashFiles returns the SHA-256 of each entry of directory, or zeros for a subdirectory.
func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if hashes[path] = [sha256.Size]byte{}; err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

// addCopy returns a member whose directory the command of m with arguments has written. It has the key file of m, if that exists.
func (m member) addCopy(name string, arguments ...string) member {
	m.t.Helper()
	copied := m.addMember(name, m.Binary)
	m.runCommand(append(arguments, copied.Directory)...)
	if key, err := os.ReadFile(m.GetKeyPath()); err == nil {
		require.NoError(m.t, os.WriteFile(copied.GetKeyPath(), key, 0o600))
	}
	return copied
}

func TestLookingDoesNotMigrate(t *testing.T) {
	f := newFleet(t)
	for format := 1; format <= harness.ReleaseCount; format++ {
		original := f.addMember(fmt.Sprint("format", format), harness.BuildRelease(t, format))
		require.NoError(t, original.Init(f.ctx))
		original.runCommand("sql", "CREATE TABLE notes (id INT PRIMARY KEY); INSERT INTO notes VALUES (1), (2); CALL mesh_branch('trial')")
		for _, looked := range []member{original, original.addCopy(original.Name+"-backup", "backup")} {
			hashes := hashFiles(t, looked.Directory)
			looked.Binary = newBinary
			require.EqualValues(t, 2, runJSON[api.VerifyResult](looked, "verify").RowCount)
			require.EqualValues(t, commit.OldestClusterVersion, looked.getStatus().ClusterVersion)
			looked.waitForOutdatedMembers()
			require.Equal(t, "2", looked.addCopy(looked.Name+"-drill", "detach", "--name", "drill").runSQL("SELECT COUNT(*) FROM notes"))
			require.Equal(t, hashes, hashFiles(t, looked.Directory), "format %d", format)
		}
	}
}

// createRehearsedCluster returns the running servers of a cluster with everything that a detached copy keeps, and the hash of the photo of visit 100.
func createRehearsedCluster(f *fleet, binary string) (founder, server member, photo string) {
	founder = f.createFounder("founder", binary)
	server = founder.enrolMember("server", binary)
	require.NoError(f.t, server.Encrypt(f.ctx))
	scoped := founder.enrolMember("scoped", binary, "--scope", "east")
	scoped.runSQL("UPDATE patients SET balance = balance + 1 WHERE id = 1")
	scoped.syncWith(founder)
	founder.runCommand("members", "revoke", founder.enrolMember("stolen", binary).Name)
	founder.runSQL(`CREATE USER nurse IDENTIFIED BY 'first-password'; GRANT SELECT, INSERT ON main.visits TO nurse; REVOKE INSERT ON main.visits FROM nurse;
		CREATE USER former; DROP USER former; CALL mesh_set_scope_accounts('east', '["nurse"]'); CALL mesh_set_scope('west', '[2, 3]');
		CREATE TABLE tickets (id INT PRIMARY KEY AUTO_INCREMENT); INSERT INTO tickets VALUES (NULL)`)
	photo, _ = writeConcurrently(founder, server)
	server.startServer().syncWith(founder)
	pool := server.openSQL("nurse", "first-password")
	_, err := pool.Exec("ALTER USER USER() IDENTIFIED BY 'second-password' REPLACE 'first-password'")
	require.NoError(f.t, err)
	server.runSQL("INSERT INTO tickets VALUES (NULL); CALL mesh_branch('trial'); INSERT INTO `main@trial`.drugs VALUES (3, 'zinc')")
	server.syncWith(founder)
	f.waitUntilConverged(founder, server)
	return founder, server, photo
}

func TestDetachedCopyIsAnotherClusterWithTheSameData(t *testing.T) {
	t.Parallel()
	for name, expectedVersion := range map[string]uint64{"old backup": commit.OldestClusterVersion, "old node": commit.OldestClusterVersion, "new node": commit.LatestClusterVersion} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			founder, server, photo := createRehearsedCluster(f, map[uint64]string{commit.OldestClusterVersion: f.oldBinary, commit.LatestClusterVersion: newBinary}[expectedVersion])
			source := server
			if name == "old backup" {
				source = server.addCopy("backup", "backup")
			}
			source.Binary = newBinary // for commands; a running process stays
			source.requireFailure("reserved", "detach", "--name", "drill", filepath.Join(source.Directory, "store", "drill"))
			source.requireFailure("already holds", "detach", "--name", "drill", founder.Directory)
			drill := source.addCopy("drill", "detach", "--name", founder.Name).startServer()

			status := drill.getStatus()
			require.Equal(t, expectedVersion, status.ClusterVersion)
			require.True(t, status.IsAdministrator && status.IsEncrypted)
			require.NotEqual(t, server.getStatus().Cluster, status.Cluster)
			require.NotEqual(t, source.GetToken(), drill.GetToken())
			require.Len(t, runJSON[api.MemberList](drill, "members").Members, 1)
			for _, scopeName := range []string{"", "east", "west"} {
				expected, err := server.GetClient().GetScopeDigest(f.ctx, scopeName)
				require.NoError(t, err)
				actual, err := drill.GetClient().GetScopeDigest(f.ctx, scopeName)
				require.NoError(t, err)
				require.Equal(t, []string{expected.Tables, expected.Conflicts}, []string{actual.Tables, actual.Conflicts}, scopeName)
			}
			for _, query := range []string{"SHOW GRANTS FOR nurse", "SELECT user FROM mysql.user ORDER BY user", "SELECT id FROM mesh_commits WHERE kind = 'write' ORDER BY id"} {
				require.Equal(t, server.runSQL("%s", query), drill.runSQL("%s", query))
			}
			require.Error(t, drill.openSQL("nurse", "first-password").Ping())
			require.NoError(t, drill.openSQL("nurse", "second-password").Ping())
			drill.requirePhoto(100, photo)
			drill.requireFailure("different cluster", "sync", founder.SyncAddress)
			server.requireFailure("different cluster", "sync", drill.SyncAddress)

			drill.runSQL("CALL mesh_merge('trial'); INSERT INTO tickets VALUES (NULL), (NULL); CALL mesh_revert('%s')",
				drill.runSQL("SELECT id FROM mesh_commits WHERE kind = 'revert'"))
			require.Equal(t, "wrong; quinine; zinc", drill.runSQL("SELECT name FROM drugs ORDER BY id"))
			drill.runCommand("upgrade", "finalize")
			// The names of the former members are free again.
			for formerName, inviteFlags := range map[string][]string{"server": nil, "stolen": nil, "scoped": {"--scope", "east"}} {
				invitation, err := drill.CreateInvitation(f.ctx, formerName, inviteFlags...)
				require.NoError(t, err)
				joined := f.addMember("joined-"+formerName, newBinary)
				require.NoError(t, joined.Join(f.ctx, invitation, drill.SyncAddress))
				joined.startLaptop(drill).runSQL("UPDATE patients SET balance = balance + 1 WHERE id = 1")
				joined.syncWith(drill)
				joined.requireDigestOf(drill)
				if joined.getStatus().Scope != nil {
					require.NoError(t, joined.openSQL("nurse", "second-password").Ping())
					output := filepath.Join(t.TempDir(), "partial")
					joined.stopProcess()
					joined.requireFailure("holds only one scope", "detach", "--name", "partial", output)
					require.NoDirExists(t, output)
				}
			}
			require.Equal(t, "16", drill.runSQL("SELECT balance FROM patients WHERE id = 1"))
			require.NotContains(t, drill.readLog(), "level=ERROR")
			require.Equal(t, "2", founder.runSQL("SELECT COUNT(*) FROM tickets"))
		})
	}
}

func TestServedBackupTakesNoWritesBesideItsOriginal(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"only server", "second server", "laptop", "scoped laptop"} {
		t.Run(kind, func(t *testing.T) {
			f := newFleet(t)
			founder := f.createFounder("founder", newBinary)
			original := founder
			switch kind {
			case "second server":
				original = founder.enrolMember("original", newBinary).startServer()
			case "laptop":
				original = founder.enrolMember("original", newBinary).startLaptop(founder)
			case "scoped laptop":
				original = founder.enrolMember("original", newBinary, "--scope", "east").startLaptop(founder)
			}
			if original != founder {
				original.waitForSyncStatus(isComplete)
			}
			const write = "UPDATE patients SET note = 'restored' WHERE id = 1"
			commitSet, drill := founder.getStatus().CommitSet, original.addCopy("drill", "backup")
			if kind == "second server" {
				drill.runCommand("accept-loss")
			}
			require.NoError(t, drill.Start(f.ctx, cluster.ServeOptions{}))
			require.Equal(t, peer.ProblemOriginalRunning, drill.getStatus().Sync.Problem.Code)
			require.Equal(t, "aspirin", drill.runSQL("SELECT name FROM drugs"))
			drill.requireFailure("the original is still running", "sql", write)
			drill.syncWith(founder)
			require.NoError(t, drill.Restart(f.ctx))
			drill.requireFailure("ERROR 1290", "sql", write)
			drill.stopProcess()
			drill.requireFailure("the original is still running", "sql", write)
			require.Equal(t, commitSet, founder.getStatus().CommitSet)

			original.stopProcess()
			require.NoError(t, drill.Restart(f.ctx))
			drill.runSQL(write)
			if original != founder {
				founder.waitForRows("restored", "SELECT note FROM patients WHERE id = 1")
			}

			// The restored node is the original of its own backups.
			second := drill.addCopy("second-drill", "backup")
			require.NoError(t, second.Start(f.ctx, cluster.ServeOptions{Peers: []string{drill.SyncAddress}}))
			second.requireFailure("the original is still running", "sql", "DELETE FROM visits")
			drill.runSQL("DELETE FROM visits")
		})
	}
}
