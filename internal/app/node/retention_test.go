package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDurationText(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"90d": 90 * day, "0s": 0, "0": 0, "-720h": -30 * day, "-1d12h": -36 * time.Hour, "+0.5d": 12 * time.Hour,
	} {
		var parsed, reparsed Duration
		require.NoError(t, parsed.UnmarshalText([]byte(text)))
		require.Equal(t, Duration(expected), parsed)
		require.NoError(t, reparsed.UnmarshalText([]byte(parsed.String())))
		require.Equal(t, parsed, reparsed)
	}
	for _, text := range []string{"", "30", "d", "1.2.3d", "30 days", "999999d"} {
		require.ErrorContains(t, new(Duration).UnmarshalText([]byte(text)), "is not a duration")
	}
}
