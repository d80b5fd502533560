package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file creates a view. The catalog stores its text with resolved names, which is bound again at each use, in the view's database.

// createView also refuses a view that refers to itself, which shows only once it has replaced its old definition.
func (s *Session) createView(ctx *sql.Context, statement parsedStatement, definition *sqlparser.DDL) (resultSet, error) {
	view, options, current := definition.ViewSpec, sql.LoadSqlMode(ctx).ParserOptions(), ctx.GetCurrentDatabase()
	if options.PipesAsConcat && syntax.ReadDefinition(statement.text, options).HasPipes() { // a dump has no sql_mode for a view
		return resultSet{}, backend.NewUnsupportedError("|| in a view under PIPES_AS_CONCAT", "use CONCAT")
	} else if clauses, _ := listLockingClauses(view.ViewExpr); len(clauses) > 0 && !backend.IsLoadingDump(ctx) { // a view of an earlier format can have it
		return resultSet{}, backend.NewUnsupportedError("a locking read in a view", "write FOR UPDATE in the query that reads the view")
	}
	database := cmp.Or(view.ViewName.DbQualifier.String(), current)
	if current != "" && !strings.EqualFold(database, current) && len(listUnqualifiedTables(view.ViewExpr)) > 0 {
		return resultSet{}, backend.NewUnsupportedError("an unqualified table in a view of another database than the current one",
			"USE the view's database, or qualify each table")
	}
	if syntax.IsViewAlteration(definition) {
		previous, _ := backend.FindDefinition(ctx, database, schema.ObjectView, view.ViewName.Name.String())
		if err := s.engine.executor.Analyzer.Catalog.AuthorizationHandler().HandleAuth(ctx, nil, definition.Auth); err != nil {
			return resultSet{}, err
		} else if previous == nil {
			return resultSet{}, sql.ErrTableNotFound.New(view.ViewName.Name.String())
		}
		statement.text = inheritSecurity(syntax.ReadDefinition(statement.text, options), previous)
	}
	if _, branchName := backend.SplitDatabaseName(database); branchName != "" { // the binder then keeps the query on the branch, as at each use
		statement.text = syntax.ReadDefinition(statement.text, options).Relocate().QualifyName(database).String()
	}
	ctx.SetCurrentDatabase(database)
	defer ctx.SetCurrentDatabase(current)
	resolved, err := s.resolveViewNames(ctx, statement.text, options)
	if err != nil {
		return resultSet{}, err
	}
	if statement, _, err = s.parseText(ctx, resolved, false); err != nil {
		return resultSet{}, err
	}
	result, err := s.collectResult(ctx, statement)
	if err == nil {
		_, bindErr := s.bindStatement(ctx, statement.tree, statement.text)
		if cause, ok := errors.AsType[*mysql.SQLError](bindErr); ok && cause.Num == backend.ErrorRecursiveView {
			err = cause
		}
	}
	return result, err
}

// inheritSecurity returns the text of an altered view. As in MySQL, it keeps the security that the statement does not change.
func inheritSecurity(altered *syntax.Definition, previous *schema.StoredObject) string {
	if !altered.HasAttribute("sql") && (previous.Definer == "" || !altered.HasAttribute("definer")) {
		altered.ReplaceAttributes(backend.FormatSecurityClauses(previous))
	}
	return altered.String()
}

// selectDatabaseForViews makes information_schema current until restore, if no database is and tree reads a view and no
// unqualified table. go-mysql-server binds no view without a current database.
func selectDatabaseForViews(ctx *sql.Context, tree sqlparser.Statement) (restore func()) {
	readsView := false
	if ctx.GetCurrentDatabase() == "" {
		typing.RewriteSyntax(tree, func(node any) any {
			if name, isTable := node.(sqlparser.TableName); isTable && !name.DbQualifier.IsEmpty() {
				database, err := backend.FindDatabaseDefinition(ctx, name.DbQualifier.String())
				readsView = readsView || err == nil && database.GetObject(schema.ObjectView, name.Name.String()) != nil
			}
			return node
		})
	}
	if !readsView || len(listUnqualifiedTables(tree)) > 0 {
		return func() {}
	}
	ctx.SetCurrentDatabase(sql.InformationSchemaDatabaseName)
	state := getSession(ctx).state
	state.hasSubstituteDatabase = true
	return func() {
		ctx.SetCurrentDatabase("")
		state.hasSubstituteDatabase = false
	}
}

