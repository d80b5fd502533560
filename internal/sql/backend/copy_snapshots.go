package backend

import (
	"cmp"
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
	"meshdb/internal/storage/store"
)

// This file finds the statements by which a migration can copy a table or a column; see schemachange.RecordCopy. A wrong guess only
// makes a later drop of the source list the rows that have changed since.

// canMigrate reports whether source and target are replicated tables of one store.
func canMigrate(source, target *table) bool {
	return source.branchName == target.branchName && !source.IsTemporary() && !source.definition.IsLocal && !target.definition.IsLocal
}

// isNewer reports whether the column id of table, or table if id is zero, was created after that of other.
func isNewer(catalog *schema.Catalog, table *schema.Table, id commit.ColumnID, other *schema.Table, otherID commit.ColumnID) bool {
	_, clock := catalog.GetCreation(table.ID, id)
	_, otherClock := catalog.GetCreation(other.ID, otherID)
	return clock > otherClock
}

func isNewerThanAny(catalog *schema.Catalog, table *schema.Table, id commit.ColumnID, other *schema.Table, otherIDs []commit.ColumnID) bool {
	return slices.ContainsFunc(otherIDs, func(otherID commit.ColumnID) bool { return isNewer(catalog, table, id, other, otherID) })
}

// recordRowCopy records insert if it takes values of source, unless it looks up a few of them for an older or filled table with other keys.
// origins is as in TraceCopies.
func (t assignmentTracer) recordRowCopy(insert *plan.InsertInto, origins []*sql.Column, source, target *table) error {
	from, to := source.definition, target.definition
	isLocal := from.IsLocal && source.branchName == target.branchName
	if !canMigrate(source, target) && !isLocal || from.ID == to.ID {
		return nil
	}
	statement := schemachange.Copy{Source: from.ID, Target: to.ID, EqualColumns: map[commit.ColumnID]commit.ColumnID{}}
	for index, origin := range origins {
		name := ""
		if index < len(insert.ColumnNames) {
			name = insert.ColumnNames[index]
		} else if index < len(to.Columns) {
			name = to.Columns[index].Name
		}
		if origin != nil && strings.EqualFold(origin.Source, from.Name) && from.GetColumn(origin.Name) != nil && to.GetColumn(name) != nil {
			statement.EqualColumns[from.GetColumn(origin.Name).ID] = to.GetColumn(name).ID
		}
	}
	read := t.listReadColumns(insert.Source)
	isUsed := func(column *schema.Column) bool {
		_, isEqual := statement.EqualColumns[column.ID]
		return isEqual || read.contains(from, column) && !t.isOnlyCompared(insert.Source.Children()[0], column.Name)
	}
	usesValues := false
	statement.HasAllColumns = true
	for _, column := range from.Columns {
		if isUsed(column) {
			statement.SourceColumns, usesValues = append(statement.SourceColumns, column.ID), usesValues || column.IsStored
		} else if column.IsStored {
			statement.HasAllColumns = false
		}
	}
	slices.Sort(statement.SourceColumns)
	usesMajority := from.HasColumnMajority(func(column *schema.Column) bool { return column.Hidden || isUsed(column) })
	if !usesValues && !usesMajority || containsNode(t.ctx, insert.Source, isAggregation) {
		return nil
	}
	opened, err := getTransaction(t.ctx).openForWrite(t.ctx, target.branchName)
	if err != nil {
		return err
	}
	if isLocal { // only a migration's statement may make a commit of a transaction that has none
		if !usesMajority || !isNewer(opened.GetCatalog(), to, 0, from, 0) || t.looksUpRows(insert.Source) {
			return nil
		}
		return schemachange.RecordCopy(opened.Transaction, statement)
	}
	hasRows, err := opened.hasRows(to)
	keepsKey := slices.EqualFunc(from.Primary.Positions, to.Primary.Positions, func(position, targetPosition int) bool {
		return statement.EqualColumns[from.Columns[position].ID] == to.Columns[targetPosition].ID
	})
	if err != nil || !usesMajority && !keepsKey && (hasRows || !isNewer(opened.GetCatalog(), to, 0, from, 0)) && t.looksUpRows(insert.Source) {
		return err
	}
	statement.IsUnfiltered = !containsNode(t.ctx, insert.Source, isFilter)
	statement.IsComplete = !hasRows && statement.IsUnfiltered
	return t.recordStatement(opened, statement)
}

