package main

import (
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
)

func newVerifyCommand() *cobra.Command {
	return newInspectingCommand(&cobra.Command{
		Use:   "verify --data DIR",
		Short: "Check files, indexes, conflicts and hash chains",
		Long: `Verify the checksums of the node's and its branches' files. Recompute the indexes and conflicts from the rows,
and the hash chains from the log. Exit non-zero if anything is damaged or differs, or if a server has lost a lazy value.`,
		Example: "  meshdb verify --data north",
	}, func(i *invocation) error {
		var report api.VerifyResult
		stopProgress := terminal.ShowProgress(func() string { return describeVerification(i) })
		err := i.client.Call(i.ctx, http.MethodPost, "/verify", nil, &report)
		stopProgress()
		if err != nil {
			return err
		}
		err = i.printResult(report, func() {
			for _, problem := range report.Problems {
				i.printLine("%s", problem)
			}
			if count := report.MissingValues.Count - report.LostValues.Count; count > 0 {
				i.printLine("Yet to arrive from other nodes: %s; see mesh_missing_values.", terminal.FormatCount(count, "lazy value"))
			}
			i.printLine("Checked %d rows, %d index entries, %d conflicts and %d commits: %s.", report.RowCount,
				report.IndexEntryCount, report.ConflictCount, report.CommitCount, terminal.FormatCount(len(report.Problems), "problem"))
		})
		if count := len(report.Problems); count > 0 && count == len(report.ListValueProblems()) {
			return fmt.Errorf("%s is incomplete (%s); sync it with a node that holds the values", i.directory, report.Problems[0])
		} else if count > 0 {
			return fmt.Errorf("%s is damaged (%s); stop the node and run `meshdb repair`", i.directory, report.Problems[0])
		}
		return err
	})
}

func describeVerification(i *invocation) string {
	status, _ := i.client.GetStatus(i.ctx)
	if status.Verification == nil {
		return "Verifying"
	}
	return fmt.Sprintf("Verifying: %d of %d rows", status.Verification.DoneRowCount, status.Verification.TotalRowCount)
}
