package binder

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/operator"
)

// resultReference is a name or position in the ORDER BY of a set operation. The library's builder would sort by the
// expression of the first query instead of the column of the result.
type resultReference struct {
	placeholder
	isPosition bool
}

func (*resultReference) Type(*sql.Context) sql.Type { return types.Null }

// String differs from the text of any column, or the builder would drop the key as a duplicate.
func (r *resultReference) String() string { return fmt.Sprint("result column ", r.isPosition, r.text) }

func (r *resultReference) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return r, nil
}

func prepareSetOperation(operation *sqlparser.SetOp) {
	operation.Left, operation.Right = prepareSetOperand(operation.Left), prepareSetOperand(operation.Right)
	for _, key := range operation.OrderBy {
		reference := new(resultReference)
		if column, ok := key.Expr.(*sqlparser.ColName); ok && column.Qualifier.IsEmpty() && !strings.HasPrefix(column.Name.String(), "@") {
			reference.text = column.Name.String()
		} else if literal, ok := key.Expr.(*sqlparser.SQLVal); ok && literal.Type == sqlparser.IntVal {
			reference.text, reference.isPosition = string(literal.Val), true
		} else {
			continue
		}
		key.Expr = typing.InjectCall(reference.text, reference.WithChildren)
	}
}

// prepareSetOperand hides the clauses of each SELECT, by which buildSetOperation tells its projection from a cast.
func prepareSetOperand(operand sqlparser.SelectStatement) sqlparser.SelectStatement {
	switch typed := operand.(type) {
	case *sqlparser.ParenSelect:
		typed.Select = prepareSetOperand(typed.Select)
	case *sqlparser.Select:
		hideClauses(typed)
	case *sqlparser.SetOp:
		if typed.Limit != nil || len(typed.OrderBy) > 0 { // the builder would move these to the enclosing operation
			return prepareSetOperand(&sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}}, From: sqlparser.TableExprs{
				&sqlparser.AliasedTableExpr{
					Expr: &sqlparser.Subquery{Select: typed}, As: sqlparser.NewTableIdent("operand"),
					Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE},
				},
			}})
		}
	}
	return operand
}

// shareNestedDefinitions moves a WITH inside a recursive definition to each of its queries. The builder would ignore it.
func shareNestedDefinitions(with *sqlparser.With) {
	var share func(sqlparser.SelectStatement, *sqlparser.With)
	share = func(query sqlparser.SelectStatement, nested *sqlparser.With) {
		switch query := query.(type) {
		case *sqlparser.SetOp:
			nested, query.With = cmp.Or(query.With, nested), nil
			share(query.Left, nested)
			share(query.Right, nested)
		case *sqlparser.ParenSelect:
			share(query.Select, nested)
		case *sqlparser.Select:
			query.With = cmp.Or(query.With, nested)
		}
	}
	for _, definition := range with.Ctes {
		if subquery, ok := definition.Expr.(*sqlparser.Subquery); ok && with.Recursive {
			share(subquery.Select, nil)
		}
	}
}

// buildSetOperation removes the builder's casts, which the planner replaces, and resolves the sort keys. It changes
// nothing if it has run before.
func (b *statementBuilder) buildSetOperation(operation *plan.SetOp) sql.Node {
	left, isNew := removeCasts(operation.Left())
	if !isNew {
		return operation
	}
	right, _ := removeCasts(operation.Right())
	rebuilt, _ := operation.WithChildren(b.ctx, left, right) // fails only on a wrong number of children
	return b.resolveResultKeys(rebuilt)
}

// resolveResultKeys makes the sort keys of a set operation or recursive definition refer to its result.
func (b *statementBuilder) resolveResultKeys(operation sql.Node) sql.Node {
	return b.mapNode(operation, func(child sql.Node) sql.Node { return child }, func(key sql.Expression) sql.Expression {
		columns := operation.Schema(b.ctx)
		return b.replaceExpressions(key, func(candidate sql.Expression, isOuter func(sql.ColumnId) bool) sql.Expression {
			reference, isReference := candidate.(*resultReference)
			if field, isField := candidate.(*expression.GetField); isField && isOuter == nil {
				reference = &resultReference{placeholder: placeholder{text: field.Name()}}
			} else if !isReference {
				return nil
			}
			index := columns.IndexOfColName(reference.text)
			if reference.isPosition {
				position, _ := strconv.Atoi(reference.text)
				index = position - 1
			}
			if index < 0 || index >= len(columns) {
				b.recordError(sql.ErrColumnNotFound.New(reference.text))
				return candidate
			}
			return operator.NewResultColumn(columns, index)
		})
	})
}

// removeCasts returns an operand of a set operation without the builder's casts, and whether it still has hidden clauses.
func removeCasts(operand sql.Node) (_ sql.Node, isNew bool) {
	if hidden, _ := findClauses(operand); hidden != nil {
		return operand, true
	}
	switch operand.(type) {
	case *plan.Project, *plan.SetOp, *plan.Limit, *plan.Offset:
		_, isNew = removeCasts(operand.Children()[0])
	}
	if casts, isProject := operand.(*plan.Project); isProject && isNew {
		return casts.Child, true
	}
	return operand, isNew
}
