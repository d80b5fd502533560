package conflict

import (
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// A preview names a conflict without its values, so it cannot tell its reader that two inserts are different entities.

// isShownToAuthor reports whether the request's author was shown open, and not only its count.
func (r *resolution) isShownToAuthor(open *openConflict) bool {
	_, hasRevision := r.request.Revisions[open.getID()]
	return hasRevision || r.ownListings.find(open.getID()) != nil
}

// checkBulkDecision refuses to declare the inserts of row one entity in a bulk resolution, if that gives them each other's children,
// unless its author was shown open and has a preview. With Request.SkipsChanged, it leaves a collision that was not shown open.
func (r *resolution) checkBulkDecision(open *openConflict, row *draftRow) error {
	if r.request.filter == nil || len(row.stored.GetTags()) < 2 || !row.stored.HasCollisionIn(open.getColumn()) {
		return nil
	}
	isShown := r.isShownToAuthor(open)
	isSkippable := r.request.SkipsChanged && !isShown
	if isShown && r.request.isPreviewed() {
		return nil
	} else if isSkippable && len(r.request.Revisions) > 0 { // the request comes from a page of a listing
		return r.skipConflict(open)
	}
	values, err := new(merge.Projection).GetValues(row.table, row.record.BirthKey, row.stored)
	if values == nil {
		return err
	}
	var childTable *schema.Table
	err = visitChildren(r.parents, row.table, row.stored, values, func(key *schema.ForeignKey, child *merge.Row) error {
		if childTable == nil && child.HasUncertainParent(key, row.stored) {
			childTable = key.Child
		}
		return nil
	})
	if err != nil || childTable == nil {
		return err
	} else if isSkippable {
		return r.skipConflict(open)
	}
	return row.refuse("was inserted on several nodes, and rows of table " + childTable.Name + " belong to only one of those inserts; " +
		"resolve conflict " + open.getID() + " by itself, or list it and pass the preview token of a dry run")
}

// skipUndecidedChild leaves open, a foreign_key conflict, to the decision on its parent's collision, which checkBulkDecision can have skipped.
func (r *resolution) skipUndecidedChild(open *openConflict) error {
	if r.request.filter == nil || !r.request.SkipsChanged || r.isShownToAuthor(open) && !r.hasSkipped {
		return nil
	} else if err := r.loadDetail(open); err != nil || open.detail.Cause != causeConcurrentInserts {
		return err
	}
	return r.skipConflict(open)
}

// skipConflict makes the next attempt at the resolution omit open.
func (r *resolution) skipConflict(open *openConflict) error {
	err := r.loadDetail(open) // it sets open.name
	r.changed = append(r.changed, open)
	return err
}
