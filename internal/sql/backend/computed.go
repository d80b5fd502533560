package backend

import (
	"bytes"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
)

// This file finds the writes that are computed from their cell's previous value; see store.Transaction.MarkComputed.
// A wrong guess that a write is computed only opens a conflict between equal values.

// columnSet holds column IDs by table. Its zero value is empty.
type columnSet map[commit.TableID][]commit.ColumnID

func (s columnSet) contains(table *schema.Table, column *schema.Column) bool {
	return slices.Contains(s[table.ID], column.ID)
}

func (s *columnSet) add(table *schema.Table, column *schema.Column) {
	if *s == nil {
		*s = columnSet{}
	}
	if !s.contains(table, column) {
		(*s)[table.ID] = append((*s)[table.ID], column.ID)
	}
}

func (s *columnSet) addReadColumns(scanned *table) {
	definition := scanned.definition
	for _, position := range scanned.readPositions {
		read := definition.Columns[position]
		if s.add(definition, read); !read.Generated.IsSet() {
			continue
		}
		for _, input := range definition.Columns {
			if isComputedFrom(definition, read, input) {
				s.add(definition, input)
			}
		}
	}
}

// recordRead notes the columns of a scan whose values can return in a later statement as constants or variables.
func (s *Scan) recordRead() {
	statement := &s.transaction.Statement
	if statement.LocksRows || statement.IsQuery && s.source.lockedColumns != nil {
		s.source.lockedColumns.addReadColumns(s.table)
	}
	if statement.IsQuery {
		s.reads = s.transaction.readNumbers.addColumns(s.table, s.transaction.provider)
	}
	if statement.assignsVariables || statement.IsQuery && s.transaction.ProcedureDepth > 0 {
		s.transaction.variableColumns.addReadColumns(s.table)
	}
}

// markComputed marks the computed cells of a row that the running statement has changed from before, which can be nil, to after.
func (t *Transaction) markComputed(target *source, table *schema.Table, before, after []value.Value) {
	t.markBackfilled(target, table, after)
	if t.Statement.computedColumns == nil && t.Statement.pooledColumns == nil && t.Statement.functionColumns == nil && target.lockedColumns == nil && t.readNumbers.byTable[table.ID] == nil {
		return
	}
	key := table.AppendKey(nil, table.Primary, after)
	readKey := key
	if before != nil && !hasSameKey(table, table.Primary, before, after) {
		readKey = table.AppendKey(nil, table.Primary, before)
	}
	isLocked, readColumns := target.lockedColumns != nil && target.HasLocked(table.ID, readKey), t.readNumbers.listColumns(table.ID, readKey, before != nil)
	var positions []int
	for position, column := range table.Columns {
		isChanged := before == nil || !bytes.Equal(before[position], after[position])
		if t.Statement.computedColumns.contains(table, column) || isLocked && target.lockedColumns.contains(table, column) ||
			isChanged && (slices.Contains(readColumns, column.ID) || t.Statement.pooledColumns.contains(table, column) && t.provider.findNodeReads(table.ID).hasRow(readKey)) ||
			t.Statement.functionColumns.contains(table, column) && (t.Statement.hasFunctionTotal || t.variableColumns.contains(table, column)) {
			positions = append(positions, position)
		}
	}
	target.MarkComputed(table.ID, key, positions)
}

// TraceValues records which columns node, which is about to execute, computes from their previous values.
func TraceValues(ctx *sql.Context, node sql.Node) {
	tracer := assignmentTracer{ctx: ctx, root: node, bindsVariables: getTransaction(ctx).ProcedureDepth > 0 || getTransaction(ctx).Statement.BindsVariables}
	switch node := node.(type) {
	case *plan.Into, *plan.Set:
		tracer.traceVariableWrite(node)
	case *plan.UpdateSource:
		if tracer.root = node.Child; tracer.hasPrivateTable(node.Child) {
			tracer.traceVariableWrite(node)
		}
		tracer.traceAssignments(node.UpdateExprs.ExplicitUpdateExprs())
		tracer.traceBackfills(node.UpdateExprs.ExplicitUpdateExprs())
		tracer.traceComparedNumbers(node.UpdateExprs.ExplicitUpdateExprs())
	case *plan.InsertInto:
		if tracer.traceInsert(node); tracer.hasPrivateTable(node.Destination) {
			tracer.traceVariableWrite(node.Source)
		}
	}
}

