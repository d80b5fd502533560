package backend

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A migration fills an added column with an UPDATE. Where it assigns the column's default, the row does not change, but the value must
// compete with the one that the same migration gives that row on another node.

// traceBackfills records the added columns that assignments derive from the row, or set without setting any original column. An application
// that saves a whole row assigns constants to all columns, and means none of the unchanged ones. Under sum, a constant is a difference.
func (t assignmentTracer) traceBackfills(assignments []sql.Expression) {
	var derived, all columnSet
	setsOriginalColumn := false
	for _, assignment := range assignments {
		field, isField := assignment.Children()[0].(*expression.GetField)
		if !isField {
			continue
		}
		for _, target := range t.listTables(t.findSource(field)) {
			switch column := target.definition.GetColumn(field.Name()); {
			case column == nil || !column.IsAdded || target.definition.IsLocal || target.IsTemporary():
				setsOriginalColumn = true
			case t.hasInput(assignment.Children()[1]):
				derived.add(target.definition, column)
				all.add(target.definition, column)
			case column.Policy != schema.PolicySum:
				all.add(target.definition, column)
			}
		}
	}
	if getTransaction(t.ctx).Statement.backfilledColumns = all; setsOriginalColumn {
		getTransaction(t.ctx).Statement.backfilledColumns = derived
	}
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
