package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// An aggregate over a table of which the node has a part is exact only if each of its results is for chosen owners. This file finds what chooses them.

// fixedColumn is a column that a query groups by, or requires to equal values that depend on none of its rows.
type fixedColumn struct {
	// source is nil if the column is of a derived table, and only its name is known.
	source   *table
	sourceID sql.TableId
	name     string
	// operands has those values. isConstant is true if they do not depend on an enclosing query either.
	operands   []sql.Expression
	isConstant bool
}

// querySources has the tables and derived tables of a query.
type querySources map[sql.TableId]sql.Node

func listQuerySources(ctx *sql.Context, query sql.Node) querySources {
	sources := querySources{}
	transform.InspectWithOpaque(ctx, query, func(_ *sql.Context, node sql.Node) bool {
		if source, hasID := node.(plan.TableIdNode); hasID && source.Id() != 0 && sources[source.Id()] == nil {
			sources[source.Id()] = node
		}
		return true
	})
	return sources
}

// resolveField returns the column that field passes on, through any derived tables, or false if it is computed or of an enclosing query.
func (s querySources) resolveField(ctx *sql.Context, operand sql.Expression) (_ fixedColumn, isColumn bool) {
	if alias, isAlias := operand.(*expression.Alias); isAlias {
		return s.resolveField(ctx, alias.Child)
	}
	field, isField := operand.(*expression.GetField)
	if !isField {
		return fixedColumn{}, false
	}
	source := s[field.TableId()]
	derived, isDerived := source.(*plan.SubqueryAlias)
	switch {
	case source == nil && field.TableId() != 0:
		return fixedColumn{}, false
	case source != nil && isTableScan(source):
		if tables := (assignmentTracer{ctx: ctx}).listTables(source); len(tables) > 0 {
			return fixedColumn{source: tables[0], sourceID: field.TableId(), name: field.Name()}, true
		}
		return fixedColumn{}, false
	case isDerived:
		position := derived.Schema(ctx).IndexOfColName(field.Name())
		for node := derived.Child; position >= 0 && len(node.Children()) == 1; node = node.Children()[0] {
			if projection, isProjection := node.(*plan.Project); isProjection && position < len(projection.Projections) {
				return s.resolveField(ctx, projection.Projections[position])
			}
		}
	}
	return fixedColumn{name: field.Name()}, true
}

// listFixedColumns returns those of query, whose root can be an aggregate.
func listFixedColumns(ctx *sql.Context, query sql.Node) (fixed []fixedColumn) {
	tracer, sources := assignmentTracer{ctx: ctx}, listQuerySources(ctx, query)
	containsField := func(operands []sql.Expression, mustBeInner bool) bool {
		return slices.ContainsFunc(operands, func(operand sql.Expression) bool {
			return tracer.containsExpression(operand, func(inspected sql.Expression) bool {
				field, isField := inspected.(*expression.GetField)
				return isField && (sources[field.TableId()] != nil || !mustBeInner)
			})
		})
	}
	addColumn := func(compared sql.Expression, operands []sql.Expression, isOpaque bool) {
		if column, isColumn := sources.resolveField(ctx, compared); isColumn && !containsField(operands, true) {
			column.operands, column.isConstant = operands, operands != nil && !isOpaque && !containsField(operands, false)
			fixed = append(fixed, column)
		}
	}
	for _, grouped := range listGroupingKeys(ctx, query) {
		addColumn(grouped, nil, false)
	}
	visitEqualities(ctx, query, addColumn)
	return fixed
}

// visitEqualities calls addColumn for each expression that a condition of query requires to equal one of operands.
// isOpaque is true inside a typing.OpaqueCondition, as for a subquery, whose result can be an outside owner.
func visitEqualities(ctx *sql.Context, query sql.Node, addColumn func(compared sql.Expression, operands []sql.Expression, isOpaque bool)) {
	var addCondition func(sql.Expression, bool)
	addCondition = func(condition sql.Expression, isOpaque bool) {
		switch condition := condition.(type) {
		case *typing.OpaqueCondition:
			addCondition(condition.Expression, true)
		case *expression.And:
			addCondition(condition.LeftChild, isOpaque)
			addCondition(condition.RightChild, isOpaque)
		case expression.Equality:
			if condition.RepresentsEquality() {
				addColumn(condition.Left(), []sql.Expression{condition.Right()}, isOpaque)
				addColumn(condition.Right(), []sql.Expression{condition.Left()}, isOpaque)
			}
		case *expression.InTuple:
			addColumn(condition.Left(), condition.Right().Children(), isOpaque)
		case *expression.HashInTuple:
			addColumn(condition.Left(), condition.Right().Children(), isOpaque)
		}
	}
	transform.InspectWithOpaque(ctx, query, func(_ *sql.Context, node sql.Node) bool {
		if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
			if _, isProjection := node.(sql.Projector); !isProjection {
				for _, held := range holder.Expressions() {
					addCondition(held, false)
				}
			}
		}
		return true
	})
}

