package changeset

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// applyForeignKeys withholds, to a fixpoint, the deletion of each row that a live child needs, or that was removed with a parent
// whose deletion is withheld.
func (p *Plan) applyForeignKeys(ctx context.Context) error {
	parents := p.selectRows(func(row *plannedRow) bool { return len(row.names) > 0 })
	if len(parents) == 0 {
		return nil
	}
	deleted := map[parentName][]rowHandle{}
	for _, parent := range parents {
		for _, name := range parent.getRow().names {
			deleted[name] = append(deleted[name], parent)
		}
	}
	isReplaced := p.findReplacedRows(deleted)
	needed, err := p.findParentsOfUnplannedChildren(ctx, isReplaced)
	removals := removalIndex{plan: p, parents: deleted}
	holders := valueHolders{plan: p}
	for pending := p.selectRows(func(row *plannedRow) bool { return row.isLive || row.isWithheld }); err == nil && len(pending)+len(needed) > 0; {
		var changed []rowHandle
		if len(needed) > 0 {
			changed, err = p.withholdDeletion(needed[0])
			needed = needed[1:]
		} else {
			row := pending[0].getRow()
			for _, name := range row.parents {
				if len(deleted[name]) > 0 && !holders.hasOtherHolder(name, &err) {
					needed = append(needed, slices.DeleteFunc(slices.Clone(deleted[name]), func(parent rowHandle) bool { return isReplaced[parent] })...)
				}
			}
			if pending = pending[1:]; err == nil && row.isWithheld {
				changed, err = removals.keepChildren(ctx, row.rowHandle)
			}
		}
		pending, err = append(pending, changed...), cmp.Or(err, ctx.Err())
	}
	if err != nil {
		return err
	}
	return removals.deliverPrivateRows(ctx)
}

// withholdDeletion returns row if that has made it live.
func (p *Plan) withholdDeletion(row rowHandle) ([]rowHandle, error) {
	if row.getRow().isLive || row.getConstraint().WithholdsDeletion {
		return nil, nil
	}
	if err := p.constrainRow(row, func(constraint *merge.RowConstraint) { constraint.WithholdsDeletion = true }); err != nil || !row.getRow().isLive {
		return nil, err
	}
	return []rowHandle{row}, nil
}

// findParentsOfUnplannedChildren returns the deleted rows that a shown child outside the change set needs.
func (p *Plan) findParentsOfUnplannedChildren(ctx context.Context, isReplaced map[rowHandle]bool) ([]rowHandle, error) {
	found, orphans := make([][]rowHandle, len(p.chunks)), make([][]orphan, len(p.chunks))
	holders := valueHolders{plan: p}
	err := concurrent.RunOnAllCores(ctx, len(p.chunks), func(index int) (err error) {
		chunk := &p.chunks[index]
		for _, key := range chunk.table.ReferencedBy {
			search := childSearch{plan: p, key: key, holders: &holders}
			for position := range chunk.records {
				for _, row := range chunk.records[position].rows {
					losesChildren := row.wasLive && !row.isLive && (!isReplaced[row.rowHandle] || cascade.RefersToPrimaryKey(key))
					if err == nil && losesChildren && search.hasUnplannedChild(&row, &err) {
						found[index] = append(found[index], row.rowHandle)
					}
				}
			}
			orphans[index], err = append(orphans[index], search.orphans...), errors.Join(err, search.close())
		}
		return err
	})
	p.orphans = slices.Concat(orphans...)
	return slices.Concat(found...), err
}

// childSearch reads the view's children by one foreign key.
type childSearch struct {
	plan       *Plan
	key        *schema.ForeignKey
	holders    *valueHolders
	index      *store.IndexReader // nil before the first search
	rows       *store.RowReaders
	projection merge.Projection
	orphans    []orphan
}

func (s *childSearch) close() error {
	if s.index == nil {
		return nil
	}
	s.rows.Close()
	return s.index.Close()
}