// TraceFunctionTotal sets Statement.hasFunctionTotal and hasFunctionRead for node, which a stored function is about to execute.
func TraceFunctionTotal(ctx *sql.Context, node sql.Node) {
	statement := &getTransaction(ctx).Statement
	statement.hasFunctionTotal = statement.hasFunctionTotal || assignmentTracer{ctx: ctx}.totalsEditedRows(node)
	statement.hasFunctionRead = statement.hasFunctionRead || slices.ContainsFunc(assignmentTracer{ctx: ctx}.listTables(node), isReplicatedTable)
}

// ResumeStatement returns from a nested statement to enclosing.
func (t *Transaction) ResumeStatement(enclosing Statement) {
	enclosing.hasFunctionTotal = enclosing.hasFunctionTotal || t.Statement.hasFunctionTotal
	enclosing.hasFunctionRead = enclosing.hasFunctionRead || t.Statement.hasFunctionRead
	t.Statement, t.hasVariableTotal = enclosing, t.hasVariableTotal || enclosing.hasFunctionTotal && enclosing.assignsVariables
}

// traceVariableWrite precedes a statement that stores the results of query in variables or a private table.
func (t assignmentTracer) traceVariableWrite(query sql.Node) {
	transaction := getTransaction(t.ctx)
	transaction.Statement.assignsVariables, transaction.hasVariableTotal = true, transaction.hasVariableTotal || t.totalsEditedRows(query)
}

// hasPrivateTable reports whether root uses a temporary or node-local table. Its cells count as variables, since their writes open no conflict.
func (t assignmentTracer) hasPrivateTable(root sql.Node) bool {
	return slices.ContainsFunc(t.listTables(root), func(used *table) bool { return used.IsTemporary() || used.definition.IsLocal })
}

func isStoredFunctionCall(operand sql.Expression) bool {
	_, isCall := operand.(typing.StoredFunctionCall)
	return isCall
}

type assignmentTracer struct {
	ctx  *sql.Context
	root sql.Node
	// bindsVariables is true in a trigger, a stored procedure or EXECUTE ... USING, whose variables can be constants in the plan.
	bindsVariables bool
	// enteredSources names the tables whose fields readsThroughOuterField is following, since an inner table can have the name of an outer one.
	enteredSources []string
}

func (t assignmentTracer) addColumn(table *schema.Table, column *schema.Column) {
	getTransaction(t.ctx).Statement.computedColumns.add(table, column)
}

// traceInsert also marks the row that an upsert inserts: two nodes that each count a first visit have counted two.
func (t assignmentTracer) traceInsert(insert *plan.InsertInto) {
	if !insert.IsReplace && !insert.OnDupExprs.HasUpdates() {
		return
	}
	t.root = insert.Destination
	if !insert.IsReplace {
		t.traceAssignments(insert.OnDupExprs.ExplicitUpdateExprs())
	}
	read, variableColumns := t.listReadColumns(insert.Source), getTransaction(t.ctx).variableColumns
	usesVariables := variableColumns != nil && (t.bindsVariables || t.containsVariable(insert.Source))
	callsFunction := t.queryContains(insert.Source, isStoredFunctionCall)
	for _, target := range t.listTables(insert.Destination) {
		for position, column := range target.definition.Columns {
			if read.contains(target.definition, column) || usesVariables && variableColumns.contains(target.definition, column) {
				t.addColumn(target.definition, column)
			} else if callsFunction && slices.Contains(target.quantityPositions, position) {
				getTransaction(t.ctx).Statement.functionColumns.add(target.definition, column)
			}
		}
	}
	if !insert.IsReplace {
		t.traceUpsertBackfills(insert.OnDupExprs.ExplicitUpdateExprs(), insert.Source)
	}
}

