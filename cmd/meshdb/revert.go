package main

import (
	"math"
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/history"
)

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert --data DIR COMMIT...",
		Short: "Undo commits with a new, inverse commit",
		Long: `Undo one or more commits, made on any node, as one new commit. Later edits stay visible, and each one that
overlaps the revert becomes a conflict. Newer rows that refer to an affected row are listed; see "meshdb review".`,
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
			printReviewList(i, result.ReviewList)
		})
	})
}

func printCommitResult(i *invocation, result history.CommitResult) {
	rows, conflicts := terminal.FormatCount(result.RowCount, "row"), terminal.FormatCount(result.ConflictCount, "conflict")
	switch {
	case result.DryRun:
		i.printLine("Dry run: this would change %s and open %s.", rows, conflicts)
		if result.Preview != nil {
			printPreview(i, result.Preview)
		}
	case result.Commit.IsZero():
		i.printLine("There was nothing to commit.")
	default:
		i.printLine("Commit %s changed %s and opened %s.", result.Commit, rows, conflicts)
	}
}

func printPreview(i *invocation, preview *history.Preview) {
	for _, change := range preview.SchemaChanges {
		i.printLine("%s", change)
	}
	if len(preview.Tables) > 0 {
		table := terminal.NewTable(i.output, "TABLE", "INSERTED", "UPDATED", "DELETED", "RESTORED")
		for _, rows := range preview.Tables {
			table.AddRow(rows.Database+"."+rows.Table, rows.InsertedCount, rows.UpdatedCount, rows.DeletedCount, rows.RestoredCount)
		}
		table.Flush()
	}
	if preview.UnappliedValueCount > 0 {
		i.printLine("It would not apply %s, because of a column's policy. No conflict would open for that.", terminal.FormatCount(preview.UnappliedValueCount, "value"))
	}
	for _, unapplied := range preview.UnappliedValues {
		i.printLine("  %s %s: %s stays, in place of %s (%s)", formatRowName(unapplied.RowName), unapplied.Column, unapplied.ShownValue, unapplied.Value, unapplied.Policy)
	}
	if preview.IsIrreversible {
		i.printLine("It could not be reverted.")
	}
	i.printLine("It would close %s. Preview token: %s", terminal.FormatCount(preview.ClosedConflictCount, "conflict"), preview.Token)
}

func printReviewList(i *invocation, list history.ReviewList) {
	const maxListedCount = 100
	if list.DependentRowCount == 0 {
		return
	}
	i.printLine("Review the newer rows that refer to an affected row (%d):", list.DependentRowCount)
	printDependentRows(i, list.DependentRows[:min(len(list.DependentRows), maxListedCount)])
	if list.DependentRowCount > maxListedCount {
		i.printLine(`Listed the first %d; after the revert, "meshdb review" lists all.`, maxListedCount)
	}
}
