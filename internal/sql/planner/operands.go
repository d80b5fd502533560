package planner

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/operator"
)

// alignOperands gives the operands of each comparison one type, before any index is chosen. Filters, index
// ranges and joins each convert mixed operands in their own way, and most of those round or overflow.
func alignOperands(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if plan.IsDDLNode(root) { // its expressions are stored as text
		return root, transform.SameTree, checkDeclaredCollations(ctx, root)
	}
	return aligner{
		types: map[sql.ColumnId]sql.Type{}, tables: map[sql.ColumnId]sql.TableId{}, isLiteral: map[sql.ColumnId]bool{}, floatScales: map[sql.ColumnId]int{},
		selectsStoredColumn: map[sql.ColumnId]bool{}, listViewCollations: sync.OnceValue(func() []sql.CollationID { return listViewCollations(ctx, root) }),
	}.alignNodes(ctx, root)
}

// aligner holds the types of the computed columns that it has aligned.
type aligner struct {
	types map[sql.ColumnId]sql.Type
	// tables has the ID of the table of each column of a derived table.
	tables map[sql.ColumnId]sql.TableId
	// isLiteral has the columns of derived tables that are text literals.
	isLiteral          map[sql.ColumnId]bool
	floatScales        map[sql.ColumnId]int
	allowsCollationMix bool
	isInView           bool
	// selectsStoredColumn has the columns of derived tables that are a table's column.
	selectsStoredColumn map[sql.ColumnId]bool
	listViewCollations  func() []sql.CollationID
}

// firstDerivedID is above the IDs that the plan builder gives to tables. It can give one to two uses of a common table
// expression.
const firstDerivedID = 1 << 12

func (a aligner) alignNodes(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	root, err := a.alignUnionViews(ctx, root)
	if err != nil {
		return nil, transform.SameTree, err
	}
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if err := normalizeLimitValues(node); err != nil {
			return nil, transform.SameTree, err
		}
		node, err := collateDefaults(ctx, node)
		if err != nil {
			return nil, transform.SameTree, err
		}
		if table, isTable := node.(plan.TableIdNode); isTable {
			a.recordFloatScales(ctx, table)
		}
		switch node := node.(type) {
		case *plan.SetOp:
			aligned, identity, err := a.alignSetColumns(ctx, node, root)
			if err != nil {
				return nil, identity, err
			}
			aligned, keyIdentity, err := a.alignRoots(ctx, aligned, typing.AlignSortKey)
			return aligned, identity && keyIdentity, err
		case *plan.Project, *plan.GroupBy, *plan.Window:
			return a.alignProjections(ctx, node)
		case *plan.InsertInto: // its source is not among its children
			source, identity, err := a.alignNodes(ctx, node.Source)
			if err != nil {
				return nil, identity, err
			} else if identity == transform.NewTree {
				node = node.WithSource(source)
			}
			aligned, updateIdentity, err := a.alignAssignments(ctx, node)
			return aligned, identity && updateIdentity, err
		case *plan.Sort:
			return a.alignRoots(ctx, node, typing.AlignSortKey)
		case *plan.SubqueryAlias:
			return a.alignDerivedTable(ctx, node), transform.NewTree, nil
		case *plan.RecursiveCte:
			return a.alignRecursion(ctx, node)
		case *plan.JSONTable:
			return a.alignJSONTable(ctx, node), transform.NewTree, nil
		case *plan.ValueDerivedTable:
			return a.alignValuesTable(ctx, node)
		case *plan.Filter, *plan.Having, *plan.JoinNode:
			return a.alignRoots(ctx, node, alignFilter)
		case *plan.UpdateSource, *plan.Values, *plan.Set, *plan.Call:
			return a.alignAssignments(ctx, node)
		default:
			return node, transform.SameTree, nil
		}
	})
}

// alignDerivedTable records the types of the columns of derived. It also renews the references by which the analyzer moves
// conditions into its query, or removes them where it could resolve one to the wrong column.
func (a aligner) alignDerivedTable(ctx *sql.Context, derived *plan.SubqueryAlias) sql.Node {
	firstID, _ := derived.Columns().Next(1)
	columns, outputs, mapping := derived.Child.Schema(ctx), listOutputs(ctx, derived.Child), map[sql.ColumnId]sql.Expression{}
	for i, column := range columns {
		id := firstID + sql.ColumnId(i)
		a.tables[id] = firstDerivedID + sql.TableId(firstID)
		if types.IsTextOnly(column.Type) && typing.SelectsLiteral(ctx, derived.Child, i) {
			a.isLiteral[id] = true
		}
		if len(outputs) == len(columns) {
			field, isField := operator.RemoveAlias(outputs[i]).(*expression.GetField)
			a.selectsStoredColumn[id] = isField && a.isStoredColumn(field)
		}
		if a.types[id] = column.Type; len(outputs) != len(columns) || columns.IndexOfColName(column.Name) != i || strings.Contains(column.Name, ".") {
			continue
		} else if alias, isAlias := outputs[i].(*expression.Alias); isAlias && alias.Id() != 0 {
			mapping[id] = expression.NewGetField(int(alias.Id()), column.Type, column.Name, true)
		} else if field, isField := outputs[i].(*expression.GetField); isField {
			mapping[id] = field
		}
	}
	if len(mapping) < len(columns) || !canInlineAliases(ctx, derived.Child) || hasSortedAlias(derived.Child) || hasRandomValue(ctx, derived.Child) {
		mapping = nil
	}
	return derived.WithScopeMapping(mapping).WithId(a.tables[firstID])
}

