package schema

import (
	"cmp"
	"reflect"
	"slices"

	"meshdb/internal/model/causal"
)

// SelectRecords returns the catalog of the records of c whose commits isSelected selects.
func (c *Catalog) SelectRecords(isSelected func(causal.Dot) bool) *Catalog {
	selected := slices.DeleteFunc(slices.Clone(c.records), func(record Record) bool { return !isSelected(record.Dot) })
	if len(selected) == len(c.records) {
		return c
	}
	return NewCatalog().Replay(selected)
}

// ListEffectiveChanges returns the changes of the commit dot, as far as they took effect. It leaves out one that
// repeated or lost to another commit's, and one whose object a later commit has dropped.
func (c *Catalog) ListEffectiveChanges(dot causal.Dot) (effective []Change) {
	index := slices.IndexFunc(c.records, func(record Record) bool { return record.Dot == dot })
	if index < 0 {
		return nil
	}
	before := NewCatalog().Replay(c.records[:index]).state
	for _, change := range c.records[index].Changes {
		e := newEditor(before)
		e.clock = c.records[index].Clock
		e.apply(&change, dot)
		if change.SeenDropCount > 0 || !reflect.DeepEqual(before.listDefinitions(&change), e.listDefinitions(&change)) {
			if change.Kind == KindModifyColumn && len(e.conflicts) > len(before.conflicts) { // some attributes lost
				change.Expected.Column = &before.tables[change.Table].findColumn(change.Column).ColumnDefinition
				change.NewColumn = &e.tables[change.Table].findColumn(change.Column).ColumnDefinition
			}
			effective = append(effective, change)
		}
		before = e.state
	}
	return slices.DeleteFunc(effective, func(change Change) bool { return before.isLive(&change) && !c.state.isLive(&change) })
}

// listDefinitions returns all that change can alter, without what replay records about commits.
func (s *state) listDefinitions(change *Change) []any {
	database := s.databases[change.Database]
	definitions := appendMembers([]any{database.name, database.collation, database.isDropped}, database.objects)
	table := s.tables[change.Table]
	if table == nil {
		return definitions
	}
	definitions = append(definitions, table.name, table.options, table.drop != nil)
	for _, column := range table.columns {
		definitions = append(definitions, column.id, column.ColumnDefinition, column.drop != nil)
	}
	return appendMembers(appendMembers(appendMembers(definitions, table.indexes), table.foreignKeys), table.checks)
}

func appendMembers[T any](definitions []any, members []member[T]) []any {
	for _, held := range members {
		definitions = append(definitions, held.id, held.definition, held.isDropped)
	}
	return definitions
}

// isLive reports whether neither the object of change nor its table is dropped.
func (s *state) isLive(change *Change) bool {
	object := cmp.Or(change.getCreatedObject(), change.Object)
	if change.Kind.isDrop() {
		object = 0 // undoing the drop needs only its table
	}
	table := s.tables[change.Table]
	if table == nil {
		return !s.databases[change.Database].isDropped && !isDroppedMember(s.databases[change.Database].objects, object)
	}
	return table.drop == nil && table.getDropState(change.Column).drop == nil &&
		!isDroppedMember(table.indexes, object) && !isDroppedMember(table.foreignKeys, object) && !isDroppedMember(table.checks, object)
}

func isDroppedMember[T any](members []member[T], id ID) bool {
	found := findMember(members, id)
	return found != nil && found.isDropped
}

// repeatsUndoneDrop reports whether change is a drop that has applied before, and was undone since. Its author had not
// seen the restore, or the change would have another ID. It is false for a legacy drop after a legacy restore, since later
// commits can depend on that drop.
func (s *state) repeatsUndoneDrop(change *Change) bool {
	if !s.applied[change.ID] {
		return false
	} else if table := s.tables[change.Table]; table != nil && (change.Kind == KindDropTable || change.Kind == KindDropColumn) {
		state := table.getDropState(change.Column)
		return state.drop == nil && (state.isRestoredAfterUpgrade || !change.isLegacyDrop())
	}
	database := s.databases[change.Database]
	return change.Kind == KindDropDatabase && !database.isDropped && (database.isRestoredAfterUpgrade || !change.isLegacyDrop())
}
