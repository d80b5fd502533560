package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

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

// addIncompleteCopyScan is addIncompleteScan for a partial copy of original. A total of several owners also applies to the statement's triggers.
// The result for one owner or key applies only to the variables that receive it.
func (t *Transaction) addIncompleteCopyScan(original *schema.Table, test absenceTest) {
	reads, unknown := &t.Statement.scopeReads, unknownResults{forSharedTables: original}
	if reads.unknown.add(unknown); !test.ignoresOwner {
		if t.canAssignResult() {
			t.scopeReads.inputs.absentKey = original
		}
	} else if reads.lasting.add(unknown); test.totalsOwners || t.canAssignResult() {
		t.scopeReads.inStatement.add(unknown)
	}
}
