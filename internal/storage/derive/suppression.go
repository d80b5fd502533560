package derive

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file maintains merge.Row.IsSuppressed. A suppressed row and the key that suppresses it are both in a delete conflict,
// so the pass reads only the rows of those conflicts, unless the records of moves do not lead to a removed row. It follows a change that has moved or restored a row of the table, and
// reads nothing if TableCounts.Suppressions is zero.

func (c *TableCounts) addSuppression(row *merge.Record, sign int64) {
	if len(row.ListSuppressed()) > 0 || row.HasCompetingMoves() && len(row.ListSuppressingVersions()) > 0 {
		c.Suppressions += sign
	}
	if row.HasCopyMark() {
		c.Copies += sign
	}
}

// ReadPresence sets row to the stored row at key, without its large values.
func (s State) ReadPresence(row *merge.Record, table commit.TableID, key []byte) error {
	stored, err := s.Get(kv.GetRowSpace(table), key)
	return cmp.Or(err, DecodeRow(row, &s, table, key, stored, SelectNoValues))
}

// FindSuppressedKeys is merge.Row.FindSuppressedKeys for source, the row of table at key.
func (s State) FindSuppressedKeys(table commit.TableID, key []byte, source *merge.Record) (ids []merge.RowID, untraced []legacymove.SourceName, _ error) {
	var moved merge.Record
	return source.FindSuppressedKeys(key, func(key []byte) (*merge.Record, error) { return &moved, s.ReadPresence(&moved, table, key) })
}

// FindSuppressedRows returns, for each row that must be suppressed, the keys of the records that suppress it, which are none for
// a copy. It can omit the new results of FindStaleCopies. It also returns the rows that are stored as suppressed.
func FindSuppressedRows(source State, table *schema.Table) (sources map[merge.RowID][]string, storedIDs []merge.RowID, err error) {
	if sources = map[merge.RowID][]string{}; source.Counts[table.ID].Suppressions == 0 {
		return sources, nil, nil
	}
	var record merge.Record
	copySources, searchesCopies := source.ListCopySources(table), false
	untracedSources := map[legacymove.SourceName]string{}
	prefix := EncodeConflictKey(merge.Conflict{Kind: merge.ConflictDelete}, nil, nil)
	err = source.ScanPrefix(kv.GetConflictSpace(table.ID), prefix, func(conflictKey, value []byte) error {
		key := DecodeConflict(table, conflictKey, value).RowKey
		if bytes.Equal(key, record.BirthKey) {
			return nil
		} else if err := source.ReadPresence(&record, table.ID, key); err != nil {
			return err
		}
		for _, generation := range record.ListSuppressed() {
			storedIDs, searchesCopies = append(storedIDs, merge.RowID{Key: string(key), Generation: generation}), searchesCopies || record.IsCopyOfMovedRow()
			if err := source.findStaleCopiesIn(table, copySources, &record, sources); err != nil {
				return err
			}
		}
		suppressedIDs, untraced, err := source.FindSuppressedKeys(table.ID, key, &record)
		for _, suppressed := range suppressedIDs {
			sources[suppressed] = append(sources[suppressed], string(key))
		}
		for _, name := range untraced {
			untracedSources[name] = string(key)
		}
		return err
	})
	if err == nil && searchesCopies {
		err = source.FindStaleCopies(table, copySources, sources)
	}
	if err != nil || len(untracedSources) == 0 {
		return sources, storedIDs, err
	}
	err = source.ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, stored []byte) error {
		if err := DecodeRow(&record, &source, table.ID, key, stored, SelectNoValues); err != nil {
			return err
		}
		for row := range record.IterateRows() {
			for _, name := range row.ReadMoves().ListCommonSources() {
				id := merge.RowID{Key: string(key), Generation: row.GetGeneration()}
				if sourceKey, isRemoved := untracedSources[name]; isRemoved && row.IsShown() && !slices.Contains(sources[id], sourceKey) {
					sources[id] = append(sources[id], sourceKey)
				}
			}
		}
		return nil
	})
	return sources, storedIDs, err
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
	if base.IsScoped {
		return Delta{After: base}, nil // its verdicts decide
	}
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
		sources, storedIDs, err := FindSuppressedRows(base, table)
		if err == nil && searchesCopies[id] {
			err = base.FindStaleCopies(table, base.ListCopySources(table), sources)
		}
		if err != nil {
			return Delta{}, err
		}
		if changes := compareSuppression(sources, storedIDs); len(changes) > 0 {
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

// compareSuppression returns the expected suppressed generations of each record in which they differ from the stored ones.
func compareSuppression(expected map[merge.RowID][]string, storedIDs []merge.RowID) map[string][]uint32 {
	changes, isStored := map[string][]uint32{}, map[merge.RowID]bool{}
	for _, id := range storedIDs {
		isStored[id] = true
		if _, isExpected := expected[id]; !isExpected {
			changes[id.Key] = nil
		}
	}
	for id := range expected {
		if !isStored[id] {
			changes[id.Key] = nil
		}
	}
	for id := range expected {
		if generations, isChanged := changes[id.Key]; isChanged {
			changes[id.Key] = append(generations, id.Generation)
		}
	}
	return changes
}

func (f *RowUpdater) setSuppression(changes map[string][]uint32) error {
	f.suppressedRows = changes
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if err := f.EditRow([]byte(key), func(*merge.Record) error { return nil }); err != nil {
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
