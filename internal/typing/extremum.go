package typing

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/value"
)

// extremum is GREATEST or LEAST. go-mysql-server compares an integer with the truncated earlier arguments,
// passes it through a float64, and ignores collations.
type extremum struct {
	sql.Expression
	common sql.Type
	sign   int // of the comparison of the result with each other argument
}

// alignExtremum returns nil if the arguments of call have no common type.
func alignExtremum(ctx *sql.Context, call sql.Expression, sign int) sql.Expression {
	call = convertDateArguments(ctx, call)
	common := call.Children()[0].Type(ctx)
	for _, argument := range call.Children() {
		if common = GetCommonType(common, argument.Type(ctx)); common == nil {
			return nil
		}
	}
	if types.IsTextOnly(common) {
		collation, _ := deriveCollation(ctx, call.Children()...)
		common = value.GetComparisonType(collation)
	}
	return &extremum{call, common, sign}
}

// convertDateArguments makes dates of the text arguments of call, if another argument is a date.
func convertDateArguments(ctx *sql.Context, call sql.Expression) sql.Expression {
	if !slices.ContainsFunc(call.Children(), func(argument sql.Expression) bool { return types.IsTime(argument.Type(ctx)) }) {
		return call
	}
	arguments := slices.Clone(call.Children())
	for i, argument := range arguments {
		if types.IsTextOnly(argument.Type(ctx)) {
			arguments[i] = &Conversion{argument, guessDateType(argument)}
		}
	}
	converted, _ := call.WithChildren(ctx, arguments...) // fails only on a wrong number of children
	return converted
}

// guessDateType returns the narrowest type that is sure to hold the date in text.
func guessDateType(text sql.Expression) sql.Type {
	switch {
	case !IsLiteral(text) || strings.Contains(text.String(), "."):
		return types.DatetimeMaxPrecision
	case strings.Contains(text.String(), ":"):
		return types.Datetime
	default:
		return types.Date
	}
}

func (e *extremum) Type(ctx *sql.Context) sql.Type {
	if IsCollated(e.common) {
		return types.CreateLongText(getCollation(e.common))
	}
	if common := findChoiceType(ctx, e.Children()); common != nil {
		return common
	}
	return e.Expression.Type(ctx)
}

func (e *extremum) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	call, err := e.Expression.WithChildren(ctx, children...)
	return &extremum{call, e.common, e.sign}, err
}

func (e *extremum) Eval(ctx *sql.Context, row sql.Row) (result any, _ error) {
	for _, argument := range e.Children() {
		value, err := argument.Eval(ctx, row)
		if err != nil || value == nil {
			return nil, err
		}
		order := e.sign
		if result != nil {
			if order, err = e.common.Compare(ctx, value, result); err != nil {
				return nil, err
			}
		}
		if order == e.sign {
			result = value
		}
	}
	converted, inRange, err := e.Type(ctx).Convert(ctx, result)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(result, e.Type(ctx))
	}
	return converted, err
}