// listJoinedColumns returns, in both orders, the pairs of columns that a condition or an index lookup of query requires to be equal.
func (s querySources) listJoinedColumns(ctx *sql.Context, query sql.Node) (pairs [][2]fixedColumn) {
	addPair := func(column fixedColumn, operand sql.Expression) {
		if other, isColumn := s.resolveField(ctx, operand); isColumn {
			pairs = append(pairs, [2]fixedColumn{column, other}, [2]fixedColumn{other, column})
		}
	}
	visitEqualities(ctx, query, func(compared sql.Expression, operands []sql.Expression, _ bool) {
		if column, isColumn := s.resolveField(ctx, compared); isColumn && len(operands) == 1 {
			addPair(column, operands[0])
		}
	})
	for id, source := range s {
		if alias, isAlias := source.(*plan.TableAlias); isAlias {
			source = alias.Child
		}
		lookup, isLookup := source.(*plan.IndexedTableAccess)
		if tables := (assignmentTracer{ctx: ctx}).listTables(source); isLookup && len(tables) > 0 && !lookup.IsStatic() {
			for index, key := range lookup.Expressions() {
				name := lookup.Index().Expressions()[index]
				addPair(fixedColumn{source: tables[0], sourceID: id, name: name[strings.IndexByte(name, '.')+1:]}, key)
			}
		}
	}
	return pairs
}

// confinesAllTables reports whether each partial table of query has its owner key or a unique key among fixed, or is joined by one to such a table.
func (t *Transaction) confinesAllTables(ctx *sql.Context, view *store.View, query sql.Node, fixed []fixedColumn) bool {
	sources, unconfined := listQuerySources(ctx, query), map[sql.TableId]*scope.Rule{}
	var held *heldScope
	for id, source := range sources {
		if tables := (assignmentTracer{ctx: ctx}).listTables(source); isTableScan(source) && len(tables) > 0 {
			if found, rule, _ := t.provider.findScopeRule(view, tables[0].definition); rule != nil && rule.Positions != nil { // the scan reports an error
				held, unconfined[id] = found, rule
			}
		}
	}
	joined, confined := sources.listJoinedColumns(ctx, query), map[sql.TableId]bool{}
	for previousCount := -1; len(unconfined) > 0 && previousCount < len(confined); {
		previousCount = len(confined)
		known := slices.Clone(fixed)
		for _, pair := range joined {
			if pair[1].source == nil || confined[pair[1].sourceID] {
				known = append(known, pair[0])
			}
		}
		for id, rule := range unconfined {
			own := slices.DeleteFunc(slices.Clone(known), func(column fixedColumn) bool { return column.source != nil && column.sourceID != id })
			if isPerOwner, _ := findOwnerSelection(own, held, rule); isPerOwner {
				confined[id] = true
				delete(unconfined, id)
			}
		}
	}
	return len(unconfined) == 0
}

// listGroupingKeys returns the GROUP BY or PARTITION BY expressions of node.
func listGroupingKeys(ctx *sql.Context, node sql.Node) (keys []sql.Expression) {
	switch node := node.(type) {
	case *plan.GroupBy:
		return node.GroupByExprs
	case *plan.Window:
		for _, selected := range node.SelectExprs {
			assignmentTracer{ctx: ctx}.containsExpression(selected, func(inspected sql.Expression) bool {
				if function, isWindowed := inspected.(interface{ GetPartitionKeys() []sql.Expression }); isWindowed {
					keys = append(keys, function.GetPartitionKeys()...)
				}
				return false
			})
		}
	}
	return keys
}

// findOwnerSelection reports whether fixed has all columns of the owner key or of a unique key of the table of rule, and whether it gives the owner
// key constant values.
func findOwnerSelection(fixed []fixedColumn, held *heldScope, rule *scope.Rule) (isPerOwner, namesOwner bool) {
	isInScope := func(column fixedColumn) bool {
		return rule.Kind != scope.KindRoot || !slices.ContainsFunc(column.operands, func(operand sql.Expression) bool { return isOutsideLiteral(held, operand) })
	}
	return hasColumns(fixed, rule.Table, rule.Positions, isInScope) || hasUniqueKey(fixed, rule.Table),
		hasColumns(fixed, rule.Table, rule.Positions, func(column fixedColumn) bool { return column.isConstant && isInScope(column) })
}