func (t assignmentTracer) traceAssignments(assignments []sql.Expression) {
	for index, assignment := range assignments {
		field, isField := assignment.Children()[0].(*expression.GetField)
		callsFunction := t.operandContains(assignment.Children()[1], isStoredFunctionCall)
		if !isField || !t.bindsVariables && !callsFunction && !t.hasInput(assignment.Children()[1]) {
			continue
		}
		for _, target := range t.listTables(t.findSource(field)) {
			if column := target.definition.GetColumn(field.Name()); column != nil &&
				t.dependsOn(assignment.Children()[1], assignments[:index], target.definition, column) {
				t.addColumn(target.definition, column)
			} else if column != nil && callsFunction {
				getTransaction(t.ctx).Statement.functionColumns.add(target.definition, column)
			}
		}
	}
}

// traceComparedNumbers handles optimistic locking: an UPDATE whose condition reads a unique key of the row, and a number that it assigns.
// It also handles such an UPDATE that assigns a constant to a number which another session can have read.
func (t assignmentTracer) traceComparedNumbers(assignments []sql.Expression) {
	for _, assignment := range assignments {
		field, isField := assignment.Children()[0].(*expression.GetField)
		if !isField || !types.IsNumber(field.Type(t.ctx)) {
			continue
		}
		for _, target := range t.listTables(t.findSource(field)) {
			definition := target.definition
			position := slices.Index(definition.Columns, definition.GetColumn(field.Name()))
			identifiesRow := func(index *schema.Index) bool {
				return index.Unique && !slices.ContainsFunc(index.Positions, func(keyPosition int) bool {
					return keyPosition == position || !t.isInCondition(field, definition.Columns[keyPosition].Name)
				})
			}
			if !slices.Contains(target.quantityPositions, position) {
				continue
			}
			column, transaction := definition.Columns[position], getTransaction(t.ctx)
			isCompared := t.isInCondition(field, field.Name())
			mayBeReadResult := transaction.provider.findNodeReads(definition.ID).hasColumn(column.ID) && !t.hasInput(assignment.Children()[1])
			switch {
			case !isCompared && !mayBeReadResult || !identifiesRow(definition.Primary) && !slices.ContainsFunc(definition.Indexes, identifiesRow):
			case isCompared:
				t.addColumn(definition, column)
			default:
				transaction.Statement.pooledColumns.add(definition, column)
			}
		}
	}
}

// isInCondition reports whether a filter, a join or an index lookup of the statement reads columnName in the table of assigned.
func (t assignmentTracer) isInCondition(assigned *expression.GetField, columnName string) (found bool) {
	readsColumn := func(condition sql.Expression) bool {
		return condition != nil && t.containsExpression(condition, func(inspected sql.Expression) bool { return isFieldNamed(inspected, assigned.Table(), columnName) })
	}
	transform.Inspect(t.root, func(node sql.Node) bool {
		switch node := node.(type) {
		case *plan.Filter:
			found = found || readsColumn(node.Expression)
		case *plan.JoinNode:
			found = found || readsColumn(node.Filter)
		}
		return !found
	})
	if source := t.findSource(assigned); source != nil {
		transform.Inspect(source, func(node sql.Node) bool {
			access, isIndexed := node.(*plan.IndexedTableAccess)
			found = found || isIndexed && slices.ContainsFunc(access.Index().Expressions(), func(indexed string) bool {
				return strings.EqualFold(indexed, access.Index().Table()+"."+columnName)
			})
			return !found
		})
	}
	return found
}

// hasInput reports whether operand reads a column or a variable.
func (t assignmentTracer) hasInput(operand sql.Expression) bool {
	return t.containsExpression(operand, func(inspected sql.Expression) bool {
		switch inspected.(type) {
		case *expression.GetField, *plan.Subquery, *expression.UserVar:
			return true
		}
		return false
	})
}

