package engine

import (
	"context"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/plancache"
)

// typedParameter is the syntax of a date, time or BLOB parameter, which a string literal would turn into text.
type typedParameter struct{ *typing.Variable }

func (p typedParameter) WithResolvedChildren(context.Context, []any) (any, error) {
	return p.ToConstant(), nil
}

// restoreParameterTypes replaces the literals of such parameters, except where a column gives the text its type. A
// statement with a replaced literal has no cached plan.
func restoreParameterTypes(ctx *sql.Context, statement *preparedStatement, declaredTypes []int32) {
	template, bindings := statement.reusable.Template, statement.bindings
	for index, declared := range declaredTypes {
		name := plancache.GetArgumentName(index)
		literal, isLiteral := bindings[name].(*sqlparser.SQLVal)
		if !isLiteral || literal.Type != sqlparser.StrVal || template.IsAssigned(index) {
			continue
		}
		var valueType sql.Type
		switch declared := query.Type(declared); {
		case template.IsCompared(index) && (!statement.comparedToOtherType[name] || !isTemporal(declared)):
		case declared == sqltypes.Blob || declared == sqltypes.Text: // the library's names for the protocol's BLOB types
			if slices.ContainsFunc(literal.Val, func(character byte) bool { return character > unicode.MaxASCII }) { // else its characters are its bytes
				valueType = types.LongBlob
			}
		case declared == sqltypes.Date:
			valueType = types.Date
		case declared == sqltypes.Time:
			_, fraction, _ := strings.Cut(string(literal.Val), ".")
			valueType = value.TimeType{Precision: len(fraction)}
		case (declared == sqltypes.Datetime || declared == sqltypes.Timestamp) && strings.Contains(string(literal.Val), "."):
			valueType = types.DatetimeMaxPrecision
		case declared == sqltypes.Datetime || declared == sqltypes.Timestamp:
			valueType = types.Datetime
		}
		if valueType == nil {
			continue
		}
		// An invalid date stays text, which a column or a comparison refuses.
		if converted, _, err := valueType.Convert(ctx, string(literal.Val)); err == nil {
			bindings[name] = typing.InjectSyntax(typedParameter{&typing.Variable{Name: "?", ValueType: valueType, Value: converted, IsCoercible: true}})
		}
	}
}

func isTemporal(declared query.Type) bool {
	return declared == sqltypes.Date || declared == sqltypes.Time || declared == sqltypes.Datetime || declared == sqltypes.Timestamp
}

// findNonTemporalComparisons returns the names of the parameters that bound, which can be nil, compares with a column that is no date or time.
func findNonTemporalComparisons(ctx *sql.Context, bound sql.Node) map[string]bool {
	names := map[string]bool{}
	if bound == nil {
		return names
	}
	transform.InspectExpressions(ctx, bound, func(ctx *sql.Context, comparison sql.Expression) bool {
		if subquery, isSubquery := comparison.(*plan.Subquery); isSubquery {
			maps.Copy(names, findNonTemporalComparisons(ctx, subquery.Query))
		}
		if comparison == nil || len(comparison.Children()) < 2 {
			return true
		}
		if column, isColumn := comparison.Children()[0].(*expression.GetField); isColumn && !isTemporal(column.Type(ctx).Type()) {
			sql.Inspect(ctx, expression.Tuple(comparison.Children()[1:]), func(_ *sql.Context, operand sql.Expression) bool {
				if parameter, isParameter := operand.(*expression.BindVar); isParameter {
					names[parameter.Name] = true
				}
				return true
			})
		}
		return true
	})
	return names
}
