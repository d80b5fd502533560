package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/history/scopeadmin"
)

func newScopeCommand() *cobra.Command {
	command := newClientCommand(&cobra.Command{
		Use:   "scope --data DIR",
		Short: "List or change the scopes, which limit the rows that a laptop holds",
		Long: `A scope holds the rows of the root table that have one of its values, their descendants, and the shared tables.
Run the changes on an administrator, "pin" and "unpin" on any full node, and "fetch" on a scoped node that is being served.`,
		Example: `  meshdb scope set-root --data north patients clinic_id
  meshdb scope set-table --data north drugs shared
  meshdb scope set --data north east '[1, 2]' --dry-run
  meshdb invite --data north --name laptop-7 --scope east`,
	}, listScopes)
	command.AddCommand(
		newClientCommand(&cobra.Command{Use: "list --data DIR", Short: "List the tables' rules, the scopes and their pins"}, listScopes),
		newScopeChangeCommand(scopeadmin.SetRoot, "TABLE COLUMN", "Name the column that assigns rows to scopes"),
		newScopeChangeCommand(scopeadmin.SetTable, "TABLE FOREIGN_KEY|shared|shared_writable|full_only", "Make a table follow a foreign key, or be in every scope or none"),
		newScopeChangeCommand(scopeadmin.SetValues, "SCOPE VALUES", "Create or change a scope, from a JSON array of the root column's values"),
		newScopeChangeCommand(scopeadmin.AssignMember, "MEMBER SCOPE", "Give a scoped member another scope, from its next sync"),
		newScopeChangeCommand(scopeadmin.SetAccounts, "SCOPE ACCOUNTS", "Limit the logins on a scope's nodes to a JSON array of accounts; null allows all"),
		newScopeChangeCommand(scopeadmin.PinRow, "SCOPE TABLE COLUMN VALUE", "Add the root row with a unique value to a scope for 30 days"),
		newScopeChangeCommand(scopeadmin.UnpinRow, "SCOPE TABLE COLUMN VALUE", "Release a pinned or fetched row before its 30 days end"),
		newClientCommand(&cobra.Command{
			Use: "fetch --data DIR TABLE COLUMN VALUE", Short: "Have a server pin a row to this node's scope, and download it", Args: acceptArguments(3, 3),
		}, fetchRow),
	)
	return command
}

func newScopeChangeCommand(operation scopeadmin.Operation, usage, summary string) *cobra.Command {
	command := &cobra.Command{Use: operation.Name + " --data DIR " + usage, Short: summary, Args: acceptArguments(operation.ArgumentCount, operation.ArgumentCount)}
	isDryRun := command.Flags().Bool("dry-run", false, "report the effect and commit nothing")
	message := command.Flags().StringP("message", "m", "", "the commit's message")
	return newClientCommand(command, func(i *invocation) error {
		request := operation.NewRequest(i.arguments)
		request.DryRun, request.Message = *isDryRun, *message
		if _, err := json.Marshal(request); err != nil {
			return addUsageHint(command, fmt.Errorf(`expected a JSON array such as '[1, 2]' or '["ada"]', got %q`, i.arguments[1]))
		}
		return callAPI(i, "Changing the scopes", http.MethodPost, "/scopes/"+operation.Name, request, func(result scopeadmin.Result) {
			if request.DryRun {
				printTableRules(i, result.Tables)
				i.printLine("Dry run: nothing was committed.")
				return
			}
			i.printLine("Changed the scopes in commit %s.", result.Commit)
			for _, warning := range result.Warnings {
				i.printLine("Warning: %s.", warning)
			}
		})
	})
}

func printTableRules(i *invocation, rules []scopeadmin.TableRule) {
	if len(rules) == 0 {
		return
	}
	table := terminal.NewTable(i.output, "TABLE", "RULE", "NOTE")
	defer table.Flush()
	for _, rule := range rules {
		note := rule.Note
		if rule.RowCount != nil {
			note = strings.TrimSuffix("rows in the scope: "+strconv.FormatInt(*rule.RowCount, 10)+"; "+note, "; ")
		}
		table.AddRow(rule.Database+"."+rule.Table, strings.TrimSuffix(string(rule.Rule)+" by "+rule.OwnerKey, " by "), cmp.Or(note, "-"))
	}
}

func listScopes(i *invocation) error {
	return readAPI(i, "/scopes", nil, func(description scopeadmin.Description) {
		for _, warning := range description.Warnings {
			i.printLine("Warning: %s.", warning)
		}
		root := description.Root
		if root == nil {
			i.printLine(`The scopes have no root column. Name one with "meshdb scope set-root".`)
			return
		}
		i.printLine("The root is %s.%s.%s.", root.Database, root.Table, root.Column)
		i.printLine("")
		printTableRules(i, description.Tables)
		i.printLine("")
		table := terminal.NewTable(i.output, "SCOPE", "VALUES", "MEMBERS", "ACCOUNTS", "PINNED ROWS")
		defer table.Flush()
		for _, listed := range description.Scopes {
			accounts, pins := "all", []string{}
			if listed.Accounts != nil {
				accounts = joinNames(listed.Accounts)
			}
			for _, pin := range listed.Pins {
				pins = append(pins, string(pin.Key))
			}
			table.AddRow(listed.Name, string(listed.Values), joinNames(listed.Members), accounts, joinNames(pins))
		}
	})
}

func joinNames(names []string) string { return cmp.Or(strings.Join(names, " "), "-") }

func fetchRow(i *invocation) error {
	request := scopeadmin.Request{Table: i.arguments[0], Column: i.arguments[1], Value: i.arguments[2]}
	return callAPI(i, "Fetching", http.MethodPost, "/scopes/fetch", request, func(result api.FetchResult) {
		if result.Scope == "" {
			i.printLine("This is a full node, so there is nothing to fetch.")
		} else {
			i.printLine("The row is in scope %s for 30 days.", result.Scope)
		}
	})
}
