package main

import (
	"math"
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/api"
	"meshdb/internal/history"
	"meshdb/internal/terminal"
)

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert --data DIR COMMIT...",
		Short: "Undo commits with a new, inverse commit",
		Long: `Undo one or more commits, made on any node, as one new commit. Later edits stay visible, and each one that
overlaps the revert becomes a conflict. Newer rows that refer to a changed row are listed for review.`,
		Example: `  meshdb revert --data north 9f3c0a17be52d4c8-41 --dry-run
  meshdb revert --data north 9f3c0a17be52d4c8-41 -m "Two different patients"`,
		Args: acceptArguments(1, math.MaxInt),
	}
	var request api.RevertRequest
	addCommitFlags(command, &request.CommitOptions)
	return newClientCommand(command, func(i *invocation) error {
		request.Commits = i.arguments
		return callAPI(i, "Reverting", http.MethodPost, "/revert", request, func(result history.RevertResult) {
			printCommitResult(i, result.CommitResult)
			printDependentRows(i, result)
		})
	})
}

func printCommitResult(i *invocation, result history.CommitResult) {
	rows, conflicts := terminal.FormatCount(result.RowCount, "row"), terminal.FormatCount(result.ConflictCount, "conflict")
	switch {
	case result.DryRun:
		i.printLine("Dry run: this would change %s and open %s.", rows, conflicts)
	case result.Commit.IsZero():
		i.printLine("There was nothing to commit.")
	default:
		i.printLine("Commit %s changed %s and opened %s.", result.Commit, rows, conflicts)
	}
}

func printDependentRows(i *invocation, result history.RevertResult) {
	const maxListedCount = 100
	if result.DependentRowCount == 0 {
		return
	}
	i.printLine("Review the newer rows that refer to a changed row (%d):", result.DependentRowCount)
	table := terminal.NewTable(i.output, "ROW", "REFERS TO", "WRITTEN IN")
	for _, row := range result.DependentRows[:min(len(result.DependentRows), maxListedCount)] {
		table.AddRow(formatRowName(row.RowName), formatRowName(row.Parent), row.Commit)
	}
	table.Flush()
	if result.DependentRowCount > maxListedCount {
		i.printLine("Listed the first %d; --json lists up to %d.", maxListedCount, history.MaxDependentRowCount)
	}
}
