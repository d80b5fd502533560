package schema

import (
	"slices"

	"meshdb/internal/model/commit"
)

// convertReferringColumns gives version 2 of its collation to each column whose foreign key refers to a column with that version. A node that
// had not seen the parent's conversion has created it with version 1, which would leave the foreign key inactive.
func (e *editor) convertReferringColumns() {
	for id, child := range e.tables {
		for index := range child.foreignKeys {
			for _, reference := range child.foreignKeys[index].definition.Columns {
				if column := e.tables[id].findColumn(reference.ID); column != nil && column.Type.HasLegacyCollation() && e.needsCurrentCollation(child, column) {
					column = e.editTable(id).findColumn(reference.ID)
					previous := column.Type
					column.Type = previous.WithLegacyCollation(false)
					column.addWrittenType(previous)
				}
			}
		}
	}
}

// needsCurrentCollation reports whether converting column, of child, activates a foreign key, and changes no primary key or other foreign key.
func (s *state) needsCurrentCollation(child *tableState, column *columnState) (isNeeded bool) {
	if child.drop != nil || child.isKeyColumn(column.id) || s.isReferenced(child.id, column.id) {
		return false
	}
	for _, key := range child.foreignKeys {
		parent, position := s.tables[key.definition.ParentID], findReference(key.definition.Columns, column.id)
		if key.isDropped || parent == nil || position < 0 {
			continue
		}
		referenced := parent.findColumn(key.definition.ParentColumns[position].ID)
		if isNeeded = referenced != nil && referenced.Type.HasSameKeys(column.Type.WithLegacyCollation(false)); !isNeeded {
			return false
		}
	}
	return isNeeded
}

// isReferenced reports whether a foreign key of a live table refers to the column of table.
func (s *state) isReferenced(table commit.TableID, column commit.ColumnID) bool {
	for _, child := range s.tables {
		if child.drop == nil && slices.ContainsFunc(child.foreignKeys, func(key member[ForeignKeyDefinition]) bool {
			return !key.isDropped && key.definition.ParentID == table && findReference(key.definition.ParentColumns, column) >= 0
		}) {
			return true
		}
	}
	return false
}

func findReference(references []ColumnReference, column commit.ColumnID) int {
	return slices.IndexFunc(references, func(reference ColumnReference) bool { return reference.ID == column })
}
