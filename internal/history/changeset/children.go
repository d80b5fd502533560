package changeset

import (
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// This file relates the removal of a parent to what the same transaction did to its children, by a referential action
// or by its own statements.

// listRemovals returns the commits whose effect on row, or its inverse, can remove it or, unless key is nil, set its
// reference to NULL. A revert counts only the commits that restore rows, since it removes inserted rows one by one. A merge can do both.
func (p *Plan) listRemovals(row *plannedRow, key *schema.ForeignKey) (dots []causal.Dot, _ error) {
	var operation commit.Operation
	for _, encoded := range row.Operations {
		if key == nil && p.set.Kind == commit.KindMerge && !row.isMoved {
			removal, err := p.findRemovalAfterMove(row.table.ID, encoded)
			if err != nil {
				return nil, err
			}
			encoded = removal
		}
		if err := encoded.Decode(&operation); err != nil {
			return nil, err
		}
		if kind := encoded.Header.Kind; p.set.Kind == commit.KindRevert && kind != commit.KindRevert && kind != commit.KindResolution &&
			(kind != commit.KindMerge || key == nil && !restoresRow(&operation)) {
			continue
		}
		switch first := operation.Writes[0]; {
		case key != nil:
			index := slices.IndexFunc(operation.Writes, func(write commit.Write) bool { return isReferenceColumn(key, write.Column) && write.Value.IsNull() })
			if index < 0 && p.set.Kind == commit.KindRevert {
				index = slices.IndexFunc(operation.Writes, func(write commit.Write) bool { return isReferenceColumn(key, write.Column) })
			}
			if index >= 0 && encoded.Header.Kind == commit.KindMerge && p.set.Kind == commit.KindMerge { // a refresh; see separateDeletions
				dots = append(dots, cmp.Or(operation.Writes[index].Origin, encoded.Header.Dot))
			} else if index >= 0 {
				dots = append(dots, encoded.Header.Dot)
			}
		case first.Column != commit.PresenceColumn:
		// A refresh writes the replacement of a row that the node has deleted as a pending live version.
		case first.Priority == commit.Pending && (encoded.Header.Kind != commit.KindMerge || row.isShown || (&merge.Version{Value: first.Value}).IsDeletion()):
		case encoded.Header.Kind == commit.KindMerge: // a refresh; see separateDeletions
			dots = append(dots, cmp.Or(first.Origin, encoded.Header.Dot))
		default:
			dots = append(dots, encoded.Header.Dot)
		}
	}
	return dots, nil
}

// restoresRow reports whether operation, of a merge, replaces a presence by that of the key's first row, or of a row with older values.
func restoresRow(operation *commit.Operation) bool {
	return slices.ContainsFunc(operation.Supersedes, func(reference commit.Reference) bool { return reference.Column == commit.PresenceColumn }) &&
		slices.ContainsFunc(operation.Writes, func(write commit.Write) bool { return write.Generation == 0 || !write.Origin.IsZero() })
}

func isReferenceColumn(key *schema.ForeignKey, id commit.ColumnID) bool {
	return slices.ContainsFunc(key.Columns, func(column schema.ColumnReference) bool { return column.ID == id })
}

// isRemovedWith reports whether one commit is behind the removal of parent and that of child or, unless key is nil, of its reference.
func (p *Plan) isRemovedWith(parent, child *plannedRow, key *schema.ForeignKey) (bool, error) {
	parentDots, err := p.listRemovals(parent, nil)
	if err != nil {
		return false, err
	}
	childDots, err := p.listRemovals(child, key)
	for _, encoded := range parent.Operations {
		// A refresh gives no origin to a reference that a removal has cleared, and a primary key update can have cleared one.
		isMergedRemoval := encoded.Header.Kind == commit.KindMerge && (p.set.Kind != commit.KindMerge || encoded.mayRemoveRow())
		if key != nil && (isMergedRemoval || p.set.Kind == commit.KindMerge && encoded.isMove()) {
			parentDots = append(parentDots, encoded.Header.Dot)
		}
	}
	return slices.ContainsFunc(childDots, func(dot causal.Dot) bool { return slices.Contains(parentDots, dot) }), err
}

// keepChildren makes pending what the removal of parent, which stays shown under its key or another, did to its children. It
// returns the changed children.
func (p *Plan) keepChildren(parent *plannedRow, planners *rowPlanners) (kept []*plannedRow, _ error) {
	keys := planners.listReferences(parent.table)
	if len(keys) == 0 {
		return nil, nil
	}
	parentKeys, err := p.listKeysOfKeptRow(parent, planners.getPlanner(parent.table.ID).rows)
	if err != nil {
		return nil, err
	}
	if p.set.Kind == commit.KindMerge {
		if parent, err = parent.omitLaterRows(); err != nil {
			return nil, err
		}
	}
	for _, parentKey := range parentKeys {
		for _, key := range keys {
			children, err := planners.findAllChildren(key, parentKey)
			for index := 0; index < len(children) && err == nil; index++ {
				var isKept bool
				if isKept, err = p.restrictChild(parent, children[index], key); isKept {
					kept, err = append(kept, children[index]), planners.planRow(children[index])
				}
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return kept, nil
}

// listKeysOfKeptRow returns the keys under which the row whose removal is pending at the key of parent stays shown. If there is one,
// it includes the key of parent, since children do not follow a primary key update without their foreign key.
func (p *Plan) listKeysOfKeptRow(parent *plannedRow, rows *store.RowReader) (keys [][]byte, _ error) {
	if parent.isRemovalPending {
		keys = append(keys, parent.Key)
	}
	if !parent.isMovedRowKept {
		return keys, nil
	}
	stored, err := rows.GetRow(parent.Key)
	if err != nil {
		return nil, err
	}
	var source merge.Row // stored is valid only until the next read
	if err := source.Decode(stored.Append(nil)); err != nil {
		return nil, err
	}
	movedKeys, err := source.FindMovedKeys(parent.Key, rows.GetRow)
	for _, key := range movedKeys {
		if planned := p.findRow(parent.table.ID, []byte(key)); planned != nil && planned.removesRow {
			continue
		}
		if moved, err := rows.GetRow([]byte(key)); err != nil {
			return nil, err
		} else if moved.IsShown() {
			keys = append(keys, []byte(key))
		}
	}
	if len(keys) > 0 && !parent.isRemovalPending {
		keys = append(keys, parent.Key)
	}
	return keys, err
}

// restrictChild keeps child, or its reference by key, if the removal of parent takes it away. It reports whether it did.
func (p *Plan) restrictChild(parent, child *plannedRow, key *schema.ForeignKey) (isKept bool, err error) {
	if (child.isDeleted() && !child.isMoved || child.isReplaced) && !child.limits.KeepsShown {
		isKept, err = p.isRemovedWith(parent, child, nil)
		child.limits.KeepsShown = isKept
	} else if child.clearsReference(key) &&
		slices.ContainsFunc(key.Columns, func(column schema.ColumnReference) bool { return !slices.Contains(child.limits.KeptColumns, column.ID) }) {
		if isKept, err = p.isRemovedWith(parent, child, key); isKept {
			for _, column := range key.Columns {
				child.limits.KeptColumns = append(child.limits.KeptColumns, column.ID)
			}
		}
	}
	if !isKept && err == nil && p.set.Kind == commit.KindMerge && child.writesDeletion() && child.writesNullReference(key) && !slices.Contains(child.limits.KeptReferenceKeys, key) {
		if isKept, err = p.isRemovedWith(parent, child, key); isKept {
			child.limits.KeptReferenceKeys = append(child.limits.KeptReferenceKeys, key)
		}
	}
	return isKept, err
}

// separateDeletions makes a transaction of the branch the origin of its deletions, if it deleted a child and another
// transaction the parent. A restore of that parent then does not take the child for a cascade. It does the same for a reference
// that such a transaction set to NULL.
func (p *Plan) separateDeletions(planners *rowPlanners) error {
	isSeparate, err := p.findSeparateDeletions(planners)
	for _, chunk := range p.chunks {
		for index := 0; index < len(chunk.rows) && len(isSeparate) > 0 && err == nil; index++ {
			row := &chunk.rows[index]
			if row.isShown || !row.writesPresence || row.isMoved {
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

// findSeparateDeletions returns the commits that deleted a child without its parent, which another commit removed. The node can
// have deleted either row already.
func (p *Plan) findSeparateDeletions(planners *rowPlanners) (isSeparate map[causal.Dot]bool, err error) {
	if p.hasOneTransaction() {
		return nil, nil
	}
	isSeparate = map[causal.Dot]bool{}
	for _, chunk := range p.chunks {
		for index := 0; index < len(chunk.rows) && err == nil; index++ {
			if parent := &chunk.rows[index]; !parent.isShown && parent.writesPresence {
				err = errors.Join(p.addSeparateDeletions(isSeparate, parent, planners), p.markRepointedChildren(isSeparate, parent, planners))
			}
		}
	}
	return isSeparate, err
}

// hasOneTransaction reports whether all operations are of one commit, which is no refresh.
func (p *Plan) hasOneTransaction() bool {
	return !slices.ContainsFunc(p.chunks, func(chunk plannedChunk) bool {
		return slices.ContainsFunc(chunk.rows, func(row plannedRow) bool {
			header := row.Operations[0].Header
			return len(row.Operations) > 1 || header != p.chunks[0].rows[0].Operations[0].Header || header.Kind == commit.KindMerge
		})
	})
}

func (p *Plan) addSeparateDeletions(isSeparate map[causal.Dot]bool, parent *plannedRow, planners *rowPlanners) error {
	for _, key := range planners.listReferences(parent.table) {
		children, err := planners.findChildren(childSearch{key, false}, parent.Key, false)
		if err != nil {
			return err
		}
		for _, child := range children {
			if child.writesDeletion() {
				deletion, err := p.findSeparateRemoval(parent, child, nil)
				if err != nil {
					return err
				} else if !deletion.IsZero() {
					isSeparate[deletion] = true
				}
			}
			if child.clearsReference(key) && !child.isReplaced || child.writesDeletion() && child.writesNullReference(key) {
				detachment, err := p.findSeparateRemoval(parent, child, key)
				if err == nil && !detachment.IsZero() {
					err = child.separateDetachment(key, detachment, planners)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// findSeparateRemoval returns the last result of listRemovals for child and key, or zero if there is none or isRemovedWith is true.
func (p *Plan) findSeparateRemoval(parent, child *plannedRow, key *schema.ForeignKey) (causal.Dot, error) {
	if isCascade, err := p.isRemovedWith(parent, child, key); err != nil || isCascade {
		return causal.Dot{}, err
	}
	removals, err := p.listRemovals(child, key)
	if len(removals) == 0 {
		return causal.Dot{}, err
	}
	return removals[len(removals)-1], err
}

// markRepointedChildren marks the children that the branch gave to parent and deleted with it. Their tombstones can have the node's references,
// and then only the mark and the origin of their deletion relate them to parent. It also marks parent itself if a refresh has done so.
// A child that another transaction deleted, and whose tombstone can refer to parent, is added to isSeparate without a mark.
func (p *Plan) markRepointedChildren(isSeparate map[causal.Dot]bool, parent *plannedRow, planners *rowPlanners) error {
	var operation commit.Operation
	if last := parent.Operations[len(parent.Operations)-1]; last.Header.Kind == commit.KindMerge && parent.writesDeletion() {
		if err := last.Decode(&operation); err != nil {
			return err
		} else if first := operation.Writes[0]; first.Column == commit.PresenceColumn && first.IsComputed && first.Priority != commit.Pending {
			parent.isRepointed, isSeparate[cmp.Or(first.Origin, last.Header.Dot)] = true, true
		}
	}
	for _, key := range planners.listReferences(parent.table) {
		children, err := planners.findChildren(childSearch{key, true}, parent.Key, true)
		if err != nil {
			return err
		} else if len(children) == 0 {
			continue
		}
		unchanged, err := planners.findChildren(childSearch{key, false}, parent.Key, false)
		if err != nil {
			return err
		}
		isUnchanged := map[*plannedRow]bool{}
		for _, child := range unchanged {
			isUnchanged[child] = true
		}
		for _, child := range children {
			if isUnchanged[child] || !child.writesDeletion() {
				continue
			}
			isCascade, err := p.isRemovedWith(parent, child, nil)
			removals, listErr := p.listRemovals(child, nil)
			if err = errors.Join(err, listErr); err != nil {
				return err
			} else if isCascade || len(removals) > 0 && slices.Contains(child.limits.LastReferenceKeys, key) {
				child.isRepointed, isSeparate[removals[len(removals)-1]] = child.isRepointed || isCascade, true
			}
		}
	}
	return nil
}

func (r *plannedRow) separateDetachment(key *schema.ForeignKey, origin causal.Dot, planners *rowPlanners) error {
	if r.detachmentOrigins == nil {
		r.detachmentOrigins = map[commit.ColumnID]causal.Dot{}
	}
	for _, column := range key.Columns {
		r.detachmentOrigins[column.ID] = origin
	}
	return planners.planRow(r)
}

func isMove(row *merge.Row) bool { return row.IsDeleted() && row.Versions[0].GetMove() != nil }
