package routine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
)

// cursor holds the rest of its query's result while it is open.
type cursor struct {
	name      string
	query     sqlparser.Statement
	remaining *Result
	charge    operator.CacheCharge // of the result
	// partial is nil unless the cursor is open, and its result can lack rows outside the node's scope.
	partial *backend.PartialCursor
	// isOrdered is true if query has ORDER BY, and isFetchedInLoop if a loop has a FETCH of it.
	isOrdered, isFetchedInLoop bool
}

func (s scope) declareCursor(declared *sqlparser.DeclareCursor) *cursor {
	created := &cursor{name: declared.Name, query: s.bindStatement(declared.SelectStmt)}
	switch query := declared.SelectStmt.(type) {
	case *sqlparser.Select:
		created.isOrdered = len(query.OrderBy) > 0
	case *sqlparser.SetOp:
		created.isOrdered = len(query.OrderBy) > 0
	}
	s.recordError(s.cursors.addName(declared.Name, created, sql.ErrDeclareCursorDuplicate))
	s.declaredCursors = append(s.declaredCursors, created)
	return created
}

// releaseCursorsAfter returns a step that runs block, and then closes cursors.
func releaseCursorsAfter(block step, cursors []*cursor) step {
	if len(cursors) == 0 {
		return block
	}
	return func(running *execution) error {
		for _, declared := range cursors {
			defer declared.releaseRows(running.ctx)
		}
		return block(running)
	}
}

func (c *cursor) releaseRows(ctx *sql.Context) {
	if c.partial != nil {
		if c.isOrdered {
			c.partial.RecordEarlyEnd(ctx)
		}
		c.partial.RecordClose(ctx)
	}
	c.remaining, c.partial = nil, nil
	c.charge.Clear(ctx)
}

func (s scope) findCursor(name string) *cursor {
	found := s.cursors.findName(name)
	if found == nil {
		s.recordError(sql.ErrCursorNotFound.New(name))
	}
	return found
}

func (c *cursor) openRows(running *execution) error {
	if c.remaining != nil {
		return sql.ErrCursorAlreadyOpen.New(c.name)
	}
	var result Result
	var err error
	c.partial = backend.TraceCursorQuery(running.ctx, func() { result, err = running.runner.RunStatement(running.ctx, c.query, false) })
	for index := 0; err == nil && index < len(result.Rows); index++ {
		err = c.charge.AddBytes(running.ctx, operator.EstimateRowBytes(result.Rows[index]))
	}
	if c.remaining = &result; err != nil {
		c.releaseRows(running.ctx)
	}
	return err
}

func (c *cursor) closeRows(running *execution) error {
	if c.remaining == nil {
		return sql.ErrCursorNotOpen.New(c.name)
	}
	c.releaseRows(running.ctx)
	return nil
}

// traceAssignment returns a step that reports assignment to each open partial cursor, and then runs it.
func (p *Program) traceAssignment(assignment step) step {
	return func(running *execution) error {
		for _, declared := range p.declaredCursors {
			if declared.partial != nil {
				declared.partial.RecordTotal(running.ctx)
			}
		}
		return assignment(running)
	}
}

// traceInputs returns a step that runs traced with the variables of tree, a result of bindStatement, as its inputs.
func (p *Program) traceInputs(tree sqlparser.Statement, traced step) step {
	inputs := p.inputs[tree]
	return func(running *execution) error {
		return backend.TraceRoutineInputs(running.ctx, inputs, func() error { return traced(running) })
	}
}

func (s scope) compileFetch(fetch *sqlparser.FetchCursor) step {
	source := s.findCursor(fetch.Name)
	if source != nil && s.isInLoop {
		source.isFetchedInLoop = true
	}
	var targets []target
	for _, name := range fetch.Variables {
		targets = append(targets, s.findTarget(name))
	}
	return func(running *execution) error {
		if source.partial != nil {
			source.partial.RecordFetch(running.ctx, len(source.remaining.Rows) == 0)
			if source.isOrdered && !source.isFetchedInLoop {
				defer source.partial.RecordEarlyEnd(running.ctx)
			}
		}
		switch remaining := source.remaining; {
		case remaining == nil:
			return sql.ErrCursorNotOpen.New(source.name)
		case len(remaining.Columns) != len(targets):
			return sql.ErrFetchIncorrectCount.New()
		case len(remaining.Rows) == 0:
			return errNoRowFetched
		default:
			row := remaining.Rows[0]
			remaining.Rows = remaining.Rows[1:]
			return backend.TraceRoutineInputs(running.ctx, nil, func() error { return assignRow(running.ctx, targets, nil, remaining.Columns, row) })
		}
	}
}
