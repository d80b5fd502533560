package e2e

import (
	"net/http"
	"os"
	"path/filepath"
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
