package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
)

func newResolveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resolve --data DIR [ID] ACTION [VERSION [KEY]]",
		Short: "Resolve one conflict, or many as one commit",
		Long: `Resolve the conflict ID. With a filter or --all, omit the ID to resolve every matching conflict.
A conflict that has changed since this account last listed it is refused.

Actions:
  keep      what the tables show stands
  choose    VERSION wins: an ID from "meshdb conflicts", or in bulk a commit ID, by default that of --commit
  combine   a JSON or text value gets the changes of all versions, by object key or by line, unless they overlap
  restore   bring back the deleted row or the missing parent
  delete    delete the listed row
  separate  the concurrent insert that wrote VERSION becomes a row of its own, with its children. KEY is its new primary
            key, as one value or a JSON array; it is optional for an AUTO_INCREMENT key`,
		Example: `  meshdb resolve --data north 5be1c0de77a04f3b9d21e6aa restore
  meshdb resolve --data north 5be1c0de77a04f3b9d21e6aa choose 9f3c0a17be52d4c8-41
  meshdb resolve --data north --table prescriptions --kind update keep --dry-run`,
		Args: acceptArguments(1, 4),
	}
	var request api.BulkResolveRequest
	command.Flags().StringVar(&request.Table, "table", "", tableFilterUsage)
	command.Flags().StringVar(&request.Kind, "kind", "", kindFilterUsage)
	command.Flags().StringVar(&request.Commit, "commit", "", commitFilterUsage)
	command.Flags().StringVar(&request.Account, "author", "", authorFilterUsage)
	command.Flags().StringVar(&request.User, "user", "", userFilterUsage)
	command.Flags().StringVar(&request.Node, "node", "", nodeFilterUsage)
	command.Flags().StringVar(&request.Search, "search", "", searchFilterUsage)
	command.Flags().BoolVar(&request.All, "all", false, "every open conflict")
	command.Flags().BoolVar(&request.SkipsChanged, "skip-changed", false, "leave open the conflicts that have changed since they were listed, and resolve the others")
	addCommitFlags(command, &request.CommitOptions)
	return newClientCommand(command, func(i *invocation) error {
		for _, name := range []string{"author", "user", "node"} {
			if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty; omit it to resolve everybody's conflicts", name)
			}
		}
		printText := func(result conflict.Result) {
			printCommitResult(i, result.CommitResult)
			i.printLine("It resolves %s.", terminal.FormatCount(result.ResolvedCount, "conflict"))
			if result.SeparatedKey != nil {
				i.printLine("The separated row has the key %s.", result.SeparatedKey)
			}
			for _, edit := range result.SharedEdits {
				i.printLine("The author of %s saw several inserts, so its %s stays with %s.", edit.Commit, edit.Column, edit.RowName)
			}
			if result.SkippedCount > 0 {
				i.printLine("It leaves %s open.", terminal.FormatCount(result.SkippedCount, "changed conflict"))
			}
		}
		switch isBulk := request.All || request.Filter != (conflict.Filter{}); {
		case isBulk && len(i.arguments) <= 2:
			request.Action, request.Version = conflict.Action(i.arguments[0]), i.getArgument(1)
			return callAPI(i, "Resolving", http.MethodPost, "/conflicts/resolve", request, printText)
		case !isBulk && len(i.arguments) >= 2:
			request.Action, request.Version = conflict.Action(i.arguments[1]), i.getArgument(2)
			if key := i.getArgument(3); json.Valid([]byte(key)) && strings.HasPrefix(key, "[") {
				request.Key = json.RawMessage(key)
			} else if key != "" {
				request.Key = history.EncodeJSON([]string{key})
			}
			return callAPI(i, "Resolving", http.MethodPost, getConflictPath(i.arguments[0])+"/resolve", request.Request, printText)
		}
		return addUsageHint(command, errors.New("give an action, and either a conflict's ID or --table, --kind, --commit, --author, --user, --node, --search or --all"))
	})
}
