package schema

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// Invert returns the changes that undo a record's changes, to be given to Plan in order. It fails with
// ErrNotInvertible if what they made has changed since. The inverse of a creation is a drop, so the
// getSeen given to Plan decides whether rows written since become conflicts.
func (c *Catalog) Invert(changes []Change) ([]Change, error) {
	var inverses []Change
	// Undoing the drop of an index, constraint or stored object gives it a new ID, which an earlier change lacks.
	newIDs := map[ID]ID{}
	for _, change := range slices.Backward(changes) {
		previousID := change.Object
		change.Object = cmp.Or(newIDs[previousID], previousID)
		steps, err := c.state.invert(&change)
		for i := 0; i < len(steps) && err == nil; i++ {
			var planned Change
			if counted, isCreation := c.state.repetitions[change.ID]; isCreation {
				steps[i].Reverted = Reverted{change.ID, counted.count}
			}
			steps[i].Object = cmp.Or(newIDs[steps[i].Object], steps[i].Object)
			c.state.followRecreation(&steps[i])
			if planned, c, err = c.Plan(steps[i], seeNothing); previousID != 0 && planned.getCreatedObject() != 0 {
				newIDs[previousID] = planned.getCreatedObject()
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrNotInvertible, change.Describe(), err)
		}
		inverses = append(inverses, steps...)
	}
	return inverses, nil
}

// seeNothing is the argument of Plan for a change that is only tried.
func seeNothing(*Table) (causal.Coverage, error) { return nil, nil }

// getCreatedObject returns the ID of the index, constraint or stored object that c creates, or zero.
func (c *Change) getCreatedObject() ID {
	switch {
	case c.NewIndex != nil:
		return c.NewIndex.ID
	case c.NewForeignKey != nil:
		return c.NewForeignKey.ID
	case c.NewCheck != nil:
		return c.NewCheck.ID
	case c.NewObject != nil:
		return c.NewObject.ID
	}
	return 0
}

func (s *state) invert(change *Change) ([]Change, error) {
	var inverse Change
	var merge attributeMerge
	switch database := s.databases[change.Database]; change.Kind {
	case KindAcceptDrop:
		// It covers only its own commit, whose versions a revert supersedes. That of a merge stands for a restore and a drop,
		// which the revert must repeat around its writes.
		if change.SeenDropCount > 0 {
			return []Change{{Kind: KindAcceptDrop, Table: change.Table, Column: change.Column, SeenDropCount: change.SeenDropCount}}, nil
		}
		return nil, nil
	case KindReserveName, KindAllowOtherTypes:
		return nil, nil
	case KindConfirmDrop, KindEraseDropped:
		inverse = Change{Kind: KindUndoConfirmation, Table: change.Table, Column: change.Column, Object: change.ID, Expected: Expected{Kind: change.Kind}}
	case KindUndoConfirmation:
		inverse = Change{Kind: change.Expected.Kind, Table: change.Table, Column: change.Column}
	case KindDismissConflict:
		return nil, newError(ErrInvalidDefinition, "a dismissed conflict cannot reopen")
	case KindCreateDatabase, KindRestoreDatabase:
		inverse = DropDatabase(change.Database)
	case KindAlterDatabase:
		mergeAttribute(&merge, "collation", &database.collation, change.Options.Collation, change.Expected.Options.Collation)
		inverse = AlterDatabase(change.Database, database.collation)
	case KindDropDatabase:
		steps := []Change{RestoreDatabase(change.Database)}
		for _, id := range slices.Sorted(maps.Keys(change.Seen)) {
			steps = append(steps, RestoreTable(id))
		}
		return steps, nil
	case KindCreateObject:
		inverse = DropObject(change.Database, change.NewObject.ID)
	case KindDropObject:
		object := findMember(database.objects, change.Object)
		if object == nil {
			return nil, ErrUnknownObject
		}
		inverse = CreateObject(change.Database, object.definition)
	default:
		table := s.tables[change.Table]
		if table == nil {
			return nil, ErrUnknownTable
		}
		inverse, err := s.invertTableChange(table, change)
		return []Change{inverse}, err
	}
	return []Change{inverse}, merge.getError()
}

