package engine

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/plancache"
)

// Many drivers send a DECIMAL or a large integer as text. As in MySQL, such a parameter is exact in arithmetic, where other text is a DOUBLE.

var exactNumberPattern = regexp.MustCompile(`^-?(0|[1-9]\d{0,34})(\.\d{1,30})?$`)

// listArithmeticParameters returns the names of the placeholders that are operands of arithmetic.
func listArithmeticParameters(tree sqlparser.Statement) (names []string) {
	operators := []string{sqlparser.PlusStr, sqlparser.MinusStr, sqlparser.MultStr, sqlparser.DivStr, sqlparser.IntDivStr, sqlparser.ModStr}
	typing.RewriteSyntax(tree, func(node any) any {
		if operation, isBinary := node.(*sqlparser.BinaryExpr); isBinary && slices.Contains(operators, operation.Operator) {
			operands := []sqlparser.Expr{operation.Left, operation.Right}
			for index, operand := range operands {
				_, shiftsDate := operands[1-index].(*sqlparser.IntervalExpr)
				if placeholder, isValue := operand.(*sqlparser.SQLVal); isValue && placeholder.Type == sqlparser.ValArg && !shiftsDate {
					names = append(names, string(placeholder.Val[1:]))
				}
			}
		}
		return node
	})
	return names
}

// convertArithmeticParameters replaces the text of each of names by its number, if it is one.
func convertArithmeticParameters(names []string, bindings map[string]sqlparser.Expr) {
	for _, name := range names {
		if literal, isValue := bindings[name].(*sqlparser.SQLVal); isValue && literal.Type == sqlparser.StrVal && exactNumberPattern.Match(literal.Val) {
			if bindings[name] = sqlparser.NewIntVal(literal.Val); slices.Contains(literal.Val, '.') {
				bindings[name] = sqlparser.NewFloatVal(literal.Val)
			}
		}
	}
}

// convertArithmeticVariables is convertArithmeticParameters for EXECUTE ... USING, which can only name variables. It returns any other statement unchanged.
func (s *Session) convertArithmeticVariables(ctx *sql.Context, statement parsedStatement) sqlparser.Statement {
	execute, isExecute := statement.tree.(*sqlparser.Execute)
	if !isExecute || len(execute.VarList) == 0 {
		return statement.tree
	}
	names, converted := listArithmeticParameters(statement.getExecutedTree(ctx)), *execute
	converted.VarList = slices.Clone(execute.VarList)
	for index, variable := range execute.VarList {
		_, stored, _ := ctx.GetUserVariable(ctx, strings.TrimPrefix(variable, "@")) // it only looks the name up
		if text, isText := stored.(string); isText && slices.Contains(names, plancache.GetArgumentName(index)) && exactNumberPattern.MatchString(text) {
			number, _, _ := apd.NewFromString(text) // the pattern admits only numbers
			name, numberType := fmt.Sprint("mesh_operand_", index), types.MustCreateColumnDecimalType(types.DecimalTypeMaxPrecision, uint8(-number.Exponent))
			_ = s.state.BaseSession.SetUserVariable(ctx, name, number, numberType) // it only stores
			converted.VarList[index] = "@" + name
		}
	}
	return &converted
}