// dependsOn reports whether operand can depend on a stored value of column, directly or by one of the earlier assignments.
func (t assignmentTracer) dependsOn(operand sql.Expression, earlier []sql.Expression, table *schema.Table, column *schema.Column) bool {
	isInVariable := getTransaction(t.ctx).variableColumns.contains(table, column)
	if isInVariable && t.bindsVariables {
		return true
	}
	isInVariable = isInVariable || getTransaction(t.ctx).hasVariableTotal && types.IsNumber(column.Type.GetSQLType())
	return t.containsExpression(operand, func(inspected sql.Expression) bool {
		switch inspected := inspected.(type) {
		case *expression.UserVar:
			return isInVariable
		case *plan.Subquery:
			return t.listReadColumns(inspected.Query).contains(table, column) || t.containsField(inspected.Query, column.Name) || t.readsThroughOuterField(inspected.Query, table, column) ||
				isInVariable && t.containsVariable(inspected.Query) || t.totalsEditedRows(inspected.Query)
		case *expression.GetField:
			for index, assignment := range earlier {
				if isFieldNamed(assignment.Children()[0], inspected.Table(), inspected.Name()) && t.dependsOn(assignment.Children()[1], earlier[:index], table, column) {
					return true
				}
			}
			source := t.findSource(inspected)
			isDerived := source != nil && !isTableScan(source)
			return source != nil && isInVariable && t.containsVariable(source) || isDerived && t.readsThroughOuterField(source, table, column) ||
				(isDerived || isComputedFrom(table, table.GetColumn(inspected.Name()), column)) && t.listReadColumns(source).contains(table, column)
		}
		return false
	})
}

// isTableScan reports whether source, a result of findSource, has the columns of a stored table. Any other source can compute its own from them.
func isTableScan(source sql.Node) bool {
	if alias, isAlias := source.(*plan.TableAlias); isAlias {
		source = alias.Child
	}
	_, isTable := source.(sql.TableNode)
	return isTable
}

// readsThroughOuterField is dependsOn for the columns of other tables that query, a subquery, a LATERAL table or a JSON_TABLE, refers to.
func (t assignmentTracer) readsThroughOuterField(query sql.Node, table *schema.Table, column *schema.Column) bool {
	return t.queryContains(query, func(inspected sql.Expression) bool {
		field, isField := inspected.(*expression.GetField)
		if !isField || t.findSource(field) == nil || slices.Contains(t.enteredSources, strings.ToLower(field.Table())) {
			return false
		}
		nested := t
		nested.enteredSources = append(slices.Clip(t.enteredSources), strings.ToLower(field.Table()))
		return nested.dependsOn(field, nil, table, column)
	})
}

// isComputedFrom reports whether column, which can be nil, is input or is generated from it.
func isComputedFrom(table *schema.Table, column, input *schema.Column) bool {
	return column != nil && (column == input || column.Generated.IsSet() && slices.ContainsFunc(table.Columns, func(operand *schema.Column) bool {
		return slices.Contains(column.Generated.Columns, operand.ID) && isComputedFrom(table, operand, input)
	}))
}

// containsVariable reports whether query or one of its subqueries reads a user variable or a private table.
func (t assignmentTracer) containsVariable(query sql.Node) bool {
	return t.hasPrivateTable(query) || t.queryContains(query, func(inspected sql.Expression) bool {
		_, isVariable := inspected.(*expression.UserVar)
		return isVariable
	})
}

// queryContains reports whether an expression of query or of its subqueries satisfies isMatch.
func (t assignmentTracer) queryContains(query sql.Node, isMatch func(sql.Expression) bool) (found bool) {
	transform.InspectWithOpaque(t.ctx, query, func(_ *sql.Context, node sql.Node) bool {
		holder, hasExpressions := node.(sql.Expressioner)
		found = found || hasExpressions && slices.ContainsFunc(holder.Expressions(), func(held sql.Expression) bool { return t.operandContains(held, isMatch) })
		return !found
	})
	return found
}

// operandContains is containsExpression that also enters subqueries.
func (t assignmentTracer) operandContains(operand sql.Expression, isMatch func(sql.Expression) bool) bool {
	return t.containsExpression(operand, func(inspected sql.Expression) bool {
		subquery, isSubquery := inspected.(*plan.Subquery)
		return isMatch(inspected) || isSubquery && t.queryContains(subquery.Query, isMatch)
	})
}

// containsField reports whether query refers to a column with the given name of a table outside it.
func (t assignmentTracer) containsField(query sql.Node, name string) (found bool) {
	transform.InspectExpressions(t.ctx, query, func(_ *sql.Context, inspected sql.Expression) bool {
		if field, ok := inspected.(*expression.GetField); ok && strings.EqualFold(field.Name(), name) {
			found = found || t.findSource(field) != nil
		}
		return true
	})
	return found
}

