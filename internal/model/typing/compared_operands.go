package typing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// comparingFunctions compare their text arguments with each other.
var comparingFunctions = strings.Fields(`find_in_set instr locate regexp_instr regexp_like regexp_replace regexp_substr replace
	substring_index trim`)

// ListComparedOperands returns the operands that candidate, which is not aligned yet, compares with each other.
func ListComparedOperands(ctx *sql.Context, candidate sql.Expression) (operands []sql.Expression) {
	switch typed := candidate.(type) {
	case expression.Comparer, *expression.Between, *expression.Like, *plan.InSubquery, *function.StrCmp, *function.Field, *function.NullIf:
		operands = candidate.Children()
	case *expression.Case:
		if typed.Expr != nil {
			operands = []sql.Expression{typed.Expr}
			for _, branch := range typed.Branches {
				operands = append(operands, branch.Cond)
			}
		}
	case sql.FunctionExpression:
		if name := strings.ToLower(typed.FunctionName()); name == "greatest" || name == "least" { // a number makes them compare numbers
			operands = candidate.Children()
		} else if slices.Contains(comparingFunctions, name) {
			operands = slices.DeleteFunc(slices.Clone(candidate.Children()), func(operand sql.Expression) bool { return IsNumeric(operand.Type(ctx)) })
		}
	}
	if len(operands) == 0 {
		return nil
	} else if list, isList := operands[len(operands)-1].(expression.Tuple); isList {
		return slices.Concat(operands[:1], list)
	}
	return operands
}

// DescribeComparison returns what decides how candidate, which is not aligned yet, compares its operands, apart from their types.
// It is empty if that is the same with and without a QueryRulesSession.
func DescribeComparison(ctx *sql.Context, candidate sql.Expression) string {
	operands := ListComparedOperands(ctx, candidate)
	hasOperand := func(isMatch func(sql.Type) bool) bool {
		return slices.ContainsFunc(operands, func(operand sql.Expression) bool { return isMatch(operand.Type(ctx)) })
	}
	switch candidate.(type) {
	case *expression.Between, *expression.Case:
		if hasOperand(types.IsJSON) {
			return fmt.Sprint(isInStatement(ctx))
		}
	case *expression.Like:
		return fmt.Sprint(newComparisonGroup(ctx, operands...)) // it compares any type as text
	}
	if len(operands) < 2 || hasOperand(func(operandType sql.Type) bool {
		return !getClass(operandType).isString() && getClass(operandType) != classNull
	}) {
		return ""
	}
	return fmt.Sprint(newComparisonGroup(ctx, operands...))
}
