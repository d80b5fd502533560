package history

import (
	"cmp"
	"strings"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// ParseTime reads a date, or a date and a time, which is in UTC unless it has an offset.
func ParseTime(text string) (_ time.Time, isTime bool) {
	for _, layout := range []string{time.DateTime, time.DateOnly, time.RFC3339, "2006-01-02 15:04", "2006-01-02T15:04:05", "2006-01-02 15:04:05Z07:00", "2006-01-02 15:04Z07:00"} {
		if instant, err := time.Parse(layout, text); err == nil {
			return instant, true
		}
	}
	return time.Time{}, false
}

// FindState returns the ordinal of the state that point names: a commit ID, or a time for ParseTime.
func FindState(view *store.View, point string) (uint64, error) {
	log, checkReads := view.NewArrivalReader(), view.Store.GetGraph().WatchReads()
	if instant, isTime := ParseTime(point); isTime {
		return log.FindStateAtTime(instant)
	}
	dot, err := causal.ParseDot(point)
	if err != nil {
		return 0, NewError(ErrInvalidInput, "expected a commit ID, or a time in UTC such as '2027-01-05 14:00:00'")
	} else if dot.Sequence == 0 || !view.SelectCommits().Covers(dot) {
		return 0, cmp.Or(checkReads(), checkRetainedInScope(view, dot), NewError(ErrNotFound, "this node has not applied commit %s", dot))
	}
	ordinal, err := log.FindStateOfCommit(dot)
	return ordinal, cmp.Or(checkReads(), err)
}

// CanReadPast reports whether an account may read the rows that a table had under an earlier name. Privileges belong to names, so it
// needs SELECT on that one and on the result of getGrantedName. canSelect takes an empty table for the whole database.
func CanReadPast(present *schema.Catalog, id commit.TableID, databaseName, name string, canSelect func(database, table string) bool) bool {
	table := present.Tables[id]
	if table == nil {
		table = &schema.Table{ID: id, DatabaseName: databaseName, Name: name}
	}
	return canSelect(databaseName, name) && canSelect(table.DatabaseName, getGrantedName(present, table))
}

// getGrantedName returns the name whose privileges cover table: its present or last one. It is empty, for the whole database, if
// another table or a view has that name, or has had it and table is dropped. A grant outlasts the object for which it was given.
func getGrantedName(present *schema.Catalog, table *schema.Table) string {
	if database := present.GetDatabase(table.DatabaseName); database != nil {
		if holder := database.GetTable(table.Name); holder != nil && holder.ID != table.ID || database.GetObject(schema.ObjectView, table.Name) != nil {
			return ""
		} else if holder == nil && present.HasHadView(database.ID, table.Name) {
			return ""
		}
	}
	if table.Drop != nil {
		for _, other := range present.Tables {
			if other.ID != table.ID && strings.EqualFold(other.Name, table.Name) && strings.EqualFold(other.DatabaseName, table.DatabaseName) {
				return ""
			}
		}
	}
	return table.Name
}
