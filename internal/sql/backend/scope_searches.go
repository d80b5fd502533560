package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
)

// This file tells each table reference of a statement, before any optimization, which search it serves; scope_reads.go checks the searches.

// search is a part of a statement whose result can be wrong, and not just smaller, if a table lacks rows. Every operator is one unless
// searchFinder.visitNode lists it as monotonic. The statement itself is a search without a parent.
type search struct {
	parent     *search
	references []*tableReference
	// equalities holds for all rows of the search.
	equalities []equality
	// groupKeys is not empty if the search computes each result from the rows with one value of these columns.
	groupKeys []searchedColumn
	// needsOneRow is true for an uncorrelated scalar subquery of one table, which any matching row answers.
	needsOneRow bool
}

func (s *search) contains(nested *search) bool {
	return nested != nil && (nested == s || s.contains(nested.parent))
}

// tableReference is one use of a stored table.
type tableReference struct {
	table  *table
	search *search
	// statementReferences has all of the statement.
	statementReferences *[]*tableReference
	// checks is valid for the rules of held; see planChecks.
	checks []searchCheck
	held   *heldScope
}

// searchedColumn has no reference for a value that is no stored column.
type searchedColumn struct {
	reference *tableReference
	position  int
}

// equality says that column equals other, or one of constants.
type equality struct {
	column, other searchedColumn
	constants     []sql.Expression
}

type searchFinder struct {
	ctx        *sql.Context
	columns    map[sql.ColumnId]searchedColumn
	references []*tableReference
	subqueries map[*plan.Subquery]*search
}

// MarkSearches is the analyzer rule that finds the searches of a write, or of a routine's statement, on a scoped node.
func MarkSearches(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if session, isOwn := ctx.Session.(Session); isOwn {
		if t := session.GetBackendTransaction(); t.provider.isScoped && (t.Statement.IsWrite || t.ProcedureDepth > 0 || t.scopeReads.isCall) {
			finder := &searchFinder{ctx: ctx, columns: map[sql.ColumnId]searchedColumn{}, subqueries: map[*plan.Subquery]*search{}}
			finder.visitNode(root, &search{}, false)
		}
	}
	return root, transform.SameTree, nil
}

// visitNode adds node to enclosing. isTarget is true if an UPDATE or DELETE writes the rows of node, so that a LIMIT only selects among them.
func (f *searchFinder) visitNode(node sql.Node, enclosing *search, isTarget bool) {
	inner := enclosing
	switch node := node.(type) {
	case *plan.ResolvedTable:
		f.addReference(node, enclosing)
		return
	case *plan.InsertInto:
		f.visitInsert(node, enclosing)
		return
	case *plan.JoinNode:
		f.visitJoin(node, enclosing)
		return
	case *plan.SetOp:
		f.visitSetOperation(node, enclosing)
		return
	case *plan.Filter:
		f.visitNode(node.Child, enclosing, isTarget)
		f.visitCondition(node.Expression, enclosing)
		return
	case *plan.Update, *plan.DeleteFrom:
		isTarget = true
	case *plan.SubqueryAlias, *plan.TableAlias:
		isTarget = false
	case *plan.Limit, *plan.Offset:
		if !isTarget && isSorted(node) {
			inner = &search{parent: enclosing}
		}
	case *plan.Project, *plan.Having, *plan.Sort, *plan.Distinct, *plan.UpdateSource, *plan.UpdateJoin, *plan.Into, *plan.CreateTable, *plan.RecursiveCte:
	default:
		inner = &search{parent: enclosing}
	}
	for _, child := range node.Children() {
		f.visitNode(child, inner, isTarget)
	}
	if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
		f.visitExpressions(inner, holder.Expressions()...)
	}
	switch node := node.(type) {
	case *plan.SubqueryAlias, *plan.TableAlias:
		f.defineColumns(node.(plan.TableIdNode), f.listOutputs(node.Children()[0]))
	case *plan.GroupBy:
		if !f.hasRollup(node) {
			inner.setGroupKeys(f.resolveColumns(node.GroupByExprs))
		}
	case *plan.Window:
		inner.setGroupKeys(f.listPartitionKeys(node))
	}
}

