package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/sync/peer"
)

func newSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "sync --data DIR {--peer HOST:PORT | HOST:PORT}",
		Short:   "Exchange commits with one member now",
		Long:    "Exchange commits with the member at a sync address, and return once each side durably holds all that the other had.\nA server of the two then holds their lazy values too.",
		Example: "  meshdb sync --data laptop --peer north.example:7470",
		Args:    acceptArguments(0, 1),
	}
	address := command.Flags().String("peer", "", "the member's sync address `HOST:PORT`")
	isRowsOnly := addRowsOnlyFlag(command)
	return newClientCommand(command, func(i *invocation) error {
		if (*address == "") == (len(i.arguments) == 0) {
			return addUsageHint(command, errors.New("name one peer"))
		}
		return syncWithPeer(i, cmp.Or(*address, i.getArgument(0)), *isRowsOnly)
	})
}

func addRowsOnlyFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("rows-only", false, "return once the rows are shown, and leave their history and lazy values to the serving node or the next sync")
}

func describePendingHistory(commitCount int64) string {
	return "rows are shown; log and revert await the history of " + terminal.FormatCount(commitCount, "commit")
}

func syncWithPeer(i *invocation, address string, isRowsOnly bool) error {
	stopProgress := terminal.ShowProgress(func() string { return describeSync(i, address) })
	traffic, err := i.client.RequestSync(i.ctx, api.SyncRequest{Peer: address, WaitsForHistory: !isRowsOnly, WaitsForValues: new(!isRowsOnly)})
	stopProgress()
	if err != nil {
		return err
	}
	return i.printResult(traffic, func() {
		i.printLine("In sync with %s: sent %s (%s), received %s (%s).", address,
			terminal.FormatCount(traffic.CommitsSent, "commit"), terminal.FormatBytes(traffic.BytesSent),
			terminal.FormatCount(traffic.CommitsReceived, "commit"), terminal.FormatBytes(traffic.BytesReceived))
		status, _ := i.client.GetStatus(i.ctx)
		if status.UnconfirmedValueCount > 0 {
			i.printLine("Only here: %s.", describeUnconfirmedValues(status))
		}
		if status.PendingHistoryCommitCount > 0 {
			i.printLine("The %s.", describePendingHistory(status.PendingHistoryCommitCount))
		}
	})
}

func describeSync(i *invocation, address string) string {
	status, _ := i.client.GetStatus(i.ctx)
	hasCommitBacklog := status.Sync.Sending.RemainingCommits+status.Sync.Receiving.RemainingCommits > 0
	if !hasCommitBacklog && status.UnconfirmedValueCount > 0 {
		return "Sending: " + formatValues(status.GetUnconfirmed()) + " left"
	}
	if !hasCommitBacklog && status.MissingValueCount > 0 {
		return "Receiving: " + formatValues(status.GetMissing()) + " left"
	}
	if isOnlyReceiving(status) {
		return "This node's edits are safe on another node. Receiving: " + describeProgress(status.Sync.Receiving, status.GetMissing())
	} else if status.Sync.State == peer.StateSyncing {
		return fmt.Sprintf("Sending: %s. Receiving: %s",
			describeProgress(status.Sync.Sending, status.GetUnconfirmed()), describeProgress(status.Sync.Receiving, status.GetMissing()))
	}
	if status.PendingHistoryCommitCount > 0 {
		return "The " + describePendingHistory(status.PendingHistoryCommitCount)
	}
	return "Syncing with " + address
}
