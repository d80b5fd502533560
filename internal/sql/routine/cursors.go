package routine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/operator"
)

// cursor holds the rest of its query's result while it is open.
type cursor struct {
	name      string
	query     sqlparser.Statement
	remaining *Result
	charge    operator.CacheCharge // of the result
}

func (s scope) declareCursor(declared *sqlparser.DeclareCursor) *cursor {
	created := &cursor{name: declared.Name, query: s.bindStatement(declared.SelectStmt)}
	s.recordError(s.cursors.addName(declared.Name, created, sql.ErrDeclareCursorDuplicate))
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
	c.remaining = nil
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
	result, err := running.runner.RunStatement(running.ctx, c.query, false)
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

func (s scope) compileFetch(fetch *sqlparser.FetchCursor) step {
	source := s.findCursor(fetch.Name)
	var targets []target
	for _, name := range fetch.Variables {
		targets = append(targets, s.findTarget(name))
	}
	return func(running *execution) error {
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
			return assignRow(running.ctx, targets, nil, remaining.Columns, row)
		}
	}
}
