package typing

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// ErrPartialDate reports an operand such as '2024-02-00', for which MariaDB has a result but a time.Time has no value.
var ErrPartialDate = errors.New("a date with a zero month or day is not supported in this function; supply both, or use SUBSTRING on its text")

// StatementSession is a session that runs statements. That of a CHECK or generated column is none: it takes a partial date
// for NULL, because its results are replicated and must not change.
type StatementSession interface {
	// AddStoredExpressionDepth adds increment to the number of StoredExpression values that are being evaluated.
	AddStoredExpressionDepth(increment int)
	IsInStoredExpression() bool
}

// QueryRulesSession is that of a CHECK or generated column whose operands are aligned as in a statement.
// A change of what isInStatement selects therefore changes replicated results.
type QueryRulesSession struct{ sql.Session }

func isInStatement(ctx *sql.Context) bool {
	switch ctx.Session.(type) {
	case StatementSession, QueryRulesSession:
		return true
	}
	return false
}

// partialDateFunctions lists the functions whose result in MariaDB is not NULL for a partial date as the first argument.
var partialDateFunctions = strings.Fields("year month day quarter monthname last_day date date_format hour minute second microsecond time " +
	"time_format time_to_sec")

// checkWholeDate refuses a partial date in a StatementSession. The zero date is not partial.
func (f dateFields) checkWholeDate(ctx *sql.Context) error {
	if _, isStatement := ctx.Session.(StatementSession); isStatement && min(f.month, f.day) == 0 && max(f.year, f.month, f.day) > 0 &&
		ctx.Value(storedExpressionKey{}) == nil {
		return ErrPartialDate
	}
	return nil
}

// checkUnconvertedDate is checkWholeDate for a value whose conversion to a date or TIME was NULL.
func checkUnconvertedDate(ctx *sql.Context, original any, source, target sql.Type) error {
	text, err := formatTemporalText(ctx, original, source)
	if fields, isDate := readDateFields(text, source); isDate && (getClass(target) == classDate || hasDate(text, source)) {
		return fields.checkWholeDate(ctx)
	}
	return err
}

// wholeDate is a Conversion to a date or TIME that refuses a partial date.
type wholeDate struct{ *Conversion }

// requireWholeDate returns argument itself unless it is a Conversion to a date or TIME.
func requireWholeDate(argument sql.Expression) sql.Expression {
	if conversion, isConverted := argument.(*Conversion); isConverted && getClass(conversion.Target).isTemporal() {
		return wholeDate{conversion}
	}
	return argument
}

func acceptsPartialDate(call sql.FunctionExpression) bool {
	return slices.Contains(partialDateFunctions, strings.ToLower(call.FunctionName()))
}

func (w wholeDate) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := w.Expression.Eval(ctx, row)
	if err != nil || evaluated == nil {
		return nil, err
	}
	source := getValueType(ctx, w.Expression)
	converted, err := convertValue(ctx, evaluated, source, w.Target)
	if err == nil && converted == nil {
		err = checkUnconvertedDate(ctx, evaluated, source, w.Target)
	}
	return converted, err
}

// StoredExpression is a generated column or a default, which takes a partial date for NULL in a StatementSession too.
type StoredExpression struct{ sql.Expression }

type storedExpressionKey struct{}

func (s *StoredExpression) Children() []sql.Expression { return []sql.Expression{s.Expression} }

func (s *StoredExpression) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &StoredExpression{children[0]}, nil
}

func (s *StoredExpression) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if session, isStatement := ctx.Session.(StatementSession); isStatement {
		session.AddStoredExpressionDepth(1)
		defer session.AddStoredExpressionDepth(-1)
	}
	evaluated, err := s.Expression.Eval(ctx, row)
	if errors.Is(err, ErrPartialDate) {
		return s.Expression.Eval(ctx.WithContext(context.WithValue(ctx.Context, storedExpressionKey{}, true)), row)
	}
	return evaluated, err
}
