package store

import (
	"errors"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// CommitEffect is a validated local commit that is not installed yet. It is valid during CommitOptions.Inspect.
type CommitEffect struct {
	Before *View
	Commit *commit.Commit
	// Catalog is the schema after the commit.
	Catalog *schema.Catalog
	After   derive.State
}

// NewRowCursor returns a cursor over the encoded rows of table after the commit. It must be closed.
func (e CommitEffect) NewRowCursor(table commit.TableID) kv.Cursor {
	return e.After.NewCursor(kv.GetRowSpace(table))
}

// ScanClosedConflicts calls visit for each conflict of a row that is open in Before and not after the commit, until
// visit returns an error.
func (e CommitEffect) ScanClosedConflicts(visit func(Conflict) error) error {
	for _, table := range derive.ListReplicatedTables(e.Before.GetCatalog()) {
		remaining := e.After.NewCursor(kv.GetConflictSpace(table.ID))
		err := e.Before.ScanConflicts(table, func(open Conflict) error {
			if remaining.Lookup(open.StorageKey) != nil {
				return nil
			}
			return visit(open)
		})
		if err = errors.Join(err, remaining.Close()); err != nil {
			return err
		}
	}
	return nil
}

// ScanOpenedConflicts visits the conflicts of rows that are open after the commit and not before it, with readers of the rows after it.
func (e CommitEffect) ScanOpenedConflicts(visit func(Conflict, *RowReaders) error) error {
	inverse := CommitEffect{Before: &View{Store: e.Before.Store, state: e.After, summary: e.Before.summary}, After: e.Before.state}
	rows := inverse.Before.NewRowReaders()
	defer rows.Close()
	return inverse.ScanClosedConflicts(func(open Conflict) error { return visit(open, rows) })
}
