package changeset

import (
	"errors"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
)

// This file finds the children that a plan removes or detaches. It reads the planned rows, because no index lists a deleted
// row, a row of a dropped table, or the references of a dropped foreign key.

// listReferences returns the foreign keys by which a removal from table can have reached other rows: its own, and those that the
// change set or the view has dropped. The tables of the latter are the view's.
func (p *rowPlanners) listReferences(table *schema.Table) []*schema.ForeignKey {
	if keys, isListed := p.references[table]; isListed {
		return keys
	}
	var dropped []*schema.ForeignKey
	if before := p.plan.view.GetCatalog().Tables[table.ID]; before != nil {
		dropped = slices.DeleteFunc(slices.Concat(before.ReferencedBy, p.plan.view.GetCatalog().ListFormerReferences(before)), func(key *schema.ForeignKey) bool {
			return slices.ContainsFunc(table.ReferencedBy, func(live *schema.ForeignKey) bool { return live.ID == key.ID }) ||
				p.plan.set.HasSeen != nil && slices.ContainsFunc(key.Drops, func(drop schema.Record) bool { return p.plan.set.HasSeen(drop.Dot) })
		})
	}
	p.references[table] = slices.Concat(table.ReferencedBy, dropped)
	return p.references[table]
}

// childSearch selects the rows that the plan removes or detaches, and that refer by key in the view. If includesEdits is true, it
// selects only those that a branch has edited, by their references after each edit too.
type childSearch struct {
	key           *schema.ForeignKey
	includesEdits bool
}

// findChildren returns the results of search that refer to the view's row at parentKey or, if includesParentEdits is true, to that row
// after one of a branch's edits. It can list a row twice.
func (p *rowPlanners) findChildren(search childSearch, parentKey []byte, includesParentEdits bool) (found []*plannedRow, _ error) {
	children, err := p.indexChildren(search)
	if err != nil || len(children) == 0 {
		return nil, err
	}
	references, err := p.listHeldValues(childSearch{search.key, includesParentEdits}, search.key.Parent, parentKey, cascade.EncodeReferenced)
	for _, reference := range references {
		found = append(found, children[reference]...)
	}
	return found, err
}

// findAllChildren is findChildren for every reference that a child has had, in the view or on a branch.
func (p *rowPlanners) findAllChildren(key *schema.ForeignKey, parentKey []byte) ([]*plannedRow, error) {
	isMerge := p.plan.set.Kind == commit.KindMerge
	children, err := p.findChildren(childSearch{key, false}, parentKey, isMerge)
	if err != nil || !isMerge {
		return children, err
	}
	edited, err := p.findChildren(childSearch{key, true}, parentKey, true)
	return append(children, edited...), err
}

// indexChildren returns the results of search by their references.
func (p *rowPlanners) indexChildren(search childSearch) (map[string][]*plannedRow, error) {
	if children := p.children[search]; children != nil {
		return children, nil
	}
	key, children := search.key, map[string][]*plannedRow{}
	p.children[search] = children
	for _, chunk := range p.plan.chunks {
		for index := 0; index < len(chunk.rows) && chunk.table.ID == key.Child.ID; index++ {
			row := &chunk.rows[index]
			if !row.isReplaced && !row.writesDeletion() && !row.clearsReference(key) ||
				search.includesEdits && len(row.Operations) == 1 && !row.Operations[0].isMove() && !row.Operations[0].hasLastValues() {
				continue
			}
			references, err := p.listHeldValues(search, key.Child, row.Key, cascade.EncodeReference)
			if err != nil {
				return nil, err
			}
			for _, reference := range references {
				children[reference] = append(children[reference], row)
			}
		}
	}
	return children, nil
}

// listHeldValues returns the distinct results of encode, but the empty one, for the view's row at key, in the states that search includes.
func (p *rowPlanners) listHeldValues(
	search childSearch, table *schema.Table, key []byte, encode func(*schema.ForeignKey, []value.Value) string,
) (held []string, _ error) {
	values, err := p.readLastValues(table, key)
	if values == nil {
		return nil, err
	}
	addValues := func() {
		if encoded := encode(search.key, values); encoded != "" && !slices.Contains(held, encoded) {
			held = append(held, encoded)
		}
	}
	addValues()
	row := p.plan.findRow(table.ID, key)
	if row == nil || !search.includesEdits {
		return held, nil
	}
	operations := slices.Clip(row.Operations)
	for _, encoded := range row.Operations {
		moved, err := p.plan.listOperationsAfterMove(table.ID, encoded)
		if err != nil {
			return nil, err
		}
		operations = append(operations, moved...)
	}
	// The last operation is the removal, or has set the reference to NULL. Only the removal by a refresh has edits.
	if !operations[len(operations)-1].hasLastValues() {
		operations = operations[:len(operations)-1]
	}
	for _, encoded := range operations {
		if err := encoded.applyWrites(table, values); err != nil {
			return nil, err
		}
		addValues()
	}
	return held, nil
}

// readLastValues returns the values that the view's row at key shows, or showed before its deletion, or nil if those are not
// retained. They are valid until the next read of table.
func (p *rowPlanners) readLastValues(table *schema.Table, key []byte) ([]value.Value, error) {
	planner := p.getPlanner(table.ID)
	stored, err := planner.rows.GetRow(key)
	if err = errors.Join(err, p.ctx.Err()); err != nil {
		return nil, err
	} else if !stored.IsDeleted() {
		return planner.projection.GetValues(table, key, stored)
	}
	timeline, err := ReadTimeline(planner.rows, key)
	if errors.Is(err, commitlog.ErrHistoryPending) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return cascade.ReadLastValues(table, key, &timeline)
}

// clearsReference reports whether the plan leaves r shown, without a reference by key, which can be a dropped one.
func (r *plannedRow) clearsReference(key *schema.ForeignKey) bool {
	if !r.wasShown || !r.isShown {
		return false
	} else if index := slices.Index(r.table.ForeignKeys, key); index >= 0 && r.references != nil {
		return r.references[index] == ""
	}
	return r.writesNullReference(key)
}

// showsNullReference reports whether the plan shows r, which can be new at its key, with a NULL in key, a live foreign key.
func (r *plannedRow) showsNullReference(key *schema.ForeignKey) bool {
	index := slices.Index(r.table.ForeignKeys, key)
	return r.isShown && index >= 0 && r.references != nil && r.references[index] == ""
}

// writesNullReference reports whether the planned operation has a NULL, which can be a last value, in a column of key.
func (r *plannedRow) writesNullReference(key *schema.ForeignKey) bool {
	for operation, err := range commit.ReadOperations(r.operation) {
		return err == nil && slices.ContainsFunc(operation.Writes, func(write commit.Write) bool {
			return isReferenceColumn(key, write.Column) && write.Value.IsNull()
		})
	}
	return false
}
