package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerThatFiresAfterCloseDoesNotAdvanceTheMachine(t *testing.T) {
	t.Parallel()
	network := createFounder(t, "server").network
	require.NoError(t, network.Close())
	network.deadline = time.Hour
	network.handleTimer()
	require.Equal(t, time.Hour, network.deadline)
}
