package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/encryption"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/test/harness"
)

const plaintextMarker = "zqmarkerzq"

// newMixedCluster is newCluster for a test that needs plain nodes, or keys of its own.
func newMixedCluster(t *testing.T) *testCluster {
	if encryptiontest.IsEnabled() {
		t.Skip("every node has the same key")
	}
	return newCluster(t)
}

// addEncryptedNode is addNode with a key file, so that Init and Join encrypt the node.
func (c *testCluster) addEncryptedNode(name string) testNode {
	added := c.addNode(name)
	require.NoError(c.t, os.WriteFile(added.GetKeyPath(), nil, 0o600))
	return added
}

func (c *testCluster) joinEncrypted(name string, administrator testNode, inviteFlags ...string) testNode {
	joined := c.addEncryptedNode(name)
	require.NoError(c.t, joined.Enrol(c.ctx, administrator.Node, administrator.Node, inviteFlags...))
	return joined
}

// visitFiles ignores the files that a running node removes meanwhile.
func visitFiles(directory string, visit func(path string, content []byte)) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if content, err := os.ReadFile(path); err == nil {
			visit(path, content)
		}
		return nil
	})
}

// assertEncrypted returns the paths of the encrypted files. Compression can hide plaintextMarker, so it also checks the headers.
func assertEncrypted(t *testing.T, directory string) (paths []string) {
	plainNames := []string{"token", "instance", "runtime", "keyring"}
	visitFiles(directory, func(path string, content []byte) {
		assert.False(t, bytes.Contains(content, []byte(plaintextMarker)) || strings.Contains(path, plaintextMarker), "%s has the marker", path)
		assert.NotRegexp(t, "^[0-9a-f]{64}", filepath.Base(path), "a name is a plain hash")
		if name, _, _ := strings.Cut(strings.TrimPrefix(filepath.Base(path), "."), "."); len(content) > 0 && !slices.Contains(plainNames, name) {
			assert.True(t, bytes.HasPrefix(content, []byte(encryption.Magic)), "%s has no header", path)
			paths = append(paths, filepath.ToSlash(path))
		}
	})
	return paths
}

// watchFiles repeats assertEncrypted, so that it also sees temporary files. stop returns a line for each path.
func watchFiles(t *testing.T, directories ...string) (stop func() string) {
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	var paths []string
	watcher.Go(func() {
		for isLast := false; !isLast && !t.Failed(); {
			isLast = concurrent.Sleep(ctx, 10*time.Millisecond) != nil
			for _, directory := range directories {
				paths = slices.Compact(slices.Sorted(slices.Values(append(paths, assertEncrypted(t, directory)...))))
			}
		}
	})
	t.Cleanup(watcher.Wait)
	return func() string {
		cancel()
		watcher.Wait()
		return strings.Join(paths, "\n")
	}
}

