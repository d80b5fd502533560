package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowthIsConstantHeadroomWithinBounds(t *testing.T) {
	for liveBytes, expectedPercent := range map[uint64]int{0: 400, 32 << 20: 200, 128 << 20: 50, 1 << 30: 20} {
		require.Equal(t, expectedPercent, getGrowthPercent(liveBytes), "live bytes %d", liveBytes)
	}
}
