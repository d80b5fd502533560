package sim

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestOpenWideHistoriesStillFail replays the seeds of the README's known issues, each of which is expected to fail.
func TestOpenWideHistoriesStillFail(t *testing.T) {
	t.Parallel()
	const otherResult = "gives another result than full history"
	for seed, expectedMessage := range map[int]string{
		36791: otherResult,
		50817: otherResult,
		53277: otherResult,
		60799: otherResult,
		70519: otherResult,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			arguments := []string{"-test.run", "^TestWideIntentHistories$", "-seed", fmt.Sprint(seed), "-histories", "1"}
			output, err := exec.CommandContext(t.Context(), os.Args[0], arguments...).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), expectedMessage)
		})
	}
}
