package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/model/value"
)

// A sort, join or LIMIT discards rows, and a projection discards the columns of a view. So the scans below such a node leave a lazyValue
// in each column that no expression reads, and its own result gets the content.

// lazyDeferral is the rows of such a node.
type lazyDeferral struct {
	sql.RowIter
	// columns has the lazy columns that the scans below the node do not load.
	columns []deferredColumn
	// enclosing is Statement.deferral outside this one's calls.
	enclosing *lazyDeferral
}

type deferredColumn struct {
	scanned sql.Node
	name    string // lowercase
}

// BuildWithDeferredValues returns nil unless node can pass on lazy values without their content.
func BuildWithDeferredValues(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, outerRow sql.Row) (_ sql.RowIter, err error) {
	switch node := node.(type) {
	case *plan.Limit, *plan.Offset, *plan.TopN, *plan.Sort, *plan.JoinNode, *plan.Project, *plan.GroupBy, *plan.Window:
	case *plan.Filter:
		if _, isJoined := node.Child.(*plan.JoinNode); !isJoined { // a scan tests the condition first
			return nil, nil
		}
	default:
		return nil, nil
	}
	columns := appendLazyColumns(nil, node)
	if len(columns) == 0 {
		return nil, nil
	}
	statement := &getTransaction(ctx).Statement
	if _, isInsert := statement.Write.Plan.(*plan.InsertInto); statement.Write.Plan != nil && !isInsert {
		return nil, nil // WritePlan decides
	}
	reads := largeColumnReads{isRead: map[string]bool{}, isStored: map[string]bool{}, isAlias: map[string]bool{}, isFullyRead: map[sql.Node]bool{}}
	reads.addNode(ctx, node, true)
	columns = slices.DeleteFunc(columns, func(column deferredColumn) bool {
		return reads.mayRead(column.name) || reads.isFullyRead[column.scanned] || statement.deferral.includes(column)
	})
	if len(columns) == 0 {
		return nil, nil
	}
	deferral := &lazyDeferral{columns: columns}
	defer deferral.activate(statement)()
	deferral.RowIter, err = builder.Build(ctx, node, outerRow)
	return deferral, err
}

// activate makes d apply to the scans until deactivate is called.
func (d *lazyDeferral) activate(statement *Statement) (deactivate func()) {
	d.enclosing, statement.deferral = statement.deferral, d
	return func() { statement.deferral = d.enclosing }
}

// includes also searches the enclosing deferrals. d can be nil.
func (d *lazyDeferral) includes(column deferredColumn) bool {
	return d != nil && (slices.Contains(d.columns, column) || d.enclosing.includes(column))
}

func (d *lazyDeferral) Next(ctx *sql.Context) (sql.Row, error) {
	defer d.activate(&getTransaction(ctx).Statement)()
	row, err := d.RowIter.Next(ctx)
	if err != nil {
		return nil, err
	}
	row = slices.Clone(row) // a hash table can hold the original
	return row, LoadLazyValues(ctx, row, func(columnName string) bool {
		return slices.ContainsFunc(d.columns, func(column deferredColumn) bool { return column.name == columnName })
	})
}

// passesValuesOn reports whether node reads the columns of its input only through its expressions.
func passesValuesOn(node sql.Node) bool {
	switch node := node.(type) {
	case *plan.JoinNode:
		return !node.Op.IsFullOuter()
	case *plan.Limit, *plan.Offset, *plan.TopN, *plan.Sort, *plan.Filter, *plan.Project, *plan.TableAlias, *plan.HashLookup, *plan.PrependNode,
		*plan.Having, *plan.GroupBy, *plan.Window, *plan.SubqueryAlias, *plan.CachedResults:
		return true
	}
	return false
}

func findScannedTable(node sql.Node) (scanned *table) {
	switch node := node.(type) {
	case *plan.ResolvedTable:
		scanned, _ = node.UnderlyingTable().(*table)
	case *plan.IndexedTableAccess:
		scanned, _ = node.Table.(*table)
	}
	return scanned
}