// alignValuesTable converts each column of table to a type that holds all of its values, and records that type.
// go-mysql-server prefers the type of the first row.
func (a aligner) alignValuesTable(ctx *sql.Context, table *plan.ValueDerivedTable) (sql.Node, transform.TreeIdentity, error) {
	aligned, _, err := transform.OneNodeExpressions(ctx, table, a.alignExpression)
	if err != nil {
		return nil, transform.SameTree, err
	}
	cells, columnCount := slices.Clone(aligned.(sql.Expressioner).Expressions()), len(table.ExpressionTuples[0])
	firstID, _ := table.Columns().Next(1)
	for position := range columnCount {
		var column []sql.Expression
		for index := position; index < len(cells); index += columnCount {
			column = append(column, cells[index])
		}
		merged := typing.MergeTypes(ctx, column...)
		for index := position; index < len(cells); index += columnCount {
			cells[index] = typing.Coerce(ctx, cells[index], merged)
		}
		a.types[firstID+sql.ColumnId(position)] = merged
	}
	aligned, err = table.WithExpressions(ctx, cells...)
	return aligned, transform.NewTree, err
}

// listOutputs returns the expressions of the columns of query, or nil if a condition on them cannot reach its tables.
func listOutputs(ctx *sql.Context, query sql.Node) []sql.Expression {
	switch query := query.(type) {
	case *plan.Project:
		return query.Projections
	case *plan.Filter, *plan.Sort, *plan.Distinct:
		return listOutputs(ctx, query.Children()[0])
	case *plan.SubqueryAlias:
		if query.ScopeMapping != nil {
			return binder.ListTableColumns(ctx, query)
		}
	}
	return nil
}

// alignProjections also gives computed text the collation of its columns, and records the new types for the
// nodes above projector.
func (a aligner) alignProjections(ctx *sql.Context, projector sql.Node) (sql.Node, transform.TreeIdentity, error) {
	projections, identity := slices.Clone(projector.(sql.Expressioner).Expressions()), transform.SameTree
	for i, original := range projections {
		aligned, ownIdentity, err := transform.Expr(ctx, operator.RemoveAlias(original), a.alignExpression)
		if err != nil {
			return nil, identity, err
		}
		collated := typing.GetCollatedType(ctx, aligned)
		if _, isProject := projector.(*plan.Project); isProject && types.IsTextOnly(collated) && !collated.Equals(aligned.Type(ctx)) {
			aligned, ownIdentity = &typing.Conversion{Expression: aligned, Target: collated}, transform.NewTree
		}
		if alias, isAlias := original.(*expression.Alias); isAlias {
			copied := *alias // WithChildren would drop the ID
			copied.Child, aligned, a.types[alias.Id()] = aligned, &copied, collated
			if alias.Id() != 0 && types.IsFloat(collated) {
				a.floatScales[alias.Id()] = typing.GetFloatScale(ctx, aligned, a.getFloatScales(ctx))
			}
		}
		projections[i], identity = aligned, identity && ownIdentity
	}
	if delete(a.types, 0); identity == transform.SameTree {
		return projector, identity, nil
	}
	aligned, err := projector.(sql.Expressioner).WithExpressions(ctx, projections...)
	return aligned, identity, err
}

// alignRoots aligns each expression of node, and then applies alignRoot, which can return nil for no change.
func (a aligner) alignRoots(
	ctx *sql.Context, node sql.Node, alignRoot func(*sql.Context, sql.Expression) sql.Expression,
) (sql.Node, transform.TreeIdentity, error) {
	aligned, identity, err := transform.OneNodeExpressions(ctx, node, a.alignExpression)
	if err != nil {
		return nil, identity, err
	}
	roots := slices.Clone(aligned.(sql.Expressioner).Expressions())
	for i, root := range roots {
		if aligned := alignRoot(ctx, root); aligned != nil && !typing.IsIdentical(aligned, root) {
			roots[i], identity = aligned, transform.NewTree
		}
	}
	if identity == transform.NewTree {
		aligned, err = node.(sql.Expressioner).WithExpressions(ctx, roots...)
	}
	return aligned, identity, err
}

