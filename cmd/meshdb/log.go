package main

import (
	"fmt"
	"net/url"
	"strconv"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
)

func newLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log --data DIR",
		Short: "List commits, newest first",
		Long: `List the retained commits in the reverse of the order in which this node applied them. A commit's time comes from
the clock of the node that made it. With --arrived, or --node of another node, --since also lists what arrived since.`,
		Example: `  meshdb log --data north --since 7d --node laptop-7
  meshdb log --data north --table patients --row 17`,
	}
	query := url.Values{}
	command.Flags().Var(timeFlag{parameterFlag{query, "since"}}, "since", "only from this `TIME` on: a date, a date and time (UTC unless it has an offset), or an age such as 7d")
	command.Flags().Var(timeFlag{parameterFlag{query, "until"}}, "until", "only before this `TIME`")
	command.Flags().Var(parameterFlag{query, "row_key"}, "row", "only commits to the row with this `KEY`; needs --table")
	addParameterFlag(command, query, "table", "only commits to this `TABLE`")
	addParameterFlag(command, query, "author", "only commits by this `ACCOUNT`")
	addParameterFlag(command, query, "user", "only commits by the application user `TEXT`")
	addParameterFlag(command, query, "node", "only commits made on the node `NAME`")
	addParameterFlag(command, query, "kind", "only commits of this `KIND`, such as write, schema or revert")
	addParameterFlag(command, query, "message", "only commits whose message contains `TEXT`")
	addParameterFlag(command, query, "before", "continue a listing after this `COMMIT`")
	addParameterFlag(command, query, "branch", "list the log of the branch `NAME`")
	includesArrivals := command.Flags().Bool("arrived", false, "with --since, also list older commits that arrived since")
	addLimitFlag(command, query, "50")
	return newClientCommand(command, func(i *invocation) error {
		query.Set("arrived", strconv.FormatBool(*includesArrivals))
		return readAPI(i, "/commits", query, func(list api.CommitList) {
			if list.UnlistedCommitCount > 0 {
				fmt.Fprintf(i.command.ErrOrStderr(), "Warning: the list omits %s that arrived in this period and that this node does not retain. "+
					"The changes are in the tables. Run the same command on the other members.\n", terminal.FormatCount(list.UnlistedCommitCount, "commit"))
			}
			table := terminal.NewTable(i.output, "COMMIT", "TIME", "ARRIVED", "NODE", "AUTHOR", "KIND", "ROWS", "MESSAGE")
			defer table.Flush()
			for _, commit := range list.Commits {
				table.AddRow(commit.ID, terminal.FormatTime(commit.Time), terminal.FormatExactTime(commit.ArrivalTime), commit.Node, formatAuthor(commit), commit.Kind, commit.RowCount, commit.Message)
			}
		})
	})
}