func (s *state) invertTableChange(table *tableState, change *Change) (Change, error) {
	var merge attributeMerge
	switch change.Kind {
	case KindCreateTable, KindRestoreTable:
		return DropTable(table.id), nil
	case KindDropTable:
		return RestoreTable(table.id), nil
	case KindRenameTable:
		name := table.name
		mergeAttribute(&merge, "name", &name, tableName{change.Database, change.Name}, tableName{change.Expected.Database, change.Expected.Name})
		inverse := RenameTable(table.id, name.database, name.name)
		inverse.isInverse = true // the table returns to its own name, whichever table has had it meanwhile
		return inverse, merge.getError()
	case KindAlterTable:
		options := table.options
		options.mergeAttributes(&merge, change.Options, change.Expected.Options)
		return AlterTable(table.id, options), merge.getError()
	case KindAddColumn, KindRestoreColumn:
		return DropColumn(table.id, change.Column), nil
	case KindDropColumn:
		return RestoreColumn(table.id, change.Column), nil
	case KindModifyColumn:
		if column := table.findColumn(change.Column); column != nil {
			definition, order := column.ColumnDefinition, change.Expected.Order
			err := definition.mergeAttributes(change.NewColumn, change.Expected.Column)
			if order.After.ID != 0 {
				order.After.Name = table.getColumnName(order.After.ID)
			}
			inverse := ModifyColumn(table.id, column.id, table.showColumn(definition), order)
			inverse.isInverse = true
			return inverse, err
		}
	case KindCreateIndex:
		return DropIndex(table.id, change.NewIndex.ID), nil
	case KindRenameIndex:
		if index := findMember(table.indexes, change.Object); index != nil {
			name := index.definition.Name
			mergeAttribute(&merge, "name", &name, change.Name, change.Expected.Name)
			return RenameIndex(table.id, index.id, name), merge.getError()
		}
	case KindDropIndex:
		if index := findMember(table.indexes, change.Object); index != nil {
			return CreateIndex(table.id, table.showIndex(index.definition)), table.checkLive(getColumnIDs(index.definition.Columns))
		}
	case KindAddForeignKey:
		return DropForeignKey(table.id, change.NewForeignKey.ID), nil
	case KindDropForeignKey:
		if foreignKey := findMember(table.foreignKeys, change.Object); foreignKey != nil {
			return AddForeignKey(table.id,
				s.showForeignKey(table, foreignKey.definition)), table.checkLive(getColumnIDs(foreignKey.definition.Columns))
		}
	case KindAddCheck:
		return DropCheck(table.id, change.NewCheck.ID), nil
	case KindDropCheck:
		if check := findMember(table.checks, change.Object); check != nil {
			return AddCheck(table.id, table.showCheck(check.definition)), table.checkLive(check.definition.Expression.Columns)
		}
	}
	return Change{}, ErrUnknownObject
}

// checkLive fails if a column was dropped, since its name may now belong to another.
func (t *tableState) checkLive(ids []commit.ColumnID) error {
	for _, id := range ids {
		if column := t.findColumn(id); column == nil || column.drop != nil {
			return newError(ErrUnknownColumn, "%s was dropped", t.getColumnName(id))
		}
	}
	return nil
}

// FindUndoneDrop returns the drop of a table, or of its column if column is not zero, that the commit
// restoring undid. It returns nil if that commit restored no such object.
func (c *Catalog) FindUndoneDrop(restoring causal.Dot, table commit.TableID, column commit.ColumnID) *Drop {
	var dropped dropState
	for _, record := range c.records {
		for _, change := range record.Changes {
			_, isDrop := change.Seen[table]
			switch isRestore := change.Kind.isRestore() && change.Table == table; {
			case change.Column != column:
			case isDrop:
				dropped.addDrop(record.Dot, change.getSeenWrites(table, record.Dot), nil, nil)
			case change.Kind == KindAcceptDrop && change.Table == table:
				dropped.acceptDrop(&change, record.Dot)
			case isRestore && record.Dot == restoring:
				return dropped.drop
			case isRestore:
				dropped.undoDrop(&change)
			}
		}
	}
	return nil
}
