package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/app/node"
	"meshdb/internal/base/terminal"
)

func newGCCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gc --data DIR",
		Short: "Prune old history and collect tombstones now",
		Long: `Prune old commits and drop the values of deleted rows, as a serving node does in the background.
Tables and conflicts do not change, but this node can no longer revert what it has pruned.
A commit that no other node has confirmed is kept.`,
		Example: "  meshdb gc --data north --older-than 30d",
	}
	var olderThan node.Duration
	command.Flags().Var(durationFlag{&olderThan}, "older-than", "the age to collect from")
	command.Flags().Lookup("older-than").DefValue = "the --retention of the last serve"
	evictsValues := command.Flags().Bool("evict-values", false, "on a serving laptop, also drop the lazy values that two servers answer that they hold")
	return newClientCommand(command, func(i *invocation) error {
		request := api.CollectionRequest{EvictsValues: *evictsValues}
		if command.Flags().Changed("older-than") {
			request.OlderThan = &olderThan
		}
		return callAPI(i, "Collecting", http.MethodPost, "/gc", request, func(result api.CollectionResult) {
			i.printLine("Collected %s and pruned %s.",
				terminal.FormatCount(result.TombstonesCollected, "tombstone"), terminal.FormatCount(result.CommitsPruned, "commit"))
			if *evictsValues {
				i.printLine("Evicted %s, and kept %s.", formatValues(result.Eviction.Evicted), formatValues(result.Eviction.Kept))
			}
		})
	})
}
