package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/base/terminal"
)

func TestTimeFlagsReadWhatCommandsAndSQLPrint(t *testing.T) {
	defer func(zone *time.Location) { terminal.HostZone = zone }(terminal.HostZone)
	instant := time.Date(2027, 1, 5, 2, 30, 15, 123456000, time.UTC)
	for _, offsetSeconds := range []int{0, -6 * 3600, 5*3600 + 1800} {
		terminal.HostZone = time.FixedZone("host", offsetSeconds)
		for text, expected := range map[string]time.Time{
			terminal.FormatTime(instant): instant.Truncate(time.Second), terminal.FormatExactTime(instant): instant, "2027-01-05 02:30:15.123456": instant,
		} {
			parsed, err := parseTime(text, time.Time{})
			require.NoError(t, err)
			require.True(t, parsed.Equal(expected), "text=%q, parsed=%s", text, parsed)
		}
	}
}
