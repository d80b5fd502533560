package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/hooks"
	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
)

// This file corrects ON DUPLICATE KEY UPDATE. Its assignments see the existing row followed by the inserted one.

// analyzeUpsertSubqueries analyzes the subqueries in the assignments of an INSERT whose values are all literals. Such a
// statement bypasses the analyzer's own batches.
func analyzeUpsertSubqueries(
	ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
) (_ sql.Node, _ transform.TreeIdentity, err error) {
	if insert, isInsert := root.(*plan.InsertInto); !isInsert || !insert.LiteralValueSource || !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	for _, name := range []string{"resolveSubqueries", "finalizeSubqueries"} {
		if err == nil {
			root, _, err = hooks.GetRule(a, name).Apply(ctx, a, root, scope, selector, flags)
		}
	}
	return root, transform.NewTree, err
}

// correctUpsert must run after the indexes of the fields are assigned.
func correctUpsert(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	insert, isInsert := root.(*plan.InsertInto)
	if !isInsert || !insert.OnDupExprs.HasUpdates() {
		return root, transform.SameTree, nil
	}
	corrected, assignments := *insert, insert.OnDupExprs.ExplicitUpdateExprs()
	var err error
	if projection, isProjection := insert.Source.(*plan.Project); isProjection {
		if _, isValues := projection.Child.(*plan.Values); !isValues {
			if corrected.Source, assignments, err = bindSourceColumns(ctx, insert, projection); err != nil {
				return nil, transform.SameTree, err
			}
		}
	}
	if corrected.OnDupExprs, err = stampChangedRow(ctx, insert, assignments); err != nil {
		return nil, transform.SameTree, err
	}
	return &corrected, transform.NewTree, nil
}

// bindSourceColumns makes the assignments of INSERT ... SELECT read a column of the query from the query's row. The
// library reads it from the inserted row, which has the table's types, and finds each column by its table's bare name.
func bindSourceColumns(ctx *sql.Context, insert *plan.InsertInto, projection *plan.Project) (sql.Node, []sql.Expression, error) {
	columns, sources, sourceRow, readsSource := insert.Destination.Schema(ctx), projection.Child.Schema(ctx), new(sql.Row), false
	assignments := slices.Clone(insert.OnDupExprs.ExplicitUpdateExprs())
	var bindColumn transform.ExprFunc
	bindColumn = func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if subquery, isSubquery := part.(*plan.Subquery); isSubquery {
			return rewriteSubquery(ctx, subquery, func(ctx *sql.Context, query sql.Node) (sql.Node, transform.TreeIdentity, error) {
				if _, isIsolated := query.(*operator.IsolatedQuery); !isIsolated {
					return query, transform.SameTree, nil
				}
				return transform.OneNodeExpressions(ctx, query, bindColumn) // its references to the outer row
			})
		}
		field, isField := part.(*expression.GetField)
		if !isField {
			return part, transform.SameTree, nil
		} else if strings.EqualFold(field.Table(), columns[0].Source) && strings.EqualFold(field.Database(), columns[0].DatabaseSource) {
			return field.WithIndex(columns.IndexOfColName(field.Name())), transform.NewTree, nil
		}
		position := slices.IndexFunc(sources, func(source *sql.Column) bool {
			return strings.EqualFold(source.Name, field.Name()) && strings.EqualFold(source.Source, field.Table())
		})
		if position < 0 { // the query gives it an alias
			position = sources.IndexOfColName(field.Name())
		}
		if position < 0 {
			return part, transform.SameTree, nil
		}
		readsSource = true
		return &recordedColumn{field, sourceRow, len(sources) - position}, transform.NewTree, nil
	}
	for index, assignment := range assignments {
		var err error
		if assignments[index], _, err = transform.Expr(ctx, assignment, bindColumn); err != nil {
			return nil, nil, err
		}
	}
	if !readsSource {
		return projection, assignments, nil
	}
	projections := slices.Clone(projection.Projections)
	for index, projected := range projections {
		if _, isDefault := projected.(*sql.ColumnDefaultValue); !isDefault { // a default reads the inserted row
			projections[index], _, _ = transform.Expr(ctx, projected, func(_ *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				if _, isField := part.(*expression.GetField); isField || typing.IsLiteral(part) { // one such as 0x41 replaces its field
					return &rowRecorder{part, sourceRow}, transform.NewTree, nil
				}
				return part, transform.SameTree, nil
			})
		}
	}
	recording, err := projection.WithExpressions(ctx, projections...)
	return recording, assignments, err
}

