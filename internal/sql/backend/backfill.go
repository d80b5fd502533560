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

// traceBackfills records the added columns that assignments derive from another column of the row. An application that saves whole rows assigns all
// columns, from constants, variables or a list, and means none of the unchanged ones. So any other assignment counts only if no original column is set
// with it, and if it reads a stored table or its condition reads the row. Any other constant is the same on every node.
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
			readsOwnRow, readsOtherTable := t.classifyInputs(assignment.Children()[1], field, target.definition)
			if readsOwnRow {
				derived.add(target.definition, column)
			}
			if readsOwnRow || readsOtherTable || column.HasUpdateConflicts() && column.Policy != schema.PolicySum && t.isChosenByRow(field, target.definition, len(assignments) == 1) {
				all.add(target.definition, column)
			}
		}
	}
	if getTransaction(t.ctx).Statement.backfilledColumns = all; setsOriginalColumn {
		getTransaction(t.ctx).Statement.backfilledColumns = derived
	}
}

// classifyInputs reports what operand, the new value of assigned, reads. A column of a unique key of definition only selects among constants.
func (t assignmentTracer) classifyInputs(operand sql.Expression, assigned *expression.GetField, definition *schema.Table) (readsOwnRow, readsOtherTable bool) {
	isReplicated := func(read *table) bool { return !read.IsTemporary() && !read.definition.IsLocal }
	t.containsExpression(operand, func(inspected sql.Expression) bool {
		switch inspected := inspected.(type) {
		case *plan.Subquery:
			readsOtherTable = readsOtherTable || slices.ContainsFunc(t.listTables(inspected.Query), isReplicated)
		case *expression.GetField:
			if !strings.EqualFold(inspected.Table(), assigned.Table()) {
				readsOtherTable = readsOtherTable || slices.ContainsFunc(t.listTables(t.findSource(inspected)), isReplicated)
			} else if position := slices.Index(definition.Columns, definition.GetColumn(inspected.Name())); position >= 0 {
				readsOwnRow = readsOwnRow || !isInUniqueKey(definition, position)
			}
		}
		return false
	})
	return readsOwnRow, readsOtherTable
}

// isChosenByRow reports whether the statement's condition reads a column of definition other than assigned. A key counts only for
// the sole assignment: a migration may loop over rows, but an application saves several columns of a row by its key.
func (t assignmentTracer) isChosenByRow(assigned *expression.GetField, definition *schema.Table, isSoleAssignment bool) bool {
	for position, column := range definition.Columns {
		if !strings.EqualFold(column.Name, assigned.Name()) && (isSoleAssignment || !isInUniqueKey(definition, position)) && t.isInCondition(assigned, column.Name) {
			return true
		}
	}
	return false
}

func isInUniqueKey(definition *schema.Table, position int) bool {
	hasColumn := func(index *schema.Index) bool { return index.Unique && slices.Contains(index.Positions, position) }
	return hasColumn(definition.Primary) || slices.ContainsFunc(definition.Indexes, hasColumn)
}

// markBackfilled follows the running statement's update of a row to values.
func (t *Transaction) markBackfilled(target *source, table *schema.Table, values []value.Value) {
	var positions []int
	for _, id := range t.Statement.backfilledColumns[table.ID] {
		if !slices.Contains(t.Statement.computedColumns[table.ID], id) {
			positions = append(positions, table.GetPosition(id))
		}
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
