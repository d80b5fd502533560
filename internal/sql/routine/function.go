package routine

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
)

const errorMisplacedReturn, errorNoReturn, errorEndWithoutReturn = 1313, 1320, 1321

// errReturn ends each step of a function, once Program.result is set.
var errReturn = errors.New("RETURN")

func (s scope) compileReturn(statement *sqlparser.Return) step {
	if s.hasReturn = true; s.result == nil {
		s.recordError(mysql.NewSQLError(errorMisplacedReturn, "42000", "RETURN is only allowed in a FUNCTION"))
	}
	assign := s.compileResult(statement.Expr)
	return func(running *execution) error {
		if err := assign(running); err != nil {
			return s.handlers.handleError(running, err)
		}
		return errReturn
	}
}

// compileResult runs a returned subquery as a query of its own, whose plan can be reused.
func (s scope) compileResult(returned sqlparser.Expr) step {
	switch returned := returned.(type) {
	case *sqlparser.ParenExpr:
		return s.compileResult(returned.Expr)
	case *sqlparser.Subquery:
		assign := newAssignment(s.bindStatement(returned.Select), s.result)
		return func(running *execution) error {
			err := assign(running)
			if errors.Is(err, errNoRowSelected) {
				s.result.Value, err = nil, nil
			} else if errors.Is(err, errTooManyRows) {
				err = sql.ErrExpectedSingleRow.New()
			}
			return err
		}
	default:
		return newAssignment(s.bindExpression(returned), s.result)
	}
}

// GetSignature returns the types of the parameters and the result of a function.
func (p *Program) GetSignature() (parameters []sql.Type, result sql.Type) {
	for _, parameter := range p.parameters {
		parameters = append(parameters, parameter.ValueType)
	}
	return parameters, p.result.ValueType
}

// HasCharacteristic reports whether a function or procedure declares characteristic.
func (p *Program) HasCharacteristic(characteristic sqlparser.CharacteristicValue) bool {
	return slices.ContainsFunc(p.Definition.ProcedureSpec.Characteristics, func(declared sqlparser.Characteristic) bool { return declared.Type == characteristic })
}

// CallFunction runs a function of the database databaseName. arguments has the types of columns, and a value for each parameter.
func (p *Program) CallFunction(ctx *sql.Context, databaseName string, columns sql.Schema, arguments sql.Row, runner Runner) (any, error) {
	for index, parameter := range p.parameters {
		if err := parameter.assignValue(ctx, arguments[index], columns[index].Type); err != nil {
			return nil, err
		}
	}
	_, err := p.runBody(ctx, databaseName, runner)
	if errors.Is(err, errReturn) {
		return p.result.Value, nil
	} else if err == nil {
		err = mysql.NewSQLError(errorEndWithoutReturn, "2F005", "FUNCTION %s ended without RETURN", p.Definition.ProcedureSpec.ProcName.Name)
	}
	return nil, err
}

// CompileRowCondition returns the program for TestRow of a condition on the row rowName.
func CompileRowCondition(condition sqlparser.Expr, rowName string) *Program {
	trigger := &sqlparser.TriggerSpec{Time: sqlparser.AfterStr, Event: sqlparser.InsertStr}
	program := &Program{Definition: &sqlparser.DDL{TriggerSpec: trigger}, result: &variable{ValueType: types.Int64}, rowName: rowName}
	program.body = newAssignment(newScope(program).bindExpression(&sqlparser.IsExpr{Expr: condition, Operator: sqlparser.IsTrueStr}), program.result)
	return program
}

// TestRow reports whether the condition of CompileRowCondition is true for a row of table.
func (p *Program) TestRow(ctx *sql.Context, table backend.TriggerTable, row sql.Row, runner Runner) (bool, error) {
	err := p.FireTrigger(ctx, table, nil, row, runner)
	return p.result.Value == int64(1), err
}
