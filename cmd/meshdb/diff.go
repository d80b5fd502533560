package main

import (
	"bytes"
	"errors"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/node"
	"meshdb/internal/base/terminal"
	"meshdb/internal/history"
)

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff --data DIR {FROM [TO] | --branch NAME}",
		Short: "Show the net change between two commits, or on a branch",
		Long: `Show how the tables changed on this node after the commit FROM, through the commit TO or the latest one.
With only --branch, show the branch's changes since its last merge.`,
		Example: `  meshdb diff --data north 9f3c0a17be52d4c8-41
  meshdb diff --data north --branch study`,
		Args: acceptArguments(0, 2),
	}
	query := url.Values{}
	addChangeFlags(command, query)
	addParameterFlag(command, query, "branch", "the branch `NAME`")
	return newClientCommand(command, func(i *invocation) error {
		path := "/diff"
		switch {
		case len(i.arguments) > 0:
			query.Set("from", i.getArgument(0))
			query.Set("to", i.getArgument(1))
		case query.Get("branch") != "":
			path = getBranchPath(query.Get("branch")) + "/diff"
		default:
			return addUsageHint(command, errors.New("name a commit or a --branch"))
		}
		return readAPI(i, path, query, func(changes history.Changes) { printChanges(i, changes) })
	})
}

func addChangeFlags(command *cobra.Command, query url.Values) {
	addParameterFlag(command, query, "table", "only rows of this `TABLE`")
	addPageFlags(command, query)
}

func printChanges(i *invocation, changes history.Changes) {
	for _, statement := range changes.SchemaChanges {
		i.printLine("%s", statement)
	}
	for _, row := range changes.Rows {
		i.printLine("%s %s%s%s", describeAction(row.Action, row.Outcome), formatRowName(row.RowName), describePending(row.IsPending), describeIncomplete(row.IsIncomplete))
		printColumnChanges(i, row.Columns)
	}
	printPageEnd(i, len(changes.Rows), changes.RowCount, "changed row")
}

// htmlUnescaper undoes the escapes that encoding/json adds for HTML. Its first pair skips an escaped backslash.
var htmlUnescaper = strings.NewReplacer(`\\`, `\\`, `\u003c`, "<", `\u003e`, ">", `\u0026`, "&")

func printColumnChanges(i *invocation, columns []history.ColumnChange) {
	table := terminal.NewTable(i.output)
	defer table.Flush()
	for _, column := range columns {
		change := string(column.Before) + string(column.After)
		if column.Before != nil && column.After != nil {
			change = string(column.Before) + " -> " + string(column.After)
		}
		if len(column.Discarded) > 0 && bytes.Equal(column.Before, column.After) {
			change = string(column.After)
		}
		for _, discarded := range column.Discarded {
			change += " (discarded " + string(discarded) + ")"
		}
		table.AddRow("  "+column.Column, htmlUnescaper.Replace(change)+describeUnapplied(column))
	}
}

func describeAction(action, outcome string) string {
	if outcome == "" {
		return action
	}
	return action + " (" + strings.ReplaceAll(outcome, "_", " ") + ")"
}

func describePending(isPending bool) string {
	if isPending {
		return " (not applied; opened a conflict)"
	}
	return ""
}

func describeUnapplied(column history.ColumnChange) string {
	if column.Policy != "" {
		return " (overlaps another edit; the policy " + string(column.Policy) + " decides which is shown)"
	}
	return describePending(column.IsPending)
}

func describeIncomplete(isIncomplete bool) string {
	if isIncomplete {
		return " (prior values are not retained on this node)"
	}
	return ""
}

func printPageEnd(i *invocation, listedCount, totalCount int, noun string) {
	if listedCount < totalCount {
		i.printLine("Listed %d of %s; see --limit and --offset.", listedCount, terminal.FormatCount(totalCount, noun))
	} else {
		i.printLine("%s.", terminal.FormatCount(totalCount, noun))
	}
}

func formatRowName(row history.RowName) string {
	name := row.Table + " " + string(row.Key)
	if row.Database != node.DefaultDatabase && row.Database != "" {
		name = row.Database + "." + name
	}
	return name
}
