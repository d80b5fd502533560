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
	for seed, expectedMessage := range map[int]string{
		40259: "is neither in effect nor in a conflict",
		52947: "loses:",
		53714: "has no tag",
		60574: "gives another result than full history",
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			arguments := []string{"-test.run", "^TestWideIntentHistories$", "-seed", fmt.Sprint(seed), "-histories", "1"}
			output, err := exec.CommandContext(t.Context(), os.Args[0], arguments...).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), expectedMessage)
		})
	}
}
