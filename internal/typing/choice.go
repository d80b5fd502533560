package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// findChoiceType returns the type of an expression that returns one of results, if those are all dates, or all
// exact numbers of which one is a DECIMAL. It ignores a NULL, and returns nil in any other case.
func findChoiceType(ctx *sql.Context, results []sql.Expression) sql.Type {
	var resultTypes []sql.Type
	scale := 0
	for _, result := range results {
		if result == nil || types.IsNullType(result.Type(ctx)) {
			continue
		}
		switch resultTypes = append(resultTypes, result.Type(ctx)); resultType := result.Type(ctx).(type) {
		case sql.DecimalType:
			scale = max(scale, int(resultType.Scale()))
		case sql.DatetimeType:
			scale = max(scale, resultType.Precision())
		}
	}
	areAll := func(isKind func(sql.Type) bool) bool {
		return len(resultTypes) > 0 && !slices.ContainsFunc(resultTypes, func(resultType sql.Type) bool { return !isKind(resultType) })
	}
	switch {
	case areAll(types.IsDateType):
		return types.Date
	case areAll(types.IsTime):
		return types.MustCreateDatetimeType(sqltypes.Datetime, scale)
	case !areAll(isExactNumber) || areAll(types.IsInteger):
		return nil
	case scale == types.DecimalTypeMaxScale: // stands for an unknown scale
		return types.InternalDecimalType
	default:
		return types.MustCreateColumnDecimalType(types.DecimalTypeMaxPrecision, uint8(scale))
	}
}

func isExactNumber(number sql.Type) bool { return types.IsInteger(number) || types.IsDecimal(number) }

// alignChoice gives the results of CASE, IF, IFNULL or COALESCE one type, or returns nil if they need none.
// go-mysql-server takes the precision of one DECIMAL for all, and leaves a DATE beside a DATETIME as it is.
func alignChoice(ctx *sql.Context, choice sql.Expression) sql.Expression {
	results := listResults(choice)
	common := findChoiceType(ctx, results)
	isOther := func(result sql.Expression) bool { return result != nil && !common.Equals(result.Type(ctx)) }
	if common == nil || !slices.ContainsFunc(results, isOther) && !isOther(choice) {
		return nil
	}
	children := slices.Clone(choice.Children())
	for i, child := range children {
		if containsOperand(results, child) && isOther(child) {
			children[i] = &Conversion{child, common}
		}
	}
	aligned, _ := choice.WithChildren(ctx, children...) // fails only on a wrong number of children
	return &Conversion{aligned, common}
}
