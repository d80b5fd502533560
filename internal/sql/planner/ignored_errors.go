package planner

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	errorkinds "gopkg.in/src-d/go-errors.v1"
)

// This file holds what IGNORE does with an error.

// WarnIfIgnorable adds a warning and returns true if IGNORE skips a row for err.
func WarnIfIgnorable(ctx *sql.Context, err error) bool {
	isIgnorable := slices.ContainsFunc(plan.IgnorableErrors, func(kind *errorkinds.Kind) bool { return kind.Is(err) })
	if isIgnorable {
		addNote(ctx, err)
	}
	return isIgnorable
}

func addNote(ctx *sql.Context, err error) {
	ctx.Session.Warn(&sql.Warning{Level: "Note", Code: sql.CastSQLError(err).Num, Message: err.Error()})
}

// SubstituteForNull adds a warning, and returns what a NOT NULL column stores instead of NULL.
func SubstituteForNull(ctx *sql.Context, columnName string, columnType sql.Type) any {
	addNote(ctx, sql.ErrInsertIntoNonNullableProvidedNull.New(columnName))
	return getZero(columnType)
}

func getZero(columnType sql.Type) any {
	if types.IsJSON(columnType) {
		return types.JSONDocument{}
	}
	return columnType.Zero()
}

// nullSubstitution applies SubstituteForNull to a NULL.
type nullSubstitution struct {
	sql.Expression
	column *sql.Column
}

func (s *nullSubstitution) Children() []sql.Expression { return []sql.Expression{s.Expression} }

func (s *nullSubstitution) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &nullSubstitution{children[0], s.column}, nil
}

func (s *nullSubstitution) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	result, err := s.Expression.Eval(ctx, row)
	if result == nil && err == nil {
		result = SubstituteForNull(ctx, s.column.Name, s.column.Type)
	}
	return result, err
}

// ignoringAssignment is an assignment under IGNORE, which stores the valid part of a text, or else the column's zero, if
// the value does not convert. After any error of a bare expression.SetField, go-mysql-server's upsert would replace the
// whole existing row by the proposed one.
type ignoringAssignment struct {
	*expression.SetField
	// replacesNull is true for a NOT NULL column of an upsert.
	replacesNull bool
}

func (a ignoringAssignment) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return ignoringAssignment{expression.NewSetField(children[0], children[1]).(*expression.SetField), a.replacesNull}, nil
}

func (a ignoringAssignment) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := a.SetField.Eval(ctx, row)
	failure, isConversion := errors.AsType[sql.WrappedTypeConversionError](err)
	columnType := a.LeftChild.Type(ctx)
	if column, isColumn := a.LeftChild.(*expression.GetField); isColumn && a.replacesNull && err == nil && assigned.(sql.Row)[column.Index()] == nil {
		assigned.(sql.Row)[column.Index()] = SubstituteForNull(ctx, column.Name(), columnType)
	}
	if !isConversion || types.IsJSON(columnType) {
		return assigned, err
	}
	substitute := columnType.Zero()
	if text, isText := failure.OffendingVal.(string); isText && types.ErrBadCharsetString.Is(failure.Err) {
		substitute = string(types.TruncateInvalidUTF8([]byte(text)))
	} else if data, isBytes := failure.OffendingVal.([]byte); isBytes && types.ErrBadCharsetString.Is(failure.Err) {
		substitute = string(types.TruncateInvalidUTF8(data))
	} else if types.ErrLengthBeyondLimit.Is(failure.Err) { // nearestValue has cut each text that can be cut
		return nil, err
	}
	addNote(ctx, failure.Err)
	row = row.Copy()
	row[failure.OffendingIdx] = substitute
	return row, nil
}
