package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/peer"
)

type statusReport struct {
	api.Status
	// Peers lists the members that this node has had contact with.
	Peers  []peer.Member `json:"peers"`
	Digest *api.Digest   `json:"digest,omitempty"`
	// UnmergedBranchCommitCount is nil if the branches could not be read.
	UnmergedBranchCommitCount *int `json:"unmerged_branch_commit_count"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --data DIR",
		Short: "Show the node's data, unsynced commits and peers",
		Example: `  meshdb status --data laptop
  meshdb status --data laptop --digest --json`,
	}
	hasDigest := command.Flags().Bool("digest", false, "also read all rows, for digests to compare with another node's")
	return newInspectingCommand(command, func(i *invocation) (err error) {
		var report statusReport
		if report.Status, err = i.client.GetStatus(i.ctx); err != nil {
			return err
		}
		var members api.MemberList
		if err := i.client.Call(i.ctx, http.MethodGet, "/members", nil, &members); err != nil {
			return err
		}
		report.Peers = slices.DeleteFunc(members.Members, func(member peer.Member) bool {
			return member.LastDirectContact.IsZero()
		})
		report.UnmergedBranchCommitCount = countUnmergedBranchCommits(i, report.IsServing)
		if *hasDigest {
			if err := i.client.Call(i.ctx, http.MethodGet, "/digest", nil, &report.Digest); err != nil {
				return err
			}
		}
		return i.printResult(report, func() { printStatus(i, report) })
	})
}

func printStatus(i *invocation, report statusReport) {
	table := terminal.NewTable(i.output)
	table.AddRow("Node", report.Node)
	table.AddRow("Cluster", report.Cluster)
	table.AddRow("Files", describeEncryption(report.EncryptionStatus))
	for _, finding := range report.Damage {
		table.AddRow("Damage", finding.File+": "+finding.Problem+"; run `meshdb repair`")
	}
	if report.IsDiskStalled {
		table.AddRow("Disk", "stalled; writes are waiting")
	}
	if report.IsStoreUnreadable {
		table.AddRow("State", "the store cannot be opened")
		table.Flush()
		return
	}
	table.AddRow("State", describeState(report.Status))
	addSyncRows(table, report.Status)
	addClockRows(table, report.ClockStatus)
	if report.Scope != nil {
		addScopeRows(table, report.Scope)
	}
	if report.ClusterVersion == commit.OldestClusterVersion && report.CommitCount > 0 {
		table.AddRow("Upgrade", fmt.Sprintf("not finalized: the cluster is at version %d; see `meshdb upgrade status`", report.ClusterVersion))
	}
	table.AddRow("Rows", report.RowCount)
	table.AddRow("Commits", report.CommitCount)
	table.AddRow("Only here", describeOnlyHere(report))
	if report.PendingHistoryCommitCount > 0 {
		table.AddRow("History", describePendingHistory(report.PendingHistoryCommitCount))
	}
	if report.MissingValueCount > 0 {
		table.AddRow("Not received", formatValues(report.GetMissing()))
	}
	table.AddRow("Open conflicts", report.OpenConflicts)
	table.AddRow("Tombstones", report.Tombstones)
	table.AddRow("Commit set", report.CommitSet)
	if report.Digest != nil {
		table.AddRow("Table digest", report.Digest.Tables)
		table.AddRow("Conflict digest", report.Digest.Conflicts)
	}
	table.Flush()
	if len(report.Peers) > 0 {
		i.printLine("")
		printPeers(i, report)
	}
}

func addClockRows(table *terminal.Table, clocks peer.ClockStatus) {
	if clocks.OffsetSeconds != 0 {
		table.AddRow("Clock", "WRONG on this node or on its servers: this node is "+describeClockOffset(clocks.OffsetSeconds))
	}
	if len(clocks.OffsetMembers) > 0 {
		table.AddRow("Clock", "WRONG on "+strings.Join(clocks.OffsetMembers, ", ")+"; see `meshdb members`")
	}
	if clocks.LeadSeconds != 0 {
		table.AddRow("Commit clock", describeClockOffset(clocks.LeadSeconds)+" of this node's wall clock")
	}
}

func describeClockOffset(seconds int64) string {
	const day = 24 * time.Hour
	length := (time.Duration(seconds) * time.Second).Abs()
	text := length.String()
	if length >= 2*day {
		text = terminal.FormatCount(int64(length.Round(day)/day), "day")
	}
	if seconds < 0 {
		return text + " behind"
	}
	return text + " ahead"
}

func addScopeRows(table *terminal.Table, scope *peer.ScopeStatus) {
	if scope.Name == "" {
		table.AddRow("Scope", "not downloaded yet")
		return
	}
	table.AddRow("Scope", fmt.Sprintf("%s, downloaded from %s at %s", scope.Name, scope.LastDownloadFrom, terminal.FormatTime(scope.LastDownload)))
	for _, limit := range scope.Limits {
		table.AddRow("Limit", limit)
	}
}

// countUnmergedBranchCommits returns nil if the branches are unavailable. A serving node lists a branch only after its running merge.
func countUnmergedBranchCommits(i *invocation, isServing bool) *int {
	const timeout = 3 * time.Second
	ctx := i.ctx
	if isServing {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	var list api.BranchList
	if i.client.Call(ctx, http.MethodGet, "/branches", nil, &list) != nil {
		return nil
	}
	commitCount := 0
	for _, listed := range list.Branches {
		commitCount += listed.UnmergedCommitCount
	}
	return &commitCount
}

func describeOnlyHere(report statusReport) string {
	var parts []string
	if report.UnconfirmedCommitCount > 0 {
		parts = append(parts, terminal.FormatCount(report.UnconfirmedCommitCount, "commit")+" that no other node has confirmed")
	}
	if report.UnconfirmedValueCount > 0 {
		parts = append(parts, describeUnconfirmedValues(report.Status))
	}
	if report.UnmergedBranchCommitCount == nil {
		parts = append(parts, "any unmerged commits on branches, which cannot be counted now")
	} else if *report.UnmergedBranchCommitCount > 0 {
		parts = append(parts, terminal.FormatCount(*report.UnmergedBranchCommitCount, "unmerged commit")+" on branches")
	}
	return cmp.Or(strings.Join(parts, ", and "), "nothing; every commit is also saved on another node")
}

func describeUnconfirmedValues(status api.Status) string {
	return formatValues(status.GetUnconfirmed()) + " that no other server has confirmed"
}

func describeState(status api.Status) string {
	state := "stopped"
	if status.IsServing {
		state = fmt.Sprintf("serving; sent %s, received %s", terminal.FormatBytes(status.BytesSent), terminal.FormatBytes(status.BytesReceived))
	}
	if !status.IsReady {
		state += "; answers no SQL, because " + status.NotReadyReason
	}
	return state
}

func printPeers(i *invocation, report statusReport) {
	table := terminal.NewTable(i.output, "PEER", "LAST CONTACT", "COMMITS TO SEND", "TO RECEIVE")
	defer table.Flush()
	for _, member := range report.Peers {
		index := slices.IndexFunc(report.Links, func(link peer.Link) bool { return link.Member == member.Name })
		if index < 0 {
			toReceive := "unknown"
			if member.CommitsAhead > 0 {
				toReceive = fmt.Sprint("at least ", member.CommitsAhead)
			}
			table.AddRow(member.Name, terminal.FormatTime(member.LastDirectContact), member.CommitsBehind, toReceive)
		} else {
			table.AddRow(member.Name, "connected", report.Links[index].CommitsToSend, report.Links[index].CommitsToReceive)
		}
	}
}