func (a aligner) alignExpression(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if deferred, isDeferred := original.(*deferredRange); isDeferred {
		aligned, _, err := a.alignExpression(ctx, deferred.Expression)
		return aligned, transform.NewTree, err
	} else if call, isDeferredCall := original.(*deferredRandomCall); isDeferredCall {
		aligned, _, err := a.alignExpression(ctx, call.Expression)
		return aligned, transform.NewTree, err
	} else if marked := a.markLiteralColumns(ctx, original); marked != nil {
		aligned, _, err := a.alignExpression(ctx, marked)
		return unmarkComparedColumns(ctx, aligned), transform.NewTree, err
	} else if err := a.checkCollations(ctx, original); err != nil && !a.allowsCollationMix && !backend.AllowsCollationMix(ctx) {
		return nil, transform.SameTree, err
	}
	var aligned sql.Expression
	switch original := original.(type) {
	case *expression.GetField:
		fieldType, table := a.types[original.Id()], cmp.Or(a.tables[original.Id()], original.TableId())
		if fieldType != nil && (!fieldType.Equals(original.Type(ctx)) || table != original.TableId()) {
			aligned = expression.NewGetFieldWithTable(original.Index(), int(table), fieldType, original.Database(), original.Table(), original.Name(),
				original.IsNullable(ctx)).WithId(original.Id())
		}
	case *plan.Subquery:
		if !original.Volatile() && hasRandomValue(ctx, original.Query) { // or its first result would be kept
			aligned, _, err := rewriteSubquery(ctx, original.WithVolatile(), a.alignNodes)
			return aligned, transform.NewTree, err
		}
		return rewriteSubquery(ctx, original, a.alignNodes)
	case *plan.ExistsSubquery:
		aligned = cacheExistenceTest(ctx, original)
	case *plan.InSubquery:
		if cached := cacheRandomSample(ctx, original); cached != nil {
			original, aligned = cached, cached
		}
		aligned = cmp.Or(alignSubqueryTest(ctx, original, a.findSubqueryScales(ctx, original)), aligned)
	default:
		if scaled := typing.ApplyFloatScales(ctx, original, typing.FloatColumns{GetScale: a.getFloatScales(ctx), IsStored: a.isStoredColumn}); scaled != nil {
			aligned, _, err := typing.Align(ctx, scaled)
			return aligned, transform.NewTree, err
		}
		return typing.Align(ctx, original)
	}
	if aligned == nil {
		return original, transform.SameTree, nil
	}
	return aligned, transform.NewTree, nil
}

// hasRandomValue reports whether query, outside its derived tables, has RAND() or UUID().
func hasRandomValue(ctx *sql.Context, query sql.Node) (found bool) {
	isRandom := func(_ *sql.Context, inspected sql.Expression) bool {
		subquery, isSubquery := inspected.(*plan.Subquery)
		return isRandomCall(ctx, inspected) || isSubquery && hasRandomValue(ctx, subquery.Query)
	}
	transform.InspectWithOpaque(ctx, query, func(ctx *sql.Context, node sql.Node) bool {
		if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
			found = found || transform.InspectExpr(ctx, expression.Tuple(holder.Expressions()), isRandom)
		}
		_, isDerived := node.(*plan.SubqueryAlias)
		return !isDerived
	})
	return found
}

// canInlineAliases reports whether the analyzer can replace the aliases of query by their expressions in a condition. It
// would evaluate RAND() twice, and leaves a constant's alias in a condition that it moves into a derived table.
func canInlineAliases(ctx *sql.Context, query sql.Node) (canInline bool) {
	canInline = true
	transform.InspectExpressions(ctx, query, func(_ *sql.Context, inspected sql.Expression) bool {
		_, isAlias := inspected.(*expression.Alias)
		canInline = canInline && !typing.IsRandomCall(inspected) && (!isAlias || readsInput(inspected) || !containsNode(query, sql.IsOpaque))
		return canInline
	})
	return canInline
}

// hasSortedAlias reports whether query selects, under another alias, a value that is computed for its ORDER BY. The analyzer
// would replace only the outer alias, and move the condition below the inner one.
func hasSortedAlias(query sql.Node) bool {
	selection, isProject := query.(*plan.Project)
	if !isProject {
		return len(query.Children()) == 1 && hasSortedAlias(query.Children()[0])
	}
	sort, isSort := selection.Child.(*plan.Sort)
	return isSort && slices.ContainsFunc(selection.Projections, func(selected sql.Expression) bool {
		field, isField := operator.RemoveAlias(selected).(*expression.GetField)
		computed, isComputed := sort.Child.(*plan.Project)
		return isField && isComputed && slices.ContainsFunc(computed.Projections, func(inner sql.Expression) bool {
			alias, isAlias := inner.(*expression.Alias)
			return isAlias && alias.Id() == field.Id() && selected != sql.Expression(field)
		})
	})
}