// hasRollup reports whether node also returns rows that summarize several groups.
func (f *searchFinder) hasRollup(node *plan.GroupBy) bool {
	return slices.ContainsFunc(node.SelectDeps, func(selected sql.Expression) bool {
		return transform.InspectExpr(f.ctx, selected, func(_ *sql.Context, inspected sql.Expression) bool {
			_, isRollup := inspected.(interface{ MarkRollupValue() })
			return isRollup
		})
	})
}

func isSorted(node sql.Node) bool {
	_, isSort := node.(*plan.Sort)
	return isSort || len(node.Children()) == 1 && isSorted(node.Children()[0])
}

// setGroupKeys also passes the rows of s to its parent, for which a missing group is a missing row.
func (s *search) setGroupKeys(keys []searchedColumn) {
	if s.groupKeys = keys; len(keys) > 0 {
		s.parent.joinRows(s)
	}
}

func (s *search) joinRows(nested *search) {
	s.references, s.equalities = append(s.references, nested.references...), append(s.equalities, nested.equalities...)
}

// listPartitionKeys returns the columns by which all windows of node are partitioned.
func (f *searchFinder) listPartitionKeys(node *plan.Window) (common []searchedColumn) {
	isFirst := true
	for _, selected := range node.SelectExprs {
		sql.Inspect(f.ctx, selected, func(_ *sql.Context, inspected sql.Expression) bool {
			if call, isWindowed := inspected.(interface{ GetPartitionKeys() []sql.Expression }); isWindowed {
				keys := f.resolveColumns(call.GetPartitionKeys())
				common = slices.DeleteFunc(keys, func(key searchedColumn) bool { return !isFirst && !slices.Contains(common, key) })
				isFirst = false
			}
			return true
		})
	}
	return common
}

// addReference changes node in place, since the analyzer has not copied it yet. A common table expression has one node for all its uses.
func (f *searchFinder) addReference(node *plan.ResolvedTable, enclosing *search) {
	stored, isStored := node.Table.(*table)
	if !isStored || len(stored.references) > 0 && stored.references[0].statementReferences != &f.references { // the analyzer runs again for parts of a statement
		return
	}
	marked, added := *stored, &tableReference{table: stored, search: enclosing, statementReferences: &f.references}
	marked.references, node.Table = append(slices.Clip(stored.references), added), &marked
	f.references, enclosing.references = append(f.references, added), append(enclosing.references, added)
	var columns []searchedColumn
	for _, position := range stored.positions {
		columns = append(columns, searchedColumn{added, position})
	}
	f.defineColumns(node, columns)
}

// defineColumns assigns columns to those of node, in their order. Any further ones are no stored columns.
func (f *searchFinder) defineColumns(node plan.TableIdNode, columns []searchedColumn) {
	node.Columns().ForEach(func(id sql.ColumnId) {
		if delete(f.columns, id); len(columns) > 0 {
			f.columns[id], columns = columns[0], columns[1:]
		}
	})
}

func (f *searchFinder) listOutputs(node sql.Node) (columns []searchedColumn) {
	switch typed := node.(type) {
	case sql.Projector:
		return f.resolveColumns(typed.ProjectedExprs())
	case plan.TableIdNode:
		typed.Columns().ForEach(func(id sql.ColumnId) { columns = append(columns, f.columns[id]) })
	case *plan.Limit, *plan.Offset, *plan.Sort, *plan.Distinct, *plan.Filter, *plan.Having:
		return f.listOutputs(node.Children()[0])
	}
	return columns
}

func (f *searchFinder) resolveColumns(operands []sql.Expression) (columns []searchedColumn) {
	for _, operand := range operands {
		columns = append(columns, f.resolveColumn(operand))
	}
	return columns
}

func (f *searchFinder) resolveColumn(operand sql.Expression) searchedColumn {
	switch operand := operand.(type) {
	case *expression.Alias:
		return f.resolveColumn(operand.Child)
	case *expression.GetField:
		return f.columns[operand.Id()]
	}
	return searchedColumn{}
}

