package viewwrite

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file refuses the statements in which a name would change its meaning once the views are merged.

// tableNames lists the tables that a statement or view reads, and the common table expressions that it defines.
type tableNames struct{ read, defined []string }

func listTableNames(root any) (names tableNames) {
	typing.RewriteSyntax(root, func(node any) any {
		switch node := node.(type) {
		case *sqlparser.CommonTableExpr:
			names.defined = append(names.defined, node.As.String())
		case sqlparser.TableName:
			names.read = append(names.read, node.Name.String())
		}
		return node
	})
	return names
}

// enterQuery adds the common table expressions of root to those that can enclose the syntax of a view, until leave. It refuses a table of
// root with the name of an enclosing one, which the plan builder would prefer even to a qualified table.
func (r *rewriter) enterQuery(root any) (leave func(), _ error) {
	names, enclosing := listTableNames(root), r.expressionNames
	for _, name := range names.read {
		if slices.ContainsFunc(enclosing, func(defined string) bool { return syntax.MayBeSameName(defined, name) }) {
			return nil, backend.NewUnsupportedError("a common table expression named "+name+" in this write to a view", "rename it")
		}
	}
	r.expressionNames = slices.Concat(enclosing, names.defined)
	return func() { r.expressionNames = enclosing }, nil
}

// checkAliases refuses two tables of one name, which the plan builder cannot report once one of them is merged.
func checkAliases(from sqlparser.TableExprs) error {
	var aliases []string
	for part := range syntax.ListJoinParts(from) {
		var alias string
		switch part := part.(type) {
		case *sqlparser.AliasedTableExpr:
			alias = syntax.GetAlias(part)
		case *sqlparser.JSONTableExpr:
			alias = part.Alias.String()
		default:
			continue
		}
		if slices.ContainsFunc(aliases, func(other string) bool { return syntax.MayBeSameName(other, alias) }) {
			return backend.NewUnsupportedError("a join of two tables named "+alias+" in a write that uses a view", "give each an alias")
		}
		aliases = append(aliases, alias)
	}
	return nil
}
