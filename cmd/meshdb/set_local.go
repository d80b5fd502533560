package main

import (
	"math"
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/history"
)

func newSetLocalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-local --data DIR TABLE...",
		Short: "Keep the rows of empty tables on the node that writes them",
		Long: `Make empty tables node-local, as a schema change. Their definitions replicate, and their rows do not.
Name all tables that foreign keys connect in one command.`,
		Example: "  meshdb set-local --data north sessions wiki.objectcache",
		Args:    acceptArguments(1, math.MaxInt),
	}
	var request api.LocalTablesRequest
	addCommitFlags(command, &request.CommitOptions)
	return newClientCommand(command, func(i *invocation) error {
		request.Tables = i.arguments
		return callAPI(i, "Changing the tables", http.MethodPost, "/local-tables", request, func(result history.CommitResult) { printCommitResult(i, result) })
	})
}
