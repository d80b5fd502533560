package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
)

// This file connects a write to its triggers. The backend fires them as it writes a row, except for BEFORE INSERT, which
// must precede go-mysql-server's checks of the row and so wraps its input, and an UPDATE's BEFORE triggers (update.go).

// enableTriggers returns false if the table of written has no triggers. assignments, which can be nil, are those of the
// UPDATE or ON DUPLICATE KEY UPDATE. isSearched is true for an UPDATE or DELETE.
func (s *Session) enableTriggers(ctx *sql.Context, written sql.Node, assignments *plan.UpdateExprs, isSearched bool) (backend.TriggerTable, bool, error) {
	table, _ := plan.GetUpdatable(written) // go-mysql-server reports a table that cannot be written
	target, isStored := backend.GetTriggerTable(table)
	if !isStored {
		return target, false, nil
	}
	target.PrepareLocks(ctx, isSearched)
	triggers, err := s.triggers.listTriggers(ctx, target)
	if len(triggers) == 0 {
		return target, false, cmp.Or(err, s.triggers.checkInactive(target))
	}
	s.transaction.Statement.FireTriggers = s.fireTriggers
	for _, trigger := range triggers {
		if assignments.HasUpdates() && trigger.Definition.TriggerSpec.Event == sqlparser.UpdateStr {
			for _, name := range trigger.ListComputedColumns() {
				target.AddComputedColumn(ctx, name)
			}
		}
	}
	return target, true, s.triggers.checkInactive(target)
}

// fireBeforeUpdate also corrects each ON UPDATE CURRENT_TIMESTAMP column that neither the statement, at assignedPositions,
// nor a trigger assigns.
func (s *Session) fireBeforeUpdate(ctx *sql.Context, target backend.TriggerTable, oldRow, newRow sql.Row, assignedPositions []int) error {
	if err := s.fireTriggers(ctx, target, sqlparser.BeforeStr, sqlparser.UpdateStr, oldRow, newRow); err != nil {
		return err
	}
	triggers, err := s.triggers.listTriggers(ctx, target)
	if err != nil {
		return err
	}
	for _, trigger := range triggers {
		if trigger.Definition.TriggerSpec.Event == sqlparser.UpdateStr {
			assignedPositions = slices.Concat(assignedPositions, listPositions(target, trigger.ListAssignedColumns()))
		}
	}
	return target.CorrectUpdateTimes(ctx, oldRow, newRow, assignedPositions)
}

func listPositions(target backend.TriggerTable, columnNames []string) (positions []int) {
	for _, name := range columnNames {
		positions = append(positions, target.GetColumns().IndexOfColName(name))
	}
	return positions
}

func (s *Session) enableDeleteTriggers(ctx *sql.Context, deletion *plan.DeleteFrom) error {
	s.transaction.Statement.Write = backend.WritePlan{Plan: deletion}
	for _, written := range deletion.GetDeleteTargets() {
		if _, _, err := s.enableTriggers(ctx, written, nil, true); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) enableInsertTriggers(ctx *sql.Context, insert *plan.InsertInto) error {
	s.transaction.Statement.Write = backend.WritePlan{Plan: insert}
	target, hasTriggers, err := s.enableTriggers(ctx, insert.Destination, insert.OnDupExprs, false)
	if hasTriggers && err == nil {
		s.visitRowsOf(insert.Source, target.HideAutoIncrement(func(ctx *sql.Context, row sql.Row) error {
			return s.fireTriggers(ctx, target, sqlparser.BeforeStr, sqlparser.InsertStr, nil, row)
		}))
	}
	if hasTriggers && insert.OnDupExprs.HasUpdates() {
		assignedPositions := listPositions(target, listAssignedColumns(insert.OnDupExprs))
		s.transaction.Statement.FireTriggers = func(ctx *sql.Context, target backend.TriggerTable, time, event string, oldRow, newRow sql.Row) error {
			if time == sqlparser.BeforeStr && event == sqlparser.UpdateStr {
				return s.fireBeforeUpdate(ctx, target, oldRow, newRow, assignedPositions)
			}
			return s.fireTriggers(ctx, target, time, event, oldRow, newRow)
		}
	}
	return err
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

func listAssignedColumns(assignments *plan.UpdateExprs) (names []string) {
	for _, assignment := range assignments.ExplicitUpdateExprs() {
		if column, isColumn := assignment.Children()[0].(*expression.GetField); isColumn {
			names = append(names, strings.ToLower(column.Name()))
		}
	}
	return names
}
