package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/operator"
)

// materializeRandomTables gives each uncorrelated derived table with RAND() or UUID() one result for the whole statement.
// A subquery or join would otherwise compute it again for each outer row.
func materializeRandomTables(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, scope *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if scope != nil || !flags.SubqueryIsSet() || !canRepeatInput(ctx, root) { // the analysis of the whole statement follows that of a subquery
		return root, transform.SameTree, nil
	}
	return randomTables{}.materializeTables(ctx, root)
}

// canRepeatInput is false if root reads each of its tables once, so that their rows need not be kept.
func canRepeatInput(ctx *sql.Context, root sql.Node) (canRepeat bool) {
	VisitPlan(ctx, root, func(node sql.Node) {
		_, isRecursion := node.(*plan.RecursiveCte)
		_, isSetOperation := node.(*plan.SetOp)
		canRepeat = canRepeat || isRecursion || isSetOperation || isJoin(node)
	}, func(_ sql.Node, held sql.Expression) {
		_, isSubquery := held.(*plan.Subquery)
		canRepeat = canRepeat || isSubquery
	})
	return canRepeat
}

// randomTables holds the result of each derived table by the result of identifyDefinition.
type randomTables map[sql.ColumnId]*operator.MaterializedResult

func (r randomTables) materializeTables(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if derived, isDerived := node.(*plan.SubqueryAlias); isDerived && isRandomTable(ctx, derived) {
			id := identifyDefinition(ctx, derived)
			if r[id] == nil {
				r[id] = new(operator.MaterializedResult)
			}
			query := &operator.MaterializedQuery{UnaryNode: plan.UnaryNode{Child: derived.Child}, Result: r[id]}
			return replaceFirstChild(ctx, derived, query), transform.NewTree, nil
		}
		sourceIdentity := transform.SameTree
		if insert, isInsert := node.(*plan.InsertInto); isInsert { // its source is not among its children
			source, identity, err := r.materializeTables(ctx, insert.Source)
			if err != nil {
				return nil, identity, err
			}
			node, sourceIdentity = insert.WithSource(source), identity
		}
		node, identity, err := transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, held sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if subquery, isSubquery := held.(*plan.Subquery); isSubquery {
				return rewriteSubquery(ctx, subquery, r.materializeTables)
			}
			return held, transform.SameTree, nil
		})
		return node, identity && sourceIdentity, err
	})
}

// isRandomTable is false if the rows of derived depend on an outer row, or on an iteration of an enclosing recursive query.
func isRandomTable(ctx *sql.Context, derived *plan.SubqueryAlias) bool {
	if _, isMaterialized := derived.Child.(*operator.MaterializedQuery); isMaterialized || !derived.Correlated.Empty() || derived.IsLateral ||
		!hasRandomValue(ctx, derived.Child) {
		return false
	}
	return !operator.ReadsWorkingTable(derived.Child)
}

// identifyDefinition returns the least ID of a column that the query of derived defines or takes from a table. The uses of a common
// table expression share those, but have their own result columns.
func identifyDefinition(ctx *sql.Context, derived *plan.SubqueryAlias) sql.ColumnId {
	columns := derived.Columns().Copy()
	transform.InspectWithOpaque(ctx, derived.Child, func(_ *sql.Context, node sql.Node) bool {
		if table, isTable := node.(plan.TableIdNode); isTable {
			columns.UnionWith(table.Columns())
		} else if projector, isProjector := node.(sql.Projector); isProjector {
			for _, selected := range projector.ProjectedExprs() {
				if alias, isAlias := selected.(*expression.Alias); isAlias && alias.Id() != 0 {
					columns.Add(alias.Id())
				}
			}
		}
		return !isDerivedTable(node)
	})
	id, _ := columns.Next(1)
	return id
}
