package sqlengine

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sqlengine/backend"
	"meshdb/internal/sqlengine/operator"
)

// This file connects a write to its triggers. The backend fires them as it writes a row, except for BEFORE INSERT and BEFORE
// UPDATE, which must precede go-mysql-server's checks of the row, and so wrap its input.

// enableTriggers returns false if the table of written has no triggers. assignments, which can be nil, are those of the
// UPDATE or ON DUPLICATE KEY UPDATE.
func (s *Session) enableTriggers(ctx *sql.Context, written sql.Node, assignments *plan.UpdateExprs) (backend.TriggerTable, bool, error) {
	table, _ := plan.GetUpdatable(written) // go-mysql-server reports a table that cannot be written
	target, isStored := backend.GetTriggerTable(table)
	if !isStored {
		return target, false, nil
	}
	triggers, err := s.triggers.listTriggers(ctx, target)
	if len(triggers) == 0 {
		return target, false, err
	}
	s.transaction.Statement.FireTriggers = s.fireTriggers
	for _, trigger := range triggers {
		if assignments.HasUpdates() && trigger.Definition.TriggerSpec.Event == sqlparser.UpdateStr {
			for _, name := range trigger.ListComputedColumns(listAssignedColumns(assignments)) {
				target.AddComputedColumn(ctx, name)
			}
		}
	}
	return target, true, s.triggers.checkInactive(target)
}

func listAssignedColumns(assignments *plan.UpdateExprs) (names []string) {
	for _, assignment := range assignments.ExplicitUpdateExprs() {
		if column, isColumn := assignment.Children()[0].(*expression.GetField); isColumn {
			names = append(names, strings.ToLower(column.Name()))
		}
	}
	return names
}

func (s *Session) enableDeleteTriggers(ctx *sql.Context, deletion *plan.DeleteFrom) error {
	for _, written := range deletion.GetDeleteTargets() {
		if _, _, err := s.enableTriggers(ctx, written, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) enableInsertTriggers(ctx *sql.Context, insert *plan.InsertInto) error {
	target, hasTriggers, err := s.enableTriggers(ctx, insert.Destination, insert.OnDupExprs)
	if hasTriggers && err == nil {
		s.visitRowsOf(insert.Source, target.HideAutoIncrement(func(ctx *sql.Context, row sql.Row) error {
			return s.fireTriggers(ctx, target, sqlparser.BeforeStr, sqlparser.InsertStr, nil, row)
		}))
	}
	return err
}

// enableUpdateTriggers takes the updated tables by their lowercase names in source, or by "" if there is no join.
func (s *Session) enableUpdateTriggers(ctx *sql.Context, source *plan.UpdateSource, tables map[string]sql.Node) error {
	var updated []*updatedTable
	for name, written := range tables {
		if target, hasTriggers, err := s.enableTriggers(ctx, written, source.UpdateExprs); err != nil {
			return err
		} else if hasTriggers {
			columns := source.Child.Schema(ctx)
			start := slices.IndexFunc(columns, func(column *sql.Column) bool { return name == "" || strings.EqualFold(column.Source, name) })
			updated = append(updated, &updatedTable{s, target, start, columns[start:][:len(target.GetColumns())], name != "", map[string]bool{}})
		}
	}
	if len(updated) == 0 {
		return nil
	}
	slices.SortFunc(updated, func(left, right *updatedTable) int { return left.start - right.start })
	s.visitRowsOf(source, func(ctx *sql.Context, row sql.Row) (err error) {
		for index := 0; err == nil && index < len(updated); index++ {
			err = updated[index].prepareRow(ctx, row)
		}
		return err
	})
	return nil
}

// updatedTable is a table with triggers, whose columns begin at start in each half of the rows of an UPDATE's source.
type updatedTable struct {
	session  *Session
	target   backend.TriggerTable
	start    int
	columns  sql.Schema
	isJoined bool
	// isVisited holds the primary keys that a join has returned.
	isVisited map[string]bool
}

// prepareRow fires the BEFORE triggers for row, which has the old values and then the new. go-mysql-server does not write
// a row whose halves compare as equal, so prepareRow completes the update of such a row itself.
func (u *updatedTable) prepareRow(ctx *sql.Context, row sql.Row) error {
	oldRow, newRow := row[u.start:][:len(u.columns)], row[len(row)/2+u.start:][:len(u.columns)]
	if u.isJoined {
		if isFirst, err := u.markVisited(ctx, oldRow); !isFirst {
			return err
		}
	}
	if err := u.session.fireTriggers(ctx, u.target, sqlparser.BeforeStr, sqlparser.UpdateStr, oldRow, newRow); err != nil {
		return err
	} else if isEqual, err := oldRow.Equals(ctx, newRow, u.columns); err != nil || !isEqual {
		return err
	} else if reflect.DeepEqual(oldRow, newRow) {
		return u.session.fireTriggers(ctx, u.target, sqlparser.AfterStr, sqlparser.UpdateStr, oldRow, newRow)
	}
	return u.target.UpdateRow(ctx, oldRow, newRow) // a trigger has changed, say, only the case of a text
}

// markVisited returns false for a row that the join has returned before, and for the NULLs of an outer join.
func (u *updatedTable) markVisited(ctx *sql.Context, row sql.Row) (isFirst bool, err error) {
	var key []byte
	for index, column := range u.target.GetColumns() {
		if !column.PrimaryKey {
			continue
		} else if key, err = operator.AppendKey(ctx, key, column.Type, row[index]); err != nil || row[index] == nil {
			return false, err
		}
	}
	isFirst = !u.isVisited[string(key)]
	u.isVisited[string(key)] = true
	return isFirst, nil
}

// visitRowsOf has visit called with each row of input, which is about to be built. visit can change the row.
func (s *Session) visitRowsOf(input sql.Node, visit func(*sql.Context, sql.Row) error) {
	s.wrapRowsOf(input, func(rows sql.RowIter) sql.RowIter { return visitedRows{rows, visit} })
}

type visitedRows struct {
	sql.RowIter
	visit func(*sql.Context, sql.Row) error
}

func (v visitedRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := v.RowIter.Next(ctx)
	if err != nil {
		return row, err
	}
	return row, v.visit(ctx, row)
}