// visitInsert treats an upsert as a grouping of its source by the unique keys of its table, since it combines the rows of each key.
func (f *searchFinder) visitInsert(insert *plan.InsertInto, enclosing *search) {
	inner := enclosing
	if insert.OnDupExprs.HasUpdates() {
		inner = &search{parent: enclosing}
	}
	f.visitNode(insert.Source, inner, false)
	if targets := (assignmentTracer{ctx: f.ctx}).listTables(insert.Destination); inner != enclosing && len(targets) > 0 {
		var keys []searchedColumn
		for index, column := range f.listOutputs(insert.Source) {
			if index < len(insert.ColumnNames) {
				index = targets[0].columns.IndexOfColName(insert.ColumnNames[index])
			}
			if isInUniqueKey(targets[0].definition, index) {
				keys = append(keys, column)
			}
		}
		inner.setGroupKeys(keys)
	}
	f.visitExpressions(enclosing, insert.Expressions()...)
}

func (f *searchFinder) visitJoin(join *plan.JoinNode, enclosing *search) {
	first, second, inner := join.Left(), join.Right(), enclosing
	switch {
	case join.Op == plan.JoinTypeRightOuter || join.Op == plan.JoinTypeLateralRight:
		first, second, inner = second, first, &search{parent: enclosing}
	case join.Op.IsFullOuter():
		enclosing = &search{parent: enclosing}
		inner = &search{parent: enclosing}
	case !slices.Contains([]plan.JoinType{plan.JoinTypeInner, plan.JoinTypeCross, plan.JoinTypeLateralInner, plan.JoinTypeLateralCross}, join.Op):
		inner = &search{parent: enclosing}
	}
	f.visitNode(first, enclosing, false)
	if f.visitNode(second, inner, false); join.Filter != nil {
		f.visitCondition(join.Filter, inner)
	}
}

func (f *searchFinder) visitSetOperation(node *plan.SetOp, enclosing *search) {
	if node.Limit != nil && len(node.SortConditions) > 0 {
		enclosing = &search{parent: enclosing}
	}
	f.visitNode(node.Left(), enclosing, false)
	if node.SetOpType == plan.ExceptType {
		inner, left := &search{parent: enclosing}, f.listOutputs(node.Left())
		f.visitNode(node.Right(), inner, false)
		inner.equalities = append(inner.equalities, pairColumns(left, f.listOutputs(node.Right()))...)
	} else {
		f.visitNode(node.Right(), enclosing, false)
	}
	f.defineColumns(node, nil)
}

// visitCondition treats a conjunct that is EXISTS, IN or an equality with a subquery as an inner join.
func (f *searchFinder) visitCondition(condition sql.Expression, enclosing *search) {
	for _, conjunct := range expression.SplitConjunction(f.ctx, condition) {
		if !f.visitMembershipTest(conjunct, enclosing) {
			f.visitExpressions(enclosing, conjunct)
			enclosing.equalities = append(enclosing.equalities, f.listEqualities(conjunct)...)
		}
		if comparison, isEquality := conjunct.(*expression.Equals); isEquality {
			if subquery, isSubquery := comparison.Right().(*plan.Subquery); isSubquery {
				enclosing.joinRows(f.subqueries[subquery])
				enclosing.equalities = append(enclosing.equalities, pairColumns(f.resolveColumns(splitTuple(comparison.Left())), f.listOutputs(subquery.Query))...)
			}
		}
	}
}

// visitMembershipTest adds the subquery of test to inner, or returns false if test is neither EXISTS nor IN.
func (f *searchFinder) visitMembershipTest(test sql.Expression, inner *search) bool {
	switch test := test.(type) {
	case *plan.ExistsSubquery:
		f.visitNode(test.Query.Query, inner, false)
		return true
	case *plan.InSubquery:
		if subquery, isSubquery := test.Right().(*plan.Subquery); isSubquery {
			f.visitExpressions(inner, test.Left())
			f.visitNode(subquery.Query, inner, false)
			inner.equalities = append(inner.equalities, pairColumns(f.resolveColumns(splitTuple(test.Left())), f.listOutputs(subquery.Query))...)
			return true
		}
	}
	return false
}

