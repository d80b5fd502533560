package changeset

import (
	"errors"
	"slices"

	"meshdb/internal/cascade"
	"meshdb/internal/commit"
	"meshdb/internal/commitlog"
	"meshdb/internal/schema"
	"meshdb/internal/value"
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

// findChildren returns the rows that the plan removes or detaches, and that refer by key to the view's row at parentKey.
func (p *rowPlanners) findChildren(key *schema.ForeignKey, parentKey []byte) ([]*plannedRow, error) {
	children, err := p.indexChildren(key)
	if err != nil || len(children) == 0 {
		return nil, err
	}
	parent, err := p.readLastValues(key.Parent, parentKey)
	return children[cascade.EncodeReferenced(key, parent)], err
}

// indexChildren returns the rows of key.Child that the plan removes or detaches, by their references in the view.
func (p *rowPlanners) indexChildren(key *schema.ForeignKey) (map[string][]*plannedRow, error) {
	if children := p.children[key]; children != nil {
		return children, nil
	}
	children := map[string][]*plannedRow{}
	p.children[key] = children
	for _, chunk := range p.plan.chunks {
		for index := 0; index < len(chunk.rows) && chunk.table.ID == key.Child.ID; index++ {
			row := &chunk.rows[index]
			if !row.isReplaced && !row.writesDeletion() && !row.clearsReference(key) {
				continue
			}
			values, err := p.readLastValues(key.Child, row.Key)
			if err != nil {
				return nil, err
			}
			if reference := cascade.EncodeReference(key, values); reference != "" {
				children[reference] = append(children[reference], row)
			}
		}
	}
	return children, nil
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
	for operation, err := range commit.ReadOperations(r.operation) {
		return err == nil && slices.ContainsFunc(operation.Writes, func(write commit.Write) bool {
			return write.Column == key.Columns[0].ID && write.Value.IsNull()
		})
	}
	return false
}