// hasColumns reports whether fixed has an accepted entry for each column of definition at positions.
func hasColumns(fixed []fixedColumn, definition *schema.Table, positions []int, isAccepted func(fixedColumn) bool) bool {
	return !slices.ContainsFunc(positions, func(position int) bool {
		return !slices.ContainsFunc(fixed, func(column fixedColumn) bool {
			return (column.source == nil || column.source.definition.ID == definition.ID) && strings.EqualFold(column.name, definition.Columns[position].Name) && isAccepted(column)
		})
	})
}

func hasUniqueKey(fixed []fixedColumn, definition *schema.Table) bool {
	isUniqueKey := func(index *schema.Index) bool {
		return index.Unique && hasColumns(fixed, definition, index.Positions, func(fixedColumn) bool { return true })
	}
	return isUniqueKey(definition.Primary) || slices.ContainsFunc(definition.Indexes, isUniqueKey)
}

// isOutsideLiteral reports whether operand is a literal value of the root's column that the scope lacks.
func isOutsideLiteral(held *heldScope, operand sql.Expression) bool {
	literal, isLiteral := operand.(*expression.Literal)
	if !isLiteral {
		return false
	}
	encoded, err := held.Root.Table.Columns[held.Root.Positions[0]].Type.Encode(literal.Value())
	if err != nil {
		return false
	}
	for component := range held.EncodeValues([]value.Value{encoded}) {
		return !held.values[component]
	}
	return false
}

// MarkSorted returns the table for a reference that an ORDER BY covers, or nil if original can stay.
func MarkSorted(ctx *sql.Context, original sql.Table) sql.Table {
	stored, isStored := original.(*table)
	if !isStored || stored.isSorted || !getTransaction(ctx).provider.isScoped {
		return nil
	}
	marked := *stored
	marked.isSorted = true
	return &marked
}

// findOrderedLimit returns the first LIMIT below the root of query whose rows are sorted or come from an index for its order, or else nil.
func findOrderedLimit(ctx *sql.Context, query sql.Node) sql.Node {
	switch query.(type) {
	case *plan.TopN:
		return query
	case *plan.Limit:
		isOrdered := false
		transform.InspectWithOpaque(ctx, query, func(_ *sql.Context, node sql.Node) bool {
			if scanned, isTable := node.(sql.TableNode); isTable {
				stored, isStored := scanned.UnderlyingTable().(*table)
				isOrdered = isOrdered || isStored && stored.isSorted
			}
			switch node := node.(type) {
			case *plan.Sort, *plan.TopN:
				isOrdered = true
			case *plan.IndexedTableAccess:
				if node.IsStatic() {
					lookup, _, _ := node.GetLookup(ctx, nil) // a static lookup cannot fail
					isOrdered = isOrdered || lookup.IsReverse || isWholeIndex(lookup)
				}
			}
			return !isOrdered
		})
		if isOrdered {
			return query
		}
	}
	if children := query.Children(); len(children) == 1 {
		return findOrderedLimit(ctx, children[0])
	}
	return nil
}

// isWholeIndex reports whether lookup has no bound, and so serves only to order the rows.
func isWholeIndex(lookup sql.IndexLookup) bool {
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	return len(ranges) == 1 && !slices.ContainsFunc(ranges[0], func(column sql.MySQLRangeColumnExpr) bool { return column.Type() != sql.RangeType_All })
}

// usesColumn reports whether root or a subquery computes with a column that has name. A projection that only passes it on does not.
func usesColumn(ctx *sql.Context, root sql.Node, name string) (isUsed bool) {
	isNamed := func(operand sql.Expression) bool {
		field, isField := operand.(*expression.GetField)
		return isField && strings.EqualFold(field.Name(), name)
	}
	transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
		if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
			_, isProjection := node.(*plan.Project)
			isUsed = isUsed || slices.ContainsFunc(holder.Expressions(), func(held sql.Expression) bool {
				return (!isProjection || !isNamed(held)) && assignmentTracer{ctx: ctx}.operandContains(held, isNamed)
			})
		}
		return !isUsed
	})
	return isUsed
}
