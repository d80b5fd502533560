// Package routine runs the bodies of triggers, procedures and functions. go-mysql-server's executors for the first two
// lose assignments and ignore the types of variables.
//
// A body is compiled into steps. Variables, control flow, cursors and handlers are this package's; every other statement,
// and every expression, goes to a Runner as a statement of its own.
//
// Invariants:
//   - A variable holds NULL or a value of its declared type.
//   - A Program holds the values of its variables, so it has one execution at a time.
package routine

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/asof"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// Result is the whole result of a statement.
type Result struct {
	Columns sql.Schema
	Rows    []sql.Row
}

func (r Result) isResultSet() bool { return len(r.Columns) > 0 && !types.IsOkResultSchema(r.Columns) }

// Runner is the session in which a Program runs.
type Runner interface {
	// RunStatement takes returnsRows=true if the result set of tree becomes that of the program, and false if it goes to variables.
	RunStatement(ctx *sql.Context, tree sqlparser.Statement, returnsRows bool) (Result, error)
	// ReplaceCollation makes collation that of the connection, until restore.
	ReplaceCollation(collation sql.CollationID) (restore func())
	// GetCondition returns err as a client would get it, or nil if no handler may catch it.
	GetCondition(err error) *mysql.SQLError
}

// Program is a compiled trigger, procedure or function.
type Program struct {
	Definition *sqlparser.DDL
	// Statements lists all that the body can hand to its Runner.
	Statements []sqlparser.Statement
	// VariableInputs has an entry for each of Statements that can write.
	VariableInputs map[sqlparser.Statement]backend.VariableInputs
	// HasHandlers is true if the body can continue after a statement has failed.
	HasHandlers bool
	// BindsReferences makes a plan read the variables when it runs. Otherwise it gets their current values as constants.
	BindsReferences bool

	body       step
	parameters []*variable
	fields     []*field
	// rowName, unless it is empty, takes the place of NEW in a program without OLD.
	rowName string
	// result is nil unless the program has a value.
	result    *variable
	hasReturn bool
	// collation is that of a variable that declares none.
	collation sql.CollationID
	// object gives the literals their collation. It is nil for a program that the catalog lacks.
	object *schema.StoredObject
	// compileErr is the first error of Compile, after which the steps are meaningless.
	compileErr error
}

// step is a compiled statement.
type step func(*execution) error

// execution is one run of a Program.
type execution struct {
	ctx    *sql.Context
	runner Runner
	result Result
	// handledErr is the condition of the running handler, or nil.
	handledErr *mysql.SQLError
}

// Compile takes the text of a CREATE TRIGGER, PROCEDURE or FUNCTION. With an error in the body, it also returns a Program of
// which only Definition is valid.
func Compile(ctx *sql.Context, databaseName, text string, mode *sql.SqlMode) (*Program, error) {
	tree, _, _, err := syntax.Parse(ctx, text, ';', false, mode.ParserOptions())
	if err != nil {
		return nil, err
	}
	definition, _ := tree.(*sqlparser.DDL)
	program := &Program{Definition: definition, collation: backend.GetDatabaseCollation(ctx, databaseName)}
	if err := cmp.Or(syntax.CheckSupport(tree), asof.CheckAbsent(tree)); err != nil {
		return program, err
	}
	root := newScope(program)
	switch {
	case definition != nil && definition.TriggerSpec != nil:
		syntax.QualifyWithBranch(&definition.TriggerSpec.Body, cmp.Or(definition.Table.DbQualifier.String(), databaseName))
		program.body = root.compileStatement(definition.TriggerSpec.Body)
		program.object = backend.FindObject(ctx, databaseName, schema.ObjectTrigger, definition.TriggerSpec.TrigName.Name.String())
	case definition != nil && definition.ProcedureSpec != nil:
		syntax.QualifyWithBranch(&definition.ProcedureSpec.Body, databaseName)
		for _, parameter := range definition.ProcedureSpec.Params {
			program.parameters = append(program.parameters, root.declareVariable(parameter.Name, parameter.Type))
		}
		kind := schema.ObjectProcedure
		if last := len(program.parameters) - 1; syntax.IsFunction(definition) {
			kind, program.parameters, program.result = schema.ObjectFunction, program.parameters[:last], program.parameters[last]
		}
		program.object = backend.FindObject(ctx, databaseName, kind, definition.ProcedureSpec.ProcName.Name.String())
		if program.body = root.compileStatement(definition.ProcedureSpec.Body); program.result != nil && !program.hasReturn {
			program.recordError(mysql.NewSQLError(errorNoReturn, "42000", "No RETURN found in FUNCTION %s", definition.ProcedureSpec.ProcName.Name))
		}
	default:
		return nil, sql.ErrTriggerCreateStatementInvalid.New(text)
	}
	return program, program.compileErr
}

func (p *Program) recordError(err error) { p.compileErr = cmp.Or(p.compileErr, err) }

// runBody runs the body with databaseName as the current database, and the collation of its creator.
func (p *Program) runBody(ctx *sql.Context, databaseName string, runner Runner) (Result, error) {
	if current := ctx.GetCurrentDatabase(); current != databaseName {
		ctx.SetCurrentDatabase(databaseName)
		defer ctx.SetCurrentDatabase(current)
	}
	if p.object != nil {
		defer runner.ReplaceCollation(backend.GetObjectCollation(ctx, p.object))()
	}
	running := &execution{ctx: ctx, runner: runner}
	err := p.body(running)
	return running.result, err
}
