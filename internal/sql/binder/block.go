package binder

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/typing"
)

// firstColumnID is above the IDs that the library's builder and the planner's rules give to columns.
const firstColumnID = 3 << 14

var errTooManyColumns = mysql.NewSQLError(mysql.ERTooManyFields, "", "the statement has more than %d aggregates, windows and sort keys",
	math.MaxUint16-firstColumnID)

// BuildBlocks is the analyzer rule that replaces the clauses and calls that Parse hid. It must run before any other.
func BuildBlocks(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	builder := &statementBuilder{ctx: ctx, lastID: firstColumnID}
	built := builder.buildNode(root)
	return built, transform.TreeIdentity(typing.IsIdentical(built, root)), builder.err
}

// statementBuilder keeps the first error, after which its results are meaningless.
type statementBuilder struct {
	ctx    *sql.Context
	lastID sql.ColumnId
	err    error
}

func (b *statementBuilder) recordError(err error) (isError bool) {
	b.err = cmp.Or(b.err, err)
	return err != nil
}

// buildNode builds the outer queries first, because they can own an aggregate that is written in a subquery.
func (b *statementBuilder) buildNode(node sql.Node) sql.Node {
	switch typed := node.(type) {
	case nil:
		return nil
	case *plan.Filter:
		return b.attachLockingClauses(b.mapNode(node, b.buildNode, b.buildExpression).(*plan.Filter))
	case *plan.InsertInto: // its source is not among its children
		typed = b.resolveUpsertColumns(typed)
		node = typed
		if source := b.buildNode(typed.Source); !typing.IsIdentical(source, typed.Source) {
			node = typed.WithSource(source)
		}
	case *plan.JoinNode:
		node = markLateralJoin(typed)
	case *plan.SetOp:
		node = b.buildSetOperation(typed)
	case *plan.RecursiveCte:
		node = b.resolveResultKeys(typed)
	case *plan.Project:
		if hidden, input := findClauses(node); hidden != nil {
			node = (&block{statementBuilder: b, clauses: hidden, node: input, columns: listInputColumns(b.ctx, input)}).buildPlan(typed)
		}
	}
	return b.mapNode(node, b.buildNode, b.buildExpression)
}

func (b *statementBuilder) buildExpression(root sql.Expression) sql.Expression {
	switch root := root.(type) {
	case nil, *expression.Literal, *expression.GetField:
		return root
	case *aggregateCall, *windowCall:
		b.recordError(errMisplacedAggregate)
	case *anyValue:
		return b.buildExpression(root.Expression)
	case *plan.Subquery:
		if query := b.buildNode(root.Query); !typing.IsIdentical(query, root.Query) {
			return root.WithQuery(query)
		}
	}
	return b.mapChildren(root, b.buildExpression)
}

// block builds the plan of one SELECT from the bottom up. Each step adds to node, and replaces what that computes in
// the expressions of the later steps.
type block struct {
	*statementBuilder
	*clauses
	node    sql.Node
	columns []inputColumn
	// computed holds the columns that the steps have added.
	computed sql.ColSet

	names                                     []string
	selected, groupKeys, conditions, sortKeys []sql.Expression
}

// selectedColumn refers to an expression of the select list, until the plan computes that.
type selectedColumn struct {
	placeholder
	owner *block
	index int
}

func (s *selectedColumn) Type(ctx *sql.Context) sql.Type { return s.owner.selected[s.index].Type(ctx) }

func (s *selectedColumn) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return s, nil
}

func (b *block) buildPlan(original *plan.Project) sql.Node {
	b.resolveClauses(original)
	b.addGrouping()
	if b.err != nil {
		return b.node
	}
	if len(b.conditions) > 0 {
		b.computeSelected(b.conditions)
		b.node = plan.NewHaving(b.conditions[0], b.node)
	}
	b.addWindows()
	// DISTINCT goes first if it can, so that fewer rows are sorted.
	sortsResult := b.isDistinct && !slices.ContainsFunc(b.sortKeys, func(key sql.Expression) bool {
		field, isField := b.inlineSelected(key).(*expression.GetField)
		return !isField || findEquivalent(original.Projections, field) < 0
	})
	if b.computeSelected(b.sortKeys); !sortsResult {
		b.addSort()
	}
	for i, listed := range original.Projections {
		if !areEquivalent(listed, b.selected[i]) {
			alias := expression.NewAlias(b.ctx, b.names[i], b.selected[i])
			b.selected[i] = alias
			if listedAlias, ok := listed.(*expression.Alias); ok {
				b.selected[i] = alias.WithId(listedAlias.Id())
			}
		}
	}
	if b.node = plan.NewProject(b.ctx, b.selected, b.node); b.isDistinct {
		b.node = plan.NewDistinct(b.node)
	}
	if sortsResult {
		b.addSort()
	}
	return b.node
}

