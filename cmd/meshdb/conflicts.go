package main

import (
	"net/url"

	"github.com/spf13/cobra"

	"meshdb/internal/conflict"
)

func newConflictsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "conflicts --data DIR [ID]",
		Short: "List open conflicts, with who wrote what",
		Long:  `List the open conflicts, or show one. Nodes with the same commits list the same conflicts. Close them with "meshdb resolve".`,
		Example: `  meshdb conflicts --data north
  meshdb conflicts --data north --table prescriptions --kind update --json`,
		Args: acceptArguments(0, 1),
	}
	query := url.Values{}
	addParameterFlag(command, query, "table", tableFilterUsage)
	addParameterFlag(command, query, "kind", kindFilterUsage)
	addParameterFlag(command, query, "commit", commitFilterUsage)
	addPageFlags(command, query)
	return newClientCommand(command, func(i *invocation) error {
		if len(i.arguments) == 1 {
			return readAPI(i, getConflictPath(i.arguments[0]), nil, func(open conflict.Conflict) { printConflict(i, open) })
		}
		return readAPI(i, "/conflicts", query, func(listing conflict.Listing) {
			for _, open := range listing.Conflicts {
				printConflict(i, open)
				i.printLine("")
			}
			printPageEnd(i, len(listing.Conflicts), listing.ConflictCount, "open conflict")
		})
	})
}

const (
	tableFilterUsage  = "only conflicts in this `TABLE`"
	kindFilterUsage   = "only conflicts of this `KIND`: update, delete, foreign_key, unique, check or schema"
	commitFilterUsage = "only conflicts that hold a version from this `COMMIT`"
)

func getConflictPath(id string) string { return "/conflicts/" + url.PathEscape(id) }

func printConflict(i *invocation, open conflict.Conflict) {
	i.printLine("%s  %s  %s %s", open.ID, open.Kind, formatRowName(open.RowName), open.Column)
	i.printLine("  %s", open.Detail)
}
