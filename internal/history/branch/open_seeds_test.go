package branch

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestOpenRandomHistoryStillFails replays the seed of the README's known issues, which is expected to fail.
func TestOpenRandomHistoryStillFails(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^TestRandomHistories$/^25021$", "-histories", "25022").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "an edit was displaced")
}