// recordUpsertCopies records the added columns that insert, if it is an upsert or a REPLACE, fills from older ones of their own table.
// The record never has IsComplete, because the query can compute other keys. origins is as in TraceCopies.
func (t assignmentTracer) recordUpsertCopies(insert *plan.InsertInto, origins []*sql.Column, source, target *table) error {
	definition := target.definition
	if !canMigrate(source, target) || source.definition.ID != definition.ID || !insert.IsReplace && !insert.OnDupExprs.HasUpdates() {
		return nil
	}
	opened, err := getTransaction(t.ctx).openForWrite(t.ctx, target.branchName)
	for _, column := range definition.Columns {
		if err != nil || !column.IsAdded || !column.IsStored {
			continue
		}
		statement := schemachange.Copy{Source: definition.ID, Target: definition.ID, TargetColumn: column.ID}
		for _, input := range definition.Columns {
			if input.IsStored && isNewer(opened.GetCatalog(), definition, column.ID, definition, input.ID) && t.upsertsFromColumn(insert, origins, definition, column, input) {
				statement.SourceColumns = append(statement.SourceColumns, input.ID)
			}
		}
		if slices.Sort(statement.SourceColumns); len(statement.SourceColumns) > 0 {
			err = t.recordStatement(opened, statement)
		}
	}
	return err
}

// upsertsFromColumn reports whether the value that insert gives to column of an existing row can depend on input. Both are of table.
func (t assignmentTracer) upsertsFromColumn(insert *plan.InsertInto, origins []*sql.Column, table *schema.Table, column, input *schema.Column) bool {
	if insert.IsReplace {
		return t.selectsFromColumn(insert, origins, table, column.Name, input)
	}
	selected := assignmentTracer{ctx: t.ctx, root: insert.Source}
	return slices.ContainsFunc(insert.OnDupExprs.ExplicitUpdateExprs(), func(assignment sql.Expression) bool {
		assigned, isField := assignment.Children()[0].(*expression.GetField)
		operand := assignment.Children()[1]
		return isField && strings.EqualFold(assigned.Name(), column.Name) && (selected.readsColumn(operand, nil, table, input) ||
			t.containsExpression(operand, func(inspected sql.Expression) bool {
				field, isField := inspected.(*expression.GetField)
				return isField && (isComputedFrom(table, table.GetColumn(field.Name()), input) || t.selectsFromColumn(insert, origins, table, field.Name(), input))
			}))
	})
}

// selectsFromColumn reports whether the value that the query of insert has for the column name can depend on input. Both are of table.
func (t assignmentTracer) selectsFromColumn(insert *plan.InsertInto, origins []*sql.Column, table *schema.Table, name string, input *schema.Column) bool {
	index := slices.Index(table.Columns, table.GetColumn(name))
	if len(insert.ColumnNames) > 0 {
		index = slices.IndexFunc(insert.ColumnNames, func(listed string) bool { return strings.EqualFold(listed, name) })
	}
	if index < 0 {
		return false
	} else if index < len(origins) && origins[index] != nil && strings.EqualFold(origins[index].Source, table.Name) {
		return isComputedFrom(table, table.GetColumn(origins[index].Name), input)
	}
	query := insert.Source.Children()[0]
	for {
		projection, isProjection := query.(*plan.Project)
		_, isNamed := query.(sql.Nameable)
		if isProjection && index < len(projection.Projections) && !containsNode(t.ctx, projection.Child, isProjector) {
			return assignmentTracer{ctx: t.ctx, root: query}.readsColumn(projection.Projections[index], nil, table, input)
		} else if isProjector(query) || isNamed || len(query.Children()) != 1 {
			return t.listReadColumns(query).contains(table, input)
		}
		query = query.Children()[0]
	}
}

