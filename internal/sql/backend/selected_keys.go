package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/schema"
)

// This file tells an UPDATE that names its rows by a unique key from one that only mentions a key, as in a range.

// selectsOneRow reports whether the statement's condition gives one value to a unique key of definition, the table of assigned.
func (t assignmentTracer) selectsOneRow(assigned *expression.GetField, definition *schema.Table) bool {
	isSingle := func(index *schema.Index) bool { return t.countSelectedKeys(assigned, definition, index) == 1 }
	return isSingle(definition.Primary) || slices.ContainsFunc(definition.Indexes, isSingle)
}

// countSelectedKeys returns the greatest result of countSelectedValues for the columns of index, or zero if one has none or index is not unique.
func (t assignmentTracer) countSelectedKeys(assigned *expression.GetField, definition *schema.Table, index *schema.Index) (keyCount int) {
	for _, position := range index.Positions {
		valueCount := t.countSelectedValues(assigned, definition.Columns[position].Name)
		if valueCount == 0 || !index.Unique {
			return 0
		}
		keyCount = max(keyCount, valueCount)
	}
	return keyCount
}

// countSelectedValues returns how many constants the statement's condition allows for columnName in the table of assigned, or zero if it lists none.
func (t assignmentTracer) countSelectedValues(assigned *expression.GetField, columnName string) (valueCount int) {
	transform.Inspect(t.root, func(node sql.Node) bool {
		if filter, isFilter := node.(*plan.Filter); isFilter {
			for _, condition := range expression.SplitConjunction(t.ctx, filter.Expression) {
				valueCount = max(valueCount, t.countComparedValues(condition, assigned.Table(), columnName))
			}
		}
		return true
	})
	if source := t.findSource(assigned); source != nil && valueCount == 0 {
		transform.Inspect(source, func(node sql.Node) bool {
			if access, isIndexed := node.(*plan.IndexedTableAccess); isIndexed && access.IsStatic() {
				valueCount = t.countLookupValues(access, columnName)
			}
			return true
		})
	}
	return valueCount
}

// countComparedValues is countSelectedValues for one conjunct of a filter.
func (t assignmentTracer) countComparedValues(condition sql.Expression, tableName, columnName string) int {
	operands := condition.Children()
	if len(operands) != 2 {
		return 0
	} else if isFieldNamed(operands[1], tableName, columnName) {
		operands = []sql.Expression{operands[1], operands[0]}
	}
	readsRow := t.containsExpression(operands[1], func(inspected sql.Expression) bool {
		_, isField := inspected.(*expression.GetField)
		_, isSubquery := inspected.(*plan.Subquery)
		return isField || isSubquery
	})
	list, isList := operands[1].(expression.Tuple)
	switch _, isEquality := condition.(expression.Equality); {
	case readsRow || !isFieldNamed(operands[0], tableName, columnName):
		return 0
	case isList:
		return len(list)
	case isEquality:
		return 1
	}
	return 0
}

// countLookupValues is countSelectedValues for the ranges of access, which is static.
func (t assignmentTracer) countLookupValues(access *plan.IndexedTableAccess, columnName string) int {
	ordinal := slices.IndexFunc(access.Index().Expressions(), func(indexed string) bool { return strings.EqualFold(indexed, access.Index().Table()+"."+columnName) })
	lookup, _, err := access.GetLookup(t.ctx, nil)
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	if err != nil || ordinal < 0 || slices.ContainsFunc(ranges, func(selected sql.MySQLRange) bool {
		if ordinal >= len(selected) || selected[ordinal].Type() != sql.RangeType_ClosedClosed {
			return true
		}
		bounds := selected[ordinal]
		order, err := bounds.Typ.Compare(t.ctx, sql.GetMySQLRangeCutKey(bounds.LowerBound), sql.GetMySQLRangeCutKey(bounds.UpperBound))
		return err != nil || order != 0
	}) {
		return 0
	}
	return len(ranges)
}
