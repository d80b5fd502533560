package plancache

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
)

// role is what a placeholder is to a statement.
type role byte

const (
	roleFixed    role = iota // its value is part of the plan's key
	roleCompared             // with a column, in WHERE or ON
	roleAssigned             // to a column, in VALUES or SET
)

// Template is a parsed statement with the placeholders :v1, :v2 and so on.
type Template struct {
	Tree  sqlparser.Statement
	text  string
	roles []role
	// parsedRoles is the initial value of roles, which planning can change to roleFixed.
	parsedRoles []role
}

func newTemplate(text string, tree sqlparser.Statement, argumentCount int) *Template {
	roles := findRoles(tree, argumentCount)
	return &Template{tree, text, roles, slices.Clone(roles)}
}

func (t *Template) hasFixedArgument() bool { return slices.Contains(t.roles, roleFixed) }

// IsAssigned reports whether the placeholder at index is a column's whole new value. t can be nil.
func (t *Template) IsAssigned(index int) bool {
	return t != nil && t.parsedRoles[index] == roleAssigned
}

// IsCompared reports whether the placeholder at index is compared with a column. t can be nil.
func (t *Template) IsCompared(index int) bool {
	return t != nil && t.parsedRoles[index] == roleCompared
}

// GetArgumentName returns the name that the parser gives the placeholder at index.
func GetArgumentName(index int) string { return "v" + strconv.Itoa(index+1) }

// findRoles returns the role of each placeholder. The binder gives a constant other meanings elsewhere: the name of
// a result column, the position of a sort key, a limit, or the precision of a type.
func findRoles(tree sqlparser.Statement, argumentCount int) []role {
	rolesByName := map[string]role{}
	assign := func(assigned role, operands ...sqlparser.Expr) {
		for _, operand := range operands {
			if placeholder, ok := operand.(*sqlparser.SQLVal); ok && placeholder.Type == sqlparser.ValArg {
				rolesByName[string(placeholder.Val[1:])] = assigned
			}
		}
	}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch node := node.(type) {
		case sqlparser.SelectExprs, sqlparser.GroupBy, sqlparser.OrderBy:
			return false, nil
		case *sqlparser.Where:
			return node != nil && node.Type == sqlparser.WhereStr, nil
		case *sqlparser.ComparisonExpr, *sqlparser.RangeCond:
			assign(roleCompared, listComparedOperands(node)...)
		case *sqlparser.AssignmentExpr:
			assign(roleAssigned, node.Expr)
		case *sqlparser.Insert:
			if source, ok := node.Rows.(*sqlparser.AliasedValues); ok {
				assign(roleAssigned, slices.Concat(source.Values...)...)
			}
		}
		return true, nil
	}, tree)
	roles := make([]role, argumentCount)
	for index := range roles {
		roles[index] = rolesByName[GetArgumentName(index)]
	}
	return roles
}

// listComparedOperands returns what condition compares a column with.
func listComparedOperands(condition sqlparser.SQLNode) (operands []sqlparser.Expr) {
	var left sqlparser.Expr
	switch condition := condition.(type) {
	case *sqlparser.RangeCond:
		left, operands = condition.Left, []sqlparser.Expr{condition.From, condition.To}
	case *sqlparser.ComparisonExpr:
		switch left = condition.Left; condition.Operator {
		case sqlparser.EqualStr, sqlparser.NotEqualStr, sqlparser.LessThanStr, sqlparser.LessEqualStr, sqlparser.GreaterThanStr,
			sqlparser.GreaterEqualStr:
			operands = []sqlparser.Expr{condition.Right}
		case sqlparser.InStr, sqlparser.NotInStr:
			operands, _ = condition.Right.(sqlparser.ValTuple)
		}
	}
	if _, isColumn := left.(*sqlparser.ColName); !isColumn || len(operands) > backend.MaxParameterListLength {
		return nil
	}
	return operands
}

// argument is a literal, or the value of a prepared statement's parameter.
type argument struct {
	kind sqlparser.ValType
	text string
}

// nullKind is the kind of NULL, which is always fixed.
const nullKind sqlparser.ValType = -1

func (a argument) toLiteral() sqlparser.Expr {
	if a.kind == nullKind {
		return &sqlparser.NullVal{}
	}
	return &sqlparser.SQLVal{Type: a.kind, Val: []byte(a.text)}
}

// Statement is a template with its arguments. The zero value has no plan.
type Statement struct {
	Template  *Template
	arguments []argument
}

// Bind returns the statement for the literals of a prepared statement's parameters. t can be nil.
func (t *Template) Bind(literals map[string]sqlparser.Expr) Statement {
	if t == nil || len(literals) != len(t.roles) {
		return Statement{}
	}
	arguments, byteCount := make([]argument, len(t.roles)), 0
	for index := range arguments {
		switch literal := literals[GetArgumentName(index)].(type) {
		case *sqlparser.NullVal:
			arguments[index].kind = nullKind
		case *sqlparser.SQLVal:
			if byteCount += len(literal.Val); byteCount > maxStatementBytes {
				return Statement{}
			}
			arguments[index] = argument{literal.Type, string(literal.Val)}
		default:
			return Statement{}
		}
	}
	return Statement{t, arguments}
}

func (s Statement) getRole(index int) role {
	if s.arguments[index].kind == nullKind {
		return roleFixed
	}
	return s.Template.roles[index]
}

// formatKey encodes all that a plan knows of the arguments: each one's role and kind, and a fixed one's value.
func (s Statement) formatKey() string {
	key := make([]byte, 0, 64)
	for index, encoded := range s.arguments {
		if key = append(key, byte(s.getRole(index)), byte(encoded.kind)); s.getRole(index) == roleFixed {
			key = append(binary.AppendUvarint(key, uint64(len(encoded.text))), encoded.text...)
		}
	}
	return string(key)
}
