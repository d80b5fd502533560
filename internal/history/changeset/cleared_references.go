package changeset

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A restore gives a detached child to the parent whose reference the NULL has superseded. This file handles the children that had
// another parent on the branch than in the view.

// parentRemoval is a branch's commit and a referenced value of a row that it removed.
type parentRemoval struct {
	dot       causal.Dot
	reference string
}

// removedParents indexes the rows of a foreign key's parent table that a branch has removed, by their referenced values in the view.
type removedParents struct {
	// heldValues lists the values that the row has had, starting with the view's.
	heldValues map[string][]string
	// isUnchanged holds the removals of the rows that have had no other value.
	isUnchanged map[parentRemoval]bool
	// viewReferences is the result of indexViewReferences.
	viewReferences map[parentRemoval]*viewReference
}

// recordClearedReferences applies recordClearedReference to the rows that can have been children of a row that the branch removed.
func (p *Plan) recordClearedReferences(key *schema.ForeignKey, planners *rowPlanners) error {
	var parents *removedParents
	tracer := referenceTracer{planners: planners, key: key}
	for child := range p.iterateRows(key.Child.ID) {
		cleared, err := tracer.findClearedReference(child)
		if err == nil && cleared != nil && parents == nil {
			parents, err = p.indexRemovedParents(key, planners)
		}
		if err == nil && cleared != nil && len(parents.heldValues) > 0 {
			err = p.recordClearedReference(child, cleared, parents, &tracer)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) indexRemovedParents(key *schema.ForeignKey, planners *rowPlanners) (*removedParents, error) {
	parents := &removedParents{heldValues: map[string][]string{}, isUnchanged: map[parentRemoval]bool{}}
	for parent := range p.iterateRows(key.Parent.ID) {
		if !parent.isReplaced && (parent.isShown || !parent.writesPresence) {
			continue
		}
		held, err := planners.listHeldValues(childSearch{key, true}, key.Parent, parent.Key, cascade.EncodeReferenced)
		if err != nil {
			return nil, err
		}
		removals, err := p.listRemovals(parent, nil)
		if err != nil {
			return nil, err
		} else if len(held) > 0 && len(removals) > 0 {
			parents.heldValues[held[0]] = held
			// Any later removal can be that of another row with the key. A refresh's cleared references have no origin.
			parents.isUnchanged[parentRemoval{removals[0], held[0]}] = len(held) == 1
			if first := parent.Operations[0]; first.Header.Kind == commit.KindMerge && first.mayRemoveRow() {
				parents.isUnchanged[parentRemoval{first.Header.Dot, held[0]}] = len(held) == 1
			}
			for _, deletion := range parent.listRepeatedDeletions() {
				parents.isUnchanged[parentRemoval{deletion, held[0]}] = len(held) == 1
			}
		}
	}
	var err error
	parents.viewReferences, err = p.indexViewReferences(key, planners)
	return parents, err
}

// listRepeatedDeletions returns the branch's commits that deleted the first row at the key of r again, after reverts had restored it.
func (r *plannedRow) listRepeatedDeletions() (deletions []causal.Dot) {
	var first *merge.Version
	for _, encoded := range r.Operations {
		switch presence, _ := encoded.readPresence(); {
		case presence == nil:
		case presence.GetOwnMove() != nil, first != nil && presence.Generation != first.Generation,
			!presence.IsDeletion() && (first == nil || presence.Kind != commit.KindRevert):
			return deletions
		case first == nil:
			first = presence
		case presence.IsDeletion():
			deletions = append(deletions, presence.Dot)
		}
	}
	return deletions
}

// translateReference returns the values by which a restore finds the parent of cleared, or nil if there are none.
func (p *Plan) translateReference(parents *removedParents, key *schema.ForeignKey, cleared *clearedReference) []value.Value {
	if parents.isUnchanged[parentRemoval{cleared.writer, cascade.EncodeReference(key, cleared.values)}] {
		return cleared.values
	} else if translated := p.findViewReference(parents.viewReferences, key, cleared); translated != nil && translated.parent.removesRow {
		return translated.values
	}
	return nil
}

// recordClearedReference sets merge.ChangeLimits.ClearedReferences of child if a restore can find the parent that cleared refers to.
// Otherwise it gives the NULL an origin, so that the restore of the view's parent leaves it.
func (p *Plan) recordClearedReference(child *plannedRow, cleared *clearedReference, parents *removedParents, tracer *referenceTracer) error {
	key, planners := tracer.key, tracer.planners
	reference := cascade.EncodeReference(key, cleared.values)
	former, err := tracer.readFormerReference(child)
	if err != nil || reference != "" && (reference == former || slices.Contains(parents.heldValues[former], reference)) {
		return err
	}
	isPending, values := child.writesPendingNull(key), p.translateReference(parents, key, cleared)
	// After a change of presence, a pending NULL can be that of another row with the key.
	if !child.isShown || isPending && (child.changesPresence() || !child.showsNullReference(key)) || values == nil {
		if isPending || parents.heldValues[former] != nil {
			return child.separateDetachment(key, cleared.writer, planners)
		}
		return nil
	}
	if child.limits.ClearedReferences == nil {
		child.limits.ClearedReferences = map[commit.ColumnID]value.Value{}
	}
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		id := key.Child.Columns[position].ID
		child.limits.ClearedReferences[id] = values[position]
		delete(child.detachmentOrigins, id)
	}
	if isPending {
		return child.separateDetachment(key, cleared.writer, planners)
	}
	return planners.planRow(child)
}
