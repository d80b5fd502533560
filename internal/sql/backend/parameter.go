package backend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"meshdb/internal/model/typing"
)

// MaxParameterListLength bounds an IN list of parameters, which is searched linearly. One of literals is hashed.
const MaxParameterListLength = 16

// Parameter is a constant of a reusable plan. It has no value while the plan is made, so no decision of the
// planner can depend on one, and it is never NULL. It can also be the key of a range in an index lookup.
type Parameter struct {
	// ValueType can change until the analyzer runs.
	ValueType sql.Type
	// Value is set before each execution.
	Value any

	// variable is the only child. The analyzer folds any expression without a column or a bind variable.
	variable *expression.BindVar
}

// NewParameter returns a parameter without a value. name must be unique in its plan.
func NewParameter(name string, valueType sql.Type) *Parameter {
	return &Parameter{ValueType: valueType, variable: expression.NewBindVar(name)}
}

func (p *Parameter) String() string               { return ":" + p.variable.Name }
func (p *Parameter) Resolved() bool               { return true }
func (p *Parameter) Type(*sql.Context) sql.Type   { return p.ValueType }
func (p *Parameter) IsNullable(*sql.Context) bool { return false }
func (p *Parameter) Children() []sql.Expression   { return []sql.Expression{p.variable} }

// WithChildren returns p itself, so that every use in a plan sees its Value.
func (p *Parameter) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return p, nil
}

// CollationCoercibility is that of a literal.
func (p *Parameter) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return p.ValueType.CollationCoercibility(ctx)
}

// Eval fails until Value is set.
func (p *Parameter) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if p.Value == nil {
		return p.variable.Eval(ctx, row)
	}
	return p.Value, nil
}

// GetParameterType returns the type that a parameter needs to be compared with a column, and to use its indexes.
func GetParameterType(columnType sql.Type) sql.Type {
	if typing.IsCollated(columnType) {
		return getLookupType(columnType)
	}
	return columnType
}

func isParameter(key any) bool {
	_, ok := key.(*Parameter)
	return ok
}

// resolveParameter returns cut with the value of its key, if that is a Parameter.
func resolveParameter(cut sql.MySQLRangeCut) sql.MySQLRangeCut {
	switch cut := cut.(type) {
	case sql.Below:
		if parameter, ok := cut.Key.(*Parameter); ok {
			return sql.Below{Key: parameter.Value, Typ: cut.Typ}
		}
	case sql.Above:
		if parameter, ok := cut.Key.(*Parameter); ok {
			return sql.Above{Key: parameter.Value, Typ: cut.Typ}
		}
	}
	return cut
}
