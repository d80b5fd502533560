package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
)

// longConditionFilter extends a filter of index selection with shortenCondition.
type longConditionFilter struct{}

func (longConditionFilter) Next(condition sql.Expression) sql.Expression {
	return shortenCondition(condition)
}

// shortenCondition returns an equivalent of condition that shows index selection few terms.
func shortenCondition(condition sql.Expression) sql.Expression {
	switch condition := condition.(type) {
	case *expression.InTuple:
		if countRanges(condition) > backend.MaxListLength {
			return &typing.OpaqueCondition{Expression: condition}
		}
	case *expression.Not:
		if list, isList := condition.Child.(*expression.InTuple); isList && len(list.Right().Children()) > backend.MaxIndexedTermCount {
			return &typing.OpaqueCondition{Expression: condition}
		}
	case *expression.And:
		if shown, hidden := splitConjuncts(appendTerms[*expression.And](nil, condition)); len(hidden) > 0 {
			return expression.JoinAnd(append(shown, &typing.OpaqueCondition{Expression: expression.JoinAnd(hidden...)})...)
		}
	case *expression.Or:
		if alternatives := appendTerms[*expression.Or](nil, condition); len(alternatives) > backend.MaxIndexedTermCount ||
			countRanges(condition) > backend.MaxListLength {
			implied, _ := splitConjuncts(findImpliedLists(alternatives))
			return expression.JoinAnd(append(implied, &typing.OpaqueCondition{Expression: condition})...)
		}
	}
	return condition
}

// Index selection takes time quadratic in the number of ranges, and cannot be cancelled. maxListProduct bounds the combinations
// of the ranges of a conjunction's terms.
const maxListProduct = 4096

// splitConjuncts shows the longest IN list that is not too long, which is likely to be the one on a key.
func splitConjuncts(conjuncts []sql.Expression) (shown, hidden []sql.Expression) {
	longest, listProduct := -1, 1
	for index, conjunct := range conjuncts {
		if _, isList := conjunct.(*expression.InTuple); !isList {
			continue
		} else if listLength := countRanges(conjunct); listLength > listProduct && listLength <= backend.MaxListLength {
			longest, listProduct = index, listLength
		}
	}
	for index, conjunct := range conjuncts {
		_, isOpaque := conjunct.(*typing.OpaqueCondition)
		switch rangeCount := countRanges(conjunct); {
		case isOpaque || index == longest:
			shown = append(shown, conjunct)
		case len(shown) >= backend.MaxIndexedTermCount || rangeCount > 1 && listProduct*rangeCount > maxListProduct:
			hidden = append(hidden, conjunct)
		default:
			shown, listProduct = append(shown, conjunct), listProduct*rangeCount
		}
	}
	return shown, hidden
}

// countRanges estimates the ranges that condition has in an index of all its columns. It stops just above backend.MaxListLength.
func countRanges(condition sql.Expression) (rangeCount int) {
	switch condition := condition.(type) {
	case *expression.InTuple:
		rangeCount = len(condition.Right().Children())
	case *expression.HashInTuple:
		rangeCount = len(condition.Right().Children())
	case *expression.Not:
		rangeCount = countRanges(condition.Child) + 1
	case *expression.And:
		rangeCount = countRanges(condition.LeftChild) * countRanges(condition.RightChild)
	case *expression.Or:
		for _, alternative := range appendTerms[*expression.Or](nil, condition) {
			rangeCount += countRanges(alternative)
		}
		if rangeCount > maxOverlappingRangeCount && canOverlap(condition) {
			rangeCount = backend.MaxListLength + 1
		}
	}
	return min(max(rangeCount, 1), backend.MaxListLength+1)
}

// maxOverlappingRangeCount bounds the ranges of an OR that can overlap in several columns. Each can split all others, once for each column.
const maxOverlappingRangeCount = 16

// canOverlap reports whether disjunction has several columns, and a comparison that is not an equality.
func canOverlap(disjunction sql.Expression) bool {
	columns, hasInequality := map[sql.ColumnId]bool{}, false
	var addTerms func(sql.Expression)
	addTerms = func(term sql.Expression) {
		switch term := term.(type) {
		case *expression.GetField:
			columns[term.Id()] = true
		case *expression.Not, *expression.Between,
			*expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual:
			hasInequality = true
		}
		for _, operand := range term.Children() {
			if operand != nil {
				addTerms(operand)
			}
		}
	}
	addTerms(disjunction)
	return hasInequality && len(columns) > 1
}

// shortenConjunctions precedes the rule that moves conjuncts to their tables, which is quadratic too.
func shortenConjunctions(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
		if len(appendTerms[*expression.And](nil, filter.Expression)) > backend.MaxIndexedTermCount {
			return plan.NewFilter(ctx, shortenCondition(filter.Expression), filter.Child), transform.NewTree, nil
		}
		return filter, transform.SameTree, nil
	})
}

func appendTerms[Operator expression.BinaryExpression](terms []sql.Expression, root sql.Expression) []sql.Expression {
	if operator, ok := root.(Operator); ok {
		return appendTerms[Operator](appendTerms[Operator](terms, operator.Left()), operator.Right())
	}
	return append(terms, root)
}

// findImpliedLists returns "column IN (...)" for each column that every alternative equates with a literal.
func findImpliedLists(alternatives []sql.Expression) (lists []sql.Expression) {
	for _, conjunct := range appendTerms[*expression.And](nil, alternatives[0]) {
		column, _ := splitEquality(conjunct)
		var literals expression.Tuple
		for index := 0; column != nil && index == len(literals) && index < len(alternatives); index++ {
			for _, candidate := range appendTerms[*expression.And](nil, alternatives[index]) {
				if other, literal := splitEquality(candidate); other != nil && other.Id() == column.Id() {
					literals = append(literals, literal)
					break
				}
			}
		}
		if len(literals) == len(alternatives) {
			lists = append(lists, expression.NewInTuple(column, literals))
		}
	}
	return lists
}

// splitEquality returns nils unless condition is "column = literal".
func splitEquality(condition sql.Expression) (*expression.GetField, *expression.Literal) {
	if equality, ok := condition.(*expression.Equals); ok {
		column, isField := equality.Left().(*expression.GetField)
		if literal, isLiteral := equality.Right().(*expression.Literal); isField && isLiteral {
			return column, literal
		}
	}
	return nil, nil
}

// alignFilter is typing.AlignCondition for a condition that selects rows. It drops the "OR operand = NULL" that follows an
// aligned IN list, which selects none, and would make index selection compare each pair of the list's ranges.
func alignFilter(ctx *sql.Context, condition sql.Expression) sql.Expression {
	conjuncts, isChanged := appendTerms[*expression.And](nil, condition), false
	for index, conjunct := range conjuncts {
		if hidden := hideRandomCondition(ctx, conjunct); hidden != nil {
			conjuncts[index], isChanged = hidden, true
		} else if disjunction, isOr := conjunct.(*expression.Or); isOr {
			_, isList := disjunction.LeftChild.(*expression.InTuple)
			if _, literal := splitEquality(disjunction.RightChild); isList && literal != nil && literal.Value() == nil {
				conjuncts[index], isChanged = disjunction.LeftChild, true
			}
		}
	}
	if isChanged {
		return expression.JoinAnd(conjuncts...)
	}
	return typing.AlignCondition(ctx, condition)
}