func (f *searchFinder) visitExpressions(enclosing *search, operands ...sql.Expression) {
	for _, operand := range operands {
		if operand == nil || f.visitMembershipTest(operand, &search{parent: enclosing}) {
			continue
		} else if subquery, isSubquery := operand.(*plan.Subquery); isSubquery {
			inner, referenceCount := &search{parent: enclosing}, len(f.references)
			f.visitNode(subquery.Query, inner, false)
			f.subqueries[subquery] = inner
			inner.needsOneRow = subquery.Correlated().Empty() && len(f.references) == referenceCount+1 && isFilteredTable(subquery.Query)
		} else if alias, isAlias := operand.(*expression.Alias); isAlias && alias.Id() != 0 {
			f.visitExpressions(enclosing, alias.Child)
			f.columns[alias.Id()] = f.resolveColumn(alias.Child)
		} else {
			f.visitExpressions(enclosing, operand.Children()...)
			if comparison, isQuantified := operand.(interface{ GetQuantifiedSubquery() *plan.Subquery }); isQuantified {
				f.subqueries[comparison.GetQuantifiedSubquery()].needsOneRow = false
			}
		}
	}
}

// isFilteredTable reports whether query returns a row if the scan of its table does.
func isFilteredTable(query sql.Node) bool {
	switch query := query.(type) {
	case *plan.Project, *plan.Limit:
		return isFilteredTable(query.Children()[0])
	case *plan.Filter:
		return isTableScan(query.Child)
	}
	return isTableScan(query)
}

func splitTuple(operand sql.Expression) []sql.Expression {
	if tuple, isTuple := operand.(expression.Tuple); isTuple {
		return tuple
	}
	return []sql.Expression{operand}
}

func pairColumns(left, right []searchedColumn) (pairs []equality) {
	for index := range min(len(left), len(right)) {
		if left[index].reference != nil && right[index].reference != nil {
			pairs = append(pairs, equality{column: left[index], other: right[index]}, equality{column: right[index], other: left[index]})
		}
	}
	return pairs
}

// listEqualities returns those that condition implies.
func (f *searchFinder) listEqualities(condition sql.Expression) (implied []equality) {
	switch condition := condition.(type) {
	case *expression.And:
		return append(f.listEqualities(condition.LeftChild), f.listEqualities(condition.RightChild)...)
	case *expression.Or:
		return intersectEqualities(f.listEqualities(condition.LeftChild), f.listEqualities(condition.RightChild))
	case *expression.Equals:
		return append(f.equateOperands(condition.Left(), condition.Right()), f.equateOperands(condition.Right(), condition.Left())...)
	case *expression.InTuple:
		for index, listed := range splitTuple(condition.Right()) {
			if alternative := f.equateOperands(condition.Left(), listed); index == 0 {
				implied = alternative
			} else {
				implied = intersectEqualities(implied, alternative)
			}
		}
	}
	return implied
}

func (f *searchFinder) equateOperands(left, right sql.Expression) (implied []equality) {
	lefts, rights := splitTuple(left), splitTuple(right)
	for index := range min(len(lefts), len(rights)) {
		added := equality{column: f.resolveColumn(lefts[index]), other: f.resolveColumn(rights[index])}
		if !transform.InspectExpr(f.ctx, rights[index], func(_ *sql.Context, inspected sql.Expression) bool { return isRowDependent(inspected) }) {
			added.constants = rights[index : index+1 : index+1]
		}
		if added.column.reference != nil && (added.other.reference != nil || added.constants != nil) {
			implied = append(implied, added)
		}
	}
	return implied
}

func isRowDependent(operand sql.Expression) bool {
	switch operand.(type) {
	case *expression.GetField, *plan.Subquery, typing.StoredFunctionCall:
		return true
	}
	return false
}

// intersectEqualities returns what the disjunction of left and right implies. It reuses the memory of left.
func intersectEqualities(left, right []equality) (common []equality) {
	for _, kept := range left {
		if index := slices.IndexFunc(right, func(other equality) bool { return other.column == kept.column && other.other == kept.other }); index >= 0 {
			kept.constants = append(kept.constants, right[index].constants...)
			common = append(common, kept)
		}
	}
	return common
}
