package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/history"
)

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge --data DIR BRANCH",
		Short: "Merge a branch's changes into the node",
		Long: `Apply a branch's net changes since its last merge as one commit, which syncs and can be reverted.
A cell that was edited on the node meanwhile keeps its value and becomes a conflict.`,
		Example: `  meshdb merge --data north study --dry-run
  meshdb merge --data north study -m "Normalise phone numbers"`,
		Args: acceptArguments(1, 1),
	}
	var options history.CommitOptions
	addCommitFlags(command, &options)
	return newClientCommand(command, func(i *invocation) error {
		return callAPI(i, "Merging", http.MethodPost, getBranchPath(i.arguments[0])+"/merge", options, func(result history.CommitResult) {
			printCommitResult(i, result)
		})
	})
}
