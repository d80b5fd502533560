package main

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
)

func newUpgradeCommand() *cobra.Command {
	command := newInspectingCommand(&cobra.Command{
		Use:   "upgrade --data DIR",
		Short: "Show or finish the cluster's upgrade to this release",
		Long: `Nodes of this release sync with those of the previous one, so they can be upgraded one at a time.
Features that the previous release cannot read are refused until the upgrade is finalized.`,
		Example: `  meshdb upgrade status --data north
  meshdb upgrade finalize --data north`,
	}, showUpgradeStatus)
	command.AddCommand(
		newInspectingCommand(&cobra.Command{Use: "status --data DIR", Short: "List the members that run the previous release"}, showUpgradeStatus),
		newFinalizeCommand(),
	)
	return command
}

func showUpgradeStatus(i *invocation) error {
	var status struct {
		api.UpgradeStatus
		api.UpdatedSharedTables
	}
	for _, path := range []string{"/upgrade", "/upgrade/shared-tables"} {
		if err := i.client.Call(i.ctx, http.MethodGet, path, nil, &status); err != nil {
			return err
		}
	}
	return i.printResult(status, func() {
		if status.ClusterVersion < status.LatestVersion {
			i.printLine("The cluster is at version %d. Once its servers are upgraded, `meshdb upgrade finalize` raises it to %d.", status.ClusterVersion, status.LatestVersion)
		} else {
			i.printLine("The cluster is at version %d, the latest.", status.ClusterVersion)
		}
		printOutdatedMembers(i, status.UpgradeStatus)
		for _, table := range status.Tables {
			i.printLine("The shared table %s.%s has updates by %s, which this release refuses on a scoped node. To allow them: CALL mesh_set_scope_table('%[2]s', 'shared_writable')",
				table.Database, table.Table, strings.Join(table.Members, ", "))
		}
	})
}

func printOutdatedMembers(i *invocation, status api.UpgradeStatus) {
	if len(status.OutdatedMembers) == 0 {
		i.printLine("No member is known to run the previous release.")
		return
	}
	i.printLine("These members last reported the previous release, or none:")
	table := terminal.NewTable(i.output, "NAME", "KIND", "LAST CONTACT", "VERSION")
	for _, member := range status.OutdatedMembers {
		table.AddRow(member.Name, map[bool]string{false: "laptop", true: "server"}[member.Address != ""], describeContact(member), cmp.Or(member.Version, "-"))
	}
	table.Flush()
}

func newFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize --data DIR",
		Short: "Raise the cluster version, which enables the new features",
		Long: `On an administrator, raise the cluster version. This spreads as a commit, and cannot be undone.
A node of the previous release can still upload its edits afterwards, but receives nothing until it is upgraded.
The command is refused while a server last reported the previous release, or none.`,
		Example: "  meshdb upgrade finalize --data north",
	}
	isForced := command.Flags().Bool("force", false, "finalize although servers are not upgraded")
	return newClientCommand(command, func(i *invocation) error {
		return callAPI(i, "Finalizing", http.MethodPost, "/upgrade/finalize", api.FinalizationRequest{IsForced: *isForced}, func(result api.Finalization) {
			if result.Commit.IsZero() {
				i.printLine("The cluster is already at version %d.", result.ClusterVersion)
			} else {
				i.printLine("Raised the cluster to version %d in commit %s.", result.ClusterVersion, result.Commit)
			}
			printOutdatedMembers(i, result.UpgradeStatus)
		})
	})
}