func isProjector(node sql.Node) bool {
	_, hasProjections := node.(sql.Projector)
	return hasProjections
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

func (t assignmentTracer) recordStatement(opened *source, statement schemachange.Copy) error {
	running := &getTransaction(t.ctx).Statement
	running.copiedTables = append(running.copiedTables, statement.Target)
	getTransaction(t.ctx).clientCopies.recordStatementCopy(statement.Source, statement.Target)
	opened.copies = slices.DeleteFunc(opened.copies, func(other schemachange.Copy) bool {
		return other.Source == statement.Source && other.Target == statement.Target && other.TargetColumn == statement.TargetColumn && slices.Equal(other.SourceColumns, statement.SourceColumns)
	})
	opened.copies = append(opened.copies, statement)
	return schemachange.RecordCopy(opened.Transaction, statement)
}

// TraceClearing records a DELETE, which is about to execute, if its input rows are all those of a table.
func TraceClearing(ctx *sql.Context, rows sql.Node) error {
	tracer := assignmentTracer{ctx: ctx}
	if containsNode(ctx, rows, isFilter) {
		return nil
	} else if tables := tracer.listTables(rows); len(tables) == 1 {
		return tracer.recordClearing(tables[0], 0)
	}
	return nil
}

func (t assignmentTracer) recordClearing(target *table, column commit.ColumnID) error {
	if !canMigrate(target, target) {
		return nil
	}
	opened, err := getTransaction(t.ctx).openForWrite(t.ctx, target.branchName)
	if err != nil {
		return err
	} else if hasRows, err := opened.hasRows(target.definition); err != nil || !hasRows {
		return err
	}
	getTransaction(t.ctx).Statement.isClearing = true
	return schemachange.RecordClearing(opened.Transaction, target.definition.ID, column)
}

// hasRows reports whether the transaction sees a row in table.
func (s *source) hasRows(table *schema.Table) (bool, error) {
	rows, err := s.Scan(table, table.Primary, store.KeyRange{})
	if err != nil {
		return false, err
	}
	hasRows := rows.Next()
	return hasRows, rows.Close()
}

// TraceColumnCopies records the columns that update, which is about to execute, fills from older ones or by a condition on them, or in all
// rows from any other.
func TraceColumnCopies(ctx *sql.Context, update *plan.UpdateSource) error {
	tracer, assignments := assignmentTracer{ctx: ctx, root: update.Child}, update.UpdateExprs.ExplicitUpdateExprs()
	for index, assignment := range assignments {
		field, isField := assignment.Children()[0].(*expression.GetField)
		if !isField {
			continue
		}
		hasInput := tracer.hasInput(assignment.Children()[1])
		for _, target := range tracer.listTables(tracer.findSource(field)) {
			column, err := target.definition.GetColumn(field.Name()), error(nil)
			switch {
			case column == nil || !column.IsStored:
			case isNull(assignment.Children()[1]) && !containsNode(ctx, update.Child, isFilter):
				err = tracer.recordClearing(target, column.ID)
			case hasInput || column.IsAdded:
				err = cmp.Or(tracer.recordColumnCopy(update, assignment, assignments[:index], target, column), tracer.traceTemporaryTables(update, target, column.ID))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// isNull reports whether operand is the literal NULL, which the planner can have wrapped in conversions.
func isNull(operand sql.Expression) bool {
	for len(operand.Children()) == 1 {
		operand = operand.Children()[0]
	}
	literal, isLiteral := operand.(*expression.Literal)
	return isLiteral && literal.Value() == nil
}

func (t assignmentTracer) recordColumnCopy(update *plan.UpdateSource, assignment sql.Expression, earlier []sql.Expression, target *table, column *schema.Column) error {
	field, operand := assignment.Children()[0].(*expression.GetField), assignment.Children()[1]
	for _, source := range t.listTables(update) {
		from := source.definition
		statement := schemachange.Copy{Source: from.ID, Target: target.definition.ID, TargetColumn: column.ID}
		isLocal := from.IsLocal && from.ID == target.definition.ID && !source.IsTemporary()
		for _, input := range from.Columns {
			if (canMigrate(source, target) || isLocal) && input.IsStored && (input.ID != column.ID || from.ID != target.definition.ID) &&
				(t.readsColumn(operand, earlier, from, input) || source == target && column.IsAdded && !isInUniqueIndex(from, input) && t.isInCondition(field, input.Name)) {
				statement.SourceColumns = append(statement.SourceColumns, input.ID)
			}
		}
		if len(statement.SourceColumns) == 0 {
			continue
		}
		opened, err := getTransaction(t.ctx).openForWrite(t.ctx, target.branchName)
		if err != nil {
			return err
		}
		slices.Sort(statement.SourceColumns)
		isUnfiltered := !containsNode(t.ctx, update.Child, isFilter)
		statement.IsComplete = isUnfiltered && !t.readsColumn(operand, earlier, target.definition, column)
		fillsNewerColumn := isNewerThanAny(opened.GetCatalog(), target.definition, column.ID, from, statement.SourceColumns)
		// A write of a node-local table makes no commit otherwise, so only the first of a migration is recorded.
		isRecorded := statement.IsComplete || fillsNewerColumn
		if isLocal {
			isRecorded, statement.IsComplete = statement.IsComplete && fillsNewerColumn, false
		}
		if isRecorded {
			err = t.recordStatement(opened, statement)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isInUniqueIndex reports whether a condition on column can select one row, as an application's does, instead of the rows with a meaning.
func isInUniqueIndex(table *schema.Table, column *schema.Column) bool {
	return slices.ContainsFunc(table.Indexes, func(index *schema.Index) bool {
		return index.Unique && slices.Contains(index.Positions, table.GetPosition(column.ID))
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
