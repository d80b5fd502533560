package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/operator"
)

// isolateSubqueries puts an operator.IsolatedQuery above each subquery, and has assignIndexes number the columns below
// that as those of a statement of its own.
func isolateSubqueries(assignIndexes analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if !flags.SubqueryIsSet() {
			return assignIndexes(ctx, a, root, scope, selector, flags)
		}
		isolation := &subqueryIsolation{isSealed: true, assignIndexes: func(query sql.Node) (sql.Node, transform.TreeIdentity, error) {
			return assignIndexes(ctx, a, query, nil, selector, flags)
		}}
		defer func() { isolation.isSealed = false }()
		isolated, _, err := transform.NodeExprsWithOpaque(ctx, root, isolation.isolateSubquery)
		if err == nil {
			isolated, _, err = assignIndexes(ctx, a, isolated, scope, selector, flags)
		}
		return isolated, transform.NewTree, err
	}
}

type subqueryIsolation struct {
	isSealed      bool
	assignIndexes func(sql.Node) (sql.Node, transform.TreeIdentity, error)
}

func (s *subqueryIsolation) isolateSubquery(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	subquery, isSubquery := candidate.(*plan.Subquery)
	if !isSubquery {
		return candidate, transform.SameTree, nil
	} else if earlier, isIsolated := subquery.Query.(*operator.IsolatedQuery); isIsolated {
		sealed := *earlier
		sealed.IsSealed = &s.isSealed
		return subquery.WithQuery(&sealed), transform.NewTree, nil
	}
	isolated := &operator.IsolatedQuery{IsSealed: &s.isSealed}
	query, _, err := replaceOuterColumns(ctx, subquery.Query, subquery.Correlated(), isolated)
	if err == nil {
		query, _, err = transform.NodeWithOpaque(ctx, query, extendLateralScope)
	}
	if err == nil {
		query, _, err = transform.NodeWithOpaque(ctx, query, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if join, isJoin := node.(*plan.JoinNode); isJoin {
				node = join.WithScopeLen(0)
			}
			node, _, err := transform.OneNodeExpressions(ctx, node, s.isolateSubquery)
			return node, transform.NewTree, err
		})
	}
	if err == nil {
		isolated.Child, _, err = s.assignIndexes(query)
	}
	return subquery.WithQuery(isolated), transform.NewTree, err
}

// replaceOuterColumns replaces each reference of query and its subqueries to a column in outer by a value of owner.
// Nothing above such a reference keeps its result for the next outer row.
func replaceOuterColumns(ctx *sql.Context, query sql.Node, outer sql.ColSet, owner *operator.IsolatedQuery) (sql.Node, transform.TreeIdentity, error) {
	rewrite := func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return replaceOuterColumns(ctx, node, outer, owner)
	}
	query, childIdentity, err := rewriteChildren(ctx, query, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) { return rewrite(ctx, child) })
	if err != nil {
		return nil, childIdentity, err
	} else if cached, isCached := query.(*plan.CachedResults); isCached && childIdentity == transform.NewTree {
		return cached.Child, childIdentity, nil
	}
	query, identity, err := transform.OneNodeExpressions(ctx, query, func(ctx *sql.Context, held sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch held := held.(type) {
		case *expression.GetField:
			if outer.Contains(held.Id()) {
				return owner.AddColumn(held), transform.NewTree, nil
			}
		case *plan.Subquery:
			if rewritten, identity, err := rewriteSubquery(ctx, held.WithVolatile(), rewrite); err != nil || identity == transform.NewTree {
				return rewritten, identity, err
			}
		}
		return held, transform.SameTree, nil
	})
	return query, identity && childIdentity, err
}
