package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/hooks"
)

// This file holds the rules for writes. Most extend to them a rule by which go-mysql-server spares only a SELECT the scan
// of its table.

// extendToDelete also applies the rule that turns IN (subquery) into a join to the input of a DELETE.
func extendToDelete(unnest analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		deletion, ok := root.(*plan.DeleteFrom)
		if !ok {
			return unnest(ctx, a, root, scope, selector, flags)
		}
		input, identity, err := unnest(ctx, a, deletion.Child, scope, selector, flags)
		if err != nil || identity == transform.SameTree {
			return root, identity, err
		}
		rewritten, err := deletion.WithChildren(ctx, input)
		return rewritten, identity, err
	}
}

var unnestRule, joinOrderRule = hooks.GetOriginalRule("unnestInSubqueries"), hooks.GetOriginalRule("optimizeJoins")

// isInsertSource recognizes the query of an INSERT, whose selector alone excludes unnestRule but still orders joins.
func isInsertSource(selector analyzer.RuleSelector) bool {
	return !selector(unnestRule.Id) && selector(joinOrderRule.Id)
}

// unnestInsertSource applies unnestRule to the query of an INSERT outside a trigger.
func unnestInsertSource(
	ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !isInsertSource(selector) || !scope.IsEmpty() {
		return root, transform.SameTree, nil
	}
	return unnestRule.Apply(ctx, a, root, scope, selector, flags)
}

var simplifyConditions = protectConditions(hooks.GetOriginalRule("simplifyFilters").Apply)

// simplifySimpleWrite simplifies the condition of an UPDATE or DELETE that bypasses the analyzer's own batches, so that
// the prefix of a LIKE pattern becomes a range of an index.
func simplifySimpleWrite(
	ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	update, isUpdate := root.(*plan.Update)
	deletion, isDelete := root.(*plan.DeleteFrom)
	if isUpdate && update.HasSingleRel && !update.IsJoin || isDelete && deletion.RefsSingleRel && !deletion.HasExplicitTargets() {
		return simplifyConditions(ctx, a, root, scope, selector, flags)
	}
	return root, transform.SameTree, nil
}

// extendToSimpleWrite applies replaceSort to a one-table UPDATE or DELETE. One with LIMIT then takes its order from an
// index, and reads only the rows that it changes. Any other can scan the table instead of a wide range.
func extendToSimpleWrite(replaceSort analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		update, isUpdate := root.(*plan.Update)
		deletion, isDelete := root.(*plan.DeleteFrom)
		if isSimple := isUpdate && !update.IsJoin || isDelete && !deletion.HasExplicitTargets(); !isSimple || flags.SubqueryIsSet() ||
			!scope.IsEmpty() {
			return root, transform.SameTree, nil
		}
		if !containsNode(root, isLimit) {
			return markWideRanges(ctx, root, true)
		}
		return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if isLimit(node) {
				return replaceSort(ctx, a, node, scope, selector, flags)
			}
			return node, transform.SameTree, nil
		})
	}
}

// deleteRowsOnce removes the repetitions of a row from the input of DELETE ... JOIN, for each of which it would
// be counted and fire triggers.
func deleteRowsOnce(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	deletion, ok := root.(*plan.DeleteFrom)
	if !ok || !deletion.HasExplicitTargets() {
		return root, transform.SameTree, nil
	}
	var fields []sql.Expression
	for _, target := range deletion.GetDeleteTargets() {
		table, ok := target.(plan.TableIdNode)
		if !ok || table.Columns().Len() != len(table.Schema(ctx)) {
			return root, transform.SameTree, nil
		}
		fields = append(fields, expression.SchemaToGetFields(table.Schema(ctx), table.Columns())...)
	}
	source, err := qualifyProjections(ctx, deletion.Child)
	if err != nil {
		return nil, transform.SameTree, err
	}
	rewritten, err := deletion.WithChildren(ctx, plan.NewDistinct(source, fields...))
	return rewritten, transform.NewTree, err
}

// qualifyProjections gives each projected column of source its table's alias. DELETE finds a target's columns by that
// name, and the projection of an anti-join has the table's own, which another table of a self-join can share.
func qualifyProjections(ctx *sql.Context, source sql.Node) (sql.Node, error) {
	aliases := map[sql.ColumnId]string{}
	transform.Inspect(source, func(node sql.Node) bool {
		if alias, isAlias := node.(*plan.TableAlias); isAlias {
			alias.Columns().ForEach(func(id sql.ColumnId) { aliases[id] = alias.Name() })
		}
		return true
	})
	qualified, _, err := transform.Node(ctx, source, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		projection, isProjection := node.(*plan.Project)
		if !isProjection {
			return node, transform.SameTree, nil
		}
		projections := slices.Clone(projection.Projections)
		for index, projected := range projections {
			if field, isField := projected.(*expression.GetField); isField && aliases[field.Id()] != "" {
				projections[index] = field.WithTable(aliases[field.Id()])
			}
		}
		rewritten, err := projection.WithExpressions(ctx, projections...)
		return rewritten, transform.NewTree, err
	})
	return qualified, err
}

// keepLastInsertID keeps go-mysql-server from changing LAST_INSERT_ID() after the first row of an INSERT, whose later rows
// can still read it. The session sets it when the statement has succeeded.
func keepLastInsertID(
	_ *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if insert, isInsert := root.(*plan.InsertInto); isInsert && insert.FirstGeneratedAutoIncRowIdx >= 0 {
		return insert.WithAutoIncrementIdx(-1), transform.NewTree, nil
	}
	return root, transform.SameTree, nil
}

// omitGeneratedAssignments leaves the generated columns of an upsert to the editor. go-mysql-server would compute them, and
// fail for a row whose value is in a conflict.
func omitGeneratedAssignments(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	insert, isInsert := root.(*plan.InsertInto)
	if !isInsert || !insert.OnDupExprs.HasDerivedUpdates() {
		return root, transform.SameTree, nil
	}
	columns, explicit := insert.Destination.Schema(ctx), insert.OnDupExprs.ExplicitUpdateExprs()
	derived := slices.DeleteFunc(slices.Clone(insert.OnDupExprs.DerivedUpdateExprs()), func(assignment sql.Expression) bool {
		return slices.ContainsFunc(columns, func(column *sql.Column) bool {
			assigned, isColumn := assignment.Children()[0].(*expression.GetField)
			return isColumn && column.Generated != nil && strings.EqualFold(column.Name, assigned.Name())
		})
	})
	reduced := *insert
	reduced.OnDupExprs = plan.NewUpdateExprs(slices.Concat(explicit, derived), len(explicit))
	return &reduced, transform.NewTree, nil
}
