package plancache

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"

	"meshdb/internal/sql/planner"
)

// Executable is an analyzed plan, with the properties for which go-mysql-server would traverse it six times in each execution.
type Executable struct {
	root     sql.Node
	isSelect bool
	// disposable is root, or nil if no part of that has anything to release after an execution.
	disposable sql.Node
	// tracking says how an execution sets ROW_COUNT() and FOUND_ROWS().
	tracking *plan.TrackedRowIter
}

// NewExecutable takes a plan that changes no schema.
func NewExecutable(ctx *sql.Context, root sql.Node) *Executable {
	created := &Executable{root: root, isSelect: plan.NodeRepresentsSelect(ctx, root), tracking: plan.AddTrackedRowIter(ctx, root, nil).(*plan.TrackedRowIter)}
	visitPart := func(part any) {
		if _, isDisposable := part.(sql.Disposable); isDisposable {
			created.disposable = root
		}
	}
	planner.VisitPlan(ctx, root, func(node sql.Node) { visitPart(node) }, func(_ sql.Node, held sql.Expression) { visitPart(held) })
	return created
}

// StartExecution returns the columns and rows of one execution.
func (e *Executable) StartExecution(ctx *sql.Context, builder sql.NodeExecBuilder) (sql.Schema, sql.RowIter, error) {
	ctx.ClearWarnings()
	if sql.IncrementStatusVariable(ctx, "Questions", 1); e.isSelect {
		sql.IncrementStatusVariable(ctx, "Com_select", 1)
	}
	rows, err := builder.Build(ctx, e.root, nil)
	if err != nil {
		return nil, nil, err
	}
	rows, columns := rowexec.AddAccumulatorIter(ctx, rows)
	if columns == nil {
		columns = e.root.Schema(ctx)
	}
	tracked := plan.NewTrackedRowIter(e.disposable, rows, nil, nil)
	tracked.QueryType, tracked.ShouldSetFoundRows = e.tracking.QueryType, e.tracking.ShouldSetFoundRows
	return columns, tracked, nil
}

// GetTablelessQuery returns the plan if it only evaluates expressions, and so needs no iterators. Otherwise it returns nil.
func (e *Executable) GetTablelessQuery() *plan.Project {
	if project, isProject := e.root.(*plan.Project); isProject && e.disposable == nil {
		if table, isTable := project.Child.(*plan.ResolvedTable); isTable && table.Name() == plan.DualTableName { // IsDualTable creates a session
			return project
		}
	}
	return nil
}

// GetTablelessSet is GetTablelessQuery for a SET.
func (e *Executable) GetTablelessSet() (assignments *plan.Set) {
	if e.disposable == nil {
		assignments, _ = e.root.(*plan.Set)
	}
	return assignments
}