func (s *Session) bindStatement(ctx *sql.Context, tree sqlparser.Statement, text string) (sql.Node, error) {
	tree, err := s.expandJoinedStars(ctx, tree)
	if err != nil {
		return nil, err
	}
	bound, _, err := planbuilder.New(ctx, s.engine.executor.Analyzer.Catalog, nil).BindOnly(tree, text, nil)
	return bound, err
}

// listUnqualifiedTables returns the lowercase names that root reads without a database, and does not define by WITH.
func listUnqualifiedTables(root any) (names []string) {
	defined := listDefinedTables(root)
	typing.RewriteSyntax(root, func(node any) any {
		if table, isTable := node.(sqlparser.TableName); isTable && table.DbQualifier.IsEmpty() {
			if name := strings.ToLower(table.Name.String()); !slices.Contains(defined, name) {
				names = append(names, name)
			}
		}
		return node
	})
	return names
}

// listDefinedTables returns the lowercase names of the common table expressions of root.
func listDefinedTables(root any) (names []string) {
	typing.RewriteSyntax(root, func(node any) any {
		if definition, isDefinition := node.(*sqlparser.CommonTableExpr); isDefinition {
			names = append(names, strings.ToLower(definition.As.String()))
		}
		return node
	})
	return names
}

// resolveViewNames returns the result of syntax.ResolveView for the present tables.
func (s *Session) resolveViewNames(ctx *sql.Context, text string, options sqlparser.ParserOptions) (string, error) {
	resolved, viewColumns, err := syntax.ResolveView(ctx, text, options, func(name sqlparser.TableName) (columns syntax.ColumnNames, _ error) {
		query := newStarQuery(name) // the view's own binding checks the privileges
		syntax.QualifyWithBranch(query, ctx.GetCurrentDatabase())
		bound, err := s.bindStatement(ctx, query, "")
		if err != nil {
			return columns, err
		}
		columns.DatabaseName, _ = backend.SplitDatabaseName(cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()))
		for _, column := range bound.Schema(ctx) {
			columns.Names = append(columns.Names, column.Name)
		}
		return columns, nil
	})
	if err == nil && (viewColumns.CapturableName == "" || isLoadingDumpedView(ctx)) { // a view of MySQL or of an earlier format can have one
		return resolved, nil
	}
	refusal := backend.NewUnsupportedError(fmt.Sprintf("a view whose names cannot be resolved (%v)", err), "list and qualify its columns")
	if err == nil {
		refusal = backend.NewUnsupportedError(fmt.Sprintf("the outer name %s in a subquery of a view, which a later column of the subquery's table would hide,", viewColumns.CapturableName),
			"give the two tables different aliases or, if it is an alias of the select list, compute it in a derived table")
	}
	written, _, bindErr := s.parseText(ctx, text, false) // the plan builder has MySQL's errors
	if bindErr == nil {
		_, bindErr = s.bindStatement(ctx, written.tree, written.text)
	}
	return "", cmp.Or(bindErr, refusal)
}

// isLoadingDumpedView also recognizes a dump with --compact, which omits the settings, by the variable that it sets before each view.
func isLoadingDumpedView(ctx *sql.Context) bool {
	_, savedCollation, err := ctx.GetUserVariable(ctx, "saved_col_connection")
	return err == nil && savedCollation != nil || backend.IsLoadingDump(ctx)
}
