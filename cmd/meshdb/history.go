package main

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/base/terminal"
	"meshdb/internal/history"
)

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history --data DIR TABLE KEY",
		Short: "Show each version of one row",
		Long: `Show each retained change to one row, newest first, with its author, time and version vector.
KEY is the primary key's value, or a JSON array for a key of several columns.`,
		Example: `  meshdb history --data north patients 17
  meshdb history --data north stock '["north", 204]'`,
		Args: acceptArguments(2, 2),
	}
	query := url.Values{}
	addParameterFlag(command, query, "branch", "look at the branch `NAME`")
	return newClientCommand(command, func(i *invocation) error {
		query.Set("table", i.arguments[0])
		query.Set("row_key", i.arguments[1])
		return readAPI(i, "/history", query, func(row history.RowHistory) { printRowHistory(i, row) })
	})
}

func printRowHistory(i *invocation, row history.RowHistory) {
	state := "shown"
	if row.Values == nil {
		state = "deleted"
	}
	i.printLine("%s is %s, and has %s.", formatRowName(row.RowName), state, terminal.FormatCount(len(row.Events), "retained version"))
	for _, event := range row.Events {
		var vector []string
		for _, name := range slices.Sorted(maps.Keys(event.VersionVector)) {
			vector = append(vector, name+"="+event.VersionVector[name].String())
		}
		i.printLine("")
		i.printLine("%s in %s %s%s%s", describeAction(event.Action, event.Outcome), event.Commit.ID, describeWriter(event.Commit),
			describePending(event.IsPending), describeIncomplete(event.IsIncomplete))
		if len(vector) > 0 {
			i.printLine("version vector: %s", strings.Join(vector, " "))
		}
		printColumnChanges(i, event.Columns)
	}
}

// describeWriter says who made a commit, where and when.
func describeWriter(commit history.Commit) string {
	if commit.IsPruned {
		return "on " + commit.Node + " (pruned)"
	}
	text := fmt.Sprintf("by %s on %s at %s", formatAuthor(commit), commit.Node, terminal.FormatTime(commit.Time))
	if !commit.ArrivalTime.IsZero() && commit.ArrivalTime.Sub(commit.Time).Abs() >= time.Minute {
		text += ", arrived at " + terminal.FormatExactTime(commit.ArrivalTime)
	}
	return text
}

// formatAuthor returns a commit's account, with its application user if it has one.
func formatAuthor(commit history.Commit) string {
	if commit.User == "" {
		return commit.Author
	}
	return commit.Author + " (" + commit.User + ")"
}
