package backend

import (
	"iter"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/history/conflict"
	"meshdb/internal/storage/store"
)

// The authors are no columns of mesh_conflicts, because that table is equal on all nodes, whichever commits they have pruned.
const conflictAuthorsTableName = "mesh_conflict_authors"

var conflictAuthorsTable = systemTableDefinition{
	columns: sql.Schema{
		{Name: "id", Type: nameType}, {Name: "commit_id", Type: nameType}, {Name: "node", Type: nameType},
		{Name: "author", Type: nameType, Nullable: true}, {Name: "user", Type: nameType, Nullable: true},
	},
	countRows: func(view *store.View) uint64 { return 2 * uint64(view.GetTotalCounts().Conflicts) },
	readRows:  conflictAuthorSearch{}.readRows,
}

type conflictAuthorSearch struct{ filter conflict.Filter }

// readRows returns a row for each commit of each conflict in a table that the account can read.
func (s conflictAuthorSearch) readRows(ctx *sql.Context, view *store.View, branchName string, id *string) iter.Seq2[sql.Row, error] {
	getTransaction(ctx).getPendingListing(view).hasReadAuthors = true
	conflicts := conflict.ReadAuthors(ctx, view, s.filter)
	if id != nil {
		conflicts = yieldOne(conflict.Get(view, *id))
	}
	return func(yield func(sql.Row, error) bool) {
		for open, err := range conflicts {
			if err != nil {
				yield(nil, err)
				return
			} else if !canReadConflict(ctx, view, branchName, open) {
				continue
			}
			for _, commit := range open.Commits {
				if !yield(sql.Row{open.ID, commit.ID.String(), commit.Node, convertEmptyToNull(commit.Author), convertEmptyToNull(commit.User)}, nil) {
					return
				}
			}
		}
	}
}

func convertEmptyToNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}

// withAuthorConditions returns a copy of mesh_conflict_authors that skips the conflicts without a commit that passes conditions.
func (t *systemTable) withAuthorConditions(conditions []sql.Expression) *systemTable {
	var search conflictAuthorSearch
	for _, condition := range conditions {
		switch column, text := getTextEquality(condition); column {
		case "author":
			search.filter.Account = text
		case "user":
			search.filter.User = text
		case "node":
			search.filter.Node = text
		}
	}
	narrowed := *t
	narrowed.readRows = search.readRows
	return &narrowed
}
