package backend

import (
	"cmp"
	"maps"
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

// privateTableOrigin names the tables whose outside rows can have changed the values of a temporary or node-local table.
type privateTableOrigin struct {
	// total and absentKey are as in routineInputs.
	total, absentKey *schema.Table
	// partialUpdate is a table of which a part has selected the rows that an UPDATE, DELETE or upsert has changed. It does not apply to triggers.
	partialUpdate *schema.Table
}

func (r *sessionScopeReads) addPrivateTableOrigin(key privateTableKey, added privateTableOrigin) {
	if added == (privateTableOrigin{}) {
		return
	} else if r.inPrivateTables == nil {
		r.inPrivateTables = map[privateTableKey]privateTableOrigin{}
	}
	origin := r.inPrivateTables[key]
	r.inPrivateTables[key] = privateTableOrigin{cmp.Or(origin.total, added.total), cmp.Or(origin.absentKey, added.absentKey), cmp.Or(origin.partialUpdate, added.partialUpdate)}
}

// clearTemporaryTable must accompany the removal of all rows of the temporary table with branchName.
func (r *sessionScopeReads) clearTemporaryTable(branchName string) {
	delete(r.partialCopies, privateTableKey{branchName: branchName})
	delete(r.inPrivateTables, privateTableKey{branchName: branchName})
}

// recordPrivateTableWrite gives the table with key the origin of the running statement's inputs. Outside a partial cursor's loop,
// a routine's total reaches it only through the variables and conditions of that statement, as it reaches a trigger.
func (t *Transaction) recordPrivateTableWrite(key privateTableKey, isInsert bool) {
	session := &t.scopeReads
	total := cmp.Or(t.Statement.scopeReads.lasting.forSharedTables, session.inStatement.forSharedTables, session.inputs.total)
	if len(session.openCursors) > 0 {
		if total = cmp.Or(total, t.getInputTotals().forSharedTables); isInsert {
			session.recordPartialCopy(key, session.openCursors[0].table)
		}
	}
	session.addPrivateTableOrigin(key, privateTableOrigin{total: total, absentKey: session.inputs.absentKey})
}

// recordPrivateTableRead adds the origin of read, if it has one, to the running statement's inputs.
func (t *Transaction) recordPrivateTableRead(read *table) {
	if origin, hasOrigin := t.scopeReads.inPrivateTables[getPrivateTableKey(read.branchName, read.definition)]; hasOrigin {
		t.addPrivateTotal(origin.total)
		t.scopeReads.inputs.absentKey = cmp.Or(t.scopeReads.inputs.absentKey, origin.absentKey)
		t.Statement.scopeReads.unknown.add(unknownResults{forSharedTables: origin.partialUpdate})
		if origin.partialUpdate != nil && t.canAssignResult() {
			t.scopeReads.recordRoutineTotal(origin.partialUpdate, t.ProcedureDepth)
		}
	}
}

// listUpdatedPrivateTables returns the temporary and node-local tables whose existing rows node, an UPDATE or DELETE, changes.
// It omits a partial copy, which a routine updates as a work list.
func (t *Transaction) listUpdatedPrivateTables(ctx *sql.Context, node sql.Node) (updated []*table) {
	var targets []sql.Node
	if deletion, isDeletion := node.(*plan.DeleteFrom); isDeletion {
		targets = deletion.GetDeleteTargets()
	} else if join, isJoined := node.Children()[0].(*plan.UpdateJoin); isJoined {
		targets = slices.Collect(maps.Values(join.UpdateTargets))
	} else {
		targets = node.Children()
	}
	for _, target := range targets {
		for len(target.Children()) > 0 { // the subqueries of a filter are not targets
			target = target.Children()[0]
		}
		if tracer := (assignmentTracer{ctx: ctx}); tracer.hasPrivateTable(target) && t.findCopiedTable(tracer.listTables(target)[0]) == nil {
			updated = append(updated, tracer.listTables(target)[0])
		}
	}
	return updated
}

// addPrivateTotal records that the running statement has read a total of original, which can be nil, from a temporary or node-local table.
// It applies to that statement's triggers, and to later statements only if a variable or condition can receive it.
func (t *Transaction) addPrivateTotal(original *schema.Table) {
	if reads := &t.scopeReads; t.canAssignResult() {
		reads.inStatement.add(unknownResults{forSharedTables: original})
	} else {
		reads.inputs.total = cmp.Or(reads.inputs.total, original)
	}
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
// The result for one owner or key applies only to the variables that receive it. A routine's search of all owners also counts like a cursor's end.
func (t *Transaction) addIncompleteCopyScan(original *schema.Table, test absenceTest) {
	reads, unknown := &t.Statement.scopeReads, unknownResults{forSharedTables: original}
	if reads.unknown.add(unknown); test.ignoresOwner {
		reads.lasting.add(unknown)
	}
	if test.totalsOwners {
		t.addPrivateTotal(original)
	} else if t.canAssignResult() {
		if t.scopeReads.inputs.absentKey = original; test.ignoresOwner {
			t.scopeReads.recordRoutineTotal(original, t.ProcedureDepth)
		}
	}
}
