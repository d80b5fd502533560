package main

import (
	"errors"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/history"
	"meshdb/internal/model/schema"
)

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "policy --data DIR [TABLE COLUMN POLICY]",
		Short: "List or set how concurrent edits of a column merge",
		Long: `List the columns that have a merge policy, or set the policy of one column, as a schema change.

Policies:
  conflict  different values are an update conflict; the default
  latest    the highest version is shown
  max       the greatest value is shown
  sum       the differences of concurrent updates add up`,
		Example: `  meshdb policy --data north
  meshdb policy --data north users last_login latest`,
		Args: acceptArguments(0, 3),
	}
	var request api.PolicyRequest
	addCommitFlags(command, &request.CommitOptions)
	return newClientCommand(command, func(i *invocation) error {
		if len(i.arguments) == 0 {
			return callAPI(i, "Listing policies", http.MethodGet, "/policies", nil, func(list api.PolicyList) {
				table := terminal.NewTable(i.output, "TABLE", "COLUMN", "POLICY")
				for _, listed := range list.Policies {
					table.AddRow(listed.Database+"."+listed.Table, listed.Column, listed.Policy)
				}
				table.Flush()
			})
		} else if len(i.arguments) < 3 {
			return addUsageHint(command, errors.New("give a table, a column and a policy, or no argument"))
		}
		request.Table, request.Column, request.Policy = i.arguments[0], i.arguments[1], schema.Policy(i.arguments[2])
		if databaseName, tableName, isQualified := strings.Cut(request.Table, "."); isQualified {
			request.Database, request.Table = databaseName, tableName
		}
		return callAPI(i, "Setting the policy", http.MethodPost, "/policies", request, func(result history.CommitResult) { printCommitResult(i, result) })
	})
}
