package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

var hiddenKeyDefinition = ColumnDefinition{Name: HiddenKeyName, Type: value.MustParseType("binary(16)"), NotNull: true}

// newTableState returns a table with the definition's columns and primary key, and no name yet.
func newTableState(id commit.TableID, definition *TableDefinition) *tableState {
	table := &tableState{id: id, options: definition.TableOptions, createdOptions: definition.TableOptions}
	for i := range definition.Columns {
		table.columns = append(table.columns, newColumnState(commit.ColumnID(i+1), &definition.Columns[i], value.Null))
	}
	for _, name := range definition.PrimaryKey {
		table.primaryKey = append(table.primaryKey, commit.ColumnID(definition.findColumn(name)+1))
	}
	if len(table.primaryKey) == 0 {
		hidden := newColumnState(commit.ColumnID(len(table.columns)+1), &hiddenKeyDefinition, value.Null)
		hidden.isHidden = true
		table.columns, table.primaryKey = append(table.columns, hidden), []commit.ColumnID{hidden.id}
	}
	return table
}

func (e *editor) createTable(change *Change) (err error) {
	definition := change.NewTable
	var table *tableState
	if e.tables[change.Table] != nil {
		table = e.editTable(change.Table)
		err = table.compareCreation(definition)
	} else {
		table = newTableState(change.Table, definition)
		table.origin, table.replacesParent = e.dot, e.hadReferencedHolder(tableName{change.Database, definition.Name})
		table.creationClock = e.clock
		for i := range table.columns {
			table.columns[i].origin = e.dot
		}
		if _, ok := e.databases[change.Database]; !ok {
			// Only a malformed history gets here, but the table's rows can still arrive.
			e.databases[change.Database] = databaseState{name: change.TargetName, isDropped: true}
		}
		e.tables[table.id], e.copied[table.id] = table, true
		err = e.claimTableName(table, tableName{change.Database, definition.Name})
	}
	for _, index := range definition.Indexes {
		table.indexes = addMember(table.indexes, index.ID, e.dot, index)
	}
	for _, foreignKey := range definition.ForeignKeys {
		table.addForeignKey(foreignKey, e.dot)
	}
	for _, check := range definition.Checks {
		table.checks = addMember(table.checks, check.ID, e.dot, check)
	}
	return err
}

// compareCreation handles a second CREATE TABLE under t's ID, which has the same column names and key.
func (t *tableState) compareCreation(definition *TableDefinition) (err error) {
	if definition.Collation != t.createdOptions.Collation || definition.Comment != t.createdOptions.Comment {
		err = newError(ErrConcurrentChange, "the table was created with another collation or comment")
	}
	for i := range definition.Columns {
		if column := t.findColumn(commit.ColumnID(i + 1)); column != nil {
			err = getFirstError(t.compareColumnCreation(column, &definition.Columns[i]), err)
		}
	}
	return err
}

// claimTableName moves a table to a name, or to an alternative if a live table has it.
func (e *editor) claimTableName(table *tableState, name tableName) (err error) {
	if e.databases[name.database].isDropped && table.drop == nil {
		table.dropWithDatabase()
		table.hasLegacyDrop = e.databases[name.database].hasLegacyDrop
	}
	if table.drop == nil {
		table.name = tableName{}
		name.name, err = claimName(name.name, table.id, func(candidate string) bool {
			return e.findLiveTable(tableName{name.database, candidate}) != nil
		}, ErrTableExists)
	}
	table.name, table.heldNames = name, append(slices.Clip(table.heldNames), name.toLower())
	return err
}

