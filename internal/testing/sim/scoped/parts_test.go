package scoped

import "testing"

// firstSmallStepSeed starts the seeds whose downloads have shared parts, several frames and chunks, and an early install.
const firstSmallStepSeed = 2_000_000

// getStepBytes returns store.Options.StepBytes for the nodes of a history.
func getStepBytes(seed uint64) int {
	if seed < firstSmallStepSeed {
		return 0
	}
	return 2048 << (seed / 2 % 4)
}

func TestPromisesHoldWithSmallParts(t *testing.T) {
	seeds := []uint64{firstSmallStepSeed, firstSmallStepSeed + 3, firstSmallStepSeed + 5}
	runHistories(t, seeds, func(t *testing.T, seed uint64) { runFaultHistory(t, seed, false) })
}
