package conflict

import (
	"errors"
	"slices"
	"strings"

	"meshdb/internal/history"
)

// This file keeps the keys and values of tables without Request.CanSelect from a request with Request.IsLimitedToOwn.
// The other procedures may read every table.

func (r *Request) isUnreadable(database, table string) bool {
	return r.IsLimitedToOwn && !r.CanSelect(database, table)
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
