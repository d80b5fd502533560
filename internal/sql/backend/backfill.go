package backend

import (
	"bytes"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A migration fills an added column with an UPDATE. Where it assigns the column's default, the row does not change, but the value must
// compete with the one that the same migration gives that row on another node.

// traceBackfills records the added columns whose new value can depend on stored rows, and so differ between nodes. An application that saves whole
// rows assigns all columns, from constants, variables or a list, and means none of the unchanged ones. So a statement that also assigns an original
// column counts only for the values that it derives from the row itself.
func (t assignmentTracer) traceBackfills(assignments []sql.Expression) {
	var derived, all columnSet
	setsOriginalColumn := false
	for _, assignment := range assignments {
		field, isField := assignment.Children()[0].(*expression.GetField)
		if !isField {
			continue
		}
		for _, target := range t.listTables(t.findSource(field)) {
			column := target.definition.GetColumn(field.Name())
			if column == nil || !column.IsAdded || target.definition.IsLocal || target.IsTemporary() {
				setsOriginalColumn = true
				continue
			}
			if getTransaction(t.ctx).Statement.computedColumns.contains(target.definition, column) {
				continue
			}
			operand := assignment.Children()[1]
			readsOwnRow, readsOtherTable := t.classifyInputs(operand, field, target.definition)
			if readsOwnRow {
				derived.add(target.definition, column)
			}
			if readsOwnRow || readsOtherTable || column.HasUpdateConflicts() && column.Policy != schema.PolicySum && t.isChosenByRow(field, target.definition, len(assignments) == 1) {
				all.add(target.definition, column)
			}
			if column.Policy == schema.PolicySum && (readsOwnRow || readsOtherTable) && t.mayBeRecount(operand, target.definition) {
				t.addColumn(target.definition, column)
			}
		}
	}
	if getTransaction(t.ctx).Statement.backfilledColumns = all; setsOriginalColumn {
		getTransaction(t.ctx).Statement.backfilledColumns = derived
	}
}

// classifyInputs reports what operand, the new value of assigned, reads. A stored function can read any table, and by an argument from the row that row.
func (t assignmentTracer) classifyInputs(operand sql.Expression, assigned *expression.GetField, definition *schema.Table) (readsOwnRow, readsOtherTable bool) {
	isReplicated := func(read *table) bool { return !read.IsTemporary() && !read.definition.IsLocal }
	callsFunction := t.operandContains(operand, isStoredFunctionCall)
	t.containsExpression(operand, func(inspected sql.Expression) bool {
		switch inspected := inspected.(type) {
		case *plan.Subquery:
			readsOtherTable = readsOtherTable || slices.ContainsFunc(t.listTables(inspected.Query), isReplicated)
		case *expression.GetField:
			if !strings.EqualFold(inspected.Table(), assigned.Table()) {
				readsOtherTable = readsOtherTable || slices.ContainsFunc(t.listTables(t.findSource(inspected)), isReplicated)
			} else if position := slices.Index(definition.Columns, definition.GetColumn(inspected.Name())); position >= 0 {
				readsOwnRow = readsOwnRow || callsFunction || !t.identifiesRow(assigned, definition, position)
			}
		}
		return false
	})
	return readsOwnRow, readsOtherTable || callsFunction
}

// isChosenByRow reports whether the statement's condition selects rows by a column of definition other than assigned. An application saves several
// columns of a row by its key, with any filter. A migration does that too if it loops over rows, but its session has added a column and read the table.
func (t assignmentTracer) isChosenByRow(assigned *expression.GetField, definition *schema.Table, isSoleAssignment bool) bool {
	readsKey, readsOtherColumn := false, false
	for position, column := range definition.Columns {
		if !strings.EqualFold(column.Name, assigned.Name()) && t.isInCondition(assigned, column.Name) {
			isKey := t.identifiesRow(assigned, definition, position)
			readsKey, readsOtherColumn = readsKey || isKey, readsOtherColumn || !isKey
		}
	}
	hasReadTable, hasAddedColumn := getTransaction(t.ctx).readNumbers.extendedTables[definition.ID]
	namesRow := slices.ContainsFunc(append([]*schema.Index{definition.Primary}, definition.Indexes...), func(index *schema.Index) bool { return t.isSelectedBy(assigned, definition, index) })
	return (readsKey || readsOtherColumn) && (isSoleAssignment || hasReadTable) || readsOtherColumn && (hasAddedColumn || !namesRow)
}

// mayBeRecount reports whether operand can total rows that another session has written, as an application with a connection pool does after an insert.
// Two such values must not count once, although those of two migrations must.
func (t assignmentTracer) mayBeRecount(operand sql.Expression, definition *schema.Table) bool {
	transaction := getTransaction(t.ctx)
	if _, hasAddedColumn := transaction.readNumbers.extendedTables[definition.ID]; hasAddedColumn {
		return false
	}
	totalsEditedRows := func(query sql.Node) bool {
		return query != nil && t.hasTotal(query) && slices.ContainsFunc(t.listTables(query), func(read *table) bool {
			_, isEdited := transaction.provider.editedTables.Load(read.definition.ID)
			return isEdited
		})
	}
	return t.containsExpression(operand, func(inspected sql.Expression) bool {
		switch inspected := inspected.(type) {
		case *plan.Subquery:
			return totalsEditedRows(inspected.Query)
		case *expression.GetField:
			return totalsEditedRows(t.findSource(inspected))
		}
		return isStoredFunctionCall(inspected)
	})
}

// identifiesRow reports whether the column at position only selects among constants: it is in the primary key, or in an index for which isSelectedBy is true.
func (t assignmentTracer) identifiesRow(assigned *expression.GetField, definition *schema.Table, position int) bool {
	return slices.Contains(definition.Primary.Positions, position) || slices.ContainsFunc(definition.Indexes, func(index *schema.Index) bool {
		return slices.Contains(index.Positions, position) && t.isSelectedBy(assigned, definition, index)
	})
}

// isSelectedBy reports whether index is unique, and the statement's condition reads all of its columns.
func (t assignmentTracer) isSelectedBy(assigned *expression.GetField, definition *schema.Table, index *schema.Index) bool {
	return index.Unique && !slices.ContainsFunc(index.Positions, func(position int) bool { return !t.isInCondition(assigned, definition.Columns[position].Name) })
}

// recordAddedColumn notes that the session migrates table.
func (r *readNumbers) recordAddedColumn(table commit.TableID) {
	if r.extendedTables == nil {
		r.extendedTables = map[commit.TableID]bool{}
	}
	r.extendedTables[table] = false
}

// markBackfilled follows the running statement's update of a row to values.
func (t *Transaction) markBackfilled(target *source, table *schema.Table, values []value.Value) {
	var positions []int
	for _, id := range t.Statement.backfilledColumns[table.ID] {
		positions = append(positions, table.GetPosition(id))
	}
	if positions != nil {
		target.MarkBackfilled(table.ID, table.AppendKey(nil, table.Primary, values), positions)
	}
}

// backfillUnchangedRow is markBackfilled for the row at key, to which the running statement has assigned the values that it shows.
func (t *Transaction) backfillUnchangedRow(target *source, table *schema.Table, key []byte) error {
	if t.Statement.backfilledColumns[table.ID] == nil {
		return nil
	}
	values, err := target.Get(table, key)
	if values == nil || !slices.ContainsFunc(t.Statement.backfilledColumns[table.ID], func(id commit.ColumnID) bool {
		return bytes.Equal(values[table.GetPosition(id)], table.Columns[table.GetPosition(id)].Fill)
	}) {
		return err
	}
	t.markBackfilled(target, table, values)
	return target.Put(table, values)
}
