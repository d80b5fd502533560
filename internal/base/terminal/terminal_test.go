package terminal

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableEscapesWhatATerminalWouldActOn(t *testing.T) {
	var output strings.Builder
	table := NewTable(&output, "ID", "NOTES")
	table.AddRow(1, "\x1b[2Jcafé\ta\nb")
	table.AddRow(100, "\u202e\u009b\xff")
	table.Flush()
	require.Equal(t, "ID   NOTES\n"+`1    \x1b[2Jcafé\ta\nb`+"\n"+`100  \u202e\u009b\xff`+"\n", output.String())
}

func TestFormatBytes(t *testing.T) {
	for byteCount, expected := range map[int64]string{999: "999 B", 1000: "1.0 kB", 12_345_678: "12.3 MB", 5e15: "5000.0 TB"} {
		require.Equal(t, expected, FormatBytes(byteCount))
	}
}