func isFieldNamed(operand sql.Expression, tableName, columnName string) bool {
	field, ok := operand.(*expression.GetField)
	return ok && strings.EqualFold(field.Table(), tableName) && strings.EqualFold(field.Name(), columnName)
}

func (t assignmentTracer) containsExpression(operand sql.Expression, isMatch func(sql.Expression) bool) bool {
	return transform.InspectExpr(t.ctx, operand, func(_ *sql.Context, inspected sql.Expression) bool { return isMatch(inspected) })
}

// findSource returns the table, alias or derived table of field, or nil. An index lookup can have lost its alias, but keeps its ID.
func (t assignmentTracer) findSource(field *expression.GetField) (source sql.Node) {
	transform.Inspect(t.root, func(node sql.Node) bool {
		named, isNamed := node.(sql.Nameable)
		access, isIndexed := node.(*plan.IndexedTableAccess)
		if isNamed && source == nil && (strings.EqualFold(named.Name(), field.Table()) || isIndexed && access.Id() != 0 && access.Id() == field.TableId()) {
			source = node
		}
		return !isNamed
	})
	return source
}

// listTables returns the stored tables that root, which can be nil, and its subqueries read in their present state.
func (t assignmentTracer) listTables(root sql.Node) []*table {
	return slices.DeleteFunc(t.listScannedTables(root), func(scanned *table) bool { return scanned.past != nil })
}

// listScannedTables is listTables with those of AS OF.
func (t assignmentTracer) listScannedTables(root sql.Node) (tables []*table) {
	if root == nil {
		return nil
	}
	if scanned, ok := root.(sql.TableNode); ok {
		if stored, ok := scanned.UnderlyingTable().(*table); ok {
			tables = append(tables, stored)
		}
	}
	if lookup, ok := root.(*plan.TableCountLookup); ok {
		if stored, ok := sql.GetUnderlyingTable(lookup.Table()).(*table); ok {
			tables = append(tables, stored)
		}
	}
	if holder, ok := root.(sql.Expressioner); ok {
		for _, operand := range holder.Expressions() {
			t.containsExpression(operand, func(inspected sql.Expression) bool {
				if subquery, ok := inspected.(*plan.Subquery); ok {
					tables = append(tables, t.listScannedTables(subquery.Query)...)
				}
				return false
			})
		}
	}
	for _, child := range root.Children() {
		tables = append(tables, t.listScannedTables(child)...)
	}
	return tables
}

func (t assignmentTracer) listReadColumns(root sql.Node) (read columnSet) {
	for _, scanned := range t.listScannedTables(root) {
		read.addReadColumns(scanned)
	}
	return read
}

func (t *Transaction) recordEditedTable(table commit.TableID) {
	if index, isFound := slices.BinarySearch(t.editedTables, table); !isFound {
		t.editedTables = slices.Insert(t.editedTables, index, table)
	}
}

// totalsEditedRows reports whether query counts or sums rows of a table that the session has written. Two nodes that each add a row, and store
// the new total, have both missed a row. A migration that only derives totals gives the right ones on every node.
func (t assignmentTracer) totalsEditedRows(query sql.Node) bool {
	return slices.ContainsFunc(t.listTables(query), func(read *table) bool { return slices.Contains(getTransaction(t.ctx).editedTables, read.definition.ID) }) &&
		t.hasTotal(query)
}

// hasTotal reports whether query counts or sums rows.
func (t assignmentTracer) hasTotal(query sql.Node) bool {
	return t.hasCountLookup(query) || t.queryContains(query, func(inspected sql.Expression) bool {
		subquery, isSubquery := inspected.(*plan.Subquery)
		function, isFunction := inspected.(sql.FunctionExpression)
		return isSubquery && t.hasCountLookup(subquery.Query) ||
			isFunction && slices.Contains([]string{"count", "countdistinct", "sum"}, strings.ToLower(function.FunctionName()))
	})
}

// hasCountLookup reports whether query has a COUNT(*) that the planner has replaced by the table's stored row count.
func (t assignmentTracer) hasCountLookup(query sql.Node) (found bool) {
	transform.InspectWithOpaque(t.ctx, query, func(_ *sql.Context, node sql.Node) bool {
		_, isLookup := node.(*plan.TableCountLookup)
		found = found || isLookup
		return !found
	})
	return found
}
