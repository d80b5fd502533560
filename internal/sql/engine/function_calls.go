package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/planner"
	"meshdb/internal/sql/routine"
	"meshdb/internal/sql/syntax"
)

// This file calls stored functions. Their statements run as part of the calling one, like those of a trigger.

// storedFunction is a function as one call in a statement uses it.
type storedFunction struct {
	routineRunner
	object       *schema.StoredObject
	databaseName string
	resultType   sql.Type
	// canWrite is true if the body, or that of a function which it calls, has a write or a CALL.
	canWrite bool
	// isAuthorized is true once the privileges of the body are checked. callerTables then lists the tables of the calling statement.
	isAuthorized bool
	callerTables []backend.TriggerTable
}

// findStoredFunction returns nil if the database has no function name.
func (s *Session) findStoredFunction(ctx *sql.Context, databaseName, name string) (*storedFunction, error) {
	database, err := backend.FindDatabaseDefinition(ctx, databaseName)
	if err != nil || database.GetObject(schema.ObjectFunction, name) == nil {
		return nil, err
	}
	object := database.GetObject(schema.ObjectFunction, name)
	s.transaction.RecordUsedObject(object)
	program, err := routine.Compile(ctx, databaseName, object.Statement, sql.NewSqlModeFromString(object.SQLMode))
	if err != nil {
		return nil, err
	} else if !syntax.IsFunction(program.Definition) {
		return nil, fmt.Errorf("the stored statement of the function %s is no CREATE FUNCTION", name)
	}
	found := &storedFunction{routineRunner: routineRunner{session: s, program: program, plans: map[sqlparser.Statement]triggerPlan{}}, object: object, databaseName: databaseName}
	_, found.resultType = program.GetSignature()
	return found, nil
}

// findWrite computes canWrite. visited ends a cycle of functions.
func (f *storedFunction) findWrite(ctx *sql.Context, visited map[*schema.StoredObject]bool) (isFound bool) {
	visited[f.object] = true
	typing.RewriteSyntax(f.program.Statements, func(node any) any {
		switch node := node.(type) {
		case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Call:
			isFound = true
		case *sqlparser.Lock:
			isFound = isFound || node.Type != ""
		case *sqlparser.FuncExpr:
			if !isFound && syntax.CallsStoredFunction(node) {
				called, _ := f.session.findStoredFunction(ctx, cmp.Or(node.Qualifier.String(), f.databaseName), node.Name.String()) // its call reports an error
				isFound = called != nil && !visited[called.object] && called.findWrite(ctx, visited)
			}
		}
		return node
	})
	return isFound
}

// bindStoredFunction returns a call of a stored function. An empty databaseName is the current one.
func bindStoredFunction(ctx *sql.Context, databaseName, name string, arguments []sql.Expression) (sql.Expression, error) {
	const errorArgumentCount = 1318
	s := getSession(ctx)
	called, err := s.findStoredFunction(ctx, cmp.Or(databaseName, ctx.GetCurrentDatabase()), name)
	if called == nil {
		return nil, cmp.Or(err, error(sql.ErrFunctionNotFound.New(name)))
	} else if parameters, _ := called.program.GetSignature(); len(parameters) != len(arguments) {
		return nil, mysql.NewSQLError(errorArgumentCount, "42000", "FUNCTION %s expects %d arguments, got %d", name, len(parameters), len(arguments))
	}
	for _, argument := range arguments {
		if _, isDistinct := argument.(*expression.DistinctExpression); isDistinct {
			return nil, sql.ErrSyntaxError.New("DISTINCT in a call of the stored function " + name)
		}
	}
	called.canWrite = called.findWrite(ctx, map[*schema.StoredObject]bool{})
	s.transaction.Statement.CallsWritingFunction = s.transaction.Statement.CallsWritingFunction || called.canWrite
	call := functionCall{called, arguments}
	if called.canWrite || !called.program.HasCharacteristic(sqlparser.CharacteristicValue_Deterministic) {
		return &volatileFunctionCall{call}, nil
	}
	return &call, nil
}

// functionCall is a call of a DETERMINISTIC function, which the planner can evaluate once for constant arguments.
type functionCall struct {
	*storedFunction
	arguments expression.Tuple
}

func (c *functionCall) String() string {
	return c.databaseName + "." + c.object.Name + c.arguments.String()
}
func (c *functionCall) Resolved() bool             { return c.arguments.Resolved() }
func (c *functionCall) Type(*sql.Context) sql.Type { return c.resultType }
func (*functionCall) IsNullable(*sql.Context) bool { return true }
func (c *functionCall) Children() []sql.Expression { return c.arguments }

