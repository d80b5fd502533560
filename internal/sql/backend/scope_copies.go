package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file follows a scoped node's rows into temporary and node-local tables. A partial copy is such a table to which a full node could have
// written more rows. Each of its rows is valid, so only a result that depends on absent rows counts as a total, and only for shared tables.

// privateTableKey has the branchName of a temporary table, which outlasts its schema changes, or also the ID of a node-local one.
type privateTableKey struct {
	branchName string
	id         commit.TableID
}

func getPrivateTableKey(branchName string, definition *schema.Table) privateTableKey {
	if isTemporary(branchName) {
		return privateTableKey{branchName: branchName}
	}
	return privateTableKey{branchName, definition.ID}
}

// recordPartialCopy notes that the table with key has a part of the rows of original.
func (r *sessionScopeReads) recordPartialCopy(key privateTableKey, original *schema.Table) {
	if r.partialCopies == nil {
		r.partialCopies = map[privateTableKey]*schema.Table{}
	}
	r.partialCopies[key] = original
}

// findCopiedTable returns the table of which read is a partial copy, or nil.
func (t *Transaction) findCopiedTable(read *table) *schema.Table {
	return t.scopeReads.partialCopies[getPrivateTableKey(read.branchName, read.definition)]
}

// findIncompleteCopy is findCopiedTable for the scan's table. It returns nil if the scan is only for unique keys that the copy has.
func (s *Scan) findIncompleteCopy() (*schema.Table, error) {
	original := s.transaction.findCopiedTable(s.table)
	if original == nil || slices.ContainsFunc(s.remaining, func(keys keyRange) bool { return !s.isUniqueLookup(keys) }) {
		return original, nil
	}
	for _, keys := range s.remaining {
		if isFound, err := s.hasEntry(keys); !isFound || err != nil {
			return original, err
		}
	}
	return nil, nil
}

// selectsCopyByOwner reports whether fixed has the owner key of original, or a unique key of it or the copy. The columns of a copy are matched by name, like those of a derived table.
func (t *Transaction) selectsCopyByOwner(ctx *sql.Context, fixed []fixedColumn, original *schema.Table) (bool, error) {
	opened, err := t.open(ctx, "")
	if err != nil {
		return false, err
	}
	held, rule, err := t.provider.findScopeRule(opened.GetView(), original)
	if rule == nil || rule.Positions == nil {
		return false, err
	}
	fixed = slices.Clone(fixed)
	for index := range fixed {
		if source := fixed[index].source; source != nil && t.findCopiedTable(source) != nil {
			if hasUniqueKey(fixed, source.definition) {
				return true, nil
			}
			fixed[index].source = nil
		}
	}
	isPerOwner, _ := findOwnerSelection(fixed, held, rule)
	return isPerOwner, nil
}

// addIncompleteCopyScan is addIncompleteScan for scanned, a partial copy. A total of several owners also applies to the statement's triggers.
// The result for one owner or key applies only to the variables that receive it. An insert that reads its own target, as to number a queue,
// only adds to that partial copy.
func (t *Transaction) addIncompleteCopyScan(scanned *table, test absenceTest) {
	original := t.findCopiedTable(scanned)
	reads, unknown := &t.Statement.scopeReads, unknownResults{forSharedTables: original}
	if reads.unknown.add(unknown); !test.ignoresOwner {
		if t.canAssignResult() {
			t.scopeReads.inputs.absentKey = original
		}
	} else if filled := reads.filledTable; filled != nil && !t.canAssignResult() &&
		getPrivateTableKey(filled.branchName, filled.definition) == getPrivateTableKey(scanned.branchName, scanned.definition) {
		return
	} else if reads.lasting.add(unknown); test.totalsOwners || t.canAssignResult() {
		t.scopeReads.inStatement.add(unknown)
	}
}

// usesPrivateTableOnlyAsTarget reports whether root is an insert that updates no row, and whose source reads no temporary or node-local table.
func (t assignmentTracer) usesPrivateTableOnlyAsTarget(root sql.Node) bool {
	for len(root.Children()) > 0 {
		if insert, isInsert := root.(*plan.InsertInto); isInsert {
			return !insert.OnDupExprs.HasUpdates() && !t.hasPrivateTable(insert.Source)
		}
		root = root.Children()[0]
	}
	return false
}

// isolatedQuery is operator.IsolatedQuery, the root of a subquery's plan.
type isolatedQuery interface {
	sql.Node
	AddColumn(reference sql.Expression) sql.Expression
}

// findsAnyRowOfCopy reports whether query has LIMIT 1 and no condition, like the plan of a plain EXISTS, and reads a partial copy that has a row.
// A full node can then find the same row.
func (t *Transaction) findsAnyRowOfCopy(ctx *sql.Context, query sql.Node) bool {
	tables := assignmentTracer{ctx: ctx}.listTables(query)
	if len(tables) != 1 || t.findCopiedTable(tables[0]) == nil {
		return false
	}
	for isLimitedToOne := false; ; {
		switch node := query.(type) {
		case *plan.Limit:
			query, isLimitedToOne = node.Child, node.Limit.String() == "1"
		case *plan.Project, *plan.TableAlias, isolatedQuery:
			query = node.Children()[0]
		case *plan.ResolvedTable:
			opened, err := t.open(ctx, tables[0].branchName)
			if err != nil { // the scan reports it
				return false
			}
			hasRow, err := (&Scan{table: tables[0], index: tables[0].definition.Primary, source: opened}).hasEntry(keyRange{})
			return isLimitedToOne && hasRow && err == nil
		default:
			return false
		}
	}
}