// FindLazyColumns returns the IDs of the lazy columns of node, if that is a stored table or its alias.
func FindLazyColumns(node sql.Node) (lazy sql.ColSet) {
	named, hasColumns := node.(plan.TableIdNode)
	if alias, isAlias := node.(*plan.TableAlias); isAlias {
		node = alias.Child
	}
	scanned := findScannedTable(node)
	if !hasColumns || scanned == nil || !scanned.definition.MayHoldReferences {
		return lazy
	}
	firstID, _ := named.Columns().Next(1)
	for column, position := range scanned.positions {
		if scanned.definition.Columns[position].MayHoldReferences {
			lazy.Add(firstID + sql.ColumnId(column))
		}
	}
	return lazy
}

func appendLazyColumns(columns []deferredColumn, node sql.Node) []deferredColumn {
	if scanned := findScannedTable(node); scanned != nil && scanned.definition.MayHoldReferences {
		for _, position := range scanned.readPositions {
			if column := scanned.definition.Columns[position]; column.MayHoldReferences {
				columns = append(columns, deferredColumn{node, strings.ToLower(column.Name)})
			}
		}
	} else if passesValuesOn(node) {
		for _, child := range node.Children() {
			columns = appendLazyColumns(columns, child)
		}
	}
	return columns
}

// largeColumnReads has the lowercase names of the fields that a plan's expressions read, and whose type can hold a lazy value.
type largeColumnReads struct {
	isRead, isStored, isAlias map[string]bool
	// isFullyRead has the scans whose rows go to other nodes too. The references of one WITH query can share a scan.
	isFullyRead map[sql.Node]bool
}

// mayRead takes a name that is not only a stored column's for a read of any column.
func (r largeColumnReads) mayRead(columnName string) bool {
	for name := range r.isRead {
		if name == columnName || !r.isStored[name] || r.isAlias[name] {
			return true
		}
	}
	return false
}

// addNode takes isPassedOn as true if only nodes for which passesValuesOn holds are above node.
func (r largeColumnReads) addNode(ctx *sql.Context, node sql.Node, isPassedOn bool) {
	if scanned := findScannedTable(node); scanned != nil {
		for _, column := range scanned.definition.Columns {
			r.isStored[strings.ToLower(column.Name)] = true
		}
		r.isFullyRead[node] = r.isFullyRead[node] || !isPassedOn
	} else if derived, isDerived := node.(*plan.SubqueryAlias); isDerived {
		for _, name := range derived.ColumnNames {
			r.isAlias[strings.ToLower(name)] = true
		}
	}
	isPassedOn = isPassedOn && passesValuesOn(node)
	_, isProjection := node.(*plan.Project)
	if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
		for _, operand := range holder.Expressions() {
			if alias, isAlias := operand.(*expression.Alias); isAlias {
				r.isAlias[strings.ToLower(alias.Name())], operand = true, alias.Child
			}
			if !isField(operand) || !isProjection || !isPassedOn {
				r.addExpression(ctx, operand)
			}
		}
	}
	for _, child := range node.Children() {
		r.addNode(ctx, child, isPassedOn)
	}
}

func (r largeColumnReads) addExpression(ctx *sql.Context, operand sql.Expression) {
	switch operand := operand.(type) {
	case nil:
	case *expression.GetField:
		if text, isString := operand.Type(ctx).(sql.StringType); isString && text.MaxByteLength() >= value.MinReferencedLength {
			r.isRead[strings.ToLower(operand.Name())] = true
		}
	case *plan.Subquery:
		r.addNode(ctx, operand.Query, false)
	default:
		if isNullTestOfColumn(operand) {
			return
		}
		for _, child := range operand.Children() {
			r.addExpression(ctx, child)
		}
	}
}

func isNullTestOfColumn(operand sql.Expression) bool {
	test, isNullTest := operand.(*expression.IsNull)
	return isNullTest && isField(test.Child)
}

func isField(operand sql.Expression) bool {
	_, isGetField := operand.(*expression.GetField)
	return isGetField
}
