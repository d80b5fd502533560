//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/encryption/encryptiontest"
)

func TestRepairReadsAPassphraseFromAPipeOnce(t *testing.T) {
	const passphrase = "five random words are enough"
	clinic, laptop := startLaptopWithUnsentNotes(t)
	laptop.stop()
	passphrasePath := laptop.writeFile("passphrase", passphrase)
	if encryptiontest.IsEnabled() {
		laptop.runCommand("key", "change", "--new-key-file", passphrasePath)
	} else {
		laptop.runCommand("encrypt", "--key-file", passphrasePath)
	}
	manifests, err := filepath.Glob(filepath.Join(laptop.Directory, "store", "*MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range manifests {
		require.NoError(t, os.Remove(path))
	}
	_, err = laptop.Cluster.RunCommand(laptop.ctx, strings.NewReader(passphrase), "repair", "--data", laptop.Directory, "--peer", clinic.SyncAddress, "--key-file", "/dev/stdin")
	require.NoError(t, err)
	require.Equal(t, "50", clinic.runSQL("SELECT COUNT(*) FROM notes"))
}
