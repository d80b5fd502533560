package conflict

import (
	"meshdb/internal/history"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// A preview names a conflict without its values, so it cannot tell its reader that two inserts are different entities.

type tableRowID struct {
	table commit.TableID
	row   merge.RowID
}

type childID struct {
	key *schema.ForeignKey
	row merge.RowID
}

// isShownToAuthor reports whether the request's author was shown open, and not only its count. Another client of the account can be another person.
func (r *resolution) isShownToAuthor(open *openConflict) bool {
	_, hasRevision := r.request.Revisions[open.getID()]
	return hasRevision || r.clientListings.find(open.getID()) != nil
}

// isBeyondPage reports whether the request comes from a page of a listing, and selects open although its author was not shown it.
func (r *resolution) isBeyondPage(open *openConflict) bool {
	return r.request.filter != nil && r.request.SkipsChanged && len(r.request.Revisions) > 0 && !r.isShownToAuthor(open)
}

// skipUnshownIdentity leaves open a conflict beyond the page whose resolution decides between two rows with one key: it would give a
// child to another parent than its author meant, or delete or show a hidden duplicate. checkBulkDecision does so for a collision.
func (r *resolution) skipUnshownIdentity(open *openConflict) error {
	if (open.IsHiddenDuplicate() || open.Kind == merge.ConflictForeignKey && r.request.Action == ActionKeep) && r.isBeyondPage(open) {
		return r.skipConflict(open)
	}
	return nil
}

// checkBulkDecision refuses to declare the inserts of row one entity in a bulk resolution, if that gives them each other's children,
// unless its author was shown open and has a preview. With Request.SkipsChanged, it leaves open a collision that was not shown,
// and one whose row has another conflict that stays open: the first decision on a row ends the choice to separate it.
func (r *resolution) checkBulkDecision(open *openConflict, row *draftRow) error {
	if len(row.stored.GetTags()) < 2 || !row.stored.HasCollisionIn(open.getColumn()) {
		return nil
	} else if err := r.addJoinedRow(open, row); err != nil || r.request.filter == nil {
		return err
	}
	isShown := r.isShownToAuthor(open)
	isSkippable, isDecided := r.request.SkipsChanged && !isShown, isShown && r.request.isPreviewed()
	if r.isBeyondPage(open) || r.rowsWithSkips[tableRowID{open.Table.ID, open.GetRowID()}] {
		return r.skipConflict(open)
	}
	values, err := new(merge.Projection).GetValues(row.table, row.record.BirthKey, row.stored)
	if values == nil {
		return err
	}
	var childTable *schema.Table
	err = visitChildren(r.parents, row.table, row.stored, values, func(key *schema.ForeignKey, child *merge.Row) error {
		// A child whose conflict was accepted still belongs to one insert.
		if childTable = key.Child; isDecided {
			if r.decidedChildren == nil {
				r.decidedChildren = map[childID]bool{}
			}
			r.decidedChildren[childID{key, child.GetID()}] = true
		}
		return nil
	})
	if err == nil && childTable == nil && !isDecided {
		childTable, err = r.findTableWithUnindexedChild(row.table)
	}
	if err != nil || childTable == nil || isDecided {
		return err
	} else if isSkippable {
		return r.skipConflict(open)
	}
	return row.refuse("was inserted on several nodes, and rows of table " + childTable.Name + " can belong to only one of those inserts; " +
		"resolve conflict " + open.getID() + " by itself, or list it and pass the preview token of a dry run")
}

// addJoinedRow adds row, whose inserts the resolution of open declares one entity, to Result.JoinedRows.
func (r *resolution) addJoinedRow(open *openConflict, row *draftRow) error {
	if row.isJoined || !r.request.IncludesDetails {
		return nil
	}
	if row.isJoined, r.joinedCount = true, r.joinedCount+1; len(r.joinedRows) == maxListedRowCount {
		return nil
	}
	name, err := history.NameRow(open.Table, open.RowKey, row.stored)
	r.joinedRows = append(r.joinedRows, name)
	return err
}

// findTableWithUnindexedChild returns a table with an open conflict that can hold a child which no index finds under the parent's shown
// values: a hidden row, a losing reference, or a reference to a losing UNIQUE value. A scoped node can lack any child.
func (r *resolution) findTableWithUnindexedChild(parent *schema.Table) (*schema.Table, error) {
	for _, key := range parent.ReferencedBy {
		if r.view.GetState().IsScoped {
			return key.Child, nil
		}
		candidates := []merge.Conflict{{Kind: merge.ConflictDelete}}
		if key.RefersToUniqueIndex() {
			candidates = append(candidates, merge.Conflict{Kind: merge.ConflictForeignKey, Subject: uint64(key.ID)})
		}
		for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
			candidates = append(candidates, merge.Conflict{Kind: merge.ConflictUpdate, Subject: uint64(key.Child.Columns[position].ID)})
		}
		if open, err := r.view.FindOpenConflicts(key.Child, candidates); err != nil || len(open) > 0 {
			return key.Child, err
		}
	}
	return nil, nil
}

// skipUndecidedChild leaves open, a foreign_key conflict, to the decision on its parent's collision, which checkBulkDecision can have skipped.
func (r *resolution) skipUndecidedChild(open *openConflict) error {
	if r.request.filter == nil || r.isShownToAuthor(open) && len(r.rowsWithSkips) == 0 {
		return nil
	} else if err := r.loadDetail(open); err != nil || open.detail.Cause != causeConcurrentInserts {
		return err
	} else if !r.request.SkipsChanged {
		r.unshownChildren = append(r.unshownChildren, open)
		return nil
	}
	return r.skipConflict(open)
}

// checkUnshownChildren refuses to give the row of a collision a child that was not shown, unless the resolution has decided that collision.
func (r *resolution) checkUnshownChildren() error {
	for _, open := range r.unshownChildren {
		if !r.decidedChildren[childID{getForeignKey(&open.Conflict), open.GetRowID()}] {
			return history.NewRowError(open.name, "%s refers to a key that was inserted on several nodes, and can belong to only one of those inserts; "+
				"resolve the parent's conflict first, or list conflict %s", open.name, open.getID())
		}
	}
	return nil
}

// skipConflict makes the next attempt at the resolution omit open.
func (r *resolution) skipConflict(open *openConflict) error {
	err := r.loadDetail(open) // it sets open.name
	r.changed = append(r.changed, open)
	return err
}
