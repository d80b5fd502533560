package changeset

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// This file opens a conflict for a merged child whose parent can be another insert than its branch saw. Formats 1 to 3 gave inserts no tags.
// It also opens one for a deleted child whose parent's deletion a refresh of those formats can have lost.

const firstTaggedFormatVersion = 4

// visitLegacyParents calls visit with each row of the view to which child refers by a key that isSelected selects, if the plan is a merge into a store of formats 1 to 3.
func (p *recordPlanner) visitLegacyParents(birthKey []byte, child *merge.Row, isSelected func(*schema.ForeignKey) bool,
	visit func(key *schema.ForeignKey, reference []byte, parent *merge.Row),
) error {
	if p.plan.set.Kind != commit.KindMerge || p.plan.view.Store.GetInitialFormatVersion() >= firstTaggedFormatVersion {
		return nil
	} else if p.parentRows == nil {
		p.parentRows = p.plan.view.NewRowReaders()
	}
	for _, key := range p.table.ForeignKeys {
		values, err := p.projection.GetValues(p.table, birthKey, child)
		reference := []byte(cascade.EncodeReference(key, values))
		if err != nil {
			return err
		} else if len(reference) == 0 || key.Parent == nil || !isSelected(key) {
			continue
		}
		indexed := p.plan.findIndexedKey(key)
		if indexed.Parent == nil || p.plan.view.GetCatalog().Tables[key.Parent.ID] == nil {
			continue
		}
		err = p.parentRows.FindRowIDs(indexed.Parent, indexed.ParentIndex, reference, func(id merge.RowID) error {
			parent, err := p.parentRows.GetRow(key.Parent.ID, []byte(id.Key))
			if err == nil {
				visit(key, reference, parent.SelectRow(id.Generation))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listDoubtedSubjects returns merge.RowConstraint.DoubtedSubjects for the references that a merge gives row, which is live.
func (p *recordPlanner) listDoubtedSubjects(row draftedRow) (subjects []uint32, _ error) {
	isWritten := func(key *schema.ForeignKey) bool { return cascade.GetReferenceVersion(key, row.after).Dot.Epoch == 0 }
	err := p.visitLegacyParents(row.record.Key, row.after, isWritten, func(key *schema.ForeignKey, reference []byte, parent *merge.Row) {
		if parent.MayBeOtherInsert(p.plan.set.HasSeen) {
			subjects = append(subjects, merge.GetSubject(key, reference))
		}
	})
	return slices.Compact(subjects), err
}

// parentRow names a row of the view.
type parentRow struct {
	table commit.TableID
	id    merge.RowID
}

// listMovedParents returns the parents of row, before the change, that a key update of formats 2 and 3 has copied.
func (p *recordPlanner) listMovedParents(row draftedRow) (parents []parentRow, _ error) {
	err := p.visitLegacyParents(row.record.Key, row.before, func(*schema.ForeignKey) bool { return true }, func(key *schema.ForeignKey, _ []byte, parent *merge.Row) {
		if parent.HasPreviousKey() {
			parents = append(parents, parentRow{key.Parent.ID, parent.GetID()})
		}
	})
	return parents, err
}

// keepChildrenOfMovedParents withholds each deletion that a refresh of format 3 carried, if a moved parent of its row stays. That refresh
// can have lost the deletion of the parent, which had removed the row.
func (p *Plan) keepChildrenOfMovedParents() error {
	staysLive := func(parent parentRow) bool {
		planned := p.findRow(parent.table, parent.id)
		return planned == nil || planned.isLive
	}
	for _, row := range p.selectRows(func(row *plannedRow) bool { return slices.ContainsFunc(row.movedParents, staysLive) }) {
		if _, err := p.withholdDeletion(row); err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) doubtReferences() error {
	for _, row := range p.selectRows(func(row *plannedRow) bool { return len(row.doubtedSubjects) > 0 }) {
		if err := p.constrainRow(row, func(constraint *merge.RowConstraint) { constraint.DoubtedSubjects = row.getRow().doubtedSubjects }); err != nil {
			return err
		}
	}
	return nil
}
