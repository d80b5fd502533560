package routine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// CallProcedure runs a procedure of the database databaseName, with one argument for each parameter. It returns the
// procedure's result set, or else the result of its last statement.
func (p *Program) CallProcedure(ctx *sql.Context, databaseName string, arguments []sql.Expression, runner Runner) (Result, error) {
	var outputs []*variable
	var targets []target
	for index, declared := range p.Definition.ProcedureSpec.Params {
		argument, parameter := arguments[index], p.parameters[index]
		if assigned := getArgumentTarget(argument); assigned != nil && declared.Direction != sqlparser.ProcedureParamDirection_In {
			outputs, targets = append(outputs, parameter), append(targets, assigned)
		} else if declared.Direction != sqlparser.ProcedureParamDirection_In {
			return Result{}, mysql.NewSQLError(mysql.ERNotSupportedYet, "42000",
				"the argument of the OUT or INOUT parameter %s is not a variable; pass one such as @value, and SELECT it after the call", declared.Name)
		}
		if declared.Direction != sqlparser.ProcedureParamDirection_Out {
			given, err := argument.Eval(ctx, nil)
			if err == nil {
				err = parameter.assignValue(ctx, given, argument.Type(ctx))
			}
			if err != nil {
				return Result{}, err
			}
		}
	}
	result, err := p.runBody(ctx, databaseName, runner)
	for index := 0; err == nil && index < len(outputs); index++ {
		err = targets[index].assignValue(ctx, outputs[index].Value, (*typing.Variable)(outputs[index]).Type(ctx))
	}
	if len(result.Columns) == 0 {
		result = Result{types.OkResultSchema, []sql.Row{{types.NewOkResult(0)}}}
	}
	return result, err
}

// getArgumentTarget returns nil unless argument is a variable.
func getArgumentTarget(argument sql.Expression) target {
	switch argument := argument.(type) {
	case *typing.Variable:
		return (*variable)(argument)
	case *expression.UserVar:
		return userVariable(argument.Name)
	default:
		return nil
	}
}
