package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/operator"
)

// Stage says whether the analyzer has run on a plan.
type Stage int

// The stages of a plan.
const (
	StageBound Stage = iota
	StageAnalyzed
	// stageTriggered is StageAnalyzed for a plan whose owner checks its UserVariables.
	stageTriggered
)

// VisitPlan visits every node of root, those of subqueries and of an INSERT's source included, and each expression
// with the node that holds it.
func VisitPlan(ctx *sql.Context, root sql.Node, visitNode func(sql.Node), visitExpression func(holder sql.Node, _ sql.Expression)) {
	transform.InspectWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) bool {
		visitNode(node)
		if insert, ok := node.(*plan.InsertInto); ok {
			VisitPlan(ctx, insert.Source, visitNode, visitExpression)
		}
		if holder, ok := node.(sql.Expressioner); ok {
			for _, held := range holder.Expressions() {
				sql.Inspect(ctx, held, func(ctx *sql.Context, visited sql.Expression) bool {
					if subquery, ok := visited.(*plan.Subquery); ok {
						VisitPlan(ctx, subquery.Query, visitNode, visitExpression)
					}
					if visited != nil {
						visitExpression(node, visited)
					}
					return true
				})
			}
		}
		return true
	})
}

// IsReusable reports whether root can run again in another transaction, once each plan.HashLookup is disposed. Any
// type that is not listed here prevents that. List one only if it keeps no state and the analyzer cannot fold it into
// a value of the session or the clock. plan.CachedResults and an uncorrelated subquery keep their rows in the plan.
func IsReusable(ctx *sql.Context, root sql.Node, stage Stage) bool {
	isReusable := true
	VisitPlan(ctx, root, func(node sql.Node) {
		isReusable = isReusable && isStatelessNode(node)
	}, func(holder sql.Node, held sql.Expression) {
		switch held := held.(type) {
		case *plan.Subquery: // the analyzer can turn it into a join
			isReusable = isReusable && (stage == StageBound || !isConstantSubquery(held))
		case *function.Now, *function.UUIDFunc:
			isReusable = isReusable && isNeverFolded(holder, stage)
		case *expression.UserVar:
			isReusable = isReusable && stage == stageTriggered
		case *expression.Like: // it compiles its pattern once
			isReusable = isReusable && typing.IsLiteral(held.RightChild) && (held.Escape == nil || typing.IsLiteral(held.Escape))
		default:
			isReusable = isReusable && (isStatelessOperator(held) || isStatelessFunction(held))
		}
	})
	return isReusable
}

// AnalyzeRepeatable returns a plan of bound that can run again for other values of its typing.Variable expressions, while
// its UserVariables are current, or else nil. A join cannot: its order depends on them, and a plan.HashLookup keeps rows. Nor
// can a plan into which the analyzer has folded a variable, or a call such as LAST_INSERT_ID().
func AnalyzeRepeatable(ctx *sql.Context, a *analyzer.Analyzer, bound sql.Node, flags *sql.QueryFlags) (sql.Node, error) {
	var variables []*typing.Variable
	hasStatefulCall := false
	VisitPlan(ctx, bound, func(sql.Node) {}, func(_ sql.Node, held sql.Expression) {
		switch held := held.(type) {
		case *typing.Variable:
			held.WasRead, variables = false, append(variables, held)
		case *function.Now, *function.UUIDFunc: // one is constant in the triggering statement, and the other is never folded
		case sql.FunctionExpression:
			hasStatefulCall = hasStatefulCall || !isStatelessOperator(held) && !isStatelessFunction(held)
		}
	})
	if hasStatefulCall {
		return nil, nil
	}
	root, err := a.Analyze(ctx, bound, nil, flags)
	if err != nil || slices.ContainsFunc(variables, func(variable *typing.Variable) bool { return variable.WasRead }) ||
		hasNestedJoin(ctx, root) || !IsReusable(ctx, root, stageTriggered) {
		return nil, err
	}
	return root, nil
}

// isNeverFolded reports whether the analyzer leaves the constant expressions of holder to each execution.
func isNeverFolded(holder sql.Node, stage Stage) bool {
	switch holder.(type) {
	case *plan.Values, *plan.UpdateSource, *plan.InsertInto, *plan.InsertDestination:
		return true
	case *plan.Project: // of an INSERT's defaults, unless the binder made it
		return stage != StageBound
	default:
		return false
	}
}

func isStatelessNode(node sql.Node) bool {
	switch node := node.(type) {
	case *plan.ResolvedTable:
		return backend.IsStoredTable(node.Table) || plan.IsDualTable(node.Table)
	case *plan.IndexedTableAccess:
		return backend.IsStoredTable(node.Table)
	case *plan.GroupBy: // a snapshot can know the COUNT(*) of a whole table
		_, isTable := node.Child.(*plan.ResolvedTable)
		_, isAlias := node.Child.(*plan.TableAlias)
		return !isTable && !isAlias || len(node.GroupByExprs) > 0
	case *plan.TableAlias, *plan.SubqueryAlias, *plan.Filter, *plan.Project, *plan.JoinNode, *plan.HashLookup, *plan.Having, *plan.Distinct, *plan.OrderedDistinct,
		*operator.IsolatedQuery, *plan.Sort, *plan.TopN, *plan.Limit, *plan.Offset,
		*plan.InsertInto, *plan.InsertDestination, *plan.Values, *plan.Update, *plan.UpdateSource, *plan.DeleteFrom, *plan.Set:
		return true
	default:
		return false
	}
}

func isStatelessOperator(candidate sql.Expression) bool {
	switch candidate.(type) {
	case *backend.Parameter, *expression.BindVar, *expression.Literal, *expression.GetField, *expression.Alias, *expression.Star, expression.Tuple,
		*expression.And, *expression.Or, *expression.Not, *expression.IsNull, *expression.IsTrue, *expression.Case,
		*expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual,
		*expression.Between, *expression.InTuple, *expression.HashInTuple, *plan.InSubquery, *plan.ExistsSubquery,
		*expression.Arithmetic, *expression.UnaryMinus, *expression.Div, *expression.IntDiv, *expression.Mod, *expression.Convert,
		*expression.SetField, ignoringAssignment, *expression.AutoIncrement, *expression.Wrapper, *sql.ColumnDefaultValue,
		*operator.OuterValue, *operator.HashKey, *operator.SortedKey, *widenedSubqueryTest, *rangeCheck, *nearestValue, *storedValue:
		return true
	default:
		return typing.IsStateless(candidate)
	}
}

func isStatelessFunction(candidate sql.Expression) bool {
	switch candidate.(type) {
	case *aggregation.Count, *aggregation.CountDistinct, *aggregation.Min, *aggregation.Max,
		*function.Coalesce, *function.IfNull, *function.If, *function.Concat, *function.Lower, *function.Upper, *function.Length,
		*function.RightTrim, *function.Substring, *function.AbsVal, *function.Round, *function.Year, *function.Month, *function.Day, *function.Date:
		return true
	default:
		// The operator package wraps these two.
		call, isAggregate := candidate.(interface {
			sql.Aggregation
			sql.FunctionExpression
		})
		return isAggregate && (call.FunctionName() == "Sum" || call.FunctionName() == "Avg")
	}
}

// CompleteBinding brings the result of go-mysql-server's plan builder to StageBound.
func CompleteBinding(ctx *sql.Context, root sql.Node) (sql.Node, error) {
	bound, _, err := binder.BuildBlocks(ctx, nil, root, nil, nil, nil)
	return bound, err
}
