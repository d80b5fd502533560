package planner

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
)

// keepAliases restores the alias of a table that chose its own index, which the rule drops outside joins.
func keepAliases(chooseIndexes analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		aliases := map[sql.TableId]string{}
		transform.Inspect(root, func(node sql.Node) bool {
			if alias, ok := node.(*plan.TableAlias); ok {
				if table, ok := alias.Child.(*plan.ResolvedTable); ok {
					aliases[table.Id()] = alias.Name()
				}
			}
			return true
		})
		indexed, identity, err := chooseIndexes(ctx, a, root, scope, selector, flags)
		if err != nil || len(aliases) == 0 {
			return indexed, identity, err
		}
		aliased, _, err := transform.Node(ctx, indexed, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if filter, ok := node.(*plan.Filter); ok {
				if access, ok := filter.Child.(*plan.IndexedTableAccess); ok && aliases[access.Id()] != "" {
					return plan.NewFilter(ctx, filter.Expression, plan.NewTableAlias(aliases[access.Id()], access)), transform.NewTree, nil
				}
			}
			return node, transform.SameTree, nil
		})
		return aliased, identity, err
	}
}

// isOuterCondition reports whether condition compares a column for which isOuter holds with no other
// column. Index selection matches columns by name alone, so it would take outer.id = 2 for a condition on
// the id of the scanned table.
func isOuterCondition(condition sql.Expression, isOuter func(*expression.GetField) bool) bool {
	_, left, right, isIndexable := analyzer.IndexLeafChildren(condition)
	leftField, isLeftField := left.(*expression.GetField)
	rightField, isRightField := right.(*expression.GetField)
	return isIndexable && (isLeftField && !isRightField && isOuter(leftField) || isRightField && !isLeftField && isOuter(rightField))
}

// hideOuterConditions hides the conditions of a subquery or LATERAL table on columns of the outer query from index selection.
func hideOuterConditions(chooseIndexes analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if scope.IsEmpty() && !scope.InLateralJoin() {
			return chooseIndexes(ctx, a, root, scope, selector, flags)
		}
		hidden, hiddenIdentity, err := rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
			table, ok := filter.Child.(plan.TableIdNode)
			isOuter := func(field *expression.GetField) bool { return ok && !table.Columns().Contains(field.Id()) }
			return transform.OneNodeExpressions(ctx, filter,
				func(_ *sql.Context, condition sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
					if isOuterCondition(condition, isOuter) {
						return &typing.OpaqueCondition{Expression: condition}, transform.NewTree, nil
					}
					return condition, transform.SameTree, nil
				})
		})
		if err != nil {
			return nil, hiddenIdentity, err
		}
		indexed, identity, err := chooseIndexes(ctx, a, hidden, scope, selector, flags)
		return indexed, identity && hiddenIdentity, err
	}
}

// indexComputedKeys uses an index for "WHERE id = NEW.patient_id" and "WHERE id = (SELECT MAX(id) ...)", for which
// go-mysql-server scans the table.
func indexComputedKeys(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	// In the query of an INSERT, a key would be evaluated before IGNORE can skip its error.
	allowsSubqueries := scope.IsEmpty() && flags.SubqueryIsSet() && !isInsertSource(selector)
	return indexFilters(ctx, root, func(key sql.Expression) bool {
		_, isVariable := removeCollation(key).(*typing.Variable)
		return isVariable || allowsSubqueries && isConstantSubquery(key)
	}, false)
}

// indexCorrelatedKeys uses an index for "WHERE patient_id = outer.id" in a subquery or LATERAL table. go-mysql-server's rule misses
// many such conditions, and applies others to a table below a LIMIT or a window.
func indexCorrelatedKeys(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, scope *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if scope.IsEmpty() && !scope.InLateralJoin() || scope.Correlated().Empty() {
		return root, transform.SameTree, nil
	}
	hasMergeJoin := containsNode(root, func(node sql.Node) bool {
		join, ok := node.(*plan.JoinNode)
		return ok && (join.Op.IsMerge() || join.Op.IsRange())
	})
	return indexFilters(ctx, root, func(key sql.Expression) bool {
		return readsInput(key) && !transform.InspectExpr(ctx, key, func(_ *sql.Context, part sql.Expression) bool {
			if field, isField := part.(*expression.GetField); isField {
				return !scope.Correlated().Contains(field.Id())
			}
			return !isStatelessOperator(part) && !isStatelessFunction(part)
		})
	}, !hasMergeJoin)
}

