package viewwrite

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/syntax"
)

// resolver replaces the names of the columns of sources by their values.
type resolver struct {
	*rewriter
	sources []source
	// subqueries lists those around the current node, whose own columns hide the sources'.
	subqueries []*sqlparser.Select
}

// resolveNames returns a copy of root. It records an error in names.err.
func resolveNames[Node any](names resolver, root Node) Node {
	return syntax.CopyTree(root, names.replaceNode)
}

func (n resolver) replaceNode(node any) any {
	switch node := node.(type) {
	case *sqlparser.Select:
		n.subqueries = append(slices.Clip(n.subqueries), node)
		return new(resolveNames(n, *node))
	case *sqlparser.SubstrExpr:
		if node.Name != nil {
			return resolveNames(n, syntax.ConvertSubstring(node))
		}
	case *sqlparser.ValuesFuncExpr:
		return node
	case *sqlparser.ColName:
		if found := n.findValue(node); found != nil && !n.isHidden(node) {
			return syntax.CopyTree(found, nil)
		}
	}
	return nil
}

// resolveOrder omits each key that names a constant column. The plan builder would take an integer for a position.
func (n resolver) resolveOrder(order sqlparser.OrderBy) (resolved sqlparser.OrderBy) {
	for _, key := range order {
		if replaced := resolveNames(n, key); isLiteral(key.Expr) || !isLiteral(replaced.Expr) {
			resolved = append(resolved, replaced)
		}
	}
	return resolved
}

func isLiteral(key sqlparser.Expr) bool {
	if parenthesized, isParenthesized := key.(*sqlparser.ParenExpr); isParenthesized {
		return isLiteral(parenthesized.Expr)
	}
	_, isValue := key.(*sqlparser.SQLVal)
	return isValue
}

func (n resolver) findValue(name *sqlparser.ColName) sqlparser.Expr {
	for _, candidate := range n.sources {
		if found := candidate.findColumn(name.Name.String()); found != nil && candidate.canQualify(name) {
			return found
		}
	}
	return nil
}

// isHidden reports whether name belongs to a table of an enclosing subquery.
func (n resolver) isHidden(name *sqlparser.ColName) bool {
	errAmbiguous := backend.NewUnsupportedError("the name "+name.Name.String()+" in this subquery of a write to a view", "qualify it, or write to the table")
	for _, subquery := range slices.Backward(n.subqueries) {
		for part := range syntax.ListJoinParts(subquery.From) {
			table, isTable := part.(*sqlparser.AliasedTableExpr)
			if _, isJSONTable := part.(*sqlparser.JSONTableExpr); isJSONTable && name.Qualifier.IsEmpty() {
				n.err = errAmbiguous
			} else if !isTable || !n.newSource(table).canQualify(name) {
				continue
			} else if !name.Qualifier.IsEmpty() {
				if !syntax.IsSameName(syntax.GetAlias(table), name.Qualifier.Name.String()) {
					n.err = errAmbiguous
				}
				return true
			} else if inner, err := n.bindSource(table); err != nil {
				n.err = errAmbiguous
			} else if slices.ContainsFunc(inner.columns, func(listed column) bool { return syntax.IsSameName(listed.name, name.Name.String()) }) {
				return true
			} else if inner.findColumn(name.Name.String()) != nil {
				n.err = errAmbiguous
			}
		}
		for _, selected := range subquery.SelectExprs {
			if aliased, isAliased := selected.(*sqlparser.AliasedExpr); isAliased && name.Qualifier.IsEmpty() && aliased.As.Equal(name.Name) {
				n.err = errAmbiguous
			}
		}
	}
	return false
}

// bindSource returns the columns of table, each as a reference to itself.
func (r *rewriter) bindSource(table *sqlparser.AliasedTableExpr) (source, error) {
	table = syntax.CopyTree(table, nil)
	table.Auth = sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE}
	bound := r.newSource(table)
	query, err := r.bind(binder.RewriteStatement(&sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}}, From: sqlparser.TableExprs{table}}))
	if err != nil {
		return bound, err
	}
	for _, listed := range query.Schema(r.ctx) {
		reference := &sqlparser.ColName{Qualifier: sqlparser.TableName{Name: sqlparser.NewTableIdent(bound.alias)}, Name: sqlparser.NewColIdent(listed.Name)}
		bound.columns = append(bound.columns, column{listed.Name, reference})
	}
	return bound, nil
}

// listJoinConditions takes a join whose tables are the last of the sources.
func (n resolver) listJoinConditions(join *sqlparser.JoinTableExpr) (conditions []sqlparser.Expr) {
	countTables := func(part sqlparser.TableExpr) int {
		return len(slices.Collect(syntax.ListTables(sqlparser.TableExprs{part})))
	}
	right := n
	right.sources, n.sources = n.sources[len(n.sources)-countTables(join.RightExpr):], n.sources[len(n.sources)-countTables(join):]
	for _, shared := range join.Condition.Using {
		name := &sqlparser.ColName{Name: shared}
		conditions = append(conditions, &sqlparser.ComparisonExpr{Left: n.findValue(name), Operator: sqlparser.EqualStr, Right: right.findValue(name)})
	}
	if join.Condition.On != nil {
		conditions = append(conditions, resolveNames(n, join.Condition.On))
	}
	return conditions
}

func (n resolver) listSelectedValues(list sqlparser.SelectExprs) (values []sqlparser.Expr) {
	for _, selected := range list {
		star, isStar := selected.(*sqlparser.StarExpr)
		if !isStar {
			values = append(values, resolveNames(n, selected.(*sqlparser.AliasedExpr).Expr))
			continue
		}
		for _, expanded := range n.sources {
			for _, listed := range expanded.columns {
				if expanded.canQualify(&sqlparser.ColName{Qualifier: star.TableName}) {
					values = append(values, listed.value)
				}
			}
		}
	}
	return values
}