// It sets TMPDIR, and so is not parallel.
func TestNoFileOfAnEncryptedNodeHoldsPlaintext(t *testing.T) {
	ctx, nodes := harness.NewCluster(t, binaryPath, testTimeout)
	c, temporaryDirectory := &testCluster{Cluster: nodes, t: t, ctx: ctx}, t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	clinic, laptop, tablet, backup := c.addEncryptedNode("clinic"), c.addEncryptedNode("laptop"), c.addEncryptedNode("tablet"), c.addNode("backup")
	stopWatching := watchFiles(t, temporaryDirectory, clinic.Directory, laptop.Directory, tablet.Directory, backup.Directory)
	mark := strings.NewReplacer("MARKER", plaintextMarker).Replace

	require.NoError(t, clinic.Init(ctx))
	clinic.startServer().runSQL(scopeSchema + mark(`;
		CREATE TABLE MARKER (id INT PRIMARY KEY, body VARCHAR(80), KEY (body), FULLTEXT (body));
		CREATE TABLE sessions (id INT PRIMARY KEY, body LONGTEXT);
		CREATE USER MARKER IDENTIFIED BY 'MARKER-password';
		UPDATE visits SET note = REPEAT('MARKER', 100000)`))
	clinic.runCommand("set-local", "sessions")
	clinic.importRows(plaintextMarker, "id,body", formatRange("%d,"+plaintextMarker+rand.Text(), 0, 15_000))
	clinic.revertCommit(clinic.commitSQL(mark("DELETE FROM MARKER WHERE id < 100")))
	clinic.runSQL(mark("INSERT INTO sessions VALUES (0, 'MARKER')"))

	// A temporary table and a spilled transaction exist only while their connection does.
	connection, err := clinic.openSQL("main").Conn(ctx)
	require.NoError(t, err)
	for _, statement := range []string{
		"CREATE TEMPORARY TABLE scratch (id INT PRIMARY KEY, body TEXT)", "INSERT INTO scratch SELECT * FROM MARKER",
		"BEGIN", "INSERT INTO visits SELECT id + 100, 1, REPEAT(body, 280) FROM MARKER WHERE id < 5000",
	} {
		_, err = connection.ExecContext(ctx, mark(statement))
		require.NoError(t, err)
	}
	require.NotEmpty(t, assertEncrypted(t, filepath.Join(clinic.Directory, "store", "staging")))
	_, err = connection.ExecContext(ctx, "ROLLBACK")
	require.NoError(t, err)
	require.NoError(t, connection.Close())

	require.NoError(t, laptop.Enrol(ctx, clinic.Node, clinic.Node))
	require.NoError(t, tablet.Enrol(ctx, clinic.Node, clinic.Node, "--scope", "east"))
	tablet.runSQL(mark("UPDATE patients SET note = 'MARKER' WHERE id = 1"))
	tablet.syncWith(clinic)
	bundlePath := filepath.Join(t.TempDir(), "bundle")
	clinic.runCommand("bundle", "write", "laptop", bundlePath)
	laptop.runCommand("bundle", "apply", bundlePath)
	laptop.runCommand("branch", "create", "work")
	laptop.runSQL(mark("UPDATE patients SET note = 'MARKER' WHERE id = 2"), "--branch", "work")
	laptop.runSQL(mark("UPDATE patients SET note = 'MARKER' WHERE id = 3"))
	require.Contains(t, laptop.runCommand("backup", backup.Directory), "encrypted with the node's key")
	laptop.removeManifests("store")
	laptop.runCommand("repair", "--peer", clinic.SyncAddress)
	laptop.runCommand("merge", "work")
	laptop.syncWith(clinic)
	clinic.collectAll()
	require.Equal(t, "3", clinic.runSQL(mark("SELECT COUNT(*) FROM patients WHERE note = 'MARKER'")))
	require.Equal(t, "15000", backup.runSQL(mark("SELECT COUNT(*) FROM MARKER"), "--branch", "work", "--key-file", laptop.GetKeyPath()))
	require.NoError(t, clinic.Kill())

	paths := stopWatching()
	for _, expected := range []string{"/identity", ".log", ".sst", "/watermark", "laptop/branches/", "laptop/damaged/", "backup/store/", "backup/branches/"} {
		require.Contains(t, paths, expected)
	}
}

func (n testNode) hashFiles() map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	visitFiles(n.Directory, func(path string, content []byte) { hashes[path] = sha256.Sum256(content) })
	return hashes
}

func TestMissingOrWrongKeyChangesNothing(t *testing.T) {
	c := newMixedCluster(t)
	clinic, keyPath, otherPath := c.addNode("clinic"), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "other")
	clinic.requireFailure("inside the data directory", "init", "--name", "clinic", "--key-file", filepath.Join(clinic.Directory, "key"))
	clinic.requireFailure("needs a terminal", "init", "--name", "clinic", "--passphrase")
	require.NoError(t, os.Mkdir(clinic.Directory, 0o700), "the failures have left no directory")
	clinic.requireFailure("invitation", "join", "--invite", "none", "--peer", clinic.SyncAddress, "--key-file", otherPath)
	require.True(t, runJSON[api.Status](clinic, "init", "--name", "clinic", "--key-file", keyPath).IsEncrypted)
	c.addNode("other").runCommand("init", "--name", "other", "--key-file", otherPath)
	require.NoError(t, clinic.Start(c.ctx, cluster.ServeOptions{Wrapper: []string{"env", "MESHDB_KEY_FILE=" + keyPath}}))
	clinic.runSQL(patientSchema)
	require.NoError(t, clinic.Kill())

	expected, absentPath := clinic.hashFiles(), keyPath+".absent"
	for expectedText, path := range map[string]string{"its key is missing": "", "wrong key": otherPath, "read the key file": absentPath} {
		for _, arguments := range [][]string{
			{"serve", "--sql-listen", clinic.SQLAddress, "--http-listen", clinic.HTTPAddress, "--sync-listen", clinic.SyncAddress},
			{"sql", "SELECT 1"}, {"repair"}, {"join", "--invite", "none", "--peer", clinic.SyncAddress}, {"key", "change", "--new-key-file", absentPath},
		} {
			clinic.requireFailure(expectedText, append(arguments, "--key-file", path)...)
		}
	}
	require.Equal(t, expected, clinic.hashFiles())
	require.NoFileExists(t, absentPath)
	require.Equal(t, "3", clinic.runSQL("SELECT COUNT(*) FROM patients", "--key-file", keyPath))

	require.NoError(t, os.Remove(filepath.Join(clinic.Directory, "keyring")))
	require.NoError(t, os.Remove(filepath.Join(clinic.Directory, "keyring.copy")))
	clinic.requireFailure("copy them from a backup", "encrypt", "--key-file", keyPath)
}

