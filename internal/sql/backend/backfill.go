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
	statement := &getTransaction(t.ctx).Statement
	setsOriginalColumn := t.setsOriginalColumn(assignments)
	t.visitAssignments(assignments, func(index int, target *table, column *schema.Column) {
		field, operand := assignments[index].Children()[0].(*expression.GetField), assignments[index].Children()[1]
		definition := target.definition
		if !isAddedColumn(target, column) || statement.computedColumns.contains(definition, column) {
			return
		}
		inputs := t.classifyInputs(operand, field, definition)
		switch {
		case inputs.readsOwnRow, !setsOriginalColumn && inputs.readsOtherTable,
			!setsOriginalColumn && column.HasUpdateConflicts() && column.Policy != schema.PolicySum && t.isChosenByRow(field, definition, len(assignments) == 1):
			statement.backfilledColumns.add(definition, column)
		case (!setsOriginalColumn || inputs.readsKey) && t.operandContains(operand, isStoredFunctionCall):
			statement.functionBackfills.add(definition, column)
		default:
			return
		}
		if column.Policy == schema.PolicySum && !t.readsOnlyOwnRow(operand, field) {
			t.addColumn(definition, column)
		}
	})
}

// traceUpsertBackfills is traceBackfills for ON DUPLICATE KEY UPDATE. An application saves rows from a list, so only an upsert that selects from a stored table counts.
func (t assignmentTracer) traceUpsertBackfills(assignments []sql.Expression, source sql.Node) {
	if !slices.ContainsFunc(t.listTables(source), isReplicatedTable) || t.setsOriginalColumn(assignments) {
		return
	}
	t.visitAssignments(assignments, func(index int, target *table, column *schema.Column) {
		operand := assignments[index].Children()[1]
		if !t.hasInput(operand) || (columnTracer{t.ctx, target.definition, column}).isInUpsertOperand(operand, t.root, source) {
			return
		}
		if getTransaction(t.ctx).Statement.backfilledColumns.add(target.definition, column); column.Policy == schema.PolicySum {
			t.addColumn(target.definition, column)
		}
	})
}

func (t assignmentTracer) setsOriginalColumn(assignments []sql.Expression) (found bool) {
	t.visitAssignments(assignments, func(_ int, target *table, column *schema.Column) {
		found = found || !isAddedColumn(target, column)
	})
	return found
}

// visitAssignments calls visit for each stored table that one of assignments writes.
func (t assignmentTracer) visitAssignments(assignments []sql.Expression, visit func(index int, target *table, column *schema.Column)) {
	for index, assignment := range assignments {
		if field, isField := assignment.Children()[0].(*expression.GetField); isField {
			for _, target := range t.listTables(t.findSource(field)) {
				if column := target.definition.GetColumn(field.Name()); column != nil {
					visit(index, target, column)
				}
			}
		}
	}
}

func isReplicatedTable(read *table) bool { return !read.IsTemporary() && !read.definition.IsLocal }

func isAddedColumn(target *table, column *schema.Column) bool {
	return column != nil && column.IsAdded && isReplicatedTable(target)
}

// assignmentInputs says what the new value of a cell reads. A column of the row counts as readsKey if identifiesRow is true for it.
type assignmentInputs struct{ readsOwnRow, readsKey, readsOtherTable bool }

func (t assignmentTracer) classifyInputs(operand sql.Expression, assigned *expression.GetField, definition *schema.Table) (inputs assignmentInputs) {
	t.containsExpression(operand, func(inspected sql.Expression) bool {
		switch inspected := inspected.(type) {
		case *plan.Subquery:
			inputs.readsOtherTable = inputs.readsOtherTable || slices.ContainsFunc(t.listTables(inspected.Query), isReplicatedTable)
		case *expression.GetField:
			if !strings.EqualFold(inspected.Table(), assigned.Table()) {
				inputs.readsOtherTable = inputs.readsOtherTable || slices.ContainsFunc(t.listTables(t.findSource(inspected)), isReplicatedTable)
			} else if position := slices.Index(definition.Columns, definition.GetColumn(inspected.Name())); position >= 0 {
				isKey := t.identifiesRow(assigned, definition, position)
				inputs.readsKey, inputs.readsOwnRow = inputs.readsKey || isKey, inputs.readsOwnRow || !isKey
			}
		}
		return false
	})
	return inputs
}

