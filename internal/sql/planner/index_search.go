package planner

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
)

// This file finds the indexes that can serve a condition, for the rules and the cost model.

// listIndexes returns the indexes of a stored table, the primary key first.
func listIndexes(ctx *sql.Context, table sql.TableNode) (stored []*backend.Index) {
	if addressable, ok := table.UnderlyingTable().(sql.IndexAddressableTable); ok {
		indexes, _ := addressable.GetIndexes(ctx) // a table without them is scanned
		for _, listed := range indexes {
			if index, isStored := listed.(*backend.Index); isStored {
				stored = append(stored, index)
			}
		}
	}
	return stored
}

// findKeyedIndex returns an index of node, if that is a table, whose first column one of conditions equates with an
// operand for which isKey holds.
func findKeyedIndex(node sql.Node, conditions []sql.Expression, isKey func(sql.Expression) bool) *backend.Index {
	table := getScannedTable(node)
	if table == nil {
		return nil
	}
	for _, condition := range conditions {
		switch condition.(type) {
		case *expression.Equals, *expression.InTuple:
		default:
			continue
		}
		operands := condition.Children()
		for side, operand := range operands {
			if field, ok := operand.(*expression.GetField); ok && node.(plan.TableIdNode).Columns().Contains(field.Id()) && isKey(operands[1-side]) {
				if index := backend.FindIndex(table.Table, field.Name()); index != nil {
					return index
				}
			}
		}
	}
	return nil
}

// findFilterIndex is findKeyedIndex for any table below filter.
func findFilterIndex(ctx *sql.Context, filter *plan.Filter, isKey func(sql.Expression) bool) (index *backend.Index) {
	conditions := expression.SplitConjunction(ctx, filter.Expression)
	containsNode(filter.Child, func(node sql.Node) bool {
		index = cmp.Or(index, findKeyedIndex(node, conditions, isKey))
		return index != nil
	})
	return index
}

// findColumnIndex returns an index that starts with column, if input is its table or a join of it, or nil.
func findColumnIndex(ctx *sql.Context, input sql.Node, column *expression.GetField) *backend.Index {
	if !isJoin(input) && getScannedTable(input) == nil {
		return nil
	}
	return findFilterIndex(ctx, plan.NewFilter(ctx, expression.NewEquals(column, column), input), func(sql.Expression) bool { return true })
}

// isConstantKey reports whether key is a constant or a list of them.
func isConstantKey(key sql.Expression) bool {
	switch key := key.(type) {
	case *expression.Literal, *backend.Parameter:
		return true
	case expression.Tuple:
		return !slices.ContainsFunc(key, func(element sql.Expression) bool { return !isConstantKey(element) })
	default:
		return false
	}
}

// haveSameOrder reports whether values of two types compare without a conversion.
func haveSameOrder(left, right sql.Type) bool {
	isBinaryText := func(text sql.Type) bool { return types.IsTextOnly(text) && !typing.IsCollated(text) }
	return left.Equals(right) || isBinaryText(left) && isBinaryText(right)
}

// convertsExactly reports whether a lookup finds just the rows that equal a key. It converts the key
// to the column's type and applies no filter, so 1.5 would find the integer 2.
func convertsExactly(keyType, columnType sql.Type) bool {
	switch {
	case types.IsInteger(keyType):
		return types.IsInteger(columnType) || types.IsDecimal(columnType)
	case types.IsTextOnly(keyType):
		return types.IsTextOnly(columnType)
	case types.IsBinaryType(keyType):
		return types.IsBinaryType(columnType)
	case types.IsDecimal(keyType):
		return types.IsDecimal(columnType)
	case types.IsTime(keyType):
		return types.IsTime(columnType)
	default:
		return keyType.Equals(columnType)
	}
}

// getStaticRanges returns a nil index unless access reads constant ranges of a stored index.
func getStaticRanges(ctx *sql.Context, access *plan.IndexedTableAccess) (*backend.Index, sql.MySQLRangeCollection) {
	index, isStored := access.Index().(*backend.Index)
	if !isStored || !access.IsStatic() {
		return nil, nil
	}
	return index, backend.GetStaticRanges(ctx, access)
}

// countEqualities returns the number of leading columns that have one value.
func countEqualities(ctx *sql.Context, columnRanges sql.MySQLRange) int {
	for ordinal, columnRange := range columnRanges {
		if _, isEquality := backend.GetEqualityValue(ctx, columnRange); !isEquality {
			return ordinal
		}
	}
	return len(columnRanges)
}
