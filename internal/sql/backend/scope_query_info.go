package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/schema"
)

// This file follows a scoped node's totals through LAST_INSERT_ID and FOUND_ROWS, as scope_reads.go does through variables.

// queryInfoReads is part of sessionScopeReads.
type queryInfoReads struct {
	// inInsertID applies while LAST_INSERT_ID() returns insertID. The end of a trigger or function can bring that value back.
	inInsertID unknownResults
	insertID   int64
	// inLastQuery is a table of which the last or running query can have found only a part, and inPreviousQuery one for the query before that.
	inLastQuery, inPreviousQuery *schema.Table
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
	if reads := &t.scopeReads; reads.inStatement.forSharedTables != nil || reads.insertID == id {
		reads.inInsertID, reads.insertID = reads.inStatement, id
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

// recordCountedScan follows the opening of a scan. FOUND_ROWS() counts only the scope's rows unless the scan is for named owners or unique keys.
func (s *Scan) recordCountedScan() error {
	t := s.transaction
	if !t.provider.isScoped || !t.Statement.IsQuery || s.source == nil || t.scopeReads.inLastQuery != nil {
		return nil
	}
	_, rule, err := t.provider.findScopeRule(s.source.GetView(), s.table.definition)
	if rule != nil && rule.Positions != nil && slices.ContainsFunc(s.remaining, func(keys keyRange) bool {
		return (!keys.isPoint || !s.index.Unique) && (rule.Parent == nil || findOwnerInRange(rule, s.index, keys) == nil)
	}) {
		t.scopeReads.inLastQuery = s.table.definition
	}
	return err
}
