package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/sync/peer"
)

func TestStatusOfSyncingScopedNodeSaysWhenItsEditsAreSafe(t *testing.T) {
	var report api.Status
	report.Scope, report.Sync.State = new(peer.ScopeStatus), peer.StateSyncing
	isReportedSafe := func() bool {
		var output strings.Builder
		table := terminal.NewTable(&output)
		addSyncRows(table, report)
		table.Flush()
		return strings.Contains(output.String(), "safe on another node")
	}
	require.True(t, isReportedSafe())
	report.UnconfirmedValueCount = 1
	require.False(t, isReportedSafe())
	report.UnconfirmedValueCount, report.UnconfirmedCommitCount = 0, 1
	require.False(t, isReportedSafe())
}
