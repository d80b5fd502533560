package routine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
)

// This file compiles the statements that contain no others.

var (
	errTooManyRows          = mysql.NewSQLError(mysql.ERTooManyRows, "42000", "Result consisted of more than one row")
	errMisplacedDeclaration = mysql.NewSQLError(1337, "42000", "DECLARE must be at the start of BEGIN ... END: variables and conditions, then cursors, then handlers")
	errResultSetInTrigger   = mysql.NewSQLError(1415, "0A000", "Not allowed to return a result set from a trigger or function")
	errSecondResultSet      = backend.NewUnsupportedError("a second result set of one CALL", "use UNION ALL, OUT parameters, or a procedure for each")
)

func (s scope) compileSimpleStatement(tree sqlparser.Statement) step {
	switch tree := tree.(type) {
	case *sqlparser.Set:
		return s.compileSet(tree)
	case *sqlparser.Call:
		return s.compileCall(tree)
	case *sqlparser.Signal:
		return s.compileSignal(tree, false)
	case *sqlparser.Resignal:
		return s.compileSignal(&tree.Signal, true)
	case *sqlparser.OpenCursor:
		return s.findCursor(tree.Name).openRows
	case *sqlparser.FetchCursor:
		return s.compileFetch(tree)
	case *sqlparser.CloseCursor:
		return s.findCursor(tree.Name).closeRows
	case *sqlparser.Declare:
		s.recordError(errMisplacedDeclaration)
	case *sqlparser.DDL:
		if tree.Action == sqlparser.CreateStr && (tree.ViewSpec != nil || tree.TriggerSpec != nil || tree.ProcedureSpec != nil) {
			s.recordError(backend.NewUnsupportedError("creating a view, trigger or procedure inside a trigger or procedure", "run it as a statement of its own"))
		}
	case sqlparser.SelectStatement:
		if targets := s.cutTargets(tree); targets != nil {
			return newAssignment(s.bindStatement(tree), targets...)
		} else if s.Definition.TriggerSpec != nil || s.result != nil {
			s.recordError(errResultSetInTrigger)
		}
	}
	return s.compileSQL(tree)
}

// compileSQL returns the step that hands tree to the Runner.
func (s scope) compileSQL(tree sqlparser.Statement) step {
	tree = s.bindStatement(tree)
	s.VariableInputs[tree] = findVariableInputs(tree)
	return func(running *execution) error {
		discardReads := backend.SaveScopeReads(running.ctx)
		result, err := running.runner.RunStatement(running.ctx, tree, true)
		if result.isResultSet() {
			discardReads()
		}
		if err == nil && !running.result.isResultSet() {
			running.result = result
		} else if err == nil && result.isResultSet() {
			return errSecondResultSet
		}
		return err
	}
}

func findVariableInputs(tree sqlparser.Statement) (inputs backend.VariableInputs) {
	hasVariable := func(root sqlparser.SQLNode) (isFound bool) {
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) { // the visitor never fails
			operand, isExpression := node.(sqlparser.Expr)
			isFound = isFound || isExpression && getReference(operand) != nil
			return true, nil
		}, root)
		return isFound
	}
	var assignments sqlparser.AssignmentExprs
	switch tree := tree.(type) {
	case *sqlparser.Update:
		assignments = tree.Exprs
	case *sqlparser.Insert:
		assignments, inputs.IsInSource = sqlparser.AssignmentExprs(tree.OnDup), hasVariable(tree.Rows)
	}
	for _, assignment := range assignments {
		if hasVariable(assignment.Expr) {
			inputs.ColumnNames = append(inputs.ColumnNames, assignment.Name.Name.Lowered())
		}
	}
	return inputs
}

// bindStatement replaces the variables of tree, and prepares it for the plan builder.
func (s scope) bindStatement(tree sqlparser.Statement) sqlparser.Statement {
	switch typed := tree.(type) {
	case *sqlparser.AlterTable: // a name in a table's definition is that of a column
	case *sqlparser.DDL:
		typed.OptSelect = typing.RewriteSyntax(typed.OptSelect, s.replaceVariables)
	default:
		tree = typing.RewriteSyntax(tree, s.replaceVariables)
	}
	tree = binder.RewriteStatement(tree)
	s.Statements = append(s.Statements, tree)
	return tree
}

// bindExpression returns the query of one value.
func (s scope) bindExpression(selected sqlparser.Expr) sqlparser.Statement {
	return s.bindStatement(&sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: selected}}})
}

// cutTargets removes INTO from query and returns its variables, or returns nil if it has none.
func (s scope) cutTargets(query sqlparser.SelectStatement) (targets []target) {
	into := query.GetInto()
	if into == nil || len(into.Variables) == 0 {
		return nil
	}
	for _, name := range into.Variables {
		targets = append(targets, s.findTarget(strings.ToLower(name.String())))
	}
	typing.RewriteSyntax(query, func(node any) any {
		if _, isInto := node.(*sqlparser.Into); isInto {
			return (*sqlparser.Into)(nil)
		}
		return node
	})
	return targets
}

// evaluateQuery runs a query whose rows stay in the program. One of only expressions changes neither ROW_COUNT() nor
// FOUND_ROWS().
func (e *execution) evaluateQuery(query sqlparser.Statement) (Result, error) {
	counts := e.ctx.GetLastQueryInfo()
	rowCount, foundCount := counts.RowCount.Load(), counts.FoundRows.Load()
	result, err := e.runner.RunStatement(e.ctx, query, false)
	if selection, isSelect := query.(*sqlparser.Select); !isSelect || len(selection.From) > 0 {
		rowCount, foundCount = int64(len(result.Rows)), counts.FoundRows.Load()
	}
	counts.RowCount.Store(rowCount)
	counts.FoundRows.Store(foundCount)
	return result, err
}

// newAssignment returns the step that assigns the only row of query to targets.
func newAssignment(query sqlparser.Statement, targets ...target) step {
	return func(running *execution) error {
		var result Result
		var err error
		backend.CheckAssignedQuery(running.ctx, func() bool {
			result, err = running.evaluateQuery(query)
			return err == nil && len(result.Rows) == 0
		})
		switch {
		case err != nil:
			return err
		case len(result.Columns) != len(targets):
			return sql.ErrColumnNumberDoesNotMatch.New()
		case len(result.Rows) == 0:
			return errNoRowSelected
		case len(result.Rows) > 1:
			return errTooManyRows
		default:
			return assignRow(running.ctx, targets, query, result.Columns, result.Rows[0])
		}
	}
}

// selectsLiteral reports whether the column at index of query, which can be nil, is a literal.
func selectsLiteral(query sqlparser.Statement, index int) (isLiteral bool) {
	if selection, isSelect := query.(*sqlparser.Select); isSelect && index < len(selection.SelectExprs) {
		if selected, isExpression := selection.SelectExprs[index].(*sqlparser.AliasedExpr); isExpression {
			_, isLiteral = selected.Expr.(*sqlparser.SQLVal)
		}
	}
	return isLiteral
}

func assignRow(ctx *sql.Context, targets []target, query sqlparser.Statement, columns sql.Schema, row sql.Row) error {
	for index, assigned := range targets {
		if err := assigned.assignValue(ctx, row[index], typing.GetAssignedType(columns[index].Type, selectsLiteral(query, index))); err != nil {
			return err
		}
	}
	return nil
}
