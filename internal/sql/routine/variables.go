package routine

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/planner"
)

// target is what SET, INTO, FETCH or an OUT parameter assigns to.
type target interface {
	assignValue(ctx *sql.Context, assigned any, source sql.Type) error
}

// variable is a parameter, a local variable or a field.
type variable typing.Variable

func (v *variable) assignValue(ctx *sql.Context, assigned any, source sql.Type) error {
	converted, err := planner.ConvertAssignedValue(ctx, assigned, source, v.ValueType)
	if text, isText := converted.(string); isText && v.ValueType.Type() == sqltypes.Char {
		converted = strings.TrimRight(text, " ")
	}
	if err == nil {
		v.Value = converted
	}
	return err
}

// userVariable is the name of a variable of the session, without its @.
type userVariable string

func (u userVariable) assignValue(ctx *sql.Context, assigned any, source sql.Type) error {
	stored := variable{Value: assigned, ValueType: source}
	if typing.ConvertForUserVariable(ctx, &typing.Variable{Value: assigned, ValueType: source}) != nil {
		stored.ValueType = types.LongText
		if err := stored.assignValue(ctx, assigned, source); err != nil {
			return err
		}
	}
	return ctx.SetUserVariable(ctx, string(u), stored.Value, stored.ValueType)
}

func (s scope) declareVariable(name string, declared sqlparser.ColumnType) *variable {
	value.ResolveTimeType(&declared)
	declaredType, err := types.ColumnTypeToType(&declared)
	text, isText := declaredType.(sql.TypeWithCollation)
	isCoercible := isText && text.Collation() == sql.Collation_Unspecified
	if isCoercible {
		declaredType, err = text.WithNewCollation(s.collation)
	}
	s.recordError(err)
	created := &variable{Name: name, ValueType: declaredType, IsCoercible: isCoercible}
	s.recordError(s.variables.addName(name, created, sql.ErrDeclareVariableDuplicate))
	return created
}

// compileVariables returns the step that gives the declared variables their default, or NULL.
func (s scope) compileVariables(declared *sqlparser.DeclareVariables) step {
	var initialValue sqlparser.Statement
	if declared.VarType.Default != nil {
		initialValue = s.bindExpression(declared.VarType.Default)
	}
	var steps []step
	for _, name := range declared.Names {
		created := s.declareVariable(name.String(), declared.VarType)
		steps = append(steps, func(running *execution) error {
			created.Value = nil
			return nil
		})
		if initialValue != nil {
			steps = append(steps, newAssignment(initialValue, created))
		}
	}
	return joinSteps(steps)
}

// findVariable returns nil if name is that of a column, a user variable or a system variable.
func (s scope) findVariable(name *sqlparser.ColName) *variable {
	if name.Qualifier.IsEmpty() {
		return s.variables.findName(name.Name.String())
	} else if found := s.findField(name); found != nil {
		return &found.variable
	}
	return nil
}

func (s scope) findTarget(name string) target {
	if userName, isUserVariable := strings.CutPrefix(name, "@"); isUserVariable {
		return userVariable(userName)
	}
	found := s.variables.findName(name)
	if found == nil {
		s.recordError(sql.ErrUndeclaredVariable.New(name))
	}
	return found
}

// compileSet runs the assignments in order, so that each sees the earlier ones.
func (s scope) compileSet(set *sqlparser.Set) step {
	var steps []step
	for _, assignment := range set.Exprs {
		if assigned := s.findField(assignment.Name); assigned != nil {
			s.recordAssignment(assigned, assignment.Expr)
		}
		if assigned := s.findVariable(assignment.Name); assigned != nil && assignment.Scope == sqlparser.SetScope_None {
			steps = append(steps, newAssignment(s.bindExpression(assignment.Expr), assigned))
		} else {
			steps = append(steps, s.compileSQL(&sqlparser.Set{Exprs: sqlparser.SetVarExprs{assignment}}))
		}
	}
	return joinSteps(steps)
}

// reference is the syntax of a variable.
type reference struct {
	*variable
	program *Program
	// isArgument is true for a whole argument of CALL, to which the procedure can assign.
	isArgument bool
}

func (r *reference) String() string { return r.Name }

func (r *reference) WithResolvedChildren(context.Context, []any) (any, error) {
	bound := (*typing.Variable)(r.variable)
	if r.isArgument || r.program.BindsReferences {
		return bound, nil
	}
	return bound.ToConstant(), nil
}

// getReference returns nil unless operand is a variable.
func getReference(operand sqlparser.Expr) *reference {
	injected, _ := operand.(sqlparser.InjectedExpr)
	found, _ := injected.Expression.(*reference)
	return found
}

// replaceVariables is the rewrite of syntax that replaces the name of each variable by a reference.
func (s scope) replaceVariables(node any) any {
	switch node := node.(type) {
	case *sqlparser.ColName:
		if read := s.findField(node); read != nil {
			read.isRead = true
		}
		if found := s.findVariable(node); found != nil {
			return typing.InjectSyntax(&reference{variable: found, program: s.Program})
		}
	case *sqlparser.SubstrExpr: // its operand can only be a name
		if node.Name != nil && s.findVariable(node.Name) != nil {
			return typing.NewCallSyntax("substring", s.replaceVariables(node.Name).(sqlparser.Expr), node.From, node.To)
		}
	case *sqlparser.Limit:
		for _, bound := range []*reference{getReference(node.Offset), getReference(node.Rowcount)} {
			if bound != nil && bound.ValueType != nil && !types.IsInteger(bound.ValueType) {
				s.recordError(sql.ErrInvalidTypeForLimit.New(types.Int64, bound.ValueType))
			}
		}
	case *sqlparser.Select:
		for _, selected := range node.SelectExprs {
			if aliased, ok := selected.(*sqlparser.AliasedExpr); ok && aliased.As.IsEmpty() && getReference(aliased.Expr) != nil {
				name := getReference(aliased.Expr).Name
				aliased.As = sqlparser.NewColIdent(name[strings.IndexByte(name, '.')+1:])
			}
		}
	}
	return node
}

// compileCall lets the called procedure assign to each argument that is a variable.
func (s scope) compileCall(call *sqlparser.Call) step {
	for index, argument := range call.Params {
		if name, isName := argument.(*sqlparser.ColName); isName && s.findVariable(name) != nil {
			if passed := s.findField(name); passed != nil {
				if passed.isRead = true; passed.isNew && s.Definition.TriggerSpec.Time == sqlparser.BeforeStr {
					passed.isAssigned, passed.hasInput = true, true
				}
			}
			call.Params[index] = typing.InjectSyntax(&reference{s.findVariable(name), s.Program, true})
		}
	}
	return s.compileSQL(call)
}
