package backend

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file finds the statements by which a migration copies a node-local table or its column; see schemachange.RecordLocalCopy.

// isNewer reports whether the column id of table, or table if id is zero, was created after that of other.
func isNewer(catalog *schema.Catalog, table *schema.Table, id commit.ColumnID, other *schema.Table, otherID commit.ColumnID) bool {
	_, clock := catalog.GetCreation(table.ID, id)
	_, otherClock := catalog.GetCreation(other.ID, otherID)
	return clock > otherClock
}

// recordLocalRowCopy records insert if it takes most columns of source, for a newer table. origins is as in TraceCopies.
func (t assignmentTracer) recordLocalRowCopy(insert *plan.InsertInto, origins []*sql.Column, source, target *table) error {
	from, to := source.definition, target.definition
	if !from.IsLocal || source.branchName != target.branchName || from.ID == to.ID {
		return nil
	}
	read, statement := t.listReadColumns(insert.Source), schemachange.LocalCopy{Source: from.ID, Target: to.ID}
	for _, column := range from.Columns {
		isShown := func(origin *sql.Column) bool {
			return origin != nil && strings.EqualFold(origin.Source, from.Name) && strings.EqualFold(origin.Name, column.Name)
		}
		if slices.ContainsFunc(origins, isShown) || read.contains(from, column) && !t.isOnlyCompared(insert.Source.Children()[0], column.Name) {
			statement.SourceColumns = append(statement.SourceColumns, column.ID)
		}
	}
	slices.Sort(statement.SourceColumns)
	if !from.HasColumnMajority(func(column *schema.Column) bool {
		return column.Hidden || slices.Contains(statement.SourceColumns, column.ID)
	}) ||
		containsNode(t.ctx, insert.Source, isAggregation) || t.looksUpRows(insert.Source) {
		return nil
	}
	opened, err := getTransaction(t.ctx).openForWrite(t.ctx, target.branchName)
	if err != nil || !isNewer(opened.GetCatalog(), to, 0, from, 0) {
		return err
	}
	return schemachange.RecordLocalCopy(opened.Transaction, statement)
}

// TraceLocalColumnCopies records the columns that update, which is about to execute, fills from older ones in all rows of a node-local table.
func TraceLocalColumnCopies(ctx *sql.Context, update *plan.UpdateSource) (err error) {
	tracer, assignments := assignmentTracer{ctx: ctx, root: update.Child}, update.UpdateExprs.ExplicitUpdateExprs()
	tracer.visitAssignments(assignments, func(index int, target *table, column *schema.Column) {
		definition, operand := target.definition, assignments[index].Children()[1]
		if err != nil || !definition.IsLocal || target.IsTemporary() || containsNode(ctx, update.Child, isFilter) || tracer.readsColumn(operand, assignments[:index], definition, column) {
			return
		}
		statement := schemachange.LocalCopy{Source: definition.ID, Target: definition.ID, TargetColumn: column.ID}
		for _, input := range definition.Columns {
			if input.IsStored && tracer.readsColumn(operand, assignments[:index], definition, input) {
				statement.SourceColumns = append(statement.SourceColumns, input.ID)
			}
		}
		slices.Sort(statement.SourceColumns)
		var opened *source
		if opened, err = getTransaction(ctx).openForWrite(ctx, target.branchName); err == nil && slices.ContainsFunc(statement.SourceColumns, func(input commit.ColumnID) bool {
			return isNewer(opened.GetCatalog(), definition, column.ID, definition, input)
		}) {
			err = schemachange.RecordLocalCopy(opened.Transaction, statement)
		}
	})
	return err
}

// looksUpRows reports whether query selects its rows by constant values of an index, as an application does for one entity.
func (t assignmentTracer) looksUpRows(query sql.Node) bool {
	return containsNode(t.ctx, query, func(node sql.Node) bool {
		access, isIndexed := node.(*plan.IndexedTableAccess)
		if !isIndexed || !access.IsStatic() {
			return false
		}
		lookup, _, err := access.GetLookup(t.ctx, nil)
		return err == nil && selectsByEquality(lookup)
	})
}

// selectsByEquality reports whether lookup has ranges, and each has one value of the index's first column.
func selectsByEquality(lookup sql.IndexLookup) bool {
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	return len(ranges) > 0 && !slices.ContainsFunc(ranges, func(keys sql.MySQLRange) bool {
		return keys[0].Type() != sql.RangeType_ClosedClosed || !reflect.DeepEqual(sql.GetMySQLRangeCutKey(keys[0].LowerBound), sql.GetMySQLRangeCutKey(keys[0].UpperBound))
	})
}

// readsColumn reports whether operand, or one of the earlier assignments that it uses, reads column.
func (t assignmentTracer) readsColumn(operand sql.Expression, earlier []sql.Expression, table *schema.Table, column *schema.Column) bool {
	return t.containsExpression(operand, func(inspected sql.Expression) bool {
		switch inspected := inspected.(type) {
		case *plan.Subquery:
			return t.listReadColumns(inspected.Query).contains(table, column) && !t.isOnlyCompared(inspected.Query, column.Name) ||
				t.containsField(inspected.Query, column.Name) && t.listReadColumns(t.root).contains(table, column)
		case *expression.GetField:
			for index, assignment := range earlier {
				if isFieldNamed(assignment.Children()[0], inspected.Table(), inspected.Name()) && t.readsColumn(assignment.Children()[1], earlier[:index], table, column) {
					return true
				}
			}
			source := t.findSource(inspected)
			_, isDerived := source.(*plan.SubqueryAlias)
			return (isDerived || isComputedFrom(table, table.GetColumn(inspected.Name()), column)) && t.listReadColumns(source).contains(table, column)
		}
		return false
	})
}

// isOnlyCompared reports whether query has a projection, and none uses a column with the given name.
func (t assignmentTracer) isOnlyCompared(query sql.Node, name string) bool {
	hasProjection, isProjected := false, false
	transform.InspectWithOpaque(t.ctx, query, func(_ *sql.Context, node sql.Node) bool {
		if projector, isProjector := node.(sql.Projector); isProjector {
			hasProjection = true
			isProjected = isProjected || slices.ContainsFunc(projector.ProjectedExprs(), func(projected sql.Expression) bool {
				return t.operandContains(projected, func(inspected sql.Expression) bool {
					field, isField := inspected.(*expression.GetField)
					return isField && strings.EqualFold(field.Name(), name)
				})
			})
		}
		return true
	})
	return hasProjection && !isProjected
}

func containsNode(ctx *sql.Context, root sql.Node, isMatch func(sql.Node) bool) (found bool) {
	transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
		found = found || isMatch(node)
		return !found
	})
	return found
}

func isAggregation(node sql.Node) bool {
	grouping, isGrouping := node.(*plan.GroupBy)
	return isGrouping && len(grouping.GroupByExprs) == 0
}

// isFilter reports whether node can omit rows of a table.
func isFilter(node sql.Node) bool {
	switch node := node.(type) {
	case *plan.IndexedTableAccess:
		return true
	case *plan.JoinNode:
		return !node.Op.IsLeftOuter()
	case *plan.Filter, *plan.Having, *plan.Limit, *plan.Offset, *plan.TopN, *plan.EmptyTable:
		return true
	}
	return false
}
