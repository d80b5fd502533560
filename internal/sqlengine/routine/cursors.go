package routine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// cursor holds the rest of its query's result while it is open.
type cursor struct {
	name      string
	query     sqlparser.Statement
	remaining *Result
}

// compileCursor returns the step that makes the declared cursor a closed one.
func (s scope) compileCursor(declared *sqlparser.DeclareCursor) step {
	created := &cursor{name: declared.Name, query: s.bindStatement(declared.SelectStmt)}
	s.recordError(s.cursors.addName(declared.Name, created, sql.ErrDeclareCursorDuplicate))
	return func(*execution) error {
		created.remaining = nil
		return nil
	}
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
	result, err := running.runner.RunStatement(running.ctx, c.query)
	if err == nil {
		c.remaining = &result
	}
	return err
}

func (c *cursor) closeRows(*execution) error {
	if c.remaining == nil {
		return sql.ErrCursorNotOpen.New(c.name)
	}
	c.remaining = nil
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
			return assignRow(running.ctx, targets, remaining.Columns, row)
		}
	}
}
