package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// columnBounds is what a filter requires of one column. A key is the value of a literal, or a *Parameter.
type columnBounds struct {
	keys         []any // the column equals one of them, unless there are none
	lower, upper sql.MySQLRangeCut
}

// tableBounds is what a filter requires of a table's columns.
type tableBounds struct {
	columns       []columnBounds // by position
	equalityCount int            // of the conditions that gave keys
	hasParameter  bool
}

// findBounds takes only the constants of a column's own kind, which need no conversion to be compared.
func (t *table) findBounds(ctx *sql.Context, conditions []sql.Expression) tableBounds {
	bounds := tableBounds{columns: make([]columnBounds, len(t.columns.Schema))}
	for _, condition := range conditions {
		position, keys := t.findKeys(ctx, condition)
		if len(keys) == 0 {
			continue
		}
		column, keyType := &bounds.columns[position], getLookupType(t.columns.Schema[position].Type)
		bounds.hasParameter = bounds.hasParameter || slices.ContainsFunc(keys, isParameter)
		switch condition.(type) {
		case *expression.GreaterThan:
			column.lower = sql.Above{Key: keys[0], Typ: keyType}
		case *expression.GreaterThanOrEqual:
			column.lower = sql.Below{Key: keys[0], Typ: keyType}
		case *expression.LessThan:
			column.upper = sql.Below{Key: keys[0], Typ: keyType}
		case *expression.LessThanOrEqual:
			column.upper = sql.Above{Key: keys[0], Typ: keyType}
		default:
			if bounds.equalityCount++; len(column.keys) == 0 || len(keys) < len(column.keys) {
				column.keys = keys
			}
		}
	}
	return bounds
}

// findKeys returns the constants with which condition compares one column, or none if it has another form. A
// disjunction must consist of equalities.
func (t *table) findKeys(ctx *sql.Context, condition sql.Expression) (position int, keys []any) {
	switch condition := condition.(type) {
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual:
		comparison := condition.(expression.Comparer)
		return t.convertKeys(ctx, comparison.Left(), comparison.Right())
	case *expression.InTuple:
		list, _ := condition.Right().(expression.Tuple)
		return t.convertKeys(ctx, condition.Left(), list...)
	case *expression.Or:
		for i, alternative := range expression.SplitDisjunction(condition) {
			if _, isEquality := alternative.(*expression.Equals); !isEquality {
				return 0, nil
			}
			compared, added := t.findKeys(ctx, alternative)
			if len(added) == 0 || i > 0 && compared != position {
				return 0, nil
			}
			position, keys = compared, append(keys, added...)
		}
	}
	return position, keys
}

func (t *table) convertKeys(ctx *sql.Context, column sql.Expression, constants ...sql.Expression) (position int, keys []any) {
	field, isField := column.(*expression.GetField)
	if !isField {
		return 0, nil
	}
	if position = t.columns.IndexOfColName(field.Name()); position < 0 {
		return 0, nil
	}
	columnType := t.columns.Schema[position].Type
	for _, constant := range constants {
		constantType := constant.Type(ctx)
		literal, isLiteral := constant.(*expression.Literal)
		switch {
		case isParameter(constant) && constantType.Equals(GetParameterType(columnType)):
			keys = append(keys, constant)
		case isLiteral && literal.Value() != nil &&
			(types.IsInteger(columnType) && types.IsInteger(constantType) || types.IsTextOnly(columnType) && types.IsTextOnly(constantType)):
			keys = append(keys, literal.Value())
		default:
			return 0, nil
		}
	}
	return position, keys
}

// maxCombinedRangeCount bounds the product of several columns' lists. One list can be longer.
const maxCombinedRangeCount = 1024

// lookUpBounds returns the lookup of the index's leading columns that have keys, whose number is matchCount, and of
// the range of the next column. The lookup is empty if the first column has neither.
func (i *Index) lookUpBounds(bounds tableBounds) (_ sql.IndexLookup, matchCount int) {
	positions := i.definition.Positions
	if first := bounds.columns[positions[0]]; first.keys == nil && first.lower == nil && first.upper == nil {
		return sql.IndexLookup{}, 0
	}
	ranges := sql.MySQLRangeCollection{i.getFullRange()}
	for ordinal, position := range positions {
		column := bounds.columns[position]
		if len(column.keys) == 0 || min(len(ranges), len(column.keys)) > 1 && len(ranges)*len(column.keys) > maxCombinedRangeCount {
			for _, columnRanges := range ranges {
				column.narrowRange(&columnRanges[ordinal])
			}
			break
		}
		var combined sql.MySQLRangeCollection
		for _, columnRanges := range ranges {
			for _, key := range column.keys {
				narrowed := slices.Clone(columnRanges)
				narrowed[ordinal] = sql.ClosedRangeColumnExpr(key, key, i.types[ordinal].Type)
				combined = append(combined, narrowed)
			}
		}
		ranges, matchCount = combined, matchCount+1
	}
	return sql.IndexLookup{Index: i, Ranges: ranges}, matchCount
}

func (c columnBounds) narrowRange(columnRange *sql.MySQLRangeColumnExpr) {
	if c.upper != nil {
		columnRange.LowerBound, columnRange.UpperBound = sql.AboveNull{}, c.upper
	}
	if c.lower != nil {
		columnRange.LowerBound = c.lower
	}
}

func (i *Index) getFullRange() sql.MySQLRange {
	everyKey := make(sql.MySQLRange, len(i.types))
	for ordinal, column := range i.types {
		everyKey[ordinal] = sql.AllRangeColumnExpr(column.Type)
	}
	return everyKey
}
