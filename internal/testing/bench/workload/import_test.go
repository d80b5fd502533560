package workload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitCSVRepeatsTheHeaderAndKeepsRecordsWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,note\n1,a\n2,\"b\nc\"\n3,d\n\n"), 0o600))
	var parts []string
	require.NoError(t, splitCSV(path, 8, func(partPath string) error {
		content, err := os.ReadFile(partPath)
		parts = append(parts, string(content))
		return err
	}))
	require.Equal(t, []string{"id,note\n1,a\n2,\"b\nc\"\n", "id,note\n3,d\n\n"}, parts)
}