func TestRecoveryKeyOpensABackupAndALaptopWithoutItsKey(t *testing.T) {
	c := newMixedCluster(t)
	clinic, recoveryPath := c.initNode("clinic").startServer(), filepath.Join(t.TempDir(), "recovery.key")
	clinic.runSQL(scopeSchema)
	running := c.joinEncrypted("running", clinic).start(clinic)
	require.Contains(t, running.runCommand("status"), "without a recovery key")
	require.Contains(t, clinic.runCommand("status"), "not encrypted")
	running.requireFailure("administrator", "key", "set-recovery", recoveryPath)
	status, _ := clinic.sendRequest(clinic.GetToken(), http.MethodPost, "/api/v1/recovery-key", `{"public_key": "none"}`)
	require.Equal(t, http.StatusBadRequest, status)
	running.waitForRecoveryKey(runJSON[api.RecoveryKey](clinic, "key", "set-recovery", recoveryPath).PublicKey)

	for index, laptop := range []testNode{running, c.joinEncrypted("stopped", clinic), c.joinEncrypted("scoped", clinic, "--scope", "east")} {
		query, backup := fmt.Sprintf("SELECT patient_id FROM visits WHERE id = %d", index), c.addNode(laptop.Name+"-backup")
		laptop.runSQL(fmt.Sprintf("INSERT INTO visits VALUES (%d, 1, 'unsent')", index))
		laptop.runCommand("backup", backup.Directory)
		require.NoError(t, laptop.Kill())
		require.NoError(t, os.Remove(laptop.GetKeyPath()))
		require.Equal(t, "1", backup.runSQL(query, "--key-file", recoveryPath))

		laptop.runCommand("key", "change", "--key-file", recoveryPath, "--new-key-file", laptop.GetKeyPath())
		laptop.syncWith(clinic)
		require.Equal(t, "1", clinic.runSQL(query))
	}
}

func (n testNode) waitForRecoveryKey(publicKey string) {
	require.NoError(n.t, cluster.WaitUntil(n.ctx, func() error {
		if actual := n.getStatus().RecoveryKey; actual != publicKey {
			return fmt.Errorf("%s has the recovery key %q, expected %q", n.Name, actual, publicKey)
		}
		return nil
	}))
}

func TestRevocationVoidsOnlyTheRecoveryKeysThatItDoesNotKnow(t *testing.T) {
	c := newMixedCluster(t)
	clinic := c.initNode("clinic").start()
	stolen, laptop := c.joinWithFlags("stolen", clinic, "--admin"), c.joinEncrypted("laptop", clinic).start()
	kept := runJSON[api.RecoveryKey](stolen, "key", "set-recovery", filepath.Join(t.TempDir(), "kept"))
	stolen.syncWith(clinic)
	clinic.runCommand("members", "revoke", "stolen")
	voided := runJSON[api.RecoveryKey](stolen, "key", "set-recovery", filepath.Join(t.TempDir(), "voided"))
	stolen.syncWith(laptop)
	laptop.waitForRecoveryKey(voided.PublicKey)
	laptop.syncWith(clinic)
	laptop.waitForRecoveryKey(kept.PublicKey)
}

func TestEncryptionOfAKilledNodeKeepsItsCommitsAndBranches(t *testing.T) {
	c := newMixedCluster(t)
	clinic := c.initNode("clinic").start()
	clinic.runSQL(patientSchema)
	clinic.runCommand("branch", "create", "work")
	clinic.runSQL("UPDATE patients SET label = '"+plaintextMarker+"' WHERE id = 1", "--branch", "work")
	clinic.runSQL("UPDATE patients SET label = '" + plaintextMarker + "' WHERE id = 2")
	clinic.runSQL("CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB); INSERT INTO scans VALUES (1, REPEAT('" + plaintextMarker + "', 200000))")
	clinic.requireFailure("stop it first", "encrypt", "--key-file", clinic.GetKeyPath())
	require.NoError(t, clinic.Kill())
	clinic.requireFailure("is not encrypted", "key", "change", "--new-key-file", clinic.GetKeyPath())

	require.NoError(t, clinic.Encrypt(c.ctx))
	require.NotEmpty(t, assertEncrypted(t, clinic.Directory))
	newPath := filepath.Join(t.TempDir(), "key")
	clinic.runCommand("key", "change", "--new-key-file", newPath)
	clinic.requireFailure("wrong key", "status")
	require.NoError(t, os.Rename(newPath, clinic.GetKeyPath()))
	clinic.runCommand("merge", "work")
	require.Equal(t, "1; 2", clinic.runSQL("SELECT id FROM patients WHERE label = '"+plaintextMarker+"' ORDER BY id"))
	require.Equal(t, plaintextMarker, clinic.runSQL("SELECT CAST(RIGHT(image, 10) AS CHAR) FROM scans"))
	clinic.runCommand("verify")
}
