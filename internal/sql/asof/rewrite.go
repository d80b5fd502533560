// Package asof replaces each table with AS OF in a statement by a backend.PastTable, and each such view by its query of that time. It
// checks the privileges on them, since package access knows only the present names.
package asof

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/history"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/sql/access"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/syntax"
)

// MayOccurIn is false if text does not have the words AS OF. It is fast enough for every statement.
func MayOccurIn(text string) bool {
	for index := len("as "); index+1 < len(text); index++ {
		if text[index]|0x20 == 'o' && text[index+1]|0x20 == 'f' && (text[index-1] <= ' ' || text[index-1] == '/') {
			before := strings.TrimRight(text[:index], " \t\r\n")
			mayFollowComment := strings.HasSuffix(before, "*/") || strings.Contains(text[len(before):index], "\n")
			if mayFollowComment || strings.EqualFold(before[max(0, len(before)-2):], "as") {
				return true
			}
		}
	}
	return false
}

// OccursIn reports whether a table of tree has AS OF.
func OccursIn(tree sqlparser.Statement) (occurs bool) {
	syntax.CopyTree(tree, func(node any) any {
		_, isAsOf := node.(*sqlparser.AsOf)
		occurs = occurs || isAsOf
		return nil
	})
	return occurs
}

// CheckAbsent refuses AS OF in tree, which is stored and runs later.
func CheckAbsent(tree sqlparser.Statement) error {
	if OccursIn(tree) {
		return syntax.NewUnsupportedError("AS OF in the definition of a view, trigger or routine", "use it in a query; a view can be read with AS OF")
	}
	return nil
}

// Rewriter rewrites one statement. It must be closed once that is planned.
type Rewriter struct {
	Context *sql.Context
	access.Request
	// Evaluate returns the value of the expression after AS OF.
	Evaluate func(sqlparser.Expr) (any, error)

	states map[stateKey]*state
	// expressionNames lists the common table expressions of the statement and of its expanded views.
	expressionNames []string
	viewCount       int
	isExplained     bool
	removals        []func()
}

// Close ends the validity of the names in the rewritten statement.
func (r *Rewriter) Close() {
	for _, remove := range r.removals {
		remove()
	}
}

// RewriteStatement returns a copy of tree without AS OF.
func (r *Rewriter) RewriteStatement(tree sqlparser.Statement) (sqlparser.Statement, error) {
	_, r.isExplained = tree.(*sqlparser.Explain)
	return rewriteTree(scope{Rewriter: r, databaseName: r.DatabaseName}, syntax.CopyTree(tree, nil))
}

// scope is the statement, or the query of one view.
type scope struct {
	*Rewriter
	databaseName string
	// state is nil outside a view. definer is nil unless the view lends its privileges.
	state   *state
	definer access.Account
}

func rewriteTree[Node sqlparser.SQLNode](s scope, tree Node) (_ Node, err error) {
	var ownNames []string
	typing.RewriteSyntax(tree, func(node any) any {
		if with, isWith := node.(*sqlparser.With); isWith {
			for _, definition := range with.Ctes {
				ownNames = append(ownNames, strings.ToLower(definition.As.String()))
			}
		} else if call, isCall := node.(*sqlparser.FuncExpr); isCall && s.state != nil && !call.Qualifier.IsEmpty() {
			err = syntax.NewUnsupportedError("AS OF on a view that calls the stored function "+call.Name.String(), "query its tables with AS OF")
		}
		return node
	})
	s.expressionNames = append(s.expressionNames, ownNames...)
	tree = typing.RewriteSyntax(tree, func(node any) any {
		if source, isSource := node.(*sqlparser.AliasedTableExpr); isSource && err == nil && (source.AsOf != nil || s.state != nil) {
			err = s.rewriteSource(source, ownNames)
		}
		return node
	})
	return tree, err
}

