package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
)

// This file follows a scoped node's totals through a routine's cursors.
//
// Each fetched row is one that a full node has too. Only the end of the result, and a variable that is computed while the cursor is open,
// depend on the absent rows.

// cursorReads is part of sessionScopeReads, and lasts for the client's statement.
type cursorReads struct {
	// queryDepth is the ProcedureDepth of the running query of a cursor, or 0.
	queryDepth int
	// inCursorTotal is the table of the last PartialCursor.RecordTotal, and routineDepth the ProcedureDepth of that routine's statements.
	inCursorTotal *schema.Table
	routineDepth  int
	// openCursors lists those of all running routines.
	openCursors []*PartialCursor
	routineVariableReads
}

// PartialCursor is an open cursor whose result can lack rows outside the scope.
type PartialCursor struct {
	table      *schema.Table
	fetchCount int
	isAtEnd    bool
}

// TraceCursorQuery calls runQuery, and returns nil if the node has all rows of its result.
func TraceCursorQuery(ctx *sql.Context, runQuery func()) *PartialCursor {
	t := getTransaction(ctx)
	opened := t.runCursorQuery(runQuery)
	if opened != nil {
		t.scopeReads.openCursors = append(t.scopeReads.openCursors, opened)
	}
	return opened
}

func (t *Transaction) runCursorQuery(runQuery func()) *PartialCursor {
	enclosingDepth := t.scopeReads.queryDepth
	t.scopeReads.queryDepth = t.ProcedureDepth + 1
	runQuery()
	if t.scopeReads.queryDepth = enclosingDepth; t.scopeReads.inLastQuery == nil {
		return nil
	}
	return &PartialCursor{table: t.scopeReads.inLastQuery}
}

// RecordFetch must precede the assignments of each FETCH.
func (c *PartialCursor) RecordFetch(ctx *sql.Context, isAtEnd bool) {
	if c.fetchCount, c.isAtEnd = c.fetchCount+1, isAtEnd; isAtEnd {
		c.RecordTotal(ctx)
	}
}

// RecordEarlyEnd makes the fetched values totals, as those of ORDER BY ... LIMIT are. It applies to an ordered cursor that is not read to its end.
func (c *PartialCursor) RecordEarlyEnd(ctx *sql.Context) {
	if c.fetchCount > 0 && !c.isAtEnd {
		c.RecordFetch(ctx, true)
	}
}

// RecordClose must accompany the release of the cursor's rows.
func (c *PartialCursor) RecordClose(ctx *sql.Context) {
	reads := &getTransaction(ctx).scopeReads
	reads.openCursors = slices.DeleteFunc(reads.openCursors, func(other *PartialCursor) bool { return other == c })
}

// RecordTotal must accompany each assignment of a computed value by the routine that has c open.
func (c *PartialCursor) RecordTotal(ctx *sql.Context) {
	t := getTransaction(ctx)
	t.scopeReads.recordRoutineTotal(c.table, t.ProcedureDepth+1)
}

func (r *cursorReads) recordRoutineTotal(table *schema.Table, routineDepth int) {
	r.inCursorTotal, r.routineDepth = table, max(r.routineDepth, routineDepth)
}

// getUnknownInputs returns inStatement with inCursorTotal. The latter does not apply in a trigger that the routine's statement has fired,
// which gets only the variables that this statement reads.
func (t *Transaction) getUnknownInputs() unknownResults {
	unknown := t.getInputTotals()
	unknown.add(unknownResults{forSharedTables: t.scopeReads.inputs.absentKey})
	return unknown
}

// getInputTotals is getUnknownInputs without routineInputs.absentKey.
func (t *Transaction) getInputTotals() unknownResults {
	unknown := t.scopeReads.inStatement
	unknown.add(unknownResults{forSharedTables: t.scopeReads.inputs.total})
	if !t.Statement.IsNested || t.ProcedureDepth <= t.scopeReads.routineDepth {
		unknown.add(unknownResults{forSharedTables: t.scopeReads.inCursorTotal})
	}
	return unknown
}

// findOwnerConfinement describes the running statement if that is the query of a cursor, an INTO or a copy, so that the choice of an index does not matter.
// isConfined is true if it reads each partial table for chosen owners or unique keys, and names no outside owner. namesOwner is true if it also gives an owner key constant values.
func (s *Scan) findOwnerConfinement(ctx *sql.Context) (isConfined, namesOwner bool) {
	t, query := s.transaction, s.transaction.Statement.scopeReads.filledSource
	if query == nil && t.ProcedureDepth > 0 && t.scopeReads.queryDepth == t.ProcedureDepth {
		query = t.Statement.scopeReads.root
	}
	if query == nil {
		return false, false
	}
	fixed := slices.DeleteFunc(listFixedColumns(ctx, query), func(column fixedColumn) bool { return column.operands == nil }) // a group selects no rows
	if !t.confinesAllTables(ctx, s.source.GetView(), query, fixed) {
		return false, false
	}
	for _, read := range (assignmentTracer{ctx: ctx}).listTables(query) {
		held, rule, err := t.provider.findScopeRule(s.source.GetView(), read.definition)
		if err != nil || rule == nil || rule.Positions == nil {
			continue
		} else if slices.ContainsFunc(fixed, func(column fixedColumn) bool { return s.namesAbsentParent(ctx, held, rule, column) }) {
			return false, false
		}
		_, hasConstantOwner := findOwnerSelection(fixed, held, rule)
		namesOwner = namesOwner || hasConstantOwner
	}
	return true, namesOwner
}

// namesAbsentParent reports whether column is the whole owner key of rule, and a literal or variable of its operands is a parent that the node lacks.
func (s *Scan) namesAbsentParent(ctx *sql.Context, held *heldScope, rule *scope.Rule, column fixedColumn) bool {
	ownerColumn := rule.Table.Columns[rule.Positions[0]]
	if rule.Kind == scope.KindRoot || len(rule.Positions) > 1 || !strings.EqualFold(column.name, ownerColumn.Name) ||
		column.source != nil && column.source.definition.ID != rule.Table.ID {
		return false
	}
	parent := rule.Parent.Table
	return slices.ContainsFunc(column.operands, func(operand sql.Expression) bool {
		switch operand.(type) {
		case *expression.Literal, *typing.Variable:
		default:
			return false
		}
		compared, err := operand.Eval(ctx, nil)
		if compared == nil || err != nil {
			return false
		}
		values := make([]value.Value, len(parent.Columns))
		if values[parent.Primary.Positions[0]], err = ownerColumn.Type.Encode(compared); err != nil {
			return false
		}
		isHeld, _ := s.holdsOwner(held, rule, parent.AppendKey(nil, parent.Primary, values)) // a parent that cannot be read counts as absent
		return !isHeld
	})
}
