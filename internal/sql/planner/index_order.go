package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/operator"
)

// rowOrder is an order by columns, all in one direction.
type rowOrder struct {
	fields       []*expression.GetField
	isDescending bool
	// allowsSecondaryScan is true if so few rows are read that a secondary index can replace a scan of the table.
	allowsSecondaryScan bool
}

// getRowOrder returns false if no index can have the order of sort.
func getRowOrder(sort *plan.Sort) (order rowOrder, ok bool) {
	for _, condition := range sort.SortConditions {
		field, isField := condition.Expr.(*expression.GetField)
		if !isField || condition.Order != sort.SortConditions[0].Order {
			return order, false
		}
		order.fields, order.isDescending = append(order.fields, field), condition.Order == sql.Descending
	}
	return order, true
}

// removeRemainingSorts removes the limited sorts that replaceSort leaves although an index has their order: those above a
// lookup or hash join, and those on the primary key or other columns that follow an equality.
func removeRemainingSorts(replaceSort analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		root, replacedIdentity, err := replaceSort(ctx, a, root, scope, selector, flags)
		if err != nil {
			return nil, replacedIdentity, err
		}
		root, identity, err := transform.Node(ctx, root, removeLimitedSort)
		return root, identity && replacedIdentity, err
	}
}

// removeLimitedSort keeps a sort that has no limit, which leaves a wide lookup free to scan its table.
func removeLimitedSort(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if isLimit(node) {
		if ordered := replaceSortByIndex(ctx, node, false); ordered != nil {
			return ordered, transform.NewTree, nil
		}
	}
	return node, transform.SameTree, nil
}

func isDerivedTable(node sql.Node) bool {
	_, ok := node.(*plan.SubqueryAlias)
	return ok
}

// removeDerivedSort lets any index replace the sort of a view or derived table of one table, as it would that of the table.
func removeDerivedSort(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if _, isSort := node.(*plan.Sort); isSort && !hasNestedJoin(ctx, node) {
		if ordered := replaceSortByIndex(ctx, node, true); ordered != nil {
			return ordered, transform.NewTree, nil
		}
	}
	return node, transform.SameTree, nil
}

// replaceSortByIndex returns a limited query without its sort, or nil if it has none or needs it.
func replaceSortByIndex(ctx *sql.Context, node sql.Node, allowsSecondaryScan bool) sql.Node {
	switch node := node.(type) {
	case *plan.Sort:
		if order, ok := getRowOrder(node); ok {
			order.allowsSecondaryScan = allowsSecondaryScan
			return order.applyToNode(ctx, node.Child)
		}
	case *plan.Limit, *plan.Offset, *plan.Project, *plan.Filter, *plan.Distinct, *plan.Having:
		return replaceFirstChild(ctx, node, replaceSortByIndex(ctx, node.Children()[0], allowsSecondaryScan))
	}
	return nil
}

// applyToNode returns a node that has the rows of node in the order, or nil if that needs a sort.
func (o rowOrder) applyToNode(ctx *sql.Context, node sql.Node) sql.Node {
	switch node := node.(type) {
	case *plan.Project:
		o.fields = resolveAliases(o.fields, node)
	case *plan.Filter, *plan.Having:
	case *plan.GroupBy:
		return o.applyToGroups(ctx, node)
	case *plan.JoinNode: // these follow the order of their left rows
		if node.Op.IsMerge() || node.Op.IsRange() || node.Op.IsFullOuter() || node.Op.IsLateral() {
			return nil
		}
	case *plan.SubqueryAlias:
		// The library can plan it again. That fails for a join of indexed tables, and loses the order of a filtered one.
		hasFilter := false
		VisitPlan(ctx, node, func(visited sql.Node) {
			_, isFilter := visited.(*plan.Filter)
			hasFilter = hasFilter || isFilter
		}, func(sql.Node, sql.Expression) {})
		if o.fields = mapDerivedColumns(o.fields, node); slices.Contains(o.fields, nil) || hasFilter || hasNestedJoin(ctx, node) {
			return nil
		}
	case *plan.TableAlias:
		return replaceFirstChild(ctx, node, o.applyToTable(ctx, node.Child, node.Columns()))
	case plan.TableIdNode:
		return o.applyToTable(ctx, node, node.Columns())
	default:
		return nil
	}
	return replaceFirstChild(ctx, node, o.applyToNode(ctx, node.Children()[0]))
}