func (s scope) rewriteSource(source *sqlparser.AliasedTableExpr, ownNames []string) (err error) {
	written, isName := source.Expr.(sqlparser.TableName)
	name, qualifier := written.Name.String(), cmp.Or(written.DbQualifier.String(), s.databaseName)
	if !isName || source.AsOf == nil && (backend.FindPastDefinition(s.Context, name) != nil || strings.EqualFold(name, "dual")) {
		return nil
	} else if qualifier == "" {
		return sql.ErrNoDatabaseSelected.New()
	}
	databaseName, branchName := backend.SplitDatabaseName(qualifier)
	canSelect := func(database, table string) bool {
		database += qualifier[len(databaseName):]
		return s.Account.HasPrivilege(sql.PrivilegeType_Select, database, table) || s.definer != nil && s.definer.HasPrivilege(sql.PrivilegeType_Select, database, table)
	}
	mayBeExpression := source.AsOf == nil && slices.Contains(ownNames, strings.ToLower(name))
	if !mayBeExpression && !canSelect(databaseName, name) {
		return s.newDenial(qualifier, name, "")
	} else if source.AsOf != nil {
		if s.state, err = s.findState(branchName, source.AsOf.Time); err != nil {
			return err
		}
	} else if branchName != s.state.branchName {
		return syntax.NewUnsupportedError("AS OF on a view that reads another branch", "query its tables with AS OF")
	}
	table, view := findObjects(s.state.catalog, databaseName, name)
	switch {
	case table == nil && view == nil && mayBeExpression:
		return nil
	case slices.Contains(s.expressionNames, strings.ToLower(name)):
		return syntax.NewUnsupportedError("AS OF on a view whose table "+name+" has the name of a common table expression", "rename that")
	case table == nil && view == nil:
		return mysql.NewSQLError(mysql.ERNoSuchTable, "42S02", "no stored table or view was named `%s`.`%s` in the state that AS OF names", qualifier, name)
	case view != nil:
		source.Expr, err = s.expandView(qualifier, view)
	case table.IsLocal:
		return syntax.NewUnsupportedError("AS OF on the node-local table "+name, "it keeps no history")
	case !history.CanReadPast(s.state.presentCatalog, table.ID, databaseName, name, canSelect):
		return s.newDenial(qualifier, name, " under its present name or, if another object has taken that, on its database")
	default:
		alias, remove := backend.AddPastTable(s.Context, &backend.PastTable{Definition: table, BranchName: branchName, Store: s.state.store, Ordinal: s.state.ordinal})
		if s.removals = append(s.removals, remove); s.state.presentCatalog.GetDatabase(databaseName) == nil {
			qualifier = s.DatabaseName
		}
		source.Expr = sqlparser.TableName{DbQualifier: sqlparser.NewTableIdent(qualifier), Name: sqlparser.NewTableIdent(alias)}
	}
	if source.AsOf = nil; source.As.IsEmpty() {
		source.As = written.Name
	}
	return err
}

func findObjects(catalog *schema.Catalog, databaseName, name string) (*schema.Table, *schema.StoredObject) {
	if database := catalog.GetDatabase(databaseName); database != nil {
		return database.GetTable(name), database.GetObject(schema.ObjectView, name)
	}
	return nil, nil
}

func (s scope) newDenial(databaseName, name, detail string) error {
	const errorTableAccessDenied = 1142
	return mysql.NewSQLError(errorTableAccessDenied, "42000", "SELECT command denied to user %s for `%s`.`%s`%s", s.Account.GetName(), databaseName, name, detail)
}

// maxViewCount bounds the expansions of one statement, and so ends a cycle of views.
const maxViewCount = 256

// expandView returns the query of view over tables of s.state. Its definer counts only if the view and what it names are unchanged, so that
// narrowing or dropping a view also ends the access that it gave.
func (s scope) expandView(qualifier string, view *schema.StoredObject) (*sqlparser.Subquery, error) {
	if s.viewCount++; s.viewCount > maxViewCount {
		return nil, mysql.NewSQLError(mysql.ERTooManyTables, "", "view %s refers to itself, or the statement exceeds the limit of %d views with AS OF", view.Name, maxViewCount)
	} else if err := backend.CheckViewNames(qualifier, view); err != nil {
		return nil, err
	} else if s.isExplained {
		if err := s.CheckExplainedView(qualifier, view.Name); err != nil {
			return nil, err
		}
	}
	databaseName, _ := backend.SplitDatabaseName(qualifier)
	coverage := history.GrantCoverage{Present: s.state.presentCatalog, Other: s.state.catalog, HasPrivilege: func(database, table string) bool {
		return s.Account.HasPrivilege(sql.PrivilegeType_Select, database+qualifier[len(databaseName):], table)
	}}
	if _, present := findObjects(s.state.presentCatalog, databaseName, view.Name); present == nil || present.Statement != view.Statement || !coverage.CoversTable(databaseName, view.Name) {
		s.definer = nil
	} else if present.Definer != "" {
		s.definer = s.FindDefiner(present.Definer)
	}
	options := sql.NewSqlModeFromString(view.SQLMode).ParserOptions()
	tree, _, _, err := binder.Parse(s.Context, backend.GetViewStatement(s.Context, qualifier, view), ';', false, options)
	if err != nil {
		return nil, err
	}
	definition := tree.(*sqlparser.DDL).ViewSpec
	s.databaseName = qualifier
	query, err := rewriteTree(s, definition.ViewExpr)
	return &sqlparser.Subquery{Select: query, Columns: definition.Columns}, err
}
