package schema

import "meshdb/internal/model/commit"

// A repair can lose a retype and keep the writes that follow it. No change then names the type of their values, so the repair records that the
// column can hold values of any type. Those that do not fit are then in a conflict, as after a concurrent retype. So does the merge of a
// branch that has tried a type or the policy sum, and undone that.

// AllowOtherTypes returns a completed change that sets Column.MayHoldOtherTypes and Column.MayHaveTerms for good. isNeeded is false if c has
// such a change, or lacks the column.
func (c *Catalog) AllowOtherTypes(tableID commit.TableID, columnID commit.ColumnID) (_ Change, isNeeded bool) {
	column := c.state.findTableColumn(tableID, columnID)
	if column == nil || column.allowsOtherTypes {
		return Change{}, false
	}
	change := Change{Kind: KindAllowOtherTypes, Table: tableID, Column: columnID, TableName: c.state.tables[tableID].name.name, TargetName: column.Name}
	change.ID = findUnusedID(func(id ID) bool { return c.state.applied[id] }, change.getIdentity())
	return change, true
}

func (s *state) findTableColumn(tableID commit.TableID, columnID commit.ColumnID) *columnState {
	if table := s.tables[tableID]; table != nil {
		return table.findColumn(columnID)
	}
	return nil
}

// allowOtherTypes opens no conflict for a missing or dropped column, since it changes no definition.
func (e *editor) allowOtherTypes(change *Change) {
	if e.findTableColumn(change.Table, change.Column) != nil {
		column := e.editTable(change.Table).findColumn(change.Column)
		column.allowsOtherTypes, column.mayHoldOtherTypes, column.mayHaveOtherKeys = true, true, true
	}
}
