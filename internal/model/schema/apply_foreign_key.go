package schema

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

var (
	signedBigint   = value.MustParseType("bigint")
	unsignedBigint = value.MustParseType("bigint unsigned")
)

// getBigint returns the BIGINT that contains an integer type, or nil for another type.
func getBigint(columnType *value.Type) *value.Type {
	switch sqlType := columnType.GetSQLType(); {
	case !types.IsInteger(sqlType):
		return nil
	case types.IsUnsigned(sqlType):
		return unsignedBigint
	default:
		return signedBigint
	}
}

func isNarrowInteger(columnType *value.Type) bool {
	bigint := getBigint(columnType)
	return bigint != nil && !bigint.Equals(columnType)
}

// IsNamedLikeReference reports whether column is an INT that, by the convention of object-relational mappers,
// holds another table's keys. They create it before its foreign key, and can insert rows in between.
func IsNamedLikeReference(column *ColumnDefinition) bool {
	return column.Type != nil && (column.Type.String() == "int" || column.Type.String() == "int unsigned") &&
		strings.HasSuffix(strings.ToLower(column.Name), "_id")
}

func (t *tableState) hasAutoIncrement() bool {
	return slices.ContainsFunc(t.columns, func(column columnState) bool { return column.AutoIncrement && column.drop == nil })
}

// isWidenedReference reports whether desired declares INT for a BIGINT column that holds AUTO_INCREMENT values of
// another table. An object-relational mapper does so while it has dropped the column's foreign key.
func (t *tableState) isWidenedReference(column *columnState, desired *ColumnDefinition) bool {
	wasReference := slices.ContainsFunc(t.foreignKeys, func(key member[ForeignKeyDefinition]) bool {
		return slices.Contains(getColumnIDs(key.definition.Columns), column.id)
	})
	return desired.Type != nil && isNarrowInteger(desired.Type) && getBigint(desired.Type).Equals(column.Type) &&
		(column.holdsAutoIncrement && wasReference || t.hasAutoIncrement() && IsNamedLikeReference(desired))
}

func (t *tableState) addForeignKey(definition ForeignKeyDefinition, origin causal.Dot) {
	t.foreignKeys = addMember(t.foreignKeys, definition.ID, origin, definition)
	for _, reference := range definition.Columns {
		// A node with other records may have widened the column, even if this replay never does.
		if column := t.findColumn(reference.ID); column != nil && isNarrowInteger(column.Type) {
			column.mayHoldOtherTypes = true
		}
	}
}

// findPreviousDropClock returns ForeignKey.PreviousDropClock for definition.
func (t *tableState) findPreviousDropClock(definition *ForeignKeyDefinition) (clock causal.Clock) {
	for _, other := range t.foreignKeys {
		if other.definition.ParentID == definition.ParentID && slices.Equal(getColumnIDs(other.definition.Columns), getColumnIDs(definition.Columns)) &&
			slices.Equal(getColumnIDs(other.definition.ParentColumns), getColumnIDs(definition.ParentColumns)) {
			clock = max(clock, other.dropClock)
		}
	}
	return clock
}

// bindForeignKeys binds each foreign key without a live parent to the table that has the parent's name. One that
// the author of the parent's drop had not seen stays unbound, because nobody chose that table's rows for its children.
// A legacy drop releases every foreign key, since later commits can depend on that binding.
func (e *editor) bindForeignKeys() {
	for id, child := range e.tables {
		for i := 0; i < len(child.foreignKeys) && child.drop == nil; i++ {
			foreignKey := &child.foreignKeys[i]
			parent := e.tables[foreignKey.definition.ParentID]
			if foreignKey.isDropped || parent != nil && (parent.drop == nil || !parent.hasLegacyDrop && !slices.Contains(parent.knownDependents, foreignKey.id)) {
				continue
			}
			definition := e.showForeignKey(child, foreignKey.definition)
			if parent := e.findLiveTable(tableName{e.findLiveDatabase(definition.ParentDatabase), definition.ParentTable}); parent != nil {
				definition.bindParent(parent)
				e.editTable(id).foreignKeys[i].definition = definition
			}
		}
	}
}

// hadReferencedHolder reports whether a live table has or had a foreign key to a dropped table with the given name.
func (s *state) hadReferencedHolder(name tableName) bool {
	for _, child := range s.tables {
		if child.drop == nil && slices.ContainsFunc(child.foreignKeys, func(key member[ForeignKeyDefinition]) bool {
			parent := s.tables[key.definition.ParentID]
			return parent != nil && parent.drop != nil && parent.name.toLower() == name.toLower()
		}) {
			return true
		}
	}
	return false
}

// bindParent leaves the ID of a missing parent column zero, which makes the foreign key a Conflict.
func (d *ForeignKeyDefinition) bindParent(parent *tableState) {
	d.ParentID, d.ParentColumns = parent.id, slices.Clone(d.ParentColumns)
	for i, reference := range d.ParentColumns {
		d.ParentColumns[i].ID = 0
		if column := parent.findLiveColumn(reference.Name); column != nil && !column.isHidden {
			d.ParentColumns[i].ID = column.id
		}
	}
}

// forEachAutoIncrementReference visits the columns of child that refer to AUTO_INCREMENT values.
func (s *state) forEachAutoIncrementReference(child *tableState, visit func(commit.ColumnID)) {
	for i := range child.foreignKeys {
		definition := &child.foreignKeys[i].definition
		parent := s.tables[definition.ParentID]
		if parent == nil || child.foreignKeys[i].isDropped {
			continue
		}
		for j, reference := range definition.ParentColumns {
			if column := parent.findColumn(reference.ID); column != nil && column.holdsAutoIncrement && !isNarrowInteger(column.Type) {
				visit(definition.Columns[j].ID)
			}
		}
	}
}

// widenForeignKeys makes BIGINT every column that refers to AUTO_INCREMENT values, directly or not.
func (e *editor) widenForeignKeys() {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for id, child := range e.tables {
			e.forEachAutoIncrementReference(child, func(columnID commit.ColumnID) {
				if column := e.tables[id].findColumn(columnID); column != nil && (!column.holdsAutoIncrement || isNarrowInteger(column.Type)) {
					column = e.editTable(id).findColumn(columnID)
					column.holdsAutoIncrement, hasChanged = true, true
					e.widenColumn(child.name.name, &column.ColumnDefinition)
				}
			})
		}
	}
}

func (e *editor) widenColumn(table string, definition *ColumnDefinition) {
	if definition.Type != nil && isNarrowInteger(definition.Type) {
		definition.Type = getBigint(definition.Type)
		e.widened = append(e.widened, table+"."+definition.Name)
	}
}
