package backend

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/schema"
)

// This file follows a scoped node's totals through LAST_INSERT_ID, FOUND_ROWS and ROW_COUNT, as scope_reads.go does through variables.

// queryInfoReads is part of sessionScopeReads.
type queryInfoReads struct {
	// inInsertID applies while LAST_INSERT_ID() returns insertID. The end of a trigger or function can bring that value back.
	inInsertID unknownResults
	insertID   int64
	// isSelect is true if the last statement outside triggers and functions is a SELECT.
	isSelect bool
	rowCountReads
}

// rowCountReads describes the values of FOUND_ROWS() and ROW_COUNT().
type rowCountReads struct {
	// inLastQuery is a table of which the last or running query can have found only a part, and inPreviousQuery one for the query before that.
	inLastQuery, inPreviousQuery *schema.Table
	// isLastQueryByKey is the isCountedByKey of inLastQuery.
	isLastQueryByKey bool
	// inLastCopy and inPreviousCopy are the same for ROW_COUNT() after a write to a temporary or node-local table.
	// After a write to a replicated table, ROW_COUNT() is the number of rows that change on all nodes.
	inLastCopy, inPreviousCopy *schema.Table
}

// InsertIDAssignment is implemented by the argument of LAST_INSERT_ID.
type InsertIDAssignment interface{ AssignsInsertID() }

func assignsInsertID(ctx *sql.Context, root sql.Node) (isAssigned bool) {
	isAssignment := func(operand sql.Expression) bool {
		_, isArgument := operand.(InsertIDAssignment)
		return isArgument
	}
	transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
		if insert, isInsert := node.(*plan.InsertInto); isInsert {
			isAssigned = isAssigned || assignsInsertID(ctx, insert.Source)
		}
		if holder, hasExpressions := node.(sql.Expressioner); hasExpressions && !isAssigned {
			isAssigned = slices.ContainsFunc(holder.Expressions(), func(held sql.Expression) bool { return assignmentTracer{ctx: ctx}.operandContains(held, isAssignment) })
		}
		return !isAssigned
	})
	return isAssigned
}

// RecordInsertIDWrite must accompany each LAST_INSERT_ID(id).
func (t *Transaction) RecordInsertIDWrite(id int64) {
	if reads, unknown := &t.scopeReads, t.getUnknownInputs(); unknown.forSharedTables != nil || reads.insertID == id {
		reads.inInsertID, reads.insertID = unknown, id
	}
}

// RecordInsertIDRead must accompany each LAST_INSERT_ID() that returns id.
func (t *Transaction) RecordInsertIDRead(id int64) {
	if reads := &t.scopeReads; reads.insertID == id {
		reads.inStatement.add(reads.inInsertID)
	}
}

// RecordFoundRowsRead must accompany each FOUND_ROWS().
func (t *Transaction) RecordFoundRowsRead() {
	counted := t.scopeReads.inLastQuery
	if t.Statement.IsQuery {
		counted = t.scopeReads.inPreviousQuery
	}
	t.scopeReads.inStatement.add(unknownResults{forSharedTables: counted})
}

// RecordRowCountRead must accompany each ROW_COUNT().
func (t *Transaction) RecordRowCountRead() {
	counted := t.scopeReads.inPreviousCopy
	if t.Statement.scopeReads.root == nil { // the statement is being planned
		counted = t.scopeReads.inLastCopy
	}
	t.scopeReads.inStatement.add(unknownResults{forSharedTables: counted})
}

// startRowCounts precedes the execution of a statement's root. Only a SELECT replaces the value of FOUND_ROWS().
func (t *Transaction) startRowCounts() {
	reads := &t.scopeReads
	reads.inPreviousCopy, reads.inLastCopy = reads.inLastCopy, nil
	if !t.Statement.IsQuery {
		return
	}
	reads.inPreviousQuery = reads.inLastQuery
	if _, isSet := t.Statement.scopeReads.root.(*plan.Set); !isSet && (reads.isSelect || t.Statement.IsNested) {
		reads.inLastQuery = nil
	}
}

