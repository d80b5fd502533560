package changeset

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// referenceTarget is a value of a parent's columns.
type referenceTarget struct {
	index *schema.Index
	value string
}

// visitTargets calls visit with each value that can refer to a planned row for which isSelected is true.
func (p *Plan) visitTargets(isSelected func(*plannedRow) bool, visit func(referenceTarget, *plannedRow)) {
	for _, chunk := range p.chunks {
		for position := range chunk.rows {
			row := &chunk.rows[position]
			if !isSelected(row) {
				continue
			}
			for index, referenced := range row.referenced {
				keys := chunk.table.ReferencedBy
				if referenced != "" && (index == 0 || !haveSameTarget(keys[index], keys[index-1])) {
					visit(referenceTarget{keys[index].ParentIndex, referenced}, row)
				}
			}
		}
	}
}

// keepRelatedRows turns the deletion of each row that a shown child would refer to into a pending one. A row whose
// removal is pending stays shown, and in turn keeps its own parents, and the children that were removed with it.
func (p *Plan) keepRelatedRows(ctx context.Context, planners *rowPlanners) (err error) {
	var required []referenceTarget
	deleted := p.indexDeletedParents()
	if len(deleted) > 0 {
		required, err = p.findTargetsOfUnplannedChildren(ctx)
	}
	var keptParents []*plannedRow
	addRows := func(rows ...*plannedRow) {
		for _, row := range rows {
			for index, reference := range row.references {
				key := row.table.ForeignKeys[index]
				if target := (referenceTarget{key.ParentIndex, reference}); deleted[target] != nil && !row.isOlderChild[index] && !row.wasOrphanBefore(index, deleted[target]) {
					hasOtherParent, readErr := p.hasOtherParent(key, reference, row.Key)
					if err = errors.Join(err, readErr); !hasOtherParent {
						required = append(required, target)
					}
				}
			}
			if row.isRemovalPending || row.isMovedRowKept {
				keptParents = append(keptParents, row)
			}
		}
	}
	for _, chunk := range p.chunks {
		for index := range chunk.rows {
			addRows(&chunk.rows[index])
		}
	}
	for err == nil && len(required)+len(keptParents) > 0 {
		var kept []*plannedRow
		if len(keptParents) > 0 {
			kept, err = p.keepChildren(keptParents[0], planners)
			keptParents = keptParents[1:]
		} else {
			kept, err = p.takeLastHolders(deleted, required[0])
			required = required[1:]
			for _, parent := range kept {
				parent.limits.KeepsShown = true
				err = errors.Join(err, planners.planRow(parent))
			}
		}
		addRows(kept...)
	}
	return err
}

// wasOrphanBefore reports whether the reverted insert of parents adopted the row by the foreign key at index. The row returns to its
// foreign_key conflict, and does not keep them.
func (r *plannedRow) wasOrphanBefore(index int, parents []*plannedRow) bool {
	return r.adopters != nil && !slices.ContainsFunc(parents, func(parent *plannedRow) bool {
		return parent.Operations[len(parent.Operations)-1].Header.Dot != r.adopters[index]
	})
}

// hasOtherParent reports whether the view's child at childKey was written for another row than the one that holds reference, which the
// view shows. Such a child is in a foreign_key conflict, and does not keep that row.
func (p *Plan) hasOtherParent(key *schema.ForeignKey, reference string, childKey []byte) (bool, error) {
	if p.view.GetTableCounts(key.Child.ID).Conflicts == 0 {
		return false, nil
	}
	conflict := merge.Conflict{Kind: merge.ConflictForeignKey, Subject: uint64(key.ID)}
	stored, err := p.view.GetState().Get(kv.GetConflictSpace(key.Child.ID), derive.EncodeConflictKey(conflict, []byte(reference), childKey))
	return len(stored) > 0, err
}