// CallsStoredFunction implements typing.StoredFunctionCall.
func (*functionCall) CallsStoredFunction() {}

// CollationCoercibility implements sql.CollationCoercible.
func (c *functionCall) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return c.resultType.CollationCoercibility(ctx)
}

func (c *functionCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &functionCall{c.storedFunction, children}, nil
}

// volatileFunctionCall is a call of any other function, which is evaluated for each row, like RAND().
type volatileFunctionCall struct{ functionCall }

func (*volatileFunctionCall) IsNonDeterministic() bool { return true }

// WrapsRandomCall marks the call for typing.IsRandomCall.
func (*volatileFunctionCall) WrapsRandomCall() {}

// Children ends with the expression that keeps the analyzer from folding a call into a constant.
func (c *volatileFunctionCall) Children() []sql.Expression {
	return append(slices.Clip(c.arguments), expression.NewProcedureParam(c.object.Name, c.resultType))
}

func (c *volatileFunctionCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &volatileFunctionCall{functionCall{c.storedFunction, children[:len(c.arguments)]}}, nil
}

var (
	errRecursiveFunction = mysql.NewSQLError(1424, "", "Recursive stored functions and triggers are not allowed")
	errWritingFunction   = backend.NewUnsupportedError("a function that writes, in this kind of statement,", "assign its result to a variable with SET first")
)

func (c *functionCall) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	s := c.session
	columns, arguments := make(sql.Schema, len(c.arguments)), make(sql.Row, len(c.arguments))
	for index, argument := range c.arguments {
		columns[index] = &sql.Column{Type: typing.GetAssignedType(argument.Type(ctx), typing.IsLiteral(argument))}
		if arguments[index], err = argument.Eval(ctx, row); err != nil {
			return nil, err
		}
	}
	if slices.Contains(s.triggers.activeFunctions, c.object) {
		return nil, errRecursiveFunction
	} else if c.canWrite && !s.isInStatement {
		return nil, errWritingFunction
	}
	defer s.enterProgram(ctx, cmp.Or(c.object.Definer, s.state.triggerDefiner), c.databaseName)()
	if c.object.Definer != "" {
		s.state.isInLegacyProgram = c.object.IsCollationAssumed
	}
	if err := c.authorizeBody(ctx); err != nil {
		return nil, err
	}
	s.triggers.activeFunctions, s.triggers.activeTables = append(s.triggers.activeFunctions, c.object), append(s.triggers.activeTables, c.callerTables...)
	defer ctx.GetLastQueryInfo().LastInsertId.Store(ctx.GetLastQueryInfo().LastInsertId.Load())
	defer s.restrictToBranch(c.databaseName)()
	if statement := &s.transaction.Statement; s.refusesFunctionWrites && !statement.IsReadOnly {
		statement.IsReadOnly = true
		defer func() { statement.IsReadOnly = false }()
	}
	return c.program.CallFunction(ctx, c.databaseName, columns, arguments, c.routineRunner)
}

func (f *storedFunction) authorizeBody(ctx *sql.Context) error {
	if f.isAuthorized {
		return nil
	}
	defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
	ctx.SetCurrentDatabase(f.databaseName)
	// A name must mean the table that it will when the body runs, which a temporary one does not hide.
	statement := &f.session.transaction.Statement
	defer func(wasNested bool) { statement.IsNested = wasNested }(statement.IsNested)
	statement.IsNested = true
	for _, tree := range f.program.Statements {
		if err := f.session.authorizeStatement(ctx, tree); err != nil {
			return err
		}
	}
	if f.isAuthorized = true; f.canWrite && f.session.planRoot != nil {
		planner.VisitPlan(ctx, f.session.planRoot, func(node sql.Node) {
			if table, isTable := node.(sql.TableNode); isTable {
				if used, isStored := backend.GetTriggerTable(table.UnderlyingTable()); isStored {
					f.callerTables = append(f.callerTables, used)
				}
			}
		}, func(sql.Node, sql.Expression) {})
	}
	return nil
}

// runWritingQuery runs a query or SET as a write, because it calls a function that writes.
func (s *Session) runWritingQuery(ctx *sql.Context, statement parsedStatement, tree sqlparser.Statement) (resultSet, error) {
	s.transaction.CancelPlainRead()
	properties := withRowLocks(backend.Statement{IsQuery: true, IsWrite: true, FailsWithAnyRow: true, LocksInputs: s.locksInputs(ctx)}, tree)
	return s.runWrite(ctx, properties, func() (resultSet, error) { return s.collectResult(ctx, statement) })
}
