package compatibility

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/storage/keyring"
)

func TestDataDirectoryHasItsContentAfterEncryption(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, fixtures string) {
		keyPath := filepath.Join(t.TempDir(), "key")
		clinic := startNode(t, copyDirectory(t, fixtures, "clinic"), func(options node.Options) (*node.Node, error) {
			options.Credentials = &keyring.Credentials{KeyFile: keyPath}
			options.CreateSecret = func() (*keyring.Secret, error) { return keyring.ReadOrCreateKeyFile(keyPath) }
			_, err := node.Encrypt(options)
			require.NoError(t, err)
			return node.Open(options)
		})
		require.True(t, clinic.GetStatus().IsEncrypted)
		require.Equal(t, readFile(t, fixtures, "clinic.txt"), clinic.describeAsWritten(fixtures)+clinic.describeLocalState())
	})
}
