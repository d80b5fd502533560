package backend

import (
	"bytes"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
)

// This file decides which writes count as computed from their cell's previous value; see store.Transaction.MarkComputed. One does if it changes
// a quantity, or if its expression has any input. A needless mark only opens a conflict between equal values.

// VariableInputs says where a routine's statement writes its variables, which are constants in the plan.
type VariableInputs struct {
	// ColumnNames has the lowercase targets of such assignments. IsInSource is true if the rows of an insert have one.
	ColumnNames []string
	IsInSource  bool
}

// isQuantity reports whether the column at position is a number that a client can have computed from a value that it read anywhere.
func isQuantity(table *schema.Table, position int) bool {
	columnType := table.Columns[position].Type.GetSQLType()
	isNumber := types.IsInteger(columnType) && !types.IsBoolean(columnType) || types.IsFloat(columnType) || types.IsDecimal(columnType)
	return isNumber && table.Columns[position].IsStored && !slices.Contains(table.Primary.Positions, position) &&
		!slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
			return slices.Contains(key.ChildIndex.Positions[:key.ColumnCount], position)
		})
}

// markComputed marks the computed cells of a row that the running statement has changed from before, which is nil for an insert, to after.
func (t *Transaction) markComputed(target *source, written *table, before, after []value.Value) error {
	definition := written.definition
	if !isReplicatedTable(written) || before == nil && !target.hasDeletedRows && t.Statement.computedColumns == nil {
		return nil
	}
	key, isReplacement := definition.AppendKey(nil, definition.Primary, after), false
	if before != nil {
		t.markAssigned(target, definition, key)
	} else if target.hasDeletedRows {
		replaced, err := rowWriter{rowLocker: rowLocker{source: target}}.loadSnapshotRow(definition, after)
		if isReplacement = replaced != nil; err != nil {
			return err
		}
	}
	var positions []int
	for _, position := range written.quantityPositions {
		if isReplacement || before != nil && !bytes.Equal(before[position], after[position]) {
			positions = append(positions, position)
		}
	}
	for _, id := range t.Statement.computedColumns[definition.ID] {
		positions = append(positions, definition.GetPosition(id))
	}
	target.MarkComputed(definition.ID, key, positions)
	return nil
}

// TraceValues records the columns that node, which is about to execute, assigns.
func TraceValues(ctx *sql.Context, node sql.Node) {
	switch node := node.(type) {
	case *plan.UpdateSource:
		assignmentTracer{ctx: ctx, root: node.Child}.traceAssignments(node.UpdateExprs.ExplicitUpdateExprs(), true)
	case *plan.InsertInto:
		if node.IsReplace || node.OnDupExprs.HasUpdates() {
			assignmentTracer{ctx: ctx, root: node.Destination}.traceUpsert(node)
		}
	}
}

// traceUpsert also marks the row that insert adds: two nodes that each count a first visit have counted two.
func (t assignmentTracer) traceUpsert(insert *plan.InsertInto) {
	statement := &getTransaction(t.ctx).Statement
	hasSourceInput := statement.BindsVariables || getTransaction(t.ctx).VariableInputs.IsInSource || len(t.listScannedTables(insert.Source)) > 0 || t.queryContains(insert.Source, isIndirectInput)
	if !insert.IsReplace {
		t.traceAssignments(insert.OnDupExprs.ExplicitUpdateExprs(), hasSourceInput)
	} else if hasSourceInput {
		for _, target := range t.listTables(insert.Destination) {
			for _, column := range target.definition.Columns {
				statement.computedColumns.add(target.definition, column)
			}
		}
	}
}

// traceAssignments counts a column of the row that an upsert proposes as an input only if hasSourceInput.
func (t assignmentTracer) traceAssignments(assignments []sql.Expression, hasSourceInput bool) {
	statement := &getTransaction(t.ctx).Statement
	t.visitAssignments(assignments, func(index int, target *table, column *schema.Column) {
		if column.IsAdded && column.HasUpdateConflicts() && isReplicatedTable(target) && (column.Policy != schema.PolicySum || !t.isIncrement(assignments[index])) {
			statement.assignedAddedColumns.add(target.definition, column)
		}
		if statement.BindsVariables || slices.Contains(getTransaction(t.ctx).VariableInputs.ColumnNames, strings.ToLower(column.Name)) || t.containsExpression(assignments[index].Children()[1], func(inspected sql.Expression) bool {
			field, isField := inspected.(*expression.GetField)
			return isField && (hasSourceInput || t.findSource(field) != nil) || isIndirectInput(inspected)
		}) {
			statement.computedColumns.add(target.definition, column)
		}
	})
}

// isIncrement reports whether assignment has the form c = c + x or c = c - x, where x does not mention c.
func (t assignmentTracer) isIncrement(assignment sql.Expression) bool {
	assigned := assignment.Children()[0].(*expression.GetField)
	sum := t.removeConversions(assignment.Children()[1])
	if !typing.IsAdditive(sum) || !isFieldNamed(t.removeConversions(sum.Children()[0]), assigned.Table(), assigned.Name()) {
		return false
	}
	addend := t.removeConversions(sum.Children()[1])
	return typing.IsInsertedValue(addend) || !t.operandContains(addend, func(inspected sql.Expression) bool {
		field, isField := inspected.(*expression.GetField)
		return isField && strings.EqualFold(field.Name(), assigned.Name()) && len(t.listTables(t.findSource(field))) > 0
	})
}

// removeConversions returns the operand inside the wrappers that the planner adds.
func (t assignmentTracer) removeConversions(operand sql.Expression) sql.Expression {
	_, isCall := operand.(sql.FunctionExpression)
	if isCall || len(operand.Children()) != 1 || typing.IsInsertedValue(operand) || types.IsBoolean(operand.Type(t.ctx)) || strings.HasPrefix(operand.String(), "-") {
		return operand
	}
	return t.removeConversions(operand.Children()[0])
}

func isIndirectInput(operand sql.Expression) bool {
	switch operand.(type) {
	case *plan.Subquery, *expression.UserVar, typing.StoredFunctionCall:
		return true
	}
	return false
}

// A migration fills an added column with an UPDATE. Where it assigns the column's default, the row does not change, but the value must
// compete with the one that the same migration gives that row on another node. So the first assignment to such a cell always writes a version.

// markAssigned follows the running statement's update of the row at key.
func (t *Transaction) markAssigned(target *source, table *schema.Table, key []byte) {
	var positions []int
	for _, id := range t.Statement.assignedAddedColumns[table.ID] {
		positions = append(positions, table.GetPosition(id))
	}
	target.MarkBackfilled(table.ID, key, positions)
}

// markUnchangedRow is markAssigned for a row to which the running statement has assigned the values that it shows.
func (t *Transaction) markUnchangedRow(target *source, table *schema.Table, key []byte) error {
	if len(t.Statement.assignedAddedColumns[table.ID]) == 0 {
		return nil
	}
	values, err := target.Get(table, key)
	if values == nil || !slices.ContainsFunc(t.Statement.assignedAddedColumns[table.ID], func(id commit.ColumnID) bool {
		return bytes.Equal(values[table.GetPosition(id)], table.Columns[table.GetPosition(id)].Fill)
	}) {
		return err
	}
	t.markAssigned(target, table, key)
	return target.Put(table, values)
}
