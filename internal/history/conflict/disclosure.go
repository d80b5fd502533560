package conflict

import (
	"errors"
	"slices"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// This file keeps the keys and values of tables without Request.CanSelect from a request with Request.IsLimitedToOwn.
// The other procedures may read every table.

func (r *Request) isUnreadable(database, table string) bool {
	return r.IsLimitedToOwn && !r.CanSelect(database, table)
}

// excludeViewGrants keeps a grant on a view from covering the dropped table whose name it has taken.
func (r *Request) excludeViewGrants(target *store.Store) {
	view, canSelect := target.AcquireView(), r.CanSelect
	defer view.Release()
	catalog := view.GetCatalog()
	r.CanSelect = func(database, table string) bool {
		if found := catalog.GetDatabase(database); found != nil && found.GetObject(schema.ObjectView, table) != nil {
			table = ""
		}
		return canSelect(database, table)
	}
}

// searchesUnreadableRow reports whether a match of open would disclose that an unreadable row contains Filter.Search.
func (r *Request) searchesUnreadableRow(open *openConflict) bool {
	return r.filter.Search != "" && open.Table != nil && r.isUnreadable(open.Table.DatabaseName, open.Table.Name)
}

// omitUnreadableKey returns err without the key of a history.RowError of an unreadable table.
func (r *Request) omitUnreadableKey(err error) error {
	refusal, namesRow := errors.AsType[*history.RowError](err)
	if !namesRow || len(refusal.Row.Key) == 0 || !r.isUnreadable(refusal.Row.Database, refusal.Row.Table) {
		return err
	}
	return history.NewError(history.ErrRefused, "%s", strings.ReplaceAll(err.Error(), string(refusal.Row.Key), "[key requires SELECT]"))
}

// omitUnreadableRows leaves only counts of unreadable tables in result.
func (r *Request) omitUnreadableRows(result Result) Result {
	result.SkippedRows = slices.DeleteFunc(result.SkippedRows, func(row history.RowName) bool { return r.isUnreadable(row.Database, row.Table) })
	result.SharedEdits = slices.DeleteFunc(result.SharedEdits, func(edit SharedEdit) bool { return r.isUnreadable(edit.Database, edit.Table) })
	if preview := result.Preview; preview != nil {
		for _, table := range preview.Tables {
			if r.isUnreadable(table.Database, table.Table) {
				table.DeletedRows, table.RestoredRows = table.DeletedRows[:0], table.RestoredRows[:0]
			}
		}
		preview.ClosedConflicts = slices.DeleteFunc(preview.ClosedConflicts, func(closed history.ConflictName) bool {
			return r.isUnreadable(closed.Database, closed.Table)
		})
	}
	return result
}
