package scoped

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The seeds are those of journal/scope-simulator.md. A child process runs each, because a history reports through its testing.T.
func TestOpenScopedHistoriesStillFail(t *testing.T) {
	requireFailures(t, "TestScopedAndFullLaptopsGiveEqualResults", `only in the scoped fleet: foreign_key\|results\|\[1144\]`, 550136)
	requireFailures(t, "TestScopedAndFullLaptopsGiveEqualResults", `only in the scoped fleet: foreign_key\|results\|\[1217\]`, 950391)
	requireFailures(t, "TestScopedAndFullLaptopsGiveEqualResults", `does not contain "visits\|\[1064\]"`, 950164)
	// journal/scoped-servers.md
	requireFailures(t, "TestClinicSyncSucceeds", "cannot be compared", 1_000_001, 2_000_001)
}

func requireFailures(t *testing.T, testName, outputPattern string, seeds ...int) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint(testName, ",seed=", seed), func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+testName+"$", "-histories=1", fmt.Sprint("-seed=", seed)).CombinedOutput()
			require.Error(t, err, "seed %d passes; if its bug is fixed, make it an ordinary test", seed)
			require.Regexp(t, outputPattern, string(output))
		})
	}
}
