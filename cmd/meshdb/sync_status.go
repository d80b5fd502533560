package main

import (
	"fmt"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/peer"
)

// addSyncRows adds the rows of the status table that say whether the node is in sync.
func addSyncRows(table *terminal.Table, report api.Status) {
	status := report.Sync
	if status.State == peer.StateInterrupted && status.Problem != nil && status.Problem.Code == peer.ProblemUploadOnly {
		table.AddRow("Sync", "INCOMPLETE: "+status.Problem.Message)
		table.AddRow("Complete as of", terminal.FormatTime(status.CompleteAsOf))
		return
	}
	table.AddRow("Sync", map[string]string{
		peer.StateComplete:    "complete",
		peer.StateSyncing:     "in progress",
		peer.StateInterrupted: "INTERRUPTED before it was complete; it continues at the next connection",
		peer.StateOffline:     "not connected",
	}[status.State])
	if status.State == peer.StateSyncing && status.LagSeconds > 0 {
		table.AddRow("Behind by", (time.Duration(status.LagSeconds) * time.Second).String())
	}
	if isOnlyReceiving(report) {
		table.AddRow("Own edits", "safe on another node")
	}
	if status.Problem != nil {
		table.AddRow("Cannot sync", status.Problem.Message)
	}
	if status.State == peer.StateSyncing || status.State == peer.StateInterrupted {
		table.AddRow("Sending", describeProgress(status.Sending, report.GetUnconfirmed()))
		table.AddRow("Receiving", describeProgress(status.Receiving, report.GetMissing()))
	}
	table.AddRow("Complete as of", terminal.FormatTime(status.CompleteAsOf))
}

// isOnlyReceiving reports whether a scoped node is syncing, and a peer has confirmed all of its commits and lazy values.
func isOnlyReceiving(report api.Status) bool {
	return report.Scope != nil && report.Sync.State == peer.StateSyncing && report.UnconfirmedCommitCount == 0 && report.UnconfirmedValueCount == 0
}

// describeProgress takes the progress of one direction, and the lazy values that follow its commits.
func describeProgress(progress peer.TransferProgress, values valuestore.Totals) string {
	text := terminal.FormatBytes(progress.DoneBytes)
	if progress.RemainingCommits > 0 {
		text = terminal.FormatCount(progress.RemainingCommits, "commit") + " left, " + text
	} else if progress.DoneBytes >= progress.TotalBytes { // the download of a scope has no commits
		if values.Count > 0 {
			return formatValues(values) + " left"
		}
		return "done"
	}
	if progress.TotalBytes > 0 {
		text += " of " + terminal.FormatBytes(progress.TotalBytes)
	}
	if progress.SecondsLeft > 0 {
		text += fmt.Sprintf(", about %s more", time.Duration(progress.SecondsLeft)*time.Second)
	}
	return text
}