// SaveRowCountReads precedes a routine's expression. The caller runs restore if it restores FOUND_ROWS() and ROW_COUNT().
func SaveRowCountReads(ctx *sql.Context) (restore func()) {
	reads := &getTransaction(ctx).scopeReads
	saved := reads.rowCountReads
	return func() { reads.rowCountReads = saved }
}

// PublishPartialCount applies the running statement's scans to FOUND_ROWS() or ROW_COUNT(). It must follow each nested statement, which resets that.
func (t *Transaction) PublishPartialCount() {
	if counted := t.Statement.scopeReads.partiallyCounted; counted != nil && t.Statement.IsQuery {
		t.scopeReads.inLastQuery, t.scopeReads.isLastQueryByKey = counted, t.Statement.scopeReads.isCountedByKey
	} else if counted != nil {
		t.scopeReads.inLastCopy = counted
	}
}

// recordCountedScan follows the opening of a scan. A row count omits outside rows unless the scan is for owners or unique keys that the node has.
func (s *Scan) recordCountedScan(ctx *sql.Context) error {
	t, reads := s.transaction, &s.transaction.Statement.scopeReads
	if !t.Statement.IsQuery && reads.filledTable == nil && !reads.mayChangePrivateTable || reads.partiallyCounted != nil {
		return nil
	}
	counted, err := s.findPartiallyCountedTable(ctx)
	if reads.partiallyCounted = counted; counted != nil && reads.filledTable != nil {
		t.scopeReads.recordPartialCopy(getPrivateTableKey(reads.filledTable.branchName, reads.filledTable.definition), counted)
	}
	for _, updated := range reads.updatedTables {
		t.scopeReads.addPrivateTableOrigin(getPrivateTableKey(updated.branchName, updated.definition), privateTableOrigin{partialUpdate: counted})
	}
	if into, isInto := reads.root.(*plan.Into); isInto && counted != nil {
		t.recordUnassignedVariables(into, counted)
	}
	t.PublishPartialCount()
	return err
}

// recordUnassignedVariables gives the variables of into the origin that they have if its query finds no row. An assignment replaces that.
func (t *Transaction) recordUnassignedVariables(into *plan.Into, counted *schema.Table) {
	for _, assigned := range into.IntoVars {
		if variable, isUserVariable := assigned.(*expression.UserVar); isUserVariable {
			origin := t.scopeReads.inVariables[strings.ToLower(variable.Name)]
			origin.absentKey = counted
			t.scopeReads.setVariableOrigin(variable.Name, origin)
		}
	}
}

// findPartiallyCountedTable returns the table whose outside rows the scan can lack, or nil.
func (s *Scan) findPartiallyCountedTable(ctx *sql.Context) (*schema.Table, error) {
	if original, err := s.findIncompleteCopy(); original != nil {
		t := s.transaction
		selectsOwner, ownerErr := t.selectsCopyByOwner(ctx, listFixedColumns(ctx, t.Statement.scopeReads.root), original)
		t.Statement.scopeReads.isCountedByKey = selectsOwner
		return original, cmp.Or(err, ownerErr)
	}
	held, rule, err := s.transaction.provider.findScopeRule(s.source.GetView(), s.table.definition)
	if rule == nil || rule.Positions == nil {
		return nil, err
	}
	for _, keys := range s.remaining {
		coverage, err := s.findCoverage(held, rule, keys)
		if err != nil {
			return nil, err
		}
		isByKey, isComplete := coverage == coverageAbsentKey, coverage == coverageComplete
		if coverage == coverageAnyOwner {
			isByKey, isComplete = s.findOwnerConfinement(ctx)
		}
		if !isComplete || s.source.GetView().HasTailOfFormerScope() {
			s.transaction.Statement.scopeReads.isCountedByKey = isByKey && !s.source.GetView().HasTailOfFormerScope() || coverage == coverageAbsentKey
			return s.table.definition, nil
		}
	}
	return nil, nil
}
