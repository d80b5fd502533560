package history

import (
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
)

// This file finds the later deletions that the revert of a copy migration would undo.

// checkCopyDeletions returns ErrRefused if the revert shows the original of a row that the targets copied, and whose copy another
// commit has deleted. It covers the copies of a table that the targets dropped, and those in one of createdTables, but no other move
// between live tables, such as to an archive. after is the catalog with the inverse schema changes.
func (c dropCheck) checkCopyDeletions(after *schema.Catalog, createdTables []commit.TableID) error {
	before := c.view.GetCatalog()
	tables := derive.ListTables(before)
	restored := slices.DeleteFunc(slices.Clone(tables), func(table *schema.Table) bool { return table.Drop == nil || after.Tables[table.ID].Drop != nil })
	written := slices.DeleteFunc(tables, func(table *schema.Table) bool { return len(c.selectChunks(table.ID)) == 0 })
	for _, table := range written {
		sources := slices.Clone(restored)
		if slices.Contains(createdTables, table.ID) {
			sources = append(sources, slices.DeleteFunc(slices.Clone(written), func(source *schema.Table) bool {
				return source.Drop != nil || after.Tables[source.ID].Drop != nil
			})...)
		}
		if sources = slices.DeleteFunc(sources, func(source *schema.Table) bool { return source == table }); len(sources) == 0 {
			continue
		}
		deleted, err := c.listLaterDeletions(table.ID)
		if err != nil {
			return err
		} else if len(deleted) == 0 {
			continue
		}
		for _, source := range sources {
			if isRestored, err := c.restoresOriginal(source, table, slices.Contains(createdTables, table.ID), deleted); err != nil {
				return err
			} else if isRestored {
				return NewError(ErrRefused, "the revert would restore table %s with a row that another commit has deleted from its copy %s; "+
					"revert that commit too, and then delete the row again", source.Name, table.Name)
			}
		}
	}
	return nil
}

func (c dropCheck) selectChunks(table commit.TableID) []changeset.Chunk {
	return slices.DeleteFunc(slices.Clone(c.chunks), func(chunk changeset.Chunk) bool { return chunk.Table != table })
}

// listLaterDeletions returns the keys of the targets' rows in table that another commit has deleted. A key update does not count.
func (c dropCheck) listLaterDeletions(table commit.TableID) (map[string]bool, error) {
	keys, rows := map[string]bool{}, c.view.NewRowReader(table)
	defer rows.Close()
	for _, chunk := range c.selectChunks(table) {
		for _, written := range chunk.Rows {
			row, err := rows.GetRow(written.Key)
			if err != nil {
				return nil, err
			} else if row.IsDeleted() && slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool {
				return version.IsDeletion() && version.GetMove() == nil && !c.isTarget[version.Dot]
			}) {
				keys[string(written.Key)] = true
			}
		}
	}
	return keys, nil
}

// restoresOriginal reports whether the revert shows a row of source that has a copy in table at one of the keys in deleted. The writer's
// marks decide. A copy that an application or an earlier format wrote has none, and is matched by its values. Those can have changed too, so a table
// that the targets created (isCreated) counts as the copy of a dropped source if it has most of its column names. In an existing
// table with those names, the deleted row must also have an original's key, or the inserts must outnumber half of the originals.
// Neither names nor the marks of other rows count if each original still has a marked copy under its key.
func (c dropCheck) restoresOriginal(source, table *schema.Table, isCreated bool, deleted map[string]bool) (bool, error) {
	sharedColumns := slices.DeleteFunc(slices.Clone(source.Columns), func(column *schema.Column) bool { return table.GetColumn(column.Name) == nil })
	isCopy := isCreated && 2*len(sharedColumns) > len(source.Columns)
	hasDeletedInsert, hasDeletedMarkedCopy, originalKeys, unmarked := false, false, map[string]bool{}, copiedValues{}
	var projection merge.Projection
	var projectionErr error
	insertCount, originalCount, survivingCopyCount := 0, 0, 0
	hasSourceMark := func(row *merge.Row) bool { return row.HasCopyMarkOf(source.ID) || row.HasRekeyedCopyMarkOf(source.ID) }
	err := changeset.VisitWrites(c.selectChunks(table.ID), func(_ commit.TableID, key []byte, _ causal.Dot, written *merge.Row) {
		isCopy = isCopy || hasSourceMark(written)
		if !written.IsShown() || written.Versions[0].Priority == commit.Pending {
			return
		} else if insertCount++; !deleted[string(key)] {
			return
		}
		hasDeletedMarkedCopy = hasDeletedMarkedCopy || hasSourceMark(written)
		if hasDeletedInsert = true; written.HasCopyMarkOf(source.ID) {
			originalKeys[string(key)] = true
		} else {
			projectionErr = cmp.Or(projectionErr, unmarked.addRow(&projection, source, table, key, written))
		}
	})
	if err = cmp.Or(err, projectionErr); err != nil || !hasDeletedInsert || hasDeletedMarkedCopy && source.Drop != nil {
		return hasDeletedInsert, err
	}
	mayBeConverted := source.Drop != nil && source.HasColumnMajority(func(column *schema.Column) bool { return slices.Contains(sharedColumns, column) })
	rows := c.view.NewRowReaders()
	defer rows.Close()
	err = c.scanRevertedRows(source, func(key []byte, row *merge.Row) error {
		values, err := projection.GetValues(source, key, row)
		if values == nil {
			return err
		}
		stored, err := rows.GetRow(source.ID, key)
		if err != nil || source.Drop == nil && stored.IsShown() {
			return err
		}
		if originalKeys[string(key)] || mayBeConverted && deleted[string(key)] || unmarked.matchesRow(source, values) {
			return errStopScan
		}
		originalCount++
		isReplaced := stored.GetGeneration() != row.GetGeneration() || stored.IsShown() && c.isTarget[stored.Versions[0].Dot]
		copied, err := rows.GetRow(table.ID, key)
		if err == nil && !isReplaced && copied.IsVisible() && hasSourceMark(copied) {
			survivingCopyCount++
		}
		return err
	})
	if errors.Is(err, errStopScan) {
		return true, nil
	}
	isCopy = isCopy || mayBeConverted && 2*insertCount > originalCount
	return isCopy && source.Drop != nil && survivingCopyCount < originalCount, err
}

// copiedValues holds the values of some rows, each under the column of the source table that has its column's name.
type copiedValues map[copiedValue]bool

type copiedValue struct {
	column  commit.ColumnID
	encoded string
}

func (v copiedValues) addRow(projection *merge.Projection, source, table *schema.Table, key []byte, row *merge.Row) error {
	values, err := projection.GetValues(table, key, row)
	for position, copied := range values {
		if column := source.GetColumn(table.Columns[position].Name); column != nil {
			if converted, fits := column.Type.Coerce(copied); fits {
				v[copiedValue{column.ID, string(converted)}] = true
			}
		}
	}
	return err
}

// matchesRow reports whether v holds the majority of values, which are those of a row of source.
func (v copiedValues) matchesRow(source *schema.Table, values []value.Value) bool {
	return source.HasColumnMajority(func(column *schema.Column) bool {
		return v[copiedValue{column.ID, string(values[source.GetPosition(column.ID)])}]
	})
}
