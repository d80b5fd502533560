package main

import (
	"fmt"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/history/branch"
)

func newBranchCommand() *cobra.Command {
	command := newClientCommand(&cobra.Command{
		Use:   "branch --data DIR",
		Short: "List, create, refresh or delete branches",
		Long: `A branch is a private, writable copy of the node's data. Nothing on it syncs until "meshdb merge".
In SQL, the branch NAME is the database main@NAME.`,
		Example: `  meshdb branch create --data north study
  meshdb sql --data north --branch study "UPDATE patients SET phone = TRIM(phone)"
  meshdb diff --data north --branch study
  meshdb merge --data north study`,
	}, listBranches)
	command.AddCommand(
		newClientCommand(&cobra.Command{Use: "list --data DIR", Short: "List the branches"}, listBranches),
		newClientCommand(&cobra.Command{
			Use: "create --data DIR NAME", Short: "Create a branch of the current data", Args: acceptArguments(1, 1),
		}, createBranch),
		newClientCommand(&cobra.Command{
			Use: "refresh --data DIR NAME", Short: "Bring the node's current data to a branch", Args: acceptArguments(1, 1),
		}, refreshBranch),
		newDeleteBranchCommand(),
	)
	return command
}

func getBranchPath(name string) string { return "/branches/" + url.PathEscape(name) }

func listBranches(i *invocation) error {
	return readAPI(i, "/branches", nil, func(list api.BranchList) {
		table := terminal.NewTable(i.output, "BRANCH", "BASED ON THE DATA OF", "UNMERGED COMMITS")
		defer table.Flush()
		for _, info := range list.Branches {
			table.AddRow(info.Name, terminal.FormatTime(info.BaseTime), info.UnmergedCommitCount)
		}
	})
}

func createBranch(i *invocation) error {
	return callAPI(i, "Creating", http.MethodPost, "/branches", api.BranchName{Name: i.arguments[0]}, func(info branch.Info) {
		i.printLine("Created branch %s. In SQL it is the database `main@%[1]s`.", info.Name)
	})
}

func refreshBranch(i *invocation) error {
	return callAPI(i, "Refreshing", http.MethodPost, getBranchPath(i.arguments[0])+"/refresh", nil, func(info branch.Info) {
		i.printLine("Branch %s now has the node's current data.", info.Name)
	})
}

func newDeleteBranchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete --data DIR NAME",
		Short: "Delete a branch; one with unmerged changes needs --force",
		Args:  acceptArguments(1, 1),
	}
	isForced := command.Flags().Bool("force", false, "discard the branch's unmerged changes")
	return newClientCommand(command, func(i *invocation) error {
		path := fmt.Sprintf("%s?force=%t", getBranchPath(i.arguments[0]), *isForced)
		return callAPI(i, "Deleting", http.MethodDelete, path, nil, func(deleted api.BranchName) {
			i.printLine("Deleted branch %s.", deleted.Name)
		})
	})
}
