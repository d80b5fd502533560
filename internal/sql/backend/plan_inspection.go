package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file finds the tables, columns and expressions of a plan.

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

type assignmentTracer struct {
	ctx  *sql.Context
	root sql.Node
}

// isTableScan reports whether source, a result of findSource, has the columns of a stored table. Any other source can compute its own from them.
func isTableScan(source sql.Node) bool {
	if alias, isAlias := source.(*plan.TableAlias); isAlias {
		source = alias.Child
	}
	_, isTable := source.(sql.TableNode)
	return isTable
}

// isComputedFrom reports whether column, which can be nil, is input or is generated from it.
func isComputedFrom(table *schema.Table, column, input *schema.Column) bool {
	return column != nil && (column == input || column.Generated.IsSet() && slices.ContainsFunc(table.Columns, func(operand *schema.Column) bool {
		return slices.Contains(column.Generated.Columns, operand.ID) && isComputedFrom(table, operand, input)
	}))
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

// visitAssignments calls visit for each stored table that one of assignments writes.
func (t assignmentTracer) visitAssignments(assignments []sql.Expression, visit func(index int, target *table, column *schema.Column)) {
	for index, assignment := range assignments {
		if field, isField := assignment.Children()[0].(*expression.GetField); isField {
			for _, target := range t.listTables(t.findSource(field)) {
				if column := target.definition.GetColumn(field.Name()); column != nil {
					visit(index, target, column)
				}
			}
		}
	}
}

func isReplicatedTable(read *table) bool { return !read.IsTemporary() && !read.definition.IsLocal }
