package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/base/terminal"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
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
	addParameterFlag(command, query, "author", authorFilterUsage)
	addParameterFlag(command, query, "user", userFilterUsage)
	addParameterFlag(command, query, "node", nodeFilterUsage)
	addParameterFlag(command, query, "search", searchFilterUsage)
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
			if listing.UnattributedCount > 0 {
				i.printLine("The list omits %s whose authors this node does not retain. Filter by --node alone, or list on another member.",
					terminal.FormatCount(listing.UnattributedCount, "conflict"))
			}
		})
	})
}

const (
	tableFilterUsage  = "only conflicts in this `TABLE`"
	kindFilterUsage   = "only conflicts of this `KIND`: update, delete, foreign_key, unique, check or schema"
	commitFilterUsage = "only conflicts that hold a version from this `COMMIT`"
	authorFilterUsage = "only conflicts that hold a version or deletion by this `ACCOUNT`"
	userFilterUsage   = "only conflicts that hold a version or deletion by the application user `TEXT`"
	nodeFilterUsage   = "only conflicts that hold a version or deletion from the node `NAME`"
	searchFilterUsage = "only conflicts whose row or competing values contain all `WORDS`"
)

func getConflictPath(id string) string { return "/conflicts/" + url.PathEscape(id) }

// conflictDetail is the part of a conflict's JSON detail that is printed. Values stay JSON, so numbers stay exact.
type conflictDetail struct {
	Reason, Statement, Constraint string
	ParentTable                   string `json:"parent_table"`
	Versions                      []struct {
		ID, Column      string
		Value           json.RawMessage
		Commit          causal.Dot
		RewrittenBy     causal.Dot `json:"rewritten_by"`
		Shown, Computed bool
		PreviousRow     bool `json:"previous_row"`
	}
	Deletions []struct {
		Commit  causal.Dot
		Pending bool
		MovedTo json.RawMessage `json:"moved_to"`
	}
}

func printConflict(i *invocation, open conflict.Conflict) {
	var detail conflictDetail
	_ = json.Unmarshal(open.Detail, &detail) // The client has decoded it once already.
	i.printLine("%s  %s conflict in %s", open.ID, open.Kind, strings.TrimSpace(formatRowName(open.RowName)+" "+open.Column))
	for _, text := range []string{detail.Statement, detail.Reason} {
		if text != "" {
			i.printLine("  %s", text)
		}
	}
	if detail.Constraint != "" {
		i.printLine("  breaks %s", detail.Constraint)
	}
	printVersions(i, open, detail)
	i.printLine("  actions: %s", strings.Trim(fmt.Sprint(open.Actions), "[]"))
}

// printVersions lists who wrote each competing value and deletion.
func printVersions(i *invocation, open conflict.Conflict, detail conflictDetail) {
	writers := map[causal.Dot]string{}
	for _, commit := range open.Commits {
		writers[commit.ID] = describeWriter(commit)
	}
	table := terminal.NewTable(i.output)
	defer table.Flush()
	for _, version := range detail.Versions {
		state := "hidden"
		if version.Shown {
			state = "shown"
		}
		if version.PreviousRow {
			state += ", edit of the key's previous row"
		} else if version.Computed {
			state += ", computed"
		}
		table.AddRow("  "+version.Column+" = "+string(version.Value), state, version.ID, writers[version.Commit])
		if !version.RewrittenBy.IsZero() {
			table.AddRow("", "written again by", version.RewrittenBy, writers[version.RewrittenBy])
		}
	}
	for _, deletion := range detail.Deletions {
		state := "applied"
		if deletion.Pending {
			state = "pending"
		}
		change := "  deletion from " + cmp.Or(detail.ParentTable, open.Table)
		if deletion.MovedTo != nil {
			change = "  key update to " + string(deletion.MovedTo)
		}
		table.AddRow(change, state, deletion.Commit, writers[deletion.Commit])
	}
}
