package main

import (
	"net/url"

	"github.com/spf13/cobra"

	"meshdb/internal/base/terminal"
	"meshdb/internal/history"
)

func newReviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "review --data DIR COMMIT",
		Short: "List the rows to review after a revert",
		Long: `List the rows that were written while a reverted commit was in effect, and that refer to a row which the revert
changed or moved references away from. COMMIT is the revert or the reverted commit. The list includes rows
that arrived after the revert.`,
		Example: `  meshdb review --data north 9f3c0a17be52d4c8-41`,
		Args:    acceptArguments(1, 1),
	}
	query := url.Values{}
	addPageFlags(command, query)
	addParameterFlag(command, query, "branch", "look in the branch `NAME`")
	return newClientCommand(command, func(i *invocation) error {
		return readAPI(i, "/commits/"+url.PathEscape(i.arguments[0])+"/review", query, func(review history.Review) {
			i.printLine("Revert %s has %s to review.", review.Commit, terminal.FormatCount(review.DependentRowCount, "row"))
			if len(review.DependentRows) > 0 {
				printDependentRows(i, review.DependentRows)
			}
			printPageEnd(i, len(review.DependentRows), review.DependentRowCount, "row")
		})
	})
}

func printDependentRows(i *invocation, rows []history.DependentRow) {
	table := terminal.NewTable(i.output, "ROW", "REFERS TO", "WRITTEN IN")
	defer table.Flush()
	for _, row := range rows {
		table.AddRow(formatRowName(row.RowName), formatRowName(row.Parent), row.Commit)
	}
}
