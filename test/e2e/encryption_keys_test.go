package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncryptedBackupDoesNotHoldTheTokenOfItsNode(t *testing.T) {
	c := newMixedCluster(t)
	clinic, converted, written := c.initNode("clinic"), c.addNode("converted"), c.addNode("written")
	clinic.runCommand("backup", converted.Directory)
	expectedToken := clinic.GetToken()
	require.Equal(t, expectedToken, converted.GetToken(), "a plain backup keeps the token")
	require.NoError(t, converted.Encrypt(c.ctx))
	require.NoError(t, clinic.Encrypt(c.ctx))
	clinic.start().runCommand("backup", written.Directory)
	require.NoError(t, os.Link(clinic.GetKeyPath(), written.GetKeyPath()))

	require.Equal(t, expectedToken, clinic.GetToken())
	for _, backup := range []testNode{converted, written} {
		token := backup.GetToken()
		status, _ := clinic.sendRequest(token, http.MethodGet, "/api/v1/status", "")
		require.Equal(t, http.StatusUnauthorized, status, backup.Name)
		status, _ = backup.start().sendRequest(token, http.MethodGet, "/api/v1/status", "")
		require.Equal(t, http.StatusOK, status, backup.Name)
	}
}

func TestKeySourceFlagIsNotIgnoredOnAnExistingDirectory(t *testing.T) {
	c := newMixedCluster(t)
	clinic := c.initNode("clinic")
	invitation := strings.TrimSpace(clinic.runCommand("invite", "--name", "laptop"))
	clinic.requireFailure("not encrypted; run `meshdb encrypt`", "join", "--invite", invitation, "--peer", "127.0.0.1:0", "--key-store")
	require.NoError(t, clinic.Encrypt(c.ctx))
	for _, flag := range []string{"--key-store", "--passphrase"} {
		for _, command := range [][]string{{"encrypt"}, {"join", "--invite", invitation, "--peer", "127.0.0.1:0"}} {
			_, err := c.RunCommand(c.ctx, nil, append(command, flag, "--data", clinic.Directory)...)
			require.ErrorContains(t, err, "run `meshdb key change`")
		}
	}
	require.NoError(t, clinic.Encrypt(c.ctx), "the same key file finishes an interrupted conversion")
}

func TestRecoveryKeyOpensADirectoryDirectlyAfterItsEncryption(t *testing.T) {
	c := newMixedCluster(t)
	clinic, recoveryPath := c.initNode("clinic").startServer(), filepath.Join(t.TempDir(), "recovery.key")
	clinic.runSQL(scopeSchema)
	clinic.runCommand("key", "set-recovery", recoveryPath)
	for _, laptop := range []testNode{c.joinWithFlags("full", clinic), c.joinWithFlags("scoped", clinic, "--scope", "east")} {
		backup := c.addNode(laptop.Name + "-backup")
		laptop.runSQL("UPDATE patients SET note = 'unsent' WHERE id = 1")
		laptop.runCommand("backup", backup.Directory)
		for _, converted := range []testNode{laptop, backup} {
			converted.runCommand("encrypt", "--key-file", filepath.Join(t.TempDir(), "lost.key"))
			require.Equal(t, "unsent", converted.runSQL("SELECT CAST(note AS CHAR) FROM patients WHERE id = 1", "--key-file", recoveryPath))
		}
	}
}

func TestOutdatedKeyringDoesNotReplaceTheLastCopyOfTheDataKey(t *testing.T) {
	c := newMixedCluster(t)
	clinic, backup := c.addEncryptedNode("clinic"), c.addNode("backup")
	require.NoError(t, clinic.Init(c.ctx))
	clinic.runCommand("backup", backup.Directory)
	clinic.runCommand("key", "change", "--new-key-file", clinic.GetKeyPath())
	clinic.runSQL(patientSchema)
	path := filepath.Join(clinic.Directory, "keyring")
	require.NoError(t, os.Rename(filepath.Join(backup.Directory, "keyring"), path))

	expected := clinic.hashFiles()
	clinic.requireFailure("have different keys", "status")
	clinic.requireFailure("have different keys", "repair")
	clinic.requireFailure("have different keys", "key", "change", "--new-key-file", clinic.GetKeyPath())
	require.Equal(t, expected, clinic.hashFiles())
	require.NoError(t, os.Remove(path))
	require.Equal(t, "3", clinic.runSQL("SELECT COUNT(*) FROM patients"))
}

func TestOutputFileDoesNotReplaceAKeyFile(t *testing.T) {
	c := newMixedCluster(t)
	clinic, recoveryPath, passphrasePath := c.initNode("clinic").start(), filepath.Join(t.TempDir(), "recovery"), filepath.Join(t.TempDir(), "passphrase")
	clinic.runSQL(patientSchema)
	c.joinWithFlags("laptop", clinic)
	clinic.runCommand("key", "set-recovery", recoveryPath)
	require.NoError(t, os.WriteFile(passphrasePath, []byte("a passphrase of five words"), 0o600))
	clinic.requireFailure("is a key file", "bundle", "write", "laptop", recoveryPath)
	clinic.requireFailure("is a key file", "export", "patients", passphrasePath, "--key-file", passphrasePath)
}

func TestKeyFileInsideALinkedDirectoryIsRefused(t *testing.T) {
	clinic, link := newMixedCluster(t).initNode("clinic"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(clinic.Directory, link))
	clinic.requireFailure("inside the data directory", "encrypt", "--key-file", filepath.Join(link, "key"))
	clinic.requireFailure("inside the data directory", "encrypt", "--data", link, "--key-file", filepath.Join(clinic.Directory, "key"))
	require.NoFileExists(t, filepath.Join(link, "key"))
}
