package scopeadmin

import (
	"context"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
)

// UpdatedTable is a shared table that needs the rule shared_writable if its Members, which are scoped, are to go on changing its rows.
type UpdatedTable struct {
	Database string   `json:"database"`
	Table    string   `json:"table_name"`
	Members  []string `json:"members"`
}

// ListUpdatedSharedTables finds the updates and deletions by scoped members in the rows, and the retained history, of each table that is only shared.
func ListUpdatedSharedTables(ctx context.Context, source *store.Store, authority scope.Authority) ([]UpdatedTable, error) {
	view, definitions, err := scoping.AcquireDefinitions(source, authority.GetScopeDefinitions)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	readers := view.NewRowReaders()
	defer readers.Close()
	listed := []UpdatedTable{}
	for _, rule := range scope.NewRules(view.GetCatalog(), definitions).Ordered {
		if rule.Kind != scope.KindShared || rule.IsWritable {
			continue
		}
		members := map[string]bool{}
		err := view.ScanRows(rule.Table.ID, func(birthKey []byte, record *merge.Record) error {
			versions := slices.Clone(record.Versions)
			supersessions, _ := readers.GetHistory(rule.Table.ID, birthKey, record) // without it, the current versions still count
			for _, removed := range supersessions {
				versions = append(versions, removed.Versions...)
			}
			for _, dot := range listChangingCommits(versions) {
				if name := view.GetNodeName(dot); definitions.Assignments[name] != "" {
					members[name] = true
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		} else if len(members) > 0 {
			listed = append(listed, UpdatedTable{rule.Table.DatabaseName, rule.Table.Name, slices.Sorted(maps.Keys(members))})
		}
	}
	return listed, nil
}

// listChangingCommits returns the commits of versions, apart from those that have inserted the row.
func listChangingCommits(versions []merge.Version) (dots []causal.Dot) {
	isInsert := map[causal.Dot]bool{}
	for _, version := range versions {
		isInsert[version.Dot] = isInsert[version.Dot] || version.Column == commit.PresenceColumn && !version.IsDeletion()
	}
	for dot, hasInserted := range isInsert {
		if !hasInserted {
			dots = append(dots, dot)
		}
	}
	return dots
}
