package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShellKeepsTabsAndLongLines(t *testing.T) {
	lines := []string{"2\t50 mg", strings.Repeat("12345, é\t", 1500), "short"}
	input := newShellInput(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(strings.Repeat("erased ", 1000) + "\x15" + strings.Join(lines, "\r") + "\r"), io.Discard})
	for _, expected := range lines {
		line, err := input.readEditedLine()
		require.NoError(t, err)
		require.Equal(t, expected, line)
	}
}
