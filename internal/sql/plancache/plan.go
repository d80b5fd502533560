package plancache

import (
	"slices"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/planner"
	"meshdb/internal/sql/syntax"
)

// reusablePlan is an analyzed statement.
type reusablePlan struct {
	root         sql.Node
	executable   *Executable
	parameters   []*backend.Parameter // nil for a fixed argument
	dependencies *backend.Dependencies
	// hashLookups keep their rows until their statement ends normally, which an error can prevent.
	hashLookups []*plan.HashLookup
}

// makePlan returns false if statement has no reusable plan, or only one that can be slower than the plan for its
// literals.
func makePlan(ctx *sql.Context, executor *sqle.Engine, statement Statement) (_ *reusablePlan, ok bool) {
	literals := make(map[string]sqlparser.Expr, len(statement.arguments))
	for index, bound := range statement.arguments {
		literals[GetArgumentName(index)] = bound.toLiteral()
	}
	literals = typing.ProtectBindings(literals)
	ctx.ClearWarnings()
	made := &reusablePlan{}
	made.dependencies = backend.RecordDependencies(ctx, func() { ok = made.analyzeStatement(ctx, executor, statement, literals) })
	if !ok || made.dependencies.UsesRows || ctx.WarningCount() > 0 { // a warning of the planner would not recur
		return nil, false
	}
	specific, err := executor.BoundQueryPlan(ctx, statement.Template.text, statement.Template.Tree, literals)
	return made, err == nil && slices.EqualFunc(listSteps(ctx, made.root), listSteps(ctx, specific), step.isAsFast)
}

func (p *reusablePlan) analyzeStatement(ctx *sql.Context, executor *sqle.Engine, statement Statement, literals map[string]sqlparser.Expr) (ok bool) {
	tree, err := syntax.ExpandJoinedStars(ctx, executor.Analyzer.Catalog, statement.Template.Tree)
	if err != nil {
		return false
	}
	binder := planbuilder.New(ctx, executor.Analyzer.Catalog, nil)
	binder.SetBindings(literals)
	p.parameters = make([]*backend.Parameter, len(statement.arguments))
	for index, bound := range statement.arguments {
		if name := GetArgumentName(index); statement.getRole(index) != roleFixed {
			p.parameters[index] = backend.NewParameter(name, getAssignedType(ctx, bound))
			binder.BindCtx().Bindings[name] = p.parameters[index]
		}
	}
	bound, flags, err := binder.BindOnly(tree, statement.Template.text, nil)
	if err == nil {
		bound, err = planner.CompleteBinding(ctx, bound)
	}
	// The analyzer folds calls such as NOW() into literals, so they must be found before it runs.
	if err != nil || len(binder.BindCtx().UnusedBindings()) > 0 || !p.assignColumnTypes(ctx, bound, statement) ||
		!planner.IsReusable(ctx, bound, planner.StageBound) {
		return false
	}
	p.root, err = executor.Analyzer.Analyze(ctx, bound, nil, flags)
	if err != nil || !planner.IsReusable(ctx, p.root, planner.StageAnalyzed) {
		return false
	}
	p.executable = NewExecutable(ctx, p.root)
	planner.VisitPlan(ctx, p.root, func(node sql.Node) {
		if lookup, ok := node.(*plan.HashLookup); ok {
			p.hashLookups = append(p.hashLookups, lookup)
		}
	}, func(sql.Node, sql.Expression) {})
	return true
}

// assignColumnTypes gives each compared parameter its column's type. It returns false if one is not comparable
// and, if no kind of argument would be, fixes that argument in the template for the next attempt.
func (p *reusablePlan) assignColumnTypes(ctx *sql.Context, bound sql.Node, statement Statement) (ok bool) {
	columnTypes := map[*backend.Parameter][]sql.Type{}
	planner.VisitPlan(ctx, bound, func(sql.Node) {}, func(_ sql.Node, parent sql.Expression) {
		var operands []sql.Expression
		switch parent := parent.(type) {
		case *expression.InTuple:
			operands = append([]sql.Expression{parent.Left()}, parent.Right().Children()...)
		case expression.Comparer, *expression.Between:
			operands = parent.Children()
		}
		for _, operand := range operands {
			parameter, isParameter := operand.(*backend.Parameter)
			if column, isColumn := operands[0].(*expression.GetField); isParameter && isColumn && column.Table() != "" {
				columnTypes[parameter] = append(columnTypes[parameter], column.Type(ctx))
			}
		}
	})
	ok = true
	for index, parameter := range p.parameters {
		if statement.getRole(index) != roleCompared {
			continue
		}
		if found := columnTypes[parameter]; len(found) == 1 && isComparable(found[0], sqlparser.StrVal) {
			parameter.ValueType, ok = backend.GetParameterType(found[0]), ok && isComparable(found[0], statement.arguments[index].kind)
		} else {
			statement.Template.roles[index], ok = roleFixed, false
		}
	}
	return ok
}

// setArguments returns false if a parameter's type does not hold its argument exactly.
func (p *reusablePlan) setArguments(ctx *sql.Context, statement Statement) (ok bool) {
	for index, parameter := range p.parameters {
		switch statement.getRole(index) {
		case roleFixed:
			continue
		case roleCompared:
			parameter.Value = convertCompared(ctx, statement.arguments[index], parameter.ValueType)
		case roleAssigned:
			parameter.Value = convertAssigned(ctx, statement.arguments[index], parameter.ValueType)
		}
		if parameter.Value == nil {
			return false
		}
	}
	return true
}

// step is a part of a plan that decides its speed: a join, or how a table is read.
type step struct {
	name       string
	boundCount int
}

func (s step) isAsFast(other step) bool {
	return s.name == other.name && s.boundCount >= other.boundCount
}

func listSteps(ctx *sql.Context, root sql.Node) (steps []step) {
	planner.VisitPlan(ctx, root, func(node sql.Node) {
		switch node := node.(type) {
		case *plan.JoinNode:
			steps = append(steps, step{name: node.Op.String()})
		case *plan.TopN: // reads every row, where an index in that order would stop at the limit
			steps = append(steps, step{name: "TopN"})
		case *plan.ResolvedTable:
			steps = append(steps, step{name: node.Name()})
		case *plan.IndexedTableAccess:
			steps = append(steps, step{node.Name() + "." + node.Index().ID(), countBounds(ctx, node)})
		}
	}, func(sql.Node, sql.Expression) {})
	return steps
}

// countBounds returns the number of keys that bound the first range of a lookup.
func countBounds(ctx *sql.Context, access *plan.IndexedTableAccess) (count int) {
	if !access.IsStatic() {
		return 2 * len(access.Expressions())
	}
	if ranges := backend.GetStaticRanges(ctx, access); len(ranges) > 0 {
		for _, columnRange := range ranges[0] {
			for _, cut := range []sql.MySQLRangeCut{columnRange.LowerBound, columnRange.UpperBound} {
				if sql.MySQLRangeCutIsBinding(cut) {
					count++
				}
			}
		}
	}
	return count
}