func (b *block) addSort() {
	if len(b.sortKeys) == 0 {
		return
	}
	keys := b.orderBy
	if len(keys.orders) == 0 { // the order of WITH ROLLUP
		keys.orders = slices.Repeat([]sql.SortOrder{sql.Ascending}, len(b.sortKeys))
	}
	b.node = plan.NewSort(keys.toConditions(b.sortKeys), b.node)
}

// replacePending applies replace to the expressions that the plan does not compute yet.
func (b *block) replacePending(replace replacer) {
	for _, list := range [][]sql.Expression{b.selected, b.conditions, b.sortKeys} {
		for i, pending := range list {
			list[i] = b.replaceExpressions(pending, replace)
		}
	}
}

func (b *block) isInputColumn(field *expression.GetField) bool {
	return slices.ContainsFunc(b.columns, func(column inputColumn) bool {
		return column.field.Id() == field.Id() || column.isRecursive && strings.EqualFold(column.field.String(), field.String())
	})
}

// addColumn appends computed to the outputs of the next node, and returns a reference to it.
func (b *block) addColumn(outputs *[]sql.Expression, computed sql.Expression, isNullable bool) sql.Expression {
	if b.lastID++; b.lastID == math.MaxUint16 {
		b.recordError(errTooManyColumns)
	}
	if aggregate, ok := computed.(sql.Aggregation); ok {
		computed = aggregate.WithId(b.lastID)
	}
	name := fmt.Sprint("#", b.lastID-firstColumnID)
	*outputs = append(*outputs, expression.NewAlias(b.ctx, name, computed).WithId(b.lastID))
	return expression.NewGetFieldWithTable(int(b.lastID), 0, computed.Type(b.ctx), "", "", name, isNullable)
}

// completeOutputs appends the columns of node that the pending expressions need to the new outputs of the next node.
func (b *block) completeOutputs(outputs []sql.Expression) []sql.Expression {
	var listed sql.ColSet
	for _, output := range outputs {
		listed.Add(output.(sql.IdExpression).Id())
	}
	b.computed = b.computed.Union(listed)
	for _, pending := range slices.Concat(b.selected, b.conditions, b.sortKeys) {
		for _, column := range ListColumns(b.ctx, pending) {
			if id := column.Id(); !listed.Contains(id) && (b.computed.Contains(id) || b.isInputColumn(column)) {
				listed.Add(id)
				outputs = append(outputs, column)
			}
		}
	}
	return outputs
}

// computeSelected adds a projection of the select list's expressions that users refer to, so that each is evaluated once.
func (b *block) computeSelected(users []sql.Expression) {
	var outputs []sql.Expression
	for i, user := range users {
		users[i] = b.replaceExpressions(user, func(candidate sql.Expression, _ func(sql.ColumnId) bool) sql.Expression {
			reference, ok := candidate.(*selectedColumn)
			if !ok {
				return nil
			}
			selected := &b.selected[reference.index]
			if _, isField := (*selected).(*expression.GetField); !isField {
				*selected = b.addColumn(&outputs, *selected, (*selected).IsNullable(b.ctx))
			}
			return *selected
		})
	}
	if len(outputs) > 0 {
		b.node = plan.NewProject(b.ctx, b.completeOutputs(outputs), b.node)
	}
}

func (b *block) addWindows() {
	var outputs []sql.Expression
	b.conditions = nil
	b.replacePending(func(candidate sql.Expression, isOuter func(sql.ColumnId) bool) sql.Expression {
		if call, ok := candidate.(*windowCall); ok && isOuter == nil {
			return b.addColumn(&outputs, call.getFunction(), true)
		}
		return nil
	})
	if len(outputs) > 0 {
		b.node = plan.NewWindow(b.completeOutputs(outputs), b.node)
	}
}
