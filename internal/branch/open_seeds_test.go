package branch

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestOpenRandomHistoriesStillFail replays the seeds of the README's known issues, each of which is expected to fail.
// Move a seed that passes to regressionSeeds.
func TestOpenRandomHistoriesStillFail(t *testing.T) {
	for seed, expectedMessage := range map[int]string{13368: "an edit was displaced", 13564: "an edit was displaced", 18713: "did not reopen"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pattern := fmt.Sprintf("^TestRandomHistories$/^%d$", seed)
			output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run", pattern, "-histories", fmt.Sprint(seed+1)).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), expectedMessage)
		})
	}
}
