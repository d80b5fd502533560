package engine

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
)

// This file assigns user variables. go-mysql-server would give each text utf8mb4_0900_bin, whichever collation it has.

// buildSet returns nil to leave a SET without user variables to go-mysql-server.
func buildSet(ctx *sql.Context, set *plan.Set, row sql.Row) (rows sql.RowIter, err error) {
	if err := checkVariableScopes(ctx, set); err != nil || !slices.ContainsFunc(set.Exprs, func(assignment sql.Expression) bool {
		_, isUserVariable := assignment.Children()[0].(*expression.UserVar)
		return isUserVariable
	}) {
		return nil, err
	}
	for _, assignment := range set.Exprs {
		operands := assignment.Children()
		if variable, isUserVariable := operands[0].(*expression.UserVar); !isUserVariable {
			_, err = new(rowexec.BaseBuilder).Build(ctx, plan.NewSet([]sql.Expression{assignment}), row)
		} else if assigned, evalErr := operands[1].Eval(ctx, row); evalErr != nil {
			err = evalErr
		} else {
			err = ctx.SetUserVariable(ctx, variable.Name, assigned, typing.GetUserVariableType(ctx, assigned, operands[1]))
		}
		if err != nil {
			return nil, err
		}
	}
	return sql.RowsToRowIter(sql.Row{types.NewOkResult(0)}), nil
}

// buildInto runs SELECT ... INTO. syntax.CheckSupport has refused a file, and package routine assigns its own variables.
func (s *Session) buildInto(ctx *sql.Context, into *plan.Into, row sql.Row) (sql.RowIter, error) {
	source, err := s.engine.executor.Analyzer.ExecBuilder.Build(ctx, into.Child, row)
	if err != nil {
		return nil, err
	}
	rows, err := resultSet{rows: &singleRow{RowIter: source}}.readRows(ctx)
	if err != nil {
		return nil, err
	} else if len(rows) == 0 {
		return sql.RowsToRowIter(sql.Row{types.NewOkResult(0)}), nil
	} else if len(rows[0]) != len(into.IntoVars) {
		return nil, sql.ErrColumnNumberDoesNotMatch.New()
	}
	columns := into.Child.Schema(ctx)
	for index, assigned := range rows[0] {
		variable, isUserVariable := into.IntoVars[index].(*expression.UserVar)
		if !isUserVariable {
			return nil, sql.ErrUndeclaredVariable.New(into.IntoVars[index].String())
		}
		variableType := typing.GetUserVariableType(ctx, assigned, &typing.Variable{ValueType: columns[index].Type})
		if err := ctx.SetUserVariable(ctx, variable.Name, assigned, variableType); err != nil {
			return nil, err
		}
	}
	return sql.RowsToRowIter(sql.Row{types.NewOkResult(1)}), nil
}