// stampChangedRow returns the assignments of insert, of which ON UPDATE CURRENT_TIMESTAMP applies exactly if the stored bytes change. The library
// takes a text that its collation makes equal, or JSON 1.0 for 1, as unchanged, and the content of a lazy value as different from its reference.
func stampChangedRow(ctx *sql.Context, insert *plan.InsertInto, assignments []sql.Expression) (_ *plan.UpdateExprs, err error) {
	columns, existingRow, derived := insert.Destination.Schema(ctx), new(sql.Row), insert.OnDupExprs.DerivedUpdateExprs()
	destination, _ := plan.GetUpdatable(insert.Destination) // the execution reports a table that cannot be written
	table, isStored := backend.GetTriggerTable(destination)
	if isStored && slices.ContainsFunc(assignments, func(assignment sql.Expression) bool {
		columnType := assignment.Children()[0].Type(ctx)
		return typing.IsCollated(columnType) || types.IsJSON(columnType) || types.IsTextBlob(columnType)
	}) {
		explicitCount := len(assignments)
		assignments = slices.Clone(assignments)
		derived = slices.DeleteFunc(slices.Clone(derived), func(assignment sql.Expression) bool {
			field, isField := assignment.Children()[0].(*expression.GetField)
			isStamp := isField && columns[field.Index()].OnUpdate != nil
			if isStamp {
				assignments = append(assignments, expression.NewSetField(field, &changeStamp{assignment.Children()[1], table, existingRow, field.Index()}))
			}
			return isStamp
		})
		if first := assignments[0]; len(assignments) > explicitCount {
			assignments[0], err = first.WithChildren(ctx, first.Children()[0], &rowRecorder{first.Children()[1], existingRow})
		}
	}
	return plan.NewUpdateExprs(slices.Concat(assignments, derived), len(assignments)), err
}

// rowRecorder keeps the last row on which its expression was evaluated.
type rowRecorder struct {
	sql.Expression
	row *sql.Row
}

func (r *rowRecorder) Children() []sql.Expression { return []sql.Expression{r.Expression} }

func (r *rowRecorder) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &rowRecorder{children[0], r.row}, nil
}

func (r *rowRecorder) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	*r.row = row
	return r.Expression.Eval(ctx, row)
}

// recordedColumn reads the column that its field names from the row of a rowRecorder.
type recordedColumn struct {
	sql.Expression
	row           *sql.Row
	offsetFromEnd int
}

func (c *recordedColumn) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *recordedColumn) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &recordedColumn{children[0], c.row, c.offsetFromEnd}, nil
}

func (c *recordedColumn) Eval(*sql.Context, sql.Row) (any, error) {
	return (*c.row)[len(*c.row)-c.offsetFromEnd], nil
}

// changeStamp is its expression if the row would be stored as other bytes than existingRow, and else the column at position.
type changeStamp struct {
	sql.Expression
	table       backend.TriggerTable
	existingRow *sql.Row
	position    int
}

func (s *changeStamp) Children() []sql.Expression { return []sql.Expression{s.Expression} }

func (s *changeStamp) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &changeStamp{children[0], s.table, s.existingRow, s.position}, nil
}

func (s *changeStamp) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	// The write reports a value that cannot be stored.
	if isChanged, err := s.table.IsChanged((*s.existingRow)[:len(s.table.GetColumns())], row); isChanged || err != nil {
		return s.Expression.Eval(ctx, row)
	}
	return row[s.position], nil
}
