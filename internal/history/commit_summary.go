package history

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// OperationCounts counts a commit's row operations in one table.
type OperationCounts struct {
	Database      string `json:"database"`
	Table         string `json:"table_name"`
	InsertedCount int    `json:"inserted_count"`
	UpdatedCount  int    `json:"updated_count"`
	DeletedCount  int    `json:"deleted_count"`
}

// SummarizeCommits counts the operations of each retained commit among ids, sorted by table name. It holds one
// decoded block of the log at a time.
func SummarizeCommits(ctx context.Context, view *store.View, ids []string) (map[causal.Dot][]OperationCounts, error) {
	isRequested := map[causal.Dot]bool{}
	for _, id := range ids {
		dot, err := ParseCommitID(id)
		if err != nil {
			return nil, err
		}
		isRequested[dot] = true
	}
	blocks, err := findBlocks(view, slices.SortedFunc(maps.Keys(isRequested), causal.Dot.Compare))
	if err != nil {
		return nil, classifyLogError(err, ErrNotFound)
	}
	summaries := map[causal.Dot][]OperationCounts{}
	for _, block := range blocks {
		commits, err := block.GetCommits()
		for index := 0; index < len(commits) && err == nil; index++ {
			if summarized := &commits[index]; isRequested[summarized.Dot] {
				summaries[summarized.Dot], err = countOperations(view.GetCatalog(), summarized)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	return summaries, nil
}

func countOperations(catalog *schema.Catalog, counted *commit.Commit) ([]OperationCounts, error) {
	tables, indexes := []OperationCounts{}, map[commit.TableID]int{}
	for operation, err := range commit.ReadOperations(counted.Body) {
		if err != nil {
			return nil, err
		}
		index, found := indexes[operation.Table]
		if !found {
			table := catalog.Tables[operation.Table]
			index, indexes[operation.Table] = len(tables), len(tables)
			tables = append(tables, OperationCounts{Database: table.DatabaseName, Table: table.Name})
		}
		switch first := operation.Writes[0]; {
		case first.Column != commit.PresenceColumn:
			tables[index].UpdatedCount++
		case (&merge.Version{Value: first.Value}).IsDeletion():
			tables[index].DeletedCount++
		default:
			tables[index].InsertedCount++
			// A key that passes to another row deletes the one whose columns the operation supersedes.
			if first.Generation > 0 && slices.ContainsFunc(operation.Supersedes, func(old commit.Reference) bool { return old.Column != commit.PresenceColumn }) {
				tables[index].DeletedCount++
			}
		}
	}
	slices.SortFunc(tables, func(left, right OperationCounts) int {
		return cmp.Or(cmp.Compare(left.Database, right.Database), cmp.Compare(left.Table, right.Table))
	})
	return tables, nil
}