func (e *editor) changeTable(table *tableState, change *Change) error {
	var merge attributeMerge
	switch change.Kind {
	case KindRenameTable:
		return e.renameTable(table, change)
	case KindAlterTable:
		table.options.mergeAttributes(&merge, change.Expected.Options, change.Options)
	case KindDropTable:
		e.reportUnseenChanges(table, change)
		table.addDrop(e.dot, change.getSeenWrites(table.id, e.dot), table.collectSeenTypes(change), change.Dependents)
		table.drop.Successors = slices.Concat(table.drop.Successors, change.Successors)
		table.hasLegacyDrop = table.hasLegacyDrop || change.isLegacyDrop()
		e.releaseTriggers(table.name.database, change.SeenObjects)
		e.closeConflicts(ErrTableExists, table.id, 0)
	case KindRestoreTable:
		if table.drop != nil {
			table.undoDrop(change)
			e.closeConflicts(errTableDropped, table.id, 0)
			return getFirstError(e.restoreDatabase(table.name.database, change), e.claimTableName(table, table.name))
		}
	case KindAddColumn:
		return table.addColumn(change, e.dot, e.clock)
	case KindModifyColumn, KindDropColumn, KindRestoreColumn:
		return e.changeColumn(table, change)
	case KindCreateIndex:
		table.indexes = addMember(table.indexes, change.NewIndex.ID, e.dot, *change.NewIndex)
	case KindRenameIndex:
		index := findMember(table.indexes, change.Object)
		if index == nil {
			return newError(ErrUnknownObject, "index %s", change.TargetName)
		}
		equivalent, _ := table.findEquivalentIndex(index.id)
		if mergeAttribute(&merge, "name", &index.definition.Name, change.Expected.Name, change.Name); equivalent != nil {
			equivalent.definition.Name = index.definition.Name
		}
	case KindDropIndex:
		// The revert of one creation leaves the index of the other.
		if equivalent, _ := table.findEquivalentIndex(change.Object); equivalent != nil && change.Reverted.Change == 0 {
			equivalent.isDropped, equivalent.dropClock = true, e.clock
		}
		return dropMember(table.indexes, change.Object, e.clock)
	case KindAddForeignKey:
		table.addForeignKey(*change.NewForeignKey, e.dot)
		table.extendForeignKey(change)
	case KindDropForeignKey:
		return dropMember(table.foreignKeys, change.Object, e.clock)
	case KindAddCheck:
		table.checks = addMember(table.checks, change.NewCheck.ID, e.dot, *change.NewCheck)
	case KindDropCheck:
		return dropMember(table.checks, change.Object, e.clock)
	}
	return merge.getError()
}

func (e *editor) renameTable(table *tableState, change *Change) error {
	if _, ok := e.databases[change.Database]; !ok {
		return newError(ErrUnknownDatabase, "%s", change.TargetName)
	}
	name, expected := table.name, tableName{change.Expected.Database, change.Expected.Name}
	if name.name == getConflictName(expected.name, table.id, 0) {
		expected.name = name.name // the author had not seen the table lose its name
	}
	var merge attributeMerge
	mergeAttribute(&merge, "name", &name, expected, tableName{change.Database, change.Name})
	if err := merge.getError(); err != nil && table.isCreatedTwice && !change.SeesRepeatedCreation {
		return mixedRowsError{fmt.Errorf("%w; several nodes had created this table, so %s has the rows of all, and those for %s must be moved with SQL", err, table.name.name, change.Name)}
	} else if name == table.name {
		return err
	}
	if holder := e.findLiveTable(name); holder != nil && holder != table {
		return newError(ErrTableExists, "%s", name.name)
	}
	e.closeConflicts(ErrTableExists, table.id, 0)
	return e.claimTableName(table, name)
}

// mixedRowsError is the cause of a Conflict between two renames of a table or column that several nodes had created.
type mixedRowsError struct{ error }

func (e mixedRowsError) Unwrap() error { return e.error }

// FindMixedRegister returns the column, or commit.PresenceColumn for a table, in which c has left the writes of two migrations.
func (c *Conflict) FindMixedRegister() (_ commit.ColumnID, isMixed bool) {
	_, isMixed = errors.AsType[mixedRowsError](c.cause)
	return c.column, isMixed
}

func (o *TableOptions) mergeAttributes(merge *attributeMerge, expected, desired TableOptions) {
	mergeAttribute(merge, "collation", &o.Collation, expected.Collation, desired.Collation)
	mergeAttribute(merge, "comment", &o.Comment, expected.Comment, desired.Comment)
	mergeAttribute(merge, "engine", &o.OmitsInvalidForeignKeys, expected.OmitsInvalidForeignKeys, desired.OmitsInvalidForeignKeys)
}

// attributeMerge collects the attributes of one object that two concurrent changes set differently.
type attributeMerge struct{ conflictingLabels []string }

func (m *attributeMerge) getError() error {
	if len(m.conflictingLabels) == 0 {
		return nil
	}
	return newError(ErrConcurrentChange, "it set another %s", strings.Join(m.conflictingLabels, ", "))
}

func mergeAttribute[T comparable](merge *attributeMerge, label string, current *T, expected, desired T) {
	mergeAttributeFunc(merge, label, current, expected, desired, func(a, b T) bool { return a == b })
}

// mergeAttributeFunc is a three-way merge: it sets *current to desired if the author changed the
// attribute and nobody else has.
func mergeAttributeFunc[T any](merge *attributeMerge, label string, current *T, expected, desired T, isEqual func(a, b T) bool) {
	switch {
	case isEqual(expected, desired), isEqual(*current, desired):
	case isEqual(*current, expected):
		*current = desired
	default:
		merge.conflictingLabels = append(merge.conflictingLabels, label)
	}
}