// indexFilters makes each filtered table a lookup of the keys for which isComputed holds. If replacesLookups is true,
// which needs that nothing relies on their order, it also replaces lookups of constants that find more rows.
func indexFilters(
	ctx *sql.Context, root sql.Node, isComputed func(sql.Expression) bool, replacesLookups bool,
) (sql.Node, transform.TreeIdentity, error) {
	return rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
		source, currentRowCount := filter.Child, math.Inf(1)
		alias, isAliased := source.(*plan.TableAlias)
		if isAliased {
			source = alias.Child
		}
		if access, isLookup := source.(*plan.IndexedTableAccess); isLookup && replacesLookups {
			if index, ranges := getStaticRanges(ctx, access); index != nil {
				source, currentRowCount = access.TableNode, estimateRanges(ctx, index, ranges)
			}
		}
		table, ok := source.(*plan.ResolvedTable)
		if !ok {
			return filter, transform.SameTree, nil
		}
		index, keys := chooseIndex(ctx, table, findKeys(ctx, filter, table.Name(), isComputed))
		if !slices.ContainsFunc(keys, isComputed) || index.EstimateRowCount(ctx, len(keys)) >= currentRowCount {
			return filter, transform.SameTree, nil
		}
		access, err := plan.NewIndexedAccessForTableNode(ctx, table, plan.NewLookupBuilder(ctx, index, keys, make([]bool, len(keys))))
		if err != nil {
			return nil, transform.SameTree, err
		} else if isAliased {
			return replaceFirstChild(ctx, filter, replaceFirstChild(ctx, alias, access)), transform.NewTree, nil
		}
		return replaceFirstChild(ctx, filter, access), transform.NewTree, nil
	})
}

// findKeys returns, by lowercase "table.column", the constant or computed key that a column of filter's table must equal.
func findKeys(ctx *sql.Context, filter *plan.Filter, tableName string, isComputed func(sql.Expression) bool) map[string]sql.Expression {
	keys, columns := map[string]sql.Expression{}, filter.Child.(plan.TableIdNode).Columns()
	for _, conjunct := range expression.SplitConjunction(ctx, filter.Expression) {
		equality, ok := conjunct.(*expression.Equals)
		if hidden, isHidden := conjunct.(*typing.OpaqueCondition); isHidden { // by preventUnnesting, if its key is a subquery
			equality, ok = hidden.Expression.(*expression.Equals)
			ok = ok && isConstantSubquery(equality.Right())
		}
		if !ok {
			continue
		}
		for _, sides := range [][2]sql.Expression{{equality.Left(), equality.Right()}, {equality.Right(), equality.Left()}} {
			column, isColumn := sides[0].(*expression.GetField)
			if key := sides[1]; isColumn && !isComputed(column) && columns.Contains(column.Id()) && (isComputed(key) || isConstantKey(key)) &&
				convertsExactly(key.Type(ctx), column.Type(ctx)) {
				keys[strings.ToLower(tableName+"."+column.Name())] = key
			}
		}
	}
	return keys
}

func chooseIndex(
	ctx *sql.Context, table *plan.ResolvedTable, keysByColumn map[string]sql.Expression,
) (best *backend.Index, bestKeys []sql.Expression) {
	for _, index := range listIndexes(ctx, table) {
		var keys []sql.Expression
		for _, column := range index.Expressions() {
			keys = append(keys, keysByColumn[strings.ToLower(column)])
		}
		keys = keys[:slices.Index(append(keys, nil), nil)]
		if len(keys) > 0 && (best == nil || index.EstimateRowCount(ctx, len(keys)) < best.EstimateRowCount(ctx, len(bestKeys))) {
			best, bestKeys = index, keys
		}
	}
	return best, bestKeys
}
