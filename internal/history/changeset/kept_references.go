package changeset

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// keepClearedReferences writes the references by key that a pending removal of their parent has cleared. keepChildren can only keep
// a reference that the view has at the child's key.
func (p *Plan) keepClearedReferences(key *schema.ForeignKey, planners *rowPlanners) error {
	var references map[parentRemoval]*viewReference
	tracer := referenceTracer{planners: planners, key: key}
	for child := range p.iterateRows(key.Child.ID) {
		if !child.showsNullReference(key) || child.isRemovalPending {
			continue
		}
		cleared, err := tracer.findClearedReference(child)
		if err == nil && cleared != nil && references == nil {
			references, err = p.indexViewReferences(key, planners)
		}
		if err == nil && cleared != nil {
			reference := p.findViewReference(references, key, cleared)
			if reference != nil && reference.parent.isRemovalPending {
				err = child.keepReference(reference, &tracer)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepReference adds reference to merge.ChangeLimits.KeptReferences, unless r would not show it in all columns of the foreign key.
// Below a NULL by which the node has cleared another reference, it is pending.
func (r *plannedRow) keepReference(reference *viewReference, tracer *referenceTracer) error {
	key, planners, isPending := tracer.key, tracer.planners, r.writesPendingNull(tracer.key)
	previous, encoded := r.limits, cascade.EncodeReference(key, reference.values)
	if former, err := tracer.readFormerReference(r); err != nil || isPending && (former == encoded || r.changesPresence()) {
		return err
	}
	annotation := commit.Annotation{Marks: commit.NewMarks(merge.MarkParents(key, []byte(encoded), []uint32{reference.identity}))}
	r.limits.KeptColumns = slices.DeleteFunc(slices.Clone(previous.KeptColumns), func(id commit.ColumnID) bool { return isReferenceColumn(key, id) })
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		kept := merge.Version{Column: key.Child.Columns[position].ID, Value: reference.values[position], Annotation: annotation}
		r.limits.KeptReferences = append(r.limits.KeptReferences, kept)
	}
	if err := planners.planRow(r); err != nil || r.references[slices.Index(r.table.ForeignKeys, key)] == encoded || isPending && r.showsNullReference(key) {
		return err
	}
	r.limits = previous
	return planners.planRow(r)
}
