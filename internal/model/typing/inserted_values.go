package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// resolveInsertedValues makes each VALUES(column) read the inserted row. The builder knows that row only after VALUES, and
// reads the existing one for a qualified name.
func resolveInsertedValues(insert *sqlparser.Insert) {
	if _, isQuery := insert.Rows.(sqlparser.SelectStatement); !isQuery {
		RewriteSyntax(insert.OnDup, func(node any) any {
			if call, isCall := node.(*sqlparser.ValuesFuncExpr); isCall {
				call.Name.Qualifier = sqlparser.TableName{}
			}
			return node
		})
		return
	}
	for _, assignment := range insert.OnDup {
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			if call, isCall := node.(*sqlparser.ValuesFuncExpr); isCall {
				column := &sqlparser.ColName{Qualifier: insert.Table, Name: call.Name.Name}
				assignment.Expr = sqlparser.ReplaceExpr(assignment.Expr, call,
					injectWrapper(column, func(built sql.Expression) sql.Expression { return &insertedValue{built} }))
			}
			_, isSubquery := node.(*sqlparser.Subquery)
			return !isSubquery, nil
		}, assignment.Expr)
	}
}

// insertedValue is VALUES(column). ON DUPLICATE KEY UPDATE sees the existing row followed by the inserted one.
type insertedValue struct{ sql.Expression }

func (v *insertedValue) String() string             { return "VALUES(" + v.Expression.String() + ")" }
func (v *insertedValue) Children() []sql.Expression { return []sql.Expression{v.Expression} }

func (v *insertedValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &insertedValue{children[0]}, nil
}

func (v *insertedValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return v.Expression.Eval(ctx, row[len(row)/2:])
}

// IsInsertedValue reports whether operand is the VALUES(column) of an INSERT ... SELECT.
func IsInsertedValue(operand sql.Expression) bool {
	_, isInserted := operand.(*insertedValue)
	return isInserted
}
