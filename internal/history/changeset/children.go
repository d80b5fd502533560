package changeset

import (
	"cmp"
	"context"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A child was removed with its parent exactly if its deletion or its NULL has the origin of the parent's deletion, and its last
// reference names that parent.

// removal is a change's deletion of a child, or the NULL that it writes to one of its references.
type removal struct {
	child rowHandle
	// parent is the last parent of child, and cause the origin of the deletion or NULL.
	parent parentName
	cause  causal.Dot
	// detachedKey is the foreign key of the NULL, or nil for a deletion.
	detachedKey *schema.ForeignKey
}

// anyCause is the cause of a further removal of a deleted child, under the parent that it has in the view.
var anyCause causal.Dot

// removalIndex finds the removals of a plan. It reads them on first use, which most plans never need.
type removalIndex struct {
	plan *Plan
	// parents holds the rows that the change deletes, by plannedRow.names.
	parents  map[parentName][]rowHandle
	byParent map[parentName][]removal
	byChild  map[rowHandle][]removal
	// copies is the result of Plan.groupCopies.
	copies map[parentName][]rowHandle
}

func (x *removalIndex) loadRemovals(ctx context.Context) error {
	if x.byParent != nil {
		return nil
	}
	chunks, keysByChild := x.plan.chunks, map[commit.TableID][]*schema.ForeignKey{}
	for _, chunk := range slices.CompactFunc(slices.Clone(chunks), func(left, right plannedChunk) bool { return left.table == right.table }) {
		for _, key := range x.plan.listChildKeys(chunk.table) {
			keysByChild[key.Child.ID] = append(keysByChild[key.Child.ID], key)
		}
	}
	found := make([][]removal, len(chunks))
	err := concurrent.RunOnAllCores(ctx, len(chunks), func(index int) (err error) {
		planner, keys := x.plan.newRecordPlanner(chunks[index].table), keysByChild[chunks[index].table.ID]
		defer planner.close(&err)
		for position := 0; position < len(chunks[index].records) && len(keys) > 0 && err == nil; position++ {
			record := &chunks[index].records[position]
			if slices.ContainsFunc(record.rows, func(row plannedRow) bool { return row.writesNull || len(row.causes) > 0 }) {
				err = planner.draftRecord(record, func(row draftedRow) (err error) {
					found[index], err = planner.appendRemovals(found[index], keys, row)
					return err
				})
			}
		}
		found[index] = slices.DeleteFunc(found[index], func(removed removal) bool { return x.parents[removed.parent] == nil })
		return err
	})
	x.byParent, x.byChild = map[parentName][]removal{}, map[rowHandle][]removal{}
	for _, removed := range slices.Concat(found...) {
		x.byParent[removed.parent], x.byChild[removed.child] = append(x.byParent[removed.parent], removed), append(x.byChild[removed.child], removed)
	}
	return err
}

func (p *recordPlanner) appendRemovals(removals []removal, keys []*schema.ForeignKey, row draftedRow) ([]removal, error) {
	last := row.getLastRow()
	for _, key := range keys {
		lastParents, err := p.listParents(key, row.record.Key, last)
		if err == nil && p.plan.set.Kind == commit.KindMerge && last.IsDeleted() { // the branch can have followed an edit that a delete conflict holds
			var values []value.Value
			values, err = p.projection.GetHiddenValues(key.Child, row.record.Key, last)
			lastParents = appendParents(nil, key, row.record.Key, last, values)
		}
		storedParents, storedErr := p.listParents(key, row.record.Key, row.before)
		if err = cmp.Or(err, storedErr); err != nil {
			return nil, err
		}
		for _, cause := range row.Causes {
			for _, parent := range lastParents {
				removals = append(removals, removal{row.rowHandle, parent, cause, nil})
			}
		}
		for _, parent := range storedParents {
			if len(row.Causes) > 0 && !slices.Contains(lastParents, parent) {
				removals = append(removals, removal{row.rowHandle, parent, anyCause, nil})
			}
		}
		for _, null := range row.Nulls {
			parents := storedParents // for a NULL without a mark
			if identity, isDetached := null.GetDetachedParent(key); isDetached {
				parents = []parentName{{table: key.Parent.ID, identity: identity}}
			}
			for _, parent := range parents {
				if slices.ContainsFunc(key.Columns, func(column schema.ColumnReference) bool { return column.ID == null.Column }) {
					removals = append(removals, removal{row.rowHandle, parent, null.GetOrigin(), key})
				}
			}
		}
	}
	return removals, nil
}

func (p *recordPlanner) listParents(key *schema.ForeignKey, birthKey []byte, child *merge.Row) ([]parentName, error) {
	values, err := p.projection.GetValues(key.Child, birthKey, child)
	return appendParents(nil, key, birthKey, child, values), err
}

// listRemovedWith returns the removals of the children that were removed with parent.
func (x *removalIndex) listRemovedWith(parent rowHandle) []removal {
	return x.listRemovals(parent.getRow().names, parent.getRow().causes)
}

func (x *removalIndex) listRemovals(parentNames []parentName, causes []causal.Dot) (removals []removal) {
	for _, name := range parentNames {
		removals = append(removals, x.byParent[name]...)
	}
	return slices.DeleteFunc(removals, func(removed removal) bool { return !slices.Contains(causes, removed.cause) })
}

// keepChildren makes pending what the withheld deletion of parent did to its children. It returns the changed children.
func (x *removalIndex) keepChildren(ctx context.Context, parent rowHandle) (changed []rowHandle, _ error) {
	if row := parent.getRow(); len(row.causes) == 0 || len(row.names) == 0 {
		return nil, nil
	} else if err := x.loadRemovals(ctx); err != nil {
		return nil, err
	}
	for _, removed := range slices.Concat(x.listRemovedWith(parent), x.listRemovedWithCopies(parent)) {
		if removed.detachedKey != nil {
			if err := x.plan.attachChild(removed.child, removed.detachedKey, parent); err != nil {
				return nil, err
			}
			continue
		}
		kept, err := x.plan.withholdDeletion(removed.child)
		if err != nil {
			return nil, err
		}
		changed = append(changed, kept...)
	}
	return changed, nil
}

// attachChild gives child a reference to parent by key, above the change's NULL.
func (p *Plan) attachChild(child rowHandle, key *schema.ForeignKey, parent rowHandle) error {
	var reference []value.Value
	var marks merge.ReferenceMarks
	planner := p.getPlanner(parent.record.table)
	err := planner.draftRecord(parent.record, func(row draftedRow) error {
		values, err := planner.projection.GetValues(key.Parent, parent.record.Key, row.after)
		if row.rowHandle == parent && err == nil {
			if reference = cascade.CopyReference(key, values); key.RefersToUniqueKey() {
				marks = merge.MarkParent(key, []byte(cascade.EncodeReference(key, reference)), row.after.GetIdentity(parent.record.Key))
				marks = append(marks, row.after.MarkSeenByChild(key, 0)...)
			}
		}
		return err
	})
	encoded, isStored := cascade.EncodeReference(key, reference), !parent.getRow().isLive // a key update of format 3 has moved it
	if err != nil || encoded == "" && !isStored {
		return err
	}
	planner = p.getPlanner(child.record.table)
	err = planner.draftRecord(child.record, func(row draftedRow) error {
		values, err := planner.projection.GetValues(key.Child, child.record.Key, row.before)
		if row.rowHandle == child && !isStored && cascade.EncodeReference(key, values) == encoded {
			isStored = slices.ContainsFunc(appendParents(nil, key, child.record.Key, row.before, values), func(name parentName) bool {
				return slices.Contains(parent.getRow().names, name)
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.constrainRow(child, func(constraint *merge.RowConstraint) {
		for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
			cell := merge.Version{Column: key.Child.Columns[position].ID}
			if !isStored {
				cell.Value, cell.Marks = reference[position], commit.NewMarks(marks)
			}
			constraint.References = append(constraint.References, cell)
		}
	})
}

// deliverPrivateRows adds the values of each row that a branch inserted and deleted, if the restore of a delivered row can need them:
// it is the last parent of that row, or was removed with it.
func (x *removalIndex) deliverPrivateRows(ctx context.Context) error {
	isOmitted := func(row *plannedRow) bool {
		return row.isPrivate && !row.isLive && (len(row.record.constraints) == 0 || !row.getConstraint().NeedsValues)
	}
	pending := x.plan.selectRows(func(row *plannedRow) bool { return !isOmitted(row) && (row.writesNull || len(row.causes) > 0) })
	if len(pending) == 0 || len(x.plan.selectRows(isOmitted)) == 0 {
		return nil
	}
	err := x.loadRemovals(ctx)
	for ; len(pending) > 0 && err == nil; pending = pending[1:] {
		var related []rowHandle
		for _, removed := range x.byChild[pending[0]] {
			related = append(related, x.parents[removed.parent]...)
		}
		for _, removed := range x.listRemovedWith(pending[0]) {
			related = append(related, removed.child)
		}
		for _, row := range related {
			if err == nil && isOmitted(row.getRow()) {
				pending = append(pending, row)
				err = cmp.Or(ctx.Err(), x.plan.constrainRow(row, func(constraint *merge.RowConstraint) { constraint.NeedsValues = true }))
			}
		}
	}
	return err
}