// isChosenByRow reports whether the statement's condition selects rows by a column of definition other than assigned, or by another table. An application saves
// several columns of one row by its key, with any filter. A migration does that too if it loops over rows, but its session has added a column and read the table.
func (t assignmentTracer) isChosenByRow(assigned *expression.GetField, definition *schema.Table, isSoleAssignment bool) bool {
	readsKey, readsData := false, len(slices.DeleteFunc(t.listTables(t.root), func(read *table) bool { return !isReplicatedTable(read) })) > 1
	for position, column := range definition.Columns {
		if !strings.EqualFold(column.Name, assigned.Name()) && t.isInCondition(assigned, column.Name) {
			isKey := t.identifiesRow(assigned, definition, position)
			readsKey, readsData = readsKey || isKey, readsData || !isKey
		}
	}
	hasReadTable, hasAddedColumn := getTransaction(t.ctx).readNumbers.extendedTables[definition.ID]
	return (readsKey || readsData) && (isSoleAssignment || hasReadTable) || readsData && (hasAddedColumn || !t.selectsOneRow(assigned, definition))
}

// readsOnlyOwnRow reports whether each input of operand is a column of the row of assigned. Any other can hold a total of rows that another node lacks,
// so two equal values from it must not count once, even in a migration.
func (t assignmentTracer) readsOnlyOwnRow(operand sql.Expression, assigned *expression.GetField) bool {
	return !t.bindsVariables && !t.containsExpression(operand, func(inspected sql.Expression) bool {
		switch inspected := inspected.(type) {
		case *plan.Subquery, *expression.UserVar:
			return true
		case *expression.GetField:
			return !strings.EqualFold(inspected.Table(), assigned.Table())
		}
		return isStoredFunctionCall(inspected)
	})
}

// identifiesRow reports whether the column at position only selects among constants: it is in the primary key, or in a unique key whose values the
// statement's condition lists.
func (t assignmentTracer) identifiesRow(assigned *expression.GetField, definition *schema.Table, position int) bool {
	return slices.Contains(definition.Primary.Positions, position) || slices.ContainsFunc(definition.Indexes, func(index *schema.Index) bool {
		return slices.Contains(index.Positions, position) && t.countSelectedKeys(assigned, definition, index) > 0
	})
}

// recordAddedColumn notes that the session migrates table.
func (r *readNumbers) recordAddedColumn(table commit.TableID) {
	if r.extendedTables == nil {
		r.extendedTables = map[commit.TableID]bool{}
	}
	r.extendedTables[table] = false
}

func (s *Statement) listBackfilledColumns(table commit.TableID) []commit.ColumnID {
	if !s.hasFunctionRead {
		return s.backfilledColumns[table]
	}
	return slices.Concat(s.backfilledColumns[table], s.functionBackfills[table])
}

// markBackfilled follows the running statement's update of a row to values.
func (t *Transaction) markBackfilled(target *source, table *schema.Table, values []value.Value) {
	var positions []int
	for _, id := range t.Statement.listBackfilledColumns(table.ID) {
		positions = append(positions, table.GetPosition(id))
	}
	if positions != nil {
		target.MarkBackfilled(table.ID, table.AppendKey(nil, table.Primary, values), positions)
	}
}

// backfillUnchangedRow is markBackfilled for the row at key, to which the running statement has assigned the values that it shows.
func (t *Transaction) backfillUnchangedRow(target *source, table *schema.Table, key []byte) error {
	if len(t.Statement.listBackfilledColumns(table.ID)) == 0 {
		return nil
	}
	values, err := target.Get(table, key)
	if values == nil || !slices.ContainsFunc(t.Statement.listBackfilledColumns(table.ID), func(id commit.ColumnID) bool {
		return bytes.Equal(values[table.GetPosition(id)], table.Columns[table.GetPosition(id)].Fill)
	}) {
		return err
	}
	t.markBackfilled(target, table, values)
	return target.Put(table, values)
}
