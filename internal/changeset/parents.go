package changeset

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// referenceTarget is a value of a parent's columns.
type referenceTarget struct {
	index *schema.Index
	value string
}

// indexParents returns the planned rows for which isSelected is true, by the values that refer to them.
func (p *Plan) indexParents(isSelected func(*plannedRow) bool) map[referenceTarget][]*plannedRow {
	parents := map[referenceTarget][]*plannedRow{}
	for _, chunk := range p.chunks {
		for position := range chunk.rows {
			row := &chunk.rows[position]
			if !isSelected(row) {
				continue
			}
			for index, referenced := range row.referenced {
				keys := chunk.table.ReferencedBy
				if referenced != "" && (index == 0 || !haveSameTarget(keys[index], keys[index-1])) {
					target := referenceTarget{keys[index].ParentIndex, referenced}
					parents[target] = append(parents[target], row)
				}
			}
		}
	}
	return parents
}

// keepReferencedParents turns the deletion of each row that a shown child would refer to into a pending
// one. Such a row stays shown, and can in turn keep its own parents.
func (p *Plan) keepReferencedParents(ctx context.Context) (err error) {
	deleted := p.indexParents((*plannedRow).isDeleted)
	if len(deleted) == 0 {
		return nil
	}
	required, err := p.findTargetsOfUnplannedChildren(ctx)
	if err := errors.Join(err, p.removeHeldTargets(deleted)); err != nil {
		return err
	}
	var kept []*plannedRow
	keepTarget := func(target referenceTarget) {
		kept = append(kept, deleted[target]...)
		delete(deleted, target)
	}
	keepParents := func(child *plannedRow) {
		for index, reference := range child.references {
			keepTarget(referenceTarget{child.table.ForeignKeys[index].ParentIndex, reference})
		}
	}
	for _, target := range required {
		keepTarget(target)
	}
	for _, chunk := range p.chunks {
		for index := range chunk.rows {
			keepParents(&chunk.rows[index])
		}
	}
	planners := map[commit.TableID]*rowPlanner{}
	for next := 0; next < len(kept) && err == nil; next++ {
		row := kept[next]
		if !row.isDeleted() {
			continue
		}
		if planners[row.table.ID] == nil {
			planners[row.table.ID] = p.newRowPlanner(row.table)
		}
		err = planners[row.table.ID].planRow(row, true)
		keepParents(row)
	}
	for _, planner := range planners {
		planner.close(&err)
	}
	return err
}

// removeHeldTargets removes from deleted the values that a shown row holds afterwards. Unlike a primary key,
// a UNIQUE value can move to another row, or be shared with one.
func (p *Plan) removeHeldTargets(deleted map[referenceTarget][]*plannedRow) (err error) {
	for _, chunk := range p.chunks {
		for keyIndex, key := range chunk.table.ReferencedBy {
			if RefersToPrimaryKey(key) {
				continue
			}
			holders := p.view.NewIndexReader(key.Parent, key.ParentIndex)
			for index := range chunk.rows {
				if row := &chunk.rows[index]; row.isShown {
					delete(deleted, referenceTarget{key.ParentIndex, row.referencedAfter[keyIndex]})
				} else if row.wasShown && row.referenced[keyIndex] != "" {
					for holder := range holders.FindRows([]byte(row.referenced[keyIndex])) {
						if p.findRow(key.Parent.ID, holder) == nil {
							delete(deleted, referenceTarget{key.ParentIndex, row.referenced[keyIndex]})
							break
						}
					}
				}
			}
			err = errors.Join(err, holders.Close())
		}
	}
	return err
}

// findTargetsOfUnplannedChildren returns the values of deleted rows that a child outside the change set refers to.
func (p *Plan) findTargetsOfUnplannedChildren(ctx context.Context) ([]referenceTarget, error) {
	found := make([][]referenceTarget, len(p.chunks))
	err := RunParallel(ctx, len(p.chunks), func(index int) error {
		return p.visitChildren(&p.chunks[index], (*plannedRow).isDeleted, func(key *schema.ForeignKey, parent *plannedRow, childKey []byte, children *store.RowReader) (bool, error) {
			if p.findRow(key.Child.ID, childKey) != nil {
				return true, nil
			}
			if p.set.MinChildClock != 0 {
				child, err := children.GetRow(childKey)
				if err != nil || GetReferenceStamp(key, child).Clock < p.set.MinChildClock {
					return true, err
				}
			}
			found[index] = append(found[index], referenceTarget{key.ParentIndex, parent.referenced[slices.Index(parent.table.ReferencedBy, key)]})
			return false, nil
		})
	})
	return slices.Concat(found...), err
}

// childVisitor receives a child that the view shows. It returns false to skip the parent's other children.
type childVisitor func(key *schema.ForeignKey, parent *plannedRow, childKey []byte, children *store.RowReader) (bool, error)

// visitChildren visits the children of the rows of chunk for which isSelected is true.
func (p *Plan) visitChildren(chunk *plannedChunk, isSelected func(*plannedRow) bool, visit childVisitor) error {
	for keyIndex, key := range chunk.table.ReferencedBy {
		index, children := p.view.NewIndexReader(key.Child, key.ChildIndex), p.view.NewRowReader(key.Child.ID)
		var err error
		for position := 0; position < len(chunk.rows) && err == nil; position++ {
			parent := &chunk.rows[position]
			if !isSelected(parent) || parent.referenced == nil || parent.referenced[keyIndex] == "" {
				continue
			}
			for childKey := range index.FindRows([]byte(parent.referenced[keyIndex])) {
				var continues bool
				if continues, err = visit(key, parent, childKey, children); !continues || err != nil {
					break
				}
			}
		}
		if err := errors.Join(err, index.Close(), children.Close()); err != nil {
			return err
		}
	}
	return nil
}
