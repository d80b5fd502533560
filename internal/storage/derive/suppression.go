package derive

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file maintains merge.Row.IsSuppressed. A suppressed row and the key that suppresses it are both in a delete conflict,
// so the pass reads only the rows of those conflicts, unless the records of moves do not lead to a removed row. It follows a change that has moved or restored a row of the table, and
// reads nothing if TableCounts.Suppressions is zero.

func (c *TableCounts) addSuppression(row *merge.Row, sign int64) {
	if row.IsSuppressed || row.HasCompetingMoves() && len(row.ListSuppressingVersions()) > 0 {
		c.Suppressions += sign
	}
	if row.HasCopyMark() {
		c.Copies += sign
	}
}

// ReadPresence sets row to the stored row at key, without its large values.
func (s State) ReadPresence(row *merge.Row, table commit.TableID, key []byte) error {
	stored, err := s.Get(kv.GetRowSpace(table), key)
	return cmp.Or(err, DecodeRow(row, &s, table, key, stored, SelectNoValues))
}

// FindSuppressedKeys is merge.Row.FindSuppressedKeys for source, the row of table at key.
func (s State) FindSuppressedKeys(table commit.TableID, key []byte, source *merge.Row) (keys []string, untraced []merge.SourceName, _ error) {
	var moved merge.Row
	return source.FindSuppressedKeys(key, func(key []byte) (*merge.Row, error) { return &moved, s.ReadPresence(&moved, table, key) })
}

// FindSuppressedRows returns, by the key of each row that must be suppressed, the keys that suppress it, which are none for
// a copy. It omits the new results of FindStaleCopies. It also returns the keys of the rows that are stored as suppressed.
func FindSuppressedRows(source State, table *schema.Table) (sources map[string][]string, storedKeys []string, err error) {
	if sources = map[string][]string{}; source.Counts[table.ID].Suppressions == 0 {
		return sources, nil, nil
	}
	var row merge.Row
	copySources := source.ListCopySources(table)
	untracedSources := map[merge.SourceName]string{}
	prefix := EncodeConflictKey(merge.Conflict{Kind: merge.ConflictDelete}, nil, nil)
	err = source.ScanPrefix(kv.GetConflictSpace(table.ID), prefix, func(conflictKey, _ []byte) error {
		key := conflictKey[len(prefix):]
		if err := source.ReadPresence(&row, table.ID, key); err != nil {
			return err
		} else if row.IsSuppressed {
			storedKeys = append(storedKeys, string(key))
			if isStale, err := source.isStaleCopy(table, copySources, key, &row); err != nil {
				return err
			} else if _, isListed := sources[string(key)]; isStale && !isListed {
				sources[string(key)] = nil
			}
		}
		suppressedKeys, untraced, err := source.FindSuppressedKeys(table.ID, key, &row)
		for _, suppressed := range suppressedKeys {
			sources[suppressed] = append(sources[suppressed], string(key))
		}
		for _, name := range untraced {
			untracedSources[name] = string(key)
		}
		return err
	})
	if err != nil || len(untracedSources) == 0 {
		return sources, storedKeys, err
	}
	err = source.ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, stored []byte) error {
		if err := DecodeRow(&row, &source, table.ID, key, stored, SelectNoValues); err != nil {
			return err
		}
		for _, name := range row.ListCommonSources() {
			if sourceKey, isRemoved := untracedSources[name]; isRemoved && !slices.Contains(sources[string(key)], sourceKey) {
				sources[string(key)] = append(sources[string(key)], sourceKey)
			}
		}
		return nil
	})
	return sources, storedKeys, err
}

// SuppressionScope is the tables of a call of ComputeSuppression. Its zero value is empty.
type SuppressionScope struct{ tables map[*schema.Table]bool }

// AddTable adds table, and the tables into which migrations have copied it. If searchesCopies is true, ComputeSuppression also finds the
// stale copies that are not suppressed yet, by a scan of their source.
func (s *SuppressionScope) AddTable(table *schema.Table, searchesCopies bool) {
	if s.tables == nil {
		s.tables = map[*schema.Table]bool{}
	}
	s.tables[table] = s.tables[table] || searchesCopies
}

// NewFullScope returns the scope that checks every row of tables.
func NewFullScope(tables ...*schema.Table) (scope SuppressionScope) {
	for _, table := range tables {
		scope.AddTable(table, true)
	}
	return scope
}

// ComputeSuppression returns the change that makes merge.Row.IsSuppressed correct in scope. It has no
// writes if it is.
func ComputeSuppression(pool concurrent.Pool, base State, scope SuppressionScope) (Delta, error) {
	var tasks []FoldTask
	searchesCopies := map[commit.TableID]bool{}
	for table, isSearched := range scope.tables {
		for _, affected := range append(base.ListCopyTables(table), table) {
			searchesCopies[affected.ID] = searchesCopies[affected.ID] || isSearched
		}
	}
	for _, id := range slices.Sorted(maps.Keys(searchesCopies)) {
		table := base.Catalog.Tables[id]
		if table.Drop != nil {
			continue
		}
		sources, storedKeys, err := FindSuppressedRows(base, table)
		if err == nil && searchesCopies[id] {
			err = base.FindStaleCopies(table, base.ListCopySources(table), sources)
		}
		if err != nil {
			return Delta{}, err
		}
		changes := map[string]bool{}
		for key := range sources {
			changes[key] = true
		}
		for _, key := range storedKeys {
			if changes[key] {
				delete(changes, key)
			} else {
				changes[key] = false
			}
		}
		if len(changes) > 0 {
			tasks = append(tasks, FoldTask{Table: table, Run: func(updater *RowUpdater) error { return updater.setSuppression(changes) }})
		}
	}
	if len(tasks) == 0 {
		return Delta{After: base}, nil
	}
	return ApplyTasks(pool, base, tasks)
}

// UpdateSuppression adds the result of ComputeSuppression to d. No fold in steps may follow.
func (d *Delta) UpdateSuppression(pool concurrent.Pool, scope SuppressionScope) error {
	added, err := ComputeSuppression(pool, d.After, scope)
	if err != nil || len(added.Writes) == 0 {
		return err
	}
	d.OverridesSpill = d.After.Spilled != nil
	return d.Add(added, nil)
}

func (f *RowUpdater) setSuppression(isSuppressed map[string]bool) error {
	for _, key := range slices.Sorted(maps.Keys(isSuppressed)) {
		if err := f.EditRow([]byte(key), func(row *merge.Row) error { row.IsSuppressed = isSuppressed[key]; return nil }); err != nil {
			return err
		}
	}
	return nil
}

// addSuppression completes applied, the effect of a change on base, by ComputeSuppression.
func addSuppression(pool concurrent.Pool, base State, applied Delta, scope SuppressionScope) (Delta, error) {
	added, err := ComputeSuppression(pool, applied.After, scope)
	if err != nil || len(added.Writes) == 0 {
		return applied, err
	}
	// One of the two can have closed a conflict that the other opened.
	combined := Delta{Writes: applied.Writes.Overlay(added.Writes), After: added.After}
	for _, table := range ListTables(combined.After.Catalog) {
		target := kv.GetConflictSpace(table.ID)
		for key, value := range combined.Writes[target].Iterate() {
			if previous, err := base.Get(target, key); err != nil {
				return Delta{}, err
			} else if previous == nil && value != nil {
				combined.Opened.add(DecodeConflict(table, key, value), 1)
			}
		}
	}
	return combined, nil
}
