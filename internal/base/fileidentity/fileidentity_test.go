package fileidentity

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentitySurvivesRenameButNotCopy(t *testing.T) {
	t.Chdir(t.TempDir())
	readIdentity := func(directory string) string {
		identity, err := Read(filepath.Join(directory, "file"))
		require.NoError(t, err)
		return identity
	}
	require.NoError(t, os.Mkdir("original", 0o700))
	require.NoError(t, os.WriteFile("original/file", []byte("content"), 0o600))
	expected := readIdentity("original")
	require.NoError(t, os.Rename("original", "renamed"))
	require.NoError(t, os.CopyFS("original", os.DirFS("renamed")))
	require.Equal(t, expected, readIdentity("renamed"))
	require.NotEqual(t, expected, readIdentity("original"))
}