func (s *childSearch) hasUnplannedChild(parent *plannedRow, err *error) bool {
	if s.index == nil {
		indexed := s.plan.findIndexedKey(s.key)
		s.index, s.rows = new(s.plan.view.NewIndexReader(indexed.Child, indexed.ChildIndex)), s.plan.view.NewRowReaders()
	}
	reference := parent.previousKey
	if !cascade.RefersToPrimaryKey(s.key) {
		var stored *merge.Record
		if stored, *err = s.rows.GetRow(s.key.Parent.ID, parent.record.Key); *err != nil {
			return false
		}
		var values []value.Value
		values, *err = s.projection.GetValues(s.key.Parent, parent.record.Key, stored.SelectRow(parent.generation))
		if reference = []byte(cascade.EncodeReferenced(s.key, values)); len(reference) == 0 {
			return false
		}
	}
	for childKey := range s.index.FindRows(reference) {
		var names []parentName
		var isSeen bool
		if names, isSeen, *err = s.listParents(childKey); *err != nil {
			return false
		} else if !slices.ContainsFunc(names, func(name parentName) bool { return slices.Contains(parent.names, name) }) {
			continue
		}
		needsIdentity := len(names) == 1 && names[0].value == ""
		if needsIdentity && (!isSeen || !s.key.RefersToUniqueIndex()) || !s.holders.hasOtherHolder(nameByValue(s.key, string(reference)), err) {
			return true
		} else if needsIdentity {
			s.orphans = append(s.orphans, orphan{s.key, reference, slices.Clone(childKey)})
		}
	}
	return false
}

// orphan is a child that the deletion of one of two rows with a UNIQUE value had seen. It stays in a foreign_key conflict, as it did for that author.
type orphan struct {
	key                 *schema.ForeignKey
	reference, childKey []byte
}

// listParents returns the parents that the child shown at childKey needs, unless the plan changes that child. isSeen is
// ChangeSet.HasSeen of its reference.
func (s *childSearch) listParents(childKey []byte) (_ []parentName, isSeen bool, _ error) {
	id, record, err := s.rows.GetShownRow(s.key.Child.ID, childKey)
	if record == nil || s.plan.findRow(s.key.Child.ID, id) != nil {
		return nil, false, err
	}
	child := record.SelectRow(id.Generation)
	if s.plan.isOlderChild(s.key, child) {
		return nil, false, nil
	}
	values, err := s.projection.GetValues(s.key.Child, []byte(id.Key), child)
	isSeen = s.plan.set.HasSeen != nil && s.plan.set.HasSeen(cascade.GetReferenceVersion(s.key, child).Dot)
	return appendParents(nil, s.key, []byte(id.Key), child, values), isSeen, err
}

// valueHolders finds the rows that hold a referenced value after the change. It is safe for concurrent use.
type valueHolders struct {
	plan  *Plan
	mutex sync.Mutex
	// isPlanned holds the values of the live planned rows of the tables in isIndexed.
	isPlanned map[parentName]bool
	isIndexed []commit.TableID
}

// hasOtherHolder reports whether name is a value that a live row holds. Unlike an identity, a value can be shared, or pass to another row.
func (h *valueHolders) hasOtherHolder(name parentName, err *error) (isHeld bool) {
	if name.value == "" {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	planner := h.plan.getPlanner(h.plan.set.Tables[name.table])
	if !slices.Contains(h.isIndexed, name.table) {
		h.isIndexed, *err = append(h.isIndexed, name.table), cmp.Or(*err, h.indexPlannedRows(planner))
	}
	isHeld = h.isPlanned[name]
	for _, key := range planner.table.ReferencedBy {
		if isHeld || nameByValue(key, name.value) != name {
			continue
		}
		*err = cmp.Or(*err, h.plan.view.FindRows(planner.table, key.ParentIndex, []byte(name.value), func(holderKey []byte) error {
			id, _, err := planner.rows.GetShownRow(holderKey)
			isHeld = isHeld || h.plan.findRow(name.table, id) == nil
			return err
		}))
	}
	return isHeld
}

func (h *valueHolders) indexPlannedRows(planner *recordPlanner) error {
	if h.isPlanned == nil {
		h.isPlanned = map[parentName]bool{}
	}
	for _, live := range h.plan.selectRows(func(row *plannedRow) bool { return row.isLive && row.record.table == planner.table }) {
		err := planner.draftRecord(live.record, func(row draftedRow) error {
			values, err := planner.projection.GetValues(planner.table, row.record.Key, row.after)
			for _, key := range planner.table.ReferencedBy {
				h.isPlanned[nameByValue(key, cascade.EncodeReferenced(key, values))] = true
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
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
