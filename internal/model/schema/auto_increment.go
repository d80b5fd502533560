package schema

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// keyWidth is the type that a column needs for the AUTO_INCREMENT keys in it.
type keyWidth uint8

const (
	widthNone keyWidth = iota
	widthInt
	widthBigint
)

var (
	signedInt, unsignedInt       = value.MustParseType("int"), value.MustParseType("int unsigned")
	signedBigint, unsignedBigint = value.MustParseType("bigint"), value.MustParseType("bigint unsigned")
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

// widenType returns columnType itself unless it is an integer type below width.
func widenType(columnType *value.Type, width keyWidth) *value.Type {
	if columnType == nil || width == widthNone || !isNarrowInteger(columnType) {
		return columnType
	}
	widened := getBigint(columnType)
	if width == widthInt && widened == signedBigint {
		widened = signedInt
	} else if width == widthInt {
		widened = unsignedInt
	}
	if columnType.Contains(widened) {
		return columnType
	}
	return widened
}

// GeneratesBigintKeys reports whether the column is a BIGINT with AUTO_INCREMENT.
func (d *ColumnDefinition) GeneratesBigintKeys() bool { return d.getGeneratedWidth() == widthBigint }

func (d *ColumnDefinition) getGeneratedWidth() keyWidth {
	switch {
	case !d.AutoIncrement || d.Type == nil:
		return widthNone
	case isNarrowInteger(d.Type):
		return widthInt
	default:
		return widthBigint
	}
}

// getFormat3Type returns the type that formats 1 to 3 gave to this declaration: BIGINT for AUTO_INCREMENT and,
// if tableHasAutoIncrement, for an INT named *_id. A migration that runs before and after a node's upgrade must still count once.
func (d *ColumnDefinition) getFormat3Type(tableHasAutoIncrement bool) *value.Type {
	if d.AutoIncrement || tableHasAutoIncrement && d.Type != nil && (d.Type.Equals(signedInt) || d.Type.Equals(unsignedInt)) &&
		strings.HasSuffix(strings.ToLower(d.Name), "_id") {
		return widenType(d.Type, widthBigint)
	}
	return d.Type
}

func (t *tableState) hasAutoIncrement() bool {
	return slices.ContainsFunc(t.columns, func(column columnState) bool { return column.AutoIncrement && column.drop == nil })
}

// mergeCreatedWidths gives column the wider type if definition, its second creation, differs only in the width for generated keys.
// It reports whether it does.
func (t *tableState) mergeCreatedWidths(column *columnState, definition *ColumnDefinition) bool {
	isForKeys := t.hasAutoIncrement() || t.isKeyColumn(column.id)
	if !column.created.getFormat3Type(isForKeys).Equals(definition.getFormat3Type(isForKeys)) {
		return false
	}
	if !column.created.Type.Contains(definition.Type) {
		if definition.Type.Contains(column.Type) {
			column.Type = definition.Type
		}
		column.keyWidth = max(column.keyWidth, definition.getGeneratedWidth(), column.getGeneratedWidth())
	}
	return true
}

// getReferencedWidth returns the width of the generated keys that column of child refers to. If includesDroppedKeys, a dropped foreign key
// counts while its parent is live, since an object-relational mapper drops it around a MODIFY.
func (s *state) getReferencedWidth(child *tableState, column commit.ColumnID, includesDroppedKeys bool) (width keyWidth) {
	for index := range child.foreignKeys {
		key := &child.foreignKeys[index]
		parent := s.tables[key.definition.ParentID]
		position := slices.IndexFunc(key.definition.Columns, func(reference ColumnReference) bool { return reference.ID == column })
		if parent == nil || position < 0 || key.isDropped && (!includesDroppedKeys || parent.drop != nil) {
			continue
		}
		// A column that was narrowed holds no BIGINT keys any more.
		if referenced := parent.findColumn(key.definition.ParentColumns[position].ID); referenced != nil &&
			(referenced.keyWidth != widthBigint || !isNarrowInteger(referenced.Type)) {
			width = max(width, referenced.keyWidth)
		}
	}
	return width
}

// getModifiedWidth returns the width that column needs after a MODIFY to desired. A column with BIGINT keys stays BIGINT when an
// object-relational mapper restates the type that it declared.
func (s *state) getModifiedWidth(table *tableState, column *columnState, desired *ColumnDefinition) keyWidth {
	isRestated := desired.Type != nil && widenType(desired.Type, column.keyWidth).Equals(column.Type)
	width := max(desired.getGeneratedWidth(), s.getReferencedWidth(table, column.id, false))
	if desired.AutoIncrement && !isNarrowInteger(column.Type) {
		return max(width, column.keyWidth)
	} else if isRestated {
		return max(width, min(column.keyWidth, s.getReferencedWidth(table, column.id, true)))
	} else if column.keyWidth == widthNone && desired.Type != nil && desired.getFormat3Type(table.hasAutoIncrement()).Equals(column.Type) &&
		s.generatesBigintKeys() { // without a foreign key, any table can be the parent
		return widthBigint
	}
	return width
}

// generatesBigintKeys reports whether a live table has a BIGINT AUTO_INCREMENT column.
func (s *state) generatesBigintKeys() bool {
	for _, table := range s.tables {
		if table.drop == nil && slices.ContainsFunc(table.columns, func(column columnState) bool { return column.drop == nil && column.GeneratesBigintKeys() }) {
			return true
		}
	}
	return false
}

// widenForeignKeys makes every column that refers to AUTO_INCREMENT keys, directly or not, wide enough for them.
func (e *editor) widenForeignKeys() {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for id, child := range e.tables {
			for index := range child.foreignKeys {
				for _, reference := range child.foreignKeys[index].definition.Columns {
					column, width := e.tables[id].findColumn(reference.ID), e.getReferencedWidth(child, reference.ID, false)
					if column != nil && (column.keyWidth < width || widenType(column.Type, width) != column.Type) {
						column = e.editTable(id).findColumn(reference.ID)
						column.keyWidth, hasChanged = max(column.keyWidth, width), true
						e.widenColumn(child.name.name, &column.ColumnDefinition, width)
					}
				}
			}
		}
	}
}

func (e *editor) widenColumn(table string, definition *ColumnDefinition, width keyWidth) {
	if widened := widenType(definition.Type, width); widened != definition.Type {
		definition.Type = widened
		e.widened = append(e.widened, table+"."+definition.Name)
	}
}

// recordWidenedKey sets Column.IsWidenedKey after change.
func (e *editor) recordWidenedKey(change *Change) {
	if table := e.tables[change.Table]; table != nil && len(change.Widened) > 0 {
		for index, column := range table.columns {
			if column.AutoIncrement && slices.Contains(change.Widened, change.TableName+"."+column.Name) {
				e.editTable(table.id).columns[index].isWidenedKey = true
			}
		}
	}
}
