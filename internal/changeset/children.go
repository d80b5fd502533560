package changeset

import (
	"cmp"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// This file relates the removal of a parent to what the same transaction did to its children, by a referential action
// or by its own statements.

// listRemovals returns the commits whose effect on row, or its inverse, can remove it or, unless key is nil, set its
// reference to NULL. A revert counts only the commits that restore rows, since it removes inserted rows one by one.
func (p *Plan) listRemovals(row *plannedRow, key *schema.ForeignKey) (dots []causal.Dot, _ error) {
	var operation commit.Operation
	for _, encoded := range row.Operations {
		if kind := encoded.Header.Kind; p.set.Kind == commit.KindRevert && kind != commit.KindRevert && kind != commit.KindResolution {
			continue
		}
		if err := encoded.Decode(&operation); err != nil {
			return nil, err
		}
		switch first := operation.Writes[0]; {
		case key != nil:
			if slices.ContainsFunc(operation.Writes, func(write commit.Write) bool { return write.Column == key.Columns[0].ID }) {
				dots = append(dots, encoded.Header.Dot)
			}
		case first.Column != commit.PresenceColumn || first.Priority == commit.Pending:
		case encoded.Header.Kind == commit.KindMerge: // a refresh; see separateDeletions
			dots = append(dots, cmp.Or(first.Origin, encoded.Header.Dot))
		default:
			dots = append(dots, encoded.Header.Dot)
		}
	}
	return dots, nil
}

// isRemovedWith reports whether one commit is behind the removal of parent and that of child or, unless key is nil, of its reference.
func (p *Plan) isRemovedWith(parent, child *plannedRow, key *schema.ForeignKey) (bool, error) {
	parentDots, err := p.listRemovals(parent, nil)
	if err != nil {
		return false, err
	}
	childDots, err := p.listRemovals(child, key)
	for _, encoded := range parent.Operations {
		if key != nil && encoded.Header.Kind == commit.KindMerge { // a refresh gives no origin to a reference
			parentDots = append(parentDots, encoded.Header.Dot)
		}
	}
	return slices.ContainsFunc(childDots, func(dot causal.Dot) bool { return slices.Contains(parentDots, dot) }), err
}

// keepChildren makes pending what the removal of parent, which stays shown under its key or another, did to its children. It
// returns the changed children.
func (p *Plan) keepChildren(parent *plannedRow, planners *rowPlanners) (kept []*plannedRow, err error) {
	if kept, err = p.keepChildrenByKeys(parent, parent.table, parent.referenced, planners); err != nil {
		return nil, err
	}
	children, err := p.keepChildrenByDroppedKeys(parent, planners)
	return append(kept, children...), err
}

// keepChildrenByKeys is keepChildren for table.ReferencedBy, to which ownReferenced, the values of parent, is parallel.
func (p *Plan) keepChildrenByKeys(parent *plannedRow, table *schema.Table, ownReferenced []string, planners *rowPlanners) (kept []*plannedRow, _ error) {
	referenced, err := p.listReferencedByMovedRow(parent, table)
	if parent.isRemovalPending && ownReferenced != nil {
		referenced = append(referenced, ownReferenced)
	}
	for index := 0; index < len(referenced) && err == nil; index++ {
		var children []*plannedRow
		children, err = p.keepChildrenOf(parent, table.ReferencedBy, referenced[index], planners)
		kept = append(kept, children...)
	}
	return kept, err
}

// listReferencedByMovedRow returns a plannedRow.referenced for each key that the row has which left the key of parent, unless
// the plan removes it there.
func (p *Plan) listReferencedByMovedRow(parent *plannedRow, table *schema.Table) (referenced [][]string, err error) {
	if !parent.isMovedRowKept || len(table.ReferencedBy) == 0 {
		return nil, nil
	}
	planner := p.newRowPlanner(table)
	defer planner.close(&err)
	stored, err := planner.rows.GetRow(parent.Key)
	if err != nil {
		return nil, err
	}
	var source merge.Row // stored is valid only until the next read
	if err := source.Decode(stored.Append(nil)); err != nil {
		return nil, err
	}
	keys, err := source.FindMovedKeys(parent.Key, planner.rows.GetRow)
	for _, key := range keys {
		if planned := p.findRow(parent.table.ID, []byte(key)); planned != nil && planned.removesRow {
			continue
		}
		moved, err := planner.rows.GetRow([]byte(key))
		if err != nil {
			return nil, err
		}
		values, err := planner.projection.GetValues(table, []byte(key), moved)
		if err != nil {
			return nil, err
		} else if values != nil {
			referenced = append(referenced, planner.encodeReferenced(values))
		}
	}
	return referenced, err
}

// keepChildrenOf is keepChildren for the children of referenced, which is parallel to keys.
func (p *Plan) keepChildrenOf(parent *plannedRow, keys []*schema.ForeignKey, referenced []string, planners *rowPlanners) (kept []*plannedRow, err error) {
	for keyIndex, key := range keys {
		if referenced[keyIndex] == "" {
			continue
		}
		err := p.view.FindRows(key.Child, key.ChildIndex, []byte(referenced[keyIndex]), func(childKey []byte) error {
			child := p.findRow(key.Child.ID, childKey)
			if child == nil {
				return nil
			}
			isKept, err := p.restrictChild(parent, child, key)
			if isKept {
				kept, err = append(kept, child), planners.planRow(child)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return kept, nil
}

// restrictChild keeps child, or its reference by key, if the removal of parent takes it away. It reports whether it did.
func (p *Plan) restrictChild(parent, child *plannedRow, key *schema.ForeignKey) (isKept bool, err error) {
	if (child.isDeleted() && !child.isMoved || child.isReplaced) && !child.limits.KeepsShown {
		isKept, err = p.isRemovedWith(parent, child, nil)
		child.limits.KeepsShown = isKept
	} else if child.isShown && child.clearsReference(key) && !slices.Contains(child.limits.KeptColumns, key.Columns[0].ID) {
		if isKept, err = p.isRemovedWith(parent, child, key); isKept {
			for _, column := range key.Columns {
				child.limits.KeptColumns = append(child.limits.KeptColumns, column.ID)
			}
		}
	}
	return isKept, err
}

// separateDeletions makes a transaction of the branch the origin of its deletions, if it deleted a child and another
// transaction the parent. A restore of that parent then does not take the child for a cascade.
func (p *Plan) separateDeletions(planners *rowPlanners) error {
	isSeparate, err := p.findSeparateDeletions()
	for _, chunk := range p.chunks {
		for index := 0; index < len(chunk.rows) && len(isSeparate) > 0 && err == nil; index++ {
			row := &chunk.rows[index]
			if !row.isDeleted() || row.isMoved {
				continue
			}
			var removals []causal.Dot
			if removals, err = p.listRemovals(row, nil); len(removals) > 0 && isSeparate[removals[len(removals)-1]] {
				row.limits.DeletionOrigin = removals[len(removals)-1]
				err = planners.planRow(row)
			}
		}
	}
	return err
}

// findSeparateDeletions returns the commits that deleted a child without its parent, which another commit deleted.
func (p *Plan) findSeparateDeletions() (isSeparate map[causal.Dot]bool, err error) {
	isSeparate = map[causal.Dot]bool{}
	for index := 0; index < len(p.chunks) && err == nil; index++ {
		err = p.visitChildren(&p.chunks[index], (*plannedRow).isDeleted,
			func(key *schema.ForeignKey, parent *plannedRow, childKey []byte, _ *store.RowReader) (bool, error) {
				child := p.findRow(key.Child.ID, childKey)
				if child == nil || !child.isDeleted() || child.isMoved {
					return true, nil
				}
				if isCascade, err := p.isRemovedWith(parent, child, nil); isCascade || err != nil {
					return true, err
				}
				removals, err := p.listRemovals(child, nil)
				if len(removals) > 0 {
					isSeparate[removals[len(removals)-1]] = true
				}
				return true, err
			})
	}
	return isSeparate, err
}

func isMove(row *merge.Row) bool { return row.IsDeleted() && row.Versions[0].GetMove() != nil }
