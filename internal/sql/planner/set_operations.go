package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/operator"
)

// alignSetColumns gives the sides of a set operation equal types, and its sort keys those types. operation is a part of root.
func (a aligner) alignSetColumns(ctx *sql.Context, operation *plan.SetOp, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	var merged []sql.Type
	left, right := describeResults(ctx, operation.Left()), describeResults(ctx, operation.Right())
	for i := range min(len(left), len(right)) {
		isIgnored := func(_ sql.Expression, collation sql.CollationID) bool { return a.isConnectionCollation(ctx, collation) }
		if err := typing.CheckCollations(ctx, []sql.Expression{left[i], right[i]}, isIgnored); err != nil && !backend.AllowsCollationMix(ctx) &&
			(operation.Distinct || !hasOtherCollatedQuery(root, operation, i) && !a.isInView) {
			return nil, transform.SameTree, err
		}
		merged = append(merged, typing.MergeTypes(ctx, left[i], right[i]))
	}
	aligned, identity, err := rewriteChildren(ctx, operation, func(side sql.Node) (sql.Node, transform.TreeIdentity, error) {
		columns, identity := side.Schema(ctx), transform.SameTree
		projections := make([]sql.Expression, len(columns))
		for i, column := range columns {
			original := operator.NewResultColumn(columns, i)
			converted := typing.Coerce(ctx, original, merged[i])
			projections[i], identity = expression.NewAlias(ctx, column.Name, converted), identity && converted == original
		}
		if identity == transform.SameTree {
			return side, identity, nil
		}
		return plan.NewProject(ctx, projections, side), identity, nil
	})
	if err != nil {
		return nil, identity, err
	}
	columns := aligned.Children()[0].Schema(ctx)
	aligned, keyIdentity, err := transform.OneNodeExpressions(ctx, aligned, func(_ *sql.Context, key sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if column, ok := key.(*operator.ResultColumn); ok {
			return operator.NewResultColumn(columns, column.Index), transform.NewTree, nil
		}
		return key, transform.SameTree, nil
	})
	return aligned, identity && keyIdentity, err
}

// alignUnionViews aligns the views of root that have a UNION. Format 3 accepted an illegal mix of collations in a UNION ALL, and
// such a view must stay readable.
func (a aligner) alignUnionViews(ctx *sql.Context, root sql.Node) (sql.Node, error) {
	queries := backend.ListUnionViewQueries(ctx)
	if len(queries) == 0 || a.isInView {
		return root, nil
	}
	a.isInView = true
	aligned, _, err := transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		view, isDerived := node.(*plan.SubqueryAlias)
		if !isDerived || !slices.ContainsFunc(queries, func(query string) bool { return strings.HasSuffix(view.TextDefinition, query) }) { // a comment can precede it
			return node, transform.SameTree, nil
		}
		return a.alignNodes(ctx, view)
	})
	return aligned, err
}

// hasOtherCollatedQuery reports whether another set operation of root has COLLATE in the column at index. MySQL chooses one collation for
// a whole chain of UNION ALL.
func hasOtherCollatedQuery(root sql.Node, operation *plan.SetOp, index int) bool {
	_, isSetOperation := root.(*plan.SetOp)
	isCollated := func(query sql.Node) bool { return typing.SelectsCollateClause(query, index) }
	return !slices.ContainsFunc(operation.Children(), isCollated) && slices.ContainsFunc(root.Children(), func(child sql.Node) bool {
		return isSetOperation && isCollated(child) || hasOtherCollatedQuery(child, operation, index)
	})
}

// describeResults returns an expression with the type and coercibility of each column of query.
func describeResults(ctx *sql.Context, query sql.Node) (results []sql.Expression) {
	columns := query.Schema(ctx)
	for i, column := range columns {
		if types.IsTextOnly(column.Type) && typing.SelectsLiteral(ctx, query, i) {
			results = append(results, expression.NewLiteral("", column.Type))
		} else if collated, hasCollation := column.Type.(sql.TypeWithCollation); hasCollation && typing.SelectsCollateClause(query, i) {
			results = append(results, expression.NewCollatedExpression(operator.NewResultColumn(columns, i), collated.Collation()))
		} else {
			results = append(results, operator.NewResultColumn(columns, i))
		}
	}
	return results
}

// recordRecursiveTypes records the types of the columns that query reads from a working table. Those have IDs that the
// table lacks, so it finds them by name.
func (a aligner) recordRecursiveTypes(ctx *sql.Context, query sql.Node) {
	tables := map[string]sql.Schema{}
	var fields []*expression.GetField
	transform.InspectWithOpaque(ctx, query, func(ctx *sql.Context, node sql.Node) bool {
		if working := getWorkingTable(node); working != nil {
			tables[strings.ToLower(node.(sql.Nameable).Name())] = working.Schema(ctx)
		} else if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
			fields = append(fields, binder.ListColumns(ctx, expression.Tuple(holder.Expressions()))...)
		}
		return true
	})
	for _, field := range fields {
		if columns := tables[strings.ToLower(field.Table())]; isMergedInRecursion(field.Type(ctx)) && columns.IndexOfColName(field.Name()) >= 0 {
			a.types[field.Id()] = columns[columns.IndexOfColName(field.Name())].Type
		}
	}
}

func isMergedInRecursion(columnType sql.Type) bool {
	return types.IsTime(columnType) || types.IsTextOnly(columnType)
}

// alignRecursion gives each date or time column of a recursive definition the type of its values, and each text its collation. The library's builder
// makes every date a DATETIME(6).
func (a aligner) alignRecursion(ctx *sql.Context, recursion *plan.RecursiveCte) (sql.Node, transform.TreeIdentity, error) {
	recursive, err := bindWorkingColumns(ctx, recursion)
	if err != nil {
		return nil, transform.SameTree, err
	}
	columns, initial := recursion.Schema(ctx), describeResults(ctx, recursion.Left())
	// The first pass finds the types of the recursive query from those of the initial one.
	for _, added := range [][]sql.Expression{initial, nil} {
		if added == nil {
			added = describeResults(ctx, recursive)
		}
		isChanged := false
		for i := range min(len(columns), len(added)) {
			if merged := typing.MergeTypes(ctx, initial[i], added[i]); types.IsTime(merged) && !merged.Equals(columns[i].Type) {
				columns[i].Type, isChanged = merged, true // the working table shares columns
			} else if first := initial[i].Type(ctx); types.IsTextOnly(first) && types.IsTextOnly(columns[i].Type) &&
				value.GetCollation(first) != value.GetCollation(columns[i].Type) {
				columns[i].Type, isChanged = value.GetCollation(first).GetTextType(), true
			}
		}
		if !isChanged {
			break
		}
		a.recordRecursiveTypes(ctx, recursive)
		if recursive, _, err = a.alignNodes(ctx, recursive); err != nil {
			return nil, transform.SameTree, err
		}
	}
	aligned, err := recursion.WithChildren(ctx, recursion.Left(), recursive)
	return aligned, transform.TreeIdentity(typing.IsIdentical(recursive, recursion.Right())), err
}
