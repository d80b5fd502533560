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
	after   derive.State
}

// NewRowCursor returns a cursor over the encoded rows of table after the commit. It must be closed.
func (e CommitEffect) NewRowCursor(table commit.TableID) kv.Cursor {
	return e.after.NewCursor(kv.GetRowSpace(table))
}

// ScanClosedConflicts calls visit for each conflict of a row that is open in Before and not after the commit, until
// visit returns an error.
func (e CommitEffect) ScanClosedConflicts(visit func(Conflict) error) error {
	for _, table := range derive.ListTables(e.Before.GetCatalog()) {
		remaining := e.after.NewCursor(kv.GetConflictSpace(table.ID))
		err := e.Before.ScanConflicts(table, func(open Conflict) error {
			if remaining.Lookup(derive.EncodeConflictKey(open.Conflict, open.ConstraintValue, open.RowKey)) != nil {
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
