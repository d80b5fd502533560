package main

import (
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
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

func newMarkReviewedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mark-reviewed --data DIR COMMIT TABLE ROW_KEY WRITTEN_IN",
		Short: "Remove a checked row from a review list",
		Long: `Record that a row of the review list of COMMIT refers to the right parent. TABLE, ROW_KEY and WRITTEN_IN are as
"meshdb review" prints them. The mark is a commit, which reaches every node and can be reverted.`,
		Example: `  meshdb mark-reviewed --data north 9f3c0a17be52d4c8-41 visits 11 9f3c0a17be52d4c8-43`,
		Args:    acceptArguments(4, 4),
	}
	var request api.ReviewMarkRequest
	command.Flags().StringVar(&request.ForeignKey, "foreign-key", "", "mark only the reference of the foreign key `NAME`")
	command.Flags().StringVarP(&request.Message, "message", "m", "", "record `TEXT` as the commit's message")
	return newClientCommand(command, func(i *invocation) error {
		request.Table, request.RowKey, request.Commit = i.arguments[1], i.arguments[2], i.arguments[3]
		return callAPI(i, "Marking", http.MethodPost, "/commits/"+url.PathEscape(i.arguments[0])+"/review", request, func(result history.CommitResult) {
			i.printLine("Commit %s marked the row as reviewed.", result.Commit)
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
