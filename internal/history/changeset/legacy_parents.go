package changeset

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// This file opens a conflict for a merged child whose parent can be another insert than its branch saw. Formats 1 to 3 gave inserts no tags.

const firstTaggedFormatVersion = 4

// listDoubtedSubjects returns merge.RowConstraint.DoubtedSubjects for the references that a merge gives row, which is live.
func (p *recordPlanner) listDoubtedSubjects(row draftedRow) (subjects []uint32, _ error) {
	if p.plan.set.Kind != commit.KindMerge || p.plan.view.Store.GetInitialFormatVersion() >= firstTaggedFormatVersion {
		return nil, nil
	} else if p.parentRows == nil {
		p.parentRows = p.plan.view.NewRowReaders()
	}
	for _, key := range p.table.ForeignKeys {
		values, err := p.projection.GetValues(p.table, row.record.Key, row.after)
		reference := []byte(cascade.EncodeReference(key, values))
		if err != nil {
			return nil, err
		} else if len(reference) == 0 || key.Parent == nil || cascade.GetReferenceVersion(key, row.after).Dot.Epoch != 0 {
			continue
		}
		indexed := p.plan.findIndexedKey(key)
		if indexed.Parent == nil || p.plan.view.GetCatalog().Tables[key.Parent.ID] == nil {
			continue
		}
		err = p.parentRows.FindRowIDs(indexed.Parent, indexed.ParentIndex, reference, func(id merge.RowID) error {
			parent, err := p.parentRows.GetRow(key.Parent.ID, []byte(id.Key))
			if err == nil && parent.SelectRow(id.Generation).MayBeOtherInsert(p.plan.set.HasSeen) {
				subjects = append(subjects, merge.GetSubject(key, reference))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Compact(subjects), nil
}

func (p *Plan) doubtReferences() error {
	for _, row := range p.selectRows(func(row *plannedRow) bool { return len(row.doubtedSubjects) > 0 }) {
		if err := p.constrainRow(row, func(constraint *merge.RowConstraint) { constraint.DoubtedSubjects = row.getRow().doubtedSubjects }); err != nil {
			return err
		}
	}
	return nil
}