// mapDerivedColumns returns the column of derived's query for each of fields, or nil for one that has none.
func mapDerivedColumns(fields []*expression.GetField, derived *plan.SubqueryAlias) []*expression.GetField {
	mapped := make([]*expression.GetField, len(fields))
	for i, field := range fields {
		mapped[i], _ = derived.ScopeMapping[field.Id()].(*expression.GetField)
	}
	return mapped
}

// applyToGroups needs the order's columns to be grouping columns. Groups are in the order of their first rows.
func (o rowOrder) applyToGroups(ctx *sql.Context, grouping *plan.GroupBy) sql.Node {
	marked := *grouping
	marked.GroupByExprs = slices.Clone(grouping.GroupByExprs)
	for _, field := range o.fields {
		position := slices.IndexFunc(grouping.GroupByExprs, func(key sql.Expression) bool { return isColumn(key, field) })
		if position < 0 || operator.HasRollup(grouping) {
			return nil
		}
		marked.GroupByExprs[position] = &operator.SortedKey{Expression: grouping.GroupByExprs[position]}
	}
	return replaceFirstChild(ctx, &marked, o.applyToNode(ctx, grouping.Child))
}

// resolveAliases replaces each field that projection defines as another name of a column.
func resolveAliases(fields []*expression.GetField, projection *plan.Project) []*expression.GetField {
	resolved := slices.Clone(fields)
	for _, projected := range projection.Projections {
		if alias, isAlias := projected.(*expression.Alias); isAlias {
			for i, field := range fields {
				if column, isField := alias.Child.(*expression.GetField); isField && alias.Id() == field.Id() {
					resolved[i] = column
				}
			}
		}
	}
	return resolved
}

func (o rowOrder) applyToTable(ctx *sql.Context, node sql.Node, columns sql.ColSet) sql.Node {
	names := make([]string, len(o.fields))
	for i, field := range o.fields {
		if names[i] = field.Name(); !columns.Contains(field.Id()) {
			return nil
		}
	}
	switch node := node.(type) {
	case *plan.ResolvedTable:
		for _, index := range listIndexes(ctx, node) {
			if (o.allowsSecondaryScan || index.IsPrimary()) && index.HasOrder(ctx, names, 0) {
				if lookup, err := sql.NewMySQLIndexBuilder(ctx, index).Build(ctx); err == nil {
					return o.newAccess(ctx, node, lookup)
				}
			}
		}
	case *plan.IndexedTableAccess:
		if index, ranges := getStaticRanges(ctx, node); index != nil {
			equalityCount := 0
			if len(ranges) == 1 {
				equalityCount = countEqualities(ctx, ranges[0])
			}
			if lookup, _, _ := node.GetLookup(ctx, nil); index.HasOrder(ctx, names, equalityCount) {
				return o.newAccess(ctx, node.TableNode, lookup)
			}
		}
	}
	return nil
}

func (o rowOrder) newAccess(ctx *sql.Context, table sql.TableNode, lookup sql.IndexLookup) sql.Node {
	lookup.IsReverse = o.isDescending
	access, err := plan.NewStaticIndexedAccessForTableNode(ctx, table, lookup)
	if err != nil {
		return nil
	}
	return access
}

// protectSorts skips the rule that takes a sort order from an index where it gets the order wrong: the NULLs of
// an outer merge join are out of order, a reversed merge join mismatches the rows before its NULL keys, and in a self-join
// it can sort the wrong occurrence of the table. It also matches the columns of a derived table to those of its query by name,
// even through a LIMIT.
func protectSorts(replaceSort analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if containsNode(root, isDerivedTable) {
			return transform.Node(ctx, root, removeDerivedSort)
		}
		var tableNames []string
		isUnsafe, isDescending := false, false
		transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
			switch node := node.(type) {
			case *plan.Sort:
				isDescending = isDescending || node.SortConditions[0].Order == sql.Descending
			case *plan.JoinNode:
				isUnsafe = isUnsafe || node.Op.IsMerge() && (node.Op.IsLeftOuter() || isDescending)
			case sql.TableNode:
				isUnsafe, tableNames = isUnsafe || slices.Contains(tableNames, node.Name()), append(tableNames, node.Name())
				return false
			}
			return true
		})
		if isUnsafe {
			return root, transform.SameTree, nil
		}
		return replaceSort(ctx, a, root, scope, selector, flags)
	}
}

// protectFoundRows keeps the whole sort of a query with SQL_CALC_FOUND_ROWS. The rule that limits it can lose the count.
func protectFoundRows(limitSort analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if containsNode(root, func(node sql.Node) bool { return isLimit(node) && node.(*plan.Limit).CalcFoundRows }) {
			return root, transform.SameTree, nil
		}
		return limitSort(ctx, a, root, scope, selector, flags)
	}
}
