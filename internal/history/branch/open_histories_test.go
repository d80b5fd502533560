package branch

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestOpenRandomHistoriesStillFail replays the seeds of TestRandomHistories that journal/acceptance-by-origin.md lists as open, each of
// which is expected to fail. A child process runs each, because a history reports through its testing.T.
func TestOpenRandomHistoriesStillFail(t *testing.T) {
	for seed, expectedMessage := range map[int]string{
		3582: "an edited row was hidden",
		4129: "an edited row was hidden",
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), os.Args[0],
				fmt.Sprintf("-test.run=^TestRandomHistories$/^%d$", seed), fmt.Sprint("-histories=", seed+1)).CombinedOutput()
			require.Error(t, err, "seed %d passes; if its bug is fixed, move it to regressionSeeds", seed)
			require.Contains(t, string(output), expectedMessage)
		})
	}
}
