package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	gmsexpression "github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/expression"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/syntax"
)

// This file creates a view. The catalog stores its text, which is bound again at each use, in the view's database.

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
	statement, _, err := s.parseText(ctx, s.expandStars(ctx, statement.text, options), false)
	if err != nil {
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

// expandStars returns the text of a view with each * replaced by the present columns, as in MySQL. Otherwise a change of
// a table would move values between the columns of the view. It keeps a * whose tables cannot be bound alone.
func (s *Session) expandStars(ctx *sql.Context, text string, options sqlparser.ParserOptions) string {
	// The tree has no offset for a star, so each becomes a column with a name that no table can have.
	var markers []string
	marked := syntax.ReadDefinition(text, options).ReplaceStars(func(qualifier string) string {
		markers = append(markers, fmt.Sprintf("*%d ", len(markers)))
		return qualifier + expression.QuoteIdentifier(markers[len(markers)-1])
	}).String()
	tree, _, _, err := syntax.Parse(ctx, marked, ';', false, options)
	if err != nil || len(markers) == 0 {
		return text
	}
	probes, defined := make([]*sqlparser.Select, len(markers)), listDefinedTables(tree)
	typing.RewriteSyntax(tree, func(node any) any {
		query, isSelect := node.(*sqlparser.Select)
		for position := 0; isSelect && position < len(query.SelectExprs); position++ {
			aliased, _ := query.SelectExprs[position].(*sqlparser.AliasedExpr)
			column, isColumn := cmp.Or(aliased, new(sqlparser.AliasedExpr)).Expr.(*sqlparser.ColName)
			if isColumn && slices.Contains(markers, column.Name.String()) {
				star := &sqlparser.StarExpr{TableName: column.Qualifier}
				query.SelectExprs[position] = star
				probes[slices.Index(markers, column.Name.String())] = &sqlparser.Select{
					With: cmp.Or(query.With, getWith(tree.(*sqlparser.DDL).ViewSpec.ViewExpr)), SelectExprs: sqlparser.SelectExprs{star}, From: query.From,
				}
			}
		}
		return node
	})
	binder.RewriteStatement(tree) // which shares its tables with the probes
	return syntax.ReadDefinition(text, options).ReplaceStars(func(qualifier string) string {
		probe := probes[0]
		if probes = probes[1:]; probe == nil || slices.ContainsFunc(listUnqualifiedTables(probe), func(name string) bool { return slices.Contains(defined, name) }) {
			return qualifier + "*"
		}
		return cmp.Or(s.formatColumns(ctx, probe), qualifier+"*")
	}).String()
}

func getWith(query sqlparser.SelectStatement) *sqlparser.With {
	switch query := query.(type) {
	case *sqlparser.Select:
		return query.With
	case *sqlparser.SetOp:
		return query.With
	default:
		return nil
	}
}

// formatColumns returns a select list of the columns of query, which selects a star, or nothing if one has no unique name.
func (s *Session) formatColumns(ctx *sql.Context, query *sqlparser.Select) string {
	bound, _ := s.bindStatement(ctx, query, "") // the view's own binding reports any error
	projection, isProjection := bound.(*plan.Project)
	if !isProjection {
		return ""
	}
	spellings := map[string]string{} // the plan has each table's name in lowercase, which MySQL would not find
	typing.RewriteSyntax(query.From, func(node any) any {
		if table, isTable := node.(*sqlparser.AliasedTableExpr); isTable {
			name, _ := table.Expr.(sqlparser.TableName)
			spelling := cmp.Or(table.As.String(), name.Name.String())
			spellings[strings.ToLower(spelling)] = spelling
		}
		return node
	})
	var names []string
	isListed := map[string]bool{}
	for _, selected := range projection.Projections {
		field, isField := selected.(*gmsexpression.GetField)
		if !isField || field.Table() == "" || isListed[strings.ToLower(field.String())] {
			return ""
		}
		isListed[strings.ToLower(field.String())] = true
		names = append(names, expression.QuoteIdentifier(cmp.Or(spellings[field.Table()], field.Table()))+"."+expression.QuoteIdentifier(field.Name()))
	}
	return strings.Join(names, ", ")
}
