package history

import (
	"slices"
	"strings"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// keptObjects holds the tables and columns that a revert leaves although their creation is among its targets.
type keptObjects map[keptObject]bool

// keptObject is a column, or a table if column is zero.
type keptObject struct {
	table  commit.TableID
	column commit.ColumnID
}

// addDropped adds the tables and columns that are live in before and dropped in after.
func (k keptObjects) addDropped(before, after *schema.Catalog) {
	for id, table := range before.Tables {
		if table.Drop == nil && after.Tables[id].Drop != nil {
			k[keptObject{table: id}] = true
		}
		for _, column := range listDroppedColumns(table, after.Tables[id]) {
			k[keptObject{id, column.ID}] = true
		}
	}
}

// hasParentOf reports whether a foreign key of table refers, by column, to a column in k.
func (k keptObjects) hasParentOf(table *schema.Table, column commit.ColumnID) bool {
	return slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
		ordinal := slices.Index(key.ChildIndex.Positions[:key.ColumnCount], table.GetPosition(column))
		return key.Parent != nil && ordinal >= 0 && k[keptObject{key.Parent.ID, key.Parent.Columns[key.ParentIndex.Positions[ordinal]].ID}]
	})
}

// checkConstraints returns ErrRefused if after lacks a foreign key that a kept object has in before, the parent of that key, or a
// UNIQUE index of a kept table. That of a kept column can go, because the revert resets the column in the older rows.
func (k keptObjects) checkConstraints(before, after *schema.Catalog) error {
	for object := range k {
		table, changed := before.Tables[object.table], after.Tables[object.table]
		isOnObject := func(positions []int) bool {
			return object.column == 0 || slices.Contains(positions, table.GetPosition(object.column))
		}
		lacksIndex := func(index *schema.Index) bool {
			return index.Unique && object.column == 0 && !slices.ContainsFunc(changed.Indexes, func(other *schema.Index) bool {
				return other.Unique && slices.EqualFunc(index.Positions, other.Positions, func(left, right int) bool { return table.Columns[left].ID == changed.Columns[right].ID })
			})
		}
		lacksKey := func(key *schema.ForeignKey) bool {
			return key.Parent != nil && isOnObject(key.ChildIndex.Positions[:key.ColumnCount]) &&
				!slices.ContainsFunc(changed.ForeignKeys, func(other *schema.ForeignKey) bool { return other.Parent != nil && other.HasSameColumns(key) })
		}
		if slices.ContainsFunc(table.Indexes, lacksIndex) || slices.ContainsFunc(table.ForeignKeys, lacksKey) {
			return NewError(ErrRefused, "the revert would drop a constraint of table %s, which holds data of other commits; revert those with it", table.Name)
		}
	}
	return nil
}

// omitTakenName returns inverse without the name of the index or foreign key that it creates, if a kept one has that name.
func omitTakenName(catalog *schema.Catalog, inverse schema.Change) schema.Change {
	switch table := catalog.Tables[inverse.Table]; {
	case inverse.NewIndex != nil && slices.ContainsFunc(slices.Concat(table.Indexes, table.FulltextIndexes),
		func(index *schema.Index) bool { return strings.EqualFold(index.Name, inverse.NewIndex.Name) }):
		inverse.NewIndex = new(*inverse.NewIndex)
		inverse.NewIndex.Name = ""
	case inverse.NewForeignKey != nil &&
		slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool { return strings.EqualFold(key.Name, inverse.NewForeignKey.Name) }):
		inverse.NewForeignKey = new(*inverse.NewForeignKey)
		inverse.NewForeignKey.Name = ""
	}
	return inverse
}
