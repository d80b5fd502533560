package main

import (
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/base/terminal"
	"meshdb/internal/history"
)

func newShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show --data DIR COMMIT",
		Short:   "Show a commit and the values it changed",
		Example: "  meshdb show --data north 9f3c0a17be52d4c8-41",
		Args:    acceptArguments(1, 1),
	}
	query := url.Values{}
	addChangeFlags(command, query)
	addParameterFlag(command, query, "branch", "look in the log of the branch `NAME`")
	return newClientCommand(command, func(i *invocation) error {
		return readAPI(i, "/commits/"+url.PathEscape(i.arguments[0]), query, func(detail history.CommitDetail) {
			printCommit(i, detail)
			i.printLine("")
			printChanges(i, detail.Changes)
		})
	})
}

func printCommit(i *invocation, detail history.CommitDetail) {
	commit := detail.Commit
	var parents []string
	for _, parent := range commit.Parents {
		parents = append(parents, parent.String())
	}
	table := terminal.NewTable(i.output)
	defer table.Flush()
	table.AddRow("Commit", commit.ID)
	table.AddRow("Kind", commit.Kind)
	table.AddRow("Author", formatAuthor(commit)+" on "+commit.Node)
	table.AddRow("Time", terminal.FormatTime(commit.Time))
	table.AddRow("Arrived", terminal.FormatExactTime(commit.ArrivalTime))
	table.AddRow("Parents", strings.Join(parents, " "))
	if commit.Message != "" {
		table.AddRow("Message", commit.Message)
	}
	if !detail.RevertedBy.IsZero() {
		table.AddRow("Reverted by", detail.RevertedBy)
	}
}
