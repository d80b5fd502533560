package scopelink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/scope"
)

func TestPinExpiresOnlyByItsSignersClockOrByElapsedTime(t *testing.T) {
	t.Parallel()
	const month = int64(31 * 24 * time.Hour)
	for name, test := range map[string]struct {
		serverIndex               int
		clockOffset, uptimeOffset int64
		expectedPinCount          int
	}{
		"signer's clock":         {0, month, 0, 0},
		"signer's uptime":        {0, 0, month, 0},
		"another server's clock": {1, month, 0, 1},
		"another server's time":  {1, 0, month, 0},
	} {
		t.Run(name, func(t *testing.T) {
			_, servers := newTestFleet(t, 2)
			servers[0].changeScope(scope.Change{Pin: &scope.Pin{Scope: "1", Key: []byte{1}, ExpiresAt: time.Now().Add(scope.PinDuration)}})
			servers[1].syncWith(servers[0], localPath)
			server := servers[test.serverIndex]
			require.NoError(t, server.replica.Authority.ReleaseExpiredPins(t.Context(), true))
			server.clockOffset.Store(test.clockOffset)
			server.uptimeOffset.Store(test.uptimeOffset)
			require.NoError(t, server.replica.Authority.ReleaseExpiredPins(t.Context(), true))
			definitions, err := server.replica.Authority.GetScopeDefinitions()
			require.NoError(t, err)
			require.Len(t, definitions.Pins, test.expectedPinCount)
		})
	}
}