// indexDeletedParents returns the deleted rows by each value that no planned row holds afterwards. Unlike a
// primary key, a UNIQUE value can move to another row.
func (p *Plan) indexDeletedParents() map[referenceTarget][]*plannedRow {
	deleted := map[referenceTarget][]*plannedRow{}
	p.visitTargets((*plannedRow).isDeleted, func(target referenceTarget, row *plannedRow) { deleted[target] = append(deleted[target], row) })
	for _, chunk := range p.chunks {
		for keyIndex, key := range chunk.table.ReferencedBy {
			for index := 0; index < len(chunk.rows) && len(deleted) > 0 && !cascade.RefersToPrimaryKey(key); index++ {
				if row := &chunk.rows[index]; row.isShown {
					delete(deleted, referenceTarget{key.ParentIndex, row.referencedAfter[keyIndex]})
				}
			}
		}
	}
	return deleted
}

// takeLastHolders removes target from deleted and returns its rows, unless a row outside the change set
// shares the value with them.
func (p *Plan) takeLastHolders(deleted map[referenceTarget][]*plannedRow, target referenceTarget) ([]*plannedRow, error) {
	holders := deleted[target]
	delete(deleted, target)
	if len(holders) == 0 || target.index == holders[0].table.Primary && target.value == string(holders[0].Key) {
		return holders, nil
	}
	table := holders[0].table
	err := p.view.FindRows(table, target.index, []byte(target.value), func(key []byte) error {
		if p.findRow(table.ID, key) == nil {
			holders = nil
		}
		return nil
	})
	return holders, err
}

// findTargetsOfUnplannedChildren returns the values of deleted rows that a child outside the change set refers to.
func (p *Plan) findTargetsOfUnplannedChildren(ctx context.Context) ([]referenceTarget, error) {
	found := make([][]referenceTarget, len(p.chunks))
	err := concurrent.RunOnAllCores(ctx, len(p.chunks), func(index int) error {
		return p.visitChildren(&p.chunks[index],
			func(key *schema.ForeignKey, parent *plannedRow, childKey []byte, children *store.RowReader) (bool, error) {
				if p.findRow(key.Child.ID, childKey) != nil {
					return true, nil
				}
				reference := parent.referenced[slices.Index(parent.table.ReferencedBy, key)]
				if hasOtherParent, err := p.hasOtherParent(key, reference, childKey); hasOtherParent || err != nil {
					return true, err
				}
				if p.set.MinChildClock != 0 {
					child, err := children.GetRow(childKey)
					if err != nil || cascade.GetReferenceVersion(key, child).Clock < p.set.MinChildClock {
						return true, err
					}
				}
				found[index] = append(found[index], referenceTarget{key.ParentIndex, reference})
				return false, nil
			})
	})
	return slices.Concat(found...), err
}

// findIndexedKey returns the view's foreign key on the columns of key, or else key. The view has no entries of an index that the
// change set adds or rebuilds.
func (p *Plan) findIndexedKey(key *schema.ForeignKey) *schema.ForeignKey {
	if child := p.view.GetCatalog().Tables[key.Child.ID]; child != nil {
		if index := slices.IndexFunc(child.ForeignKeys, key.HasSameColumns); index >= 0 {
			return child.ForeignKeys[index]
		}
	}
	return key
}

// childVisitor receives a child that the view shows. It returns false to skip the parent's other children.
type childVisitor func(key *schema.ForeignKey, parent *plannedRow, childKey []byte, children *store.RowReader) (bool, error)

// visitChildren visits the children of the deleted rows of chunk.
func (p *Plan) visitChildren(chunk *plannedChunk, visit childVisitor) error {
	for keyIndex, key := range chunk.table.ReferencedBy {
		indexed := p.findIndexedKey(key)
		index, children := p.view.NewIndexReader(indexed.Child, indexed.ChildIndex), p.view.NewRowReader(key.Child.ID)
		var err error
		for position := 0; position < len(chunk.rows) && err == nil; position++ {
			parent := &chunk.rows[position]
			if !parent.isDeleted() || parent.referenced == nil || parent.referenced[keyIndex] == "" {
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
